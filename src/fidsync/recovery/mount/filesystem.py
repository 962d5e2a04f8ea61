"""Points as a read-only FUSE file system. Nothing is read before it is requested."""

import abc
import errno
import itertools
import logging
import os
import stat
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

import mfusepy
from pyroaring import BitMap64

from fidsync.errors import FidsyncError
from fidsync.recovery.access import ACCESS_ACL, DEFAULT_ACL, limit_mode_without_acls
from fidsync.recovery.mount.cache import PointCache
from fidsync.recovery.points.point import Entry, Omission, OmittedError, PointTree
from fidsync.recovery.points.salvage import SalvagingTree, iterate_directory
from fidsync.recovery.points.tree import Inode
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store
from fidsync.text import escape_text

_SECTOR_BYTES = 512
_MAX_NAME_BYTES = 255

logger = logging.getLogger(__name__)

T = TypeVar("T")
DirectoryEntry = tuple[str, dict[str, int], int]  # Name, attributes, and the next entry's offset.


@contextmanager
def translate_errors() -> Iterator[None]:
    """Pending or damaged content must read as an I/O error, never as absent or as zeros."""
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
            try:
                self._current, self._offset = next(self._entries, None), entry[2]
            except OSError:  # Deliver the entries so far. The next request repeats the error.
                self._offset = -1
                return


class FileSystem(abc.ABC):
    """The public method names and signatures are those of mfusepy."""

    use_ns = True
    mount_options: dict[str, object]

    def __init__(self, store: Store, on_mounted: Callable[[], None]) -> None:
        self.is_initialized = False
        self._cache = PointCache(store)
        self._on_mounted = on_mounted
        self._enforces_acls = False
        self._listings: dict[int, _Listing] = {}
        self._handles = itertools.count(1)

    def init_with_config(self, connection: Any, _config: Any) -> None:
        self._enforces_acls = connection.enable_capability(mfusepy.FuseCapability.POSIX_ACL)
        self.is_initialized = True
        self._on_mounted()

    def statfs(self, path: str) -> dict[str, int]:
        return {"f_namemax": _MAX_NAME_BYTES}

    @translate_errors()
    def getattr(self, path: str, fh: int | None = None) -> dict[str, int]:
        inode = self._resolve_path(path).get_inode()
        unenforced = inode.decode_xattrs()
        unenforced.pop(DEFAULT_ACL, None)  # It applies only to new files.
        if self._enforces_acls:
            unenforced.pop(ACCESS_ACL, None)
        return {
            "st_ino": self._get_inode_number(path, inode.fid),
            "st_mode": limit_mode_without_acls(inode.mode, unenforced),
            "st_nlink": max(inode.link_count, 1),  # 0 would mean that it is deleted.
            "st_uid": inode.uid,
            "st_gid": inode.gid,
            "st_rdev": inode.device,
            "st_size": inode.size,
            "st_blocks": -(-inode.size // _SECTOR_BYTES),
            "st_atime": inode.atime_ns,
            "st_mtime": inode.mtime_ns,
            "st_ctime": inode.ctime_ns,
        }

    @translate_errors()
    def readlink(self, path: str) -> str:
        return os.fsdecode(self._resolve_path(path).get_inode().symlink_target or b"")

    @translate_errors()
    def listxattr(self, path: str) -> list[str]:
        return list(map(os.fsdecode, self._resolve_path(path).get_inode().decode_xattrs()))

    @translate_errors()
    def getxattr(self, path: str, name: str, position: int = 0) -> bytes:
        value = self._resolve_path(path).get_inode().decode_xattrs().get(os.fsencode(name))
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

    @translate_errors()
    def open(self, path: str, flags: int) -> int:
        self._resolve_readable_file(path)  # The kernel sends no `read` for an empty file.
        return 0

    @translate_errors()
    def read(self, path: str, size: int, offset: int, fh: int) -> bytes:
        inode = self._resolve_readable_file(path)
        end = min(offset + size, inode.size)
        return self._query_point(
            path, lambda tree, _: self._cache.read_data(tree, inode.fid, offset, end)
        )

    @abc.abstractmethod
    def _query_point(self, path: str, query: Callable[[PointTree, str], T]) -> T:
        """Call `query` with the point that contains `path`, and the path within that point."""

    def _get_inode_number(self, path: str, fid: int) -> int:
        return fid

    def _resolve_path(self, path: str) -> Entry:
        if entry := self._query_point(path, self._resolve_in_point):
            return entry
        raise OSError(errno.ENOENT, path)

    def _resolve_in_point(self, tree: PointTree, path: str) -> Entry | None:
        """Omit a link from a directory to its ancestor, which would make the tree infinite."""
        entry, ancestor_path = self._cache.resolve_path(tree, path), path.rstrip("/")
        while ancestor_path and entry and entry.inode and stat.S_ISDIR(entry.inode.mode):
            ancestor_path = ancestor_path.rpartition("/")[0]
            ancestor = self._cache.resolve_path(tree, ancestor_path)
            if ancestor and ancestor.fid == entry.fid:
                return entry._replace(inode=None, omission=Omission.SECOND_LINK)
        return entry

    def _resolve_readable_file(self, path: str) -> Inode:
        entry = self._resolve_path(path)
        if entry.omission or entry.get_inode().is_excluded:
            raise OmittedError(f"the data of {escape_text(path)} is {entry.omission or 'excluded'}")
        return entry.get_inode()

    def _list_children(self, path: str) -> Iterator[Entry]:
        fid = self._resolve_path(path).get_inode().fid
        point_tree, prefix = self._query_point(path, lambda tree, path: (tree, path))
        for entry in iterate_directory(
            lambda query: self._query_point(path, lambda tree, _: query(tree)), fid
        ):
            # A batch costs little more than one entry, and a `stat` of each often follows.
            entry_path = os.path.join(prefix, os.fsdecode(entry.name))
            yield self._cache.add_entry(point_tree, entry_path, entry)
        if self._query_point(path, lambda tree, _: tree.find_damaged_listings(BitMap64([fid]))):
            raise OmittedError(f"the listing of {escape_text(path)} is {Omission.DAMAGED}")

    def _list_directory(self, path: str) -> Iterator[DirectoryEntry]:
        with translate_errors():
            dots = {".": path, "..": os.path.dirname(path)}
            for offset, (name, dot_path) in enumerate(dots.items(), 1):
                number = self._get_inode_number(dot_path, self._resolve_path(dot_path).fid)
                yield name, {"st_ino": number, "st_mode": stat.S_IFDIR}, offset
            for offset, entry in enumerate(self._list_children(path), len(dots) + 1):
                name, mode = os.fsdecode(entry.name), entry.inode.mode if entry.inode else 0
                number = self._get_inode_number(os.path.join(path, name), entry.fid)
                yield name, {"st_ino": number, "st_mode": mode}, offset


class PointFileSystem(FileSystem):
    """One point of a pinned manifest."""

    def __init__(self, repository: Repository, view: View, on_mounted: Callable[[], None]) -> None:
        super().__init__(repository.store, on_mounted)
        self._tree = SalvagingTree(repository, view)
        self._entry_count = view.point.entry_count
        self._resolve_path("/").get_inode()
        timeouts = ["attr_timeout", "entry_timeout", "negative_timeout"]
        self.mount_options = dict.fromkeys(timeouts, 86400)  # A point never changes.
        self.mount_options["fsname"] = f"fidsync-point-{view.point_id}"

    def statfs(self, path: str) -> dict[str, int]:
        return super().statfs(path) | {"f_files": self._entry_count + 1}

    def _query_point(self, path: str, query: Callable[[PointTree, str], T]) -> T:
        return self._tree.run_query(lambda tree: query(tree, path))
