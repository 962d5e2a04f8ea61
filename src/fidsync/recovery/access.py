"""Modes that grant no more access than the source did, where its ACL or group cannot apply."""

import os
import stat
import struct
from collections.abc import Mapping
from typing import NamedTuple

ACCESS_ACL = b"system.posix_acl_access"
DEFAULT_ACL = b"system.posix_acl_default"
ACL_NAMES = frozenset([ACCESS_ACL, DEFAULT_ACL, b"system.nfs4_acl", b"system.richacl"])
NON_OWNER_BITS = stat.S_IRWXG | stat.S_IRWXO

_ACL_HEADER = struct.pack("<I", 2)
_ACL_ENTRY = struct.Struct("<HHI")
_NAMED_USER, _OWNING_GROUP, _NAMED_GROUP, _MASK, _OTHER = 0x02, 0x04, 0x08, 0x10, 0x20
_SEARCH_BITS = stat.S_IXGRP | stat.S_IXOTH


class Permissions(NamedTuple):
    uid: int
    gid: int
    mode: int
    xattrs: Mapping[bytes, bytes]


class _SearchRules(NamedTuple):
    """Whether each UID, each GID and the other class can search a directory."""

    users: dict[int, bool]
    groups: dict[int, bool]
    allows_others: bool

    def can_search(self, uid: int | None, gids: set[int]) -> bool:
        if uid is not None and uid in self.users:
            return self.users[uid]
        return any([self.groups[gid] for gid in gids & self.groups.keys()] or [self.allows_others])


def grants_more_access(actual: Permissions, expected: Permissions) -> bool:
    """Return whether `actual` may let a user search a directory that `expected` does not."""
    actual_acls, expected_acls = (
        {name: xattrs[name] for name in (ACL_NAMES - {ACCESS_ACL, DEFAULT_ACL}) & xattrs.keys()}
        for xattrs in (actual.xattrs, expected.xattrs)
    )
    if (actual_acls, actual.gid) != (expected_acls, expected.gid):  # These ACLs are not parsed.
        if actual_acls and actual.mode & _SEARCH_BITS:
            actual = actual._replace(mode=_SEARCH_BITS, xattrs={})
        if expected_acls:
            expected = expected._replace(mode=0)
    rules, limits = _parse_search_rules(actual), _parse_search_rules(expected)
    uids = {None, *rules.users, *limits.users} - {0, os.geteuid()}  # None is any other user.
    gids = {*rules.groups, *limits.groups}
    # If any set of groups gains access, one of these does.
    memberships = [set(), {gid for gid in gids if not limits.groups.get(gid)}]
    memberships += [{gid} for gid in gids]
    return any(
        rules.can_search(uid, membership) and not limits.can_search(uid, membership)
        for uid in uids
        for membership in memberships
    )


def has_permission(
    permissions: Permissions, bit: int, uid: int, gids: set[int], *, may_have_other_gids: bool
) -> bool:
    """`bit` is `S_IROTH` or `S_IXOTH`. The owner has every permission.

    With `may_have_other_gids`, the permission must also hold with any additional groups.
    """
    xattrs = permissions.xattrs
    unparsed = {name: xattrs[name] for name in xattrs.keys() - {ACCESS_ACL, DEFAULT_ACL}}
    mode = limit_mode_without_acls(permissions.mode, unparsed)
    rules = _parse_search_rules(permissions._replace(mode=mode), bit)
    memberships = [gids, *(gids | {gid} for gid in rules.groups if may_have_other_gids)]
    return all(rules.can_search(uid, membership) for membership in memberships)


def _parse_search_rules(permissions: Permissions, bit: int = stat.S_IXOTH) -> _SearchRules:
    uid, gid, mode, xattrs = permissions
    users, groups = {}, {gid: bool(mode >> 3 & bit)}
    # The group bits are the ACL's mask. Linux ignores an ACL whose mask is empty.
    acl = xattrs.get(ACCESS_ACL, b"") if mode & stat.S_IRWXG else b""
    for tag, bits, entry_id in _parse_acl(acl):
        can_search = bool(bits & mode >> 3 & bit)
        if tag == _NAMED_USER:
            users[entry_id] = can_search
        elif tag == _OWNING_GROUP:
            groups[gid] = can_search
        elif tag == _NAMED_GROUP:
            groups[entry_id] = can_search or groups.get(entry_id, False)
    users[uid] = True  # The owner can change the mode.
    return _SearchRules(users, groups, bool(mode & bit))


def _parse_acl(acl: bytes) -> list[tuple[int, int, int]]:
    """Return the tag, bits and ID of each entry of a POSIX ACL. An invalid one has none."""
    if not acl.startswith(_ACL_HEADER) or (len(acl) - len(_ACL_HEADER)) % _ACL_ENTRY.size:
        return []
    return list(_ACL_ENTRY.iter_unpack(acl.removeprefix(_ACL_HEADER)))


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
    entries = [entry[:2] for entry in _parse_acl(acl)]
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
