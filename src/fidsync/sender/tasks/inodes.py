"""The inode task: reads each dirty FID once from the snapshot, and writes what differs."""

import contextlib
import functools
import stat
from concurrent.futures import Future
from typing import NamedTuple

import polars as pl
from msgspec.structs import asdict, replace
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    INODE_SCHEMA,
    OPTIONAL_INODE_SCHEMA,
    is_in_bitmap,
    select_fids,
    to_bitmap,
    to_series,
)
from fidsync.changelog.fid import union_bitmaps
from fidsync.changelog.matching import LinkedPaths
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import LookupInodes
from fidsync.protocol.tasks import InodeResult, InodeTask, UploadClass
from fidsync.repository.format.packs import hash_chunks
from fidsync.repository.format.tables import CHUNKS, INODES
from fidsync.sender.tasks.actions import (
    IS_DIRECTORY,
    IS_FILE,
    Action,
    choose_actions,
    has_action,
    select_lookup_fids,
)
from fidsync.sender.tasks.context import (
    NotAdmittedError,
    TaskContext,
    read_readable_files,
    read_trusted_links,
)
from fidsync.sender.tasks.large_files import inspect_files
from fidsync.sender.tasks.rollback import mark_suspects
from fidsync.sender.tasks.skipped import (
    count_skipped_changes,
    mark_skipped_files,
    select_unverified_copies,
)
from fidsync.sender.tasks.spans import list_spans
from fidsync.source_errors import BatchTooLargeError, UnreadableFileError

# A busy sender would otherwise defer files to chunk tasks, which cost several times more per file.
_MIN_PACK_COUNT = 3
_MAX_XATTR_BYTES = 224 << 20  # Of one inode. Its run must fit into an RPC frame.

_Paths = Future[LinkedPaths] | None  # None without path rules.


class _BaseInodes(NamedTuple):
    rows: pl.DataFrame
    pending_fids: BitMap64
    job_fids: BitMap64


def copy_inodes(context: TaskContext, task: InodeTask) -> InodeResult:
    result = _copy_batch(context, task)
    return replace(result, runs=context.runs, stats=context.stats)


def restrict_task(task: InodeTask, fids: BitMap64) -> InodeTask:
    sets = {name: fids & old for name, old in asdict(task).items() if isinstance(old, BitMap64)}
    del sets["mislinked_fids"]
    return replace(task, **sets)


def _copy_batch(context: TaskContext, task: InodeTask) -> InodeResult:
    unread_fids = context.snapshot.select_unavailable(task.fids)
    # Reading paths takes one call per tree level, so it runs beside the read of the inodes.
    paths = None
    if task.exclude_patterns or task.priority_patterns:
        read_links = functools.partial(read_trusted_links, context.snapshot, task.mislinked_fids)
        paths = context.start_call(LinkedPaths, read_links, task.fids - unread_fids)
    try:
        inodes, unreadable_fids = read_readable_files(
            task.fids - unread_fids, context.snapshot.read_inodes
        )
    except BatchTooLargeError:
        first_half = task.fids[: len(task.fids) // 2]
        halves = (restrict_task(task, fids) for fids in (first_half, task.fids - first_half))
        return InodeResult().merge_results([_copy_batch(context, half) for half in halves])
    if oversized_fids := select_fids(inodes, pl.col("xattrs").bin.size() > _MAX_XATTR_BYTES):
        inodes = inodes.remove(is_in_bitmap(oversized_fids))
        unreadable_fids |= oversized_fids
    if inodes["data_version"].null_count():
        unreadable_fids |= _select_included(
            task, paths, inodes.filter(pl.col("data_version").is_null())
        )
        inodes = inodes.remove(is_in_bitmap(unreadable_fids))
    if abandoned_fids := unreadable_fids & task.excluded_fids:
        placeholders = _create_placeholders(context, abandoned_fids)
        inodes = pl.concat([inodes, placeholders], how="diagonal").sort("fid")
        unreadable_fids -= to_bitmap(placeholders["fid"])
    unread_fids |= unreadable_fids
    result = _store_inodes(context, restrict_task(task, task.fids - unread_fids), paths, inodes)
    return replace(result, fids=task.fids, unread_fids=unread_fids, unreadable_fids=unreadable_fids)


def _select_included(task: InodeTask, paths: _Paths, files: pl.DataFrame) -> BitMap64:
    files, _ = _apply_path_rules(task, paths, files.with_columns(data_version=0), BitMap64())
    return select_fids(files, pl.col("data_version").is_not_null())


def _create_placeholders(context: TaskContext, fids: BitMap64) -> pl.DataFrame:
    """Return empty, inaccessible files, as which those of `fidsync exclude` are restored anyway."""
    links, _ = read_readable_files(fids, context.snapshot.list_links)
    values = {name: None if dtype == pl.Binary else 0 for name, dtype in INODE_SCHEMA.items()}
    columns = {**values, "fid": "fid", "link_count": "count", "mode": stat.S_IFREG}
    return links["fid"].value_counts().select(**columns).cast(INODE_SCHEMA)


def _store_inodes(
    context: TaskContext, task: InodeTask, paths: _Paths, inodes: pl.DataFrame
) -> InodeResult:
    absent_fids = task.fids - to_bitmap(inodes["fid"])
    directories = select_fids(inodes, IS_DIRECTORY)
    inodes = pl.concat([inodes, OPTIONAL_INODE_SCHEMA.to_frame()], how="diagonal")
    inodes, priority_fids = _apply_path_rules(task, paths, inodes, directories)
    if task.requested_fids:  # A released file cannot be verified, so it would lose its data.
        fids = task.requested_fids & select_fids(inodes, IS_FILE & pl.col("skip_reason").is_null())
        task = task.add_unverified_fids(fids)
    if task.expects_new_files:  # Small ones are then sent without a lookup.
        fids = select_fids(inodes, ~IS_DIRECTORY & pl.col("skip_reason").is_null())
        task = replace(task, written_fids=task.written_fids | (fids - task.excluded_fids))

    lookup_fids = select_lookup_fids(task, inodes)
    optional_fids = task.fids - task.created_fids - lookup_fids
    reply = _lookup_inodes(context, lookup_fids, optional_fids)
    suspects = mark_suspects(context, task, inodes, reply.rows, reply.pending_fids)
    task, base = suspects.task, suspects.base
    new_fids = task.created_fids | (lookup_fids - to_bitmap(base["fid"]))
    directories |= select_fids(base, IS_DIRECTORY)
    found_directories = BitMap64()
    if task.walk_point_id is not None:
        found_directories = directories & lookup_fids
        found_directories -= select_fids(base, pl.col("point_id") >= task.walk_point_id)

    inodes = mark_skipped_files(task, inodes, base, reply.pending_fids)
    changed = choose_actions(task, inodes, base, new_fids, reply.pending_fids, found_directories)
    # The loss of an inode's row can have left its chunks behind.
    deleted_fids = absent_fids - (new_fids - task.damaged_fids)
    emptied_fids = deleted_fids | select_fids(changed, has_action(Action.DROP_DATA))
    emptied_fids -= new_fids - task.damaged_fids
    small_files = changed.filter(has_action(Action.REPLACE_DATA))
    replacement = context.start_call(
        _replace_files, context, small_files, emptied_fids, task.max_data_seconds
    )

    copies_ranges, keeps_data = has_action(Action.COPY_RANGES), has_action(Action.KEEP_DATA)
    large = inspect_files(context, suspects, changed.filter(copies_ranges), reply.pending_fids)
    others = changed.filter(~copies_ranges).with_columns(
        tail_hash=pl.when(keeps_data).then("tail_hash_base"), fingerprint="fingerprint_base"
    )
    context.write_rows(INODES, others, large.files, _create_tombstones(deleted_fids))
    context.counters["inode_count"] += len(changed) + len(deleted_fids)
    spans = large.spans.result()
    if len(deferred_files := small_files.remove(is_in_bitmap(replacement.result()))):
        # They have not been looked up, so their old sizes are unknown.
        unsized_fids = to_bitmap(deferred_files["fid"]) - new_fids
        task = replace(task, damaged_fids=task.damaged_fids | unsized_fids)
        spans.append(list_spans(context.snapshot, task, deferred_files, reply.pending_fids))
    # A file that is verified from its start has new spans for all its bytes.
    rewritten_fids = BitMap64() if task.unverified_range[0] else task.unverified_fids
    unread_data_fids = emptied_fids | select_unverified_copies(inodes)
    return InodeResult(
        spans=list(map(encode_frame, filter(len, spans))),
        directories=directories,
        found_directories=found_directories,
        absent_fids=absent_fids,
        unknown_fids=absent_fids & new_fids & lookup_fids,
        pending_fids=reply.pending_fids,
        job_fids=reply.job_fids,
        obsolete_fids=(unread_data_fids & reply.pending_fids) | rewritten_fids,
        priority_fids=priority_fids,
        searched_fids=large.searched_fids,
        predecessors=list(large.predecessors.result().items()),
        skipped_count_changes=count_skipped_changes(inodes, base),
        # The `link_count` of a placeholder is derived from its links.
        single_link_fids=select_fids(inodes, IS_DIRECTORY | (pl.col("link_count") == 1))
        - task.excluded_fids,
    )


def _lookup_inodes(context: TaskContext, fids: BitMap64, optional_fids: BitMap64) -> _BaseInodes:
    def create_request(part: BitMap64) -> LookupInodes:
        # Every receiver knows which files are pending, so one request has all `optional_fids`.
        is_first = not fids or fids.min() in part
        return LookupInodes(part, optional_fids if is_first else BitMap64())

    replies = context.lookup_by_owner(fids, create_request)
    return _BaseInodes(
        pl.concat([decode_frame(reply.rows) for reply in replies]).sort("fid"),
        union_bitmaps(reply.pending_fids for reply in replies),
        union_bitmaps(reply.job_fids for reply in replies),
    )


def _apply_path_rules(
    task: InodeTask, paths: _Paths, inodes: pl.DataFrame, directories: BitMap64
) -> tuple[pl.DataFrame, BitMap64]:
    """Return `inodes` without the `data_version` of excluded files, and the priority FIDs."""
    excluded_fids, priority_fids = task.excluded_fids, BitMap64()
    if paths:
        linked_paths = paths.result()
        excluded_fids = excluded_fids | linked_paths.select_excluded(task.exclude_patterns, inodes)
        priority_fids = linked_paths.select_matched(task.priority_patterns, directories)
        priority_fids &= to_bitmap(inodes["fid"])
    if excluded_fids:
        is_included = ~(IS_FILE & is_in_bitmap(excluded_fids))
        inodes = inodes.with_columns(data_version=pl.when(is_included).then("data_version"))
    return inodes, priority_fids


def _replace_files(
    context: TaskContext, files: pl.DataFrame, emptied_fids: BitMap64, max_seconds: float
) -> BitMap64:
    """Write one row per file that hides all its older chunks. Return the `files` that have one."""
    reset = {"offset": pl.lit(0, pl.Int64), "resets_file": pl.lit(True)}
    chunks, uploads = files.select("fid", length="size").with_columns(**reset), []
    deadline = context.backup.read_clock() + max_seconds
    # Chunk tasks copy the remaining files, and find an unreadable one.
    with contextlib.suppress(UnreadableFileError, NotAdmittedError):
        for batch in context.split_batches(chunks, deadline, min_pack_count=_MIN_PACK_COUNT):
            data = context.read_data(batch)
            batch = batch.with_columns(hash_chunks(data, batch["length"]))
            uploads.append(context.start_pack(batch, data, UploadClass.SMALL_FILES, deadline))
    tombstones = _create_tombstones(emptied_fids).with_columns(**reset)
    stored = context.finish_batches(
        [(upload.chunks, upload) for upload in uploads],
        lambda frames: context.store_runs(CHUNKS, *frames, tombstones),
    )
    return union_bitmaps(to_bitmap(rows["fid"]) for rows in stored)


def _create_tombstones(fids: BitMap64) -> pl.DataFrame:
    return to_series(fids).to_frame().with_columns(deleted=True)
