"""The versions of one path in the retained recovery points."""

import bisect
import functools
import itertools
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

import polars as pl

from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.point import is_damaged
from fidsync.recovery.progress import ReportWarning, ignore_warning
from fidsync.recovery.tree import Inode, iterate_inodes
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.resolution import split_path
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository

T = TypeVar("T")


class Version(NamedTuple):
    """Consecutive retained points in which a path is the same."""

    first_point: Point
    last_point: Point
    inode: Inode | None  # None if the path does not exist.


def list_versions(
    repository: Repository, path: bytes, warn: ReportWarning = ignore_warning
) -> list[Version]:
    """Return the versions, oldest first, starting with the first in which `path` exists."""
    versions = []
    with repository.pin_manifest() as manifest:
        all_points = [
            point for point in repository.catalog.list_points(manifest) if point.is_complete
        ]
        if damaged_ids := [point.point_id for point in all_points if is_damaged(manifest, point)]:
            warn(
                f"points {damaged_ids[0]} to {damaged_ids[-1]} are damaged, "
                "so their versions may be wrong; `fidsync verify` names the affected paths"
            )
        for _, group in itertools.groupby(all_points, lambda point: point.epoch):
            points = list(group)
            view = repository.open_view(manifest, points[-1].point_id)
            states = zip(points, resolve_at_points(view, path, points), strict=True)
            for inode, equal_states in itertools.groupby(states, lambda state: state[1]):
                equal_points = [point for point, _ in equal_states]
                versions.append(Version(equal_points[0], equal_points[-1], inode))
    return list(itertools.dropwhile(lambda version: version.inode is None, versions))


def resolve_at_points(view: View, path: bytes, points: list[Point]) -> Iterator[Inode | None]:
    """Yield the inode at `path` in each of `points`, up to `view`. Each key is read once."""

    @functools.cache
    def read_entry_versions(parent_fid: int, name: bytes) -> list[tuple[int, int | None]]:
        rows = view.list_versions(ENTRIES, (parent_fid, name))
        return rows.select("point_id", pl.when(~pl.col("deleted")).then("fid")).rows()

    @functools.cache
    def read_inode_versions(fid: int) -> list[tuple[int, Inode]]:
        rows = view.list_versions(INODES, (fid,)).filter(~pl.col("deleted"))
        # Reading a file does not create a version.
        inodes = iterate_inodes(rows.with_columns(atime_ns=0))
        return list(zip(rows["point_id"], inodes, strict=True))

    for point in points:
        fid: int | None = ROOT_FID
        for name in split_path(path):
            fid = fid and _select_version(read_entry_versions(fid, name), point)
        yield _select_version(read_inode_versions(fid), point) if fid else None


def _select_version(versions: list[tuple[int, T]], point: Point) -> T | None:
    count = bisect.bisect_right(versions, point.point_id, key=lambda version: version[0])
    return versions[count - 1][1] if count else None
