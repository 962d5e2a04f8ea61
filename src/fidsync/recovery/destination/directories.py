"""Opening the directories of a destination by FID.

Every operation on the destination uses a descriptor from here and a single path component, and
none follows a symlink. So depth is not limited by PATH_MAX, and nothing outside is reachable.
"""

import errno
import os
import stat
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial

from fidsync.recovery.destination.index import DestinationIndex, Disposal, Origin
from fidsync.recovery.destination.properties import (
    call_despite_flags,
    count_targets,
    create_directory,
    get_short_path,
)
from fidsync.recovery.points.tree import Link
from fidsync.source.lustre.properties import (
    Properties,
)

DIRECTORY_FLAGS = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW
_MAX_DESCRIPTOR_COUNT = 256  # A merge has two caches, and RLIMIT_NOFILE is usually 1024.


@contextmanager
def closing_descriptor(descriptor: int) -> Iterator[int]:
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def make_writable(target: int | str) -> None:
    if os.geteuid() != 0 and not (mode := os.stat(target).st_mode) & stat.S_IWUSR:
        os.chmod(target, stat.S_IMODE(mode) | stat.S_IWUSR)


def read_mount_key(descriptor: int) -> tuple[int, list[str]]:
    """Return a value that differs between directories if a link between them gives EXDEV."""
    with open(f"/proc/self/fdinfo/{descriptor}") as lines:  # A bind mount keeps the device number.
        return os.fstat(descriptor).st_dev, [line for line in lines if line.startswith("mnt_id:")]


def is_writable_mount(parent: int, name: bytes, outer_key: tuple[int, list[str]]) -> bool:
    """Return whether a directory is writable, and in another mount than that of `outer_key`."""
    with closing_descriptor(os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=parent)) as handle:
        is_mountpoint = read_mount_key(handle) != outer_key
    return is_mountpoint and os.access(name, os.W_OK, dir_fd=parent, effective_ids=True)


def get_staged_name(fid: int) -> str:
    return f"{fid:x}"


def move_entry(old_parent: int, old_name: str | bytes, parent: int, name: str | bytes) -> None:
    """The update's last steps reset the flags that this has to clear."""
    rename = partial(os.rename, old_name, name, src_dir_fd=old_parent, dst_dir_fd=parent)
    call_despite_flags(
        rename, [old_parent, get_short_path(old_parent, os.fsencode(old_name)), parent]
    )


def remove_entry(parent: int, name: bytes) -> None:
    call_despite_flags(
        partial(os.unlink, name, dir_fd=parent), [parent, get_short_path(parent, name)]
    )


class DirectoryCache:
    """A returned descriptor is cached, and valid until the next call."""

    def __init__(self, find_link: Callable[[int], Link], root_fid: int, root: int) -> None:
        self._get_link = find_link
        self._root_fid = self._last_fid = root_fid
        self._root = root
        self._descriptors: OrderedDict[int, int] = OrderedDict()

    def open_directory(self, fid: int) -> int:
        self._last_fid = fid
        chain = []
        while fid != self._root_fid and fid not in self._descriptors:
            parent_fid, name = self._get_link(fid)
            chain.append((fid, name))
            fid = parent_fid
        descriptor = self._root
        if fid != self._root_fid:
            self._descriptors.move_to_end(fid)
            descriptor = self._descriptors[fid]
        for fid, name in reversed(chain):
            descriptor = self._descriptors[fid] = self._open_child(descriptor, name, fid)
            if len(self._descriptors) > _MAX_DESCRIPTOR_COUNT:
                os.close(self._descriptors.popitem(last=False)[1])
        return descriptor

    def open_writable(self, fid: int) -> int:
        """Open a directory to modify or move it. The update's last step resets its mode."""
        descriptor = self.open_directory(fid)
        make_writable(descriptor)
        return descriptor

    def get_last_path(self) -> bytes:
        """Return the relative path of the directory that was requested last."""
        names, fid = [], self._last_fid
        while fid != self._root_fid:
            fid, name = self._get_link(fid)
            names.append(name)
        return b"/".join(reversed(names))

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _open_child(self, parent: int, name: bytes, fid: int) -> int:
        return os.open(name, DIRECTORY_FLAGS, dir_fd=parent)


def remove_tree(parent: int, name: bytes, *, clears_flags: bool = False) -> None:
    """Remove an entry of any type and depth. A mountpoint below it is an error."""
    links = [Link(0, b""), Link(0, name)]  # Their indexes serve as FIDs.
    stack = [1]

    def remove_leaf(directory: int, name: bytes) -> bool:
        targets: list[int | bytes] = (
            [directory, get_short_path(directory, name)] if clears_flags else []
        )
        return call_despite_flags(partial(_remove_leaf, directory, name), targets)

    with closing(DirectoryCache(links.__getitem__, 0, parent)) as directories:
        while stack:
            link = links[stack[-1]]
            if remove_leaf(directories.open_directory(link.parent_fid), link.name):
                stack.pop()
                continue
            directory = directories.open_writable(key := stack[-1])
            for child_name in map(os.fsencode, os.listdir(directory)):
                if not remove_leaf(directory, child_name):
                    stack.append(len(links))
                    links.append(Link(key, child_name))


def _remove_leaf(parent: int, name: bytes) -> bool:
    """Return False for a directory that is not empty."""
    try:
        is_directory = stat.S_ISDIR(os.lstat(name, dir_fd=parent).st_mode)
        (os.rmdir if is_directory else os.unlink)(name, dir_fd=parent)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTEMPTY, errno.EEXIST):
            raise
        return error.errno == errno.ENOENT
    return True


class Directories(DirectoryCache):
    """The tree before an update."""

    def __init__(
        self, index: DestinationIndex, root_fid: int, root: int, staging: int = -1
    ) -> None:
        super().__init__(self._find_link, root_fid, root)
        self._index = index
        self.staging = staging
        self.read_properties: Callable[[int], Properties | None] = lambda _fid: None

    def _find_link(self, fid: int) -> Link:
        return (self._index.list_links("removed", fid) or self._index.list_links("target", fid))[0]


class BaseDirectories(Directories):
    """The base tree, while workers move its removed directories to the staging directory."""

    def _open_child(self, parent: int, name: bytes, fid: int) -> int:
        # Directories only move from the first location to the second, so this order cannot miss.
        try:
            return os.open(name, DIRECTORY_FLAGS, dir_fd=parent)
        except FileNotFoundError:
            return os.open(get_staged_name(fid), DIRECTORY_FLAGS, dir_fd=self.staging)


class TargetDirectories(Directories):
    """The target tree. Opening a directory first attaches it, and its ancestors before it.

    A directory therefore moves only below a parent that is in its final location, which cannot
    form a cycle, and workers need no coordination.
    """

    def discard_unattached(self, fid: int) -> bool:
        """Leave a moved directory in the staging directory, unless it has reached its new name."""
        query = (
            f"SELECT parent_fid, name FROM removed WHERE disposal = {Disposal.RENAME} AND fid = ?"
        )
        for parent_fid, name in self._index.connection.execute(query, [fid]).fetchall():
            parent = self.open_writable(parent_fid)
            if os.access(name, os.F_OK, dir_fd=parent, effective_ids=True):
                move_entry(parent, name, self.staging, get_staged_name(fid))
        return os.access(get_staged_name(fid), os.F_OK, dir_fd=self.staging, effective_ids=True)

    def _find_link(self, fid: int) -> Link:
        return self._index.list_links("target", fid)[0]

    def _open_child(self, parent: int, name: bytes, fid: int) -> int:
        with suppress(FileNotFoundError):
            return os.open(name, DIRECTORY_FLAGS, dir_fd=parent)
        # Attaching may open other directories, and evict `parent` from the cache.
        with closing_descriptor(os.dup(parent)) as parent:
            with suppress(FileExistsError, FileNotFoundError):  # Another worker attached it.
                self._attach_directory(parent, name, fid)
            return os.open(name, DIRECTORY_FLAGS, dir_fd=parent)

    def _attach_directory(self, parent: int, name: bytes, fid: int) -> None:
        query = """
            SELECT origin, disposal, removed.parent_fid, removed.name
            FROM pending LEFT JOIN removed USING (fid) WHERE fid = ?
        """
        row = self._index.connection.execute(query, [fid]).fetchone()
        if row is None:
            return
        origin, disposal, old_parent_fid, old_name = row
        make_writable(parent)
        if origin == Origin.ABSENT:
            properties = self.read_properties(fid) if count_targets(parent) else None
            create_directory(parent, name, 0o700, properties)
        elif disposal == Disposal.STAGE:
            move_entry(self.staging, get_staged_name(fid), parent, name)
        elif disposal == Disposal.RENAME:
            old_parent = self.open_writable(old_parent_fid)
            with closing_descriptor(os.open(old_name, DIRECTORY_FLAGS, dir_fd=old_parent)) as moved:
                make_writable(moved)
            move_entry(old_parent, old_name, parent, name)
