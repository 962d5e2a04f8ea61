"""Reads a local tree that jobs may be modifying. Paths are relative, and the root's is empty."""

import errno
import os
import stat
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

from fidsync.encoding import encode_msgpack
from fidsync.recovery.destination.directories import closing_descriptor
from fidsync.recovery.destination.local_paths import ABSENCE_ERRORS, open_directory, open_short_path
from fidsync.recovery.destination.properties import (
    count_targets,
    get_short_path,
    open_inode,
)
from fidsync.recovery.points.tree import Inode
from fidsync.source.lustre.properties import (
    PROPERTIES_XATTR,
    encode_properties,
    is_portable_xattr,
    read_properties,
    read_special_properties,
)
from fidsync.source.times import clamp_time

TIMESTAMP_MARGIN_NS = 3 * 10**9  # Lustre stores whole seconds, from the clocks of its clients.

_THREAD_COUNT = 16  # On a parallel file system, each `lstat` waits for a server.

Listing = dict[bytes, os.stat_result]


@contextmanager
def open_regular_file(root: int, path: bytes, inode_number: int) -> Iterator[int | None]:
    """Yield None if a job has just removed, renamed or replaced the file."""
    try:
        with open_short_path(root, path) as short_path:
            descriptor = os.open(short_path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
            raise
        yield None
        return
    with closing_descriptor(descriptor):
        status = os.fstat(descriptor)
        yield descriptor if stat.S_ISREG(status.st_mode) and status.st_ino == inode_number else None


def scan_directories(root: int) -> Iterator[tuple[bytes, Listing]]:
    """Yield the path and the listing of each directory, parents first."""
    stack = [b""]
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        while paths := stack[-4 * _THREAD_COUNT :]:
            del stack[-len(paths) :]
            listings = executor.map(partial(_list_directory, root), paths)
            for path, listing in zip(paths, listings, strict=True):
                yield path, listing
                names = (name for name, status in listing.items() if stat.S_ISDIR(status.st_mode))
                stack += (os.path.join(path, name) for name in names)


def read_local_inode(path: bytes, status: os.stat_result) -> Inode:
    xattrs = read_xattrs(path)
    with open_inode(os.path.dirname(path) + b"/.") as parent:
        is_on_lustre = count_targets(parent)
    if is_on_lustre:
        xattrs = {name: xattrs[name] for name in xattrs if is_portable_xattr(os.fsdecode(name))}
        if (is_directory := stat.S_ISDIR(status.st_mode)) or stat.S_ISREG(status.st_mode):
            with open_inode(path) as descriptor:
                properties = read_properties(descriptor, is_directory)
        else:
            properties = read_special_properties(path)
        xattrs[PROPERTIES_XATTR] = encode_properties(properties)
    return Inode(
        fid=status.st_ino,
        mode=status.st_mode,
        uid=status.st_uid,
        gid=status.st_gid,
        link_count=status.st_nlink,
        size=status.st_size,
        device=status.st_rdev,
        atime_ns=clamp_time(status.st_atime_ns),
        mtime_ns=clamp_time(status.st_mtime_ns),
        ctime_ns=clamp_time(status.st_ctime_ns),
        data_version=0,
        symlink_target=os.readlink(path) if stat.S_ISLNK(status.st_mode) else None,
        xattrs=encode_msgpack(xattrs) if xattrs else None,
    )


def read_xattrs(path: bytes) -> dict[bytes, bytes]:
    try:
        names = os.listxattr(path, follow_symlinks=False)
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return {}
    return {os.fsencode(name): os.getxattr(path, name, follow_symlinks=False) for name in names}


def _list_directory(root: int, path: bytes) -> Listing:
    listing = {}
    with suppress(*ABSENCE_ERRORS), open_directory(root, path) as descriptor:
        for name in os.listdir(get_short_path(descriptor, b"")):
            with suppress(FileNotFoundError):
                listing[name] = os.lstat(name, dir_fd=descriptor)
    return listing
