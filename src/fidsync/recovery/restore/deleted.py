"""Restoring the files that were deleted since some time, each from the last point that has it."""

import dataclasses
import itertools
import operator
import posixpath
import stat
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, has_file_type, is_in_bitmap, to_bitmap
from fidsync.changelog.fid import union_bitmaps
from fidsync.recovery.destination.report import PathProblem, Report
from fidsync.recovery.destination.staging import is_staged_path
from fidsync.recovery.points.history import resolve_at_points
from fidsync.recovery.points.pairing import pair_trees
from fidsync.recovery.points.paths import find_paths, is_resolved, resolve_paths
from fidsync.recovery.points.point import IS_EXCLUDED, Omission, PointTree, is_damaged
from fidsync.recovery.points.rules import PathRules
from fidsync.recovery.points.selector import PointSelector, parse_command_time
from fidsync.recovery.points.times import format_time, to_datetime
from fidsync.recovery.points.tree import Inode, PathNotFoundError, get_directory_fids
from fidsync.recovery.restore.procedure import Restore
from fidsync.recovery.search.includes import find_related_fids
from fidsync.repository.format.catalog import PointMissingError, get_point_ids
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.tables import ENTRIES, INODES, Table
from fidsync.repository.query.links import read_links
from fidsync.repository.query.resolution import lookup_names, split_path
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store
from fidsync.text import escape_text

_EntryKey = tuple[int, bytes, int]  # Parent FID, name and FID.
_LACKS_DATA = has_file_type(stat.S_IFREG) & pl.col("data_version").is_null()
# An earlier point may have a version of such a file.
_IS_UNAVAILABLE = (
    pl.col("omission")
    .is_in([Omission.PENDING.value, Omission.NO_INODE.value])
    .fill_null(_LACKS_DATA)
)


class _Deletions(NamedTuple):
    point_id: int  # The last that has them.
    paths: list[bytes]
    excluded_paths: list[bytes]
    outdated_paths: list[bytes]  # Among `paths`. A later point has the file without its data.
    moved_paths: Sequence[bytes] = ()  # The point has their directory outside the selection.
    replaced_paths: Sequence[bytes] = ()  # Another file took their name, and was then renamed.
    displaced_paths: Sequence[bytes] = ()  # Their directory moved, and another has its path.


class _Removals(NamedTuple):
    keys_by_point: dict[int, set[_EntryKey]]  # By the last point that has the entry.
    deleted_fids: BitMap64  # Without the files that another has replaced.
    move_point_ids: BitMap64  # After each, a directory changed its path.
    replaced_keys: set[_EntryKey]  # Their name passed directly to another file.


def restore_deleted_files(restore: Restore, time_text: str, destination_path: Path) -> Report:
    """Add the selected entries that existed at or after `time_text`, but not in the last point.

    A renamed file is not deleted, and neither is one whose name another file has taken.
    """
    points = _list_points(restore, time_text)
    if damaged_ids := [point.point_id for point in points if is_damaged(restore.manifest, point)]:
        restore.warn(f"point {damaged_ids[0]} is damaged, so some deleted files may not be found")
    _warn_of_pruned_start(restore, time_text, points)
    restore.report_progress("Listing deleted files", 0, None)
    read_last_root(restore, time_text)
    patterns = restore.selection.list_required_patterns()
    total = Report(point_id=points[-1].point_id, unmatched_patterns=patterns)
    if pruned_count := _count_pruned_points(restore):
        reason = (
            f"points were pruned while this restore was interrupted (count: {pruned_count:,}), "
            "so any deleted file can be missing or in an older version"
        )
        total.lost_files.append(PathProblem(b".", reason))
    creating_point_ids: dict[bytes, list[int]] = {}
    for deletions in _list_deletions(restore, points):
        point_id, paths, excluded_paths, outdated_paths, *_ = deletions
        total.excluded_entry_count += len(excluded_paths)
        total.lost_files += _list_problems(restore, deletions)
        if paths:
            part = dataclasses.replace(
                restore,
                selector=PointSelector(point_id, allows_pending=True),
                selection=restore.selection._replace(paths=tuple(paths), is_recursive=False),
                required_paths=(),
                discards_other_restore=True,
                defers_flags=True,
                creating_point_ids=creating_point_ids,
            )
            total.add_report(part.add_missing_entries(destination_path))
            for path in collect_ancestors(paths):
                creating_point_ids.setdefault(path, []).append(point_id)
        total.outdated_files += (_get_relative_path(restore, path) for path in outdated_paths)
    restore.set_flags(destination_path, total)
    return total


def _list_problems(restore: Restore, deletions: _Deletions) -> Iterator[PathProblem]:
    point = f"point {deletions.point_id}"
    paths_by_reason = {
        f"deleted, and under another path in {point}; see `fidsync diff`": deletions.moved_paths,
        f"deleted or overwritten after {point} by a file that was then renamed; "
        f"restore it from {point} if it is needed": deletions.replaced_paths,
        f"deleted from a renamed directory whose old path has another directory; "
        f"restore it from {point} into the renamed one": deletions.displaced_paths,
    }
    for reason, paths in paths_by_reason.items():
        yield from (PathProblem(_get_relative_path(restore, path), reason) for path in paths)


def _warn_of_pruned_start(restore: Restore, time_text: str, points: list[Point]) -> None:
    """Pruning discards the times that would separate earlier deletions from later ones."""
    first_id, cut_time_ns = points[0].point_id, points[0].cut_time_ns
    is_earlier = to_datetime(cut_time_ns) < parse_command_time(time_text)
    if is_earlier and len(points) > 1 and points[1].point_id > first_id + 1:
        restore.warn(
            f"the points after point {first_id} were pruned, so this restores what was deleted "
            f"since {format_time(cut_time_ns)}, which precedes --deleted-since"
        )


def _get_relative_path(restore: Restore, path: bytes) -> bytes:
    root = restore.selection.root
    return posixpath.basename(path) if path == root else posixpath.relpath(path, root)


def collect_ancestors(paths: list[bytes]) -> set[bytes]:
    """Return `paths` and all their ancestors."""
    ancestors = set()
    for path in paths:
        while path not in ancestors:
            ancestors.add(path)
            path = posixpath.dirname(path)
    return ancestors


def read_last_root(restore: Restore, time_text: str) -> Inode | None:
    """Return the last version of the selection's root. Each selected path must have had one."""
    points = _list_points(restore, time_text)
    epochs = _open_epochs(restore, points)

    def read_last_inode(path: bytes) -> Inode:
        for view, group in epochs:
            if inodes := list(filter(None, resolve_at_points(view, path, group))):
                return inodes[-1]._replace(atime_ns=inodes[-1].mtime_ns)  # It is not read.
        raise PathNotFoundError(
            f"{escape_text(path)} does not exist in any point since {points[0].point_id}"
        )

    inodes = {path: read_last_inode(path) for path in _get_root_paths(restore)}
    return inodes.get(root := restore.selection.root) or read_last_inode(root)


def find_point_range(restore: Restore, time_text: str) -> tuple[int, ...]:
    """Return the first and the last point ID, and the number of retained points in that range."""
    repository, manifest = restore.repository, restore.manifest
    last_point_id = restore.selector.find_candidate(repository, manifest).point_id
    first_point_id = 0
    with suppress(PointMissingError):  # `time_text` precedes all points.
        start = PointSelector(time_text=time_text)
        first_point_id = start.find_candidate(repository, manifest).point_id
    first_point_id = min(first_point_id, last_point_id)
    return first_point_id, last_point_id, _count_points(restore, first_point_id, last_point_id)


def _count_points(restore: Restore, first_id: int, last_id: int) -> int:
    return get_point_ids(restore.manifest).range_cardinality(first_id, last_id + 1)


def _count_pruned_points(restore: Restore) -> int:
    match restore.point_range:
        case (first_id, last_id, point_count):  # Older releases saved no count.
            return max(point_count - _count_points(restore, first_id, last_id), 0)
    return 0


def _list_points(restore: Restore, time_text: str) -> list[Point]:
    """A bound that was pruned during an interruption moves outward to the next point."""
    first_id, last_id, *_ = restore.point_range or find_point_range(restore, time_text)
    points = restore.repository.catalog.list_points(restore.manifest, omits_fid_sets=True)
    point_ids = [point.point_id for point in points]
    return points[
        max(bisect_right(point_ids, first_id) - 1, 0) : bisect_left(point_ids, last_id) + 1
    ]


def _open_epochs(restore: Restore, points: list[Point]) -> list[tuple[View, list[Point]]]:
    """Return the last view and the `points` of each epoch, newest first."""
    groups = [list(group) for _, group in itertools.groupby(points, lambda point: point.epoch)]
    return [(_open_view(restore, group[-1]), group) for group in reversed(groups)]


def _open_view(restore: Restore, point: Point) -> View:
    return restore.repository.open_view(restore.manifest, point.point_id)


def _get_root_paths(restore: Restore) -> Sequence[bytes]:
    return restore.selection.paths or [restore.selection.root]


def _list_deletions(restore: Restore, points: list[Point]) -> Iterator[_Deletions]:
    """Yield newer points first."""
    (last_view, last_group), *epochs = _open_epochs(restore, points)

    def list_absent(view: View, group: list[Point], fids: BitMap64) -> Iterator[_Deletions]:
        for point_id, *path_lists, displaced in _list_epoch_deletions(restore, view, group, fids):
            absent_paths = (_select_absent(last_view, paths) for paths in path_lists)
            yield _Deletions(point_id, *absent_paths)._replace(displaced_paths=displaced)

    yield from list_absent(last_view, last_group, BitMap64())
    for view, group in epochs:
        later_points = (p for p in points if p.point_id > view.point_id and p.is_complete)
        successor = _open_view(restore, next(later_points, points[-1]))
        omitted_fids = union_bitmaps(
            _find_omitted_files(restore.repository.store, view, successor, path)
            for path in _get_root_paths(restore)
        )
        yield from list_absent(view, group, omitted_fids)


def _select_absent(view: View, paths: Sequence[bytes]) -> list[bytes]:
    steps = resolve_paths(view, paths)
    return [path for path in paths if not is_resolved(path, steps[path])]


def _find_directories(view: View, path: bytes, points: list[Point]) -> BitMap64:
    inodes = resolve_at_points(view, path, points)
    return BitMap64({inode.fid for inode in inodes if inode and stat.S_ISDIR(inode.mode)})


def _resolve_path(view: View, path: bytes) -> int | None:
    fids = lookup_names(view, names := split_path(path))
    return fids[-1] if len(fids) > len(names) else None


def _find_omitted_files(store: Store, old: View, new: View, path: bytes) -> BitMap64:
    """Return the FIDs in `old`, at or below `path`, whose path `new` lacks."""
    old_fid, fid = _resolve_path(old, path), _resolve_path(new, path)
    pages = pair_trees(store, old, new, old_fid, fid)
    fids = union_bitmaps(to_bitmap(page.filter(page["fid"].is_null())["old_fid"]) for page in pages)
    return fids | BitMap64([old_fid] if old_fid and not fid else [])


class _ConflictFinder:
    """Finds the deleted entries that may not belong at their path. It gets newer points first."""

    def __init__(self, restore: Restore, last_view: View, replaced_keys: set[_EntryKey]) -> None:
        self._restore = restore
        self._last_view = last_view
        self._replaced_keys = replaced_keys
        self._later_links: set[tuple[int, bytes]] = set()  # Of the deletions in later points.
        self._conflicts: set[tuple[int, bytes]] = set()  # Parent FID and path.
        self._restored_directories: dict[tuple[bytes, ...], int] = {}  # FIDs by path components.

    def find_conflicts(
        self, view: View, keys: set[_EntryKey], paths: dict[_EntryKey, bytes], rows: pl.DataFrame
    ) -> tuple[_Deletions, set[_EntryKey]]:
        """Return the paths to report, and the keys of the `rows` that must not be restored.

        The removed `keys` of `view` include those of the pruned points that followed it.
        """
        link_counts = Counter(key[:2] for key in keys)
        self._later_links.update(link for link, count in link_counts.items() if count > 1)
        paths = {key: paths[key] for key in _list_keys(rows)}
        new_paths = {
            key: path for key, path in paths.items() if (key[0], path) not in self._conflicts
        }
        parent_fids = self._find_displaced_parents(view, new_paths)
        displaced_keys = {key for key in new_paths if key[0] in parent_fids}
        replaced_keys = {
            key
            for key in _list_keys(rows.remove(has_file_type(stat.S_IFDIR)))
            if key in new_paths and key in self._replaced_keys and key[:2] not in self._later_links
        }
        self._conflicts.update((key[0], paths[key]) for key in displaced_keys | replaced_keys)
        deletions = _Deletions(
            view.point_id,
            [],
            [],
            [],
            replaced_paths=sorted(paths[key] for key in replaced_keys),
            displaced_paths=sorted(paths[key] for key in displaced_keys - replaced_keys),
        )
        return deletions, {key for key, path in paths.items() if (key[0], path) in self._conflicts}

    def add_deletions(
        self, view: View, keys: set[_EntryKey], paths: dict[_EntryKey, bytes]
    ) -> None:
        """Record the removed `keys` of `view`, and the `paths` that are restored from it."""
        self._later_links.update(key[:2] for key in keys)
        child_paths = {key[0]: path for key, path in paths.items()}
        for parent_fid, fids in _resolve_ancestors(view, paths).items():
            names = tuple(split_path(child_paths[parent_fid]))
            for depth, fid in enumerate(fids):
                self._restored_directories.setdefault(names[:depth], fid)

    def _find_displaced_parents(self, view: View, paths: dict[_EntryKey, bytes]) -> set[int]:
        """Return the parents at or below a directory that is still selected, but whose path in
        `view` leads to another directory in the last point or in a later part of the restore.
        """
        child_paths = {key[0]: path for key, path in paths.items()}
        last_ancestors, displaced = _resolve_ancestors(self._last_view, paths), defaultdict(set)
        for parent_fid, fids in _resolve_ancestors(view, paths).items():
            names, last_fids = (
                tuple(split_path(child_paths[parent_fid])),
                last_ancestors[parent_fid],
            )
            for depth in reversed(range(len(fids))):
                if depth < len(last_fids):
                    last_fid: int | None = last_fids[depth]
                else:
                    last_fid = self._restored_directories.get(names[:depth])
                if last_fid == fids[depth]:
                    break
                if last_fid:
                    displaced[fids[depth]].add(parent_fid)
        if not displaced:
            return set()
        keys = _find_entry_paths(self._restore, self._last_view, set(), BitMap64(displaced))
        rows = PointTree(self._last_view).read_entries(_create_entry_frame(keys))
        return {parent_fid for fid in rows["fid"] for parent_fid in displaced[fid]}


def _list_epoch_deletions(
    restore: Restore, last_view: View, points: list[Point], omitted_fids: BitMap64
) -> Iterator[_Deletions]:
    """`omitted_fids` are in the last of `points`, but did not reach the next epoch."""
    removals = _find_removals(restore, last_view, points)
    keys_by_point, deleted_fids, move_point_ids, replaced_keys = removals
    conflict_finder = _ConflictFinder(restore, last_view, replaced_keys)
    deleted_fids |= omitted_fids  # Those that have no link left and are not found yet.
    # Their last name is not selected or is excluded, which an earlier path need not have been.
    moved_fids = omitted_fids.copy()
    unavailable: dict[_EntryKey, tuple[int, bytes]] = {}  # The last point ID, and the path.
    excluded: dict[int, list[bytes]] = {}  # The last paths of each FID.
    searched_fids = omitted_fids  # Any of their names is selected.
    restored_paths: set[bytes] = set()

    def scan_points() -> Iterator[Point]:
        """The data of a deleted file can precede `points`."""
        yield from reversed(points)
        fids = BitMap64(key[2] for key in unavailable) | BitMap64(excluded)
        moved_fids.intersection_update(fids)
        for point in _list_earlier_points(restore, last_view, points[0], fids):
            if unavailable or excluded:
                yield point

    for successor, point in itertools.pairwise(itertools.chain([None], scan_points())):
        assert point
        if keys := keys_by_point[point.point_id]:
            assert successor
            views = _open_view(restore, point), _open_view(restore, successor)
            renamed_fids = _select_renamed(*views, BitMap64(key[2] for key in keys) - deleted_fids)
            keys = {key for key in keys if key[2] not in renamed_fids}
        if successor and (
            point.point_id in move_point_ids or point.exclude_patterns != successor.exclude_patterns
        ):
            searched_fids = searched_fids | (moved_fids & deleted_fids)
        if not (keys := keys | unavailable.keys()) and not searched_fids:
            continue
        tree = PointTree(_open_view(restore, point))
        paths = _find_entry_paths(restore, tree.view, keys, searched_fids)
        moved_fids.update(key[2] for key in keys)
        if successor and (other_keys := keys - paths.keys() - unavailable.keys()):
            moved_paths = _find_moved_paths(restore, tree, successor, other_keys)
            yield _Deletions(point.point_id, [], [], [], moved_paths)
        rows = _read_entries(tree, paths)
        if patterns := restore.selection.include_patterns:
            rows = rows.filter(PathRules.from_view(tree.view, patterns).match_entries(rows))
        last_paths = {key[2]: path for key, (_, path) in unavailable.items()}
        later_fids = last_paths.keys() | excluded.keys()
        included_rows = rows.remove(IS_EXCLUDED)
        conflicts, conflict_keys = conflict_finder.find_conflicts(
            tree.view, keys, paths, included_rows
        )
        yield conflicts
        unavailable_keys = set(_list_keys(rows.filter(_IS_UNAVAILABLE))) - conflict_keys
        for key in unavailable_keys:
            unavailable.setdefault(key, (point.point_id, paths[key]))
        excluded_paths = defaultdict(list)
        for key in _list_keys(rows.filter(IS_EXCLUDED)):
            excluded_paths[key[2]].append(paths[key])
        excluded = dict(excluded_paths) | excluded
        rows = rows.remove(_IS_UNAVAILABLE | IS_EXCLUDED)
        # A file stays unavailable if another file has the path that it had with its data.
        found = {key: paths[key] for key in _list_keys(rows) if key not in conflict_keys}
        old_paths = [path for key, path in found.items() if last_paths.get(key[2], path) != path]
        taken_paths = set(old_paths) - (set(_select_absent(last_view, old_paths)) - restored_paths)
        found = {key: path for key, path in found.items() if path not in taken_paths}
        conflict_finder.add_deletions(tree.view, keys, found)
        found_keys = found.keys() | conflict_keys
        found_fids = BitMap64(key[2] for key in found_keys) & deleted_fids
        unavailable = {
            key: value
            for key, value in unavailable.items()
            if key in unavailable_keys or (key not in found_keys and key[2] not in found_fids)
        }
        deleted_fids -= found_fids
        searched_fids = BitMap64(key[2] for key in unavailable) & deleted_fids
        excluded = {fid: value for fid, value in excluded.items() if fid not in found_fids}
        outdated_fids = later_fids & set(rows.filter(has_file_type(stat.S_IFREG))["fid"])
        # After an atomic save, the version without data has the same path but another FID.
        later_paths = {path for _, path in unavailable.values()}.union(*excluded.values())
        outdated_paths = [
            path
            for key, path in found.items()
            if (key[2] in outdated_fids or path in later_paths) and path not in restored_paths
        ]
        restored_paths.update(found.values())
        yield _Deletions(point.point_id, list(found.values()), [], outdated_paths)

    yield _Deletions(last_view.point_id, [], list(itertools.chain(*excluded.values())), [])
    unavailable_paths = defaultdict(list)  # Their restore reports them.
    for point_id, path in unavailable.values():
        unavailable_paths[point_id].append(path)
    yield from (_Deletions(*item, [], []) for item in unavailable_paths.items())


def _list_earlier_points(restore: Restore, view: View, first: Point, fids: BitMap64) -> list[Point]:
    """Return the points before `first` that can have the data of one of `fids`, newest first."""
    start_id = first.point_id
    for page in _scan_versions(view, INODES, fids):
        start_id = min([start_id, *page.remove(pl.col("deleted") | _LACKS_DATA)["point_id"]])
    points = restore.repository.catalog.scan_points(restore.manifest, omits_fid_sets=True)
    points = itertools.takewhile(lambda point: point.point_id >= start_id, points)
    return [p for p in points if p.epoch == first.epoch and p.point_id < first.point_id]


def _read_entries(tree: PointTree, paths: dict[_EntryKey, bytes]) -> pl.DataFrame:
    """An entry below an unavailable directory is pending: a restore stops at that directory."""
    rows = tree.read_all_entries(_create_entry_frame(paths))
    ancestors = _resolve_ancestors(tree.view, paths)
    inodes = tree.read_inodes(BitMap64(itertools.chain(*ancestors.values())))
    unavailable_fids = set(inodes.filter(_IS_UNAVAILABLE)["fid"])
    parent_fids = BitMap64(fid for fid in ancestors if unavailable_fids & set(ancestors[fid]))
    if_pending = pl.when(is_in_bitmap(parent_fids, "parent_fid") & ~IS_EXCLUDED)
    omission = if_pending.then(pl.lit(Omission.PENDING.value)).otherwise("omission")
    return rows.with_columns(omission=omission)


def _resolve_ancestors(view: View, paths: dict[_EntryKey, bytes]) -> dict[int, list[int]]:
    """By parent FID, return the FIDs in `view` of the ancestors in `paths`, from the root on."""
    child_paths = {key[0]: path for key, path in paths.items()}
    steps = resolve_paths(view, child_paths.values())
    return {
        fid: [step.fid for step in steps[path][: len(split_path(path))]]
        for fid, path in child_paths.items()
    }


def _create_entry_frame(keys: Iterable[_EntryKey]) -> pl.DataFrame:
    return pl.DataFrame(list(keys), ENTRY_SCHEMA, orient="row")


def _find_moved_paths(
    restore: Restore, tree: PointTree, successor: Point, keys: set[_EntryKey]
) -> list[bytes]:
    """Return the paths of the `keys` of `tree` whose directory is selected only in `successor`.

    No point shows whether the deletion or the rename came first.
    """
    entries = tree.view.lookup_entries(_create_entry_frame(keys))
    keys = keys & set(_list_keys(entries))  # Only pruned points had the others.
    rows = tree.read_entries(_create_entry_frame(keys))
    view, directories = _open_view(restore, successor), dict[int, bytes]()
    rows = rows.join(view.read_inodes(to_bitmap(rows["fid"])), on="fid", how="anti")
    for root_path in _get_root_paths(restore):
        links = find_paths(view, to_bitmap(rows["parent_fid"]), root_path)
        directories |= {fid: min(paths.values()) for fid, paths in links.items()}
        directories[_resolve_path(view, root_path) or 0] = root_path
    rows = rows.filter(is_in_bitmap(BitMap64(directories), "parent_fid"))
    if patterns := restore.selection.include_patterns:
        rows = rows.filter(PathRules.from_view(view, patterns).match_entries(rows))
    paths = (posixpath.join(directories[fid], name) for fid, name, _ in _list_keys(rows))
    return sorted(path for path in paths if not is_staged_path(path))


def _find_removals(restore: Restore, view: View, points: list[Point]) -> _Removals:
    point_ids, paths = BitMap64(point.point_id for point in points), _get_root_paths(restore)

    def get_previous_id(point_id: int) -> int:
        return point_ids[max(point_ids.rank(point_id - 1) - 1, 0)]

    patterns = restore.selection.include_patterns
    related_fids = find_related_fids(view, paths, patterns, restore.report_progress)
    rows: list[tuple[Any, ...]] = [
        ((parent_fid, name, fid), get_previous_id(end_id), *flags)
        for page in _scan_removals(view, points, paths, related_fids)
        for parent_fid, name, fid, end_id, *flags in page.iter_rows()
    ]
    deleted_fids = BitMap64(key[2] for key, _, is_deleted, *_ in rows if is_deleted)
    last_ids = {fid: get_previous_id(id_) for fid, id_ in _scan_tombstones(view, deleted_fids)}
    parent_fids, unlinked_fids = BitMap64(row[0][0] for row in rows), BitMap64()
    removals = _Removals(defaultdict(set), deleted_fids, BitMap64(), set())
    for key, point_id, is_deleted, is_live_directory, is_name_free, is_replaced in rows:
        fid = key[2]
        is_last_name = is_deleted and last_ids.get(fid, point_id) == point_id
        if is_live_directory or (fid in parent_fids and not is_last_name):
            removals.move_point_ids.add(point_id)
        if is_last_name and is_name_free:
            unlinked_fids.add(fid)
        if is_replaced and is_name_free and (is_last_name or not is_deleted):
            removals.replaced_keys.add(key)
    fids_by_point: dict[int, BitMap64] = defaultdict(BitMap64)
    for fid in BitMap64(last_ids) - unlinked_fids:
        fids_by_point[last_ids[fid]].add(fid)
    for point_id, fids in fids_by_point.items():
        old_view = restore.repository.open_view(restore.manifest, point_id)
        deleted_fids -= _select_replaced(old_view, view, fids)
    for key, point_id, _, is_live_directory, is_name_free, _ in rows:
        if key[2] in deleted_fids or (is_name_free and not is_live_directory):
            removals.keys_by_point[point_id].add(key)
    for path in paths:  # A rename of an ancestor removes no entry at or below `path`.
        root_fids = [inode and inode.fid for inode in resolve_at_points(view, path, points)]
        pairs = zip(point_ids, itertools.pairwise(root_fids), strict=False)
        removals.move_point_ids.update(point_id for point_id, (old, new) in pairs if old != new)
    return removals


def _scan_tombstones(view: View, fids: BitMap64) -> Iterator[tuple[int, int]]:
    """Yield each FID with the ID of the point that deleted it."""
    for page in _scan_versions(view, INODES, fids):
        yield from page.filter("deleted")["fid", "point_id"].iter_rows()


def _select_replaced(old: View, new: View, fids: BitMap64) -> BitMap64:
    """Return the `fids` whose names in `old` all belong to other files in `new`."""
    links = read_links(old, fids)
    free_links = links.join(new.lookup_entries(links), ENTRIES.key_columns, "anti")
    return to_bitmap(links["fid"]) - to_bitmap(free_links["fid"])


def _list_keys(rows: pl.DataFrame) -> list[_EntryKey]:
    return rows["parent_fid", "name", "fid"].rows()


def _select_renamed(old: View, new: View, fids: BitMap64) -> BitMap64:
    """Return the `fids` that have gained as many links as they have lost."""
    old_counts, counts = (Counter(read_links(view, fids)["fid"]) for view in (old, new))
    return BitMap64(fid for fid in fids if counts[fid] >= old_counts[fid])


def _find_entry_paths(
    restore: Restore, view: View, keys: set[_EntryKey], fids: BitMap64
) -> dict[_EntryKey, bytes]:
    """Return the selected entries of `view` that are among `keys` or that name one of `fids`."""
    paths: dict[_EntryKey, bytes] = {}
    all_fids = fids | BitMap64(key[2] for key in keys)
    for root_path in _get_root_paths(restore):
        for fid, links in find_paths(view, all_fids, root_path).items():
            paths |= {(*link, fid): path for link, path in links.items()}
        path_fids = lookup_names(view, names := split_path(root_path))
        if len(path_fids) > len(names) > 0:
            paths[path_fids[-2], names[-1], path_fids[-1]] = root_path
    return {
        key: path
        for key, path in paths.items()
        if (key in keys or key[2] in fids) and not is_staged_path(path)
    }


def _scan_removals(
    view: View, points: list[Point], paths: Sequence[bytes], related_fids: BitMap64 | None
) -> Iterator[pl.DataFrame]:
    """Yield the removed entries at or below `paths`, or only the names that `related_fids` had.

    `end_point_id` removed the entry, and `is_deleted` means that `view` lacks its inode.
    """

    def select_removals(versions: pl.DataFrame) -> tuple[pl.DataFrame, BitMap64]:
        """Also return the FIDs that may be directories."""
        next_fid = pl.when(~pl.col("deleted")).then("fid").shift(-1).over(ENTRIES.key_columns)
        entries = versions.with_columns(
            is_replaced=(next_fid != pl.col("fid")).fill_null(False),
            end_point_id=pl.col("point_id").shift(-1).over(ENTRIES.key_columns),
            is_name_free=pl.col("deleted").last().over(ENTRIES.key_columns),
        ).filter(~pl.col("deleted"))
        inodes = view.read_inodes(fids := to_bitmap(entries["fid"]))
        deleted_fids, live_fids = fids - to_bitmap(inodes["fid"]), get_directory_fids(inodes)
        removals = entries.filter(pl.col("end_point_id") > points[0].point_id)
        is_deleted = is_in_bitmap(deleted_fids).alias("is_deleted")
        is_live_directory = is_in_bitmap(live_fids).alias("is_live_directory")
        columns = *ENTRY_SCHEMA, "end_point_id", is_deleted, is_live_directory, "is_name_free"
        return removals.select(*columns, "is_replaced"), deleted_fids | live_fids

    for parent_path, name in (posixpath.split(path) for path in paths if path != b"/"):
        for parent_fid in _find_directories(view, parent_path, points):
            yield select_removals(view.list_versions(ENTRIES, (parent_fid, name)))[0]
    directory_fids = union_bitmaps(_find_directories(view, path, points) for path in paths)
    visited_fids = BitMap64()
    while directory_fids := directory_fids - visited_fids:
        visited_fids |= directory_fids
        pages, directory_fids = _scan_versions(view, ENTRIES, directory_fids), BitMap64()
        if related_fids is not None:
            is_related = is_in_bitmap(related_fids).any().over(ENTRIES.key_columns)
            pages = map(operator.methodcaller("filter", is_related), pages)
        for removals, fids in map(select_removals, pages):
            directory_fids |= fids
            yield removals


def _scan_versions(view: View, table: Table, fids: BitMap64) -> Iterator[pl.DataFrame]:
    """`fids` are values of the first key column."""
    is_selected = is_in_bitmap(fids, table.key_columns[0]) & (pl.col("point_id") <= view.point_id)
    return view.scanner.scan_versions(
        table,
        view.list_runs(table),
        lambda bounds: bounds.overlaps_fids(fids),
        lambda rows: rows.filter(is_selected),
    )
