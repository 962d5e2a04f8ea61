"""Points as a read-only file system on FUSE's inode-based interface.

All state belongs to the event loop's thread. Inode numbers are the same in every mount of a point,
and `lookup` accepts `.` and `..`, so that the kernel can export the mount.
"""

import abc
import dataclasses
import errno
import functools
import itertools
import logging
import os
import re
import stat
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, ParamSpec, TypeVar

import cachetools
import polars as pl
import pyfuse3
from pyfuse3 import EntryAttributes, FileInfo, FUSEError, ReaddirToken, RequestContext
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.recovery.access import ACCESS_ACL, DEFAULT_ACL, limit_mode_without_acls
from fidsync.recovery.mount.data import TRACKED_PROCESS_COUNT, DataCache, FileGroup, OpenFile
from fidsync.recovery.mount.directories import DirectoryCache, Page
from fidsync.recovery.mount.nodes import ROOT_NUMBER, Node, swap_root_number
from fidsync.recovery.mount.queries import MountedPoint
from fidsync.recovery.points.point import Entry, Omission, OmittedError, PointTree
from fidsync.recovery.points.salvage import SalvagingTree
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store
from fidsync.text import escape_text

IMMUTABLE_TIMEOUT_SECONDS = 86_400  # For which the kernel caches what belongs to a point.

_SECTOR_BYTES = 512
_IO_BYTES = 128 << 10
_MAX_NAME_BYTES = 255
_DOT_NAMES = (b".", b"..")
_EXECUTE_FLAG = 0o40  # `__FMODE_EXEC`. The kernel sets it for `execve`, and `open` cannot.
_MIN_ACL_KERNEL_VERSION = [4, 9]  # pyfuse3 does not report whether the kernel accepts the option.

logger = logging.getLogger(__name__)

P = ParamSpec("P")
T = TypeVar("T")


def translate_errors(
    handler: Callable[P, Coroutine[Any, Any, T]],
) -> Callable[P, Coroutine[Any, Any, T]]:
    """Pending or damaged content must read as an I/O error, never as absent or as zeros.

    pyfuse3 would leave the request unanswered after any exception but its own.
    """

    @functools.wraps(handler)
    async def handle_request(*arguments: P.args, **options: P.kwargs) -> T:
        try:
            return await handler(*arguments, **options)
        except FUSEError:
            raise
        except (Exception, pl.exceptions.PanicException) as error:
            logger.error(
                "cannot read the recovery point",
                extra={"error": str(error)},
                exc_info=not isinstance(error, FidsyncError | OSError),
            )
            raise FUSEError(errno.EIO) from error

    return handle_request


@dataclasses.dataclass(slots=True)
class _OpenDirectory:
    node: Node
    children: list[Node] | None  # Of a directory outside the points, when it was opened.
    # The last page that was read. Damage can shift the indexes of one that is read again.
    page: Page | None = None
    first_index: int = 0


class FileSystem(pyfuse3.Operations, abc.ABC):
    """The public method names and signatures are those of pyfuse3."""

    enable_acl = True
    name: str  # In the mount table.

    def __init__(self, store: Store, root: Node, on_mounted: Callable[[], None]) -> None:
        super().__init__()
        self._on_mounted = on_mounted
        kernel_version = list(map(int, re.findall("[0-9]+", os.uname().release)))
        self._enforces_acls = kernel_version >= _MIN_ACL_KERNEL_VERSION
        self._directories = DirectoryCache()
        self._data = DataCache(store)
        self._root, root.lookup_count = root, 1
        self._nodes = {ROOT_NUMBER: root}
        self._open_files: dict[int, OpenFile] = {}
        self._open_directories: dict[int, _OpenDirectory] = {}
        self._listing_pids = cachetools.FIFOCache[int, None](TRACKED_PROCESS_COUNT)
        self._handles = itertools.count(1)

    def init(self) -> None:
        self._on_mounted()

    async def statfs(self, ctx: RequestContext) -> pyfuse3.StatvfsData:
        result = pyfuse3.StatvfsData()
        result.f_bsize = result.f_frsize = _SECTOR_BYTES
        result.f_namemax = _MAX_NAME_BYTES
        result.f_files = self._root.point.point.entry_count + 1 if self._root.point else 0
        return result

    @translate_errors
    async def lookup(self, parent_inode: int, name: bytes, ctx: RequestContext) -> EntryAttributes:
        # A file handle can name an inode that the kernel has forgotten, or of an earlier mount.
        parent = self._nodes.get(parent_inode) or await self._find_node(parent_inode)
        if name in _DOT_NAMES:
            node: Node | None = _resolve_dot(parent, name)
        else:
            node = await self._lookup_child(parent, name)
        if node is None:
            absence = EntryAttributes()  # Its inode number is 0.
            absence.entry_timeout = IMMUTABLE_TIMEOUT_SECONDS if parent.point else 0
            return absence
        attributes = self._get_attributes(node)
        self._retain_node(node)
        return attributes

    async def forget(self, inode_list: Sequence[tuple[int, int]]) -> None:
        for number, count in inode_list:
            if (node := self._nodes.get(number)) and node is not self._root:
                node.lookup_count -= count
                if node.lookup_count <= 0:
                    del self._nodes[number]

    @translate_errors
    async def getattr(self, inode: int, ctx: RequestContext) -> EntryAttributes:
        return self._get_attributes(await self._refresh_node(self._nodes[inode]))

    @translate_errors
    async def readlink(self, inode: int, ctx: RequestContext) -> bytes:
        await self._check_access(node := await self._refresh_node(self._nodes[inode]), None, ctx)
        return node.entry.get_inode().symlink_target or b""

    @translate_errors
    async def listxattr(self, inode: int, ctx: RequestContext) -> list[bytes]:
        await self._check_access(node := self._nodes[inode], None, ctx)
        return list(node.entry.get_inode().decode_xattrs())

    @translate_errors
    async def getxattr(self, inode: int, name: bytes, ctx: RequestContext) -> bytes:
        node = self._nodes[inode]
        if name.startswith(b"user."):  # The kernel reads ACLs and labels for its own checks.
            await self._check_access(node, stat.S_IROTH, ctx)
        if (value := node.entry.get_inode().decode_xattrs().get(name)) is None:
            raise FUSEError(errno.ENODATA)
        return value

    @translate_errors
    async def opendir(self, inode: int, ctx: RequestContext) -> int:
        await self._check_access(node := self._nodes[inode], stat.S_IROTH, ctx)
        children = None if node.point else await self._list_added_directory(node)
        if node.point:
            self._read_ahead(node, ctx.pid)
        self._open_directories[handle := next(self._handles)] = _OpenDirectory(node, children)
        return handle

    @translate_errors
    async def readdir(self, fh: int, start_id: int, token: ReaddirToken) -> None:
        """The offset of an entry is its index, so it is valid in any handle and any mount."""
        directory = self._open_directories[fh]
        if start_id < len(_DOT_NAMES):
            for offset, name in enumerate(_DOT_NAMES[start_id:], start_id + 1):
                attributes = EntryAttributes()  # The kernel uses only the number and the type.
                attributes.st_ino = _resolve_dot(directory.node, name).number
                attributes.st_mode = stat.S_IFDIR
                pyfuse3.readdir_reply(token, name, attributes, offset)
            return
        index = start_id - len(_DOT_NAMES)
        if directory.children is None:
            page, index = await self._seek_directory(directory, index)
            entries = map(page.entries.__getitem__, range(index, len(page.entries)))
            nodes = (self._create_child(directory.node, e, page.groups.get(e.fid)) for e in entries)
        else:
            nodes = (node for node in directory.children[index:])
        for offset, node in enumerate(nodes, start_id + 1):
            try:
                attributes = self._get_attributes(node)
            except FidsyncError:
                attributes = _create_invalid_attributes(node)
                node = Node(node.number, node.point, node.entry._replace(inode=None))
            if not pyfuse3.readdir_reply(token, node.entry.name, attributes, offset):
                return
            self._retain_node(node)

    async def releasedir(self, fh: int) -> None:
        del self._open_directories[fh]

    @translate_errors
    async def open(self, inode: int, flags: int, ctx: RequestContext) -> FileInfo:
        node = self._nodes[inode]
        await self._check_access(node, stat.S_IXOTH if flags & _EXECUTE_FLAG else stat.S_IROTH, ctx)
        file = OpenFile(node.get_point(), (entry := node.entry).get_inode())
        if entry.omission or file.inode.is_excluded:  # The kernel reads no empty file.
            raise OmittedError(
                f"the data of {escape_text(entry.name)} is {entry.omission or 'excluded'}"
            )
        if node.group and self._expects_read(flags):
            await self._data.prefetch_group(file, node.group, ctx.pid)
        self._open_files[handle := next(self._handles)] = file
        return FileInfo(handle)

    @translate_errors
    async def read(self, fh: int, off: int, size: int) -> Any:  # pyfuse3 accepts any buffer.
        return await self._data.read_data(self._open_files[fh], off, size)

    async def release(self, fh: int) -> None:
        self._data.release_file(self._open_files.pop(fh))

    @abc.abstractmethod
    def _get_number(self, point: MountedPoint, fid: int) -> int: ...

    @abc.abstractmethod
    async def _find_node(self, number: int) -> Node:
        """Invert `_get_number`, or raise `ESTALE`."""

    async def _check_access(self, node: Node, bit: int | None, context: RequestContext) -> None:
        """The kernel has checked the permissions that the point has."""

    async def _refresh_node(self, node: Node) -> Node:
        return node

    async def _list_added_directory(self, node: Node) -> list[Node]:
        raise NotImplementedError

    def _expects_read(self, open_flags: int) -> bool:
        return True

    def _get_timeout(self, node: Node) -> float:
        return IMMUTABLE_TIMEOUT_SECONDS

    async def _lookup_child(self, parent: Node, name: bytes) -> Node | None:
        entry, group = await self._directories.lookup_entry(parent.get_point(), parent.entry, name)
        return self._create_child(parent, entry, group) if entry else None

    async def _find_descendant(self, root: Node, fid: int) -> Node | None:
        """Follow the links of `fid` up to a known directory, and then their names down again."""
        point = root.get_point()
        stack: list[tuple[int, list[bytes]]] = [(fid, [])]
        visited_fids = {fid}
        while stack:
            ancestor_fid, names = stack.pop()
            node = self._nodes.get(self._get_number(point, ancestor_fid))
            if node := root if ancestor_fid == ROOT_FID else node:
                for name in names:
                    node = await self._lookup_child(node, name) if node else None
                if node and node.point is point and node.entry.fid == fid:
                    return node
                continue
            links = await point.submit_query(functools.partial(_read_links, fid=ancestor_fid))
            for parent_fid, name in links:
                if parent_fid not in visited_fids:
                    stack.append((parent_fid, [name, *names]))
            visited_fids.update(parent_fid for parent_fid, _ in links)
        return None

    def _create_child(self, parent: Node, entry: Entry, group: FileGroup | None) -> Node:
        number = self._get_number(point := parent.get_point(), entry.fid)
        # A link from a directory to its ancestor would make the tree infinite.
        if entry.inode and stat.S_ISDIR(entry.inode.mode) and parent.has_ancestor(number):
            entry = entry._replace(inode=None, omission=Omission.SECOND_LINK)
        return Node(number, point, entry, {(parent.number, entry.name): parent}, group)

    def _retain_node(self, node: Node) -> None:
        """Count a reply that has given `node` to the kernel."""
        known = self._nodes.setdefault(node.number, node)
        known.lookup_count += 1
        if known is not node and node.entry.inode:
            known.entry, known.group = node.entry, node.group
            known.links |= node.links

    def _get_attributes(self, node: Node) -> EntryAttributes:
        inode, result = node.entry.get_inode(), EntryAttributes()
        known = self._nodes.get(node.number, node)
        if known.point is not node.point or known.entry.fid != inode.fid:
            raise CorruptDataError(f"two files have the inode number {node.number}")
        result.st_ino = node.number
        result.st_mode = inode.mode
        if inode.xattrs:
            unenforced = inode.decode_xattrs()
            unenforced.pop(DEFAULT_ACL, None)  # It applies only to new files.
            if self._enforces_acls:
                unenforced.pop(ACCESS_ACL, None)
            result.st_mode = limit_mode_without_acls(inode.mode, unenforced)
        result.st_nlink = inode.link_count or 1  # 0 would mean that it is deleted.
        result.st_uid = inode.uid
        result.st_gid = inode.gid
        result.st_rdev = inode.device
        result.st_size = inode.size
        result.st_blocks = -(-inode.size // _SECTOR_BYTES)
        result.st_blksize = _IO_BYTES
        result.st_atime_ns = inode.atime_ns
        result.st_mtime_ns = inode.mtime_ns
        result.st_ctime_ns = inode.ctime_ns
        result.entry_timeout = result.attr_timeout = self._get_timeout(node)
        return result

    async def _seek_directory(self, directory: _OpenDirectory, index: int) -> tuple[Page, int]:
        """Return the page with entry `index`, or else the last page, and the index within it."""
        node, page, first_index = directory.node, directory.page, directory.first_index
        point, fid = node.get_point(), node.entry.fid
        if page is None or index < first_index:
            first_index, name = max(start for start in node.page_starts if start[0] <= index)
            page = await self._directories.read_page(point, fid, name)
        while page.next_name is not None and index >= first_index + len(page.entries):
            first_index += len(page.entries)
            if page.next_name > node.page_starts[-1][1]:
                node.page_starts += ((first_index, page.next_name),)
            page = await self._directories.read_page(point, fid, page.next_name)
        directory.page, directory.first_index = page, first_index
        if page.next_name is not None:
            self._directories.prefetch_page(point, fid, page.next_name)
        if page.is_damaged and index >= first_index + len(page.entries):
            name = node.entry.name or b"/"
            raise OmittedError(f"the listing of {escape_text(name)} is {Omission.DAMAGED}")
        return page, index - first_index

    def _read_ahead(self, node: Node, pid: int) -> None:
        """A second listing by one process, or within one parent, indicates a traversal."""
        has_listed, self._listing_pids[pid] = pid in self._listing_pids, None
        point, keys = node.get_point(), list[tuple[int, bytes, bytes]]()
        for parent in node.links.values():
            parent.listed_child_count += 1
        if self._directories.is_listed(point, node.entry.fid):
            return
        while node.links:
            (_, name), node = next(iter(node.links.items()))
            if not node.point or not (node.listed_child_count > 1 or (has_listed and not keys)):
                break
            start = max(start for _, start in node.page_starts if start <= name)
            keys.append((node.entry.fid, start, name))
        self._directories.prefetch_relatives(point, keys)


class PointFileSystem(FileSystem):
    """One point of a pinned manifest."""

    def __init__(self, repository: Repository, view: View, on_mounted: Callable[[], None]) -> None:
        point = MountedPoint(view.point, SalvagingTree(repository, view).run_query)
        root = point.run_query(lambda tree: tree.resolve_path(b"/"))
        root.get_inode()
        super().__init__(repository.store, Node(ROOT_NUMBER, point, root), on_mounted)
        self.name = f"fidsync-point-{view.point_id}"

    def _get_number(self, point: MountedPoint, fid: int) -> int:
        return swap_root_number(fid)

    async def _find_node(self, number: int) -> Node:
        if node := await self._find_descendant(self._root, swap_root_number(number)):
            return node
        raise FUSEError(errno.ESTALE)


def _create_invalid_attributes(node: Node) -> EntryAttributes:
    """The kernel lists such an entry but does not cache it, so a `stat` needs a `lookup`."""
    result = EntryAttributes()
    result.st_ino, result.st_size = node.number, -1
    result.st_mode = stat.S_IFDIR if node.entry.fid == ROOT_FID else 0
    result.entry_timeout = result.attr_timeout = 0
    return result


def _resolve_dot(node: Node, name: bytes) -> Node:
    return next(reversed(node.links.values()), node) if name == b".." else node


def _read_links(tree: PointTree, fid: int) -> list[tuple[int, bytes]]:
    return read_links(tree.view, BitMap64([fid]))["parent_fid", "name"].rows()
