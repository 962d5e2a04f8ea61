"""Applies later changes of permissions to the older points of `mount --all`.

If a lost run can have had such a change, access is denied.
"""

import functools
import re
import stat
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.access import ACL_NAMES, DEFAULT_ACL, Permissions, has_permission
from fidsync.recovery.points.point import Entry, Omission, PointTree
from fidsync.recovery.points.tree import Inode, PathNotFoundError, iterate_inodes
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.damage import find_damaged_inodes, list_damage
from fidsync.repository.query.links import read_links
from fidsync.repository.query.resolution import split_path
from fidsync.repository.query.view import View

_CACHED_INODE_COUNT = 10_000
_CACHED_TREE_COUNT = 16


class Caller(NamedTuple):
    uid: int
    gid: int
    supplementary_gids: set[int] | None  # None if they are unknown.

    def is_permitted(self, permissions: Permissions, bit: int) -> bool:
        gids = {self.gid, *(self.supplementary_gids or ())}
        is_partial = self.supplementary_gids is None
        return has_permission(permissions, bit, self.uid, gids, may_have_other_gids=is_partial)


class _LastVersion(NamedTuple):
    permissions: Permissions
    point_id: int  # The last point that has the inode.
    deletion_id: int  # The point that deleted it, which can be pruned. 0 if it exists.


class LaterPermissions:
    """Those of the last version and location of each inode, and of its path in the last point."""

    def __init__(self, points: list[Point], open_view: Callable[[int], View]) -> None:
        self._point_ids: defaultdict[int, BitMap64] = defaultdict(BitMap64)  # By epoch.
        for point in points:
            self._point_ids[point.epoch].add(point.point_id)
        self._open_tree = functools.lru_cache(_CACHED_TREE_COUNT)(
            lambda point_id: PointTree(
                open_view(point_id), applies_rules=False, accepts_unread=True
            )
        )
        self._read_last_version = functools.lru_cache(_CACHED_INODE_COUNT)(self._read_version)
        self._list_last_parents = functools.lru_cache(_CACHED_INODE_COUNT)(self._list_parents)
        self._list_replacements = functools.lru_cache(_CACHED_INODE_COUNT)(self._find_replacements)
        self._read_newest_inode = functools.lru_cache(_CACHED_INODE_COUNT)(self._read_inode)

    def permits_any_path(
        self, epoch: int, paths: list[list[Entry]], caller: Caller, last_bit: int | None
    ) -> bool:
        """`paths` lead from the root to one inode, and the kernel has checked one of them.

        FUSE does not tell which, so with several paths this also checks the point's permissions.
        """
        for entries in paths:
            inodes = [entry.get_inode() for entry in entries]
            path = b"/" + b"/".join(entry.name for entry in entries[1:])
            is_searchable = len(paths) == 1 or all(
                caller.is_permitted(_get_permissions(inode), stat.S_IXOTH) for inode in inodes[:-1]
            )
            if is_searchable and self._permits_access(epoch, path, inodes, caller, last_bit):
                return True
        return False

    def _permits_access(
        self, epoch: int, path: bytes, inodes: list[Inode], caller: Caller, last_bit: int | None
    ) -> bool:
        """`inodes` are those from the root to `path`, in a point of `epoch`.

        `last_bit`, `S_IROTH` or `S_IXOTH`, is any permission that the last of them must grant.
        The kernel has checked the permissions that `inodes` have.
        """
        names, reachable_fids = split_path(path), {ROOT_FID}
        for depth, old in enumerate(inodes):
            if not (last := self._read_last_version(epoch, old.fid)):
                return False
            successors = [last.permissions]
            if old.uid != caller.uid:  # Another user's inode does not lock out the owner.
                newest = self._read_newest_inode(b"/" + b"/".join(names[:depth]))
                if newest is None or not self._is_reachable(epoch, old.fid, caller, reachable_fids):
                    return False
                later = newest.copy()
                for fid in self._list_replacements(epoch, old.fid):
                    version = self._read_last_version(epoch, fid)
                    if not version or not self._is_reachable(epoch, fid, caller, reachable_fids):
                        return False
                    later.append(version.permissions)
                reachable_fids.add(old.fid)
                successors += [new for new in later if not stat.S_IFMT(new.mode ^ old.mode)]
            bit, checked = last_bit if depth == len(names) else stat.S_IXOTH, _get_permissions(old)
            if bit and not all(
                new == checked or caller.is_permitted(new, bit) for new in successors
            ):
                return False
        return True

    def _is_reachable(self, epoch: int, fid: int, caller: Caller, reachable_fids: set[int]) -> bool:
        """Return whether `caller` can search the directories from `reachable_fids` to `fid`."""
        stack, visited_fids = [fid], {fid}
        while stack:
            if (fid := stack.pop()) in reachable_fids:
                return True
            for parent_fid in self._list_last_parents(epoch, fid) - visited_fids:
                visited_fids.add(parent_fid)
                if parent_fid in reachable_fids or (
                    (parent := self._read_last_version(epoch, parent_fid))
                    and caller.is_permitted(parent.permissions, stat.S_IXOTH)
                ):
                    stack.append(parent_fid)
        return False

    def _read_version(self, epoch: int, fid: int) -> _LastVersion | None:
        """Return None if a lost run can have a later version."""
        point_ids, fids = self._point_ids[epoch], BitMap64([fid])
        view = self._open_tree(point_ids.max()).view
        rows = view.list_versions(INODES, (fid,))
        live_rows = rows.filter(~pl.col("deleted")).tail(1)
        if live_rows.is_empty():
            return None
        deletion_ids = rows.filter(pl.col("point_id") > live_rows["point_id"][0])["point_id"]
        if len(deletion_ids) and (count := point_ids.rank(deletion_ids[0] - 1)):
            view = self._open_tree(point_ids[count - 1]).view  # No rebuild rewrites its rows.
        if find_damaged_inodes(view, fids):
            return None
        permissions = _get_permissions(next(iterate_inodes(live_rows)))
        return _LastVersion(permissions, view.point_id, next(iter(deletion_ids), 0))

    def _list_parents(self, epoch: int, fid: int) -> set[int]:
        """An inode that has no name, such as a deleted open file, counts as a child of the root."""
        if not (last := self._read_last_version(epoch, fid)):
            return set()
        tree = self._open_tree(last.point_id)
        links = tree.read_all_entries(read_links(tree.view, BitMap64([fid])))
        keys = links.filter(pl.col("mode").is_not_null())["parent_fid", "name"].rows()
        if not keys and not list_damage(tree.view, ENTRIES):
            return {ROOT_FID}
        return {key[0] for key in keys if not self._is_removed_before_deletion(epoch, key, last)}

    def _is_removed_before_deletion(
        self, epoch: int, key: tuple[int, bytes], last: _LastVersion
    ) -> bool:
        """If so, the inode may have moved into a private directory that only pruned points had."""
        if last.deletion_id <= last.point_id + 1:
            return False
        rows = self._open_tree(self._point_ids[epoch].max()).view.list_versions(ENTRIES, key)
        is_between = pl.col("point_id").is_between(last.point_id, last.deletion_id, closed="none")
        # Compaction keeps only the last version before the next retained point.
        rows = rows.filter(_is_in_retained_point(self._point_ids[epoch]), is_between)
        return not rows.is_empty()

    def _find_replacements(self, epoch: int, fid: int) -> BitMap64:
        """Return the later versions of a file that was saved by `rename` over its name.

        Of the inodes that had a name in succession, only the last and those that still exist count.
        """
        view = self._open_tree(self._point_ids[epoch].max()).view
        found_fids, stack = BitMap64([fid]), [fid]
        while stack:
            last = self._read_last_version(epoch, replaced_fid := stack.pop())
            if not last or last.point_id == view.point_id:
                continue
            links = read_links(self._open_tree(last.point_id).view, BitMap64([replaced_fid]))
            for key in links["parent_fid", "name"].iter_rows():
                rows = view.list_versions(ENTRIES, key).filter(pl.col("point_id") > last.point_id)
                is_retained = _is_in_retained_point(self._point_ids[epoch])
                rows = rows.filter(pl.col("deleted").cum_sum() == 0, is_retained)
                fids = to_bitmap(view.read_inodes(to_bitmap(rows["fid"]))["fid"])
                fids = (fids | to_bitmap(rows["fid"].tail(1))) - found_fids
                found_fids |= fids
                stack += fids
        return found_fids - BitMap64([fid])

    def _read_inode(self, path: bytes) -> list[Permissions] | None:
        """Return None if a lost run can have the inode of `path`."""
        tree = self._open_tree(max(point_ids.max() for point_ids in self._point_ids.values()))
        try:
            entry = tree.resolve_path(path)
        except PathNotFoundError:
            return []
        if entry.inode:
            return [_get_permissions(entry.inode)]
        return None if entry.omission == Omission.DAMAGED else []


def identify_caller(uid: int, gid: int, pid: int) -> Caller:
    """FUSE passes no supplementary groups, and no PID for a process of another PID namespace.

    `/proc` can belong to another namespace too, so the process must have `uid` and `gid`.
    """
    with suppress(OSError):
        pattern = rb"^Uid:.*\t%d\nGid:.*\t%d\n(?:.*\n)*?Groups:(.*)" % (uid, gid)
        if match := re.search(pattern, Path(f"/proc/{pid}/status").read_bytes(), re.M):
            return Caller(uid, gid, set(map(int, match[1].split())))
    return Caller(uid, gid, None)


def _is_in_retained_point(point_ids: BitMap64) -> pl.Expr:
    """The rows are the versions of one key, oldest first."""
    index = pl.lit(pl.Series(list(point_ids), dtype=pl.Int64)).search_sorted(pl.col("point_id"))
    return index < index.shift(-1, fill_value=len(point_ids))


def _get_permissions(inode: Inode) -> Permissions:
    xattrs = inode.decode_xattrs()
    acls = {name: xattrs[name] for name in (ACL_NAMES - {DEFAULT_ACL}) & xattrs.keys()}
    return Permissions(inode.uid, inode.gid, inode.mode, acls)
