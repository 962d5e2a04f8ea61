"""A recovery point as a read-only FUSE file system. Nothing is read before it is requested."""

import errno
import itertools
import logging
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import cachetools
import mfusepy
import polars as pl

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.fid import ROOT_FID, format_fid
from fidsync.errors import FidsyncError
from fidsync.recovery.reader import assemble_block, read_extents
from fidsync.recovery.tree import Inode, list_directory, read_inode
from fidsync.repository.format.packs import SHARED_FRAME_BYTES
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store

_CACHED_ENTRY_COUNT = 200_000
_CHUNK_CACHE_BYTES = 256 << 20
_CACHE_ITEM_OVERHEAD_BYTES = 512
_READAHEAD_BYTES = 8 * BLOCK_BYTES
_READAHEAD_FILE_COUNT = 64
_BLOCK_BYTES = 512
_MAX_NAME_BYTES = 255

logger = logging.getLogger(__name__)

ChunkKey = tuple[int, int]  # FID and offset.
DirectoryEntry = tuple[str, dict[str, int], int]  # Name, attributes, and the next entry's offset.


@contextmanager
def _translate_errors() -> Iterator[None]:
    """A damaged repository must read as an I/O error, never as an absent file or as zeros."""
    try:
        yield
    except FidsyncError as error:
        logger.error("cannot read the recovery point", extra={"error": str(error)})
        raise OSError(errno.EIO, str(error)) from error


class _Listing:
    """The position of one directory handle. The kernel serializes its reads."""

    def __init__(self, open_entries: Callable[[], Iterator[DirectoryEntry]]) -> None:
        self._open_entries = open_entries
        self._entries: Iterator[DirectoryEntry] = iter(())
        self._offset = -1
        self._current: DirectoryEntry | None = None

    def read_entries(self, offset: int) -> Iterator[DirectoryEntry]:
        """The caller drops the entry that overflows its buffer, and requests it again."""
        is_sequential, self._offset = offset == self._offset, -1
        if not is_sequential:
            self._entries = itertools.islice(self._open_entries(), offset, None)
            self._current = next(self._entries, None)
        self._offset = offset
        while entry := self._current:
            yield entry
            self._offset = -1  # After an error, a retry must not find the iterator exhausted.
            self._current = next(self._entries, None)
            self._offset = entry[2]


class PointFileSystem:
    """The method names and signatures are those of mfusepy."""

    use_ns = True

    def __init__(self, store: Store, view: View, on_mounted: Callable[[], None]) -> None:
        self.is_initialized = False
        self._store = store
        self._view = view
        self._on_mounted = on_mounted
        self._inodes = cachetools.LRUCache[str, Inode](_CACHED_ENTRY_COUNT)  # By path.
        self._root = read_inode(view, ROOT_FID)
        self._lock = threading.Lock()
        self._listings: dict[int, _Listing] = {}
        self._handles = itertools.count(1)
        self._chunks = cachetools.LRUCache[ChunkKey, bytes](
            _CHUNK_CACHE_BYTES, lambda data: len(data) + _CACHE_ITEM_OVERHEAD_BYTES
        )

    def init_with_config(self, connection: Any, _config: Any) -> None:
        connection.enable_capability(mfusepy.FuseCapability.POSIX_ACL)
        self.is_initialized = True
        self._on_mounted()

    def statfs(self, path: str) -> dict[str, int]:
        return {"f_files": self._view.point.entry_count + 1, "f_namemax": _MAX_NAME_BYTES}

    def getattr(self, path: str, fh: int | None = None) -> dict[str, int]:
        inode = self._resolve_path(path)
        return {
            "st_ino": inode.fid,
            "st_mode": inode.mode,
            "st_nlink": inode.link_count,
            "st_uid": inode.uid,
            "st_gid": inode.gid,
            "st_rdev": inode.device,
            "st_size": inode.size,
            "st_blocks": -(-inode.size // _BLOCK_BYTES),
            "st_atime": inode.atime_ns,
            "st_mtime": inode.mtime_ns,
            "st_ctime": inode.ctime_ns,
        }

    def readlink(self, path: str) -> str:
        return os.fsdecode(self._resolve_path(path).symlink_target or b"")

    def listxattr(self, path: str) -> list[str]:
        return list(map(os.fsdecode, self._resolve_path(path).decode_xattrs()))

    def getxattr(self, path: str, name: str, position: int = 0) -> bytes:
        value = self._resolve_path(path).decode_xattrs().get(os.fsencode(name))
        if value is None:
            raise OSError(errno.ENODATA, name)
        return value

    def opendir(self, path: str) -> int:
        handle = next(self._handles)
        self._listings[handle] = _Listing(lambda: self._list_directory(path))
        return handle

    def readdir_with_offset(self, path: str, offset: int, fh: int) -> Iterator[DirectoryEntry]:
        return self._listings[fh].read_entries(offset)

    def releasedir(self, path: str, fh: int) -> int:
        del self._listings[fh]
        return 0

    @_translate_errors()
    def read(self, path: str, size: int, offset: int, fh: int) -> bytes:
        inode = self._resolve_readable_file(path)
        end = min(offset + size, inode.size)
        parts = []
        while offset < end:
            start = offset % BLOCK_BYTES
            length = min(BLOCK_BYTES - start, end - offset)
            chunk = self._read_chunk(inode.fid, offset - start)
            parts.append(chunk[start : start + length].ljust(length, b"\0"))
            offset += length
        return b"".join(parts)

    def _resolve_readable_file(self, path: str) -> Inode:
        inode = self._resolve_path(path)
        if inode.is_excluded:
            raise FidsyncError(f"the data of FID {format_fid(inode.fid)} was excluded")
        return inode

    def _resolve_path(self, path: str) -> Inode:
        names = []
        path = path.rstrip("/")
        with self._lock:
            while path and path not in self._inodes:
                path, _, name = path.rpartition("/")
                names.append(name)
            inode = self._inodes[path] if path else self._root
        for name in reversed(names):
            path = f"{path}/{name}"
            with _translate_errors():
                fid = self._view.lookup_entry(inode.fid, os.fsencode(name))
                if fid is None:
                    raise OSError(errno.ENOENT, path)
                inode = read_inode(self._view, fid)
            with self._lock:
                self._inodes[path] = inode
        return inode

    def _list_directory(self, path: str) -> Iterator[DirectoryEntry]:
        directory = self._resolve_path(path)
        dots = [(".", directory), ("..", self._resolve_path(os.path.dirname(path)))]
        entries = itertools.chain(dots, self._list_children(path.rstrip("/"), directory.fid))
        for offset, (name, inode) in enumerate(entries, 1):
            yield name, {"st_ino": inode.fid, "st_mode": inode.mode}, offset

    def _list_children(self, path: str, fid: int) -> Iterator[tuple[str, Inode]]:
        """Cache the inodes too: a batch costs little more than one, and a `stat` often follows."""
        with _translate_errors():
            for name, inode in list_directory(self._view, fid):
                with self._lock:
                    self._inodes[f"{path}/{os.fsdecode(name)}"] = inode
                yield os.fsdecode(name), inode

    def _read_chunk(self, fid: int, offset: int) -> bytes:
        with self._lock:
            data = self._chunks.get((fid, offset))
            is_sequential = (fid, offset - BLOCK_BYTES) in self._chunks
        if data is None:
            chunks = self._load_chunks(fid, offset, is_sequential)
            with self._lock:
                self._chunks.update(chunks)
            data = chunks[fid, offset]
        return data

    def _load_chunks(self, fid: int, offset: int, is_sequential: bool) -> dict[ChunkKey, bytes]:
        """Read one chunk and those likely to follow; a query costs milliseconds at any size."""
        ranges = [(fid, offset, _READAHEAD_BYTES if is_sequential else BLOCK_BYTES)]
        if offset == 0:  # The files of one job have consecutive FIDs.
            first_fid = fid - fid % _READAHEAD_FILE_COUNT
            ranges = [(first_fid + index, 0, BLOCK_BYTES) for index in range(_READAHEAD_FILE_COUNT)]
        rows = self._view.read_chunks(pl.DataFrame(ranges, RANGE_SCHEMA, orient="row"))
        is_small = pl.col("length").sum().over("fid") < SHARED_FRAME_BYTES
        extents = read_extents(self._store, rows.filter((pl.col("fid") == fid) | is_small))
        blocks = {(fid, offset): b""}
        for key, group in itertools.groupby(
            extents, lambda extent: (extent.fid, extent.offset - extent.offset % BLOCK_BYTES)
        ):
            block = list(group)
            if key == (fid, offset) or all(extent.data is not None for extent in block):
                blocks[key] = assemble_block(block)
        return blocks
