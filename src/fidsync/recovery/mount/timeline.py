"""A file system with one directory for each retained recovery point.

It runs for months, so it pins no manifest. A read that garbage collection overtakes is repeated
on the newest one.
"""

import errno
import functools
import itertools
import os
import stat
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import PurePosixPath
from typing import TypeVar

import mfusepy

from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.mount.filesystem import FileSystem, translate_errors
from fidsync.recovery.mount.revocation import LaterPermissions, identify_caller
from fidsync.recovery.points.point import Entry, PointTree
from fidsync.recovery.points.salvage import SalvagingTree, call_despite_losses
from fidsync.recovery.points.times import format_time
from fidsync.recovery.points.tree import Inode
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS

LATEST_NAME = "latest"

_REFRESH_SECONDS = 1
_MAX_ATTEMPT_COUNT = 3
_CACHED_TREE_COUNT = 64
_EXECUTE_FLAG = 0o40  # `__FMODE_EXEC`. The kernel sets it for `execve`, and `open` cannot.
_INODE_NUMBER_MULTIPLIER = 0x9E3779B97F4A7C15  # Spreads point IDs evenly over 64 bits.

T = TypeVar("T")

_format_name = functools.lru_cache(100_000)(format_time)


def _get_version(manifest: Manifest) -> tuple[str, int, int]:
    """A repository that is replaced or rolled back can reuse a sequence number."""
    return manifest.repository_id, manifest.sequence, manifest.clock_ns


class _Timeline:
    """The recovery points of one manifest, by directory name."""

    def __init__(self, repository: Repository, manifest: Manifest) -> None:
        self.version = _get_version(manifest)
        self.point_ids: dict[str, int] = {}
        self.time_ns = 0
        for point in (points := repository.catalog.list_points(manifest)):
            if point.is_complete:
                self.time_ns = point.first_cut_time_ns
                self.point_ids[_format_name(self.time_ns)] = point.point_id
        self.open_tree = functools.lru_cache(_CACHED_TREE_COUNT)(
            lambda point_id: PointTree(repository.open_view(manifest, point_id))
        )
        self.later_permissions = LaterPermissions(
            points, functools.partial(repository.open_view, manifest)
        )
        self.open_salvaging_tree = functools.lru_cache(_CACHED_TREE_COUNT)(
            lambda point_id: SalvagingTree(repository, repository.open_view(manifest, point_id))
        )
        self._repository, self._manifest, self._points = repository, manifest, points

    def query_salvaged_permissions(self, query: Callable[[LaterPermissions], bool]) -> bool:
        def run_attempt(manifest: Manifest) -> bool:
            open_view = functools.partial(self._repository.open_view, manifest)
            return query(LaterPermissions(self._points, open_view))

        return call_despite_losses(self._repository.catalog, self._manifest, run_attempt)


class TimelineFileSystem(FileSystem):
    def __init__(self, repository: Repository, on_mounted: Callable[[], None]) -> None:
        super().__init__(repository.store, on_mounted)
        self.mount_options = dict.fromkeys(["attr_timeout", "entry_timeout"], _REFRESH_SECONDS)
        self.mount_options["fsname"] = "fidsync-points"
        self._repository = repository
        self._lock = threading.Lock()
        _, self._timeline = repository.chain.apply_to_newest(
            functools.partial(_Timeline, repository)
        )
        self._refresh_time = time.monotonic()

    def open(self, path: str, flags: int) -> int:
        self._check_later_permissions(path, stat.S_IXOTH if flags & _EXECUTE_FLAG else stat.S_IROTH)
        return super().open(path, flags)

    def opendir(self, path: str) -> int:
        self._check_later_permissions(path, stat.S_IROTH)
        return super().opendir(path)

    def readlink(self, path: str) -> str:
        self._check_later_permissions(path, None)
        return super().readlink(path)

    def listxattr(self, path: str) -> list[str]:
        self._check_later_permissions(path, None)
        return super().listxattr(path)

    def getxattr(self, path: str, name: str, position: int = 0) -> bytes:
        if name.startswith("user."):  # The kernel reads ACLs and labels for its own checks.
            self._check_later_permissions(path, stat.S_IROTH)
        return super().getxattr(path, name, position)

    @translate_errors()
    def _check_later_permissions(self, path: str, bit: int | None) -> None:
        """The kernel has checked the permissions that the point has."""
        uid, gid, pid = mfusepy.fuse_get_context()
        can_read_repository = uid in (0, os.geteuid())
        if can_read_repository or path in ("/", f"/{LATEST_NAME}"):
            return
        caller = identify_caller(uid, gid, pid)

        def is_permitted(tree: PointTree, point_path: str) -> bool:
            paths = [*reversed(PurePosixPath(point_path).parents), point_path]
            entries = [self._cache.resolve_path(tree, str(prefix)) for prefix in paths]
            inodes = [entry.get_inode() for entry in entries if entry]
            arguments = tree.point.epoch, os.fsencode(point_path), inodes, caller, bit
            timeline = self._timeline
            try:
                return timeline.later_permissions.permits_access(*arguments)
            except LOSS_ERRORS:
                if self._get_timeline(max_age_seconds=0) is not timeline:  # It can be collected.
                    raise
            return timeline.query_salvaged_permissions(
                lambda permissions: permissions.permits_access(*arguments)
            )

        if not self._query_point(path, is_permitted):
            raise OSError(errno.EACCES, path)

    def _get_timeline(self, max_age_seconds: float = _REFRESH_SECONDS) -> _Timeline:
        def update_timeline(manifest: Manifest) -> None:
            if _get_version(manifest) != self._timeline.version:
                self._timeline = _Timeline(self._repository, manifest)

        with self._lock:
            if time.monotonic() - self._refresh_time >= max_age_seconds:
                self._repository.chain.apply_to_newest(update_timeline)
                self._refresh_time = time.monotonic()
            return self._timeline

    def _query_point(self, path: str, query: Callable[[PointTree, str], T]) -> T:
        name, _, point_path = path[1:].partition("/")
        timeline = self._get_timeline()
        for attempt_count in itertools.count(1):
            if (point_id := timeline.point_ids.get(name)) is None:
                break
            try:
                return query(timeline.open_tree(point_id), f"/{point_path}")
            except LOSS_ERRORS:
                failed, timeline = timeline, self._get_timeline(max_age_seconds=0)
            if timeline is failed or attempt_count == _MAX_ATTEMPT_COUNT:  # Lost, not collected.
                tree = failed.open_salvaging_tree(point_id)
                return tree.run_query(lambda current: query(current, f"/{point_path}"))
        raise OSError(errno.ENOENT, path)

    def _get_inode_number(self, path: str, fid: int) -> int:
        """Versions of a file need distinct numbers, or `diff` and `cp -a` take them for links."""
        point_id = self._timeline.point_ids.get(path[1:].partition("/")[0], 0)
        return (fid + point_id * _INODE_NUMBER_MULTIPLIER) % (1 << 64)

    def _resolve_path(self, path: str) -> Entry:
        if path == "/":
            return self._create_entry("", 1, stat.S_IFDIR | 0o555, None)
        if path == f"/{LATEST_NAME}" and (point_ids := self._get_timeline().point_ids):
            target = next(reversed(point_ids)).encode()
            return self._create_entry(LATEST_NAME, 2, stat.S_IFLNK | 0o777, target)
        return super()._resolve_path(path)

    def _list_children(self, path: str) -> Iterator[Entry]:
        if path != "/":
            yield from super()._list_children(path)
        elif names := self._get_timeline().point_ids:
            yield from (self._create_entry(name, ROOT_FID, stat.S_IFDIR, None) for name in names)
            yield self._resolve_path(f"/{LATEST_NAME}")

    def _create_entry(self, name: str, fid: int, mode: int, symlink_target: bytes | None) -> Entry:
        time_ns = self._get_timeline().time_ns
        inode = Inode(
            fid=fid,
            mode=mode,
            uid=0,
            gid=0,
            link_count=1,
            size=len(symlink_target or b""),
            device=0,
            atime_ns=time_ns,
            mtime_ns=time_ns,
            ctime_ns=time_ns,
            data_version=0,
            symlink_target=symlink_target,
            xattrs=None,
        )
        return Entry(name.encode(), fid, inode, None)
