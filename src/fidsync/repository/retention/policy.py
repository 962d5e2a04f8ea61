"""Which points to keep.

A point's age is its distance from the last point on the repository clock, less any time without
publication. So no wall clock can expire history, and neither can an outage.
"""

import itertools
import math
import time
from collections.abc import Callable, Collection, Iterable, Sequence

from msgspec import UNSET
from msgspec.structs import asdict, replace
from pyroaring import BitMap64

from fidsync.config import RetentionConfig
from fidsync.repository.commits.chain import MAX_CLOCK_LEAD_NS
from fidsync.repository.commits.epochs import list_used_epochs
from fidsync.repository.format.catalog import get_point_ids, require_patches_feature
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.repository import Repository
from fidsync.repository.retention.holds import list_held_ids
from fidsync.repository.retention.pending_paths import read_pending_paths
from fidsync.repository.retention.version_points import select_version_points

HOUR_NS = 3600 * 10**9
DAY_NS = 24 * HOUR_NS

# Expired partial points wait for this many others, because pruning them looks up each pending file.
_MIN_PARTIAL_POINT_COUNT = 32
_MAX_PARTIAL_POINT_COUNT = 1024
_PENDING_FILES_PER_POINT = 2000  # Their lookups take about 0.1 s.


def select_expired_points(
    points: Sequence[Point], held_ids: Collection[int], retention: RetentionConfig
) -> list[Point]:
    """Return the `points`, given oldest first, that no rule keeps."""
    end_ns = _get_active_time(points[-1]) - MAX_CLOCK_LEAD_NS if points else 0

    def select_younger(candidates: Iterable[Point], seconds: float) -> set[int]:
        return {
            p.point_id for p in candidates if max(end_ns - _get_active_time(p), 0) / 1e9 < seconds
        }

    last_ids = {point.point_id for point in points[-1:]}
    last_ids |= select_younger(_list_period_ends(points, HOUR_NS), retention.keep_hourly_seconds)
    last_ids |= select_younger(_list_period_ends(points, DAY_NS), retention.keep_daily_seconds)
    if seconds := retention.keep_monthly_seconds:
        last_ids |= select_younger(_list_calendar_ends(points, "%Y-%m"), seconds)
    if seconds := retention.keep_yearly_seconds:
        last_ids |= select_younger(_list_calendar_ends(points, "%Y"), seconds)
    kept_ids = {*last_ids, *held_ids, *select_younger(points, retention.keep_all_seconds)}
    complete_id = None
    for point in points:
        complete_id = point.point_id if point.is_complete else complete_id
        if point.point_id in last_ids and complete_id is not None:
            kept_ids.add(complete_id)
    return [point for point in points if point.point_id not in kept_ids]


def extend_retention(
    recorded: RetentionConfig | None, configured: RetentionConfig
) -> RetentionConfig:
    """Return the longer value of each setting, so that a typing error deletes no history."""
    old_values = asdict(recorded or configured)
    return RetentionConfig(
        **{
            key: max(old_values[key], value, key=lambda seconds: seconds or 0)
            for key, value in asdict(configured).items()
        }
    )


def record_retention(manifest: Manifest, retention: RetentionConfig) -> Manifest:
    if {retention.keep_monthly_seconds, retention.keep_yearly_seconds} != {UNSET}:
        manifest = require_patches_feature(manifest)
    return replace(manifest, retention=retention)


def commit_longer_retention(repository: Repository, configured: RetentionConfig) -> None:
    repository.chain.commit(
        lambda base: record_retention(base, extend_retention(base.retention, configured))
    )


def describe_shorter_retention(
    recorded: RetentionConfig | None, configured: RetentionConfig
) -> str | None:
    """Return a message that names the settings which receivers ignore, if there are any."""
    applied = asdict(extend_retention(recorded, configured))
    differences = [
        f"{key} is {value or 0:,.12g}, but the repository keeps {applied[key]:,.12g}"
        for key, value in asdict(configured).items()
        if (value or 0) < (applied[key] or 0)
    ]
    if not differences:
        return None
    return (
        f"{'; '.join(differences)}; correct [retention], or confirm it with "
        "`fidsync prune --save-retention`"
    )


def prune_points(
    repository: Repository,
    retention: RetentionConfig,
    *,
    dry_run: bool = False,
    may_prune: Callable[[int], bool] = lambda _: True,
) -> list[Point]:
    """Remove and return the expired points. Compaction and collection free their space later."""
    catalog = repository.catalog
    expired: list[Point] = []
    # The scan is outside the commit, which a publication could otherwise repeat forever.
    scanned, allowed_ids = repository.chain.apply_to_newest(
        lambda manifest: _list_prunable_ids(repository, manifest, retention)
    )
    kept_ids = get_point_ids(scanned) - BitMap64(allowed_ids)

    def update(manifest: Manifest) -> Manifest:
        nonlocal expired
        points = catalog.list_points(manifest, omits_fid_sets=True)
        expired = [
            p for p in _list_expired(manifest, points, retention) if p.point_id in allowed_ids
        ]
        if not kept_ids.issubset(get_point_ids(manifest)):
            # A concurrent pruning can have chosen other partial points for the same versions.
            expired = [p for p in expired if p.point_id < _get_complete_id(manifest)]
        if not expired or dry_run:
            return manifest
        manifest = catalog.remove_points(manifest, BitMap64(point.point_id for point in expired))
        points = catalog.list_points(manifest, omits_fid_sets=True)
        epochs = list_used_epochs(manifest, points)
        runs = catalog.list_runs(manifest)
        damage = [
            damage
            for damage in manifest.damage
            if any(damage.affects_point(point.epoch, point.point_id) for point in points)
        ]
        if damage != manifest.damage:
            garbage = replace(manifest.garbage, unchecked_point_id=manifest.last_point_id)
            manifest = replace(manifest, damage=damage, garbage=garbage)
        return replace(
            catalog.remove_runs(manifest, {r.object_key for r in runs if r.epoch not in epochs}),
            prune_clock_ns=repository.chain.read_clock(),
            prune_point_id=manifest.last_point_id,
        )

    if allowed_ids := set(filter(may_prune, allowed_ids)):
        repository.chain.commit(update)
    return expired


def _get_complete_id(manifest: Manifest) -> int:
    return manifest.newest_point.point_id if manifest.newest_point else 0


def _list_expired(
    manifest: Manifest, points: list[Point], retention: RetentionConfig
) -> list[Point]:
    # Until a complete point follows damage, an older one may be the last that can be restored.
    complete_id = _get_complete_id(manifest)
    held_ids = list_held_ids(manifest)
    for damage in manifest.damage:
        repaired_id = damage.repaired_point_id or math.inf
        if damage.epoch == manifest.epoch and complete_id < repaired_id:
            held_ids.update(point.point_id for point in points if point.point_id <= repaired_id)
    if manifest.adopted_point_id:
        held_ids.add(manifest.adopted_point_id)
    if manifest.backfill:
        held_ids.add(manifest.backfill.point_id)
    # No path is exact in a point with `unchecked_servers`, although none need be pending.
    held_ids.add(next((p.point_id for p in reversed(points) if not p.unchecked_servers), 0))
    return select_expired_points(points, held_ids, retention)


def _list_prunable_ids(
    repository: Repository, manifest: Manifest, retention: RetentionConfig
) -> set[int]:
    """Omit the expired points that pending paths need.

    Those are the paths of the point after the last expired one. Any other path has a version in
    that point or is absent from it, so the many newer points need not be read.
    """
    points = repository.catalog.list_points(manifest, omits_fid_sets=True)
    expired_ids = {point.point_id for point in _list_expired(manifest, points, retention)}
    complete_id = _get_complete_id(manifest)
    partial_ids = {point_id for point_id in expired_ids if point_id > complete_id}
    if not partial_ids:
        return expired_ids
    point_ids = BitMap64(point.point_id for point in points)
    points = points[: point_ids.rank(max(partial_ids)) + 1]
    # A point that an earlier pruning has kept usually lacks its successor.
    new_count = sum(point_id + 1 in point_ids for point_id in partial_ids)
    file_count = points[-1].pending_file_count
    batch_count = min(file_count // _PENDING_FILES_PER_POINT, _MAX_PARTIAL_POINT_COUNT)
    if new_count < max(batch_count, _MIN_PARTIAL_POINT_COUNT) < file_count:
        return expired_ids - partial_ids
    view = repository.open_view(manifest, points[-1].point_id)
    paths = read_pending_paths(view, [point.point_id for point in points])
    preceding = [points[index - 1] for index in paths.start_indexes if index]
    # Of one hour, the first is exact for the subtrees of all these paths.
    expired_ids -= {point.point_id for point in _select_last_points(reversed(preceding), HOUR_NS)}
    is_kept = [point.point_id not in expired_ids for point in points]
    indexes = select_version_points(paths.last_versions, is_kept)
    return expired_ids - {points[index].point_id for index in indexes}


def _list_period_ends(points: Sequence[Point], period_ns: int) -> list[Point]:
    """Return each point that can have been the newest at the end of a period or of its epoch.

    A cut that finds no change moves the last point's time forward. Such a point was first published
    at an unknown time after its predecessor, so it counts for every period that ended in between.
    """
    periods = [0, *(_get_active_time(point) // period_ns for point in points)]
    refreshed = (
        point
        for index, point in enumerate(points)
        if point.cut_time_ns != point.first_cut_time_ns and periods[index] < periods[index + 1]
    )
    return [*_select_last_points(points, period_ns), *refreshed]


def _list_calendar_ends(points: Sequence[Point], period_format: str) -> list[Point]:
    """Return each point that was the newest at the end of a month or year in UTC.

    Only its successor is compared with it, so a later jump of the clock cannot displace a point.
    """

    def format_period(point: Point) -> str:
        return time.strftime(period_format, time.gmtime(point.first_cut_time_ns // 10**9))

    return [list(group)[-1] for _, group in itertools.groupby(points, format_period)]


def _select_last_points(points: Iterable[Point], period_ns: int) -> Iterable[Point]:
    """Return the last of `points` in each period of each epoch."""
    return {(point.epoch, _get_active_time(point) // period_ns): point for point in points}.values()


def _get_active_time(point: Point) -> int:
    return point.clock_ns - point.outage_ns
