"""Setting the owner, extended attributes, mode and times of a restored inode."""

import errno
import os
import stat
from collections import Counter

from fidsync.recovery.destination.directories import closing_descriptor
from fidsync.recovery.tree import Inode

# The caller lacks a privilege, or the destination file system lacks a feature.
_REFUSAL_ERRORS = {errno.EPERM, errno.EACCES, errno.ENOTSUP, errno.EINVAL, errno.E2BIG}
# Other attributes that only the destination has, such as a Lustre layout, belong to it.
_REMOVABLE_XATTR_PREFIXES = (b"user.", b"system.posix_acl_", b"security.capability", b"trusted.")
_LUSTRE_XATTRS = {b"trusted." + name for name in (b"lov", b"lma", b"lmv", b"link", b"som")}


class AttributeWriter:
    """Counts what the destination refuses, so that one attribute cannot stop a recovery."""

    def __init__(self, *, removes_xattrs: bool) -> None:
        self.failure_counts: Counter[str] = Counter()
        self._removes_xattrs = removes_xattrs

    def write_attributes(self, target: int | bytes, inode: Inode) -> None:
        """`target` is a descriptor, or a path whose last component is not followed."""
        follow = isinstance(target, int)  # The `os` functions require this of a descriptor.
        mode = 0 if inode.is_excluded else stat.S_IMODE(inode.mode)
        if stat.S_ISDIR(inode.mode) and os.geteuid() != 0:
            mode |= stat.S_IRUSR | stat.S_IXUSR  # Other workers still open paths through it.
        # The owner comes first: changing it clears the set-ID bits and the capabilities.
        try:
            os.chown(target, inode.uid, inode.gid, follow_symlinks=follow)
        except OSError as error:
            self.count_refusal("set the owner", error)
            if not stat.S_ISDIR(inode.mode):
                mode &= ~(stat.S_ISUID | stat.S_ISGID)
        if inode.xattrs or self._removes_xattrs:
            self._write_xattrs(target, inode.decode_xattrs(), follow)
        if isinstance(target, int):
            os.chmod(target, mode)
        elif not stat.S_ISLNK(inode.mode):
            # glibc before 2.32 has no `chmod` that leaves a symlink unfollowed.
            with closing_descriptor(os.open(target, os.O_PATH | os.O_NOFOLLOW)) as handle:
                os.chmod(f"/proc/self/fd/{handle}", mode)
        os.utime(target, ns=(inode.atime_ns, inode.mtime_ns), follow_symlinks=follow)

    def count_refusal(self, action: str, error: OSError) -> None:
        """Raise `error` unless it means that the destination does not permit `action`."""
        if error.errno not in _REFUSAL_ERRORS:
            raise error
        self.failure_counts[f"cannot {action}: {error.strerror}"] += 1

    def _write_xattrs(self, target: int | bytes, xattrs: dict[bytes, bytes], follow: bool) -> None:
        if self._removes_xattrs:
            try:
                names = set(map(os.fsencode, os.listxattr(target, follow_symlinks=follow)))
                for name in names - xattrs.keys() - _LUSTRE_XATTRS:
                    if name.startswith(_REMOVABLE_XATTR_PREFIXES):
                        os.removexattr(target, name, follow_symlinks=follow)
            except OSError as error:
                if error.errno != errno.ENOTSUP:
                    self.count_refusal("remove an extended attribute", error)
        # An ACL changes the mode, and can revoke the write access that `user.` attributes need.
        for name in sorted(xattrs, reverse=True):
            try:
                os.setxattr(target, name, xattrs[name], follow_symlinks=follow)
            except OSError as error:
                if error.errno in (errno.ENOSPC, errno.ERANGE):  # How ext4 refuses a large value.
                    error.errno = errno.E2BIG
                self.count_refusal("set an extended attribute", error)
