"""Applies later changes of permissions to the older points of `mount --all`."""

import functools
import re
import stat
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import polars as pl
from pyroaring import BitMap64

from fidsync.recovery.access import Permissions, has_permission
from fidsync.recovery.tree import Inode, iterate_inodes
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.tables import INODES
from fidsync.repository.query.resolution import lookup_names, split_path
from fidsync.repository.query.view import View

_CACHED_INODE_COUNT = 10_000


class LaterPermissions:
    """Those of the last version of each inode, and of the same path in the last of `points`."""

    def __init__(self, points: list[Point], open_view: Callable[[int], View]) -> None:
        self._last_point_ids = {point.epoch: point.point_id for point in points}
        self._open_view = open_view
        self._read_last_version = functools.lru_cache(_CACHED_INODE_COUNT)(self._read_version)
        self._read_newest_inode = functools.lru_cache(_CACHED_INODE_COUNT)(self._read_inode)

    def permits_access(
        self, epoch: int, path: bytes, inodes: list[Inode], uid: int, gids: set[int], last_bit: int
    ) -> bool:
        """`inodes` are those from the root to `path`, in a point of `epoch`.

        `last_bit`, `S_IROTH` or `S_IXOTH`, is the permission that the last of them must grant.
        """
        names = tuple(split_path(path))
        for depth, old in enumerate(inodes):
            bit = last_bit if depth == len(names) else stat.S_IXOTH
            for inode in self._list_successors(epoch, names[:depth], old, uid):
                permissions = Permissions(inode.uid, inode.gid, inode.mode, inode.decode_xattrs())
                if not has_permission(permissions, bit, uid, gids):
                    return False
        return True

    def _list_successors(
        self, epoch: int, names: tuple[bytes, ...], old: Inode, uid: int
    ) -> Iterator[Inode]:
        yield from self._read_last_version(epoch, old.fid)
        if old.uid != uid:  # Another user's file of the same name does not lock out the owner.
            inodes = self._read_newest_inode(names)
            yield from (new for new in inodes if stat.S_IFMT(new.mode) == stat.S_IFMT(old.mode))

    def _read_version(self, epoch: int, fid: int) -> list[Inode]:
        rows = self._open_view(self._last_point_ids[epoch]).list_versions(INODES, (fid,))
        return list(iterate_inodes(rows.filter(~pl.col("deleted")).tail(1)))

    def _read_inode(self, names: tuple[bytes, ...]) -> list[Inode]:
        view = self._open_view(max(self._last_point_ids.values()))
        fids = lookup_names(view, list(names))[len(names) :]
        return list(iterate_inodes(view.read_inodes(BitMap64(fids))))


def read_supplementary_groups(pid: int) -> set[int]:
    """FUSE does not pass them. They are unknown for a process of another PID namespace."""
    with suppress(OSError):
        if match := re.search(rb"^Groups:(.*)", Path(f"/proc/{pid}/status").read_bytes(), re.M):
            return set(map(int, match[1].split()))
    return set()
