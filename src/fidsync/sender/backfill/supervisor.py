"""Starts, supervises and ends the backfill job, which runs beside the windows."""

import dataclasses
import logging
import math
import time
from collections.abc import Callable

from fidsync.background import Backoff, log_error, start_thread
from fidsync.config import Config
from fidsync.errors import CorruptDataError
from fidsync.protocol.receiver import MeasurePendingData, OpenBackfill, ReplicationState
from fidsync.protocol.sender import PausedError
from fidsync.repository.commits.publication import StalePlanError
from fidsync.repository.format.pending import Backfill
from fidsync.repository.store.base import ObjectMissingError
from fidsync.rpc.cancellation import CancellationToken, CancelledError, cancellation_scope
from fidsync.sender.backfill.job import BackfillJob, abandon_job
from fidsync.sender.uplink import Uplink
from fidsync.sender.window.budget import compute_link_share
from fidsync.sender.window.executor import Executor
from fidsync.source.interface import Source
from fidsync.source_errors import SnapshotMissingError

logger = logging.getLogger(__name__)

# A snapshot retains overwritten data. On a nearly full source, jobs are therefore short.
_MIN_FREE_FRACTION = 0.05
_FULL_SOURCE_JOB_SECONDS = 600.0
_RETRY_DELAY_SECONDS = 0.5
_MIN_SAVED_FRACTION = 0.05  # Replacing a job loses its running tasks.

# Taking the job over cannot help after these.
_JOB_ERRORS = (CorruptDataError, ObjectMissingError, SnapshotMissingError)


@dataclasses.dataclass
class _RunningJob:
    job_id: int
    job: BackfillJob
    snapshot_name: str
    start_time: float
    token: CancellationToken = dataclasses.field(default_factory=CancellationToken)
    window_bytes: int = 0
    predecessor_bytes: int = 0  # Sent by the jobs that this one has replaced since `start_time`.
    may_advance: bool = True
    is_stopped: bool = False
    error: Exception | None = None


class JobSupervisor:
    """Other threads may use only `cancel_job`, `list_used_snapshots` and `error`."""

    def __init__(
        self,
        config: Config,
        source: Source,
        uplink: Uplink,
        create_executor: Callable[[int, bool], Executor],
        report_end: Callable[[], None],
        count_processes: Callable[[], int],
    ) -> None:
        self.error: str | None = None
        self.config = config
        self._source = source
        self._uplink = uplink
        self._create_executor = create_executor
        self._report_end = report_end
        self._count_processes = count_processes
        self._backoff = Backoff(_RETRY_DELAY_SECONDS)
        self._running: _RunningJob | None = None

    def start_job(self, point_id: int, snapshot_name: str) -> ReplicationState:
        self.cancel_job()
        state = self._uplink.call(OpenBackfill(point_id, snapshot_name))
        assert state.backfill is not None
        job_id = state.backfill.job_id
        logger.info("backfill opened", extra={"job_id": job_id, "point_id": point_id})
        executor = self._create_executor(job_id, False)
        job = BackfillJob(executor, state, self._count_processes())
        self._running = _RunningJob(job_id, job, snapshot_name, time.monotonic())
        start_thread(self._run_job, self._running)
        return state

    def cancel_job(self) -> None:
        if running := self._running:
            running.token.cancel()

    def list_used_snapshots(self) -> set[str]:
        running = self._running
        if not running or running.is_stopped or running.token.is_cancelled:
            return set()
        return {running.snapshot_name}

    def supervise_job(self, state: ReplicationState, snapshot_names: set[str]) -> ReplicationState:
        """End the open job if it cannot or need not finish, and take it over if it has stopped."""
        if not (job := state.backfill):
            self.cancel_job()
            self.error = None
            return state
        running = self._running if self._running and self._running.job_id == job.job_id else None
        age_seconds = (state.clock_ns - job.start_clock_ns) / 1e9
        if (
            job.snapshot_name not in snapshot_names
            or (running and isinstance(running.error, _JOB_ERRORS))
            or state.complete_point_id > job.point_id
            or job.exclude_patterns != self.config.paths.exclude
            or age_seconds > self.config.replication.max_backfill_seconds
            or (
                age_seconds > _FULL_SOURCE_JOB_SECONDS
                and self._source.get_free_fraction() < _MIN_FREE_FRACTION
            )
        ):
            self.cancel_job()
            logger.info("backfill abandoned", extra={"point_id": job.point_id})
            return abandon_job(self._uplink, state)
        if not running or running.is_stopped:
            return self.start_job(job.point_id, job.snapshot_name)
        return state

    def count_window_bytes(self, byte_count: int) -> None:
        if running := self._running:
            running.window_bytes += byte_count

    def get_link_share(self) -> float:
        if not (running := self._running) or running.is_stopped:
            return math.inf
        return compute_link_share(
            running.job.remaining_bytes,
            running.predecessor_bytes + running.job.sent_bytes,
            running.window_bytes,
            time.monotonic() - running.start_time,
            self.config.monitoring.max_point_age_seconds,
        )

    def advance_job(self, state: ReplicationState) -> ReplicationState:
        """Replace the job by one on the point just published, if that can be complete sooner.

        A cut can catch a checkpoint beside its almost finished successor, which doubles the job.
        """
        running, job, position = self._running, state.backfill, state.position
        if not (running and job and position and running.job_id == job.job_id):
            return state
        is_blocked = state.damage or position.unread_fids or position.cut.unavailable_servers
        if state.plan or is_blocked or not self._is_cheaper(running, job, position.point_id):
            return state
        self.cancel_job()
        state = abandon_job(self._uplink, state)
        if state.pending_file_count:
            state = self.start_job(position.point_id, position.cut.snapshot_name)
            assert self._running is not None
            self._running.start_time = running.start_time
            self._running.window_bytes = running.window_bytes
            self._running.predecessor_bytes = running.predecessor_bytes + running.job.sent_bytes
        return state

    def _is_cheaper(self, running: _RunningJob, job: Backfill, point_id: int) -> bool:
        """Only a saving in open files counts.

        Jobs would otherwise prefer the cuts between the deletion of a checkpoint and its rewrite.
        """
        elapsed_seconds = time.monotonic() - running.start_time
        running.may_advance &= elapsed_seconds < self.config.monitoring.max_point_age_seconds
        if not running.may_advance or point_id == job.point_id:
            return False
        # In the other order, a batch that commits between the calls would look like a saving.
        new = self._uplink.call(MeasurePendingData(point_id))
        old = self._uplink.call(MeasurePendingData(job.point_id))
        if not old or old.open_bytes <= _MIN_SAVED_FRACTION * old.total_bytes:
            running.may_advance = False
            return False
        if not new:
            return False
        saved_bytes = min(old.total_bytes - new.total_bytes, old.open_bytes - new.open_bytes)
        return saved_bytes > _MIN_SAVED_FRACTION * old.total_bytes

    def _run_job(self, running: _RunningJob) -> None:
        try:
            with cancellation_scope(running.token):
                for _ in running.job.run_batches():
                    self.error = None
                    self._backoff.record_success()
        except (CancelledError, PausedError, StalePlanError):
            pass
        except Exception as error:
            running.error, self.error = error, log_error("backfill", error)
            time.sleep(self._backoff.record_failure())
        running.is_stopped = True
        self._report_end()
