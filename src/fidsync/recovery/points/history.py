"""The versions of one path in the retained points in which it is exact."""

import bisect
import functools
import itertools
import stat
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.points.pairing import compare_inodes
from fidsync.recovery.points.point import PointTree, is_damaged
from fidsync.recovery.points.salvage import call_despite_losses
from fidsync.recovery.points.tree import Inode, PathNotFoundError, iterate_inodes
from fidsync.recovery.progress import ReportWarning, ignore_warning
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.damage import find_damaged_inodes
from fidsync.repository.query.pending import ExactPointFinder
from fidsync.repository.query.resolution import split_path
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository

T = TypeVar("T")


class Version(NamedTuple):
    """Consecutive retained points in which a path is the same."""

    first_point: Point
    last_point: Point
    inode: Inode | None  # None if the path does not exist, or if its attributes are lost.
    is_damaged: bool = False  # A lost run can have changed the path.


def list_versions(
    repository: Repository, path: bytes, warn: ReportWarning = ignore_warning
) -> list[Version]:
    """Return the versions, oldest first, starting with the first in which `path` exists."""

    def read_versions(manifest: Manifest) -> list[Version]:
        versions: list[Version] = []
        points = repository.catalog.list_points(manifest, omits_fid_sets=True)
        for _, group in itertools.groupby(
            points, lambda point: (point.epoch, manifest.list_rollbacks(0, point.point_id))
        ):
            added = list(_read_epoch_versions(repository, manifest, path, list(group)))
            if versions and added and _is_continued(repository, manifest, versions[-1], added[0]):
                added[0] = added[0]._replace(first_point=versions.pop().first_point)
            versions += added
        if damaged_ids := [point.point_id for point in points if is_damaged(manifest, point)]:
            warn(
                f"damaged points: {len(damaged_ids):,} (first {damaged_ids[0]}, "
                f"last {damaged_ids[-1]}); `fidsync verify` names the affected paths"
            )
        return versions

    with repository.pin_manifest() as manifest:
        versions = call_despite_losses(repository.catalog, manifest, read_versions)
    return list(itertools.dropwhile(lambda item: not (item.inode or item.is_damaged), versions))


def _is_continued(repository: Repository, manifest: Manifest, old: Version, new: Version) -> bool:
    """Compare by content, because a failback changes FIDs, data versions and change times."""
    if old.is_damaged or new.is_damaged:
        return False
    if not old.inode or not new.inode:
        return old.inode == new.inode
    old_view, view = (
        repository.open_view(manifest, point.point_id)
        for point in (old.last_point, new.first_point)
    )
    rows = _compare_files(repository, old_view, view, old.inode, new.inode)
    is_equal = rows["has_same_data"].all() and rows["has_same_attributes"].all()
    return is_equal and old.inode.mtime_ns == new.inode.mtime_ns


def _read_epoch_versions(
    repository: Repository, manifest: Manifest, path: bytes, points: list[Point]
) -> Iterator[Version]:
    def check_state(point: Point, inode: Inode | None) -> tuple[Inode | None, bool]:
        """Return `Version.inode` and `Version.is_damaged` in a damaged `point`."""
        tree = PointTree(repository.open_view(manifest, point.point_id), applies_rules=False)
        try:
            entry = tree.resolve_path(path)
        except PathNotFoundError:
            return None, False
        if entry.inode is None or find_damaged_inodes(tree.view, BitMap64([entry.fid])):
            return None, True
        return inode, entry.omission is not None

    def get_state(item: tuple[Point, Inode | None]) -> tuple[Inode | None, list[bool]]:
        point, inode = item
        return inode, [loss.affects_point(point.epoch, point.point_id) for loss in manifest.damage]

    view = repository.open_view(manifest, points[-1].point_id)
    states = zip(points, resolve_at_points(view, path, points), strict=True)
    finder, versions = ExactPointFinder(repository, manifest), []
    for (inode, damage_flags), group in itertools.groupby(states, get_state):
        if not (equal_points := _trim_inexact_points(finder, path, [point for point, _ in group])):
            continue
        # The last of them depends on the most lost rows.
        state = check_state(equal_points[-1], inode) if any(damage_flags) else (inode, False)
        versions.append(Version(equal_points[0], equal_points[-1], *state))
    for _, equal in itertools.groupby(versions, lambda item: (item.inode, item.is_damaged)):
        parts = list(equal)
        version = parts[0]._replace(last_point=parts[-1].last_point)
        yield from _split_at_repairs(repository, view, version, points)


def _split_at_repairs(
    repository: Repository, view: View, version: Version, points: list[Point]
) -> Iterator[Version]:
    """A resync can repair the data of a file. It then writes an equal row for the inode."""
    first, last, inode, is_lost = version
    if inode and stat.S_ISREG(inode.mode) and not is_lost and not view.manifest.damage:
        row_ids = view.list_versions(INODES, (inode.fid,))["point_id"]
        points = [
            p for p in points if first.point_id < p.point_id < last.point_id and p.is_complete
        ]
        points = [first, *points, last]

        def has_other_data(point: Point) -> bool:
            old, new = (repository.open_view(view.manifest, p.point_id) for p in (points[0], point))
            return not _compare_files(repository, old, new, inode, inode)["has_same_data"].all()

        while row_ids.is_between(points[0].point_id + 1, last.point_id).any() and has_other_data(
            last
        ):
            count = bisect.bisect_left(points, True, 1, key=has_other_data)
            yield version._replace(first_point=points[0], last_point=points[count - 1])
            del points[:count]
        first = points[0]
    yield version._replace(first_point=first)


def _compare_files(
    repository: Repository, old_view: View, view: View, old: Inode, new: Inode
) -> pl.DataFrame:
    pair = pl.DataFrame({"old_fid": old.fid, "fid": new.fid}).cast(pl.UInt64)
    return compare_inodes(repository.store, old_view, view, pair)


def _trim_inexact_points(finder: ExactPointFinder, path: bytes, points: list[Point]) -> list[Point]:
    """Return `points`, from the first to the last in which `path` is exact."""

    def find_exact_point(point: Point) -> Point | None:
        return (
            point
            if point.is_complete
            else finder.find_point([path], points[0].point_id, point.point_id)
        )

    if not (last := find_exact_point(points[-1])):
        return []
    points = [point for point in points if point.point_id <= last.point_id]
    if points[0].is_complete:
        return points
    return points[
        bisect.bisect_left(points, True, key=lambda point: bool(find_exact_point(point))) :
    ]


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
