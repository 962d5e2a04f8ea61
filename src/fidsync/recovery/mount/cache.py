"""The caches of a mount. Points never change, so an item stays valid in any later manifest."""

import itertools
import os
import threading

import cachetools
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.recovery.points.point import Entry, OmittedError, PointTree
from fidsync.recovery.points.reader import assemble_block, read_extents
from fidsync.repository.format.packs import SHARED_FRAME_BYTES
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.store.base import Store

_CACHED_ENTRY_COUNT = 200_000
_BLOCK_CACHE_BYTES = 256 << 20
_CACHE_ITEM_OVERHEAD_BYTES = 512
_READAHEAD_BYTES = 8 * BLOCK_BYTES
_READAHEAD_FILE_COUNT = 64

_PointKey = tuple[int, int]
_BlockKey = tuple[_PointKey, int, int]  # With the FID and the offset.


class PointCache:
    """Reads paths and data of any number of points in bounded memory. Thread-safe."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._lock = threading.Lock()
        self._entries = cachetools.LRUCache[tuple[_PointKey, str], Entry](_CACHED_ENTRY_COUNT)
        self._blocks = cachetools.LRUCache[_BlockKey, bytes](
            _BLOCK_CACHE_BYTES, lambda data: len(data) + _CACHE_ITEM_OVERHEAD_BYTES
        )

    def resolve_path(self, tree: PointTree, path: str) -> Entry | None:
        names, path, point_key = [], path.rstrip("/"), _get_point_key(tree)
        with self._lock:
            while path and (point_key, path) not in self._entries:
                path, _, name = path.rpartition("/")
                names.append(name)
            entry = self._entries.get((point_key, path))
        entry = entry or self.add_entry(tree, "", tree.resolve_path(b"/"))
        for name in reversed(names):
            path = f"{path}/{name}"
            if (entry := tree.lookup_entry(entry, os.fsencode(name))) is None:
                return None
            self.add_entry(tree, path, entry)
        return entry

    def read_data(self, tree: PointTree, fid: int, offset: int, end: int) -> bytes:
        parts = []
        while offset < end:
            start = offset % BLOCK_BYTES
            length = min(BLOCK_BYTES - start, end - offset)
            block = self._read_block(tree, fid, offset - start)
            parts.append(block[start : start + length].ljust(length, b"\0"))
            offset += length
        return b"".join(parts)

    def add_entry(self, tree: PointTree, path: str, entry: Entry) -> Entry:
        with self._lock:
            self._entries[_get_point_key(tree), path] = entry
        return entry

    def _read_block(self, tree: PointTree, fid: int, offset: int) -> bytes:
        point_key = _get_point_key(tree)
        with self._lock:
            data = self._blocks.get((point_key, fid, offset))
            is_sequential = (point_key, fid, offset - BLOCK_BYTES) in self._blocks
        if data is None:
            blocks = self._load_blocks(tree, fid, offset, is_sequential)
            with self._lock:
                self._blocks.update(blocks)
            data = blocks[point_key, fid, offset]
        return data

    def _load_blocks(
        self, tree: PointTree, fid: int, offset: int, is_sequential: bool
    ) -> dict[_BlockKey, bytes]:
        """Read one block and those likely to follow; a query costs milliseconds at any size."""
        ranges = [(fid, offset, _READAHEAD_BYTES if is_sequential else BLOCK_BYTES)]
        if tree.damage:  # It can be newer than the cached entry. Lost rows would read as zeros.
            if omission := tree.read_inodes(BitMap64([fid]))["omission"][0]:
                raise OmittedError(f"the file is {omission}")
        elif offset == 0:  # The files of one job have consecutive FIDs.
            first_fid = fid - fid % _READAHEAD_FILE_COUNT
            ranges = [(first_fid + index, 0, BLOCK_BYTES) for index in range(_READAHEAD_FILE_COUNT)]
        rows = tree.view.read_chunks(pl.DataFrame(ranges, RANGE_SCHEMA, orient="row"))
        # Another pack would cost another request.
        is_requested = pl.col("fid") == fid
        is_in_pack = pl.col("pack_key").is_in(rows.filter(is_requested)["pack_key"].implode())
        is_cheap = is_in_pack.all() & (pl.col("length").sum() < SHARED_FRAME_BYTES)
        extents = read_extents(self._store, rows.filter(is_requested | is_cheap.over("fid")))

        point_key = _get_point_key(tree)
        blocks = {(point_key, fid, offset): b""}
        for key, group in itertools.groupby(
            extents, lambda extent: (extent.fid, extent.offset - extent.offset % BLOCK_BYTES)
        ):
            block = list(group)
            if key == (fid, offset) or all(extent.data is not None for extent in block):
                blocks[point_key, *key] = assemble_block(block)
        return blocks


def _get_point_key(tree: PointTree) -> _PointKey:
    """A repository that is replaced or rolled back can reuse an ID."""
    return tree.point.point_id, tree.point.first_cut_time_ns
