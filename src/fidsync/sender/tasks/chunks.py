"""The chunk task: sends the data in some spans, except what the backup is proved to have."""

import contextlib
import functools
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import polars as pl
from blake3 import blake3
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, is_in_bitmap, select_fids, to_bitmap
from fidsync.changelog.ranges import (
    END,
    align_ranges,
    clip_ranges,
    merge_ranges,
    split_ranges,
    subtract_ranges,
)
from fidsync.protocol import receiver as messages
from fidsync.protocol.frames import HASHED_RANGE_SCHEMA, decode_frame, encode_frame
from fidsync.protocol.receiver import Predecessor
from fidsync.protocol.tasks import ChunkResult, ChunkTask
from fidsync.repository.format.packs import hash_chunks
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.store.base import HASH_BYTES
from fidsync.sender.tasks.context import (
    NotAdmittedError,
    PackUpload,
    TaskContext,
    read_readable_files,
)
from fidsync.sender.tasks.originals import find_originals, find_predecessors

# Below these, sending the data costs less than asking whether the backup has it.
_MIN_COMPARED_PREFIX_BYTES = 512  # Of an append, which has probably left them unchanged.
_MIN_COMPARED_BYTES = 16 << 10


class _StoredRange(NamedTuple):
    """Data at the backup that may equal the start of a chunk."""

    length: int
    hash: bytes
    predecessor: Predecessor | None  # None if it is the file's own.


class _Batch(NamedTuple):
    """What copying some `ranges` changes. Their other bytes are unchanged."""

    ranges: pl.DataFrame
    rows: list[pl.DataFrame]  # New rows of `chunks`.
    holes: list[pl.DataFrame]  # In ranges that are shared with a predecessor.


_StoredRanges = dict[tuple[int, int], list[_StoredRange]]  # By the FID and offset of the chunk.


def copy_chunks(context: TaskContext, task: ChunkTask) -> ChunkResult:
    spans, deadline = decode_frame(task.spans), context.backup.read_clock() + task.max_seconds
    unavailable_fids = context.snapshot.select_unavailable(to_bitmap(spans["fid"]))
    all_chunks = split_ranges(spans.filter("has_data"), BLOCK_BYTES)
    chunks = all_chunks.filter(~is_in_bitmap(unavailable_fids))
    lookup = context.start_call(_find_stored_ranges, context, task, chunks)
    unreadable_fids, batches = BitMap64(), list[tuple[_Batch, PackUpload | None]]()
    start_pack = functools.partial(
        context.start_pack, upload_class=task.upload_class, deadline=deadline
    )

    def copy_batch(batch: pl.DataFrame) -> None:
        read_chunks = functools.partial(_read_chunks, context, batch)
        (batch, data), failed_fids = read_readable_files(
            to_bitmap(batch["fid"]) - unreadable_fids, read_chunks
        )
        unreadable_fids.update(failed_fids)
        stored_ranges = lookup.result()
        ranges = batch[RANGE_SCHEMA.names()]
        with contextlib.suppress(NotAdmittedError):
            batches.append(_send_chunks(context, ranges, data, stored_ranges, start_pack))

    def list_uncopied_blocks(copied: list[_Batch]) -> pl.DataFrame:
        ranges = pl.concat([RANGE_SCHEMA.to_frame(), *(batch.ranges for batch in copied)])
        if len(ranges) == len(all_chunks):
            return ranges.clear()
        return align_ranges(subtract_ranges(all_chunks, ranges), BLOCK_BYTES)

    def store_runs(copied: list[_Batch]) -> list[Run]:
        gaps = spans.filter(~pl.col("has_data"))[RANGE_SCHEMA.names()]
        holes = pl.concat([gaps, *(holes for batch in copied for holes in batch.holes)])
        if len(blocks := list_uncopied_blocks(copied)):
            holes = subtract_ranges(holes, blocks)
        added = [CHUNKS.conform_rows(rows) for batch in copied for rows in batch.rows]
        return _store_chunks(context, spans, holes, CHUNKS.concat_rows(added))

    context.map_batches(copy_batch, chunks, deadline)
    blocks = list_uncopied_blocks(context.finish_batches(batches, store_runs))
    remaining = clip_ranges(spans, blocks) if len(blocks) else spans.clear()
    return ChunkResult(
        context.runs,
        context.stats,
        [encode_frame(remaining[RANGE_SCHEMA.names()])] if len(remaining) else [],
        unreadable_fids,
        unavailable_fids,
        [context.backup.pack_bytes],
    )


def _read_chunks(
    context: TaskContext, chunks: pl.DataFrame, fids: BitMap64
) -> tuple[pl.DataFrame, memoryview]:
    chunks = chunks.filter(is_in_bitmap(fids))
    return chunks, context.read_data(chunks) if fids else memoryview(b"")


def _find_stored_ranges(
    context: TaskContext, task: ChunkTask, chunks: pl.DataFrame
) -> _StoredRanges:
    search = context.start_call(find_predecessors, context, task.searched_fids)
    originals = find_originals(context, chunks)
    return _hash_stored_ranges(context, chunks, task.predecessors | search.result() | originals)


def _hash_stored_ranges(
    context: TaskContext, chunks: pl.DataFrame, predecessors: dict[int, Predecessor]
) -> _StoredRanges:
    def hash_ranges(ranges: pl.DataFrame, point_id: int | None) -> pl.DataFrame:
        if ranges.is_empty():
            return HASHED_RANGE_SCHEMA.to_frame()
        ranges = ranges.select(*RANGE_SCHEMA, "is_damaged").sort("fid", "offset")

        def create_request(fids: BitMap64) -> messages.HashRanges:
            return messages.HashRanges(encode_frame(ranges.filter(is_in_bitmap(fids))), point_id)

        replies = context.lookup_by_owner(to_bitmap(ranges["fid"]), create_request)
        return pl.concat(map(decode_frame, replies))

    stored_ranges: _StoredRanges = {}
    overlap = pl.min_horizontal(END, "stored_size") - pl.col("offset")
    is_append = pl.col("stored_size") < END
    min_overlap = pl.when(is_append).then(_MIN_COMPARED_PREFIX_BYTES).otherwise(_MIN_COMPARED_BYTES)
    compared = chunks.filter((overlap >= min_overlap) | pl.col("is_damaged"))
    for fid, offset, length, digest in hash_ranges(compared, None).iter_rows():
        stored_ranges[fid, offset] = [_StoredRange(length, digest, None)]
    for point_id, successors in _group_successors(predecessors):
        ranges = _rename_files(chunks, {fid: old_fid for old_fid, fid in successors.items()})
        for old_fid, offset, length, digest in hash_ranges(ranges, point_id).iter_rows():
            stored = _StoredRange(length, digest, Predecessor(old_fid, point_id))
            stored_ranges.setdefault((successors[old_fid], offset), []).append(stored)
    return stored_ranges


def _send_chunks(
    context: TaskContext,
    chunks: pl.DataFrame,
    data: memoryview,
    stored_ranges: _StoredRanges,
    start_pack: Callable[[pl.DataFrame, memoryview], PackUpload],
) -> tuple[_Batch, PackUpload | None]:
    lengths, hashes = chunks["length"].to_numpy(), hash_chunks(data, chunks["length"]).to_list()
    ends = lengths.cumsum()
    known_lengths = np.zeros_like(lengths)  # Of the start of each chunk that the backup has.
    shared_indexes, predecessors = {}, {}
    for index, (fid, offset, length) in enumerate(chunks.iter_rows() if stored_ranges else ()):
        for stored in stored_ranges.get((fid, offset), ()):
            if stored.length <= known_lengths[index]:
                continue
            prefix = data[ends[index] - length :][: stored.length]
            digest = hashes[index] if stored.length == length else blake3(prefix).digest(HASH_BYTES)
            if digest == stored.hash:
                known_lengths[index] = stored.length
                if stored.predecessor:
                    shared_indexes[fid, offset], predecessors[fid] = index, stored.predecessor

    frames, holes = [], []
    shared = chunks.with_columns(length=known_lengths)[list(shared_indexes.values())]
    for point_id, successors in _group_successors(predecessors):
        ranges = _rename_files(shared, {fid: old_fid for old_fid, fid in successors.items()})
        request = messages.LookupIntactChunks(encode_frame(ranges), point_id)
        rows = decode_frame(context.lookup(request))
        frames.append(_rename_files(rows, successors))
        intact = ranges[rows["range_index"].unique()]
        holes.append(_rename_files(subtract_ranges(intact, rows), successors))
        for old_fid, offset, _ in intact.iter_rows():
            del shared_indexes[successors[old_fid], offset]
    known_lengths[list(shared_indexes.values())] = 0  # Their packs are damaged.

    indexes = np.flatnonzero(known_lengths < lengths).tolist()
    if known_lengths.any():
        parts = [data[ends[i] - lengths[i] + known_lengths[i] : ends[i]] for i in indexes]
        for index, part in zip(indexes, parts, strict=True):
            if known_lengths[index]:
                hashes[index] = blake3(part).digest(HASH_BYTES)
        data = memoryview(b"".join(parts))
    upload = None
    if len(indexes):
        missing = chunks.with_columns(
            offset=chunks["offset"] + known_lengths,
            length=lengths - known_lengths,
            hash=pl.Series(hashes, dtype=pl.Binary),
        )
        upload = start_pack(missing[indexes], data)
        frames.append(upload.chunks)
    return _Batch(chunks, frames, holes), upload


def _store_chunks(
    context: TaskContext, spans: pl.DataFrame, holes: pl.DataFrame, chunks: pl.DataFrame
) -> list[Run]:
    """Store the new `chunks`. If they or the `holes` overlap stored data, a receiver does that."""
    sized = chunks.join(spans["fid", "stored_size", "file_size"].unique(), on="fid")
    overwritten = sized.filter(pl.col("offset") < pl.col("stored_size"))
    # A chunk with all data of its file hides the older ones, as if an inode task had sent it.
    if whole_fids := select_fids(overwritten, pl.col("length") == pl.col("file_size")):
        is_whole = is_in_bitmap(whole_fids)
        chunks = chunks.with_columns(resets_file=is_whole)
        overwritten, holes = overwritten.remove(is_whole), holes.remove(is_whole)
    cleared = pl.concat([ranges[RANGE_SCHEMA.names()] for ranges in (holes, overwritten)])
    if cleared.is_empty():
        return context.store_runs(CHUNKS, chunks)
    encoded = encode_frame(merge_ranges(cleared)), encode_frame(chunks)
    context.counters["sent_bytes"] += sum(map(len, encoded))
    return context.lookup(messages.ReplaceChunks(context.window, *encoded)).runs


def _group_successors(
    predecessors: dict[int, Predecessor],
) -> list[tuple[int | None, dict[int, int]]]:
    """Return point IDs, each with a one-to-one map from FIDs at that point to their successors."""
    groups: dict[tuple[int | None, int], dict[int, int]] = {}
    counts: dict[Predecessor, int] = {}
    for fid, old in predecessors.items():
        counts[old] = counts.get(old, 0) + 1
        groups.setdefault((old.point_id, counts[old]), {})[old.fid] = fid
    return [(point_id, successors) for (point_id, _), successors in groups.items()]


def _rename_files(rows: pl.DataFrame, new_fids: dict[int, int]) -> pl.DataFrame:
    rows = rows.filter(is_in_bitmap(BitMap64(new_fids)))
    return rows.with_columns(pl.col("fid").replace(new_fids)).sort("fid", "offset")
