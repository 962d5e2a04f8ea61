"""Which recovery points to keep.

A point's age is its distance from the newest point on the repository clock. So no wall clock can
expire history, and nothing expires while replication is stopped.
"""

import itertools
from collections.abc import Collection, Sequence

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.config import RetentionConfig
from fidsync.repository.chain import MAX_CLOCK_LEAD_NS
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.repository import Repository

HOUR_NS = 3600 * 10**9
DAY_NS = 24 * HOUR_NS


def select_expired_points(
    points: Sequence[Point], held_ids: Collection[int], retention: RetentionConfig
) -> list[Point]:
    """Return the `points`, given oldest first, that no rule keeps."""
    expired = []
    for point, successor in itertools.pairwise(points):
        keep_seconds = retention.keep_all_seconds
        if point.clock_ns // HOUR_NS != successor.clock_ns // HOUR_NS:
            keep_seconds = max(keep_seconds, retention.keep_hourly_seconds)
        if (
            point.clock_ns // DAY_NS != successor.clock_ns // DAY_NS
            or point.epoch != successor.epoch
        ):
            keep_seconds = max(keep_seconds, retention.keep_daily_seconds)
        age_seconds = max(points[-1].clock_ns - point.clock_ns - MAX_CLOCK_LEAD_NS, 0) / 1e9
        if age_seconds >= keep_seconds and point.point_id not in held_ids:
            expired.append(point)
    return expired


def prune_points(
    repository: Repository, retention: RetentionConfig, *, dry_run: bool = False
) -> list[Point]:
    """Remove and return the expired points. Compaction and collection free their space later."""
    catalog = repository.catalog
    expired: list[Point] = []

    def update(manifest: Manifest) -> Manifest:
        nonlocal expired
        points = catalog.list_points(manifest)
        expired = select_expired_points(points, set(manifest.holds.values()), retention)
        if not expired or dry_run:
            return manifest
        manifest = catalog.remove_points(manifest, BitMap64(point.point_id for point in expired))
        epochs = {manifest.epoch, *(point.epoch for point in catalog.scan_points(manifest))}
        unused_keys = {
            run.object_key for run in catalog.list_runs(manifest) if run.epoch not in epochs
        }
        return replace(
            catalog.remove_runs(manifest, unused_keys),
            prune_clock_ns=repository.chain.read_clock(),
            prune_point_id=manifest.last_point_id,
        )

    repository.chain.commit(update)
    return expired
