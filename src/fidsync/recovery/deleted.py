"""Restoring the files that were deleted since some time, each from the last point that has it."""

import dataclasses
import itertools
import stat
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, has_file_type, is_in_bitmap, to_bitmap
from fidsync.changelog.fid import union_bitmaps
from fidsync.recovery.destination.report import Report
from fidsync.recovery.history import resolve_at_points
from fidsync.recovery.pairing import pair_trees
from fidsync.recovery.paths import find_paths
from fidsync.recovery.point import Omission, PointTree, is_damaged
from fidsync.recovery.restore import Restore
from fidsync.recovery.rules import PathRules
from fidsync.recovery.selector import PointSelector
from fidsync.recovery.tree import PathNotFoundError, get_directory_fids
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.query.resolution import lookup_names, split_path
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store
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
        if min(first_point_id, last_point.point_id) <= point.point_id <= last_point.point_id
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
    epochs = [list(group) for _, group in itertools.groupby(points, lambda point: point.epoch)]
    views = [restore.repository.open_view(restore.manifest, group[-1].point_id) for group in epochs]
    root_paths = restore.selection.paths or [restore.selection.root]
    root_fids = [BitMap64() for _ in epochs]
    for path in root_paths:
        path_fids = [
            _find_directories(view, path, group) for view, group in zip(views, epochs, strict=True)
        ]
        if not any(path_fids):
            raise PathNotFoundError(
                f"{escape_text(path)} is not a directory in any point since {points[0].point_id}"
            )
        root_fids = list(map(BitMap64.union, root_fids, path_fids))

    yield from _list_epoch_deletions(restore, epochs[-1], root_fids[-1], BitMap64())
    for index in reversed(range(len(epochs) - 1)):
        group, view = epochs[index], views[index]
        later_ids = (p.point_id for p in points if p.point_id > view.point_id and p.is_complete)
        successor = restore.repository.open_view(
            restore.manifest, next(later_ids, points[-1].point_id)
        )
        omitted_fids = union_bitmaps(
            _find_omitted_files(restore.repository.store, view, successor, path)
            for path in root_paths
        )
        for point_id, paths in _list_epoch_deletions(
            restore, group, root_fids[index], omitted_fids
        ):
            if paths := [path for path in paths if not _resolve_path(views[-1], path)]:
                yield point_id, paths


def _find_directories(view: View, path: bytes, points: list[Point]) -> BitMap64:
    inodes = resolve_at_points(view, path, points)
    return BitMap64({inode.fid for inode in inodes if inode and stat.S_ISDIR(inode.mode)})


def _resolve_path(view: View, path: bytes) -> int | None:
    fids = lookup_names(view, names := split_path(path))
    return fids[-1] if len(fids) > len(names) else None


def _find_omitted_files(store: Store, old: View, new: View, path: bytes) -> BitMap64:
    """Return the FIDs in `old`, below `path`, whose path `new` lacks."""
    pages = pair_trees(store, old, new, _resolve_path(old, path), _resolve_path(new, path))
    return union_bitmaps(to_bitmap(page.filter(page["fid"].is_null())["old_fid"]) for page in pages)


def _list_epoch_deletions(
    restore: Restore, points: list[Point], root_fids: BitMap64, omitted_fids: BitMap64
) -> Iterator[tuple[int, list[bytes]]]:
    """`omitted_fids` are in the last of `points`, but did not reach the next epoch."""
    repository, selection = restore.repository, restore.selection
    last_view = repository.open_view(restore.manifest, points[-1].point_id)
    root_paths = selection.paths or [selection.root]
    point_ids = BitMap64(point.point_id for point in points)
    fids_by_point: dict[int, BitMap64] = defaultdict(BitMap64, {last_view.point_id: omitted_fids})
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
