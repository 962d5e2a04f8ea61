"""Writing the data of regular files, with holes preserved."""

import os
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import polars as pl

from fidsync.recovery.syscalls import punch_hole
from fidsync.repository.format.packs import CHUNK_BYTES, read_chunk_data
from fidsync.repository.store.base import Store

_BLOCK_BYTES = 4096


class Chunk(NamedTuple):
    offset: int
    data: bytes | None  # None if the destination file already has it.


def load_chunks(store: Store, rows: pl.DataFrame, is_present: pl.Expr) -> dict[int, list[Chunk]]:
    """Group chunk `rows` by FID, with the data of those that do not match `is_present`."""
    chunks: dict[int, list[Chunk]] = defaultdict(list)
    for fid, offset in rows.filter(is_present).select("fid", "offset").iter_rows():
        chunks[fid].append(Chunk(offset, None))
    missing = rows.filter(~is_present)
    keys = missing.select("fid", "offset").iter_rows()
    for (fid, offset), data in zip(keys, read_chunk_data(store, missing), strict=True):
        chunks[fid].append(Chunk(offset, data))
    return chunks


def discard_stale_data(descriptor: int, start: int, end: int, chunks: list[Chunk]) -> None:
    """Make bytes `start` to `end` a hole, except for the `chunks` that are already present."""
    present_offsets = sorted(chunk.offset for chunk in chunks if chunk.data is None)
    for offset in [*present_offsets, end]:
        if offset > start:
            punch_hole(descriptor, start, offset - start)
        start = offset + CHUNK_BYTES


def write_chunks(descriptor: int, size: int, chunks: list[Chunk]) -> int:
    """Write `chunks` into holes of a file of `size` bytes. Return the last write's end offset."""
    end_offset = 0
    for offset, data in chunks:
        if data is None or offset >= size:
            continue
        for start, end in _find_nonzero_ranges(data[: size - offset]):
            while start < end:
                start += os.pwrite(descriptor, data[start:end], offset + start)
            end_offset = offset + end
    return end_offset


def _find_nonzero_ranges(data: bytes) -> Iterator[tuple[int, int]]:
    """Cover `data` except its blocks of zeros, which is how a chunk stores a hole."""
    block_count = len(data) // _BLOCK_BYTES
    if block_count == 0:
        yield 0, len(data)
        return
    blocks = np.frombuffer(data, np.uint64, block_count * _BLOCK_BYTES // 8).reshape(
        block_count, -1
    )
    has_partial_block = len(data) % _BLOCK_BYTES > 0
    is_data = np.concatenate(([False], blocks.max(axis=1) != 0, [has_partial_block, False]))
    for start, end in np.flatnonzero(np.diff(is_data)).reshape(-1, 2).tolist():
        yield start * _BLOCK_BYTES, min(end * _BLOCK_BYTES, len(data))
