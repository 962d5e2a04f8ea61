"""The main process of a sender: enforces the backlog cap and, with the lease, coordinates."""

import contextlib
import functools
import logging
import threading
import time
from collections import Counter
from collections.abc import Callable
from typing import Any, NoReturn

from msgspec.structs import asdict

from fidsync import telemetry
from fidsync.background import Backoff, log_error, start_loop
from fidsync.config import Config, NodeConfig
from fidsync.control.limiter import BacklogLimiter
from fidsync.control.state import LeaseClaim, SourceState
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.protocol import sender as messages
from fidsync.protocol.receiver import AddHold, FindExactPoint, ListReceivers
from fidsync.repository.commits.publication import StalePlanError
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.store.base import StoreError
from fidsync.rpc.cancellation import CancellationToken, CancelledError, cancellation_scope
from fidsync.rpc.client import Client
from fidsync.rpc.membership import Lane, Member
from fidsync.rpc.router import Handlers
from fidsync.rpc.server import Server
from fidsync.rpc.workers import WorkerGroup
from fidsync.sender.coordinator.cycle import Coordinator
from fidsync.sender.coordinator.dispatcher import Dispatcher, Progress
from fidsync.sender.coordinator.lease import Lease
from fidsync.sender.coordinator.sync_requests import SyncRequests
from fidsync.sender.isolation import IsolationDetector
from fidsync.sender.members import SenderMembers
from fidsync.sender.uplink import Uplink
from fidsync.sender.worker import SenderState, TaskServer, WorkerReport
from fidsync.source.factory import reopen_source
from fidsync.source.interface import Source
from fidsync.source.progress import progress_scope

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.5
_SERVER_CHECK = "server check"
_STALLED_SNAPSHOT_SECONDS = 600.0  # A snapshot retains overwritten data, so its size grows.
_MAX_STALLED_SNAPSHOT_SECONDS = 16 * _STALLED_SNAPSHOT_SECONDS
_ERROR_EXPIRY_SECONDS = 15.0  # An error is obsolete once tasks have succeeded for this long.
# Coordinating can itself make a sender slow, and the lease must not move before each publication.
_MIN_CYCLES_BEFORE_YIELD = 3


def _connect_senders(config: Config) -> dict[str, Client]:
    return {node.name: Client(node.address, config.primary_tls) for node in config.senders}


class Sender:
    def __init__(
        self,
        config: Config,
        node: NodeConfig,
        source: Source,
        workers: WorkerGroup[WorkerReport, SenderState],
    ) -> None:
        self._workers = workers
        self._worker_bytes = Counter[int]()  # By index, including workers that have ended.
        self._config = config
        self._node = node
        self._source = source
        self._state = SourceState(source, config.replication.consumer)
        clients = _connect_senders(config)
        self._isolation = self._create_isolation_detector(clients)
        self._uplink = Uplink(config, self._check_pause)
        self._tasks = TaskServer(config, source, self._uplink)
        self._members = SenderMembers(node.name, clients, self._uplink, self._require_source)
        self._senders = self._members.senders
        self._lease = Lease(
            self._state.lease,
            node.name,
            config.replication.lease_timeout_seconds,
            self._is_connected,
            self._can_reach_sites,
            self._avoid_predecessor,
            self._should_yield_lease,
            self._members.check.get_blocked_seconds,
        )
        # With one record, the calls of a backfill job would hide a hung window, and vice versa.
        self._progress, self._job_progress = Progress(), Progress()
        self._coordinator = self._create_coordinator(config, source)
        self._cycle_config, self._cycle_source = config, source  # Those of the coordinator.
        self._config_lock = threading.Lock()
        self._source_loops_stop = threading.Event()
        self._lease_lock = threading.Lock()
        self._is_removed = False
        self._is_paused = False
        self._controls_applied = threading.Event()
        self._cycle_lock = threading.Lock()
        self._cycle_token = CancellationToken()
        self._cycle_count = 0  # Since this node acquired the lease.
        self._stall_seconds = _STALLED_SNAPSHOT_SECONDS
        self._controls_lock = threading.Lock()
        self._cycle_error: str | None = None
        self._cycle_error_time = 0.0
        self._cut_error: str | None = None  # The work between two cuts can fail because of it.
        self._controls_error: str | None = None
        self._has_network_error = False
        self._loop_errors: dict[tuple[str, threading.Event | None], str | None] = {}
        self._cycle_backoff = Backoff(_POLL_INTERVAL_SECONDS)

    def run(self, extra_handlers: Handlers) -> NoReturn:
        config, node = self._config, self._node
        handlers: dict[type, Callable[[Any], object]] = {
            **self._tasks.handlers,
            **extra_handlers,
            messages.GetSenderStatus: lambda _: self.get_status(),
            messages.GetHeartbeat: lambda _: self._members.check.create_heartbeat(
                Member(node.name, self._workers.list_running_workers())
            ),
            messages.ListDownServers: self._list_down_servers,
            messages.ApplyControls: lambda _: self._apply_controls(),
            messages.HoldPoint: self._hold_point,
            messages.WaitForPaths: self._wait_for_paths,
            messages.Sync: self._poll_sync,
            messages.CancelSync: self._coordinator.sync_requests.cancel_request,
        }
        self._members.start_loops(self._lease.wait_until_held)  # Before a reload can replace them.
        self._restart_source_loops()
        server = Server(node.listen_address or node.address, config.primary_tls, handlers)
        server.pass_connection = self._workers.pass_connection
        self._workers.start_supervision(self._answer_worker)
        lease_interval = min(_POLL_INTERVAL_SECONDS, config.replication.lease_timeout_seconds / 4)
        self._start_loop("lease", self._renew_lease, lease_interval)
        self._start_loop("controls", self._load_controls, _POLL_INTERVAL_SECONDS)
        self._start_loop("watchdog", self._watch_coordinator, _POLL_INTERVAL_SECONDS / 2)
        self._start_loop("isolation", self._check_isolation, _POLL_INTERVAL_SECONDS)
        if (history := self._coordinator.index_history).flush_seconds:
            self._start_loop("index history", self._sample_indexes, history.interval_seconds)
        while True:
            if not self._lease.is_held:
                self._cycle_error, self._cycle_count = None, 0
                self._coordinator.discard_reservation()
                self._lease.wait_until_held()
                self._cycle_backoff.record_success()
                self._progress.reset_timeout()
            self._coordinate_once()

    def apply_config(self, config: Config) -> None:
        """A cycle in progress keeps its configuration and its source, as a peer's would."""
        self._workers.set_config(config)
        old_config = self._config
        with self._config_lock:
            self._source = self._tasks.source = reopen_source(self._source, old_config, config)
            self._config = config
        self._uplink.set_receivers(config)
        if (config.source, config.senders) != (old_config.source, old_config.senders):
            self._state = SourceState(self._source, config.replication.consumer)
            self._lease.register = self._state.lease
            self._isolation = self._create_isolation_detector(clients := _connect_senders(config))
            self._members.set_senders(clients)
            self._restart_source_loops()
        if config != old_config:
            self._coordinator.sync_requests.interrupt_wait()
            self._controls_applied.set()

    def leave_site(self) -> None:
        """End the cycle, so that no barrier waits for its timeout, and hand the lease over."""
        with self._lease_lock, contextlib.suppress(FidsyncError):
            self._is_removed = True
            self._cycle_token.cancel()
            self._cycle_lock.acquire(timeout=self._config.replication.max_barrier_timeout_seconds)
            self._lease.release()

    def get_status(self) -> messages.SenderStatus:
        progress = self._progress
        errors = set(filter(None, self._get_loop_errors().values()))
        is_recent = progress.completion_time < self._cycle_error_time + _ERROR_EXPIRY_SECONDS
        if self._cycle_error and is_recent:
            errors.update(filter(None, [self._cycle_error, self._cut_error]))
        if self._coordinator.jobs.error and self._lease.is_held:
            errors.add(self._coordinator.jobs.error)
        if isolation_error := self._isolation.error:
            errors.add(isolation_error)
        holder = None if self._lease.is_held else self._lease.holder
        if holder and all(holder != node.name for node in self._config.senders):
            errors.add(f"{holder} coordinates, but is not among the senders; stop it, or reload")
        errors.update(self._workers.list_errors())
        if link_error := self._uplink.receivers.get_outage_error():
            errors.add(f"no receiver is available: {link_error}")
        return messages.SenderStatus(
            is_coordinator=self._lease.is_held,
            errors=sorted(errors),
            sent_bytes=self._uplink.queue.stored_bytes + self._worker_bytes.total(),
            activity=progress.activity or self._job_progress.activity,
            load=telemetry.get_load(),
            catch_up=progress.catch_up.estimate_progress() if self._lease.is_held else None,
        )

    def _coordinate_once(self) -> None:
        coordinator = self._coordinator
        delay_seconds = coordinator.next_cycle_time - time.monotonic()
        is_cut_due = coordinator.sync_requests.wait_for_cut(delay_seconds)
        self._cycle_token = CancellationToken()
        try:
            with (
                self._cycle_lock,
                cancellation_scope(self._cycle_token),
                progress_scope(self._progress.record_completion),
            ):
                coordinator = self._update_coordinator()
                self._load_controls()
                self._check_coordinator()
                if is_cut_due:
                    with telemetry.measure("cycle"):
                        coordinator.run_cycle()
                    self._cycle_count += 1
                elif not coordinator.continue_work():
                    return  # The error of the last cycle remains.
        except (messages.NotCoordinatorError, messages.PausedError, StalePlanError, CancelledError):
            self._cycle_error = None
            self._recover_from_failure(_POLL_INTERVAL_SECONDS)
        except Exception as error:
            message = log_error("cycle", error)
            self._cut_error = message if is_cut_due else self._cycle_error and self._cut_error
            self._cycle_error, self._cycle_error_time = message, time.monotonic()
            self._has_network_error = isinstance(error, UnreachableError)
            self._recover_from_failure(self._cycle_backoff.record_failure())
        else:
            self._cycle_error, self._stall_seconds = None, _STALLED_SNAPSHOT_SECONDS
            self._cycle_backoff.record_success()
            self._progress.reset_timeout()

    def _update_coordinator(self) -> Coordinator:
        """Apply the last reload between two cycles. Other servers need a new coordinator."""
        with self._config_lock:
            config, source = self._config, self._source
        if source is not self._cycle_source:
            self._coordinator.jobs.cancel_job()  # The new one takes the job over.
            requests = self._coordinator.sync_requests
            self._coordinator = self._create_coordinator(config, source, requests)
            self._cycle_backoff.record_success()
        self._coordinator.set_config(config)
        self._cycle_config, self._cycle_source = config, source
        return self._coordinator

    def _create_coordinator(
        self, config: Config, source: Source, sync_requests: SyncRequests | None = None
    ) -> Coordinator:
        return Coordinator(
            config,
            source,
            self._uplink,
            functools.partial(self._create_dispatcher, self._progress),
            functools.partial(self._create_dispatcher, self._job_progress),
            lambda: max(len(self._senders.list_clients(Lane.TASK)), len(self._config.senders)),
            sync_requests,
        )

    def _create_isolation_detector(self, clients: dict[str, Client]) -> IsolationDetector:
        peers = {name: client for name, client in clients.items() if name != self._node.name}
        return IsolationDetector(self._source, self._node.name, peers)

    def _restart_source_loops(self) -> None:
        self._source_loops_stop.set()
        self._source_loops_stop = stop = threading.Event()
        config, source = self._config, self._source
        self._start_loop(_SERVER_CHECK, source.check_servers, _POLL_INTERVAL_SECONDS * 2, stop)
        for index, shard in enumerate(source.shards):
            is_preferred = config.senders[index % len(config.senders)] == self._node
            limiter = BacklogLimiter(shard, config.replication, is_preferred)
            interval = _POLL_INTERVAL_SECONDS / 2 if is_preferred else _POLL_INTERVAL_SECONDS * 2
            name = f"backlog cap of shard {shard.index}"
            self._start_loop(name, limiter.enforce_cap, interval, stop)

    def _renew_lease(self) -> None:
        with self._lease_lock:
            if not self._is_removed:
                self._lease.renew_or_acquire()

    def _watch_coordinator(self) -> None:
        """End work that must not continue, even if its calls never return."""
        timeout_seconds = self._stall_seconds + self._coordinator.controller.cut_interval_seconds
        cutoff_time = time.monotonic() - timeout_seconds
        is_stalled = self._progress.completion_time < cutoff_time
        is_stalled |= self._progress.repeated_seconds > timeout_seconds
        must_stop = self._is_paused or not self._lease.is_held
        if is_stalled and self._cycle_lock.locked() and not self._members.check.error:
            # One call, such as the source's list of changes, may simply need more time.
            self._stall_seconds = min(2 * self._stall_seconds, _MAX_STALLED_SNAPSHOT_SECONDS)
        if is_stalled or must_stop:
            self._cycle_token.cancel()
        if self._job_progress.completion_time < cutoff_time or must_stop:
            self._coordinator.jobs.cancel_job()
        if is_stalled and self._lease.is_held:
            self._coordinator.release_stalled_snapshots()
            self._progress.reset_timeout()

    def _sample_indexes(self) -> None:
        if self._lease.is_held:
            self._coordinator.index_history.sample_indexes()

    def _should_yield_lease(self) -> bool:
        is_slow = self._senders.is_slow(self._node.name)
        return is_slow and self._cycle_count >= _MIN_CYCLES_BEFORE_YIELD

    def _avoid_predecessor(self, claim: LeaseClaim) -> None:
        logger.warning("lease taken over", extra={"previous_claim": asdict(claim)})
        self._senders.avoid_node(claim.holder, claim.is_slow)

    def _answer_worker(self, worker_index: int) -> SenderState:
        reports = self._workers.get_reports()
        self._worker_bytes[worker_index] += reports[worker_index].sent_bytes
        self._isolation.add_suspects(reports[worker_index].suspect_server_names)
        # All idle workers can start before their next heartbeat, as at the beginning of a window.
        is_idle = not reports[worker_index].has_uploads
        share_count = sum(is_idle or report.has_uploads for report in reports.values())
        limit = self._uplink.queue.max_bytes_per_second
        return SenderState(
            self._members.receivers, limit and limit / share_count, self._isolation.error
        )

    def _check_isolation(self) -> None:
        self._isolation.add_suspects(self._tasks.take_suspects())
        if len(self._config.senders) > 1:
            self._isolation.compare_with_peers()
        self._tasks.isolation_error = self._isolation.error

    def _recover_from_failure(self, delay_seconds: float) -> None:
        self._coordinator.discard_reservation()
        self._coordinator.sync_requests.interrupt_wait()  # A job may have to be taken over.
        self._controls_applied.wait(delay_seconds)
        self._controls_applied.clear()

    def _is_connected(self) -> bool:
        return not ((self._cycle_error and self._has_network_error) or self._members.check.error)

    def _require_source(self) -> None:
        if error := self._isolation.error or self._get_loop_errors().get(_SERVER_CHECK):
            raise UnreachableError(error)

    def _can_reach_sites(self) -> bool:
        with contextlib.suppress(FidsyncError):
            self._probe_sites()
            return True
        return False

    def _probe_sites(self) -> None:
        """It calls every source server, so it runs only before this sender replaces another."""
        self._require_source()
        self._uplink.call_once(ListReceivers())
        self._source.check_servers()
        self._source.list_snapshots()

    def _list_down_servers(self, request: messages.ListDownServers) -> list[str]:
        self._probe_sites()
        return self._source.list_down_servers(request.suspect_names)

    def _load_controls(self) -> None:
        with self._controls_lock:  # Otherwise an older read could overwrite a newer one.
            try:
                controls = self._state.read_controls()
            except FidsyncError as error:
                self._controls_error = f"{self._node.name} cannot read the controls: {error}"
                raise
            self._is_paused, self._controls_error = controls.is_paused, None
            limit = controls.get_limit(time.time())
            self._uplink.queue.max_bytes_per_second = limit and limit / len(self._config.senders)

    def _check_coordinator(self) -> None:
        if not self._lease.is_held:
            raise messages.NotCoordinatorError(f"{self._node.name} does not hold the lease")
        self._check_pause()

    def _check_pause(self) -> None:
        if self._is_paused and self._controls_error:  # It may have missed `fidsync resume`.
            raise UnreachableError(self._controls_error)
        if self._is_paused:
            raise messages.PausedError("replication is paused; run `fidsync resume`")

    def _apply_controls(self) -> None:
        self._load_controls()
        self._controls_applied.set()
        if self._is_paused:
            self._watch_coordinator()
            with self._cycle_lock:
                pass

    def _poll_sync(self, request: messages.Sync) -> messages.SyncReply | None:
        self._load_controls()
        self._check_coordinator()
        if self._cycle_config.paths != self._config.paths and not request.keep_snapshot:
            # The cycle in progress could still take a cut with the former path rules.
            time.sleep(_POLL_INTERVAL_SECONDS / 10)
            return None
        return self._coordinator.sync_requests.poll_request(request)

    def _wait_for_paths(self, request: messages.WaitForPaths) -> int | None:
        self._check_pause()
        with contextlib.suppress(StoreError):
            query = FindExactPoint(request.paths, request.min_point_id)
            if point_id := self._uplink.call_once(query):
                self._coordinator.record_progress()  # A running job may have made the paths exact.
                return point_id
        time.sleep(_POLL_INTERVAL_SECONDS)
        return None

    def _hold_point(self, request: messages.HoldPoint) -> bool | None:
        try:
            self._uplink.call_once(AddHold(request.label, request.point_id, request.actor))
        except PointMissingError:
            return False
        except StoreError:
            time.sleep(_POLL_INTERVAL_SECONDS)
            return None
        return True

    def _create_dispatcher(self, progress: Progress, plan_id: int, is_resumed: bool) -> Dispatcher:
        self._has_network_error = False  # The cycle has reached both sites, so it keeps the lease.
        if progress is self._job_progress:
            progress.completion_time = time.monotonic()  # Each job has its own timeout.
        return Dispatcher(self._senders, self._uplink, progress, plan_id, is_resumed)

    def _get_loop_errors(self) -> dict[str, str | None]:
        items = self._loop_errors.copy().items()
        return {name: text for (name, stop), text in items if not (stop and stop.is_set())}

    def _start_loop(
        self,
        name: str,
        action: Callable[[], None],
        interval_seconds: float,
        stop: threading.Event | None = None,
    ) -> None:
        def report_error(message: str | None) -> None:
            self._loop_errors[name, stop] = message

        # No backoff: a failed poll costs no more than another, and the lease must not expire.
        start_loop(
            name,
            action,
            interval_seconds,
            stop=stop,
            max_delay_seconds=interval_seconds,
            report_error=report_error,
        )
