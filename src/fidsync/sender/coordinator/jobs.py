"""Starts, supervises and ends the backfill job, which runs beside the windows."""

import dataclasses
import logging
import threading
import time
from collections.abc import Callable

from fidsync.config import Config
from fidsync.errors import CorruptDataError
from fidsync.receiver.messages import OpenBackfill, ReplicationState
from fidsync.repository.publication import StalePlanError
from fidsync.repository.store.base import ObjectMissingError
from fidsync.rpc.cancellation import CancellationToken, CancelledError, cancellation_scope
from fidsync.sender.coordinator.backfill import BackfillJob, abandon_job
from fidsync.sender.coordinator.budget import needs_whole_link
from fidsync.sender.coordinator.executor import Executor
from fidsync.sender.errors import log_error
from fidsync.sender.messages import PausedError
from fidsync.sender.uplink import Uplink
from fidsync.source.errors import SnapshotMissingError
from fidsync.source.interface import Source

logger = logging.getLogger(__name__)

# A snapshot retains overwritten data. On a nearly full source, jobs are therefore short.
_MIN_FREE_FRACTION = 0.05
_FULL_SOURCE_JOB_SECONDS = 600.0
_RETRY_DELAY_SECONDS = 0.5

# Taking the job over cannot help after these.
_JOB_ERRORS = (CorruptDataError, ObjectMissingError, SnapshotMissingError)


@dataclasses.dataclass
class _RunningJob:
    job_id: int
    job: BackfillJob
    token: CancellationToken = dataclasses.field(default_factory=CancellationToken)
    start_time: float = dataclasses.field(default_factory=time.monotonic)
    window_bytes: int = 0
    has_whole_link: bool = False
    is_stopped: bool = False
    error: Exception | None = None


class JobSupervisor:
    """Only `cancel_job` and `error` may be used outside the coordinator's thread."""

    def __init__(
        self,
        config: Config,
        source: Source,
        uplink: Uplink,
        create_executor: Callable[[int, bool], Executor],
        report_end: Callable[[], None],
    ) -> None:
        self.error: str | None = None
        self._config = config
        self._source = source
        self._uplink = uplink
        self._create_executor = create_executor
        self._report_end = report_end
        self._running: _RunningJob | None = None

    def start_job(self, point_id: int, snapshot_name: str) -> ReplicationState:
        self.cancel_job()
        state = self._uplink.call(OpenBackfill(point_id, snapshot_name))
        assert state.backfill is not None
        job_id = state.backfill.job_id
        logger.info("backfill opened", extra={"job_id": job_id, "point_id": point_id})
        executor = self._create_executor(job_id, False)
        job = BackfillJob(executor, self._source, state, len(self._config.senders))
        self._running = _RunningJob(job_id, job)
        threading.Thread(target=self._run_job, args=[self._running], daemon=True).start()
        return state

    def cancel_job(self) -> None:
        if running := self._running:
            running.token.cancel()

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
            or job.exclude_patterns != self._config.paths.exclude
            or age_seconds > self._config.replication.max_backfill_seconds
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

    def needs_whole_link(self) -> bool:
        if not (running := self._running) or running.is_stopped:
            return False
        elapsed_seconds = time.monotonic() - running.start_time
        objective_seconds = self._config.monitoring.max_point_age_seconds
        running.has_whole_link = running.has_whole_link or needs_whole_link(
            running.job.remaining_bytes,
            running.job.sent_bytes,
            running.window_bytes,
            elapsed_seconds,
            objective_seconds,
        )
        return running.has_whole_link and elapsed_seconds < objective_seconds

    def _run_job(self, running: _RunningJob) -> None:
        try:
            with cancellation_scope(running.token):
                for _ in running.job.run_batches():
                    self.error = None
        except (CancelledError, PausedError, StalePlanError):
            pass
        except Exception as error:
            running.error, self.error = error, log_error("backfill", error)
            time.sleep(_RETRY_DELAY_SECONDS)
        running.is_stopped = True
        self._report_end()
