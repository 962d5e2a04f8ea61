"""Finds the blocks in which files of the source differ from their data at the backup site."""

import heapq
import itertools
from collections.abc import Iterable, Iterator

from pyroaring import BitMap64

from fidsync.changelog.fid import format_fid
from fidsync.failback.source_state import SourceState
from fidsync.failback.tree import Extents
from fidsync.failback.writer import HashRanges, WriterClient, hash_block
from fidsync.source.operations import Blocks, Write
from fidsync.source_errors import UnreadableFileError

HASHED_BLOCK_BYTES = 64 << 10  # A range and its hash take 0.06% of this.

_MAX_HASHED_BLOCK_COUNT = 512
_MAX_WRITE_BYTES = 4 << 20

BlockHash = tuple[int, int, bytes]  # Offset, length and hash.


def read_block_hashes(
    writer: WriterClient, state: SourceState, sizes: dict[int, int]
) -> Iterator[Iterator[BlockHash]]:
    """Yield, for each FID of `sizes` in order, the hashes of its blocks that are not holes."""
    fids = BitMap64(fid for fid, size in sizes.items() if size)
    extents: dict[int, list[tuple[int, int]]] = {}
    for fid, offset, length in sorted(state.snapshot.list_extents(fids).rows()) if fids else ():
        if length and offset < sizes[fid]:
            extents.setdefault(fid, []).append((offset, min(offset + length, sizes[fid])))

    def list_blocks() -> Iterator[tuple[int, int, int]]:
        for fid, size in sizes.items():
            next_offset = 0
            for start, end in extents.get(fid, ()):
                start = max(start - start % HASHED_BLOCK_BYTES, next_offset)
                for offset in range(start, end, HASHED_BLOCK_BYTES):
                    next_offset = offset + HASHED_BLOCK_BYTES
                    yield fid, offset, min(next_offset, size) - offset

    blocks = list_blocks()
    batches = iter(lambda: list(itertools.islice(blocks, _MAX_HASHED_BLOCK_COUNT)), [])
    hashes = writer.hash_ranges(HashRanges(state.snapshot_name, ranges) for ranges in batches)
    files = itertools.groupby(hashes, lambda row: row[0])
    for fid in sizes:
        yield itertools.starmap(_require_hash, next(files)[1] if fid in extents else ())


def _require_hash(fid: int, offset: int, length: int, digest: bytes) -> BlockHash:
    if not digest:
        raise UnreadableFileError(f"cannot read file {format_fid(fid)}")
    return offset, length, digest


def list_writes(
    fid: int, size: int, extents: Extents, hashes: Iterable[BlockHash]
) -> Iterator[Write]:
    """Yield the writes that give a file with `hashes` the first `size` bytes of `extents`."""
    runs: list[tuple[int, list[bytes]]] = []
    byte_count, end_offset = 0, -1
    for offset, data in _list_differences(size, extents, hashes):
        if not runs or offset != end_offset:
            runs.append((offset, []))
        runs[-1][1].append(data)
        end_offset = offset + len(data)
        if (byte_count := byte_count + len(data)) >= _MAX_WRITE_BYTES:
            yield Write(fid, _join_runs(runs))
            runs, byte_count = [], 0
    if runs:
        yield Write(fid, _join_runs(runs))


def _join_runs(runs: list[tuple[int, list[bytes]]]) -> Blocks:
    return [(offset, b"".join(parts)) for offset, parts in runs]


def _list_differences(size: int, extents: Extents, hashes: Iterable[BlockHash]) -> Extents:
    # In each group, the new data has the length -1 and so precedes the hash of the old data.
    blocks = ((offset, -1, data) for offset, data in _align_extents(extents))
    for offset, group in itertools.groupby(heapq.merge(blocks, hashes), lambda row: row[0]):
        if offset >= size:
            return
        data, old_length, old_hash = b"", 0, b""
        for _, length, value in group:
            if length < 0:
                data = value
            else:
                old_length, old_hash = length, value
        data = data.ljust(old_length, b"\0")[: size - offset]
        start = old_length if old_length and hash_block(data[:old_length]) == old_hash else 0
        is_hole = not old_length and data == bytes(len(data))
        if start < len(data) and not is_hole:
            yield offset + start, data[start:]


def _align_extents(extents: Extents) -> Extents:
    """Yield the blocks that have data, each up to the end of its last extent."""
    block_offset, block = 0, b""
    for offset, data in extents:
        for start in range(
            offset - offset % HASHED_BLOCK_BYTES, offset + len(data), HASHED_BLOCK_BYTES
        ):
            if start != block_offset:
                if block:
                    yield block_offset, block
                block_offset, block = start, b""
            part = data[max(start - offset, 0) : start - offset + HASHED_BLOCK_BYTES]
            block = block.ljust(offset - start, b"\0") + part
    if block:
        yield block_offset, block
