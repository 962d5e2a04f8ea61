"""Restoring the paths that `fidsync find` has listed, each from the point that it names."""

import dataclasses
import posixpath
from collections import defaultdict
from collections.abc import Sequence

from fidsync.recovery.destination.report import PathProblem, Report
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.restore.deleted import collect_ancestors
from fidsync.recovery.restore.procedure import Restore
from fidsync.recovery.restore.shared import SharedRestore
from fidsync.recovery.search.find import Query, Search
from fidsync.recovery.search.listing import ListedPath
from fidsync.recovery.search.points import list_points_since
from fidsync.repository.format.catalog import get_point_ids


def list_point_ids(selector: PointSelector, items: Sequence[ListedPath]) -> set[int | None]:
    """Return the points that `items` name, unless --point or --at replaces them.

    None stands for the newest point.
    """
    is_replaced = selector.point_id is not None or selector.time_text is not None
    return set() if is_replaced else {item.point_id for item in items}


def add_listed_paths(
    shared: SharedRestore, items: Sequence[ListedPath], deletion_time: str | None
) -> Report | None:
    """Add the names that the destination lacks, from newer points first.

    With `deletion_time`, each path gets the last point that had it before a deletion since then.
    """
    restore = shared.restore
    items = [*items, *map(ListedPath, restore.required_paths)]
    if deletion_time is not None:
        items = _find_deleted_paths(restore, [item.path for item in items], deletion_time)
    last_id = restore.selector.find_candidate(restore.repository, restore.manifest).point_id
    paths_by_point, absent_paths = defaultdict(list), []
    for path, point_id, is_deleted in items:
        if deletion_time is not None and not is_deleted:
            absent_paths.append(PathProblem(path[1:] or b".", "not deleted since --deleted-since"))
        else:
            paths_by_point[point_id or last_id].append(path)
    for point_id in paths_by_point:  # A pruned point must not create the destination.
        restore.repository.catalog.find_point(restore.manifest, point_id)

    def find_point_range(attempt: Restore) -> tuple[int, ...]:
        first_id = min(paths_by_point, default=last_id)
        end_id = max(paths_by_point, default=last_id)
        point_count = get_point_ids(attempt.manifest).range_cardinality(first_id, end_id + 1)
        return first_id, end_id, point_count

    def restore_points(attempt: Restore) -> Report:
        total = Report(point_id=max(paths_by_point, default=last_id), lost_files=[*absent_paths])
        total.unmatched_patterns = attempt.selection.list_required_patterns()
        creating_point_ids: dict[bytes, list[int]] = {}
        for point_id, paths in sorted(paths_by_point.items(), reverse=True):
            part = dataclasses.replace(
                attempt,
                selector=PointSelector(point_id, allows_pending=True),
                selection=attempt.selection._replace(paths=tuple(paths)),
                required_paths=(),
                discards_other_restore=True,
                defers_flags=True,
                creating_point_ids=creating_point_ids,
            )
            total.add_report(part.add_missing_entries(shared.path))
            for path in collect_ancestors(paths):
                creating_point_ids.setdefault(path, []).append(point_id)
        attempt.set_flags(shared.path, total)
        return total

    shared = dataclasses.replace(shared, restore=dataclasses.replace(restore, required_paths=()))
    description = f"--files-from --deleted-since {deletion_time}"
    return shared.add_entries(description, restore_points, find_point_range=find_point_range)


def _find_deleted_paths(restore: Restore, paths: list[bytes], time_text: str) -> list[ListedPath]:
    repository, manifest = restore.repository, restore.manifest
    last = restore.selector.find_candidate(repository, manifest)
    points = list_points_since(repository, manifest, time_text, last, restore.warn)
    query = Query(posixpath.commonpath(paths), names=frozenset(map(posixpath.basename, paths)))
    point_ids = dict.fromkeys(paths, 0)
    for rows in Search(repository, manifest, query, restore.report_progress).find_deleted(points):
        for path, point_id in rows["path", "point_id"].iter_rows():
            if path in point_ids:
                point_ids[path] = max(point_ids[path], point_id)
    return [ListedPath(path, id_ or None, id_ > 0) for path, id_ in point_ids.items()]
