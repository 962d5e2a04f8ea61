"""Modes that grant no more access than the source did, where its ACL or group cannot apply."""

import stat
import struct
from collections.abc import Mapping

ACCESS_ACL = b"system.posix_acl_access"
DEFAULT_ACL = b"system.posix_acl_default"
ACL_NAMES = frozenset([ACCESS_ACL, DEFAULT_ACL, b"system.nfs4_acl", b"system.richacl"])
NON_OWNER_BITS = stat.S_IRWXG | stat.S_IRWXO

_ACL_HEADER = struct.pack("<I", 2)
_ACL_ENTRY = struct.Struct("<HHI")
_NAMED_USER, _OWNING_GROUP, _NAMED_GROUP, _MASK, _OTHER = 0x02, 0x04, 0x08, 0x10, 0x20


def limit_mode_without_acls(mode: int, xattrs: Mapping[bytes, bytes]) -> int:
    """Remove from `mode` each permission that an ACL among `xattrs` denies to some user."""
    for name in ACL_NAMES & xattrs.keys():
        allowed_bits = _find_common_bits(xattrs[name]) if name in (ACCESS_ACL, DEFAULT_ACL) else 0
        if name == DEFAULT_ACL:
            # New files get the umask instead, so only the directory can keep a class from reading.
            allowed_bits = (allowed_bits & (stat.S_IRGRP | stat.S_IROTH)) // 4 * 7
        mode &= ~NON_OWNER_BITS | allowed_bits
    return mode


def limit_mode_for_other_group(mode: int) -> int:
    """Any user can now be in either class, so each class gets what both had."""
    common_bits = mode >> 3 & mode & stat.S_IRWXO
    return mode & ~(NON_OWNER_BITS | stat.S_ISGID) | common_bits << 3 | common_bits


def _find_common_bits(acl: bytes) -> int:
    """Return the group and other bits that a POSIX ACL grants to every user of that class."""
    if not acl.startswith(_ACL_HEADER) or (len(acl) - len(_ACL_HEADER)) % _ACL_ENTRY.size:
        return 0
    entries = [entry[:2] for entry in _ACL_ENTRY.iter_unpack(acl.removeprefix(_ACL_HEADER))]
    bits_by_tag: dict[int, int] = dict(entries)
    mask = bits_by_tag.get(_MASK, 7) & 7
    group_bits, other_bits = (
        bits_by_tag.get(_OWNING_GROUP, 0) & mask,
        bits_by_tag.get(_OTHER, 0) & 7,
    )
    for tag, bits in entries:
        if tag == _NAMED_USER:
            group_bits &= bits
        if tag in (_NAMED_USER, _NAMED_GROUP):
            other_bits &= bits & mask
    return group_bits << 3 | other_bits
