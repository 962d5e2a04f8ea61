"""The last step of a window: copies the spans that had to wait, and defers what remains."""

from typing import NamedTuple

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.protocol.frames import decode_frame
from fidsync.protocol.receiver import PendingPage
from fidsync.protocol.tasks import ChunkResult
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.tables import PENDING
from fidsync.sender.tasks.spans import SPAN_SCHEMA, count_data_bytes
from fidsync.sender.window.appends import trim_appends
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.pending import (
    merge_spans,
    replace_rows,
    select_excess_files,
    select_spans,
)
from fidsync.sender.window.steps import Metadata, WindowSteps
from fidsync.sender.window.stream import SpanStream
from fidsync.source.interface import Snapshot


class DataResult(NamedTuple):
    chunks: ChunkResult
    pending_versions: pl.DataFrame
    pending_changes: PendingChanges
    skipped_fids: BitMap64  # They have pending ranges, and their inode could not be read.


def copy_data(
    steps: WindowSteps,
    stream: SpanStream,
    snapshot: Snapshot,
    metadata: Metadata,
    budget: Budget,
    page: PendingPage | None,
) -> DataResult:
    """Copy the window's spans, and a `page` of pending ranges that no backfill job owns."""
    inodes = metadata.inodes
    rows, loaded_fids, priority_fids = PENDING.schema.to_frame(), BitMap64(), inodes.priority_fids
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

    deferred = spans.clear()
    if len(spans):
        # Data of a file is written only together with all its pending ranges. The job would
        # otherwise add older rows where this window found the base to be up to date.
        is_deferred = is_in_bitmap(
            (inodes.pending_fids - inodes.obsolete_fids - loaded_fids) | inodes.job_fids
        )
        if budget.has_job:
            limited = spans.filter(~is_deferred & ~is_in_bitmap(priority_fids))
            is_deferred |= is_in_bitmap(select_excess_files(limited, budget.max_span_bytes))
        deferred = spans.filter(is_deferred)
        stream.add_replacements(metadata.entries)
        stream.add_spans(spans.remove(is_deferred), replace(inodes, priority_fids=priority_fids))
    stream.run_tasks()

    result = ChunkResult().merge_results(stream.results)
    remaining, versions = pl.concat([stream.list_remaining_spans(), deferred]), rows
    if len(rows) or len(remaining):
        # A span that was divided among tasks is one row again.
        remaining = select_spans(pl.concat([*stream.spans, deferred]), remaining)
        ignored_fids = inodes.pending_fids | inodes.job_fids | loaded_fids | result.unreadable_fids
        remaining = trim_appends(steps, snapshot, remaining, ignored_fids)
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
