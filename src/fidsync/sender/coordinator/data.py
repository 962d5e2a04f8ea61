"""The data step of a window: copies spans until its budget is spent, and defers the rest."""

from collections.abc import Iterator
from typing import NamedTuple

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, is_in_bitmap, to_bitmap
from fidsync.receiver.messages import PendingPage, Predecessor
from fidsync.receiver.tasks import WindowId, decode_frame, encode_frame
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.tables import BLOCK_BYTES, PENDING
from fidsync.sender.coordinator.budget import Budget
from fidsync.sender.coordinator.executor import TASKS_PER_SERVER
from fidsync.sender.coordinator.pending import (
    SpanQueue,
    list_remaining_ranges,
    merge_spans,
    replace_rows,
    select_excess_files,
    select_spans,
)
from fidsync.sender.coordinator.steps import Metadata, WindowSteps
from fidsync.sender.tasks.messages import ChunkResult, ChunkTask
from fidsync.sender.tasks.originals import MIN_SEARCHED_BYTES
from fidsync.sender.tasks.spans import DATA_BYTES, SPAN_SCHEMA, count_data_bytes

_MAX_TASK_BYTES = 128 * BLOCK_BYTES
_MIN_TASK_BYTES = 8 * BLOCK_BYTES
_MAX_PREDECESSOR_SEARCHES = 32


class DataResult(NamedTuple):
    chunks: ChunkResult
    pending_versions: pl.DataFrame
    pending_changes: PendingChanges
    skipped_fids: BitMap64  # They have pending ranges, and their inode could not be read.


def copy_data(
    steps: WindowSteps,
    metadata: Metadata,
    budget: Budget,
    page: PendingPage | None,
) -> DataResult:
    """Copy the window's spans, and a `page` of pending ranges that no backfill job owns."""
    inodes, executor = metadata.inodes, steps.executor
    rows, loaded_fids, priority_fids = PENDING.schema.to_frame(), BitMap64(), inodes.priority_fids
    if not inodes.spans and not page:
        changes = PendingChanges(resolved_fids=inodes.obsolete_fids)
        return DataResult(ChunkResult(), rows, changes, BitMap64())
    spans = pl.concat([SPAN_SCHEMA.to_frame(), *map(decode_frame, inodes.spans)], rechunk=True)
    loaded_bytes, skipped_fids = 0, BitMap64()
    if page:
        skipped_fids = page.fids & inodes.unread_fids
        loaded_fids, priority_fids = page.fids - skipped_fids, priority_fids | page.priority_fids
        rows = decode_frame(page.rows).filter(is_in_bitmap(loaded_fids))
        loaded_bytes, rows = (
            count_data_bytes(rows),
            rows.filter(~is_in_bitmap(inodes.obsolete_fids)),
        )
        spans = merge_spans(rows, spans)

    # Data of a file is written only together with all its pending ranges. The job would otherwise
    # add older rows where this window found the base to be up to date.
    is_deferred = is_in_bitmap(
        (inodes.pending_fids - inodes.obsolete_fids - loaded_fids) | inodes.job_fids
    )
    if budget.has_job:
        limited = spans.filter(~is_deferred & ~is_in_bitmap(priority_fids))
        is_deferred |= is_in_bitmap(select_excess_files(limited, budget.link_share.max_bytes))
    queue = SpanQueue(spans.filter(~is_deferred), priority_fids)
    predecessors = dict(inodes.predecessors)
    predecessors |= _list_replaced_files(metadata, to_bitmap(queue.spans["fid"]))
    searched_fids = select_searched_files(
        queue.spans, inodes.searched_fids | BitMap64(predecessors)
    )

    def copy_spans(queue: SpanQueue, seconds: float) -> tuple[ChunkResult, pl.DataFrame]:
        """Also return the spans that were not copied."""
        tasks = _create_tasks(steps, queue, predecessors, searched_fids, seconds)
        result = ChunkResult().merge_results(result for _, result in executor.run_tasks(tasks))
        ranges = pl.concat([list_remaining_ranges(result), queue.spans[RANGE_SCHEMA.names()]])
        return result, select_spans(spans, ranges)

    start_time, queued_bytes = executor.read_clock(), count_data_bytes(queue.spans)
    result, remaining = copy_spans(queue, budget.data_seconds)
    remaining_bytes = count_data_bytes(remaining)
    byte_seconds = (executor.read_clock() - start_time) / max(queued_bytes - remaining_bytes, 1)
    # A job would cost a publication and two commits, and then share the link with windows.
    if 0 < remaining_bytes * byte_seconds < budget.catch_up_seconds:
        rest, remaining = copy_spans(SpanQueue(remaining, priority_fids), budget.catch_up_seconds)
        result = rest.merge_results([ChunkResult(result.runs, result.stats)])

    remaining = select_spans(spans, pl.concat([remaining, spans.filter(is_deferred)]))
    versions = rows
    if len(rows) or len(remaining):
        _, versions = replace_rows(rows, remaining, result, steps.plan_id, steps.plan.point_id)
    remaining_fids = to_bitmap(remaining["fid"])
    changes = PendingChanges(
        added_fids=remaining_fids,
        resolved_fids=(loaded_fids | inodes.obsolete_fids) - remaining_fids,
        priority_fids=priority_fids & remaining_fids,
        unreadable_fids=result.unreadable_fids,
        added_bytes=count_data_bytes(remaining) - loaded_bytes,
    )
    return DataResult(result, versions, changes, skipped_fids)


def select_searched_files(spans: pl.DataFrame, known_fids: BitMap64) -> BitMap64:
    """Return the files with the most data in `spans`, except `known_fids`."""
    files = spans.group_by("fid").agg(byte_count=DATA_BYTES.sum())
    files = files.filter(pl.col("byte_count") >= MIN_SEARCHED_BYTES, ~is_in_bitmap(known_fids))
    return to_bitmap(files.top_k(_MAX_PREDECESSOR_SEARCHES, by=["byte_count", "fid"])["fid"])


def create_chunk_task(
    window: WindowId,
    spans: pl.DataFrame,
    predecessors: dict[int, Predecessor],
    searched_fids: BitMap64,
    max_seconds: float,
) -> ChunkTask:
    fids = to_bitmap(spans["fid"])
    known = {fid: predecessors[fid] for fid in fids & BitMap64(predecessors)}
    return ChunkTask(window, encode_frame(spans), known, fids & searched_fids, max_seconds)


def _create_tasks(
    steps: WindowSteps,
    queue: SpanQueue,
    predecessors: dict[int, Predecessor],
    searched_fids: BitMap64,
    seconds: float,
) -> Iterator[ChunkTask]:
    slot_count = steps.plan.task_slot_count * TASKS_PER_SERVER
    task_bytes = min(
        max(queue.estimate_bytes() // slot_count + 1, _MIN_TASK_BYTES), _MAX_TASK_BYTES
    )
    deadline = steps.executor.read_clock() + seconds

    def take_task() -> ChunkTask:
        spans = queue.take_spans(task_bytes)
        return create_chunk_task(steps.window, spans, predecessors, searched_fids, 0)

    # Once the first task runs, this process is too busy to prepare the others quickly.
    tasks = [take_task() for _ in range(slot_count) if len(queue.spans)]
    while (tasks or len(queue.spans)) and seconds > 0:
        yield replace(tasks.pop(0) if tasks else take_task(), max_seconds=seconds)
        seconds = deadline - steps.executor.read_clock()
    queue.spans = pl.concat([*(decode_frame(task.spans) for task in tasks), queue.spans])


def _list_replaced_files(metadata: Metadata, fids: BitMap64) -> dict[int, Predecessor]:
    """Return the files whose names `fids` took over in this window."""
    is_selected = is_in_bitmap(fids, "new_fid")
    return {
        new_fid: Predecessor(old_fid)
        for frame in map(decode_frame, metadata.entries.replacements)
        if len(frame)
        for new_fid, old_fid in frame.filter(is_selected).iter_rows()
    }
