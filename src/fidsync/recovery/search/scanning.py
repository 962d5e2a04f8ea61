"""Reading some columns of a table in key ranges of bounded size, on several threads.

Parquet, Polars and BLAKE3 release the GIL. Threads therefore use all cores, without the start time
and the memory of worker processes.
"""

import bisect
import collections
import contextlib
import functools
import heapq
import itertools
import os
import threading
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence, Sized
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple, TypeVar

import cachetools
import numpy as np
import polars as pl

from fidsync.recovery.progress import ReportProgress, ignore_progress
from fidsync.repository.format.arrays import Fids, drop_duplicates, match_fids, split_by_size
from fidsync.repository.format.runs import Bounds, RowGroup, Run, RunReader
from fidsync.repository.format.tables import ENTRIES, INODES, PENDING, Key, Table
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.run_set import LAST_UNSORTED_LEVEL, Tier
from fidsync.repository.query.scanner import BoundsFilter, RowFilter
from fidsync.repository.query.view import View

PARTITION_ROW_COUNT = 400_000
END_ID = pl.col("end_point_id")
NO_END_ID = (1 << 63) - 1  # The `end_point_id` of a key's newest version.

_MAX_THREAD_COUNT = 8  # Bounds the memory: each has one partition.
_MAX_ROW_BYTES = 256  # A larger row counts as several.
_FOOTER_BATCH_COUNT = 32
_GROUP_CACHE_BYTES = 96 << 20
_MAX_CACHED_READ_GROUP_COUNT = 2
_SCANNED_ROWS_PER_LOOKUP = 200  # A lookup of one FID costs about as much as decoding these.

T = TypeVar("T")
ResultT = TypeVar("ResultT")
SizedT = TypeVar("SizedT", bound=Sized)


class Partition(NamedTuple):
    """The row groups that have the rows with `start <= key < end`."""

    table: Table
    start: Key | None
    end: Key | None
    groups: list[tuple[Run, RowGroup]]
    row_count: int  # Of the groups that no earlier partition has.


class TableScanner:
    """Returns the stored versions up to the point of `view`, with tombstones. Thread-safe."""

    def __init__(self, view: View, report_progress: ReportProgress = ignore_progress) -> None:
        self.view = view
        self.report_progress = report_progress
        self._cached_groups = cachetools.LRUCache[object, pl.DataFrame](
            _GROUP_CACHE_BYTES, _measure_frame
        )
        self._lock = threading.Lock()

    def count_rows(self, table: Table, may_match: BoundsFilter = lambda _: True) -> int:
        """Return the rows of the runs that `may_match`, without reading any."""
        return sum(run.row_count for run in self.view.list_runs(table) if may_match(run))

    def plan_partitions(
        self, table: Table, may_match: BoundsFilter = lambda _: True, row_limit: int | None = None
    ) -> Iterator[Partition]:
        """All versions of a key are in the same partition."""
        start: Key | None = None
        groups: list[tuple[Run, RowGroup]] = []
        row_count = weight = 0
        for run, group in self._merge_groups(table, may_match):
            key = group.first_row_key
            if weight >= (row_limit or PARTITION_ROW_COUNT) and (start is None or key > start):
                yield Partition(table, start, key, groups, row_count)
                groups = [item for item in groups if item[1].last_row_key >= key]
                start, row_count, weight = key, 0, 0
            groups.append((run, group))
            row_count += group.row_count
            weight += _get_weight(group)
        if groups:
            yield Partition(table, start, None, groups, row_count)

    def read_partition(self, partition: Partition, columns: Sequence[str]) -> pl.DataFrame:
        """Return unsorted rows. `columns` has `point_id` and the key columns of the bounds."""
        table, start, end, groups, _ = partition
        frames = self._read_groups(groups, list(columns))
        rows = pl.concat([table.slice_range(frame, start, end) for frame in frames], rechunk=False)
        if any(group.max_point_id > self.view.point_id for _, group in groups):
            return rows.filter(pl.col("point_id") <= self.view.point_id)
        return rows

    def scan_table(
        self,
        step: str,
        table: Table,
        columns: Sequence[str],
        process_rows: Callable[[pl.DataFrame], SizedT],
        may_match: BoundsFilter = lambda _: True,
    ) -> Iterator[SizedT]:
        """Yield the result of `process_rows` for each partition, in key order."""

        def process_partition(partition: Partition) -> tuple[int, SizedT]:
            return partition.row_count, process_rows(self.read_partition(partition, columns))

        completed_count, total_count = 0, self.count_rows(table, may_match)
        self.report_progress(step, 0, total_count)
        partitions = self.plan_partitions(table, may_match)
        results = map_in_threads(process_partition, partitions)
        for row_count, result in _read_ahead(results, lambda item: len(item[1])):
            self.report_progress(step, completed_count := completed_count + row_count, total_count)
            yield result

    def read_versions(
        self, table: Table, fids: Fids, columns: Sequence[str], *, is_filtered: bool = True
    ) -> pl.DataFrame:
        """Return the unsorted rows whose first key column is one of the distinct `fids`.

        Unless `is_filtered`, the result also has the other rows of their row groups.
        """
        has_fids = create_fid_filter(fids)
        runs = list(filter(has_fids, self.view.list_runs(table)))
        bounds = np.array([(run.first_fid, run.last_fid) for run in runs], np.uint64).reshape(-1, 2)
        starts, ends = fids.searchsorted(bounds[:, 0]), fids.searchsorted(bounds[:, 1], "right")
        spans = list(zip(runs, map(slice, starts, ends), strict=True))
        groups = [
            (run, group)
            for run, reader, _ in self._open_scanned_runs(spans)
            for group in filter(has_fids, reader.groups)
        ]
        frames = self._filter_groups(
            groups, columns, lambda rows: filter_by_fids(rows, fids) if is_filtered else rows
        )
        if block_spans := [item for item in spans if _prefers_blocks(*item)]:
            is_searched = np.zeros(len(fids), np.bool_)
            for _, span in block_spans:
                is_searched[span] = True
            ranges = KeyRanges.from_fids(table, fids[is_searched])
            spans = Tier([run for run, _ in block_spans]).find_runs(ranges)
            frames += (rows.select(columns) for rows in self._search_blocks(table, spans, ranges))
        return self._concat_visible(table, columns, frames)

    def read_entry_versions(self, keys: pl.DataFrame) -> pl.DataFrame:
        """Return the unsorted `entries` rows with the `parent_fid` and `name` of one of `keys`."""
        columns, runs = ENTRIES.schema.names(), self.view.list_runs(ENTRIES)
        keys = keys.select(ENTRIES.key_columns).unique().sort(ENTRIES.key_columns)
        if keys.is_empty() or not runs:
            return ENTRIES.schema.to_frame()

        def select_keys(rows: pl.DataFrame) -> pl.DataFrame:
            return filter_by_fids(rows, ranges.fids).join(keys, ENTRIES.key_columns, "semi")

        spans = Tier(runs).find_runs(ranges := KeyRanges.from_entries(keys))
        groups = [
            (run, reader.groups[index])
            for run, reader, span in self._open_scanned_runs(spans)
            for index in ranges[span].find_overlapping(reader.first_keys, reader.last_keys)
        ]
        frames = self._filter_groups(groups, columns, select_keys)
        block_spans = [item for item in spans if _prefers_blocks(*item)]
        frames += map(select_keys, self._search_blocks(ENTRIES, block_spans, ranges))
        return self._concat_visible(ENTRIES, columns, frames)

    def _open_scanned_runs(
        self, spans: list[tuple[Run, slice]]
    ) -> list[tuple[Run, RunReader, slice]]:
        """Open the runs in which row groups cost less than lookups of their span of keys."""
        scanner, spans = self.view.scanner, [item for item in spans if not _prefers_blocks(*item)]
        calls = (functools.partial(scanner.open_run, run) for run, _ in spans)
        readers = scanner.store.call_concurrently(*calls)
        return [(run, reader, span) for (run, span), reader in zip(spans, readers, strict=True)]

    def _search_blocks(
        self, table: Table, spans: list[tuple[Run, slice]], ranges: KeyRanges
    ) -> Iterator[pl.DataFrame]:
        """Most keys are only in the deepest level, so filters save most requests to the others."""
        deepest_level = max((run.level for run, _ in spans), default=0)
        sparse_keys = {run.object_key for run, _ in spans if run.level < deepest_level}
        return self.view.scanner.blocks.search_runs(table, spans, ranges, sparse_keys)

    def _filter_groups(
        self, groups: list[tuple[Run, RowGroup]], columns: Sequence[str], filter_rows: RowFilter
    ) -> list[pl.DataFrame]:
        def read_rows(span: slice) -> pl.DataFrame:
            frames = self._read_groups(groups[span], list(columns))
            rows = pl.concat(frames, rechunk=False)
            selected = filter_rows(rows)
            return copy_names(selected) if 2 * selected.height < rows.height else selected

        weights = np.array([_get_weight(group) for _, group in groups], np.int64)
        spans = split_by_size(weights, PARTITION_ROW_COUNT)
        is_worker = threading.current_thread().name.startswith(__name__)
        return list((map if is_worker or len(spans) < 2 else map_in_threads)(read_rows, spans))

    def _concat_visible(
        self, table: Table, columns: Sequence[str], frames: list[pl.DataFrame]
    ) -> pl.DataFrame:
        rows = pl.concat([table.schema.to_frame().select(columns), *frames])
        is_visible = rows["point_id"] <= self.view.point_id
        return rows if is_visible.all() else rows.filter(is_visible)

    def _merge_groups(
        self, table: Table, may_match: BoundsFilter
    ) -> Iterator[tuple[Run, RowGroup]]:
        """Yield row groups by first key. Footers are read in batches, shortly before their use."""
        scanner, tiebreakers = self.view.scanner, itertools.count()
        runs = collections.deque(
            sorted(filter(may_match, self.view.list_runs(table)), key=lambda r: r.first_row_key)
        )
        heap: list[tuple[Key, int, Run, RowGroup]] = []
        while runs or heap:
            if not runs or (heap and heap[0][0] < runs[0].first_row_key):
                yield heapq.heappop(heap)[2:]
                continue
            batch = [runs.popleft() for _ in range(min(len(runs), _FOOTER_BATCH_COUNT))]
            calls = (functools.partial(scanner.open_run, run) for run in batch)
            for run, reader in zip(batch, scanner.store.call_concurrently(*calls), strict=True):
                for group in reader.groups:
                    if group.min_point_id <= self.view.point_id and may_match(group):
                        heapq.heappush(heap, (group.first_row_key, next(tiebreakers), run, group))

    def _read_groups(
        self, groups: list[tuple[Run, RowGroup]], columns: list[str]
    ) -> list[pl.DataFrame]:
        """Return sorted frames. A row group that other partitions probably need is cached."""
        frames, missing_groups, scanner = [], [], self.view.scanner
        with self._lock:
            for run, group in groups:
                if (
                    rows := self._cached_groups.get((run.object_key, group.index, *columns))
                ) is None:
                    missing_groups.append((run, group))
                else:
                    frames.append(rows)

        def fetch_span(run: Run, span: list[RowGroup]) -> bytes:
            return scanner.open_run(run).fetch_groups(span)

        # The store's threads only wait. Each that decoded would keep its own free memory.
        spans = list(_split_spans(missing_groups))
        calls = (functools.partial(fetch_span, *item) for item in spans)
        for (run, span), data in zip(spans, scanner.store.call_concurrently(*calls), strict=True):
            frames.append(rows := scanner.open_run(run).decode_columns(span, data, columns))
            if _is_recent_and_small(run) or len(span) <= _MAX_CACHED_READ_GROUP_COUNT:
                for group in span:
                    key = run.object_key, group.index, *columns
                    head, rows = rows.head(group.row_count), rows.slice(group.row_count)
                    with self._lock, contextlib.suppress(ValueError):  # It exceeds the cache.
                        self._cached_groups[key] = head
        return frames


def map_in_threads(
    function: Callable[[T], ResultT], items: Iterable[T]
) -> Generator[ResultT, None, None]:
    """Like `map`. Only a few results wait for the caller."""
    thread_count = min(len(os.sched_getaffinity(0)), _MAX_THREAD_COUNT)
    futures: collections.deque[Future[ResultT]] = collections.deque()
    executor = ThreadPoolExecutor(thread_count, __name__)
    try:
        for item in items:
            futures.append(executor.submit(function, item))
            if len(futures) > 2 * thread_count:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
    finally:
        executor.shutdown(cancel_futures=True)


def _read_ahead(items: Generator[T, None, None], count_rows: Callable[[T], int]) -> Iterator[T]:
    """Continue `items` while the caller waits for lookups, up to `PARTITION_ROW_COUNT` rows."""
    is_needed = threading.Event()

    def collect_items() -> list[T]:
        batch, row_count = [], 0
        for item in items:
            batch.append(item)
            if (
                row_count := row_count + count_rows(item)
            ) >= PARTITION_ROW_COUNT or is_needed.is_set():
                break
        return batch

    with contextlib.closing(items), ThreadPoolExecutor(1) as executor:
        try:
            is_needed.set()
            future = executor.submit(collect_items)
            while batch := future.result():
                is_needed.clear()
                future = executor.submit(collect_items)
                yield from batch
                is_needed.set()
        finally:
            is_needed.set()


def create_fid_filter(fids: Fids) -> BoundsFilter:
    """Select the runs and row groups whose first key column can be one of `fids`."""
    values = fids.data  # A search of the buffer is much cheaper than a call of NumPy.

    def overlaps_fids(bounds: Bounds) -> bool:
        index = bisect.bisect_left(values, bounds.first_fid)
        return index < len(values) and values[index] <= bounds.last_fid

    return overlaps_fids


def is_sparse(fids: Fids, partitions: Sequence[Partition]) -> bool:
    """Return whether lookups of `fids` cost less than reading `partitions`."""
    row_count = sum(partition.row_count for partition in partitions)
    return row_count > PARTITION_ROW_COUNT + _SCANNED_ROWS_PER_LOOKUP * len(fids)


def filter_by_fids(rows: pl.DataFrame, fids: Fids, column: str | None = None) -> pl.DataFrame:
    """Return the `rows` whose `column`, by default the first, is one of `fids`."""
    if not len(fids):
        return rows.clear()
    values = rows[column or rows.columns[0]].fill_null(0).to_numpy()
    return rows.filter(pl.Series(match_fids(values, fids)))


def select_fids(column: pl.Series) -> Fids:
    """Return the distinct values of `column` in order."""
    return drop_duplicates(column.drop_nulls().sort().to_numpy())


def copy_names(rows: pl.DataFrame) -> pl.DataFrame:
    """After a filter, `name` still refers to the buffers of all names. A copy releases those."""
    return rows.with_columns(pl.Series("name", rows["name"].to_arrow())) if "name" in rows else rows


def add_end_ids(table: Table, versions: pl.DataFrame) -> pl.DataFrame:
    """Sort `versions`, and add the ID of the point that has replaced each, or `NO_END_ID`."""
    has_next = pl.all_horizontal(
        pl.col(name) == pl.col(name).shift(-1) for name in table.key_columns
    )
    end_id = pl.when(has_next).then(pl.col("point_id").shift(-1)).otherwise(NO_END_ID)
    return _sort_versions(table, versions).with_columns(end_point_id=end_id)


def _sort_versions(table: Table, versions: pl.DataFrame) -> pl.DataFrame:
    if table is not INODES or versions.is_empty():
        # A `pending` tombstone also hides a row with its own point ID.
        order = ["point_id", "deleted"] if table is PENDING else ["point_id"]
        return versions.sort(*table.key_columns, *order)
    # A stable sort merges the sorted rows of each run, at a third of the cost of two columns.
    fids, point_ids = versions["fid"].to_numpy(), versions["point_id"].to_numpy()
    indexes = fids.argsort(kind="stable")
    fid_ranks = np.cumulative_sum(np.diff(fids[indexes]) != 0, include_initial=True)
    keys = fid_ranks * (point_ids.max() + 1) + point_ids[indexes]
    return versions[pl.Series(indexes[keys.argsort(kind="stable")].astype(np.uint32))]


def select_live(table: Table, versions: pl.DataFrame) -> pl.DataFrame:
    """Return the newest version of each key, unless it is a tombstone."""
    return add_end_ids(table, versions).filter(END_ID == NO_END_ID, ~pl.col("deleted"))


def _get_weight(group: RowGroup) -> int:
    return max(group.row_count, group.memory_bytes // _MAX_ROW_BYTES)


def _is_recent_and_small(run: Run) -> bool:
    """Such a run spans all keys, so every partition and every lookup needs it."""
    return run.level <= LAST_UNSORTED_LEVEL and run.row_count <= PARTITION_ROW_COUNT // 2


def _prefers_blocks(run: Run, span: slice) -> bool:
    has_all_versions = bool(run.block_index and not run.history_fids)
    is_sparse = run.row_count > _SCANNED_ROWS_PER_LOOKUP * (span.stop - span.start)
    return has_all_versions and is_sparse and not _is_recent_and_small(run)


def _split_spans(groups: list[tuple[Run, RowGroup]]) -> Iterator[tuple[Run, list[RowGroup]]]:
    """Yield the consecutive row groups of each run, which one request can read."""
    spans: dict[str, list[tuple[Run, list[RowGroup]]]] = {}
    for run, group in groups:
        run_spans = spans.setdefault(run.object_key, [])
        if run_spans and run_spans[-1][1][-1].index + 1 == group.index:
            run_spans[-1][1].append(group)
        else:
            run_spans.append((run, [group]))
    return itertools.chain.from_iterable(spans.values())


def _measure_frame(rows: pl.DataFrame) -> int:
    return int(rows.estimated_size()) + 16 * rows.height + (16 << 10)  # With the binary views.
