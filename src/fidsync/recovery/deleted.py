"""Restoring the files that were deleted since some time, each from the last point that has it."""

import dataclasses
import stat
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, has_file_type, is_in_bitmap, to_bitmap
from fidsync.recovery.destination.report import Report
from fidsync.recovery.history import resolve_at_points
from fidsync.recovery.paths import find_paths
from fidsync.recovery.point import Omission, PointTree, is_damaged
from fidsync.recovery.restore import Restore
from fidsync.recovery.rules import PathRules
from fidsync.recovery.selector import PointSelector
from fidsync.recovery.tree import PathNotFoundError, get_directory_fids
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.query.view import View
from fidsync.text import escape_text


def restore_deleted_files(restore: Restore, time_text: str, destination_path: Path) -> Report:
    """Add the selected files that existed at or after `time_text`, but not in the last point.

    A renamed file is not deleted, and neither is one whose name another file has taken.
    """
    repository, manifest = restore.repository, restore.manifest
    last_point = restore.selector.find_candidate(repository, manifest)
    first_point_id = 0
    with suppress(PointMissingError):  # `time_text` precedes all points.
        start = PointSelector(time_text=time_text)
        first_point_id = start.find_candidate(repository, manifest).point_id
    points = [
        point
        for point in repository.catalog.list_points(manifest)
        if point.epoch == last_point.epoch
        and min(first_point_id, last_point.point_id) <= point.point_id <= last_point.point_id
    ]
    if damaged_ids := [point.point_id for point in points if is_damaged(manifest, point)]:
        restore.warn(f"point {damaged_ids[0]} is damaged, so some deleted files may not be found")
    restore.report_progress("Listing deleted files", 0, None)
    total = Report(point_id=last_point.point_id)
    for point_id, paths in _list_deleted_paths(restore, points):
        report = dataclasses.replace(
            restore,
            selector=PointSelector(point_id, allows_pending=True),
            selection=restore.selection._replace(paths=tuple(paths)),
            required_paths=(),
        ).add_missing_entries(destination_path, discards_other_restore=True)
        total.written_entry_count += report.written_entry_count
        total.failure_counts = dict(Counter(total.failure_counts) + Counter(report.failure_counts))
        for name in Report.__struct_fields__:
            if isinstance(items := getattr(report, name), list):
                getattr(total, name).extend(items)
    return total


def _list_deleted_paths(restore: Restore, points: list[Point]) -> Iterator[tuple[int, list[bytes]]]:
    """Yield point IDs, newest first, each with the deleted files that it is the last to have."""
    repository, selection = restore.repository, restore.selection
    last_view = repository.open_view(restore.manifest, points[-1].point_id)
    root_paths, root_fids = selection.paths or [selection.root], BitMap64()
    for path in root_paths:
        inodes = resolve_at_points(last_view, path, points)
        fids = {inode.fid for inode in inodes if inode and stat.S_ISDIR(inode.mode)}
        if not fids:
            raise PathNotFoundError(
                f"{escape_text(path)} is not a directory in any point since {points[0].point_id}"
            )
        root_fids.update(fids)

    point_ids = BitMap64(point.point_id for point in points)
    fids_by_point: dict[int, BitMap64] = defaultdict(BitMap64)
    for fid, end_point_id in _scan_deletions(last_view, root_fids):
        if count := point_ids.rank(end_point_id - 1):
            fids_by_point[point_ids[count - 1]].add(fid)

    pending_fids, found_fids = BitMap64(), BitMap64()
    pending_paths: dict[tuple[int, bytes], int] = {}  # FID and path to the last point ID.
    for point in reversed(points):
        if not (candidates := (fids_by_point[point.point_id] | pending_fids) - found_fids):
            continue
        tree = PointTree(repository.open_view(restore.manifest, point.point_id))
        paths = {
            (*link, fid): path
            for root_path in root_paths
            for fid, links in find_paths(tree.view, candidates, root_path).items()
            for link, path in links.items()
        }
        rows = tree.read_entries(pl.DataFrame(list(paths), ENTRY_SCHEMA, orient="row"))
        rows = rows.filter(~has_file_type(stat.S_IFDIR).fill_null(False))
        if selection.include_patterns:
            rules = PathRules.from_view(tree.view, selection.include_patterns)
            rows = rows.filter(rules.match_entries(rows))
        # An earlier point may have an older version of a pending file.
        pending_fids = to_bitmap(rows.filter(omission=Omission.PENDING.value)["fid"])
        for row in rows.filter(is_in_bitmap(pending_fids))["parent_fid", "name", "fid"].rows():
            pending_paths.setdefault((row[2], paths[row]), point.point_id)
        rows = rows.filter(~is_in_bitmap(pending_fids))
        found_fids |= to_bitmap(rows["fid"])
        if rows.height:
            yield point.point_id, [paths[row] for row in rows["parent_fid", "name", "fid"].rows()]

    unavailable_paths = defaultdict(list)  # Their restore reports them as pending.
    for (fid, path), point_id in pending_paths.items():
        if fid not in found_fids:
            unavailable_paths[point_id].append(path)
    yield from unavailable_paths.items()


def _scan_deletions(view: View, directory_fids: BitMap64) -> Iterator[tuple[int, int]]:
    """Yield each deleted FID that was below `directory_fids`, and the point that removed it."""
    visited_fids = BitMap64()
    while directory_fids := directory_fids - visited_fids:
        visited_fids |= directory_fids
        pages, directory_fids = _scan_entry_versions(view, directory_fids), BitMap64()
        for versions in pages:
            entries = versions.with_columns(
                end_point_id=pl.col("point_id").shift(-1).over(ENTRIES.key_columns),
                is_name_free=pl.col("deleted").last().over(ENTRIES.key_columns),
            ).filter(~pl.col("deleted"))
            fids = to_bitmap(entries["fid"])
            inodes = view.read_inodes(fids)
            deleted_fids = fids - to_bitmap(inodes["fid"])
            directory_fids |= deleted_fids | get_directory_fids(inodes)
            deletions = entries.filter(is_in_bitmap(deleted_fids), "is_name_free")
            yield from deletions["fid", "end_point_id"].iter_rows()


def _scan_entry_versions(view: View, parent_fids: BitMap64) -> Iterator[pl.DataFrame]:
    is_selected = is_in_bitmap(parent_fids, "parent_fid") & (pl.col("point_id") <= view.point_id)
    return view.scanner.scan_versions(
        ENTRIES,
        view.list_runs(ENTRIES),
        lambda bounds: bounds.overlaps_fids(parent_fids),
        lambda rows: rows.filter(is_selected),
    )
