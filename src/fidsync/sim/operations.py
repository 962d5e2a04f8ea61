"""The operations that clients send to servers in batches.

A result is a negated errno on failure. Otherwise it is 0, unless the operation says otherwise.
"""

import os

import msgspec


def create_os_error(error_number: int) -> OSError:
    return OSError(error_number, os.strerror(error_number))


class Row(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An immutable value, which the live tables and their snapshots can share."""


class Inode(Row, frozen=True):
    mode: int
    uid: int
    gid: int
    link_count: int
    device: int
    atime_ns: int
    mtime_ns: int
    ctime_ns: int
    parent_fid: int  # With `name`, one of the links.
    name: bytes
    symlink_target: bytes | None = None
    xattrs: dict[bytes, bytes] | None = None
    utime_ns: int = 0  # Writes up to this time precede `mtime_ns`. Later ones override it.
    version: int = 0  # Covers a directory's entries too.


class Operation(msgspec.Struct, array_like=True, gc=False, tag=True):
    pass


class Query(Operation):
    """Modifies nothing, so it runs during a barrier and can be repeated."""


class Lookup(Query):
    """Returns the FID, or 0 if the name does not exist."""

    parent_fid: int
    name: bytes


class GetInode(Query):
    """Returns the `Inode`."""

    fid: int


class ListDirectory(Query):
    """Returns a map of name to FID."""

    fid: int


class ReadMembership(Query):
    """Returns the `Membership`."""


class GrantSequence(Operation):
    """Returns a number for `layout.list_granted_fids`."""


class Create(Operation):
    """Fails with EIDRM if another client uses the sequence of `fid`."""

    parent_fid: int
    name: bytes
    fid: int
    mode: int
    uid: int
    gid: int
    handle_id: int = 0  # If not 0, the new file is opened for writing.
    device: int = 0
    symlink_target: bytes | None = None
    parent: Inode | None = None  # The attributes to inherit, if another shard has the parent.


class Link(Operation):
    parent_fid: int
    name: bytes
    fid: int


class Remove(Operation):
    """Fails with ESTALE unless the entry refers to `fid`."""

    parent_fid: int
    name: bytes
    fid: int


class Rename(Operation):
    """Fails with ESTALE unless `fid`, `replaced_fid` and `ancestor_fids` are current."""

    parent_fid: int
    name: bytes
    fid: int
    new_parent_fid: int
    new_name: bytes
    replaced_fid: int
    # If a directory changes its parent: the chain from `new_parent_fid` to the root.
    ancestor_fids: tuple[int, ...]


class Open(Operation):
    fid: int
    handle_id: int
    is_writable: bool
    truncates: bool


class Close(Operation):
    handle_id: int


class SetAttributes(Operation):
    fid: int
    mode: int | None
    uid: int | None
    gid: int | None
    atime_ns: int | None
    mtime_ns: int | None
    write_time_ns: int  # Of the last write that `mtime_ns` overrides.


class SetXattr(Operation):
    fid: int
    name: bytes
    value: bytes | None  # None removes the attribute.
    flags: int


class GetObject(Query):
    """Returns the size, the time of the last write and whether the file is striped."""

    fid: int


class Read(Query):
    """Returns `length` bytes. Holes and bytes past the end are zeros."""

    fid: int
    offset: int
    length: int


class Write(Operation):
    fid: int
    offset: int
    data: memoryview


class Truncate(Operation):
    """Returns whether the file is striped."""

    fid: int
    size: int


class MarkStriped(Operation):
    """Sent to the home server before the first write to any other server."""

    fid: int


class SetUnreadable(Operation):
    fid: int
    is_unreadable: bool


NamespaceOperation = Create | Link | Remove | Rename
MetadataOperation = (
    NamespaceOperation
    | Lookup
    | GetInode
    | ListDirectory
    | ReadMembership
    | GrantSequence
    | Open
    | Close
    | SetAttributes
    | SetXattr
)
StorageOperation = GetObject | Read | Write | Truncate | MarkStriped | SetUnreadable
AnyOperation = MetadataOperation | StorageOperation
