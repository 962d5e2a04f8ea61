"""The rows that a run's lookup blocks omit, because only older points see them. No I/O."""

import numpy as np
import polars as pl

from fidsync.repository.format.arrays import Fids, drop_duplicates
from fidsync.repository.format.patches import match_covered_rows
from fidsync.repository.format.tables import CHUNKS, INODES, Table

# Fewer cost a lookup at most one more block, and spare that of an older point a whole row group.
MIN_OMITTED_ROWS_PER_FID = 64


def omit_history(table: Table, rows: pl.DataFrame) -> tuple[pl.DataFrame, Fids]:
    """Remove the long histories from the sorted `rows`. Also return the FIDs that have one."""
    fids = rows.to_series(0).to_numpy()
    has_many_rows = (fids[MIN_OMITTED_ROWS_PER_FID:] == fids[:-MIN_OMITTED_ROWS_PER_FID]).any()
    if table not in (INODES, CHUNKS) or not has_many_rows:
        return rows, fids[:0]
    file_indexes = np.cumulative_sum(fids[1:] != fids[:-1], include_initial=True)
    is_hidden = table.match_next_key(rows)
    if table is CHUNKS:
        point_ids, is_reset = rows["point_id"].to_numpy(), rows["resets_file"].to_numpy()
        reset_ids = np.full(file_indexes[-1] + 1, -1)
        np.maximum.at(reset_ids, file_indexes[is_reset], point_ids[is_reset])
        # A covered row that is no patch must still hide the older versions of its key.
        is_hidden |= match_covered_rows(rows, rows["is_patch"].to_numpy(), None)
        is_hidden = (is_hidden & ~is_reset) | (point_ids < reset_ids[file_indexes])
    is_hidden &= (np.bincount(file_indexes, is_hidden) >= MIN_OMITTED_ROWS_PER_FID)[file_indexes]
    return rows.filter(~is_hidden), drop_duplicates(fids[is_hidden])
