"""The steps of a window. Each partitions its input into tasks and combines their results.

Partitions depend only on the plan and on earlier results, so a new coordinator derives the same
tasks and finds the saved ones.
"""

import itertools
import threading
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import asdict
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap, to_series
from fidsync.changelog.dirty import DirtySet
from fidsync.changelog.fid import union_bitmaps
from fidsync.receiver.messages import (
    EntryKey,
    FindPredecessors,
    ListWalkedInodes,
    Predecessor,
    ReduceTask,
    decode_frame,
)
from fidsync.receiver.tasks import TaskResult, WindowId
from fidsync.repository.format.position import Plan
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import WEIGHTS
from fidsync.sender.backlog.segments import split_range
from fidsync.sender.backlog.summaries import IndexRange
from fidsync.sender.coordinator.dispatcher import TASKS_PER_SERVER, Dispatcher, ResultT
from fidsync.sender.tasks.log_scan import ROWS_PER_SAMPLE, union_scan_results
from fidsync.sender.tasks.messages import (
    ChunkTask,
    InodeTask,
    ListTask,
    ScanResult,
    ScanTask,
    Span,
    WeightsResult,
)
from fidsync.sender.tasks.spans import count_data_bytes, partition_spans

# The minimum size of a task amortizes its fixed cost. The maximum bounds its memory and the work
# that a failure loses.
_DIRECTORIES_PER_TASK = (16, 2048)
_WEIGHTS_PER_TASK = (16_384, 500_000)
_INODES_PER_TASK = (4096, 25_000)
_BYTES_PER_TASK = (8 << 20, 128 << 20)

_MAX_BUFFERED_SCAN_RESULTS = 256


class SkippedInodes(NamedTuple):
    """The FIDs for which inode tasks wrote no rows. See `InodeResult`."""

    unlisted_directories: BitMap64
    deferred_fids: BitMap64


class WindowSteps:
    def __init__(self, plan_id: int, plan: Plan, dispatcher: Dispatcher) -> None:
        self.plan = plan
        self.runs: list[Run] = []
        self.counters: Counter[str] = Counter()
        self.spans: list[Span] = []
        self.unknown_fids = BitMap64()
        self._replacements: list[bytes] = []
        self._output_lock = threading.Lock()
        self._window = WindowId(plan_id, plan.point_id, plan.cut.snapshot_name)
        self._dispatcher = dispatcher

    def scan_logs(self) -> ScanResult:
        cut = self.plan.cut
        tasks = [
            ScanTask(self._window, shard_index, segment, indexes, cut.recheck_indexes[shard_index])
            for shard_index, indexes in enumerate(
                map(IndexRange, self.plan.start_indexes, cut.indexes)
            )
            for segment in split_range(indexes)
        ]
        # Read the shards in turn, and the oldest records first, before the cap folds them.
        tasks.sort(key=lambda task: task.segment.start - task.window_range.start)
        scan = union_scan_results([])
        for start in range(0, len(tasks), _MAX_BUFFERED_SCAN_RESULTS):
            results = self._dispatcher.run_on_senders(tasks[start:][:_MAX_BUFFERED_SCAN_RESULTS])
            scan = union_scan_results([scan, *self._collect_outputs(results)])
        return scan

    def update_entries(
        self,
        listed_directories: BitMap64,
        scans: Sequence[ScanResult] = (),
        ignored_directories: BitMap64 | None = None,
        original_fids: dict[int, int] | None = None,
    ) -> BitMap64:
        """Replace the entries of `listed_directories`, and apply the weights of `scans` elsewhere.

        Return the present and former children of `listed_directories`.
        """
        list_tasks = [
            ListTask(self._window, directories)
            for directories in self._partition_fids(listed_directories, _DIRECTORIES_PER_TASK)
        ]
        listings = self._collect_outputs(self._dispatcher.run_on_senders(list_tasks))
        if not listed_directories and not _list_runs(scans):
            return BitMap64()

        inputs: list[WeightsResult] = [*scans, *listings]
        samples = sorted(key for result in inputs for key in result.sample_keys)
        task_rows = self._choose_task_size(len(samples) * ROWS_PER_SAMPLE, _WEIGHTS_PER_TASK)
        step = -(-task_rows // ROWS_PER_SAMPLE)
        bounds = [None, *dict.fromkeys(samples[step::step]), None]
        ignored_directories = listed_directories | (ignored_directories or BitMap64())
        tasks = [
            ReduceTask(
                window=self._window,
                start=start,
                end=end,
                record_runs=[run for run in _list_runs(scans) if run.overlaps_range(start, end)],
                ignored_directories=ignored_directories,
                listing_runs=[r for r in _list_runs(listings) if r.overlaps_range(start, end)],
                listed_directories=listed_directories,
                original_fids=original_fids or {},
            )
            for start, end in itertools.pairwise(bounds)
        ]
        results = self._collect_outputs(self._dispatcher.run_on_receivers(tasks))
        self._replacements += (result.replacements for result in results)
        children = union_bitmaps(listing.child_fids for listing in listings)
        return children | union_bitmaps(result.unlinked_fids for result in results)

    def copy_inodes(
        self,
        fids: BitMap64,
        dirty: DirtySet,
        compared_fids: BitMap64,
        min_listed_point_id: int | None = None,
        max_data_bytes: int | None = None,
    ) -> SkippedInodes:
        partitions = self._partition_fids(fids, _INODES_PER_TASK)
        tasks = [
            InodeTask(
                window=self._window,
                fids=partition,
                created_fids=partition & dirty.created,
                written_fids=(partition & dirty.written) - self.plan.excluded_fids,
                compared_fids=partition & compared_fids,
                excluded_fids=partition & self.plan.excluded_fids,
                min_listed_point_id=min_listed_point_id,
                max_data_bytes=max_data_bytes and max_data_bytes // len(partitions) + 1,
            )
            for partition in partitions
        ]
        results = self._collect_outputs(self._dispatcher.run_on_senders(tasks))
        self.spans += (span for result in results for span in result.spans)
        self.unknown_fids |= union_bitmaps(result.unknown_fids for result in results)
        return SkippedInodes(
            union_bitmaps(result.unlisted_directories for result in results),
            union_bitmaps(result.deferred_fids for result in results),
        )

    def list_walked_inodes(self) -> BitMap64:
        return self._dispatcher.uplink.call(ListWalkedInodes(self._window.plan_id))

    def list_replaced_files(self) -> dict[int, Predecessor]:
        """Return the files whose names the files in `spans` took over in this window."""
        fids = BitMap64(span.fid for span in self.spans)
        return {
            new_fid: Predecessor(old_fid)
            for frame in map(decode_frame, self._replacements if fids else [])
            for new_fid, old_fid in frame.filter(is_in_bitmap(fids, "new_fid")).iter_rows()
        }

    def find_predecessors(self, entries: dict[int, EntryKey]) -> dict[int, Predecessor]:
        request = FindPredecessors(self._window.plan_id, entries)
        return self._dispatcher.uplink.call(request) if entries else {}

    def copy_chunks(self, predecessors: dict[int, Predecessor]) -> None:
        total_bytes = count_data_bytes(self.spans)
        task_bytes = self._choose_task_size(total_bytes // TASKS_PER_SERVER, _BYTES_PER_TASK)
        tasks = []
        for spans in partition_spans(self.spans, task_bytes):
            fids = (span.fid for span in spans if span.fid in predecessors)
            tasks.append(ChunkTask(self._window, spans, {fid: predecessors[fid] for fid in fids}))
        self._collect_outputs(self._dispatcher.run_on_senders(tasks))

    def _collect_outputs(self, results: list[ResultT]) -> list[ResultT]:
        with self._output_lock:
            self.runs += (run for run in _list_runs(results) if run.table != WEIGHTS.name)
            for result in results:
                self.counters.update(asdict(result.stats))
        return results

    def _partition_fids(self, fids: BitMap64, size_limits: tuple[int, int]) -> list[BitMap64]:
        values, size = to_series(fids), self._choose_task_size(len(fids), size_limits)
        parts = [to_bitmap(values[start : start + size]) for start in range(0, len(fids), size)]
        # Adjacent FIDs belong to one shard, which would have to serve all concurrent tasks.
        stride = -(-len(parts) // self.plan.task_slot_count)
        return [part for offset in range(stride) for part in parts[offset::stride]]

    def _choose_task_size(self, total_size: int, size_limits: tuple[int, int]) -> int:
        min_size, max_size = size_limits
        return min(max(total_size // self.plan.task_slot_count + 1, min_size), max_size)


def _list_runs(results: Sequence[TaskResult]) -> list[Run]:
    return [run for result in results for run in result.runs]
