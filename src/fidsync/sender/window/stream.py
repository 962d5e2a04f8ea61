"""Sends the spans of a window as its inode tasks report them, until its budget is spent."""

import collections
import math
from collections.abc import Iterator, Sequence
from typing import Any

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import Predecessor, ReduceResult, ReduceTask
from fidsync.protocol.results import TaskResult
from fidsync.protocol.tasks import ChunkResult, ChunkTask, InodeResult, UploadClass
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.rpc.protocol import Request
from fidsync.sender.tasks.spans import SPAN_SCHEMA, count_data_bytes
from fidsync.sender.window.budget import Budget, DataRate
from fidsync.sender.window.executor import TASKS_PER_SERVER
from fidsync.sender.window.pending import (
    MAX_PREDECESSOR_SEARCHES,
    SpanQueue,
    create_chunk_task,
    list_remaining_ranges,
    select_searched_files,
    select_spans,
)
from fidsync.sender.window.steps import WindowSteps

_MAX_TASK_BYTES = 128 * BLOCK_BYTES
_MIN_TASK_BYTES = 24 * BLOCK_BYTES


class SpanStream:
    """The budget runs only while no metadata task is left."""

    def __init__(self, steps: WindowSteps, budget: Budget) -> None:
        self.spans = [SPAN_SCHEMA.to_frame()]  # All that were added.
        self.results: list[ChunkResult] = []
        self._steps = steps
        self._budget = budget
        self._queue = SpanQueue()
        self._failed_spans: list[pl.DataFrame] = []
        self._predecessors: dict[int, Predecessor] = {}
        self._replacements: list[pl.DataFrame] = []
        self._searched_fids = BitMap64()
        self._slot_count = steps.plan.task_slot_count * TASKS_PER_SERVER
        self._running_count = 0
        self._added_bytes = self._copied_bytes = 0
        self._start_time = math.inf  # Of the first chunk task.
        self._remaining_seconds = budget.data_seconds
        self._deadline = math.inf
        self._is_renewed = False
        self._rate = budget.data_rate or DataRate()
        self._previous_rate = self._rate.bytes_per_second

    def add_replacements(self, entries: ReduceResult) -> None:
        """Spans that are added later are compared with the files whose names they took over."""
        self._replacements += filter(len, map(decode_frame, entries.replacements))

    def add_spans(self, spans: pl.DataFrame, inodes: InodeResult) -> None:
        """`spans` has all spans of its files."""
        if spans.is_empty():
            return
        fids, predecessors = to_bitmap(spans["fid"]), dict(inodes.predecessors)
        if self._replacements:
            # Sorting is free from the second call on. A catch-up has millions of rows.
            self._replacements = [pairs := pl.concat(self._replacements).sort("new_fid")]
            start, end = map(pairs["new_fid"].search_sorted, [fids.min(), fids.max() + 1])
            pairs = pairs[start:end].filter(is_in_bitmap(fids, "new_fid"))
            predecessors |= {new: Predecessor(old) for new, old in pairs.iter_rows()}
        self._predecessors |= predecessors
        self._searched_fids |= select_searched_files(
            spans,
            inodes.searched_fids | BitMap64(predecessors),
            MAX_PREDECESSOR_SEARCHES - len(self._searched_fids),
        )
        self.spans.append(spans)
        self._added_bytes += count_data_bytes(spans)
        self._queue.add_spans(spans, inodes.priority_fids)

    def list_remaining_spans(self) -> pl.DataFrame:
        return pl.concat([self._queue.list_spans(), *self._failed_spans])

    def run_tasks(
        self, tasks: Sequence[Request[Any]] = (), has_pending_files: bool = False
    ) -> list[TaskResult]:
        """Run the inode and reduce `tasks` beside the chunk tasks. Return their results in order.

        The results keep only the spans of pending files, which must wait for their older ranges.
        With `has_pending_files`, no chunk task starts after `tasks`. The next call has the budget,
        because those files may precede the queued ones.
        """
        executor, results = self._steps.executor, dict[int, TaskResult]()
        waiting, unfinished = collections.deque(tasks), collections.Counter(map(type, tasks))
        held_results: list[tuple[int, InodeResult]] = []
        self._deadline = math.inf if tasks else executor.read_clock() + self._remaining_seconds

        def generate_tasks() -> Iterator[Request[Any] | None]:
            while unfinished.total() or not has_pending_files:
                # Metadata keeps some slots, and so do the smaller changes that it may yet report.
                reserved_share = 2 / 3 if waiting else 1 / 3 if unfinished.total() else 0
                has_slot = self._running_count < executor.count_slots() * (1 - reserved_share)
                task = self._take_task() if has_slot else None
                yield task or (waiting.popleft() if waiting else None)

        for task, result in self._steps.run_tasks(generate_tasks(), len(tasks)):
            if isinstance(task, ChunkTask) and isinstance(result, ChunkResult):
                self._finish_task(task, result)
                continue
            results[id(task)] = result
            unfinished[type(task)] -= 1
            if isinstance(result, ReduceResult):
                self.add_replacements(result)
            elif isinstance(result, InodeResult):
                held_results.append((id(task), result))
            while held_results and not unfinished[ReduceTask]:
                key, inodes = held_results.pop()
                results[key] = self._take_final_spans(inodes)
            if not unfinished.total():
                self._queue.sort_spans()
                self._deadline = executor.read_clock() + self._remaining_seconds
        if not has_pending_files:
            self._remaining_seconds = self._deadline - executor.read_clock()
        return [results[id(task)] for task in tasks]

    def _take_final_spans(self, inodes: InodeResult) -> InodeResult:
        if not inodes.spans:
            return inodes
        spans, held_spans = pl.concat(map(decode_frame, inodes.spans)), []
        if inodes.pending_fids:
            is_pending = is_in_bitmap(inodes.pending_fids)
            spans, held_spans = spans.remove(is_pending), [spans.filter(is_pending)]
        self.add_spans(spans, inodes)
        return replace(inodes, spans=list(map(encode_frame, filter(len, held_spans))))

    def _take_task(self) -> ChunkTask | None:
        now, queued_bytes = self._steps.executor.read_clock(), self._queue.cost_bytes
        if self._deadline == math.inf:
            seconds = self._remaining_seconds if queued_bytes >= _MIN_TASK_BYTES else 0
        else:
            seconds = self._extend_deadline(now) - now
            if seconds <= 0 and queued_bytes:
                seconds = self._renew_budget(now)
        if seconds <= 0 or not queued_bytes:
            return None
        # The last tasks shrink, so that all senders finish together.
        task_bytes = min(max(queued_bytes // self._slot_count, _MIN_TASK_BYTES), _MAX_TASK_BYTES)
        spans = self._queue.take_spans(task_bytes)
        self._running_count += 1
        self._start_time = min(self._start_time, now)
        has_priority = spans["fid"][0] in self._queue.priority_fids
        upload_class = UploadClass.PRIORITY if has_priority else UploadClass.WINDOW
        return create_chunk_task(
            self._steps.window,
            spans,
            self._predecessors,
            self._searched_fids,
            upload_class,
            seconds,
        )

    def _extend_deadline(self, now: float) -> float:
        """A job would cost a publication and two commits, and then share the link with windows."""
        if self._is_renewed:
            return self._deadline
        late_deadline = self._deadline + self._budget.extension_seconds
        start_time = min(self._start_time, now)
        capacity_seconds = late_deadline - start_time
        if self._added_bytes * (now - start_time) < self._copied_bytes * capacity_seconds:
            return late_deadline
        # Only finished tasks report their bytes, so this window's rate is too low at first. The
        # previous rate can be far too high, so a task that relies on it must report early.
        if now < self._deadline and self._added_bytes < self._previous_rate * capacity_seconds:
            return min(late_deadline, now + self._budget.data_seconds)
        return self._deadline

    def _renew_budget(self, now: float) -> float:
        """Return the seconds for a short rest. A stall can have spent the budget without sending.

        Deferring that rest would delay the next complete point by a job and two windows.
        """
        seconds, rest_bytes = self._budget.data_seconds, self._added_bytes - self._copied_bytes
        is_short = rest_bytes < min(self._copied_bytes, self._previous_rate * seconds / 2)
        if self._is_renewed or self._budget.has_job or not is_short:
            return 0
        self._is_renewed, self._deadline = True, now + seconds
        return seconds

    def _finish_task(self, task: ChunkTask, result: ChunkResult) -> None:
        self._running_count -= 1
        self.results.append(replace(result, remaining=[]))
        spans = decode_frame(task.spans)
        self._copied_bytes += count_data_bytes(spans)
        if result.remaining:
            remaining = select_spans(spans, list_remaining_ranges(result))
            self._copied_bytes -= count_data_bytes(remaining)
            has_failed = is_in_bitmap(result.unreadable_fids | result.unavailable_fids)
            self._failed_spans.append(remaining.filter(has_failed))
            self._added_bytes -= count_data_bytes(self._failed_spans[-1])
            self._queue.add_spans(remaining.remove(has_failed))
        if seconds := self._steps.executor.read_clock() - self._start_time:
            self._rate.bytes_per_second = self._copied_bytes / seconds
