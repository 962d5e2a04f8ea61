"""The file data of a mount, which it reads ahead within a file and among small files."""

import asyncio
import collections
import dataclasses
import functools
import itertools
import stat
from collections.abc import Callable, Iterable
from typing import NamedTuple

import cachetools
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, to_bitmap
from fidsync.recovery.mount.queries import MountedPoint
from fidsync.recovery.points.point import IS_AVAILABLE, Entry, OmittedError, PointTree
from fidsync.recovery.points.reader import Extent, assemble_block, read_extents
from fidsync.recovery.points.tree import Inode
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.store.base import Store

_CACHE_BYTES = 768 << 20
_CACHE_ITEM_OVERHEAD_BYTES = 512

_GROUP_FILE_COUNT = 8192
_GROUP_BYTES = 16 << 20
_READAHEAD_FILES_PER_OPEN = 16
_MAX_OPEN_COUNT = _GROUP_FILE_COUNT // _READAHEAD_FILES_PER_OPEN
TRACKED_PROCESS_COUNT = 1024
_PARTITION_BYTES = 16 << 20  # Of frames. One reader of packs requests no more at a time.
_MAX_PARTITION_COUNT = 8

_LOAD_BLOCK_COUNT = 8
_MAX_REORDERED_BLOCK_COUNT = 2
_READAHEAD_BLOCKS_PER_READ = 8
_MAX_READAHEAD_BLOCK_COUNT = 256
_SHARED_READAHEAD_BLOCK_COUNT = 384  # Of all files together, so that the cache retains them.
_SPAN_BYTES = 256 * BLOCK_BYTES  # One query reads the rows of this much of a large file.
_CACHED_SPAN_COUNT = 64

_Block = tuple[int, int]  # A FID and an index.
_BlockKey = tuple[MountedPoint, int, int]


@dataclasses.dataclass(slots=True, eq=False)
class FileGroup:
    """Files of at most one block that are consecutive in a listing."""

    fids: list[int] = dataclasses.field(default_factory=list)
    successor: "FileGroup | None" = None  # Until it is prefetched.


class _Streak(NamedTuple):
    """The latest opens of one process. Each change of the group halves their count."""

    group: FileGroup | None
    open_count: int


@dataclasses.dataclass(slots=True, eq=False)
class OpenFile:
    point: MountedPoint
    inode: Inode
    # The latest sequential reads have covered these blocks, and have prefetched up to the third.
    first_index: int = 0
    last_index: int = -1
    prefetched_index: int = 0


def group_files(entries: Iterable[Entry]) -> dict[int, FileGroup]:
    """Return the group of each small file that has data, by FID."""
    groups, group, byte_count = {}, FileGroup(), 0
    for _, fid, inode, omission in entries:
        if not inode or omission or inode.is_excluded or not stat.S_ISREG(inode.mode):
            continue
        if 0 < inode.size <= BLOCK_BYTES and fid not in groups:
            if len(group.fids) == _GROUP_FILE_COUNT or byte_count >= _GROUP_BYTES:
                group.successor = FileGroup()
                group, byte_count = group.successor, 0
            group.fids.append(fid)
            groups[fid] = group
            byte_count += inode.size
    return groups


class DataCache:
    """Only the event loop's thread may use it."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._blocks = collections.OrderedDict[_BlockKey, bytes]()  # Least recently used first.
        self._cached_bytes = 0
        self._loads: dict[_BlockKey, asyncio.Future[dict[_Block, bytes]]] = {}
        self._streaks = cachetools.FIFOCache[int, _Streak](TRACKED_PROCESS_COUNT)
        self._last_streak = _Streak(None, 0)
        self._sequential_files: set[OpenFile] = set()
        self._read_span = functools.lru_cache(_CACHED_SPAN_COUNT)(_read_span)

    async def prefetch_group(self, file: OpenFile, group: FileGroup, pid: int) -> None:
        """Load a file that process `pid` opens, and as many others as its earlier opens justify.

        This waits for the file, because the kernel limits the concurrent reads but not the opens.
        """
        # A shell loop starts a process for each file.
        last_group, open_count = self._streaks.get(pid, self._last_streak)
        open_count = (
            min(open_count + 1, _MAX_OPEN_COUNT) if last_group is group else open_count // 2
        )
        self._streaks[pid] = self._last_streak = _Streak(group, open_count)
        count = 1 + _READAHEAD_FILES_PER_OPEN * open_count
        point, fid = file.point, file.inode.fid
        if self._is_absent(point, fid, 0):
            index = group.fids.index(fid)
            fids = group.fids[index:] + group.fids[:index][::-1]
            self._prefetch_blocks(point, [(fid, 0) for fid in fids[:count]])
        if group.successor and count > len(group.fids):
            self._prefetch_blocks(point, [(fid, 0) for fid in group.successor.fids])
            group.successor = None
        if load := self._loads.get((point, fid, 0)):
            await asyncio.wait([load])

    async def read_data(self, file: OpenFile, offset: int, length: int) -> bytes | memoryview:
        parts: list[bytes | memoryview] = []
        end = min(offset + length, file.inode.size)
        while offset < end:
            index, start = divmod(offset, BLOCK_BYTES)
            length = min(BLOCK_BYTES - start, end - offset)
            if file.inode.size > BLOCK_BYTES and index != file.last_index:
                self._read_ahead(file, index)
            if (block := self._blocks.get(key := (file.point, file.inode.fid, index))) is None:
                block = await self._load_block(*key)
            else:
                self._blocks.move_to_end(key)
            parts.append(part := memoryview(block)[start : start + length])
            if len(part) < length:
                parts.append(bytes(length - len(part)))
            offset += length
        return parts[0] if len(parts) == 1 else b"".join(parts)

    def release_file(self, file: OpenFile) -> None:
        self._sequential_files.discard(file)

    def _read_ahead(self, file: OpenFile, index: int) -> None:
        """The distance grows with the length of the sequential reads. They can be reordered."""
        if abs(index - file.last_index) > _MAX_REORDERED_BLOCK_COUNT:
            file.first_index = file.last_index = file.prefetched_index = index
            self._sequential_files.discard(file)
        file.last_index = max(file.last_index, index)
        if not (count := _READAHEAD_BLOCKS_PER_READ * (file.last_index - file.first_index)):
            return
        self._sequential_files.add(file)
        # The kernel has cached it. New memory would cost more than the rest of a block's load.
        self._evict_block((file.point, file.inode.fid, index - _MAX_REORDERED_BLOCK_COUNT - 1))
        share = max(_SHARED_READAHEAD_BLOCK_COUNT // len(self._sequential_files), _LOAD_BLOCK_COUNT)
        block_count = -(-file.inode.size // BLOCK_BYTES)
        end = min(index + min(count, share, _MAX_READAHEAD_BLOCK_COUNT), block_count)
        while (start := max(file.prefetched_index, index)) < end:
            file.prefetched_index = start - start % _LOAD_BLOCK_COUNT + _LOAD_BLOCK_COUNT
            indexes = range(start, min(file.prefetched_index, block_count))
            self._prefetch_blocks(file.point, [(file.inode.fid, index) for index in indexes])

    async def _load_block(self, point: MountedPoint, fid: int, index: int) -> bytes:
        if load := self._loads.get((point, fid, index)):
            await asyncio.wait([load])
            if not load.exception() and (block := load.result().get((fid, index))) is not None:
                return block
        return (await self._load_blocks(point, [(fid, index)], is_required=True))[fid, index]

    def _evict_block(self, key: _BlockKey) -> None:
        if (data := self._blocks.pop(key, None)) is not None:
            self._cached_bytes -= len(data) + _CACHE_ITEM_OVERHEAD_BYTES

    def _is_absent(self, point: MountedPoint, fid: int, index: int) -> bool:
        return (key := (point, fid, index)) not in self._blocks and key not in self._loads

    def _prefetch_blocks(self, point: MountedPoint, blocks: list[_Block]) -> None:
        if blocks := [block for block in blocks if self._is_absent(point, *block)]:
            self._load_blocks(point, blocks, is_required=False)

    def _load_blocks(
        self, point: MountedPoint, blocks: list[_Block], *, is_required: bool
    ) -> asyncio.Future[dict[_Block, bytes]]:
        def store_blocks(load: asyncio.Future[dict[_Block, bytes]]) -> None:
            for key in keys:
                self._loads.pop(key, None)
            if load.cancelled() or load.exception():
                return
            for block, data in load.result().items():
                if (key := (point, *block)) not in self._blocks:
                    self._blocks[key] = data
                    self._cached_bytes += len(data) + _CACHE_ITEM_OVERHEAD_BYTES
            while self._cached_bytes > _CACHE_BYTES:
                self._evict_block(next(iter(self._blocks)))

        keys = [(point, *block) for block in blocks]
        load = point.submit_query(lambda tree: self._read_blocks(tree, blocks, is_required))
        load.add_done_callback(store_blocks)
        self._loads.update(dict.fromkeys(keys, load))
        return load

    def _read_blocks(
        self, tree: PointTree, blocks: list[_Block], is_required: bool
    ) -> dict[_Block, bytes]:
        """Runs in a thread. A block that is unreadable is omitted, unless it `is_required`.

        `blocks` are either the first ones of several files, or ascending ones of one span.
        """
        if tree.damage:  # It can be newer than the cached entries. Lost rows would read as zeros.
            inodes = tree.read_inodes(BitMap64(fid for fid, _ in blocks))
            if is_required and (omission := inodes["omission"][0]):
                raise OmittedError(f"the file is {omission}")
            available_fids = to_bitmap(inodes.filter(IS_AVAILABLE)["fid"])
            if not (blocks := [block for block in blocks if block[0] in available_fids]):
                return {}
        (fid, first_index), (_, last_index) = blocks[0], blocks[-1]
        if last_index == 0:
            ranges = [(fid, 0, BLOCK_BYTES) for fid, _ in blocks]
            rows = tree.view.read_chunks(pl.DataFrame(ranges, RANGE_SCHEMA, orient="row"))
        else:
            rows = self._read_span(tree, fid, first_index * BLOCK_BYTES // _SPAN_BYTES)
            indexes = rows["offset"].to_numpy() // BLOCK_BYTES
            rows = rows[slice(*indexes.searchsorted([first_index, last_index + 1]).tolist())]
        results = dict.fromkeys(blocks, b"")
        reads: list[Callable[[], list[Extent]]] = [
            functools.partial(list, read_extents(self._store, partition))
            for partition in (
                _partition_by_pack(rows) if len(blocks) > _LOAD_BLOCK_COUNT else [rows]
            )
        ]
        for block, group in itertools.groupby(
            itertools.chain.from_iterable(self._store.call_concurrently(*reads)),
            lambda extent: (extent.fid, extent.offset // BLOCK_BYTES),
        ):
            extents = list(group)
            if is_required or all(extent.data is not None for extent in extents):
                results[block] = assemble_block(extents)
            else:
                results.pop(block, None)
        return results


def _partition_by_pack(rows: pl.DataFrame) -> list[pl.DataFrame]:
    """Divide the rows of scattered files among concurrent readers. A file stays in one part."""
    frame_bytes = rows.unique(["pack_key", "frame_offset"])["frame_length"].to_numpy().sum()
    if not frame_bytes > _PARTITION_BYTES:
        return [rows]
    count = min(int(frame_bytes) // _PARTITION_BYTES + 1, _MAX_PARTITION_COUNT)
    part = pl.col("pack_key").first().over("fid").hash() % count
    return rows.with_columns(part=part).partition_by("part", include_key=False)


def _read_span(tree: PointTree, fid: int, span_index: int) -> pl.DataFrame:
    ranges = [(fid, span_index * _SPAN_BYTES, _SPAN_BYTES)]
    return tree.view.read_chunks(pl.DataFrame(ranges, RANGE_SCHEMA, orient="row"))
