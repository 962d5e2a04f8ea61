"""What a receiver reports about the repository, including the point age on its monotonic clock."""

import itertools
import math
import threading
import time

import msgspec

from fidsync.monitoring.model import PointSummary
from fidsync.repository.format.manifest import Manifest, MassDeletion
from fidsync.repository.repository import Repository
from fidsync.rpc.protocol import CrossSiteRequest
from fidsync.rpc.router import Handlers
from fidsync.sender.state import WalkProgress, summarize_walk


class BackupStatus(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    recent_points: list[PointSummary] = []
    point_age_seconds: float | None = None  # Before the first point, that of the newest window.
    is_initial_sync: bool = False  # The current epoch has no recovery point.
    full_walk_reason: str | None = None
    walk: WalkProgress | None = None
    is_promoted: bool = False
    excluded_file_count: int = 0
    mass_deletion: MassDeletion | None = None  # Until its hold is released.


class GetBackupStatus(CrossSiteRequest[BackupStatus]):
    point_count: int


class PointAgeTracker:
    """Assigns each cut a time on the local monotonic clock, when a manifest first shows it.

    The wall clocks of the two sites give an estimate, which two facts bound: a cut precedes its
    publication, and follows the publication of the previous window. Clock skew therefore shifts
    the age by no more than about one window, and a later clock jump not at all.
    """

    def __init__(self) -> None:
        self._cut_times: dict[int, float] = {}  # Keyed by the cut's wall time.
        self._min_cut_time = -math.inf
        self._position_time_ns: int | None = None
        self._previous_read_time = -math.inf

    def measure_age(self, manifest: Manifest, read_time: float) -> float | None:
        """`read_time` is the monotonic time at which the read of `manifest` began."""
        point, plan, position = manifest.newest_point, manifest.plan, manifest.position
        position_time_ns = position.cut.time_ns if position else None
        point_time_ns = point.cut_time_ns if point else position_time_ns
        cut_times = {}
        if point_time_ns:
            backup_time_ns = point.backup_time_ns if point else None
            cut_times[point_time_ns] = self._convert_time(point_time_ns, backup_time_ns)
        if position_time_ns != self._position_time_ns:
            self._position_time_ns = position_time_ns
            self._min_cut_time = self._previous_read_time
        if plan:
            cut_times[plan.cut.time_ns] = self._convert_time(plan.cut.time_ns)
        self._cut_times, self._previous_read_time = cut_times, read_time
        return time.monotonic() - cut_times[point_time_ns] if point_time_ns else None

    def _convert_time(self, cut_time_ns: int, publication_time_ns: int | None = None) -> float:
        wall_time_ns = min(cut_time_ns, publication_time_ns or cut_time_ns)
        estimate = time.monotonic() - max(0, time.time_ns() - wall_time_ns) / 1e9
        return self._cut_times.get(cut_time_ns, max(self._min_cut_time, estimate))


class BackupObserver:
    """Provides the `handlers` that a receiver serves beside its own."""

    def __init__(self, repository: Repository) -> None:
        self.handlers: Handlers = {GetBackupStatus: self._read_status}
        self._repository = repository
        self._age_tracker = PointAgeTracker()
        self._lock = threading.Lock()  # The tracker must see manifests in order.

    def _read_status(self, request: GetBackupStatus) -> BackupStatus:
        with self._lock:
            read_time = time.monotonic()
            manifest, points = self._repository.chain.apply_to_newest(
                lambda manifest: self._summarize_points(manifest, request.point_count)
            )
            age_seconds = self._age_tracker.measure_age(manifest, read_time)
        point, plan, deletion = manifest.newest_point, manifest.plan, manifest.mass_deletion
        walk = manifest.position.walk if manifest.position else None
        full_walk_reason = walk.reason if walk and walk.start_point_id else None
        if plan and plan.starts_full_walk:
            full_walk_reason = plan.walk_reason
        if point and age_seconds is not None:
            # This bound holds even if the point was published before this receiver started.
            age_seconds = max(
                age_seconds, (self._repository.chain.read_clock() - point.clock_ns) / 1e9
            )
        return BackupStatus(
            recent_points=points,
            point_age_seconds=age_seconds,
            is_initial_sync=point is None or point.epoch != manifest.epoch,
            full_walk_reason=full_walk_reason,
            walk=summarize_walk(walk) if walk else None,
            is_promoted=manifest.promoted,
            excluded_file_count=len(point.excluded_fids) if point else 0,
            mass_deletion=deletion if deletion and deletion.hold_label in manifest.holds else None,
        )

    def _summarize_points(self, manifest: Manifest, point_count: int) -> list[PointSummary]:
        points = self._repository.catalog.scan_points(manifest)
        return [
            PointSummary(
                point_id=point.point_id,
                cut_time_ns=point.cut_time_ns,
                entry_count=point.entry_count,
                record_count=point.stats.record_count,
                sent_bytes=point.stats.sent_bytes,
                hold_labels=[
                    label
                    for label, point_id in manifest.holds.items()
                    if point_id == point.point_id
                ],
            )
            for point in itertools.islice(points, point_count)
        ]
