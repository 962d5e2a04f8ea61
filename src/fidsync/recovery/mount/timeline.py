"""A file system with one directory for each retained recovery point.

It runs for months, so it pins no manifest. A read that garbage collection overtakes is repeated
on the newest one.
"""

import asyncio
import contextlib
import datetime
import errno
import functools
import itertools
import os
import stat
import threading
import time
import weakref
from collections.abc import Callable

from blake3 import blake3
from pyfuse3 import FUSEError, RequestContext

from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.mount.filesystem import IMMUTABLE_TIMEOUT_SECONDS, FileSystem
from fidsync.recovery.mount.nodes import ROOT_NUMBER, Node
from fidsync.recovery.mount.queries import MountedPoint, T
from fidsync.recovery.mount.revocation import LaterPermissions, identify_caller
from fidsync.recovery.points.point import Entry, Omission, PointTree
from fidsync.recovery.points.salvage import SalvagingTree, call_despite_losses
from fidsync.recovery.points.times import format_time
from fidsync.recovery.points.tree import Inode
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.tables import INODES
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS

LATEST_NAME = b"latest"
YESTERDAY_NAME = b"yesterday"
DAILY_NAME = b"daily"

_REFRESH_SECONDS = 1
_MAX_ATTEMPT_COUNT = 3
_CACHED_TREE_COUNT = 64
_CACHED_POINT_COUNT = 100_000
_NUMBER_BYTES = 8
_NUMBER_COUNT = 1 << 8 * _NUMBER_BYTES
_DAILY_NUMBER = 2


@functools.lru_cache(_CACHED_POINT_COUNT)
def _format_name(time_ns: int) -> bytes:
    return format_time(time_ns).encode()


@functools.lru_cache(_CACHED_POINT_COUNT)
def _hash_to_number(*values: int | bytes) -> int:
    return int.from_bytes(blake3(repr(values).encode()).digest(_NUMBER_BYTES))


def _get_point_key(point: Point) -> tuple[int, int]:
    """A repository that is replaced or rolled back can reuse an ID."""
    return point.point_id, point.first_cut_time_ns


def _get_version(manifest: Manifest) -> tuple[str, int, int]:
    """A repository that is replaced or rolled back can reuse a sequence number."""
    return manifest.repository_id, manifest.sequence, manifest.clock_ns


class _Timeline:
    """The recovery points of one manifest, by directory name."""

    def __init__(self, repository: Repository, manifest: Manifest) -> None:
        self.version = _get_version(manifest)
        self.points: dict[bytes, Point] = {}
        self.daily_names: dict[bytes, bytes] = {}  # Of the last point of each local date.
        self.time_ns = 0
        for point in (points := repository.catalog.list_points(manifest, omits_fid_sets=True)):
            if point.is_complete:
                self.time_ns = point.first_cut_time_ns
                self.points[name := _format_name(self.time_ns)] = point
                self.daily_names[name.partition(b"T")[0]] = name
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

    def has_point(self, point: Point) -> bool:
        found = self.points.get(_format_name(point.first_cut_time_ns))
        return found is not None and found.point_id == point.point_id

    def find_max_fid(self) -> int:
        runs = self._repository.catalog.list_runs(self._manifest)
        return max((run.last_fid for run in runs if run.table == INODES.name), default=0)

    def query_salvaged_permissions(self, query: Callable[[LaterPermissions], bool]) -> bool:
        def run_attempt(manifest: Manifest) -> bool:
            open_view = functools.partial(self._repository.open_view, manifest)
            return query(LaterPermissions(self._points, open_view))

        return call_despite_losses(self._repository.catalog, self._manifest, run_attempt)


class TimelineFileSystem(FileSystem):
    name = "fidsync-points"

    def __init__(self, repository: Repository, on_mounted: Callable[[], None]) -> None:
        self._repository = repository
        self._lock = threading.Lock()
        _, self._timeline = repository.chain.apply_to_newest(
            functools.partial(_Timeline, repository)
        )
        self._refresh_time = time.monotonic()
        self._points = weakref.WeakValueDictionary[tuple[int, int], MountedPoint]()
        root = Node(ROOT_NUMBER, None, self._create_entry(b"", ROOT_NUMBER, None))
        super().__init__(repository.store, root, on_mounted)

    def _get_number(self, point: MountedPoint, fid: int) -> int:
        """Versions of a file need distinct numbers, or `diff` and `cp -a` take them for links."""
        return (fid + _hash_to_number(*_get_point_key(point.point))) % _NUMBER_COUNT

    def _get_timeout(self, node: Node) -> float:
        is_in_point = node.point and node.entry.fid != ROOT_FID
        return IMMUTABLE_TIMEOUT_SECONDS if is_in_point else _REFRESH_SECONDS

    async def _find_node(self, number: int) -> Node:
        timeline = await self._refresh_timeline()
        daily = self._create_added_node(self._root, DAILY_NAME, None)
        for node in self._list_added_nodes(self._root) + self._list_added_nodes(daily):
            if node.number == number:
                return node
        max_fid = await asyncio.to_thread(timeline.find_max_fid)
        for name, point in timeline.points.items():
            fid = (number - _hash_to_number(*_get_point_key(point))) % _NUMBER_COUNT
            root = await self._lookup_child(self._root, name) if fid <= max_fid else None
            if root and (found := await self._find_descendant(root, fid)):
                return found
        raise FUSEError(errno.ESTALE)

    async def _refresh_node(self, node: Node) -> Node:
        if not node.point and node.number in (ROOT_NUMBER, _DAILY_NUMBER):
            await self._refresh_timeline()  # An NFS client lists it again after a change of time.
            node.entry = self._create_entry(node.entry.name, node.number, None)
        return node

    async def _lookup_child(self, parent: Node, name: bytes) -> Node | None:
        if parent.point:
            return await super()._lookup_child(parent, name)
        timeline = await self._refresh_timeline()
        if parent is self._root and (point := timeline.points.get(name)):
            node = self._create_point_node(name, point)
            known = self._nodes.get(node.number, node)
            if known.point is node.point and known.entry.inode and not known.entry.omission:
                return known
            node.entry = await node.get_point().submit_query(lambda tree: tree.resolve_path(b"/"))
            return node
        return next((n for n in self._list_added_nodes(parent) if n.entry.name == name), None)

    async def _list_added_directory(self, node: Node) -> list[Node]:
        """The attributes of a point's root cost a query, so a listing omits them."""
        timeline = await self._refresh_timeline()
        points = timeline.points.items() if node is self._root else ()
        return [*itertools.starmap(self._create_point_node, points), *self._list_added_nodes(node)]

    async def _check_access(self, node: Node, bit: int | None, context: RequestContext) -> None:
        if not node.point:
            return
        point = node.point.point
        if not (await self._refresh_timeline()).has_point(point):
            raise FUSEError(errno.ENOENT)
        if context.uid in (0, os.geteuid()):  # It can read the repository.
            return
        paths = list(node.iterate_paths())

        def is_permitted(permissions: LaterPermissions) -> bool:
            caller = identify_caller(context.uid, context.gid, context.pid)
            return permissions.permits_any_path(point.epoch, paths, caller, bit)

        if not await asyncio.to_thread(self._query_permissions, is_permitted):
            raise FUSEError(errno.EACCES)

    def _query_permissions(self, query: Callable[[LaterPermissions], bool]) -> bool:
        timeline = self._timeline
        for _ in range(_MAX_ATTEMPT_COUNT):
            with contextlib.suppress(*LOSS_ERRORS):
                return query(timeline.later_permissions)
            failed, timeline = timeline, self._get_timeline(max_age_seconds=0)
            if timeline is failed:  # Lost, not collected.
                break
        return timeline.query_salvaged_permissions(query)

    async def _refresh_timeline(self) -> _Timeline:
        if time.monotonic() - self._refresh_time < _REFRESH_SECONDS:
            return self._timeline
        return await asyncio.to_thread(self._get_timeline)

    def _get_timeline(self, max_age_seconds: float = _REFRESH_SECONDS) -> _Timeline:
        def update_timeline(manifest: Manifest) -> None:
            if _get_version(manifest) != self._timeline.version:
                self._timeline = _Timeline(self._repository, manifest)

        with self._lock:
            if time.monotonic() - self._refresh_time >= max_age_seconds:
                self._repository.chain.apply_to_newest(update_timeline)
                self._refresh_time = time.monotonic()
            return self._timeline

    def _query_point(self, point: Point, query: Callable[[PointTree], T]) -> T:
        timeline = self._get_timeline()
        for attempt_count in itertools.count(1):
            if not timeline.has_point(point):
                break
            try:
                return query(timeline.open_tree(point.point_id))
            except LOSS_ERRORS:
                failed, timeline = timeline, self._get_timeline(max_age_seconds=0)
            if timeline is failed or attempt_count == _MAX_ATTEMPT_COUNT:  # Lost, not collected.
                return failed.open_salvaging_tree(point.point_id).run_query(query)
        raise FUSEError(errno.ENOENT)

    def _create_point_node(self, name: bytes, point: Point) -> Node:
        mounted = self._points.setdefault(
            _get_point_key(point), MountedPoint(point, functools.partial(self._query_point, point))
        )
        entry = Entry(name, ROOT_FID, None, Omission.PENDING)
        links = {(ROOT_NUMBER, name): self._root}
        return Node(self._get_number(mounted, ROOT_FID), mounted, entry, links)

    def _list_added_nodes(self, parent: Node) -> list[Node]:
        """Return the children of the root or of `daily`, except for the points."""
        timeline = self._timeline
        targets: dict[bytes, bytes | None] = {}
        if parent is not self._root:
            targets |= {date: b"../" + name for date, name in timeline.daily_names.items()}
        elif timeline.points:
            targets = {DAILY_NAME: None, LATEST_NAME: next(reversed(timeline.points))}
            yesterday = datetime.date.today() - datetime.timedelta(days=1)
            if name := timeline.daily_names.get(yesterday.isoformat().encode()):
                targets[YESTERDAY_NAME] = name
        return [self._create_added_node(parent, *item) for item in targets.items()]

    def _create_added_node(self, parent: Node, name: bytes, target: bytes | None) -> Node:
        """A symlink with another target is another inode."""
        number = _hash_to_number(name, target) if target else _DAILY_NUMBER
        entry = self._create_entry(name, number, target)
        return Node(number, None, entry, {(parent.number, name): parent})

    def _create_entry(self, name: bytes, number: int, symlink_target: bytes | None) -> Entry:
        time_ns = self._timeline.time_ns
        inode = Inode(
            fid=number,
            mode=stat.S_IFLNK | 0o777 if symlink_target else stat.S_IFDIR | 0o555,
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
        return Entry(name, number, inode, None)
