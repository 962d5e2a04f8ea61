"""The part of an inode task for files that are copied by range.

The link would be idle until all inode tasks have ended, so each sends some new blocks itself.
"""

from concurrent.futures import Future
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, is_in_bitmap, to_bitmap
from fidsync.changelog.ranges import clip_ranges, subtract_ranges
from fidsync.receiver.messages import Predecessor
from fidsync.receiver.tasks import decode_frame, encode_frame
from fidsync.repository.format.tables import BLOCK_BYTES, CONTENTS
from fidsync.sender.tasks.chunks import copy_chunks
from fidsync.sender.tasks.context import TaskContext, call_inline
from fidsync.sender.tasks.digests import hash_tails, update_fingerprints
from fidsync.sender.tasks.messages import ChunkTask, InodeTask
from fidsync.sender.tasks.originals import MIN_SEARCHED_BYTES, find_predecessors
from fidsync.sender.tasks.rollback import Suspects, restrict_spans
from fidsync.sender.tasks.spans import list_spans, subtract_spans

_MAX_PREDECESSOR_SEARCHES = 4
_MAX_EARLY_PACK_COUNT = 2
_MIN_EARLY_PACK_BYTES = 4 * BLOCK_BYTES  # On a slower link, the smallest changes must go first.

_BASE_SIZE = pl.col("size_base").fill_null(0)
_IS_SEARCHABLE = pl.col("size") - _BASE_SIZE >= MIN_SEARCHED_BYTES


class Inspection(NamedTuple):
    files: pl.DataFrame  # With their `tail_hash` and `fingerprint`.
    spans: Future[list[pl.DataFrame]]  # What remains for chunk tasks.
    searched_fids: BitMap64
    predecessors: Future[dict[int, Predecessor]]


def inspect_files(
    context: TaskContext, suspects: Suspects, files: pl.DataFrame, pending_fids: BitMap64
) -> Inspection:
    if files.is_empty():
        return Inspection(files, call_inline(list), BitMap64(), call_inline(dict))
    task = suspects.task
    searched_fids = to_bitmap(files.filter(_IS_SEARCHABLE).head(_MAX_PREDECESSOR_SEARCHES)["fid"])
    search = context.start_call(find_predecessors, context, searched_fids)
    listing = context.start_call(list_spans, context.snapshot, task, files, pending_fids)

    def send_early() -> pl.DataFrame:
        # The data of any other file may turn out to be that of a predecessor.
        is_original = is_in_bitmap(searched_fids - BitMap64(search.result()))
        is_original |= ~_IS_SEARCHABLE & is_in_bitmap(task.growing_fids - task.created_fids)
        return _send_new_blocks(context, task, files.filter(is_original), listing.result())

    upload = context.start_call(send_early if task.sends_new_blocks else RANGE_SCHEMA.to_frame)
    hashed_files, unchanged_tails = hash_tails(context, files)
    is_trusted = ~is_in_bitmap(task.damaged_fids | task.unverified_fids)
    spans = subtract_spans(listing.result(), unchanged_tails.filter(is_trusted))
    hashed_files = update_fingerprints(context, hashed_files, spans)

    def finish_spans() -> list[pl.DataFrame]:
        _index_contents(context, hashed_files)
        return [restrict_spans(context, suspects, subtract_spans(spans, upload.result()))]

    return Inspection(hashed_files, context.start_call(finish_spans), searched_fids, search)


def _send_new_blocks(
    context: TaskContext, task: InodeTask, files: pl.DataFrame, spans: pl.DataFrame
) -> pl.DataFrame:
    """Send some whole blocks past the stored ends of `files`, and return their ranges."""
    pack_bytes = context.backup.pack_bytes
    max_count = _MAX_EARLY_PACK_COUNT * pack_bytes // BLOCK_BYTES
    first, end = (-(-size // BLOCK_BYTES) for size in (_BASE_SIZE, pl.col("size")))
    total_count = (end - first).clip(0, max_count).cum_sum().clip(0, max_count)
    count = total_count - total_count.shift(fill_value=0)
    blocks = files.sort("fid").select("fid", offset=first * BLOCK_BYTES, length=count * BLOCK_BYTES)
    blocks = blocks.filter(pl.col("length") > 0)
    if blocks.is_empty() or pack_bytes < _MIN_EARLY_PACK_BYTES:
        return blocks.clear()
    # This excludes every file that is pending or damaged.
    spans = clip_ranges(spans, blocks)[spans.columns]
    spans = spans.filter(
        pl.col("offset") >= pl.col("stored_size"), ~pl.col("is_damaged").any().over("fid")
    )
    if spans.is_empty():
        return blocks.clear()
    chunk_task = ChunkTask(task.window, encode_frame(spans), {}, BitMap64(), task.max_data_seconds)
    remaining = map(decode_frame, copy_chunks(context, chunk_task).remaining)
    return subtract_ranges(spans, pl.concat([blocks.clear(), *remaining]))


def _index_contents(context: TaskContext, files: pl.DataFrame) -> None:
    files = files.filter(pl.col("fingerprint").ne_missing(pl.col("fingerprint_base")))
    outdated = files.select("fid", fingerprint="fingerprint_base", deleted=True)
    context.write_rows(CONTENTS, files["fid", "fingerprint"].drop_nulls(), outdated.drop_nulls())
