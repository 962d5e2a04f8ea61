"""The tables as they were at one point."""

import bisect
import itertools
from collections.abc import Iterable, Iterator

import numpy as np
import polars as pl
from numpy.typing import NDArray
from pyroaring import BitMap64

from fidsync.changelog.columns import to_series
from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.runs import Bounds, Run
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, ENTRIES, INODES, Key, Table
from fidsync.repository.query.scanner import BoundsFilter, RowFilter, Scanner, sort_versions

Fids = NDArray[np.uint64]  # Sorted and distinct.


class View:
    """Methods return live rows in key order, with all columns of their table. Thread-safe."""

    def __init__(
        self, catalog: Catalog, scanner: Scanner, manifest: Manifest, epoch: int, point_id: int
    ) -> None:
        self.manifest = manifest
        self.point_id = point_id
        self._catalog = catalog
        self.scanner = scanner
        runs = catalog.list_runs(manifest)
        self._runs = [run for run in runs if run.epoch == epoch and run.min_point_id <= point_id]
        self._runs.sort(key=lambda run: run.max_point_id, reverse=True)

    @property
    def point(self) -> Point:
        return self._catalog.find_point(self.manifest, self.point_id)

    def list_runs(self, table: Table) -> list[Run]:
        """Return the runs that can hold rows of this view, newest first."""
        return [run for run in self._runs if run.table == table.name]

    def read_inodes(self, fids: BitMap64) -> pl.DataFrame:
        return self.read_rows(INODES, fids)

    def read_rows(self, table: Table, fids: BitMap64) -> pl.DataFrame:
        """Return the rows whose first key column is in `fids`."""
        return self._read_files(table, to_series(fids).to_numpy(), lambda _: True)

    def read_chunks(self, ranges: pl.DataFrame) -> pl.DataFrame:
        """Return the chunks that overlap one of the `RANGE_SCHEMA` rows."""
        start = pl.col("offset").cast(pl.UInt64)
        end = start + pl.col("length").cast(pl.UInt64)
        ranges = _filter_rows(ranges, ranges["length"].to_numpy() > 0)
        ranges = ranges.select("fid", start=start, end=end).sort("fid", "start")
        fids, starts, ends = (column.to_numpy() for column in ranges)
        block_starts = starts - starts % BLOCK_BYTES

        def may_match(bounds: Bounds) -> bool:
            # The row at offset 0 is always needed, because it can reset the file.
            if bounds.first_fid != bounds.last_fid or bounds.first_row_key[1] == 0:
                return True
            span = _find_span(fids, bounds)
            first_offset, last_offset = int(bounds.first_row_key[1]), int(bounds.last_row_key[1])
            return bool(((block_starts[span] <= last_offset) & (ends[span] > first_offset)).any())

        distinct_fids = ranges["fid"].unique(maintain_order=True).to_numpy()
        chunks = self._read_files(CHUNKS, distinct_fids, may_match)
        if len(distinct_fids) == len(fids):  # One range per file needs no join.
            indexes = np.searchsorted(fids, chunks["fid"].to_numpy())
            offsets = chunks["offset"].to_numpy().astype(np.uint64)
            chunk_ends = offsets + chunks["length"].to_numpy().astype(np.uint64)
            return _filter_rows(chunks, (starts[indexes] < chunk_ends) & (offsets < ends[indexes]))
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
            lambda rows: _select_fids(rows, fids),
        )
        return _drop_tombstones(ENTRIES.slice_range(page, start, end) for page in pages)

    def lookup_entry(self, parent_fid: int, name: bytes) -> int | None:
        """Return the FID that a directory entry names, or None if there is no such entry."""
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
        runs = self.list_runs(table)
        frames = [rows for run in runs for rows in self._find_versions(table, run, key)]
        rows = table.concat_rows(frames).filter(pl.col("point_id") <= self.point_id)
        return rows.sort("point_id")

    def lookup_entries(self, keys: pl.DataFrame) -> pl.DataFrame:
        """Return the entries that have the `parent_fid` and `name` of a row of `keys`."""
        keys = keys.select(ENTRIES.key_columns).sort(ENTRIES.key_columns)
        key_tuples = keys.rows()

        def may_match(bounds: Bounds) -> bool:
            index = bisect.bisect_left(key_tuples, bounds.first_row_key)
            return index < len(key_tuples) and key_tuples[index] <= bounds.last_row_key

        def select_keys(rows: pl.DataFrame) -> pl.DataFrame:
            start = bisect.bisect_left(key_tuples, ENTRIES.get_key(rows, 0))
            end = bisect.bisect_right(key_tuples, ENTRIES.get_key(rows, -1))
            return rows.join(keys[start:end], ENTRIES.key_columns, "semi", maintain_order="left")

        pages = self._scan_newest(ENTRIES, may_match, select_keys)
        return ENTRIES.concat_rows(list(_drop_tombstones(pages)))

    def scan_table(
        self, table: Table, start: Key | None = None, end: Key | None = None
    ) -> Iterator[pl.DataFrame]:
        """Yield the rows with `start <= key < end` in pages of bounded size."""
        reset_range = (start[:1], (start[0], 1)) if start and table.has_resets else (start, end)
        pages = self._scan_newest(
            table,
            lambda bounds: bounds.overlaps_range(start, end) or bounds.overlaps_range(*reset_range),
            lambda rows: table.slice_range(rows, reset_range[0], end),
        )
        return _drop_tombstones(table.slice_range(page, start, None) for page in pages)

    def scan_changes(self, table: Table, base_point_id: int) -> Iterator[pl.DataFrame]:
        """Yield the newest row, tombstones included, of each key written after `base_point_id`.

        The base must be a point of the same epoch that `manifest` retains. A tombstone need not
        match a row of the base, and only its key is meaningful. A `chunks` row has `resets_file`
        if no chunk of the base remains in that file.
        """
        return self._scan_newest(
            table,
            lambda bounds: bounds.max_point_id > base_point_id,
            lambda rows: rows.filter(pl.col("point_id") > base_point_id),
        )

    def _find_versions(self, table: Table, run: Run, key: Key) -> Iterator[pl.DataFrame]:
        if run.first_row_key <= key <= run.last_row_key:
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
        )
        return filter(len, map(resolver.select_newest, batches))

    def _read_files(self, table: Table, fids: Fids, may_match: BoundsFilter) -> pl.DataFrame:
        """Search the runs from newest to oldest, each only for the FIDs that it can affect."""
        frames = []
        # For each FID, the newest row found that hides all older ones.
        final_point_ids = np.full(len(fids), -1)
        for run in self.list_runs(table):
            span = _find_span(fids, run)
            run_fids = fids[span][final_point_ids[span] <= run.max_point_id]
            if not len(run_fids) or not may_match(run):
                continue
            reader = self.scanner.open_run(run)
            starts = np.searchsorted(run_fids, reader.first_fids, "left")
            ends = np.searchsorted(run_fids, reader.last_fids, "right")
            for group in itertools.compress(reader.groups, (starts < ends).tolist()):
                if group.min_point_id > self.point_id or not may_match(group):
                    continue
                group_fids = run_fids[starts[group.index] : ends[group.index]]
                cached = self.scanner.read_group(run, group)
                candidates = cached.fids.take(cached.fids.searchsorted(group_fids), mode="clip")
                if not (candidates == group_fids).any():
                    continue
                rows = _select_fids(cached.decode_rows(), group_fids)
                frames.append(rows)
                if len(table.key_columns) > 1 and not table.has_resets:
                    continue
                point_ids = rows["point_id"].to_numpy()
                is_final = point_ids <= self.point_id
                if table.has_resets:
                    is_final &= rows["resets_file"].to_numpy()
                indexes = np.searchsorted(fids, rows["fid"].to_numpy()[is_final])
                np.maximum.at(final_point_ids, indexes, point_ids[is_final])
        rows = sort_versions(table, table.concat_rows(frames))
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
        resets_file = pl.Series("resets_file", (reset_ids >= 0) & (rows["offset"].to_numpy() == 0))
        return _filter_rows(rows.with_columns(resets_file), is_newest & (point_ids >= reset_ids))


def _drop_tombstones(pages: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    return filter(len, (_filter_rows(page, ~page["deleted"].to_numpy()) for page in pages))


def _filter_rows(rows: pl.DataFrame, mask: NDArray[np.bool_]) -> pl.DataFrame:
    # A Polars query costs 0.1 ms even on one row, which would dominate a cached lookup.
    return rows if mask.all() else rows[np.flatnonzero(mask)]


def _find_span(fids: Fids, bounds: Bounds) -> slice:
    start = fids.searchsorted(np.uint64(bounds.first_fid), "left")
    return slice(start, fids.searchsorted(np.uint64(bounds.last_fid), "right"))


def _select_fids(rows: pl.DataFrame, fids: Fids) -> pl.DataFrame:
    """Return the rows whose first column, which is sorted, is in `fids`."""
    column = rows.to_series(0).to_numpy()
    fids = fids[fids.searchsorted(column[0], "left") : fids.searchsorted(column[-1], "right")]
    starts, ends = column.searchsorted(fids, "left"), column.searchsorted(fids, "right")
    counts = ends - starts
    if (starts[1:] == ends[:-1]).all():
        return rows.slice(int(starts[0]) if len(fids) else 0, int(counts.sum()))
    return rows[np.repeat(ends - np.cumsum(counts), counts) + np.arange(counts.sum())]
