"""The tasks that produce entry weights: from log records, and from directory listings."""

from collections.abc import Iterable, Iterator

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, is_in_bitmap, to_bitmap
from fidsync.changelog.dirty import (
    DirtySet,
    compute_dirty_set,
    list_record_fids,
    list_written_fids,
    union_dirty_sets,
)
from fidsync.changelog.indexes import IndexRange
from fidsync.changelog.merge import MissingRecordsError, compute_weights, sum_weights
from fidsync.control.flags import SummaryStore, find_covered_end
from fidsync.control.segments import read_segment, split_range
from fidsync.protocol.frames import encode_frame
from fidsync.protocol.receiver import select_sample_keys
from fidsync.protocol.tasks import ListResult, ListTask, ScanResult, ScanTask
from fidsync.repository.format.position import MAX_DANGLING_ENTRY_COUNT, Entry
from fidsync.repository.format.tables import WEIGHTS
from fidsync.sender.tasks.context import TaskContext, read_readable_files
from fidsync.sender.tasks.links import select_suspects
from fidsync.source.interface import Shard
from fidsync.source_errors import SnapshotMissingError, UnknownServerError, UnreadableFileError

_MAX_BUFFERED_ROWS = 500_000


def scan_segments(context: TaskContext, task: ScanTask) -> ScanResult:
    context.counters["record_count"] += task.segment.end - task.segment.start
    results, frames = [], []
    for segment_task in split_scan_task(task):
        records, flags = read_log(context, segment_task)
        results.append(_collect_fids(task, records, flags))
        frames.append(compute_weights(records))
    result = ScanResult().merge_results(results)
    weights = sum_weights(pl.concat(frames)) if len(frames) > 1 else frames[0]
    encoded_frames = []
    # Only stored objects pass the admission queue, which enforces the limit.
    if task.may_return_weights and not context.backup.has_bandwidth_limit:
        encoded_frames = [encode_frame(weights)] if len(weights) else []
    else:
        context.write_rows(WEIGHTS, weights)
    return replace(
        result,
        runs=context.runs,
        stats=context.stats,
        sample_keys=select_sample_keys(weights),
        weights=encoded_frames,
        dirty_sets=[union_dirty_sets(result.dirty_sets)],
    )


def split_scan_task(task: ScanTask) -> list[ScanTask]:
    """Return one task per segment, which bounds the records that are read at once."""
    return [replace(task, segment=segment) for segment in split_range(task.segment)]


def _collect_fids(
    task: ScanTask, records: pl.DataFrame, flags: dict[IndexRange, DirtySet]
) -> ScanResult:
    dirty_sets = [compute_dirty_set(records)]
    recheck_fids = list_record_fids(records.filter(pl.col("index") > task.recheck_index))
    recently_written_fids = list_written_fids(records, task.write_back_index)
    flagged_directories, straddled_fids = BitMap64(), BitMap64()
    for flag_range, flagged in flags.items():
        # A flag does not say which of its records lie inside the window.
        if flag_range.start < task.window_range.start:
            straddled_fids |= flagged.created
            flagged = replace(flagged, created=BitMap64())
        if flag_range.end > task.window_range.end:
            flagged = replace(flagged, removed=BitMap64())
        if flag_range.end > task.recheck_index:
            recheck_fids |= flagged.fids
        if task.write_back_index is not None and flag_range.end > task.write_back_index:
            recently_written_fids |= flagged.written
        flagged_directories |= flagged.directories
        dirty_sets.append(flagged)
    return ScanResult(
        dirty_sets=dirty_sets,
        flagged_directories=flagged_directories,
        recheck_fids=recheck_fids,
        straddled_fids=straddled_fids,
        recently_written_fids=recently_written_fids,
    )


def read_log(
    context: TaskContext, task: ScanTask
) -> tuple[pl.DataFrame, dict[IndexRange, DirtySet]]:
    """Return the remaining records of the task's segment, and the flags of the cleared ones."""
    shard = _find_shard(context, task)
    records, purged_index = read_segment(shard, context.consumer, task.segment)
    flags = _read_flags(context, task, purged_index)
    # No snapshot covers the log, and a shard that restarts from a copy reuses the indexes.
    if task.boot_id and shard.get_log_state(context.consumer).boot_id != task.boot_id:
        raise SnapshotMissingError(f"{shard.name} has restarted since the cut")
    return records, flags


def list_directories(context: TaskContext, task: ListTask) -> ListResult:
    def count_entries(fids: BitMap64) -> int:
        return sum(map(len, context.snapshot.list_directories(fids)))

    try:
        return _write_entries(context, task)
    except UnreadableFileError:
        if not (unlistable_fids := read_readable_files(task.directories, count_entries)[1]):
            raise
        return ListResult(unlistable_fids=unlistable_fids)


def _write_entries(context: TaskContext, task: ListTask) -> ListResult:
    sample_keys = []
    child_fids, suspect_fids, dangling_parent_fids = BitMap64(), BitMap64(), BitMap64()
    dangling_entries: list[Entry] = []
    for entries in _combine_pages(context.snapshot.list_directories(task.directories)):
        if task.dangling_fids:
            dangling = entries.filter(is_dangling := is_in_bitmap(task.dangling_fids))
            free_count = MAX_DANGLING_ENTRY_COUNT - len(dangling_entries)
            dangling_entries += dangling[:free_count, ENTRY_SCHEMA.names()].rows()
            dangling_parent_fids |= to_bitmap(dangling["parent_fid"])
            entries = entries.remove(is_dangling)
        fids = to_bitmap(entries["fid"])
        child_fids |= fids
        weights = entries.with_columns(weight=pl.lit(1, pl.Int32))
        storage = context.start_call(context.write_rows, WEIGHTS, weights)
        if task.checks_links:
            suspect_fids |= select_suspects(context.snapshot, entries, fids)
        sample_keys += select_sample_keys(weights)
        storage.result()
    return ListResult(
        runs=context.runs,
        stats=context.stats,
        sample_keys=sample_keys,
        child_fids=child_fids,
        dangling_entries=dangling_entries,
        dangling_parent_fids=dangling_parent_fids,
        suspect_fids=suspect_fids,
    )


def _combine_pages(pages: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    batch = []
    for page in pages:
        batch.append(page)
        if sum(map(len, batch)) >= _MAX_BUFFERED_ROWS:
            yield pl.concat(batch)
            batch = []
    if batch:
        yield pl.concat(batch)


def _find_shard(context: TaskContext, task: ScanTask) -> Shard:
    for shard in context.source.shards:
        if shard.name == task.shard_name:
            return shard
    raise UnknownServerError(f"the configuration of this sender lacks {task.shard_name}")


def _read_flags(
    context: TaskContext, task: ScanTask, purged_index: int
) -> dict[IndexRange, DirtySet]:
    """Return flags that cover the segment up to `purged_index`."""
    start_index = task.segment.start
    if purged_index == start_index:
        return {}
    store = SummaryStore(_find_shard(context, task), context.consumer)
    flags = {
        flag_range: flag.dirty
        for flag_range in store.list_ranges()
        if flag_range.start < purged_index and start_index < flag_range.end
        if (flag := store.read_summary(flag_range))
    }
    if (covered_index := find_covered_end(list(flags), start_index)) < purged_index:
        raise MissingRecordsError(
            f"record {covered_index + 1} of {task.shard_name} was cleared, "
            "but is neither published nor covered by a resync flag"
        )
    return flags
