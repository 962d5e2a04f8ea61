"""Asks the backup for the stored files of which the files of a chunk task may be copies."""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.ancestors import read_ancestor_links
from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.protocol.frames import encode_frame
from fidsync.protocol.receiver import FindOriginals, FindPredecessors, Predecessor
from fidsync.sender.tasks.context import TaskContext, read_readable_files
from fidsync.sender.tasks.digests import MIN_INDEXED_FILE_BYTES, read_fingerprints
from fidsync.sender.tasks.spans import select_large_changes

MIN_SEARCHED_BYTES = 2 << 20  # Of new data. A search by name takes milliseconds.

_MIN_SHARED_BYTES = 64 << 10  # Below this, sending the data costs less than a search.
_MAX_LINKS_PER_FILE = 4


def find_predecessors(context: TaskContext, fids: BitMap64) -> dict[int, Predecessor]:
    """Search by name."""
    if not fids:
        return {}
    links, _ = read_readable_files(fids, context.snapshot.list_links)
    entries = {fid: (parent_fid, name) for parent_fid, name, fid in links.iter_rows()}
    return context.lookup(FindPredecessors(entries))


def find_originals(context: TaskContext, chunks: pl.DataFrame) -> dict[int, Predecessor]:
    links = None
    if context.window.is_adopting and len(chunks):
        links = encode_frame(_read_paths(context, to_bitmap(chunks["fid"])))
    chunks = chunks.filter(pl.col("file_size") >= MIN_INDEXED_FILE_BYTES)
    if not (fids := select_large_changes(chunks, _MIN_SHARED_BYTES)) and not links:
        return {}
    files = chunks.filter(is_in_bitmap(fids)).select("fid", size="file_size").unique()
    files = files.join(read_fingerprints(context, files["fid"].sort()), on="fid")
    return context.lookup(FindOriginals(encode_frame(files), links))


def _read_paths(context: TaskContext, fids: BitMap64) -> pl.DataFrame:
    def read_links(level_fids: BitMap64) -> pl.DataFrame:
        links, _ = read_readable_files(level_fids, context.snapshot.list_links)
        return links.filter(pl.int_range(pl.len()).over("fid") < _MAX_LINKS_PER_FILE)

    return read_ancestor_links(read_links, fids)
