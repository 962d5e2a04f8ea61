"""A backfill job: copies what is pending in one partial point from its snapshot, in batches.

Its rows carry the ID of that point. It copies only data, and reads no inode and no directory.
"""

import functools
import itertools
import logging
import math
import sys
from collections.abc import Iterator
from concurrent.futures import Future
from typing import cast

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.changelog.ranges import subtract_ranges
from fidsync.protocol.frames import decode_frame
from fidsync.protocol.receiver import CommitBackfill, ListJobRanges, PendingPage, ReplicationState
from fidsync.protocol.results import BaseReads, TaskOutput, WindowId
from fidsync.protocol.tasks import ChunkResult, ChunkTask, UploadClass
from fidsync.repository.commits.backfill import BackfillBatch
from fidsync.repository.commits.publication import StalePlanError
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.tables import BLOCK_BYTES, PENDING
from fidsync.sender.tasks.actions import MAX_REWRITTEN_FILE_BYTES
from fidsync.sender.tasks.context import Backup, send_lookup
from fidsync.sender.tasks.spans import SPAN_SCHEMA, count_data_bytes
from fidsync.sender.window.executor import TASKS_PER_SERVER, Executor
from fidsync.sender.window.pending import (
    SpanQueue,
    create_chunk_task,
    list_remaining_ranges,
    merge_spans,
    replace_rows,
    select_searched_files,
    select_spans,
)

logger = logging.getLogger(__name__)

_COMMIT_INTERVAL_SECONDS = 1.0
_PACKS_PER_TASK = 10  # Fewer on a slow link, because a failure loses the running tasks.
# Each task writes a run. A page of small files must not become hundreds of them.
_MIN_TASK_BYTES_PER_SMALL_SPAN = 128


class BackfillJob:
    def __init__(self, executor: Executor, state: ReplicationState, process_count: int) -> None:
        """`state` is the reply to `OpenBackfill`."""
        assert state.backfill is not None
        self.remaining_bytes = state.job_bytes
        self.sent_bytes = 0
        self._job = job = state.backfill
        self._executor = executor
        self._slot_count = process_count * TASKS_PER_SERVER
        self._window = WindowId(
            job.job_id,
            job.point_id,
            job.snapshot_name,
            job.unavailable_servers,
            state.is_adopting,
            state.clock_ns,
        )
        self._page_runs = BitMap64()  # Those that the lookups of pending ranges have read.
        self._rows = PENDING.schema.to_frame()  # Read, and still live.
        self._running_count = 0
        # A coordinator with workers sends no packs, so only the results show the link's rate.
        self._pack_bytes = executor.pack_bytes

    def run_batches(self) -> Iterator[ReplicationState]:
        """Yield the state after each commit. The last one ends the job."""
        completed: list[tuple[ChunkTask, ChunkResult]] = []
        commit: Future[ReplicationState] | None = None
        commit_time = self._executor.read_clock()
        for task, result in self._executor.run_tasks(self._create_tasks()):
            completed.append((cast(ChunkTask, task), result))
            self._running_count -= 1
            [self._pack_bytes] = result.pack_sizes
            if commit and commit.done():
                yield commit.result()
                commit = None
            now = self._executor.read_clock()
            if not commit and now - commit_time >= _COMMIT_INTERVAL_SECONDS and self._running_count:
                commit = self._start_commit(completed, is_last=False)
                completed, commit_time = [], now
        if commit:
            yield commit.result()
        yield self._start_commit(completed, is_last=True).result()

    def _create_tasks(self) -> Iterator[ChunkTask]:
        for page in itertools.chain(self._read_pages(True), self._read_pages(False)):
            rows = decode_frame(page.rows)
            self._rows = pl.concat([self._rows, rows])
            spans = merge_spans(rows, SPAN_SCHEMA.to_frame())
            self.remaining_bytes -= count_data_bytes(rows) - count_data_bytes(spans)
            searched_fids = select_searched_files(spans, BitMap64())
            small_spans = spans.filter(pl.col("file_size") <= MAX_REWRITTEN_FILE_BYTES)
            queue, min_bytes = SpanQueue(), len(small_spans) * _MIN_TASK_BYTES_PER_SMALL_SPAN
            queue.add_spans(spans)
            while queue.cost_bytes:
                # The last tasks shrink, so that all senders finish together. Below one pack, their
                # fixed cost would leave the link idle.
                pack_bytes = max(self._pack_bytes, BLOCK_BYTES)
                max_bytes = pack_bytes + _PACKS_PER_TASK * (pack_bytes - BLOCK_BYTES)
                size = min(max(queue.cost_bytes // self._slot_count, pack_bytes), max_bytes)
                task = create_chunk_task(
                    self._window,
                    queue.take_spans(max(size, min(min_bytes, _PACKS_PER_TASK * pack_bytes))),
                    {},
                    searched_fids,
                    UploadClass.BACKFILL,
                    math.inf,
                )
                self._running_count += 1
                yield task

    def _read_pages(self, is_priority: bool) -> Iterator[PendingPage]:
        start_fid: int | None = 0
        while start_fid is not None:
            request = ListJobRanges(start_fid, is_priority)
            page = send_lookup(self._executor, self._window, self._page_runs, request)
            if page.fids:
                yield page
            start_fid = page.next_fid

    def _start_commit(
        self, completed: list[tuple[ChunkTask, ChunkResult]], is_last: bool
    ) -> Future[ReplicationState]:
        """Tasks continue meanwhile. The previous commit must have ended."""
        job, result = self._job, ChunkResult().merge_results(result for _, result in completed)
        assigned = pl.concat(
            [SPAN_SCHEMA.to_frame(), *(decode_frame(t.spans) for t, _ in completed)]
        )
        copied = subtract_ranges(assigned, list_remaining_ranges(result))
        fids = to_bitmap(assigned["fid"])
        rows = self._rows.filter(is_in_bitmap(fids))
        spans = merge_spans(rows, SPAN_SCHEMA.to_frame())
        remaining = select_spans(spans, subtract_ranges(spans, copied))
        rows, versions = replace_rows(rows, remaining, result, job.batch_id, job.point_id)
        self._rows = pl.concat([self._rows.filter(~is_in_bitmap(fids)), rows], rechunk=True)
        self.remaining_bytes -= count_data_bytes(spans) - count_data_bytes(remaining)
        self.sent_bytes += result.stats.sent_bytes

        batch = BackfillBatch(
            job=job,
            runs=result.runs,
            changes=PendingChanges(
                resolved_fids=fids - to_bitmap(rows["fid"]), unreadable_fids=result.unreadable_fids
            ),
            remaining_file_count=self._rows["fid"].n_unique(),
            remaining_bytes=count_data_bytes(self._rows)
            if is_last
            else max(self.remaining_bytes, 0),
            is_last=is_last,
        )
        reads = BaseReads(self._window.base_clock_ns, result.read_runs | self._page_runs)
        return self._executor.submit(
            functools.partial(self._commit_batch, batch, reads, versions, result.stats.sent_bytes)
        )

    def _commit_batch(
        self,
        batch: BackfillBatch,
        reads: BaseReads,
        pending_versions: pl.DataFrame,
        sent_bytes: int,
    ) -> ReplicationState:
        job, output = batch.job, TaskOutput(self._window, self._executor.put_object)
        output.write_rows(PENDING, pending_versions)
        batch = replace(batch, runs=batch.runs + output.runs)
        state = self._executor.call(CommitBackfill(batch, reads))
        fields = {"point_id": job.point_id, "sent_bytes": sent_bytes}
        logger.info("backfill ended" if batch.is_last else "backfill committed", extra=fields)
        if not batch.is_last:
            if not state.backfill or state.backfill.job_id != job.job_id:
                raise StalePlanError(f"backfill job {job.job_id} was superseded")
            self._job = state.backfill
        return state


def abandon_job(backup: Backup, state: ReplicationState) -> ReplicationState:
    """End the open job and leave its point partial. What it has committed stays."""
    while job := state.backfill:  # A batch that was in flight can precede this one.
        batch = BackfillBatch(
            job=job,
            runs=[],
            changes=PendingChanges(),
            remaining_file_count=sys.maxsize,  # Unknown, so the points keep their counts.
            remaining_bytes=state.job_bytes,
            is_last=True,
        )
        state = backup.call(CommitBackfill(batch))
    return state
