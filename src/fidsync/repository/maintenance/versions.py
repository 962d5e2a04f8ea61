"""Which row versions a compaction keeps. No I/O.

The rules hold for any choice of input runs, and for any order in which runs were committed. The
retained point IDs divide all IDs into intervals, and no reader can distinguish two versions in one
interval.
"""

from collections.abc import Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.patches import Mask, match_covered_rows, number_blocks
from fidsync.repository.format.runs import Bounds, Run
from fidsync.repository.format.tables import (
    CHUNKS,
    ENTRIES,
    INODES,
    PENDING,
    Key,
    Table,
    get_block_end,
    get_block_start,
)
from fidsync.repository.maintenance.last_permissions import match_restricted_inodes

_TOMBSTONE_COLUMNS = ["resets_file", "point_id", "deleted", "is_patch"]  # Besides the key.


class VersionFilter:
    """Filters batches of the input runs. `other_runs` are the table's remaining runs in `base`."""

    def __init__(self, table: Table, epoch: int, base: Manifest, other_runs: Sequence[Run]) -> None:
        # The tombstones of the last `entries` batch that follow no entry with their FID.
        self.unmatched_deletes = ENTRIES.schema.to_frame()
        self._table = table
        self._batch_keys: tuple[Key, Key] = (), ()  # Of the last batch, before it was filtered.
        self._backfill_point_id = _find_backfill_point_id(base)
        retained_ids = get_point_ids(base)
        retained_ids.add(self._backfill_point_id)
        self.retained_ids = np.array(retained_ids.to_array(), np.int64)
        damage = [item for item in base.damage if (item.table, item.epoch) == (table.name, epoch)]
        self._other_bounds: list[Bounds] = [*other_runs, *damage]
        if table is CHUNKS:  # A patch can overlap any row of its block.
            self._other_bounds = list(map(_extend_to_blocks, self._other_bounds))
        # Up to this point, a tombstone can have lost its entry together with a run.
        self._unchecked_point_id = max(
            [item.repaired_point_id or base.last_point_id for item in damage]
            + [base.garbage.unchecked_point_id]
        )

    def filter_batch(
        self, rows: pl.DataFrame, first_file_reset_ids: Sequence[int], next_fid: int | None
    ) -> pl.DataFrame:
        """Return the needed versions among `rows`, which are in the order of `sort_versions`.

        The rows of a file can span batches and runs. `first_file_reset_ids` are the point IDs
        of the first file's resets that precede `rows`, and `next_fid` starts the next batch.
        """
        self._batch_keys = self._table.get_key(rows, 0), self._table.get_key(rows, -1)
        has_next = self._table.match_next_key(rows)
        if self._table is ENTRIES:
            rows = self._check_deletes(rows, has_previous=np.roll(has_next, 1))
        intervals = self.retained_ids.searchsorted(rows["point_id"].to_numpy())
        is_superseded = has_next & (intervals == np.roll(intervals, -1))
        if self._table is INODES:
            is_superseded &= ~self._match_last_permissions(rows, has_next, is_superseded)
        if self._table.has_resets:
            is_hidden = self._find_reset_rows(rows, intervals, first_file_reset_ids)
            # A superseded reset must still hide older rows at other offsets.
            is_marker = is_superseded & rows["resets_file"].to_numpy() & ~is_hidden
            if self._table is CHUNKS:
                is_covered = match_covered_rows(rows, ~(is_superseded | is_hidden), intervals)
                is_patch = rows["is_patch"].to_numpy()
                is_hidden |= is_covered & is_patch & ~rows["resets_file"].to_numpy()
                is_marker |= is_covered & ~is_patch  # It still hides the versions of its key.
            values = pl.exclude(*self._table.key_columns, *_TOMBSTONE_COLUMNS)
            rows = _convert_to_tombstones(rows, is_marker, values)
            is_superseded = (is_superseded & ~is_marker) | is_hidden
        rows = rows.filter(~is_superseded)
        return self.drop_tombstones(rows, next_fid)

    def drop_reset_rows(self, rows: pl.DataFrame, resets: pl.DataFrame) -> pl.DataFrame:
        """Remove the `rows` whose file one of `resets` resets later in the same interval."""
        last_resets = resets.group_by("fid").agg(reset_id=pl.max("point_id"))
        joined = rows["fid", "point_id"].join(last_resets, "fid", "left", maintain_order="left")
        point_ids, reset_ids = (
            joined[n].fill_null(-1).to_numpy() for n in ("point_id", "reset_id")
        )
        intervals, reset_intervals = map(self.retained_ids.searchsorted, (point_ids, reset_ids))
        return rows.filter((point_ids >= reset_ids) | (intervals != reset_intervals))

    def count_unexplained_deletes(self, versions: pl.DataFrame) -> int:
        """Count the `unmatched_deletes` that none of `versions` supersedes in their interval.

        A merge without such a tombstone drops its entry if it has the superseding version.
        """
        deletes, versions = (
            rows.select(*ENTRIES.key_columns, "point_id").with_columns(
                interval=self.retained_ids.searchsorted(rows["point_id"].to_numpy())
            )
            for rows in (self.unmatched_deletes, versions)
        )
        newest = versions.group_by(*ENTRIES.key_columns, "interval").agg(pl.max("point_id"))
        return deletes.join(newest, deletes.columns, "semi").height

    def find_merge_intervals(self, rows: pl.DataFrame) -> NDArray[np.intp]:
        """Return equal numbers for rows of one file that neither a point nor another run separates.

        The number is negative if another run can have a row of the file with the same point ID.
        """
        point_ids, fids = rows["point_id"].to_numpy(), rows["fid"].to_numpy()
        intervals = self.retained_ids.searchsorted(point_ids)
        is_shared = point_ids == self._backfill_point_id
        first_row_key, last_row_key = self._batch_keys
        for run in self._other_bounds:
            # The resets that precede the batch have already been applied to it.
            if run.first_row_key <= last_row_key and first_row_key <= run.last_row_key:
                start = fids.searchsorted(np.uint64(run.first_fid))
                span = slice(start, fids.searchsorted(np.uint64(run.last_fid), "right"))
                is_newer = point_ids[span] > run.max_point_id
                intervals[span] += is_newer
                is_shared[span] |= ~is_newer & (point_ids[span] >= run.min_point_id)
        return np.where(is_shared, -1, intervals)

    def match_known_successors(self, rows: pl.DataFrame) -> Mask:
        """Match a row if only `rows` can have its block's rows from its point to the next row's."""
        point_ids, intervals = rows["point_id"].to_numpy(), self.find_merge_intervals(rows)
        older_run_counts = intervals - self.retained_ids.searchsorted(point_ids)
        is_known = (intervals >= 0) & (point_ids < self._backfill_point_id)
        return np.append(is_known[:-1] & is_known[1:] & (np.diff(older_run_counts) == 0), False)

    def _match_last_permissions(
        self, rows: pl.DataFrame, has_next: Mask, is_superseded: Mask
    ) -> Mask:
        """Match the last row of a deleted inode, if it can restrict one of an earlier interval."""
        mask: Mask = is_superseded & np.roll(rows["deleted"].to_numpy(), -1)
        if mask.any():
            mask &= match_restricted_inodes(rows)
        if mask.any():
            # A row that is not superseded, and has a successor, is in an earlier interval.
            has_earlier_row = np.isin(fids := rows["fid"], fids.filter(has_next & ~is_superseded))
            mask &= has_earlier_row | self._may_have_older_rows(rows)
        return mask

    def _check_deletes(self, rows: pl.DataFrame, has_previous: Mask) -> pl.DataFrame:
        """Set `unmatched_deletes`, and clear the FID of each tombstone that was checked."""
        deleted, fids = rows["deleted"].to_numpy(), rows["fid"].fill_null(0).to_numpy()
        is_unchecked, self.unmatched_deletes = deleted & (fids != 0), rows.clear()
        if not is_unchecked.any():
            return rows
        is_matched = has_previous & ~np.roll(deleted, 1) & (fids == np.roll(fids, 1))
        is_unmatched = ~is_matched & ~self._may_have_older_rows(rows)
        is_counted = is_unchecked & (rows["point_id"].to_numpy() > self._unchecked_point_id)
        self.unmatched_deletes = rows.filter(is_counted & is_unmatched)
        is_decided = is_unchecked & (is_matched | is_unmatched)
        return _convert_to_tombstones(rows, is_decided, pl.col("fid"))

    def _find_reset_rows(
        self, rows: pl.DataFrame, intervals: NDArray[np.intp], first_file_reset_ids: Sequence[int]
    ) -> Mask:
        """Match the rows whose file is reset later in their interval."""
        point_ids, is_reset = rows["point_id"].to_numpy(), rows["resets_file"].to_numpy()
        file_indexes = rows["fid"].rle_id().to_numpy().astype(np.int64)
        scopes = file_indexes * (len(self.retained_ids) + 1) + intervals
        earlier_ids = np.array([-1, *first_file_reset_ids])  # -1 hides nothing.
        reset_ids = np.append(earlier_ids, point_ids[is_reset])
        reset_scopes = np.append(self.retained_ids.searchsorted(earlier_ids), scopes[is_reset])
        order = np.lexsort((reset_ids, reset_scopes))
        newest = order[reset_scopes[order].searchsorted(scopes, "right") - 1]
        is_hidden: Mask = (reset_scopes[newest] == scopes) & (point_ids < reset_ids[newest])
        return is_hidden

    def drop_tombstones(self, rows: pl.DataFrame, next_fid: int | None) -> pl.DataFrame:
        """Remove the tombstones that can hide no row."""
        if not rows["deleted"].any():
            return rows
        is_live = ~rows["deleted"].to_numpy()
        follows_live_row = np.roll(self._table.match_next_key(rows) & is_live, 1)
        is_needed = is_live | follows_live_row | self._may_have_older_rows(rows)
        if self._table.has_resets:
            point_ids, file_indexes = rows["point_id"].to_numpy(), rows["fid"].rle_id().to_numpy()
            is_needed |= point_ids >= self._backfill_point_id
            oldest_live_ids = _find_oldest_ids(point_ids, file_indexes, is_live)
            if next_fid == rows["fid"][-1]:
                oldest_live_ids[-1] = -1
            may_hide_rows = oldest_live_ids[file_indexes] < point_ids
            may_hide_rows |= self._may_have_older_rows(rows, key_length=1)
            is_needed |= rows["resets_file"].to_numpy() & may_hide_rows
            if self._table is CHUNKS and (is_hole := rows["is_patch"].to_numpy() & ~is_live).any():
                blocks = number_blocks(rows)
                oldest_live_ids = _find_oldest_ids(point_ids, blocks, is_live)
                is_needed |= is_hole & (oldest_live_ids[blocks] <= point_ids)
        return rows.filter(is_needed)

    def _may_have_older_rows(self, rows: pl.DataFrame, key_length: int | None = None) -> Mask:
        """Match the rows for which another run can hold an older row with the same key prefix."""
        # A `pending` tombstone also hides the live row that has its own point ID.
        point_ids = rows["point_id"].to_numpy() + (self._table is PENDING)
        first_row_key, last_row_key = (
            self._table.get_key(rows, index)[:key_length] for index in (0, -1)
        )
        mask = np.zeros(rows.height, np.bool_)
        for run in self._other_bounds:
            start_key, end_key = run.first_row_key[:key_length], run.last_row_key[:key_length]
            if (
                start_key <= last_row_key
                and first_row_key <= end_key
                and run.min_point_id < point_ids.max()
            ):
                start = self._table.find_key(rows, start_key).start
                end = self._table.find_key(rows, end_key).stop
                mask[start:end] |= run.min_point_id < point_ids[start:end]
        return mask


def _extend_to_blocks(bounds: Bounds) -> Bounds:
    return Bounds(
        first_row_key=get_block_start(bounds.first_row_key),
        last_row_key=get_block_end(bounds.last_row_key),
        min_point_id=bounds.min_point_id,
        max_point_id=bounds.max_point_id,
        row_count=bounds.row_count,
    )


def _find_oldest_ids(
    point_ids: NDArray[np.int64], groups: NDArray[np.integer], is_live: Mask
) -> NDArray[np.int64]:
    """Return the lowest point ID of a live row for each of the ascending `groups`."""
    oldest_ids = np.full(groups[-1] + 1, np.iinfo(np.int64).max)
    np.minimum.at(oldest_ids, groups[is_live], point_ids[is_live])
    return oldest_ids


def _find_backfill_point_id(base: Manifest) -> int:
    """Return the lowest point ID that a row committed after `base` can have."""
    if base.backfill:
        return base.backfill.point_id
    if base.last_point and not base.last_point.is_complete:
        return base.last_point_id  # A job can open on it while the compaction runs.
    return base.last_point_id + 1


def _convert_to_tombstones(rows: pl.DataFrame, mask: Mask, columns: pl.Expr) -> pl.DataFrame:
    """Set `deleted`, and clear `columns`, in the rows that `mask` selects."""
    if not mask.any():
        return rows
    is_selected = pl.Series(mask)
    return rows.with_columns(pl.when(~is_selected).then(columns), pl.col("deleted") | is_selected)
