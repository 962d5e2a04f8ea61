"""Moving a restored tree into a directory that is in use, without replacing anything."""

import errno
import os
import stat
from collections.abc import Callable, Iterator, Set
from contextlib import closing, suppress
from functools import partial

from fidsync.recovery.access import ACL_NAMES, DEFAULT_ACL, Permissions, grants_more_access
from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    DirectoryCache,
    closing_descriptor,
    make_writable,
)
from fidsync.recovery.destination.properties import call_despite_flags
from fidsync.recovery.destination.report import PathProblem
from fidsync.recovery.destination.result import NOT_A_DIRECTORY_REASON, describe_rejection
from fidsync.recovery.destination.staging import get_staging_name
from fidsync.recovery.points.tree import Link

_ACCESS_REASON = "in an existing directory that grants more access than the backup's"
_CONFLICT_REASON = "omitted, because another program has created that name during the restore"


def merge_directory(
    source: int,
    target: int,
    is_access_accepted: Callable[[bytes, Permissions], bool] = lambda *_: False,
    *,
    is_root_exposed: bool = False,
    own_directories: Set[tuple[int, int]] | None = None,
) -> Iterator[PathProblem]:
    """Add the entries of directory `source` that `target` lacks. Each appears complete.

    Lustre and NFS lack `RENAME_NOREPLACE`, so files are linked. The caller deletes `source`.
    A subdirectory of `target` that grants more access than that of `source` gets no entries, unless
    `is_access_accepted` returns True for its relative path and permissions.

    With `own_directories`, `target` was empty when the restore began, so each name that it already
    has is reported. They are the inode number and owner of each subdirectory that the restore has
    created, which gets its entries also if its owner has since granted more access.
    """
    links, stack = [Link(0, b"")], [0]  # The indexes of `links` serve as FIDs.
    staging_link = Link(0, get_staging_name(source).encode())
    with (
        closing(DirectoryCache(links.__getitem__, 0, source)) as sources,
        closing(DirectoryCache(links.__getitem__, 0, target)) as targets,
    ):
        while stack:
            restored = sources.open_writable(key := stack.pop())
            is_exposed, is_own = None if key else is_root_exposed, False
            for name in map(os.fsencode, os.listdir(restored)):
                if (link := Link(key, name)) == staging_link:
                    continue
                reason = None
                try:
                    existing = targets.open_directory(key)
                    if own_directories is not None:
                        status = os.fstat(existing)
                        is_own = not key or (status.st_ino, status.st_uid) in own_directories
                    if is_exposed is None and not is_own:
                        actual = read_permissions(existing)
                        is_wider = grants_more_access(actual, read_permissions(restored))
                        is_exposed = is_wider and not is_access_accepted(
                            sources.get_last_path(), actual
                        )
                    add_entry = partial(_add_entry, restored, existing, name)
                    flagged = [restored, existing] if is_own else []
                    if is_exposed:
                        reason = _ACCESS_REASON
                    elif not call_despite_flags(add_entry, flagged, restores_flags=True):
                        stack.append(len(links))
                        links.append(link)
                except FileExistsError:
                    reason = None if own_directories is None else _CONFLICT_REASON
                except NotADirectoryError:
                    reason = NOT_A_DIRECTORY_REASON
                except OSError as error:
                    is_read_only = error.errno == errno.EROFS  # Not the mount of `source`.
                    reason = "in a read-only mount" if is_read_only else describe_rejection(error)
                if reason:
                    yield PathProblem(os.path.join(sources.get_last_path(), name), reason)


def _add_entry(source: int, target: int, name: bytes) -> bool:
    """Return False if `name` is a directory, and `target` has that name.

    Raise `FileExistsError` if it is no directory, and `target` has another inode with that name.
    """
    status = os.lstat(name, dir_fd=source)
    if not stat.S_ISDIR(mode := status.st_mode):
        try:
            os.link(name, name, src_dir_fd=source, dst_dir_fd=target, follow_symlinks=False)
        except FileExistsError:  # An interrupted merge can have linked it.
            if not os.path.samestat(status, os.lstat(name, dir_fd=target)):
                raise
        return True
    with suppress(FileNotFoundError):
        os.lstat(name, dir_fd=target)
        return False
    with closing_descriptor(os.open(name, DIRECTORY_FLAGS, dir_fd=source)) as restored:
        make_writable(restored)
        try:
            os.rename(name, name, src_dir_fd=source, dst_dir_fd=target)
        except OSError as error:
            if error.errno not in (errno.EEXIST, errno.ENOTEMPTY):
                raise
            os.chmod(restored, stat.S_IMODE(mode))
            return False  # Another program has just created it.
        if os.fstat(restored).st_mode != mode:
            os.chmod(restored, stat.S_IMODE(mode))
    return True


def read_permissions(descriptor: int) -> Permissions:
    acls = {}
    for name in ACL_NAMES - {DEFAULT_ACL}:
        try:
            acls[name] = os.getxattr(descriptor, name)
        except OSError as error:
            if error.errno not in (errno.ENODATA, errno.ENOTSUP):
                raise
    status = os.fstat(descriptor)
    return Permissions(status.st_uid, status.st_gid, status.st_mode, acls)
