"""The replication cycle: cut, replicate the window, publish, confirm, clear.

Invariants:
- The coordinator can stop after any statement, and every step can be repeated.
- A manifest commits a window's data together with its resume position. That *publishes* it.
- A publication is *confirmed* once a listing has found it in the chain, and a second manifest has
  it. Until then it can be lost, so only the next window, whose plan names it, may build on it.
- The source's record of progress, clears, backfill jobs and `sync` use only confirmed states.
- A window can start on a reserved plan ID, but is published only if its plan has got that ID, and
  the same base. A lost publication can be replaced by another one with its cut and its ID.
- A cut beside a publication serves only the window for which that publication reserves an ID.
"""

import contextlib
import functools
import logging
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

from msgspec.structs import asdict, replace

from fidsync import telemetry, tracing
from fidsync.changelog.merge import MissingRecordsError
from fidsync.config import Config
from fidsync.control.cut import SourceController
from fidsync.control.rollback import check_failback_copy
from fidsync.control.state import Publication, SourceState
from fidsync.control.write_back import IndexHistory
from fidsync.encoding import encode_msgpack
from fidsync.errors import CorruptDataError, UnreachableError
from fidsync.protocol.receiver import GetManifest, LoadBase, OpenPlan, Publish, ReplicationState
from fidsync.protocol.sender import PausedError
from fidsync.protocol.tasks import ScanResult
from fidsync.repository.commits.publication import (
    RESERVATION_SECONDS,
    PromotedError,
    SourceMismatchError,
    StalePlanError,
)
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.position import Plan
from fidsync.repository.store.base import ObjectMissingError, StoreError, compute_checksum
from fidsync.rpc.cancellation import CancellationToken, CancelledError, cancellation_scope
from fidsync.sender.backfill.supervisor import JobSupervisor
from fidsync.sender.coordinator.cuts import CutTaker, ScannedCut
from fidsync.sender.coordinator.planning import (
    advance_publication,
    check_repository,
    create_plan,
    is_settled,
    mark_promotion,
)
from fidsync.sender.coordinator.sync_requests import SyncRequests
from fidsync.sender.uplink import Uplink
from fidsync.sender.window.budget import Budget, DataRate
from fidsync.sender.window.exclusions import expire_exclusions
from fidsync.sender.window.executor import Executor
from fidsync.sender.window.replication import replicate_window
from fidsync.sender.window.steps import WindowSteps
from fidsync.source.interface import Source
from fidsync.source_errors import ConsumerMissingError, SnapshotMissingError, UnreadableFileError

logger = logging.getLogger(__name__)

# Repeating the plan cannot help after these.
_PLAN_ERRORS = (
    ConsumerMissingError,
    CorruptDataError,
    MissingRecordsError,
    ObjectMissingError,
    SnapshotMissingError,
    UnreadableFileError,
)
# These say nothing about the plan. It is given up after a few errors of any other kind.
_TRANSIENT_ERRORS = (CancelledError, PausedError, StalePlanError, StoreError, UnreachableError)
_MAX_PLAN_FAILURES = 3
_MAX_RUNS_PER_MESSAGE = 4096
_MIN_PRELOADING_RECORD_COUNT = 10_000  # The lookups after such a window reach most receivers.
_MAX_RESERVATION_AGE_SECONDS = RESERVATION_SECONDS / 2


class _ReservationEndedError(CancelledError):
    """The repository has changed since the publication, so the cycle must read its state."""


class _Reservation(NamedTuple):
    state: ReplicationState  # Of the manifest that has published a window and reserved its ID.
    time: float
    is_confirmed: bool
    plan: Plan  # Of that window.
    next_cut: ScannedCut | None = None  # Taken beside the publication.


class Coordinator:
    def __init__(
        self,
        config: Config,
        source: Source,
        uplink: Uplink,
        create_executor: Callable[[int, bool], Executor],
        create_job_executor: Callable[[int, bool], Executor],
        count_processes: Callable[[], int],
        sync_requests: SyncRequests | None = None,
    ) -> None:
        """`count_processes` returns among how many processes the work is divided.

        `sync_requests` are those of the coordinator that this one replaces in the same process.
        """
        self.index_history = IndexHistory(
            source, config.replication.consumer, config.source.write_back_seconds
        )
        self.sync_requests = sync_requests or SyncRequests(self.index_history.flush_seconds)
        self.controller = SourceController(source, config.replication)
        self.jobs = JobSupervisor(
            config,
            source,
            uplink,
            create_job_executor,
            self.sync_requests.interrupt_wait,
            count_processes,
        )
        self._config = config
        self._source = source
        self._state = SourceState(source, config.replication.consumer)
        self._uplink = uplink
        self._create_executor = create_executor
        self._count_processes = count_processes
        self._plan_errors: dict[str | None, MissingRecordsError] = {}  # By the base's cut.
        self._failure_count = 0  # Of the open plan.
        self._needs_job = False  # The last window left ranges that it could have read.
        self._reservation: _Reservation | None = None
        self._confirmation_seconds = 0.0  # Of the last one.
        self._data_rate = DataRate()
        self._cuts = CutTaker(
            self.controller,
            self._state,
            self.index_history,
            self.sync_requests,
            uplink,
            create_executor,
        )

    @property
    def next_cycle_time(self) -> float:
        """On the monotonic clock."""
        has_cut = self._reservation and self._reservation.next_cut
        return 0.0 if has_cut else self.controller.next_cut_time

    def set_config(self, config: Config) -> None:
        """Call between cycles, so that no plan has other path rules than the job beside it."""
        self._config = self.jobs.config = config

    def run_cycle(self) -> None:
        self.controller.register_consumer()
        reservation, self._reservation = self._reservation, None
        if reservation and time.monotonic() - reservation.time < _MAX_RESERVATION_AGE_SECONDS:
            with contextlib.suppress(_ReservationEndedError):
                self._run_reserved_window(reservation)
                return
        state = self.record_progress()
        self._answer_requests(state)
        snapshot_names = self.release_snapshots(state)
        state = self.jobs.supervise_job(state, snapshot_names)
        is_resumed = state.plan is not None and state.plan.cut.snapshot_name in snapshot_names
        if is_resumed:  # A job may have committed since the plan was opened.
            base = replace(self._uplink.call(GetManifest(state.plan_id)), plan=state.plan)
        else:
            base = self._open_plan(state, self._create_plan(state, self._cuts.take_cut(state)))
        self._finish_window(base, *self._publish_window(base, is_resumed))

    def discard_reservation(self) -> None:
        """Call if the repository or the source may have changed without this coordinator."""
        self._reservation = None

    def continue_work(self) -> bool:
        """Do what needs no new cut, after a failure or a job. Return whether it published."""
        self.discard_reservation()
        state = self.record_progress()
        self._answer_requests(state)  # Before the job's snapshot is released.
        snapshot_names = self.release_snapshots(state)
        if state.plan and state.plan.cut.snapshot_name in snapshot_names:
            self.run_cycle()
            return True
        state = self.jobs.supervise_job(state, snapshot_names)
        if self._has_time_for_job():
            state = self._start_job(state)
        if state.position:
            self._record_publication(state)
            self._release_source(state)
        return False

    def release_snapshots(self, state: ReplicationState) -> set[str]:
        """Destroy the snapshots that `state` does not use, and return the others."""
        names = self.sync_requests.list_kept_snapshots()
        if state.plan and state.plan.cut.shard_names == self.controller.shard_names:
            names.add(state.plan.cut.snapshot_name)
        if state.backfill:
            names.add(state.backfill.snapshot_name)
        if state.position and self._needs_job and self._has_time_for_job():
            names.add(state.position.cut.snapshot_name)  # For the job's successor.
        return self.controller.destroy_snapshots(names)

    def release_stalled_snapshots(self) -> None:
        """Keep only the snapshots of a running job and of `sync` requests. Needs no link."""
        self.controller.destroy_snapshots(
            self.sync_requests.list_kept_snapshots() | self.jobs.list_used_snapshots()
        )

    def record_progress(self) -> ReplicationState:
        """Return the repository's state, after which any older one is refused. Thread-safe."""
        state = self._request_state(GetManifest())
        if state.position:
            self._record_publication(state)
        return state

    def _request_state(self, request: GetManifest | OpenPlan) -> ReplicationState:
        publication = self._state.read_publication()
        state = self._uplink.call(request)
        publication = publication or self._state.restore_publication(state.repository_id)
        try:
            check_repository(
                state,
                publication,
                self._state.read_controls(),
                self._source.get_identity(),
                self._config.replication.consumer,
            )
        except PromotedError:
            if publication and (marked := mark_promotion(publication, state)) != publication:
                self._state.publication.update_value(
                    lambda old: mark_promotion(old or marked, state)
                )
            raise
        return state

    def _record_publication(self, state: ReplicationState, plan: Plan | None = None) -> None:
        def update(old: Publication | None) -> Publication:
            return advance_publication(old, state, controls, plan)

        controls, publication = self._state.read_controls(), self._state.read_publication()
        if update(publication) != publication:
            self._state.publication.update_value(update)

    def _run_reserved_window(self, reservation: _Reservation) -> None:
        """The window's tasks run beside the opening of its plan, and the last confirmation."""
        state, token = reservation.state, CancellationToken()
        self.jobs.supervise_job(state, set())  # No job is open, so the last one's error ends.
        cut = reservation.next_cut or self._cuts.take_cut(state, reservation.plan)
        plan = self._create_plan(state, cut)
        scan = cut.scan if plan.start_indexes == reservation.plan.cut.indexes else None

        def open_plan(reserved_id: int | None = state.plan_id) -> ReplicationState:
            try:
                with contextlib.suppress(PromotedError, SourceMismatchError, StalePlanError):
                    opened = self._open_plan(state, plan, reserved_id)
                    if (opened.plan_id, opened.clock_ns) == (reserved_id, state.clock_ns):
                        return opened
                # A plan that has got another base is resumed from it.
                raise _ReservationEndedError(f"plan ID {state.plan_id} is no longer reserved")
            except Exception:
                token.cancel()
                raise

        def confirm_reservation() -> None:
            opening.result()  # Its manifest is the second one that has the publication.
            if not reservation.is_confirmed:
                self._clear_logs(self.record_progress())
                self._confirmation_seconds = time.monotonic() - start_time
            if reservation.next_cut:  # The previous window's snapshot was left for now.
                self.release_snapshots(base)

        # A window without records times the loss by the clock of its base, which must be current.
        if plan.walk_reason or plan.lists_changed_inodes or plan.rollback:
            open_plan(reserved_id=None)  # Raises `_ReservationEndedError`.
        base, start_time = replace(state, plan=plan), time.monotonic()
        opening = self._uplink.submit(open_plan)
        confirmation = self._uplink.submit(confirm_reservation)
        try:
            with cancellation_scope(token):
                published = self._publish_window(base, False, opening, confirmation, scan)
        finally:
            confirmation.result()  # An error of the opening is the cause of any other.
        self._finish_window(base, *published)

    def _create_plan(self, state: ReplicationState, cut: ScannedCut) -> Plan:
        self._failure_count = 0
        result, previous_cut = cut.result, state.position.cut if state.position else None
        check_failback_copy(self._source, state.failback_cursor, result.cut)
        controls = expire_exclusions(self._source, self._state, state.position, result)
        # The snapshot can lack the change for which a later resync is requested.
        requests = {
            k: v for k, v in controls.resync_requests.items() if k in cut.resync_request_ids
        }
        plan = create_plan(
            state,
            result,
            replace(controls, resync_requests=requests),
            self._config,
            self._source.get_identity(),
            self._plan_errors.get(previous_cut.snapshot_name if previous_cut else None),
            self._count_processes(),
        )
        plan = replace(plan, write_back=cut.write_back)
        if plan.walk_reason and previous_cut:
            message = "full comparison required" if plan.starts_full_walk else "records were lost"
            logger.warning(message, extra={"reason": plan.walk_reason})
        return plan

    def _open_plan(
        self, state: ReplicationState, plan: Plan, reserved_id: int | None = None
    ) -> ReplicationState:
        with telemetry.measure("step", "open"):
            opened = self._request_state(OpenPlan(plan, reserved_id))
        logger.info("plan opened", extra={"plan_id": opened.plan_id, "point_id": plan.point_id})
        return replace(opened, plan=plan, position=state.position)

    def _publish_window(
        self,
        base: ReplicationState,
        is_resumed: bool,
        opening: Future[ReplicationState] | None = None,
        confirmation: Future[None] | None = None,
        scan: ScanResult | None = None,
    ) -> tuple[ReplicationState, ScannedCut | None]:
        """Also return the next cut, if it was taken meanwhile."""
        assert base.plan is not None and base.plan_id is not None
        plan = base.plan
        try:
            executor = self._create_executor(base.plan_id, is_resumed)
            steps = WindowSteps(base.plan_id, plan, executor, base.clock_ns, early_scan=scan)
            budget = self._create_budget(base, plan.cut.time_ns)
            try:
                request, failed_file_count = replicate_window(steps, base, self._source, budget)
            finally:
                if opening:  # Without its plan ID, the window's result or error means nothing.
                    opening.result()
            reserves_id = self.controller.cut_interval_seconds < _MAX_RESERVATION_AGE_SECONDS
            request, next_cut = replace(request, reserves_id=reserves_id), None
            publication = self._uplink.submit(functools.partial(self._commit_window, request))
            # A running confirmation could destroy the snapshot of the next cut, and a failed one
            # can have left that of the previous window.
            if confirmation and confirmation.done() and not confirmation.exception():
                next_cut = self._cuts.overlap_publication(base, request, publication)
            state = publication.result()
        except Exception as error:
            self._handle_failure(plan, error)
            raise
        self._needs_job = state.pending_file_count > failed_file_count
        is_complete = state.complete_point_id == request.position.point_id
        tracing.annotate_span(
            window_id=request.plan_id, sent_bytes=request.stats.sent_bytes, is_complete=is_complete
        )
        return state, next_cut

    def _commit_window(self, request: Publish) -> ReplicationState:
        position, start_time = request.position, time.monotonic()
        with telemetry.measure("step", "publish"):
            state = self._uplink.call(self._bound_request(request))
        is_large = request.stats.record_count >= _MIN_PRELOADING_RECORD_COUNT
        if is_large and state.plan_id == state.sequence:
            hint = LoadBase(plan_id=state.sequence, base_clock_ns=state.clock_ns)
            self._uplink.broadcast_hint(hint)  # It is the base of the next window.
        self.jobs.count_window_bytes(request.stats.sent_bytes)
        logger.info(
            "window published",
            extra={
                "point_id": position.point_id,
                "snapshot_name": position.cut.snapshot_name,
                "indexes": position.cut.indexes,
                "is_recovery_point": state.complete_point_id == position.point_id,
                "pending_file_count": state.pending_file_count + len(position.unread_fids),
                "publication_seconds": round(time.monotonic() - start_time, 4),
                **asdict(request.stats),
            },
        )
        return state

    def _handle_failure(self, plan: Plan, error: Exception) -> None:
        if isinstance(error, MissingRecordsError):
            # If another coordinator has published those records, the next base differs.
            self._plan_errors = {plan.base_snapshot_name: error}
        if isinstance(error, (SnapshotMissingError, StalePlanError)):
            self.sync_requests.repeat_cut()
        self._failure_count += not isinstance(error, _TRANSIENT_ERRORS)
        if isinstance(error, _PLAN_ERRORS) or self._failure_count >= _MAX_PLAN_FAILURES:
            self._source.destroy_snapshot(plan.cut.snapshot_name)

    def _finish_window(
        self, base: ReplicationState, published: ReplicationState, next_cut: ScannedCut | None
    ) -> None:
        """Confirm the publication now, or beside the next window if that would be delayed."""
        assert base.plan is not None
        plan, start_time = base.plan, time.monotonic()
        is_reserved = published.plan_id == published.sequence and not published.plan
        would_delay_cut = start_time + self._confirmation_seconds > self.controller.next_cut_time
        if (
            is_reserved
            and is_settled(published, plan)
            and (next_cut or would_delay_cut)
            and not self.sync_requests.has_waiting_request()
        ):
            if not next_cut:  # If the publication is lost, a new cut replaces the snapshot.
                self.release_snapshots(published)
            self._reservation = _Reservation(published, start_time, False, plan, next_cut)
            return
        with telemetry.measure("step", "confirm"):
            state = self._request_state(GetManifest())
        if not state.position or state.position.cut.snapshot_name != plan.cut.snapshot_name:
            raise StalePlanError(f"cut {plan.cut.snapshot_name} is not the last published one")
        state = self.jobs.advance_job(state)
        # A window that ran beside a job had to defer the job's files. The next one can usually
        # copy what remains, whereas another job would make it defer them again.
        # So can the late window that follows an outage, but only if it has the whole link.
        was_late = self._create_budget(base, plan.cut.time_ns).is_late
        is_next_late = self._create_budget(state, time.time_ns()).is_late
        if self._has_time_for_job() or not (base.backfill or (is_next_late and not was_late)):
            state = self._start_job(state)
        self._record_publication(state, plan)
        if plan.resync_request_ids:
            self._state.complete_resync_requests(plan.resync_request_ids)
        self._release_source(state)
        if is_reserved and (state.plan_id, state.plan) == (published.plan_id, None):
            self._reservation = _Reservation(published, start_time, True, plan)
            self._confirmation_seconds = time.monotonic() - start_time

    def _create_budget(self, base: ReplicationState, cut_time_ns: int) -> Budget:
        previous_time_ns = base.position.cut.time_ns if base.position else cut_time_ns
        return Budget(
            self._config.replication,
            self.controller.cut_interval_seconds,
            has_job=base.backfill is not None,
            max_span_bytes=self.jobs.get_link_share(),
            elapsed_seconds=(cut_time_ns - previous_time_ns) / 1e9,
            data_rate=self._data_rate,
            has_path_request=self.sync_requests.has_path_request,
        )

    def _bound_request(self, request: Publish) -> Publish:
        """Store all but the first runs as objects."""
        run_lists = {}
        for start in range(_MAX_RUNS_PER_MESSAGE, len(request.runs), _MAX_RUNS_PER_MESSAGE):
            key = generate_key(request.plan_id, "outputs")
            data = encode_msgpack(request.runs[start : start + _MAX_RUNS_PER_MESSAGE])
            self._uplink.put_object(key, data)
            run_lists[key] = compute_checksum(data)
        return replace(request, runs=request.runs[:_MAX_RUNS_PER_MESSAGE], run_lists=run_lists)

    def _has_time_for_job(self) -> bool:
        idle_seconds = self.controller.next_cut_time - time.monotonic()
        return idle_seconds > self._config.replication.window_budget_seconds

    def _start_job(self, state: ReplicationState) -> ReplicationState:
        # While rows are lost, the `pending` table may be incomplete.
        is_blocked = state.backfill or state.plan or state.damage
        if is_blocked or not (self._needs_job and state.pending_file_count and state.position):
            return state
        self._needs_job = False
        return self.jobs.start_job(state.last_point_id, state.position.cut.snapshot_name)

    def _answer_requests(self, state: ReplicationState) -> None:
        if state.position:
            self.sync_requests.send_replies(state.position, state.complete_point_id, state.backfill)

    def _release_source(self, state: ReplicationState) -> None:
        self._clear_logs(state)
        self._answer_requests(state)
        self.release_snapshots(state)

    def _clear_logs(self, state: ReplicationState) -> None:
        if state.position:
            self.controller.clear_logs(state.position.cut, state.clearable_indexes)
