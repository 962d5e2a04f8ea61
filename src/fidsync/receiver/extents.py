"""Compares, shares and replaces the extents of files, without sending their rows."""

import itertools
from collections.abc import Iterator

import numpy as np
import polars as pl
from blake3 import blake3

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.ranges import (
    END,
    Integers,
    align_ranges,
    clip_ranges,
    split_ranges,
    subtract_ranges,
)
from fidsync.protocol.frames import HASHED_RANGE_SCHEMA, decode_frame, encode_frame
from fidsync.protocol.receiver import HashRanges, ListEmptyRanges, LookupIntactChunks, ReplaceChunks
from fidsync.protocol.results import TaskOutput, TaskResult
from fidsync.repository.commits.epochs import PRELOAD_POINT_ID
from fidsync.repository.format.packs import read_intact_chunks
from fidsync.repository.format.patches import describe_slices
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.maintenance.scrub import report_damage
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import HASH_BYTES
from fidsync.repository.store.redundancy import put_redundant

_MAX_READ_AMPLIFICATION = 16  # A small overwrite in a large chunk has probably changed its bytes.
_READ_BATCH_BYTES = 32 << 20
_MAX_SPARSE_CHUNK_COUNT = 16_384

_CHUNK_LENGTH = pl.coalesce("chunk_length", "length")


def hash_ranges(repository: Repository, request: HashRanges) -> bytes:
    ranges = decode_frame(request.ranges)
    chunks = _open_view(repository, request).read_chunks(ranges)
    known_indexes, unknown_indexes = _classify_ranges(chunks, ranges)
    frames = [pl.DataFrame([chunks[name] for name in HASHED_RANGE_SCHEMA])[known_indexes]]
    if len(unknown_indexes):
        frames.append(_hash_stored_data(repository, chunks, ranges[unknown_indexes]))
    return encode_frame(pl.concat(frames))


def _classify_ranges(chunks: pl.DataFrame, ranges: pl.DataFrame) -> tuple[Integers, Integers]:
    """Return the indexes of the `chunks` with the hash of a range, and of the `ranges` to read.

    This uses NumPy, because each Polars query costs about as much as a lookup of 20 files.
    """
    row_indexes = pl.Series("row_index", np.arange(len(chunks)))
    parts = clip_ranges(pl.DataFrame([*map(chunks.get_column, RANGE_SCHEMA), row_indexes]), ranges)
    rows, owners, offsets, lengths = (
        parts[name].to_numpy() for name in ("row_index", "range_index", "offset", "length")
    )
    stored_lengths = np.fmax(chunks["chunk_length"].to_numpy(), chunks["length"].to_numpy())[rows]
    is_damaged = ranges["is_damaged"].to_numpy()[owners]
    is_whole = (lengths >= stored_lengths) & (offsets == ranges["offset"].to_numpy()[owners])
    is_known = is_whole & (np.bincount(owners)[owners] == 1) & ~is_damaged
    read_bytes, used_bytes = (np.bincount(owners, sizes) for sizes in (stored_lengths, lengths))
    is_cheap = (read_bytes <= _MAX_READ_AMPLIFICATION * used_bytes)[owners]
    return rows[is_known], np.unique(owners[~is_known & (is_damaged | is_cheap)])


def _hash_stored_data(
    repository: Repository, chunks: pl.DataFrame, ranges: pl.DataFrame
) -> pl.DataFrame:
    chunks = _clip_chunks(chunks, ranges)
    starts = ranges["offset"].gather(chunks["range_index"])
    rows = []
    parts = zip(
        zip(chunks["fid"], starts, chunks["offset"], strict=True),
        _read_chunks(repository, chunks),
        strict=True,
    )
    for (fid, start), range_parts in itertools.groupby(parts, lambda part: part[0][:2]):
        hasher, end = blake3(), start
        for (_, _, offset), data in range_parts:
            if data is None:
                break
            hasher.update(bytes(offset - end)).update(data)
            end = offset + len(data)
        else:
            rows.append((fid, start, end - start, hasher.digest(HASH_BYTES)))
    return pl.DataFrame(rows, HASHED_RANGE_SCHEMA, orient="row")


def lookup_intact_chunks(repository: Repository, request: LookupIntactChunks) -> bytes:
    ranges = decode_frame(request.ranges)
    chunks = _clip_chunks(_open_view(repository, request).read_chunks(ranges), ranges)
    is_lost = pl.Series(
        [data is None for data in _read_chunks(repository, chunks)], dtype=pl.Boolean
    )
    return encode_frame(chunks.join(chunks.filter(is_lost), on="range_index", how="anti"))


def list_empty_ranges(repository: Repository, request: ListEmptyRanges) -> bytes:
    view, results = repository.open_plan_view(request.plan_id), [RANGE_SCHEMA.to_frame()]
    for ranges in decode_frame(request.ranges).partition_by("fid"):
        fid, chunks = ranges["fid"][0], RANGE_SCHEMA.to_frame()
        for page in view.scan_table(CHUNKS, (fid,), (fid + 1,)):
            chunks = pl.concat([chunks, page[RANGE_SCHEMA.names()]])
            if len(chunks) > _MAX_SPARSE_CHUNK_COUNT:
                break
        else:
            results.append(subtract_ranges(ranges, align_ranges(chunks, BLOCK_BYTES)))
    return encode_frame(pl.concat(results))


def replace_chunks(repository: Repository, request: ReplaceChunks) -> TaskResult:
    """Store the new chunks, and the holes over stored data, as patches."""
    cleared, added = decode_frame(request.cleared), decode_frame(request.chunks)
    holes = subtract_ranges(cleared, added)
    if holes.height:  # A hole can reach far past the end of the file.
        old = repository.open_plan_view(request.window.plan_id).read_chunks(holes)
        holes = clip_ranges(holes, align_ranges(old, BLOCK_BYTES))
        stored = clip_ranges(old, holes := split_ranges(holes, BLOCK_BYTES))
        holes = holes[stored["range_index"].unique()]
    output = TaskOutput(
        request.window, lambda key, data: put_redundant(repository.store, key, data)
    )
    patches = added.with_columns(is_patch=~pl.col("resets_file"))
    output.write_rows(CHUNKS, patches, holes.with_columns(deleted=True, is_patch=True))
    return TaskResult(output.runs)


def _open_view(repository: Repository, request: HashRanges | LookupIntactChunks) -> View:
    view = repository.open_plan_view(request.plan_id)
    if request.point_id is None:
        return view
    # The plan pins the pack of every row in its base, even if the point is not retained.
    base = view.manifest
    if request.point_id == PRELOAD_POINT_ID:
        return repository.open_preloaded_view(base)
    if request.point_id == base.adopted_point_id:
        return repository.open_view(base, request.point_id)
    return View(repository.catalog, repository.scanner, base, base.epoch, request.point_id)


def _clip_chunks(chunks: pl.DataFrame, ranges: pl.DataFrame) -> pl.DataFrame:
    """Return rows for the parts of `chunks` in `ranges`, with the column `range_index`."""
    parts = clip_ranges(chunks.with_columns(chunk_length=_CHUNK_LENGTH), ranges)
    # The parts of overlapping rows are out of order, which would hide the overlap.
    parts = parts.sort(CHUNKS.key_columns, maintain_order=True)
    return describe_slices(parts).with_columns(resets_file=False)


def _read_chunks(repository: Repository, chunks: pl.DataFrame) -> Iterator[bytes | None]:
    """Yield the data of each row, or None if it is damaged."""
    # The loss of a run can expose older rows that overlap the newer ones.
    is_same_file = pl.col("fid") == pl.col("fid").shift()
    chunks = chunks.with_columns(
        overlaps=is_same_file & (pl.col("offset") < END.shift()),
        batch_index=_CHUNK_LENGTH.cum_sum() // _READ_BATCH_BYTES,
    )
    for batch in chunks.partition_by("batch_index"):
        results = read_intact_chunks(repository.store, batch)
        if None in results:
            pack_keys = batch["pack_key"].filter([data is None for data in results])
            report_damage(repository, pack_keys.unique().to_list())
        for data, overlaps in zip(results, batch["overlaps"], strict=True):
            yield None if overlaps else data
