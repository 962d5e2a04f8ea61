"""Setting the owner, extended attributes, mode and times of a restored inode."""

import errno
import os
import stat
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from fidsync.recovery.access import (
    ACCESS_ACL,
    ACL_NAMES,
    NON_OWNER_BITS,
    limit_mode_for_other_group,
    limit_mode_without_acls,
)
from fidsync.recovery.destination.directories import closing_descriptor
from fidsync.recovery.destination.index import Problem, ProblemKind
from fidsync.recovery.destination.properties import (
    LOCKING_FLAGS,
    clear_flags,
    count_targets,
    open_inode,
    set_flags,
    write_directory_layouts,
)
from fidsync.recovery.points.tree import Inode
from fidsync.source.lustre.properties import (
    PROPERTIES_XATTR,
    Properties,
    write_project_id,
    write_special_project_id,
)

SPECIAL_FILE_ACTION = "create a special file"
OWNER_ACTION = "set the owner"

# The caller lacks a privilege, or the destination file system lacks a feature.
_REFUSAL_ERRORS = {
    errno.EPERM,
    errno.EACCES,
    errno.ENOTSUP,
    errno.EINVAL,
    errno.E2BIG,
    errno.ENOSYS,
    errno.EOVERFLOW,
    errno.ENOTTY,
}
# Other attributes that only the destination has, such as a Lustre layout, belong to it.
_REMOVABLE_XATTR_PREFIXES = (b"user.", b"system.posix_acl_", b"security.", b"trusted.")
_LUSTRE_XATTRS = {
    b"trusted." + name for name in (b"lov", b"lma", b"lmv", b"link", b"som", b"dmv", b"projid")
}
# The destination's kernel writes these itself.
_LABEL_XATTR_PREFIXES = (b"security.selinux", b"security.SMACK64", b"security.ima", b"security.evm")

T = TypeVar("T")


class AttributeWriter:
    """Records what the destination refuses, so that one attribute cannot stop a recovery.

    After a refusal, the mode is reduced until it grants no more access than the source did.
    """

    def __init__(
        self, problems: list[Problem], *, removes_xattrs: bool, locks_inodes: bool = True
    ) -> None:
        self._flag_mask = -1 if locks_inodes else ~LOCKING_FLAGS
        self._problems = problems
        self._removes_xattrs = removes_xattrs

    def write_attributes(
        self, target: int | bytes, inode: Inode, *, sets_flags: bool = True
    ) -> None:
        """`target` is a descriptor, or a path whose last component is not followed."""
        properties = inode.decode_properties()
        is_special = not (stat.S_ISREG(inode.mode) or stat.S_ISDIR(inode.mode))
        if properties and is_special and isinstance(target, bytes):
            self._write_special_project_id(target, inode, properties.project_id)
            properties = None
        elif properties:
            self._write_properties(target, inode, properties, may_be_locked=sets_flags)
        mode = 0 if inode.is_excluded else stat.S_IMODE(inode.mode)
        if stat.S_ISDIR(inode.mode) and os.geteuid() != 0:
            mode |= stat.S_IRUSR | stat.S_IXUSR  # Other workers still open paths through it.
        # The owner comes first: changing it clears the set-ID bits and the capabilities.
        has_group = True
        if not self._try_call(OWNER_ACTION, os.chown, target, inode, inode.uid, inode.gid):
            has_group = _set_group(target, inode.gid)
            if not stat.S_ISDIR(inode.mode):
                mode &= ~(stat.S_ISUID | stat.S_ISGID)
        if inode.xattrs or self._removes_xattrs:
            mode = self._write_xattrs(target, inode, mode, has_group)
        if not has_group:
            mode = limit_mode_for_other_group(mode)
        if not stat.S_ISLNK(inode.mode):
            self._try_call("set the mode", _change_mode, target, inode, mode)
        self._try_call("set the times", _change_times, target, inode, inode)
        if properties and sets_flags:
            self.write_flags(target, inode)

    def write_flags(self, target: int | bytes, inode: Inode) -> None:
        if properties := inode.decode_properties():
            if (flags := properties.flags & self._flag_mask) != properties.flags:
                kind = ProblemKind.DEFERRED_FLAGS
                self._problems.append(Problem(kind, inode.fid, b"", str(properties.flags)))
            self._try_ioctl("set the inode flags", set_flags, target, inode, flags)

    def _write_properties(
        self, target: int | bytes, inode: Inode, properties: Properties, *, may_be_locked: bool
    ) -> None:
        if may_be_locked:
            with suppress(OSError), open_inode(target) as descriptor:
                clear_flags(descriptor)
        self._try_ioctl(
            "set the project ID", write_project_id, target, inode, properties.project_id
        )
        if stat.S_ISDIR(inode.mode):
            self._try_ioctl("set the layout", write_directory_layouts, target, inode, properties)

    def _write_special_project_id(self, path: bytes, inode: Inode, project_id: int) -> None:
        """Only Lustre can change that of a symlink or a special file."""
        try:
            with open_inode(os.path.dirname(path) + b"/.") as parent:
                if count_targets(parent):
                    write_special_project_id(path, project_id)
        except OSError as error:
            self.add_refusal(inode, "set the project ID", error)

    def _try_ioctl(
        self,
        action: str,
        function: Callable[[int, T], None],
        target: int | bytes,
        inode: Inode,
        value: T,
    ) -> None:
        try:
            with open_inode(target) as descriptor:
                function(descriptor, value)
        except OSError as error:
            if value or error.errno not in _REFUSAL_ERRORS:  # Without the feature, it is 0.
                self.add_refusal(inode, action, error)

    def add_refusal(self, inode: Inode, action: str, error: OSError) -> None:
        """Raise `error` unless it means that the destination does not permit `action`."""
        if error.errno not in _REFUSAL_ERRORS:
            raise error
        reason = f"cannot {action}: {error.strerror}"
        self._problems.append(Problem(ProblemKind.ATTRIBUTE, inode.fid, b"", reason))

    def _try_call(
        self,
        action: str,
        function: Callable[..., None],
        target: int | bytes,
        inode: Inode,
        *arguments: object,
    ) -> bool:
        try:
            # The `os` functions require `follow_symlinks` for a descriptor.
            function(target, *arguments, follow_symlinks=isinstance(target, int))
        except OSError as error:
            self.add_refusal(inode, action, error)
            return False
        return True

    def _write_xattrs(self, target: int | bytes, inode: Inode, mode: int, has_group: bool) -> int:
        """Return `mode`, limited for the ACLs that do not apply."""
        xattrs, written_names = inode.decode_xattrs(), set()
        xattrs.pop(PROPERTIES_XATTR, None)
        # An ACL would give the permissions of the source's group to another group.
        names = xattrs.keys() if has_group else xattrs.keys() - ACL_NAMES
        if len(names) < len(xattrs):
            reason = "cannot set an ACL without its group"
            self._problems.append(Problem(ProblemKind.ATTRIBUTE, inode.fid, b"", reason))
        # An ACL changes the mode, and can revoke the write access that `user.` attributes need.
        for name in sorted(names, reverse=True):
            action = "set an extended attribute"
            if self._try_call(action, _set_xattr, target, inode, name, xattrs[name]):
                written_names.add(name)
                del xattrs[name]
        if self._removes_xattrs and not self._try_call(
            "remove an extended attribute", _remove_xattrs, target, inode, written_names
        ):
            mode &= ~NON_OWNER_BITS  # An inherited or older ACL may remain.
        return limit_mode_without_acls(mode, xattrs)


def restrict_access(descriptor: int, inode: Inode) -> None:
    """Keep the old permissions of an existing inode from applying to the content of `inode`."""
    if inode.decode_properties():
        clear_flags(descriptor)
    status, acl = os.fstat(descriptor), None
    with suppress(OSError):
        acl = os.getxattr(descriptor, ACCESS_ACL)
    expected = inode.mode, inode.uid, inode.gid, inode.decode_xattrs().get(ACCESS_ACL)
    if (status.st_mode, status.st_uid, status.st_gid, acl) != expected:
        with suppress(PermissionError):  # `write_attributes` reports it.
            os.chmod(descriptor, status.st_mode & stat.S_IRWXU)


def _set_group(target: int | bytes, gid: int) -> bool:
    follow = isinstance(target, int)
    with suppress(OSError):
        os.chown(target, -1, gid, follow_symlinks=follow)
    return os.stat(target, follow_symlinks=follow).st_gid == gid


def _change_mode(target: int | bytes, mode: int, *, follow_symlinks: bool) -> None:
    if isinstance(target, int) or follow_symlinks:
        os.chmod(target, mode)
        return
    # glibc before 2.32 has no `chmod` that leaves a symlink unfollowed.
    with closing_descriptor(os.open(target, os.O_PATH | os.O_NOFOLLOW)) as handle:
        os.chmod(f"/proc/self/fd/{handle}", mode)


def _change_times(target: int | bytes, inode: Inode, *, follow_symlinks: bool) -> None:
    os.utime(target, ns=(inode.atime_ns, inode.mtime_ns), follow_symlinks=follow_symlinks)
    if 0 <= (seconds := inode.mtime_ns // 10**9) < 1 << 31:
        return
    # The kernel silently clamps a time that the file system cannot store.
    if os.stat(target, follow_symlinks=follow_symlinks).st_mtime_ns // 10**9 != seconds:
        raise OSError(errno.EOVERFLOW, os.strerror(errno.EOVERFLOW))


def _set_xattr(target: int | bytes, name: bytes, value: bytes, *, follow_symlinks: bool) -> None:
    try:
        os.setxattr(target, name, value, follow_symlinks=follow_symlinks)
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.ERANGE):  # How ext4 refuses a large value.
            error.errno = errno.E2BIG
        raise


def _remove_xattrs(target: int | bytes, kept_names: set[bytes], *, follow_symlinks: bool) -> None:
    try:
        names = set(map(os.fsencode, os.listxattr(target, follow_symlinks=follow_symlinks)))
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return
    for name in names - kept_names - _LUSTRE_XATTRS:
        if name.startswith(_REMOVABLE_XATTR_PREFIXES) and not name.startswith(
            _LABEL_XATTR_PREFIXES
        ):
            try:
                os.removexattr(target, name, follow_symlinks=follow_symlinks)
            except OSError as error:
                if error.errno != errno.ENODATA:  # Every host finishes the root directory.
                    raise
