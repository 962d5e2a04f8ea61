"""Linux rules for modes, owners, extended attributes and POSIX ACLs, as they apply to root."""

import errno
import os
import re
import stat
import struct

from msgspec.structs import replace

from fidsync.sim.operations import Create, Inode, SetAttributes, SetXattr, create_os_error

_ACCESS_ACL = b"system.posix_acl_access"
_DEFAULT_ACL = b"system.posix_acl_default"
_CAPABILITY = b"security.capability"
_MAX_XATTR_NAME_BYTES = 255
_MAX_XATTR_VALUE_BYTES = 65536
_MAX_SYMLINK_BYTES = 4095

# The xattr encoding of an ACL, from linux/posix_acl_xattr.h.
_ACL_HEADER = struct.pack("<I", 2)
_ACL_ENTRY = struct.Struct("<HHI")  # Tag, permissions, user or group ID.
_ACL_OWNER, _ACL_GROUP, _ACL_MASK, _ACL_OTHER = 0x01, 0x04, 0x10, 0x20
_ACL_TAG_ORDER = re.compile("\x01(\x04|\x02*\x04\x08*\x10)\x20")

_AclEntries = list[tuple[int, int, int]]


def check_creation(operation: Create) -> None:
    if (operation.uid | operation.gid | operation.device) >> 32 or operation.mode >> 16:
        raise create_os_error(errno.EINVAL)
    if stat.S_ISLNK(operation.mode):
        if not operation.symlink_target:
            raise create_os_error(errno.ENOENT)
        if len(operation.symlink_target) > _MAX_SYMLINK_BYTES:
            raise create_os_error(errno.ENAMETOOLONG)
        if b"\0" in operation.symlink_target:
            raise create_os_error(errno.EINVAL)


def create_inode(operation: Create, parent: Inode, time_ns: int) -> Inode:
    mode, gid = operation.mode, operation.gid
    is_directory = stat.S_ISDIR(mode)
    if parent.mode & stat.S_ISGID:
        gid = parent.gid
        mode |= stat.S_ISGID if is_directory else 0
    inode = Inode(
        mode=mode,
        uid=operation.uid,
        gid=gid,
        link_count=2 if is_directory else 1,
        device=operation.device if stat.S_ISCHR(mode) or stat.S_ISBLK(mode) else 0,
        atime_ns=time_ns,
        mtime_ns=time_ns,
        ctime_ns=time_ns,
        parent_fid=operation.parent_fid,
        name=operation.name,
        symlink_target=operation.symlink_target,
    )
    default_acl = parent.xattrs and parent.xattrs.get(_DEFAULT_ACL)
    if default_acl and not stat.S_ISLNK(mode):
        inode = _set_access_acl(inode, default_acl)
        inode = _change_mode(inode, inode.mode & mode)
        if is_directory:
            inode = _put_xattr(inode, _DEFAULT_ACL, default_acl)
    return inode


def set_attributes(inode: Inode, operation: SetAttributes, time_ns: int) -> Inode:
    times_ns = operation.atime_ns or 0, operation.mtime_ns or 0
    uid = inode.uid if operation.uid is None or operation.uid == -1 else operation.uid
    gid = inode.gid if operation.gid is None or operation.gid == -1 else operation.gid
    if (uid | gid) >> 32 or max(map(abs, times_ns)) >> 63:
        raise create_os_error(errno.EINVAL)
    if operation.uid is not None or operation.gid is not None:
        inode = replace(_remove_privileges(inode), uid=uid, gid=gid)
    if operation.mode is not None:
        if stat.S_ISLNK(inode.mode):
            raise create_os_error(errno.EOPNOTSUPP)
        inode = _change_mode(inode, operation.mode)
    if operation.atime_ns is not None:
        inode = replace(inode, atime_ns=operation.atime_ns)
    if operation.mtime_ns is not None:
        inode = replace(inode, mtime_ns=operation.mtime_ns, utime_ns=operation.write_time_ns)
    return replace(inode, ctime_ns=time_ns)


def set_xattr(inode: Inode, operation: SetXattr, time_ns: int) -> Inode:
    name, value = operation.name, operation.value
    if not 0 < len(name) <= _MAX_XATTR_NAME_BYTES:
        raise create_os_error(errno.ERANGE)
    if value and len(value) > _MAX_XATTR_VALUE_BYTES:
        raise create_os_error(errno.E2BIG)
    inode = replace(inode, ctime_ns=time_ns)
    if name in (_ACCESS_ACL, _DEFAULT_ACL) and not stat.S_ISLNK(inode.mode):
        return _set_acl(inode, name, value)

    namespace, separator, suffix = name.partition(b".")
    if namespace not in (b"user", b"trusted", b"security") or not separator:
        raise create_os_error(errno.EOPNOTSUPP)
    if namespace == b"user" and not (stat.S_ISREG(inode.mode) or stat.S_ISDIR(inode.mode)):
        raise create_os_error(errno.EPERM)
    if not suffix or b"\0" in suffix:
        raise create_os_error(errno.EINVAL)
    if name not in (inode.xattrs or {}):
        if value is None or operation.flags & os.XATTR_REPLACE:
            raise create_os_error(errno.ENODATA)
    elif operation.flags & os.XATTR_CREATE:
        raise create_os_error(errno.EEXIST)
    return _put_xattr(inode, name, value)


def _put_xattr(inode: Inode, name: bytes, value: bytes | None) -> Inode:
    items = sorted({**(inode.xattrs or {}), name: value}.items())
    return replace(inode, xattrs={key: item for key, item in items if item is not None} or None)


def _remove_privileges(inode: Inode) -> Inode:
    if stat.S_ISDIR(inode.mode):
        return inode
    removed_bits = stat.S_ISUID | (stat.S_ISGID if inode.mode & stat.S_IXGRP else 0)
    return replace(_put_xattr(inode, _CAPABILITY, None), mode=inode.mode & ~removed_bits)


def _change_mode(inode: Inode, mode: int) -> Inode:
    if acl := inode.xattrs and inode.xattrs.get(_ACCESS_ACL):
        entries = _parse_acl(acl)
        shifts = _get_mode_shifts(entries)
        encoded_entries = (
            _ACL_ENTRY.pack(tag, mode >> shifts[tag] & 7 if tag in shifts else permissions, owner)
            for tag, permissions, owner in entries
        )
        inode = _put_xattr(inode, _ACCESS_ACL, _ACL_HEADER + b"".join(encoded_entries))
    return replace(inode, mode=stat.S_IFMT(inode.mode) | mode & 0o7777)


def _set_acl(inode: Inode, name: bytes, acl: bytes | None) -> Inode:
    if not acl or acl == _ACL_HEADER:
        return _put_xattr(inode, name, None)
    if name == _ACCESS_ACL:
        return _set_access_acl(inode, acl)
    _parse_acl(acl)
    if not stat.S_ISDIR(inode.mode):
        raise create_os_error(errno.EACCES)
    return _put_xattr(inode, name, acl)


def _set_access_acl(inode: Inode, acl: bytes) -> Inode:
    entries = _parse_acl(acl)
    shifts = _get_mode_shifts(entries)
    mode = sum(permissions << shifts[tag] for tag, permissions, _ in entries if tag in shifts)
    inode = replace(inode, mode=inode.mode & ~0o777 | mode)
    # An ACL without a mask is equivalent to the mode, and is not stored.
    return _put_xattr(inode, _ACCESS_ACL, acl if _ACL_MASK in shifts else None)


def _parse_acl(acl: bytes) -> _AclEntries:
    body = acl[len(_ACL_HEADER) :]
    if acl.startswith(_ACL_HEADER) and not len(body) % _ACL_ENTRY.size:
        entries: _AclEntries = list(_ACL_ENTRY.iter_unpack(body))
        tags = "".join(chr(tag) for tag, _, _ in entries)
        if _ACL_TAG_ORDER.fullmatch(tags) and all(entry[1] <= 7 for entry in entries):
            return entries
    raise create_os_error(errno.EINVAL)


def _get_mode_shifts(entries: _AclEntries) -> dict[int, int]:
    """Return the bit position in the mode of each tag that the mode mirrors."""
    has_mask = entries[-2][0] == _ACL_MASK
    return {_ACL_OWNER: 6, _ACL_MASK if has_mask else _ACL_GROUP: 3, _ACL_OTHER: 0}
