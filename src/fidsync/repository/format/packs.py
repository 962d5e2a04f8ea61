"""Packs: file data as concatenated zstd frames, located and verified through `chunks` rows."""

import contextlib
import itertools
from collections.abc import Iterator
from typing import cast

import numpy as np
import polars as pl
import zstandard
from blake3 import blake3

from fidsync.changelog.fid import format_fid
from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError
from fidsync.repository.format.tables import BLOCK_BYTES, LOCATION_SCHEMA
from fidsync.repository.store.base import HASH_BYTES, ObjectMissingError, Store

CHUNK_BYTES = BLOCK_BYTES
# Small chunks share a frame: they compress better, and one read still decompresses little.
SHARED_FRAME_BYTES = 128 << 10

_MAX_FRAME_BYTES = BLOCK_BYTES + SHARED_FRAME_BYTES
_MAX_READ_GAP_BYTES = 256 << 10  # Reading across a smaller gap is cheaper than another request.

_Errors = tuple[type[Exception], ...]


def hash_chunks(data: Buffer, lengths: pl.Series) -> pl.Series:
    """Return the `hash` column of the consecutive chunks of `data`."""
    view = memoryview(data)
    bounds = itertools.pairwise([0, *lengths.cum_sum().to_list()])
    hashes = [blake3(view[start:end]).digest(HASH_BYTES) for start, end in bounds]
    return pl.Series("hash", hashes, pl.Binary)


def encode_pack(
    key: str, data: Buffer, chunks: pl.DataFrame | pl.Series
) -> tuple[pl.DataFrame, bytes]:
    """Compress the consecutive `RANGE_SCHEMA` chunks of `data`. Return locations and the pack."""
    lengths = chunks if isinstance(chunks, pl.Series) else chunks["length"]
    chunk_lengths = lengths.cast(pl.Int64).to_numpy()
    chunk_starts = np.cumsum(chunk_lengths) - chunk_lengths
    starts_frame = np.diff(chunk_starts // SHARED_FRAME_BYTES, prepend=-1) > 0
    starts_frame |= chunk_lengths >= SHARED_FRAME_BYTES
    frame_indexes = np.cumsum(starts_frame) - 1
    frame_starts = chunk_starts[starts_frame]

    view = memoryview(data)
    compressor = zstandard.ZstdCompressor(level=1)
    bounds = itertools.pairwise([*frame_starts.tolist(), len(view)])
    frames = [compressor.compress(view[start:end]) for start, end in bounds]
    frame_lengths = np.array([len(frame) for frame in frames], np.int64)
    locations = {
        "pack_key": pl.repeat(key, len(lengths), eager=True),
        "pack_data_bytes": np.full(len(lengths), len(view)),
        "frame_offset": (np.cumsum(frame_lengths) - frame_lengths)[frame_indexes],
        "frame_length": frame_lengths[frame_indexes],
        "offset_in_frame": chunk_starts - frame_starts[frame_indexes],
    }
    return pl.DataFrame(locations, LOCATION_SCHEMA), b"".join(frames)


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
    """Like `read_chunk_data`, but return None for each chunk that is damaged or missing."""
    return _read_chunks(store, chunks, ignored_errors=(CorruptDataError, ObjectMissingError))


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
    rows = rows.with_row_index().sort(frame_columns)
    if any(column.has_nulls() for column in rows):
        raise CorruptDataError("a live row of table chunks has no location, length or hash")
    frames = rows.group_by(frame_columns, maintain_order=True).len()
    slices = rows.drop(frame_columns).iter_rows()
    results: list[bytes | None] = [None] * chunks.height
    contents = _read_frames(store, frames, ignored_errors)
    for content, chunk_count in zip(contents, frames["len"], strict=True):
        for row in itertools.islice(slices, chunk_count):
            index, start, chunk_length, expected_hash, offset_in_chunk, length = row
            chunk = content[start : start + chunk_length]
            data = chunk[offset_in_chunk : offset_in_chunk + length]
            if len(data) == length and blake3(chunk).digest(HASH_BYTES) == expected_hash:
                results[index] = data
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

    decompressor = zstandard.ZstdDecompressor()
    for key, bounds in requests:
        base, data = bounds[0][0], memoryview(b"")
        with contextlib.suppress(*ignored_errors):
            data = memoryview(store.get_range(key, base, bounds[-1][1] - base))
        for start, end in bounds:
            content = b""
            with contextlib.suppress(*ignored_errors):
                # The combined request fails on a truncated pack, whose first frames are intact.
                frame = data[start - base : end - base] or store.get_range(key, start, end - start)
                content = _decompress_frame(decompressor, frame, key)
            yield content


def _decompress_frame(decompressor: zstandard.ZstdDecompressor, frame: Buffer, key: str) -> bytes:
    try:
        # The decompressor allocates whatever size the frame header declares.
        if zstandard.frame_content_size(frame) > _MAX_FRAME_BYTES:
            raise zstandard.ZstdError(f"frame content exceeds {_MAX_FRAME_BYTES} bytes")
        return decompressor.decompress(frame)
    except zstandard.ZstdError as error:
        raise CorruptDataError(f"pack {key} is corrupt: {error}") from error
