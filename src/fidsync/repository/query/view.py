"""The tables as they were at one point."""

import contextlib
import functools
import itertools
from collections.abc import Iterable, Iterator

import numpy as np
import polars as pl
from numpy.typing import NDArray
from pyroaring import BitMap64

from fidsync.changelog.columns import to_series
from fidsync.errors import FidsyncError
from fidsync.repository.format.arrays import drop_duplicates
from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.patches import apply_patches
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import (
    BLOCK_BYTES,
    CHUNKS,
    ENTRIES,
    INODES,
    Key,
    Table,
    get_block_end,
    get_block_start,
)
from fidsync.repository.query.cache import RunCheck, estimate_cached_bytes, skip_run_check
from fidsync.repository.query.key_ranges import KeyRanges, select_fids
from fidsync.repository.query.lookup import lookup_versions
from fidsync.repository.query.run_set import Tier
from fidsync.repository.query.scanner import BoundsFilter, RowFilter, Scanner, sort_versions

_MAX_LOADED_BYTES = 128 << 20  # Of one table.
_JOINED_BATCH_ROWS = 200_000
_MAX_OVERLAPPED_RANGE_COUNT = 10_000


class View:
    """Methods return live rows in key order, with all columns of their table. Thread-safe.

    The `chunks` rows are the disjoint parts that patches have left of the stored ones.
    """

    def __init__(
        self,
        catalog: Catalog,
        scanner: Scanner,
        manifest: Manifest,
        epoch: int,
        point_id: int,
        check_runs: RunCheck = skip_run_check,
    ) -> None:
        self.manifest = manifest
        self.point_id = point_id
        self._catalog = catalog
        self.scanner = scanner
        self._epoch = epoch
        self._check_runs = check_runs
        self._run_set = scanner.load_run_set(manifest, catalog.list_runs)

    @property
    def point(self) -> Point:
        return self._catalog.find_point(self.manifest, self.point_id)

    def list_runs(self, table: Table) -> list[Run]:
        """Return the runs that can hold rows of this view, newest first."""
        runs = self._run_set.get_table(self._epoch, table).runs
        return [run for run in runs if run.min_point_id <= self.point_id]

    def load_recent_runs(self, *tables: Table) -> None:
        """Decode the small runs that any large lookup in `tables` will need."""
        for table in tables:
            loaded_bytes = 0
            for tier in self._run_set.get_table(self._epoch, table).tiers:
                if tier.small_runs and loaded_bytes < _MAX_LOADED_BYTES:
                    self.scanner.small_runs.merge_runs(table, tier.small_runs)
                    loaded_bytes += sum(map(estimate_cached_bytes, tier.small_runs))

    def read_inodes(self, fids: BitMap64) -> pl.DataFrame:
        return self.read_rows(INODES, fids)

    def read_rows(self, table: Table, fids: BitMap64) -> pl.DataFrame:
        """Return the rows whose first key column is in `fids`."""
        ranges = KeyRanges.from_fids(table, to_series(fids).to_numpy())
        return self._select_live(table, self._lookup_versions(table, ranges))

    def read_few_rows(self, table: Table, fids: BitMap64, max_count: int) -> pl.DataFrame | None:
        """Like `read_rows`, but return None once over `max_count` versions have been read."""
        ranges, frames = KeyRanges.from_fids(table, to_series(fids).to_numpy()), []
        for rows in self._lookup_versions(table, ranges):
            if (max_count := max_count - rows.height) < 0:
                return None
            frames.append(rows)
        return self._select_live(table, frames)

    def read_chunks(self, ranges: pl.DataFrame) -> pl.DataFrame:
        """Return the chunks that overlap one of the `RANGE_SCHEMA` rows."""
        fids, starts, lengths = (ranges[name].to_numpy() for name in ("fid", "offset", "length"))
        order = np.lexsort((starts, fids))
        order = order[lengths[order] > 0]
        fids, starts = fids[order], starts[order].astype(np.uint64)
        ends = starts + lengths[order].astype(np.uint64)
        # The row at offset 0 is always needed, because it can reset the file.
        distinct_fids = drop_duplicates(fids)
        file_starts = fids.searchsorted(distinct_fids)
        key_ranges = KeyRanges.from_bounds(
            np.insert(fids, file_starts, distinct_fids),
            np.insert(starts - starts % BLOCK_BYTES, file_starts, 0),
            np.insert((ends - 1) | (BLOCK_BYTES - 1), file_starts, 0),
        )
        chunks = self._select_live(CHUNKS, self._lookup_versions(CHUNKS, key_ranges))
        if len(distinct_fids) == len(fids):  # One range per file needs no join.
            indexes = np.searchsorted(fids, chunks["fid"].to_numpy())
            offsets = chunks["offset"].to_numpy().astype(np.uint64)
            chunk_ends = offsets + chunks["length"].to_numpy().astype(np.uint64)
            return _filter_rows(chunks, (starts[indexes] < chunk_ends) & (offsets < ends[indexes]))
        start = pl.col("offset").cast(pl.UInt64)
        end = start + pl.col("length").cast(pl.UInt64)
        ranges = pl.DataFrame({"fid": fids, "start": starts, "end": ends})
        ranges = ranges.with_columns(pl.col("end").cum_max().over("fid"))
        chunks = chunks.with_columns(start=end - 1)  # Matches the ranges that start before its end.
        chunks = chunks.join_asof(ranges, on="start", by="fid", check_sortedness=False)
        return chunks.filter(start < pl.col("end")).drop("start", "end")

    def list_entries(
        self, parent_fids: BitMap64, start: Key | None = None, end: Key | None = None
    ) -> Iterator[pl.DataFrame]:
        """Yield pages of the entries of these directories with `start <= key < end`."""
        fids = to_series(parent_fids).to_numpy()
        pages = self._scan_newest(
            ENTRIES,
            lambda bounds: bounds.overlaps_range(start, end) and bounds.overlaps_fids(parent_fids),
            lambda rows: select_fids(rows, fids),
        )
        return _drop_tombstones(ENTRIES.slice_range(page, start, end) for page in pages)

    def lookup_entry(self, parent_fid: int, name: bytes) -> int | None:
        """Return the FID that a directory entry names, or None if there is no such entry."""
        self._prefetch_versions(ENTRIES, (parent_fid, name))
        newest_point_id, newest_fid = -1, None
        for run in self.list_runs(ENTRIES):
            if run.max_point_id <= newest_point_id:
                break
            for rows in self._find_versions(ENTRIES, run, (parent_fid, name)):
                for _, _, fid, point_id, deleted in rows.rows():
                    if newest_point_id < point_id <= self.point_id:
                        newest_point_id, newest_fid = point_id, None if deleted else fid
        return newest_fid

    def list_versions(self, table: Table, key: Key) -> pl.DataFrame:
        """Return the stored versions of `key` up to this point, oldest first, with tombstones."""
        self._prefetch_versions(table, key)
        runs = self.list_runs(table)
        frames = [rows for run in runs for rows in self._find_versions(table, run, key)]
        rows = table.concat_rows(frames).filter(pl.col("point_id") <= self.point_id)
        return rows.sort("point_id")

    def read_versions(self, table: Table, ranges: KeyRanges) -> pl.DataFrame:
        """Like `list_versions`, for the keys in `ranges`. Other keys of their FIDs can occur."""
        tiers = self._run_set.get_table(self._epoch, table).tiers
        frames = lookup_versions(
            self.scanner,
            table,
            tiers,
            ranges,
            self.point_id,
            self._check_runs,
            includes_history=True,
        )
        rows = table.concat_rows(list(frames)).filter(pl.col("point_id") <= self.point_id)
        return sort_versions(table, rows.unique())

    def read_hints(
        self, table: Table, ranges: KeyRanges, max_count: int
    ) -> tuple[pl.DataFrame, bool]:
        """Like `read_versions`, for a caller that verifies the result, so no run is checked.

        Older tiers are omitted once `max_count` rows have been read. Also return whether none was.
        """
        tiers, frames = self._run_set.get_table(self._epoch, table).tiers, []
        for rows in lookup_versions(
            self.scanner,
            table,
            tiers,
            ranges,
            self.point_id,
            skip_run_check,
            includes_history=True,
            merges_small_runs=False,
        ):
            frames.append(rows)
            if (max_count := max_count - rows.height) < 0:
                break
        return table.concat_rows(frames), max_count >= 0

    def lookup_entries(self, keys: pl.DataFrame) -> pl.DataFrame:
        """Return the entries that have the `parent_fid` and `name` of a row of `keys`."""
        keys = keys.select(ENTRIES.key_columns).sort(ENTRIES.key_columns)
        ranges = KeyRanges.from_entries(keys)
        batches = _combine_frames(self._lookup_versions(ENTRIES, ranges), _JOINED_BATCH_ROWS)
        matches = (rows.join(keys, ENTRIES.key_columns, "semi") for rows in batches)
        return self._select_live(ENTRIES, matches)

    def scan_table(
        self, table: Table, start: Key | None = None, end: Key | None = None
    ) -> Iterator[pl.DataFrame]:
        """Yield the rows with `start <= key < end` in pages of bounded size."""
        read_range = _extend_to_blocks(start, end) if table is CHUNKS else (start, end)
        reset_range = (start[:1], (start[0], 1)) if start and table.has_resets else read_range
        pages = self._scan_newest(
            table,
            lambda bounds: (
                bounds.overlaps_range(*read_range) or bounds.overlaps_range(*reset_range)
            ),
            lambda rows: table.slice_range(rows, reset_range[0], read_range[1]),
        )
        return _drop_tombstones(table.slice_range(page, start, end) for page in pages)

    def scan_changes(
        self, table: Table, base_point_id: int, start: Key | None = None
    ) -> Iterator[pl.DataFrame]:
        """Yield the newest row, tombstones included, of each key written after `base_point_id`.

        The base must be a point of the same epoch that `manifest` retains. A tombstone need not
        match a row of the base, and only its key is meaningful. A `chunks` row has `resets_file`
        if no chunk of the base remains in that file.
        """
        return self._scan_newest(
            table,
            lambda bounds: (
                bounds.max_point_id > base_point_id and bounds.overlaps_range(start, None)
            ),
            lambda rows: table.slice_range(rows, start, None).filter(
                pl.col("point_id") > base_point_id
            ),
        )

    def _prefetch_versions(self, table: Table, key: Key) -> None:
        def read_versions(run: Run) -> None:
            with contextlib.suppress(FidsyncError):  # The lookup may not need this run.
                list(self._find_versions(table, run, key))

        if self.scanner.overlaps_tiers:
            runs = (r for r in self.list_runs(table) if r.first_row_key <= key <= r.last_row_key)
            self.scanner.store.call_concurrently(
                *(functools.partial(read_versions, run) for run in runs)
            )

    def _find_versions(self, table: Table, run: Run, key: Key) -> Iterator[pl.DataFrame]:
        if run.first_row_key <= key <= run.last_row_key:
            self._check_runs([run])
            for group in self.scanner.open_run(run).groups:
                if group.first_row_key <= key <= group.last_row_key:
                    rows = self.scanner.read_group(run, group).decode_rows()
                    yield rows[table.find_key(rows, key)]

    def _scan_newest(
        self, table: Table, may_match: BoundsFilter, filter_rows: RowFilter
    ) -> Iterator[pl.DataFrame]:
        resolver = _VersionResolver(table, self.point_id)
        batches = self.scanner.scan_versions(
            table,
            self.list_runs(table),
            lambda bounds: bounds.min_point_id <= self.point_id and may_match(bounds),
            filter_rows,
            check_runs=self._check_runs,
        )
        return filter(len, map(resolver.select_newest, batches))

    def _lookup_versions(self, table: Table, ranges: KeyRanges) -> Iterator[pl.DataFrame]:
        tiers = self._run_set.get_table(self._epoch, table).tiers

        def search_tiers(tiers: list[Tier]) -> Iterator[pl.DataFrame]:
            return lookup_versions(
                self.scanner, table, tiers, ranges, self.point_id, self._check_runs
            )

        def search_tier(tier: Tier) -> list[pl.DataFrame]:
            return list(search_tiers([tier]))

        if self.scanner.overlaps_tiers and len(ranges.fids) <= _MAX_OVERLAPPED_RANGE_COUNT:
            searches = (functools.partial(search_tier, tier) for tier in tiers)
            with contextlib.suppress(FidsyncError):  # A search in turn may not need the failed run.
                return itertools.chain(*self.scanner.store.call_concurrently(*searches))
        return search_tiers(tiers)

    def _select_live(self, table: Table, versions: Iterable[pl.DataFrame]) -> pl.DataFrame:
        rows = sort_versions(table, table.concat_rows(list(versions)))
        rows = _VersionResolver(table, self.point_id).select_newest(rows)
        return _filter_rows(rows, ~rows["deleted"].to_numpy())


class _VersionResolver:
    """Selects the version of each key that a point sees, from consecutive sorted batches."""

    def __init__(self, table: Table, point_id: int) -> None:
        self._table = table
        self._point_id = point_id
        self._last_reset = (0, -1)  # FID and point ID: a file can continue in the next batch.

    def select_newest(self, rows: pl.DataFrame) -> pl.DataFrame:
        rows = _filter_rows(rows, rows["point_id"].to_numpy() <= self._point_id)
        if rows.is_empty():
            return rows
        is_newest = ~self._table.match_next_key(rows)
        if not self._table.has_resets:
            return _filter_rows(rows, is_newest)

        fids, point_ids = rows["fid"].to_numpy(), rows["point_id"].to_numpy()
        starts_file = np.append(True, fids[1:] != fids[:-1])
        reset_ids = np.where(rows["resets_file"].to_numpy(), point_ids, -1)
        if fids[0] == self._last_reset[0]:
            reset_ids[0] = max(reset_ids[0], self._last_reset[1])
        reset_ids = np.maximum.reduceat(reset_ids, np.flatnonzero(starts_file))
        reset_ids = reset_ids[np.cumsum(starts_file) - 1]
        self._last_reset = fids[-1], reset_ids[-1]
        rows = _replace_resets(rows, reset_ids >= 0)
        rows = _filter_rows(rows, is_newest & (point_ids >= reset_ids))
        rows = apply_patches(rows) if self._table is CHUNKS else rows
        is_first = rows["resets_file"].to_numpy() & (rows["offset"].to_numpy() == 0)
        return _replace_resets(rows, is_first)


def _extend_to_blocks(start: Key | None, end: Key | None) -> tuple[Key | None, Key | None]:
    """Any row of a block can be a patch over the others."""
    if end and end != get_block_start(end):
        end = end[0], int(get_block_end(end)[1]) + 1
    return start and get_block_start(start), end


def _drop_tombstones(pages: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    return filter(len, (_filter_rows(page, ~page["deleted"].to_numpy()) for page in pages))


def _filter_rows(rows: pl.DataFrame, mask: NDArray[np.bool_]) -> pl.DataFrame:
    # A Polars query costs 0.1 ms even on one row, which would dominate a cached lookup.
    return rows if mask.all() else rows[pl.Series(mask.nonzero()[0].astype(np.uint32))]


def _replace_resets(rows: pl.DataFrame, values: NDArray[np.bool_]) -> pl.DataFrame:
    column = pl.Series("resets_file", values)
    return rows.clone().replace_column(rows.get_column_index(column.name), column)


def _combine_frames(frames: Iterable[pl.DataFrame], row_count: int) -> Iterator[pl.DataFrame]:
    """Concatenate consecutive frames until they have `row_count` rows."""
    batch, batch_rows = [], 0
    for frame in frames:
        batch.append(frame)
        if (batch_rows := batch_rows + frame.height) >= row_count:
            yield pl.concat(batch)
            batch, batch_rows = [], 0
    if batch:
        yield pl.concat(batch)
