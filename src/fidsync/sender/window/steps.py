"""The metadata steps of a window. Each partitions its input into tasks and merges their results.

Partitions depend only on the plan and on earlier results, so a new coordinator derives the same
tasks and finds the saved ones.
"""

import collections
import dataclasses
import heapq
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA
from fidsync.changelog.dirty import add_dirty_set, union_dirty_sets
from fidsync.changelog.fid import MAX_FID, slice_fids, split_fids, take_first_fids, take_spread_fids
from fidsync.changelog.indexes import IndexRange
from fidsync.control.segments import split_range
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import (
    ROWS_PER_SAMPLE,
    FidPage,
    InodeSelection,
    Lookup,
    LookupAncestors,
    ReduceResult,
    ReduceTask,
    SelectInodes,
    SelectLargeDirectories,
    WeightsResult,
)
from fidsync.protocol.results import TaskResult, WindowId
from fidsync.protocol.tasks import (
    InodeResult,
    InodeTask,
    LinkResult,
    LinkTask,
    ListResult,
    ListTask,
    ScanResult,
    ScanTask,
)
from fidsync.repository.format.position import Entry, Plan
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import ENTRIES, INODES, PARENTS, WEIGHTS
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.sender.tasks.context import send_lookup
from fidsync.sender.tasks.inodes import restrict_task
from fidsync.sender.window.executor import TASKS_PER_SERVER, Executor, ResultT
from fidsync.sender.window.partitions import ServerSplitter, regroup_by_server
from fidsync.sender.window.weights import create_merge_tasks

# The minimum size of a task amortizes its fixed cost. The maximum bounds its memory and the work
# that a failure loses.
_DIRECTORIES_PER_TASK = (16, 2048)
_WEIGHTS_PER_TASK = (16_384, 500_000)
_INODES_PER_TASK = (2048, 25_000)
_SCANNED_RECORDS_PER_SLOT = 1_000_000  # For each segment of a task, so that each slot has five.
_MAX_SEGMENTS_PER_TASK = 6
_BUFFERED_RESULTS_PER_SLOT = 2  # While an earlier task is still running.
# The weights of a smaller window pass through the coordinator, which saves a round of the store.
_MAX_FORWARDED_RECORD_COUNT = 1_000_000
_MIN_CATCH_UP_RECORD_COUNT = 10_000_000
_MIN_DATA_SECONDS_SHARE = 1 / 6  # Of a window's budget, for each of very many inode tasks.


class Metadata(NamedTuple):
    """What a window has stored so far. It may write only one row per key."""

    inodes: InodeResult
    entries: ReduceResult
    listed_directories: BitMap64
    walked_directories: BitMap64  # The subset whose children the walk has received.
    dangling_fids: BitMap64 = BitMap64()  # Absent, although a listed directory names them.
    dangling_entries: tuple[Entry, ...] = ()  # Some of those names.
    dangling_parent_fids: BitMap64 = BitMap64()  # The directories of all such names.
    reused_fids: BitMap64 = BitMap64()  # They were dangling in the base, and have an inode again.
    background_directories: BitMap64 = BitMap64()  # Walked while they were not missing.
    unlistable_fids: BitMap64 = BitMap64()  # Their listing failed, so their entries are outdated.

    def add_inodes(self, result: InodeResult) -> "Metadata":
        return self._replace(inodes=self.inodes.merge_results([result]))


class InodeHints(NamedTuple):
    template: InodeTask  # Its sets cover the whole window.
    has_lost_inodes: bool  # Any `inodes` row of the base may be outdated.
    split_by_server: ServerSplitter

    def create_task(self, fids: BitMap64) -> InodeTask:
        task = replace(self.template, fids=fids)
        if self.has_lost_inodes:
            task = replace(task, damaged_fids=fids - task.created_fids)
        return restrict_task(task, fids)


@dataclasses.dataclass(frozen=True)
class WindowSteps:
    plan_id: int
    plan: Plan
    executor: Executor
    base_clock_ns: int
    read_runs: BitMap64 = dataclasses.field(default_factory=BitMap64)  # See `BaseReads`.
    early_scan: ScanResult | None = None  # The result of `scan_logs`, if that has already run.

    @property
    def window(self) -> WindowId:
        cut = self.plan.cut
        return WindowId(
            self.plan_id,
            self.plan.point_id,
            cut.snapshot_name,
            cut.unavailable_servers,
            self.plan.is_adopting,
            self.base_clock_ns,
        )

    @property
    def record_count(self) -> int:
        return sum(self.plan.cut.indexes) - sum(self.plan.start_indexes)

    def lookup(self, request: Lookup[ReplyT]) -> ReplyT:
        return send_lookup(self.executor, self.window, self.read_runs, request)

    def run_tasks(
        self, tasks: Iterable[Request[ResultT] | None], metadata_task_count: int
    ) -> Iterator[tuple[Request[ResultT], ResultT]]:
        for task, result in self.executor.run_tasks(tasks, metadata_task_count):
            self.read_runs.update(result.read_runs)
            yield task, result

    def collect_results(self, tasks: Sequence[Request[ResultT]]) -> list[ResultT]:
        """Return the results in the order of `tasks`."""
        return list(self.stream_results(tasks, len(tasks)))

    def stream_results(
        self, tasks: Iterable[Request[ResultT]], task_count: int
    ) -> Iterator[ResultT]:
        """Yield the results in the order of `tasks`, and hold only a bounded number of either.

        The order determines the encoding of the merged sets, and so the hashes of later tasks.
        """
        started, results = collections.deque[Request[ResultT]](), dict[int, ResultT]()

        def generate_tasks() -> Iterator[Request[ResultT] | None]:
            for task in tasks:
                while len(results) >= _BUFFERED_RESULTS_PER_SLOT * self.executor.count_slots():
                    yield None
                started.append(task)
                yield task

        # With `strict`, a step cannot end before each of its tasks has a result.
        outcomes = self.run_tasks(generate_tasks(), task_count)
        for _, (task, result) in zip(range(task_count), outcomes, strict=True):
            results[id(task)] = result
            while started and id(started[0]) in results:
                yield results.pop(id(started.popleft()))

    def create_scan_tasks(self) -> list[ScanTask]:
        cut = self.plan.cut
        index_ranges = map(IndexRange, self.plan.start_indexes, cut.indexes)
        boot_ids = cut.boot_ids or [""] * len(cut.indexes)
        is_small = self.record_count <= _MAX_FORWARDED_RECORD_COUNT
        # The coordinator unites the dirty sets of all tasks, so those of a catch-up unite theirs.
        segment_count = self.record_count // (self.plan.task_slot_count * _SCANNED_RECORDS_PER_SLOT)
        segment_count = min(max(segment_count, 1), _MAX_SEGMENTS_PER_TASK)
        tasks = [
            ScanTask(self.window, shard_name, segment, indexes, recheck_index, boot_id, is_small)
            for shard_name, indexes, recheck_index, boot_id in zip(
                cut.shard_names, index_ranges, cut.recheck_indexes, boot_ids, strict=True
            )
            for segment in split_range(indexes, segment_count)
        ]
        if write_back := self.plan.write_back:
            tasks = [
                replace(task, write_back_index=write_back.indexes.get(task.shard_name, 0))
                for task in tasks
            ]
        # Read the shards in turn, and the oldest records first, before the cap summarizes them.
        tasks.sort(key=lambda task: task.segment.start - task.window_range.start)
        return tasks

    def scan_logs(self) -> ScanResult:
        """Return a result with exactly one dirty set."""
        if self.early_scan:
            return self.early_scan
        tasks, dirty = self.create_scan_tasks(), union_dirty_sets([])

        def take_dirty_sets(result: ScanResult) -> ScanResult:
            for dirty_set in result.dirty_sets:
                add_dirty_set(dirty, dirty_set)
            return replace(result, dirty_sets=[])

        results = map(take_dirty_sets, self.stream_results(tasks, len(tasks)))
        return ScanResult(dirty_sets=[dirty]).merge_results(results)

    def select_inodes(self, selection: InodeSelection) -> BitMap64:
        page = self.lookup(SelectInodes(selection, 0))
        fids = page.fids
        while page.next_fid is not None:
            page = self.lookup(SelectInodes(selection, page.next_fid))
            fids |= page.fids
        return fids

    def select_page(
        self,
        selection: InodeSelection,
        next_fid: int | None,
        max_count: int,
        max_seconds: float,
        filter_fids: Callable[[BitMap64], BitMap64] = lambda fids: fids,
    ) -> FidPage:
        fids, deadline = BitMap64(), self.executor.read_clock() + max_seconds
        while next_fid is not None and len(fids) < max_count:
            page = self.lookup(SelectInodes(selection, next_fid))
            fids |= filter_fids(page.fids)
            next_fid = page.next_fid
            if self.executor.read_clock() > deadline:
                break
        if len(fids) > max_count:
            return FidPage(take_first_fids(fids, max_count), fids[max_count])
        return FidPage(fids, next_fid)

    def lookup_ancestors(self, fids: BitMap64) -> pl.DataFrame:
        """Return the base's links to `fids` and to their ancestors."""
        parts = self._partition_fids(fids, _INODES_PER_TASK)
        replies = (self.lookup(LookupAncestors(part)) for part in parts)
        return pl.concat([ENTRY_SCHEMA.to_frame(), *map(decode_frame, replies)]).unique()

    def check_links(
        self, fids: BitMap64, runs: list[Run], ignored_directories: BitMap64
    ) -> LinkResult:
        """Compare the links to `fids` with their names in the point that `runs` create."""
        entry_runs = [run for run in runs if run.table == ENTRIES.name]
        runs = [run for run in runs if run.table in (INODES.name, PARENTS.name)]
        tasks = (
            LinkTask(
                self.window,
                part,
                [*entry_runs, *(run for run in runs if run.overlaps_fids(part))],
                ignored_directories,
            )
            for part in self._partition_fids(fids, _INODES_PER_TASK)
        )
        return LinkResult().merge_results(result for _, result in self.run_tasks(tasks, 0))

    def copy_inodes(
        self,
        hints: InodeHints,
        fids: BitMap64,
        reduce_tasks: Sequence[ReduceTask] = (),
        run_tasks: Callable[[Sequence[Request[Any]]], list[TaskResult]] | None = None,
    ) -> tuple[InodeResult, ReduceResult]:
        """Senders copy `fids` while receivers execute `reduce_tasks`."""
        partitions = self._partition_fids(fids, _INODES_PER_TASK)
        partitions = regroup_by_server(partitions, hints.split_by_server)
        share = self.plan.task_slot_count * TASKS_PER_SERVER / max(len(partitions), 1)
        # A catch-up has too many small files to defer: the coordinator would hold a span for each.
        share = 1 if is_catch_up(self.record_count) else min(max(share, _MIN_DATA_SECONDS_SHARE), 1)
        seconds = hints.template.max_data_seconds * share
        inode_tasks = (replace(hints.create_task(p), max_data_seconds=seconds) for p in partitions)
        tasks = _interleave_tasks(inode_tasks, len(partitions), reduce_tasks)
        task_count, entries = len(partitions) + len(reduce_tasks), list[ReduceResult]()

        def select_inode_results(results: Iterable[TaskResult]) -> Iterator[InodeResult]:
            for result in results:
                if isinstance(result, InodeResult):
                    yield result
                elif isinstance(result, ReduceResult):
                    entries.append(result)

        results = run_tasks(list(tasks)) if run_tasks else self.stream_results(tasks, task_count)
        inodes = InodeResult().merge_results(select_inode_results(results))
        return inodes, ReduceResult().merge_results(entries)

    def compare_inodes(self, hints: InodeHints, metadata: Metadata, fids: BitMap64) -> Metadata:
        fids = fids - metadata.inodes.fids
        return metadata.add_inodes(self.copy_inodes(hints, fids)[0]) if fids else metadata

    def compare_directories(
        self,
        hints: InodeHints,
        metadata: Metadata,
        directories: BitMap64,
        max_inode_count: int = MAX_FID,
    ) -> tuple[Metadata, BitMap64]:
        """Replace the entries of `directories`, and compare the inodes whose entries differ.

        Also return the present and former children of `directories`. An unlistable directory
        keeps its entries.
        """
        entries, listing = self._replace_entries(directories, BitMap64())
        unlistable_fids = listing.unlistable_fids
        changed_fids = (entries.linked_fids | entries.unlinked_fids) - metadata.inodes.fids
        compared_fids = take_spread_fids(changed_fids, max_inode_count)
        metadata = self.compare_inodes(hints, metadata, compared_fids)
        # A shard that lost its last transactions can leave names without an inode on the others.
        if dangling_fids := listing.child_fids & metadata.inodes.absent_fids:
            entries, listing = self._replace_entries(directories - unlistable_fids, dangling_fids)
            unlistable_fids = unlistable_fids | listing.unlistable_fids
        merged_entries = metadata.entries.merge_results([entries])
        listed = metadata.listed_directories | (directories - unlistable_fids)
        metadata = metadata._replace(
            entries=merged_entries,
            listed_directories=listed,
            unlistable_fids=metadata.unlistable_fids | unlistable_fids,
            dangling_fids=metadata.dangling_fids | dangling_fids,
            dangling_entries=(*metadata.dangling_entries, *listing.dangling_entries),
            dangling_parent_fids=metadata.dangling_parent_fids | listing.dangling_parent_fids,
        )
        return metadata, listing.child_fids | entries.unlinked_fids

    def merge_weight_runs(
        self, weights: WeightsResult, ignored_directories: BitMap64
    ) -> WeightsResult:
        """Return equal sums outside `ignored_directories`, in runs of which few share a key."""
        if not (tasks := create_merge_tasks(self.window, weights, ignored_directories)):
            return weights
        results = self.stream_results(tasks, len(tasks))
        return WeightsResult(weights=weights.weights).merge_results(results)

    def create_reduce_tasks(
        self,
        weights: WeightsResult,
        ignored_directories: BitMap64,
        listed_directories: BitMap64,
        task_rows: int | None = None,
    ) -> list[ReduceTask]:
        """By default, the tasks are small enough to occupy all slots."""
        if not (weights.runs or weights.weights or listed_directories):
            return []
        samples = sorted(weights.sample_keys)
        row_count = len(samples) * ROWS_PER_SAMPLE
        task_rows = task_rows or self._choose_task_size(row_count, _WEIGHTS_PER_TASK)
        step = -(-task_rows // ROWS_PER_SAMPLE)
        frames, tasks = list(map(decode_frame, weights.weights)), []
        for start, end in itertools.pairwise([None, *dict.fromkeys(samples[step::step]), None]):
            bounds = start[0] if start else 0, end[0] if end else MAX_FID
            parts = [WEIGHTS.slice_range(frame, start, end) for frame in frames]
            tasks.append(
                ReduceTask(
                    window=self.window,
                    start=start,
                    end=end,
                    weight_runs=[run for run in weights.runs if run.overlaps_range(start, end)],
                    ignored_directories=slice_fids(ignored_directories, *bounds),
                    listed_directories=slice_fids(listed_directories, *bounds),
                    weights=encode_frame(pl.concat(parts)) if parts else None,
                )
            )
        return tasks

    def list_directories(self, directories: BitMap64, dangling_fids: BitMap64) -> ListResult:
        """Return the listing of the listable `directories`. It changes no entry."""
        unlistable_fids, large_fids = BitMap64(), BitMap64()
        if len(directories) > 1:
            large_fids = self.lookup(SelectLargeDirectories(directories))
        while True:
            fids = directories - unlistable_fids
            parts = self._partition_fids(fids & large_fids, (1, 1))
            parts += self._partition_fids(fids - large_fids, _DIRECTORIES_PER_TASK)
            list_tasks = [ListTask(self.window, part, dangling_fids) for part in parts]
            listing = ListResult().merge_results(self.stream_results(list_tasks, len(parts)))
            if not listing.unlistable_fids:
                break
            unlistable_fids |= listing.unlistable_fids
        unlistable_fids -= self.plan.excluded_fids  # These are files, and have no entries.
        return replace(listing, unlistable_fids=unlistable_fids)

    def _replace_entries(
        self, directories: BitMap64, dangling_fids: BitMap64
    ) -> tuple[ReduceResult, ListResult]:
        listing = self.list_directories(directories, dangling_fids)
        weights = self.merge_weight_runs(listing, BitMap64())
        tasks = self.create_reduce_tasks(weights, BitMap64(), directories - listing.unlistable_fids)
        entries = ReduceResult(stats=listing.stats)
        entries = entries.merge_results(self.stream_results(tasks, len(tasks)))
        return entries, listing

    def _partition_fids(self, fids: BitMap64, size_limits: tuple[int, int]) -> list[BitMap64]:
        parts = split_fids(fids, self._choose_task_size(len(fids), size_limits))
        # Adjacent FIDs belong to one shard, which would have to serve all concurrent tasks.
        stride = -(-len(parts) // self.plan.task_slot_count)
        return [part for offset in range(stride) for part in parts[offset::stride]]

    def _choose_task_size(self, total_size: int, size_limits: tuple[int, int]) -> int:
        min_size, max_size = size_limits
        return min(max(total_size // self.plan.task_slot_count + 1, min_size), max_size)


def is_catch_up(record_count: int) -> bool:
    return record_count >= _MIN_CATCH_UP_RECORD_COUNT


def _interleave_tasks(
    inode_tasks: Iterable[InodeTask], inode_task_count: int, reduce_tasks: Sequence[ReduceTask]
) -> Iterator[Request[Any]]:
    """Spread `reduce_tasks` over the first quarter of `inode_tasks`, whose spans wait for them."""
    ranked: list[Iterable[tuple[float, Request[Any]]]] = [
        ((index / inode_task_count, task) for index, task in enumerate(inode_tasks)),
        ((index / len(reduce_tasks) / 4, task) for index, task in enumerate(reduce_tasks)),
    ]
    return (task for _, task in heapq.merge(*ranked, key=lambda pair: pair[0]))
