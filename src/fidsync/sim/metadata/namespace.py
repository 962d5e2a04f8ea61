"""One shard's inodes and directory entries.

Every shard that an operation involves receives the whole operation, and checks and applies the
parts that it owns. An entry belongs to the shard of its directory.

Operations that hold no conflicting locks must commute, times included: a snapshot and the live
tables can receive them in different orders, and no record would cover the difference.
"""

import errno
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import force_setattr, replace

from fidsync.sim.layout import get_shard_start_fid, is_directory
from fidsync.sim.metadata.attributes import check_creation, create_inode
from fidsync.sim.operations import (
    Create,
    Inode,
    Link,
    NamespaceOperation,
    Remove,
    Rename,
    create_os_error,
)
from fidsync.sim.tables import Groups, Rows

_MAX_NAME_BYTES = 255
_SLASH = ord("/")

Entry = tuple[int, bytes]  # Parent FID and name.


class NamespaceTables(NamedTuple):
    inodes: Rows[int, Inode]
    entries: Groups[bytes, int]
    other_links: Groups[Entry, bool]  # The links of a file besides the one in its inode.


class Namespace:
    """Works on the live tables or on a snapshot of them."""

    def __init__(
        self, shard_index: int, tables: NamespaceTables, release_inode: Callable[[int], None]
    ) -> None:
        """`release_inode` is called with the FID of each inode that loses its last link."""
        self.version = 0  # Of the inodes that change from now on.
        self.inodes, self.entries, self._other_links = tables
        self._release_inode = release_inode
        self._start_fid = get_shard_start_fid(shard_index)
        self._end_fid = get_shard_start_fid(shard_index + 1)

    def is_local(self, fid: int) -> bool:
        return self._start_fid <= fid < self._end_fid

    def get_inode(self, fid: int) -> Inode:
        inode = self.inodes.get(fid)
        if inode is None:
            raise create_os_error(errno.ENOENT)
        return inode

    def put_inode(self, fid: int, inode: Inode) -> None:
        """Store `inode`, which must be a new object, with the current version."""
        force_setattr(inode, "version", self.version)
        self.inodes.put(fid, inode)

    def get_linked_inode(self, fid: int) -> Inode | None:
        inode = self.inodes.get(fid)
        return inode if inode and inode.link_count else None

    def get_directory(self, fid: int) -> Inode:
        if not is_directory(fid):
            raise create_os_error(errno.ENOTDIR)
        return self.get_inode(fid)

    def find_entry(self, parent_fid: int, name: bytes) -> int:
        """Return the FID of the entry, or 0."""
        if fid := self.entries.get((parent_fid, name)):
            return fid
        parent = self.get_directory(parent_fid)
        if len(name) > _MAX_NAME_BYTES:
            raise create_os_error(errno.ENAMETOOLONG)
        if not name or _SLASH in name or 0 in name:
            raise create_os_error(errno.EINVAL)
        return parent_fid if name == b"." else parent.parent_fid if name == b".." else 0

    def iterate_links(self, fids: Iterable[int]) -> Iterator[tuple[int, bytes, int]]:
        """Yield the parent FID, the name and the FID of each link to `fids`."""
        get_inode = self.inodes.get
        for fid in fids:
            inode = get_inode(fid)
            if inode is not None and inode.link_count and inode.name:
                yield inode.parent_fid, inode.name, fid
                if inode.link_count > 1:
                    yield from ((*link, fid) for link in self._other_links.get_group(fid))

    def check_operation(self, operation: NamespaceOperation) -> None:
        """Raise `OSError` unless the local parts of `operation` can be applied."""
        parent_fid, name, fid = operation.parent_fid, operation.name, operation.fid
        if isinstance(operation, Create):
            check_creation(operation)
            self._check_entry(parent_fid, name, 0, errno.EEXIST)
        elif isinstance(operation, Remove):
            self._check_entry(parent_fid, name, fid, errno.ESTALE)
            self._check_empty(fid)
        elif isinstance(operation, Link):
            self._check_entry(parent_fid, name, 0, errno.EEXIST)
            if is_directory(fid):
                raise create_os_error(errno.EPERM)
            if self.is_local(fid) and not self.get_linked_inode(fid):
                raise create_os_error(errno.ENOENT)
        else:
            self._check_rename(operation)

    def apply_operation(self, operation: NamespaceOperation, time_ns: int) -> None:
        parent_fid, name, fid = operation.parent_fid, operation.name, operation.fid
        entry = parent_fid, name
        if isinstance(operation, Create):
            if self.is_local(fid):
                parent = operation.parent or self.get_inode(parent_fid)
                self.put_inode(fid, create_inode(operation, parent, time_ns))
            self._change_entry(entry, 0, fid, time_ns)
        elif isinstance(operation, Remove):
            self._change_entry(entry, fid, 0, time_ns)
            self._change_link(fid, entry, None, time_ns)
        elif isinstance(operation, Link):
            self._change_entry(entry, 0, fid, time_ns)
            self._change_link(fid, None, entry, time_ns)
        elif fid != operation.replaced_fid:
            new_entry = operation.new_parent_fid, operation.new_name
            self._change_entry(entry, fid, 0, time_ns)
            self._change_entry(new_entry, operation.replaced_fid, fid, time_ns)
            self._change_link(fid, entry, new_entry, time_ns)
            self._change_link(operation.replaced_fid, new_entry, None, time_ns)

    def _check_entry(
        self, parent_fid: int, name: bytes, expected_fid: int, error_number: int
    ) -> None:
        if self.is_local(parent_fid) and self.find_entry(parent_fid, name) != expected_fid:
            raise create_os_error(error_number)

    def _check_empty(self, fid: int) -> None:
        if self.entries.has_members(fid):
            raise create_os_error(errno.ENOTEMPTY)

    def _check_rename(self, operation: Rename) -> None:
        replaced_fid = operation.replaced_fid
        self._check_entry(operation.parent_fid, operation.name, operation.fid, errno.ESTALE)
        self._check_entry(operation.new_parent_fid, operation.new_name, replaced_fid, errno.ESTALE)
        for fid, parent_fid in itertools.pairwise(operation.ancestor_fids):
            inode = self.get_linked_inode(fid)
            if self.is_local(fid) and not (inode and inode.parent_fid == parent_fid):
                raise create_os_error(errno.ESTALE)
        if replaced_fid != operation.fid:
            self._check_empty(replaced_fid)

    def _change_entry(self, entry: Entry, old_fid: int, new_fid: int, time_ns: int) -> None:
        parent = self.inodes.get(entry[0])
        if parent is None:  # Another shard has it.
            return
        self.entries.put(entry, new_fid or None)
        link_count = parent.link_count
        if is_directory(new_fid or old_fid):
            link_count += bool(new_fid) - bool(old_fid)
        elif parent.mtime_ns == parent.ctime_ns >= time_ns and parent.version == self.version:
            return
        time_ns = max(time_ns, parent.ctime_ns)
        parent = replace(parent, link_count=link_count, mtime_ns=time_ns, ctime_ns=time_ns)
        self.put_inode(entry[0], parent)

    def _change_link(
        self, fid: int, old_link: Entry | None, new_link: Entry | None, time_ns: int
    ) -> None:
        inode = self.inodes.get(fid)
        if inode is None:  # Another shard has it.
            return
        link = inode.parent_fid, inode.name
        link_count = inode.link_count + bool(new_link) - bool(old_link)
        if old_link != link:
            if old_link:
                self._other_links.put((fid, old_link), None)
            if new_link:
                self._other_links.put((fid, new_link), True)
        elif new_link:
            link = new_link
        elif other_links := self._other_links.get_group(fid):
            link = next(iter(other_links))
            self._other_links.put((fid, link), None)
        else:
            link_count = 0
        parent_fid, name = link
        time_ns = max(time_ns, inode.ctime_ns)
        self.put_inode(
            fid,
            replace(
                inode, link_count=link_count, ctime_ns=time_ns, parent_fid=parent_fid, name=name
            ),
        )
        if not link_count:
            self._release_inode(fid)
