"""Packs: file data as concatenated frames, located and verified through `chunks` rows.

A trailer lists the chunks too, so that a pack can be understood without any other object.
"""

import contextlib
import functools
import io
import itertools
import struct
import threading
from collections.abc import Iterator, Sequence
from typing import cast

import numpy as np
import polars as pl
import zstandard
from blake3 import blake3
from numpy.typing import NDArray

from fidsync.changelog.fid import format_fid
from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError
from fidsync.repository.format.arrays import split_by_size
from fidsync.repository.format.frames import MalformedFrameError, decode_frame, encode_frames
from fidsync.repository.format.tables import LOCATION_SCHEMA
from fidsync.repository.store.base import (
    HASH_BYTES,
    MediaError,
    ObjectMissingError,
    ObjectRange,
    Store,
)

# Small chunks share a frame: they compress better, and one read still decompresses little.
SHARED_FRAME_BYTES = 128 << 10

# Appends share smaller frames, because reading a log decodes one frame for each of its appends.
_APPEND_FRAME_BYTES = 16 << 10
_READ_BATCH_BYTES = 16 << 20
_MAX_READ_GAP_BYTES = 256 << 10  # Reading across a smaller gap is cheaper than another request.

_TRAILER_MAGIC = 0x184D2A50  # That of a skippable zstd frame.
_TRAILER_COLUMN_COUNT = 4
_MAX_TRAILER_BYTES = 256 << 20

# blake3 releases the GIL for 2 KiB or more. Threads that hash many small chunks at the same time
# spend longer passing it to each other than hashing (journal/decisions/sender-throughput.md).
_MIN_CONCURRENTLY_HASHED_BYTES = 16 << 10
_small_chunk_lock = threading.Lock()

_Errors = tuple[type[Exception], ...]


def hash_chunks(data: Buffer, lengths: pl.Series) -> pl.Series:
    """Return the `hash` column of the consecutive chunks of `data`."""
    view = memoryview(data)
    bounds = itertools.pairwise([0, *lengths.cum_sum().to_list()])
    is_small = len(view) < len(lengths) * _MIN_CONCURRENTLY_HASHED_BYTES
    with _small_chunk_lock if is_small else contextlib.nullcontext():
        hashes = [blake3(view[start:end]).digest(HASH_BYTES) for start, end in bounds]
    return pl.Series("hash", hashes, pl.Binary)


def encode_pack(key: str, data: Buffer, chunks: pl.DataFrame) -> tuple[pl.DataFrame, bytes]:
    """Compress the consecutive `RANGE_SCHEMA` chunks of `data`. Return locations and the pack."""
    fids, offsets, lengths = (
        chunks[name].to_numpy().astype(np.int64) for name in ("fid", "offset", "length")
    )
    weights = np.where(offsets > 0, SHARED_FRAME_BYTES // _APPEND_FRAME_BYTES, 1) * lengths
    starts_frame = np.diff((weights.cumsum() - weights) // SHARED_FRAME_BYTES, prepend=-1) > 0
    starts_frame |= weights >= SHARED_FRAME_BYTES

    pack = io.BytesIO()  # Unlike a list of frames, it lets each frame reuse the last one's memory.
    frames = encode_frames(data, (lengths.cumsum() - lengths)[starts_frame])
    frame_lengths = np.zeros_like(lengths)
    frame_lengths[starts_frame] = list(map(pack.write, frames))
    pack.write(
        _encode_trailer(np.stack([np.diff(fids, prepend=0), offsets, lengths, frame_lengths]))
    )
    return _locate_chunks(key, lengths, frame_lengths), pack.getvalue()


def list_pack_chunks(key: str, pack: Buffer) -> pl.DataFrame:
    """Return the range and the location of each chunk, as they were passed to `encode_pack`."""
    frame = pack[-4 - int.from_bytes(pack[-4:], "little") : -4]
    try:
        # `decompress` does not verify a frame that declares 0 bytes.
        if not 0 < zstandard.frame_content_size(frame) <= _MAX_TRAILER_BYTES:
            raise ValueError(f"its content is empty or exceeds {_MAX_TRAILER_BYTES} bytes")
        planes = np.frombuffer(zstandard.decompress(frame), np.uint8)
        columns = planes.reshape(_TRAILER_COLUMN_COUNT, 8, -1).mT.copy().view("<i8")[:, :, 0]
    except (zstandard.ZstdError, ValueError) as error:
        raise CorruptDataError(f"pack {key} has no valid trailer: {error}") from error
    fid_deltas, offsets, lengths, frame_lengths = columns
    ranges = {"fid": fid_deltas.cumsum().astype(np.uint64), "offset": offsets, "length": lengths}
    return pl.DataFrame(ranges).hstack(_locate_chunks(key, lengths, frame_lengths))


def expand_slices(chunks: pl.DataFrame) -> pl.DataFrame:
    """Return, for each `chunks` row, the row of the whole stored chunk that it is a part of."""
    return chunks.with_columns(
        offset=pl.col("offset") - pl.col("offset_in_chunk").fill_null(0),
        length=pl.coalesce("chunk_length", "length"),
        chunk_length=pl.lit(None, pl.Int64),
        offset_in_chunk=pl.lit(None, pl.Int64),
    )


def read_chunk_data(store: Store, chunks: pl.DataFrame) -> list[bytes]:
    """Return the data of each live `chunks` row, in row order, verified against its hash.

    Each frame is read once. A sliced row is verified through its whole stored chunk. The caller
    bounds memory through the total `length` of `chunks`.
    """
    results = _read_chunks(store, chunks, ignored_errors=())
    if None in results:
        row = chunks.row(results.index(None), named=True)
        raise CorruptDataError(
            f"pack {row['pack_key']} is corrupt: the chunk at offset {row['offset']} "
            f"of FID {format_fid(row['fid'])} fails its checksum"
        )
    return cast(list[bytes], results)


def read_intact_chunks(store: Store, chunks: pl.DataFrame) -> list[bytes | None]:
    """Like `read_chunk_data`, but return None for each chunk that is damaged or unreadable."""
    return _read_chunks(
        store, chunks, ignored_errors=(CorruptDataError, ObjectMissingError, MediaError)
    )


def _encode_trailer(columns: NDArray[np.int64]) -> bytes:
    planes = columns.astype("<i8", copy=False)[:, :, None].view(np.uint8).mT
    frame = zstandard.ZstdCompressor(level=1, write_checksum=True).compress(planes.copy().data)
    header = struct.pack("<II", _TRAILER_MAGIC, len(frame) + 4)
    return header + frame + struct.pack("<I", len(frame))


def _locate_chunks(
    key: str, lengths: NDArray[np.int64], frame_lengths: NDArray[np.int64]
) -> pl.DataFrame:
    """`frame_lengths` is 0 for each chunk that is not the first of its frame."""
    first_indexes = np.maximum.accumulate(np.arange(len(lengths)) * (frame_lengths > 0))
    starts = lengths.cumsum() - lengths
    locations = {
        "pack_key": pl.repeat(key, len(lengths), eager=True),
        "pack_data_bytes": np.full(len(lengths), lengths.sum()),
        "frame_offset": (frame_lengths.cumsum() - frame_lengths)[first_indexes],
        "frame_length": frame_lengths[first_indexes],
        "offset_in_frame": starts - starts[first_indexes],
    }
    return pl.DataFrame(locations, LOCATION_SCHEMA)


def _read_chunks(store: Store, chunks: pl.DataFrame, ignored_errors: _Errors) -> list[bytes | None]:
    frame_columns = ["pack_key", "frame_offset", "frame_length"]
    rows = chunks.select(
        *frame_columns,
        "offset_in_frame",
        pl.coalesce("chunk_length", "length"),
        "hash",
        pl.col("offset_in_chunk").fill_null(0),
        "length",
    )
    rows = rows.with_row_index().sort(*frame_columns, "offset_in_frame")
    if any(column.has_nulls() for column in rows):
        raise CorruptDataError("a live row of table chunks has no location, length or hash")
    frames = rows.group_by(frame_columns, maintain_order=True).len()
    slices = rows.drop(frame_columns).iter_rows()
    results: list[bytes | None] = [None] * chunks.height
    contents = _read_frames(store, frames, ignored_errors)
    for content, chunk_count in zip(contents, frames["len"], strict=True):
        verified_chunk = None  # The slices of one chunk are consecutive.
        for row in itertools.islice(slices, chunk_count):
            index, start, chunk_length, expected_hash, offset_in_chunk, length = row
            if verified_chunk != (start, chunk_length, expected_hash):
                chunk = memoryview(content)[start : start + chunk_length]
                if len(chunk) != chunk_length or blake3(chunk).digest(HASH_BYTES) != expected_hash:
                    continue
                verified_chunk = start, chunk_length, expected_hash
            if 0 <= offset_in_chunk <= offset_in_chunk + length <= chunk_length:
                results[index] = content[start + offset_in_chunk : start + offset_in_chunk + length]
    return results


def _read_frames(store: Store, frames: pl.DataFrame, ignored_errors: _Errors) -> Iterator[bytes]:
    """Yield the content of the sorted `frames`. It is empty after one of `ignored_errors`."""
    requests: list[tuple[str, list[tuple[int, int]]]] = []
    previous_key, previous_end = None, 0
    for key, offset, length, _ in frames.iter_rows():
        if key != previous_key or offset - previous_end > _MAX_READ_GAP_BYTES:
            requests.append((key, []))
        previous_key, previous_end = key, offset + length
        requests[-1][1].append((offset, previous_end))

    ranges = [(key, bounds[0][0], bounds[-1][1] - bounds[0][0]) for key, bounds in requests]
    responses = _fetch_ranges(store, ranges, ignored_errors)
    for (key, bounds), response in zip(requests, responses, strict=True):
        if response is None:
            yield from [b""] * len(bounds)
            continue
        base, data = bounds[0][0], memoryview(response)
        for start, end in bounds:
            content = b""
            with contextlib.suppress(*ignored_errors):
                # A combined request fails on a truncated pack, whose first frames are intact.
                frame = data[start - base : end - base] or store.get_range(key, start, end - start)
                try:
                    content = decode_frame(frame)
                except MalformedFrameError as error:
                    raise CorruptDataError(f"pack {key} is corrupt: {error}") from error
            yield content


def _fetch_ranges(
    store: Store, ranges: list[ObjectRange], ignored_errors: _Errors
) -> Iterator[bytes | None]:
    """Yield the content of `ranges`. After an ignored error, it is None if the pack is missing.

    It is empty after any other, because parts of the range can be readable.
    """

    def fetch_range(object_range: ObjectRange) -> bytes | None:
        try:
            return store.get_range(*object_range)
        except ignored_errors as error:
            return None if isinstance(error, ObjectMissingError) else b""

    for batch in split_by_size(np.array([length for _, _, length in ranges]), _READ_BATCH_BYTES):
        responses: Sequence[bytes | None]
        try:
            responses = store.get_ranges(ranges[batch])
        except ignored_errors:
            calls = (functools.partial(fetch_range, item) for item in ranges[batch])
            responses = store.call_concurrently(*calls)
        yield from responses
