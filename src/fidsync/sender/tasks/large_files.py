"""The part of an inode task for files that are copied by range."""

from concurrent.futures import Future
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, is_in_bitmap, to_bitmap
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import ListEmptyRanges, Predecessor
from fidsync.repository.format.tables import CONTENTS
from fidsync.sender.tasks.context import TaskContext, call_inline
from fidsync.sender.tasks.digests import hash_tails, update_fingerprints
from fidsync.sender.tasks.originals import MIN_SEARCHED_BYTES, find_predecessors
from fidsync.sender.tasks.rollback import Suspects, restrict_spans
from fidsync.sender.tasks.spans import list_spans, subtract_spans

_MAX_PREDECESSOR_SEARCHES = 4
_MIN_TRIMMED_HOLE_BYTES = 16 << 30

_GROWTH = pl.col("size") - pl.col("size_base").fill_null(0)


class Inspection(NamedTuple):
    files: pl.DataFrame  # With their `tail_hash` and `fingerprint`.
    spans: Future[list[pl.DataFrame]]  # Done once the `contents` rows are stored.
    searched_fids: BitMap64
    predecessors: Future[dict[int, Predecessor]]


def inspect_files(
    context: TaskContext, suspects: Suspects, files: pl.DataFrame, pending_fids: BitMap64
) -> Inspection:
    if files.is_empty():
        return Inspection(files, call_inline(list), BitMap64(), call_inline(dict))
    task = suspects.task
    searched = files.filter(_GROWTH >= MIN_SEARCHED_BYTES)
    if len(searched) > _MAX_PREDECESSOR_SEARCHES:
        searched = searched.top_k(_MAX_PREDECESSOR_SEARCHES, by=[_GROWTH, "fid"])
    searched_fids = to_bitmap(searched["fid"])
    search = context.start_call(find_predecessors, context, searched_fids)
    listing = context.start_call(list_spans, context.snapshot, task, files, pending_fids)
    hashed_files, unchanged_tails = hash_tails(context, files)
    spans = subtract_spans(listing.result(), unchanged_tails)
    hashed_files = update_fingerprints(context, hashed_files, spans)

    def finish_spans() -> list[pl.DataFrame]:
        _index_contents(context, hashed_files)
        # A job or a repair can give the others data that the base does not show.
        changing_fids = pending_fids | task.damaged_fids | task.unverified_fids
        return [restrict_spans(context, suspects, _trim_holes(context, spans, changing_fids))]

    return Inspection(hashed_files, context.start_call(finish_spans), searched_fids, search)


def _trim_holes(context: TaskContext, spans: pl.DataFrame, ignored_fids: BitMap64) -> pl.DataFrame:
    """A hole is divided among tasks by its length, although the file may never have had data."""
    is_large = ~pl.col("has_data") & (pl.col("length") >= _MIN_TRIMMED_HOLE_BYTES)
    holes = spans.filter(is_large, ~is_in_bitmap(ignored_fids))[RANGE_SCHEMA.names()]
    if holes.is_empty():
        return spans
    request = ListEmptyRanges(encode_frame(holes))
    return subtract_spans(spans, decode_frame(context.lookup(request)))


def _index_contents(context: TaskContext, files: pl.DataFrame) -> None:
    files = files.filter(pl.col("fingerprint").ne_missing(pl.col("fingerprint_base")))
    outdated = files.select("fid", fingerprint="fingerprint_base", deleted=True)
    context.write_rows(CONTENTS, files["fid", "fingerprint"].drop_nulls(), outdated.drop_nulls())
