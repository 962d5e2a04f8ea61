"""Packs: file data as concatenated zstd frames, located and verified through `chunks` rows."""

import itertools
from collections.abc import Iterator

import numpy as np
import polars as pl
import zstandard
from blake3 import blake3

from fidsync.changelog.fid import format_fid
from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError
from fidsync.repository.store import HASH_BYTES, Store
from fidsync.repository.tables import LOCATION_SCHEMA

CHUNK_BYTES = 1 << 20
# Small chunks share a frame: they compress better, and one read still decompresses little.
SHARED_FRAME_BYTES = 128 << 10

_MAX_FRAME_BYTES = CHUNK_BYTES + SHARED_FRAME_BYTES
_MAX_READ_GAP_BYTES = 256 << 10  # Reading across a smaller gap is cheaper than another request.


def hash_chunks(data: Buffer, lengths: pl.Series) -> pl.Series:
    """Return the `hash` column of the consecutive chunks of `data`."""
    view = memoryview(data)
    bounds = itertools.pairwise([0, *lengths.cum_sum().to_list()])
    hashes = [blake3(view[start:end]).digest(HASH_BYTES) for start, end in bounds]
    return pl.Series("hash", hashes, pl.Binary)


def encode_pack(key: str, data: Buffer, lengths: pl.Series) -> tuple[pl.DataFrame, bytes]:
    """Compress the consecutive chunks of `data`. Return their locations and the pack."""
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


def read_chunk_data(store: Store, chunks: pl.DataFrame) -> list[bytes]:
    """Return the data of each live `chunks` row, in row order, verified against its hash.

    Each frame is read once. The caller bounds memory through the total `length` of `chunks`.
    """
    rows = (
        chunks.select(
            "pack_key", "frame_offset", "frame_length", "offset_in_frame", "length", "hash"
        )
        .with_row_index()
        .sort("pack_key", "frame_offset")
    )
    if any(column.has_nulls() for column in rows):
        raise CorruptDataError("a live row of table chunks has no location, length or hash")
    frames = rows.group_by("pack_key", "frame_offset", "frame_length", maintain_order=True).len()
    slices = rows.select("index", "offset_in_frame", "length", "hash").iter_rows()
    results = [b""] * chunks.height
    for frame, chunk_count in zip(_read_frames(store, frames), frames["len"], strict=True):
        for index, start, length, expected_hash in itertools.islice(slices, chunk_count):
            results[index] = data = frame[start : start + length]
            if len(data) != length or blake3(data).digest(HASH_BYTES) != expected_hash:
                row = chunks.row(index, named=True)
                raise CorruptDataError(
                    f"pack {row['pack_key']} is corrupt: the chunk at offset {row['offset']} "
                    f"of FID {format_fid(row['fid'])} fails its checksum"
                )
    return results


def _read_frames(store: Store, frames: pl.DataFrame) -> Iterator[bytes]:
    """Yield the content of `frames`, which are sorted by pack and offset."""
    requests: list[tuple[str, list[tuple[int, int]]]] = []
    previous_key, previous_end = None, 0
    for key, offset, length, _ in frames.iter_rows():
        if key != previous_key or offset - previous_end > _MAX_READ_GAP_BYTES:
            requests.append((key, []))
        previous_key, previous_end = key, offset + length
        requests[-1][1].append((offset, previous_end))

    decompressor = zstandard.ZstdDecompressor()
    for key, bounds in requests:
        base = bounds[0][0]
        data = memoryview(store.get_range(key, base, bounds[-1][1] - base))
        for start, end in bounds:
            frame = data[start - base : end - base]
            try:
                # The decompressor allocates whatever size the frame header declares.
                if zstandard.frame_content_size(frame) > _MAX_FRAME_BYTES:
                    raise zstandard.ZstdError(f"content exceeds {_MAX_FRAME_BYTES} bytes")
                yield decompressor.decompress(frame)
            except zstandard.ZstdError as error:
                raise CorruptDataError(
                    f"pack {key} is corrupt at offset {start}: {error}"
                ) from error
