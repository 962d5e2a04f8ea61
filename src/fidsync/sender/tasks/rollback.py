"""Decides which inodes of a task a rolled-back server may have changed without a trace."""

import stat
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, is_in_bitmap, select_fids, to_series
from fidsync.changelog.fid import MAX_FID, slice_fids
from fidsync.changelog.ranges import clip_ranges, merge_ranges
from fidsync.protocol.tasks import InodeTask
from fidsync.repository.format.tables import CHUNKS
from fidsync.sender.tasks.context import TaskContext
from fidsync.sender.tasks.skipped import mark_skipped_files

_IS_FILE = has_file_type(stat.S_IFREG)
_VERSION_COLUMNS = ["fid", "size", "mtime_ns", "ctime_ns", "data_version"]


class Suspects(NamedTuple):
    task: InodeTask  # Its `unverified_fids` include the suspect files.
    base: pl.DataFrame  # A suspect directory has the point ID 0, so the walk lists it.
    unchanged_fids: BitMap64  # Suspect only where their data is on a rolled-back server.


def mark_suspects(
    context: TaskContext,
    task: InodeTask,
    inodes: pl.DataFrame,
    base: pl.DataFrame,
    pending_fids: BitMap64,
) -> Suspects:
    """An inode of such a server is suspect if its row in `base` precedes the rollback.

    The first window that reads it writes a new row, so each is verified once.
    """
    if not (progress := task.rollback):
        return Suspects(task, base, BitMap64())
    rollback, snapshot = progress.rollback, context.snapshot
    old_fids = select_fids(base, pl.col("point_id") < rollback.point_id)
    fids = snapshot.select_stored_fids(old_fids, rollback.server_names)
    base = base.with_columns(point_id=pl.when(is_in_bitmap(fids)).then(0).otherwise("point_id"))
    if progress.next_fid is None:
        return Suspects(task, base, BitMap64())
    fids = slice_fids(fids, progress.next_fid, MAX_FID)

    # A reused FID can have another type.
    retyped_fids = fids & select_fids(base, _IS_FILE) & select_fids(inodes, ~_IS_FILE)
    resets = to_series(retyped_fids).to_frame()
    context.write_rows(CHUNKS, resets.with_columns(offset=0, resets_file=True, deleted=True))

    # A released file cannot be verified, so as a suspect it would lose its data.
    inodes = mark_skipped_files(task, inodes, base, pending_fids)
    fids &= select_fids(inodes, _IS_FILE & pl.col("data_version").is_not_null())
    unchanged = inodes.filter(is_in_bitmap(fids - pending_fids - task.damaged_fids))
    unchanged = unchanged.join(base, on=_VERSION_COLUMNS, how="semi")
    unchanged_fids = select_fids(unchanged, pl.col("size") > 0)
    unchanged_fids = snapshot.select_stored_fids(unchanged_fids, rollback.storage_servers)
    fids = (fids - BitMap64(unchanged["fid"])) | unchanged_fids | retyped_fids
    return Suspects(task.add_unverified_fids(fids), base, unchanged_fids)


def restrict_spans(context: TaskContext, suspects: Suspects, spans: pl.DataFrame) -> pl.DataFrame:
    """Omit the data that unchanged files have on the other servers."""
    if not (progress := suspects.task.rollback) or not suspects.unchanged_fids:
        return spans
    is_restricted = is_in_bitmap(suspects.unchanged_fids) & pl.col("has_data")
    data_spans = spans.filter(is_restricted)
    ranges = context.snapshot.select_stored_ranges(data_spans, progress.rollback.server_names)
    parts = clip_ranges(data_spans, merge_ranges(ranges))[spans.columns]
    return pl.concat([spans.remove(is_restricted), parts]).sort("fid", "offset")
