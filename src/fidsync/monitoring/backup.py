"""What a receiver reports about the repository, including the point age on its monotonic clock."""

import functools
import itertools
import math
import threading
import time
from collections.abc import Callable
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fidsync.control.progress import RepositoryProgress, get_progress
from fidsync.control.state import WalkProgress, summarize_walk
from fidsync.monitoring.cache import CachedQuery
from fidsync.monitoring.capacity import Capacity, measure_capacity
from fidsync.monitoring.datasets.tracker import PathTracker
from fidsync.monitoring.inconsistency import find_inconsistency
from fidsync.monitoring.mirrors import MirrorLag, measure_mirror_lags
from fidsync.monitoring.model import (
    Inconsistency,
    LinkUsage,
    PathReport,
    PathState,
    PointSummary,
    Subtree,
)
from fidsync.monitoring.pending import PendingObserver, PendingStatus, find_pending_subtrees
from fidsync.monitoring.usage import measure_link_usage
from fidsync.protocol.receiver import summarize_manifest
from fidsync.repository.format.manifest import Manifest, MassDeletion, Point
from fidsync.repository.format.mass_change import MassChange
from fidsync.repository.repository import Repository
from fidsync.repository.retention.automatic_holds import (
    list_automatic_labels,
    list_unacknowledged_changes,
)
from fidsync.rpc.protocol import CrossSiteRequest
from fidsync.rpc.router import Handlers

T = TypeVar("T")

PATH_WAIT_SECONDS = 60.0

_POLL_REUSE_SECONDS = 1.0
_POLL_WAIT_SECONDS = 0.25  # For the search of the paths of a request that is not interactive.
_MAX_RECEIVER_SKEW_NS = 5 * 10**9
_WAIT_SECONDS = 1.5  # For all cached queries of a request, so that `status` ends within 3 s.


class DamageSummary(msgspec.Struct, frozen=True, kw_only=True):
    object_count: int
    object_keys: list[str]  # The first of them.
    affects_newest_point: bool  # The newest complete one, or a later one.
    lost_point_count: int = 0


class BackupStatus(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    recent_points: list[PointSummary] = []  # Complete ones.
    point_age_seconds: float | None = None  # Before the first point, that of the newest window.
    partial_point_age_seconds: float | None = None
    is_age_unknown: bool = False  # The ages are then only lower bounds.
    is_initial_sync: bool = False  # The current epoch has no recovery point.
    full_walk_reason: str | None = None  # Also while the source lists its changed inodes instead.
    walk: WalkProgress | None = None
    is_auditing: bool = False
    is_promoted: bool = False
    promoted_progress: RepositoryProgress | None = None
    excluded_file_count: int = 0
    skipped_file_counts: dict[str, int] = {}  # By reason.
    mass_deletion: MassDeletion | None = None  # Until its hold is released.
    mass_changes: list[MassChange] = []
    automatic_hold_labels: list[str] = []
    damage: DamageSummary | None = None
    inconsistency: Inconsistency | None = None
    mirror_lags: list[MirrorLag] = []
    pending: PendingStatus = PendingStatus()
    link_usage: LinkUsage | None = None
    capacity: Capacity | None = None
    path_reports: dict[bytes, PathReport] = {}  # Only the leader has them.


class GetBackupStatus(CrossSiteRequest[BackupStatus]):
    point_count: int
    is_interactive: bool = False  # Worth a short wait for current usage figures.
    paths: list[bytes] = []  # Normalized.
    max_path_delay_seconds: float = 0.0  # An older search of `paths` is repeated at any cost.


class GetPathReport(CrossSiteRequest[PathReport]):
    """The reply waits for a search of the newest manifest, for up to `PATH_WAIT_SECONDS`."""

    path: bytes


class ListPendingSubtrees(CrossSiteRequest[list[Subtree] | None]):
    """The reply is None if they are not yet known."""


class PointAgeTracker:
    """Assigns each cut a time on the local monotonic clock, when a manifest first shows it.

    The wall clocks of the two sites give an estimate, which two facts bound: a cut precedes its
    publication, and follows the publication of the previous window. Clock skew therefore shifts
    the age by no more than about one window, and a later clock jump not at all.
    """

    def __init__(self) -> None:
        self._cut_times: dict[int, float] = {}  # Keyed by the cut's wall time.
        self._min_cut_time = -math.inf
        self._last_time_ns: int | None = None
        self._previous_read_time = -math.inf
        self._unknown_cut_time_ns: int | None = None  # Of the last cut whose age nothing bounds.

    def is_age_unknown(self, point: Point | None) -> bool:
        """Whether the age rests on a wall clock that precedes the publication of `point`."""
        unknown_time_ns = self._unknown_cut_time_ns
        return bool(point and unknown_time_ns is not None and point.cut_time_ns <= unknown_time_ns)

    def measure_ages(self, manifest: Manifest, read_time: float) -> tuple[float, float] | None:
        """Return the ages of the newest complete point and of the last point.

        `read_time` is the monotonic time at which the read of `manifest` began.
        """
        last_point, plan = manifest.last_point, manifest.plan
        cut_times, ages = {}, None
        if last_point:
            last_time_ns = last_point.cut_time_ns
            if last_time_ns < (self._last_time_ns or 0):  # The repository was rolled back.
                self._min_cut_time = self._previous_read_time = -math.inf
            if self._previous_read_time == -math.inf:
                lead_ns = (last_point.backup_time_ns or 0) - time.time_ns()
                self._unknown_cut_time_ns = (
                    last_time_ns if lead_ns > _MAX_RECEIVER_SKEW_NS else None
                )
            last_time = self._convert_time(last_time_ns, last_point.backup_time_ns)
            # A point can become complete long after its cut, so the bounds do not apply to it.
            complete_time_ns = (manifest.newest_point or last_point).cut_time_ns
            complete_time = self._cut_times.get(
                complete_time_ns, last_time - max(last_time_ns - complete_time_ns, 0) / 1e9
            )
            cut_times = {complete_time_ns: complete_time, last_time_ns: last_time}
            now = time.monotonic()
            ages = now - complete_time, now - last_time
            if last_time_ns != self._last_time_ns:
                self._last_time_ns, self._min_cut_time = last_time_ns, self._previous_read_time
        if plan:
            cut_times[plan.cut.time_ns] = self._convert_time(plan.cut.time_ns)
        self._cut_times, self._previous_read_time = cut_times, read_time
        return ages

    def _convert_time(self, cut_time_ns: int, publication_time_ns: int | None = None) -> float:
        wall_time_ns = min(cut_time_ns, publication_time_ns or cut_time_ns)
        estimate = time.monotonic() - max(0, time.time_ns() - wall_time_ns) / 1e9
        return self._cut_times.get(cut_time_ns, max(self._min_cut_time, estimate))


class BackupObserver:
    """Provides the `handlers` that a receiver serves beside its own."""

    def __init__(self, repository: Repository, is_leader: Callable[[], bool]) -> None:
        self.handlers: Handlers = {
            GetBackupStatus: self._get_status,
            GetPathReport: self._get_path_report,
            ListPendingSubtrees: self._list_pending_subtrees,
        }
        self._repository = repository
        self._is_leader = is_leader
        self._age_tracker = PointAgeTracker()
        self._pending_observer = PendingObserver(repository)
        self._lock = threading.Lock()  # Those two must see manifests in order.
        self._poll_lock = threading.Lock()
        self._last_poll: tuple[GetBackupStatus, BackupStatus, float] | None = None
        self._link_usage = self._cache_query(measure_link_usage)
        self._pending_subtrees = self._cache_query(find_pending_subtrees)
        self._capacity = self._cache_query(measure_capacity)
        self._paths = PathTracker(repository)

    def _cache_query(self, query: Callable[[Repository, Manifest], T]) -> CachedQuery[T]:
        apply_query = functools.partial(query, self._repository)
        return CachedQuery(lambda: self._repository.chain.apply_to_newest(apply_query)[1])

    def _get_status(self, request: GetBackupStatus) -> BackupStatus:
        """Every node polls the leader, so polls share their reads of the store."""
        if request.is_interactive:
            return self._read_status(request)
        with self._poll_lock:
            poll = self._last_poll
            if poll and poll[1].is_promoted:  # After a failback, it would look like a rollback.
                poll = None
            if not poll or poll[0] != request or time.monotonic() > poll[2] + _POLL_REUSE_SECONDS:
                poll = self._last_poll = request, self._read_status(request), time.monotonic()
        _, status, reply_time = poll
        return advance_ages(status, reply_time)

    def _read_status(self, request: GetBackupStatus) -> BackupStatus:
        with self._lock:
            read_time = time.monotonic()
            manifest, (points, pending, inconsistency) = self._repository.chain.apply_to_newest(
                lambda manifest: (
                    self._summarize_points(manifest, request.point_count),
                    self._pending_observer.read_status(manifest),
                    find_inconsistency(self._repository, manifest),
                )
            )
            age_seconds, partial_age_seconds = self._measure_ages(manifest, read_time)
            is_age_unknown = self._age_tracker.is_age_unknown(
                manifest.newest_point or manifest.last_point
            )
        measurement_time = time.monotonic()
        point, deletion = manifest.newest_point, manifest.mass_deletion
        walk = manifest.position.walk if manifest.position else None
        progress = get_progress(summarize_manifest(manifest))
        deadline = read_time + _WAIT_SECONDS if request.is_interactive else None
        status = BackupStatus(
            recent_points=points,
            point_age_seconds=age_seconds,
            partial_point_age_seconds=partial_age_seconds,
            is_age_unknown=is_age_unknown,
            is_initial_sync=point is None or point.epoch != manifest.epoch,
            full_walk_reason=_find_comparison_reason(manifest),
            walk=summarize_walk(walk) if walk else None,
            is_auditing=bool(manifest.position and manifest.position.next_audited_fid is not None),
            is_promoted=manifest.promoted,
            promoted_progress=progress if manifest.promoted else None,
            excluded_file_count=len(point.excluded_fids) if point else 0,
            skipped_file_counts=manifest.position.skipped_file_counts if manifest.position else {},
            mass_deletion=deletion if deletion and deletion.hold_label in manifest.holds else None,
            mass_changes=list_unacknowledged_changes(manifest),
            automatic_hold_labels=list_automatic_labels(manifest),
            damage=_summarize_damage(manifest),
            inconsistency=inconsistency,
            mirror_lags=measure_mirror_lags(self._repository, manifest),
            pending=pending,
        )
        # Nodes poll all receivers while the leader is slow, which must not multiply these queries.
        if self._is_leader():
            search_paths = functools.partial(
                self._paths.update_findings,
                manifest,
                read_time,
                request.paths,
                request.max_path_delay_seconds,
            )
            search_paths(deadline=read_time)  # It runs beside the other queries.
            status = replace(
                status,
                capacity=self._capacity.get_result(manifest.sequence, deadline),
                link_usage=self._link_usage.get_result(manifest.sequence, deadline),
            )
            search_paths(deadline=deadline or measurement_time + _POLL_WAIT_SECONDS)
            status = self._add_path_reports(status, manifest, read_time, request.paths)
        return advance_ages(status, measurement_time)

    def _get_path_report(self, request: GetPathReport) -> PathReport:
        with self._lock:
            read_time = time.monotonic()
            manifest = self._repository.chain.read_newest()
            age_seconds, partial_age_seconds = self._measure_ages(manifest, read_time)
        measurement_time, paths = time.monotonic(), [request.path]
        self._paths.update_findings(manifest, read_time, paths, 0, read_time + PATH_WAIT_SECONDS)
        ages = BackupStatus(
            point_age_seconds=age_seconds, partial_point_age_seconds=partial_age_seconds
        )
        status = self._add_path_reports(ages, manifest, read_time, paths)
        return advance_ages(status, measurement_time).path_reports[request.path]

    def _add_path_reports(
        self, status: BackupStatus, manifest: Manifest, read_time: float, paths: list[bytes]
    ) -> BackupStatus:
        """The ages of the reports are of the same moment as those of `status`."""
        reports, findings = {}, self._paths.list_findings(manifest, read_time, paths)
        for path, (report, point, _) in findings.items():
            if self._age_tracker.is_age_unknown(point):
                cause = "a receiver's clock precedes the publication of its point"
                report = replace(report, state=PathState.UNKNOWN, cause=cause)
            elif point:
                report = replace(report, exact_age_seconds=_derive_age(status, manifest, point))
            reports[path] = report
        return replace(status, path_reports=reports)

    def _list_pending_subtrees(self, _request: ListPendingSubtrees) -> list[Subtree] | None:
        sequence = self._repository.chain.last_read_sequence
        return self._pending_subtrees.get_result(sequence, time.monotonic() + _WAIT_SECONDS)

    def _measure_ages(
        self, manifest: Manifest, read_time: float
    ) -> tuple[float | None, float | None]:
        ages, last_point = self._age_tracker.measure_ages(manifest, read_time), manifest.last_point
        if not ages or not last_point:
            return None, None
        # This bound holds even if the point was published before this receiver started.
        clock_ns, point = self._repository.chain.read_clock(), manifest.newest_point or last_point
        return (
            max(ages[0], (clock_ns - point.clock_ns) / 1e9),
            max(ages[1], (clock_ns - last_point.clock_ns) / 1e9),
        )

    def _summarize_points(self, manifest: Manifest, point_count: int) -> list[PointSummary]:
        if not (newest := manifest.newest_point):
            return []
        older_points = (
            point
            for point in self._repository.catalog.scan_points(manifest, omits_fid_sets=True)
            if point.is_complete and point.point_id < newest.point_id
        )
        points = itertools.chain([newest], older_points)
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


def _derive_age(status: BackupStatus, manifest: Manifest, point: Point) -> float | None:
    """Return the age of any `point`, from those of the last and the newest complete one."""
    last, last_age_seconds = manifest.last_point, status.partial_point_age_seconds
    if not last or last_age_seconds is None or status.point_age_seconds is None:
        return None
    newest = manifest.newest_point
    if newest and newest.point_id == point.point_id:
        return status.point_age_seconds
    # The repository clock bounds the interval if the primary's clock has stepped back within it.
    interval_ns = last.cut_time_ns - point.cut_time_ns
    clock_age_seconds = (manifest.clock_ns - point.clock_ns) / 1e9
    age_seconds = max(last_age_seconds + max(interval_ns, 0) / 1e9, clock_age_seconds)
    is_later = newest and point.point_id > newest.point_id
    return min(age_seconds, status.point_age_seconds) if is_later else age_seconds


def advance_ages(status: BackupStatus, measurement_time: float) -> BackupStatus:
    """Add the time since the monotonic `measurement_time` to all ages."""
    if status.point_age_seconds is None or status.partial_point_age_seconds is None:
        return status
    elapsed_seconds = time.monotonic() - measurement_time
    return replace(
        status,
        point_age_seconds=status.point_age_seconds + elapsed_seconds,
        partial_point_age_seconds=status.partial_point_age_seconds + elapsed_seconds,
        path_reports={
            path: report
            if report.exact_age_seconds is None
            else replace(report, exact_age_seconds=report.exact_age_seconds + elapsed_seconds)
            for path, report in status.path_reports.items()
        },
    )


def _find_comparison_reason(manifest: Manifest) -> str | None:
    plan, walk = manifest.plan, manifest.position.walk if manifest.position else None
    if plan and plan.walk_reason:
        return plan.walk_reason
    if manifest.position and (progress := manifest.position.rollback):
        return f"{', '.join(progress.rollback.server_names)} was rolled back"
    return walk.reason if walk and walk.start_point_id else None


def _summarize_damage(manifest: Manifest) -> DamageSummary | None:
    points = [(p.epoch, p.point_id) for p in (manifest.newest_point, manifest.last_point) if p]
    current_keys = manifest.lost_keys | {
        damage.object_key
        for damage in manifest.damage
        if any(itertools.starmap(damage.affects_point, points))
    }
    keys = current_keys or {damage.object_key for damage in manifest.damage}
    if not keys and not manifest.lost_point_ids:
        return None
    return DamageSummary(
        object_count=len(keys),
        object_keys=sorted(keys)[:1],
        affects_newest_point=bool(current_keys),
        lost_point_count=len(manifest.lost_point_ids),
    )
