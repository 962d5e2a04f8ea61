"""The FIDs that can differ between two points of one epoch, below one directory."""

from collections.abc import Iterator

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.search.scanning import TableScanner, create_fid_filter, filter_by_fids
from fidsync.recovery.search.subtree import find_subtree
from fidsync.repository.format.arrays import Fids
from fidsync.repository.format.runs import Bounds
from fidsync.repository.format.tables import ENTRIES, INODES, Table
from fidsync.repository.query.view import View

# The paths of one changed inode cost about as much as scanning so many entries.
_SCANNED_ROWS_PER_CHANGE = 100


def find_changed_fids(
    earlier: View, later: View, root_fid: int, report_progress: ReportProgress
) -> BitMap64:
    """Return at least the FIDs at or below `root_fid` whose inode or links have a newer row."""
    scanner = TableScanner(later, report_progress)

    def is_recent(bounds: Bounds) -> bool:
        return bounds.max_point_id > earlier.point_id

    def scan_changes(table: Table, fids: Fids | None, columns: list[str]) -> Iterator[pl.DataFrame]:
        def select_rows(rows: pl.DataFrame) -> pl.DataFrame:
            rows = rows.filter(pl.col("point_id") > earlier.point_id)
            return rows if fids is None else filter_by_fids(rows, fids)

        has_fids = is_recent if fids is None else create_fid_filter(fids)
        pages = scanner.scan_table(
            f"Reading changed {table.name}",
            table,
            [*columns, "point_id"],
            select_rows,
            lambda bounds: is_recent(bounds) and has_fids(bounds),
        )
        return filter(len, pages)

    row_limit = _SCANNED_ROWS_PER_CHANGE * scanner.count_rows(INODES, is_recent)
    subtree = find_subtree(scanner, np.array([root_fid], np.uint64), row_limit)
    fids = BitMap64()
    for rows in scan_changes(INODES, subtree and subtree.fids, ["fid"]):
        fids |= to_bitmap(rows["fid"])
    for rows in scan_changes(
        ENTRIES, subtree and subtree.parent_fids, ["parent_fid", "name", "fid"]
    ):
        old_entries = earlier.lookup_entries(rows.unique(ENTRIES.key_columns))
        fids |= to_bitmap(rows["fid"].drop_nulls()) | to_bitmap(old_entries["fid"])
    return fids
