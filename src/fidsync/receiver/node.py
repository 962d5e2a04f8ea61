"""The main process of a receiver. Its only state outside the repository is a cache."""

import contextlib
import functools
import logging
import time
from collections.abc import Callable
from typing import Any

from fidsync import telemetry
from fidsync.background import Backoff, ErrorReporter, start_loop, start_restarting_thread
from fidsync.config import Config, NodeConfig
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.memory import retain_freed_buffers
from fidsync.protocol import receiver as messages
from fidsync.receiver.caching import create_cache_handlers, start_cache_cleanup
from fidsync.receiver.combining import combine_lookups
from fidsync.receiver.commits import count_committed_runs
from fidsync.receiver.handlers import HANDLERS
from fidsync.receiver.leadership import Leadership
from fidsync.receiver.maintenance import GetMaintenanceSettings, MaintenanceSettings
from fidsync.receiver.members import ReceiverMembers
from fidsync.receiver.mount_record import record_mount_point, require_mount_point
from fidsync.receiver.peers import Peers
from fidsync.receiver.worker import ReceiverState, RequestServer, WorkerReport
from fidsync.repository.commits.chain import ManifestChain
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import (
    StoreError,
)
from fidsync.rpc.membership import HEARTBEAT_SECONDS, Member
from fidsync.rpc.router import Handlers
from fidsync.rpc.server import Server
from fidsync.rpc.workers import WorkerGroup

logger = logging.getLogger(__name__)

_PROBE_PREFIX = "probes/"


class Receiver:
    def __init__(
        self, config: Config, node: NodeConfig, workers: WorkerGroup[WorkerReport, ReceiverState]
    ) -> None:
        self._peers = Peers(config, node)
        self._requests = RequestServer(config, self._peers)
        self.repository = self._requests.repository
        self.leadership = Leadership(self.repository, self._peers, self._check_store)
        self._members = ReceiverMembers(self._peers, self._check_store)
        self._workers = workers
        self._config = config
        self._reload_count = 0
        self._node = node
        self._maintenance_error: str | None = None

    def run(
        self, extra_handlers: Handlers, supervise_maintenance: Callable[[ErrorReporter], None]
    ) -> None:
        """Serve requests and maintain the repository until the process ends."""
        config, node = self._config, self._node
        retain_freed_buffers()
        handlers: dict[type, Callable[[Any], object]] = {
            request_type: functools.partial(self._handle_request, handler)
            for request_type, handler in combine_lookups(HANDLERS).items()
        }
        handlers[messages.GetReceiverStatus] = lambda _: messages.ReceiverStatus(
            self._list_errors(), self.leadership.is_leader, telemetry.get_load()
        )
        handlers[GetMaintenanceSettings] = lambda _: MaintenanceSettings(
            self._config.receivers, self._config.retention, self._config.scrub, self._reload_count
        )
        handlers |= {**extra_handlers, **self.leadership.handlers, **self._members.handlers}
        if cache := self._requests.cache:
            handlers.update(create_cache_handlers(cache))
            start_cache_cleanup(cache, self._peers, lambda: self.leadership.leader_name)
        # Serve even if the repository is unusable, so that `status` can report the cause.
        is_initialized = self._initialize_repository()
        server = Server(node.listen_address or node.address, config.backup_tls, handlers)
        server.pass_connection = self._workers.pass_connection
        self._workers.start_supervision(lambda _: self._requests.get_state())
        start_loop("heartbeats", self._send_heartbeat, HEARTBEAT_SECONDS)
        start_loop("store check", self._check_store_if_suspect, 2 * HEARTBEAT_SECONDS)
        start_restarting_thread("leader election", self.leadership.follow_leader)
        backoff = Backoff(1.0)
        while not is_initialized:
            time.sleep(backoff.record_failure())
            is_initialized = self._initialize_repository()
        start_restarting_thread("repository comparison", self._watch_unused_repository)
        supervise_maintenance(self._set_maintenance_error)

    def apply_config(self, config: Config) -> None:
        self._peers.set_receivers(config.receivers)
        self._config = config
        self._reload_count += 1
        self._workers.set_config(config)

    def _initialize_repository(self) -> bool:
        try:
            with self.leadership.watch_operation():
                self._refuse_second_repository()
                self.repository.chain.initialize()
        except (StoreError, CorruptDataError) as error:
            logger.error("cannot open the repository", extra={"error": str(error)})
            self._requests.initialization_error = str(error)
            return False
        self._requests.initialization_error = None
        record_mount_point(self._config)
        return True

    def _refuse_second_repository(self) -> None:
        """An empty location is an unmounted file system if a receiver knows of a repository."""
        chain = self.repository.chain
        if chain.find_newest_sequence() is not None:
            return
        require_mount_point(self._config)
        peer = self._peers.find_healthy_peer()
        if peer and chain.find_newest_sequence() is None:  # The peer may just have created it.
            raise StoreError(
                f"{self.repository.store.url} is not a repository on this host, but "
                f"{peer.leader_name} has one; check that its file system is mounted"
            )

    def _watch_unused_repository(self) -> None:
        while True:
            with contextlib.suppress(FidsyncError):
                if self._compare_with_peers():
                    return
            time.sleep(1)

    def _compare_with_peers(self) -> bool:
        """Return whether the repository has a source. Refuse it while only that of a peer has one.

        A receiver that starts before its mount and its peers creates such a repository.
        """

        def has_source() -> bool:
            # A read through the receiver's own chain would replace the leader's clock.
            return ManifestChain(self.repository.store).read_newest().source_identity is not None

        peer = None
        self.leadership.has_source = has_source()
        if not self.leadership.has_source:
            peer = self._peers.find_healthy_peer(requires_source=True)
        if peer and not has_source():  # The peer may just have opened the first plan.
            self._requests.initialization_error = (
                f"{self.repository.store.url} is an unused repository on this host, but that of "
                f"{peer.leader_name} is in use; "
                "check that its file system is mounted"
            )
            with contextlib.suppress(StoreError), self.leadership.watch_operation():
                self._requests.check_initialization()  # The error makes this receiver unhealthy.
        else:
            self._requests.initialization_error = None
        return self.leadership.has_source

    def _handle_request(self, handler: Callable[[Repository, Any], object], request: Any) -> object:
        watch: contextlib.AbstractContextManager[None] = contextlib.nullcontext()
        if isinstance(request, messages.LEADER_REQUEST_TYPES):
            watch = self.leadership.watch_operation(count_committed_runs(request))
        with watch:
            return self._requests.execute_request(handler, request)

    def _send_heartbeat(self) -> None:
        member = Member(self._node.name, self._workers.list_running_workers())
        self._members.send_heartbeat(member, self.leadership.leader_name)

    def _check_store_if_suspect(self) -> None:
        has_error = self._requests.initialization_error is not None
        self._members.check_store_if_suspect(self._list_reports(), has_error)

    def _check_store(self) -> None:
        """Fail or block unless this receiver can read the repository and write to it durably."""
        self._requests.check_initialization()
        if any(report.request_error for report in self._list_reports()):
            self.repository.read_manifest()
        # The write is refused only at its end. So it adds no version to a versioned bucket.
        self.repository.store.create(f"{_PROBE_PREFIX}{self._node.name}", b"probe")

    def _list_reports(self) -> list[WorkerReport]:
        return [self._requests.create_report(), *self._workers.get_reports().values()]

    def _set_maintenance_error(self, error: str | None) -> None:
        self._maintenance_error = error

    def _list_errors(self) -> list[str]:
        errors = [
            self._requests.initialization_error,
            *(report.request_error for report in self._list_reports()),
            self._maintenance_error,
            *self._workers.list_errors(),
        ]
        return list(dict.fromkeys(filter(None, errors)))
