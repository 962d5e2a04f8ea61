"""A receiver process. Its only state outside the repository is a cache."""

import contextlib
import functools
import logging
import math
import threading
import time
from collections.abc import Callable
from typing import Any

from fidsync import telemetry, tracing
from fidsync.background import Backoff, ErrorReporter, start_restarting_thread
from fidsync.config import Config, NodeConfig
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.memory import retain_freed_buffers
from fidsync.protocol import receiver as messages
from fidsync.receiver.caching import create_cache_handlers, open_cached_store, start_cache_cleanup
from fidsync.receiver.commits import count_committed_runs
from fidsync.receiver.handlers import HANDLERS
from fidsync.receiver.leadership import Leadership
from fidsync.receiver.mount_record import record_mount_point, require_mount_point
from fidsync.receiver.peers import Peers
from fidsync.repository.commits.batching import BatchingChain
from fidsync.repository.commits.chain import ManifestChain
from fidsync.repository.maintenance.scrub import report_damage
from fidsync.repository.query.scanner import RECEIVER_ROW_CACHE_BYTES
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import (
    ObjectMissingError,
    StoreError,
)
from fidsync.rpc.cancellation import check_cancellation
from fidsync.rpc.router import Handlers
from fidsync.rpc.server import Server

logger = logging.getLogger(__name__)

# Senders retry a failed request on another receiver, so only this receiver can report it.
_ERROR_REPORT_SECONDS = 5.0
_PROBE_PREFIX = "probes/"
# Every sender probes every receiver. This counts from a probe's start, so a slow one is not reused.
_PROBE_REUSE_SECONDS = 0.3
# Concurrent writes of one key slow each other down, so only a probe this old is overtaken.
_STUCK_PROBE_SECONDS = 3.0
_PROBE_POLL_SECONDS = 0.01


class Receiver:
    def __init__(self, config: Config, node: NodeConfig) -> None:
        self._peers = Peers(config, node)
        store, self._cache = open_cached_store(config, self._peers)
        self.repository = Repository(store, BatchingChain)
        self.leadership = Leadership(
            self.repository,
            self._peers,
            lambda: self._probe_storage(self.repository, messages.ProbeStorage()),
        )
        self.repository.scanner.resize_row_cache(RECEIVER_ROW_CACHE_BYTES)
        self._config = config
        self._node = node
        self._peer_indexes = [index for index, peer in enumerate(config.receivers) if peer != node]
        self._initialization_error: str | None = None
        self._maintenance_error: str | None = None
        self._request_error: str | None = None
        self._request_error_time = -math.inf
        self._passed_probe_time = self._running_probe_time = -math.inf  # When they started.
        self._probe_lock = threading.Lock()

    def run(
        self, extra_handlers: Handlers, supervise_maintenance: Callable[[ErrorReporter], None]
    ) -> None:
        """Serve requests and maintain the repository until the process ends."""
        config, node = self._config, self._node
        retain_freed_buffers()
        handlers: dict[type, Callable[[Any], object]] = {
            request_type: functools.partial(self._handle_request, handler)
            for request_type, handler in HANDLERS.items()
        }
        handlers[messages.GetReceiverStatus] = lambda _: messages.ReceiverStatus(
            self._list_errors(), self.leadership.is_leader, telemetry.summarize_load()
        )
        handlers[messages.ProbeStorage] = functools.partial(
            self._handle_request, self._probe_storage
        )
        handlers |= {**extra_handlers, **self.leadership.handlers}
        if self._cache:
            handlers.update(create_cache_handlers(self._cache))
            start_cache_cleanup(self._cache, self._peers, lambda: self.leadership.leader_index)
        # Serve even if the repository is unusable, so that `status` can report the cause.
        is_initialized = self._initialize_repository()
        Server(node.listen_address or node.address, config.backup_tls, handlers)
        start_restarting_thread("leader election", self.leadership.follow_leader)
        backoff = Backoff(1.0)
        while not is_initialized:
            time.sleep(backoff.record_failure())
            is_initialized = self._initialize_repository()
        start_restarting_thread("repository comparison", self._watch_unused_repository)
        supervise_maintenance(self._set_maintenance_error)

    def _initialize_repository(self) -> bool:
        try:
            with self.leadership.watch_operation():
                self._refuse_second_repository()
                self.repository.chain.initialize()
        except (StoreError, CorruptDataError) as error:
            logger.error("cannot open the repository", extra={"error": str(error)})
            self._initialization_error = str(error)
            return False
        self._initialization_error = None
        record_mount_point(self._config)
        return True

    def _refuse_second_repository(self) -> None:
        """An empty location is an unmounted file system if a receiver knows of a repository."""
        chain, nodes = self.repository.chain, self._config.receivers
        if chain.find_newest_sequence() is not None:
            return
        require_mount_point(self._config)
        peer = self._peers.find_healthy_receiver(self._peer_indexes)
        if peer and chain.find_newest_sequence() is None:  # The peer may just have created it.
            raise StoreError(
                f"{self.repository.store.url} is not a repository on this host, but "
                f"{nodes[peer.leader_index].name} has one; check that its file system is mounted"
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
            peer = self._peers.find_healthy_receiver(self._peer_indexes, requires_source=True)
        if peer and not has_source():  # The peer may just have opened the first plan.
            self._initialization_error = (
                f"{self.repository.store.url} is an unused repository on this host, but that of "
                f"{self._config.receivers[peer.leader_index].name} is in use; "
                "check that its file system is mounted"
            )
            with contextlib.suppress(StoreError), self.leadership.watch_operation():
                self._check_initialization()  # The error makes this receiver unhealthy.
        else:
            self._initialization_error = None
        return self.leadership.has_source

    def _check_initialization(self) -> None:
        """A store that failed its start-up tests can still accept writes, but not safely."""
        if message := self._initialization_error:
            raise StoreError(message)

    def _handle_request(self, handler: Callable[[Repository, Any], object], request: Any) -> object:
        self._check_initialization()
        watch: contextlib.AbstractContextManager[None] = contextlib.nullcontext()
        if isinstance(request, messages.LEADER_REQUEST_TYPES):
            watch = self.leadership.watch_operation(count_committed_runs(request))
        try:
            with (
                telemetry.measure("request", type(request).__name__),
                telemetry.measure("handler"),
                watch,
            ):
                if isinstance(request, messages.ReduceTask):
                    tracing.annotate_span(window_id=request.window.plan_id)
                return handler(self.repository, request)
        except (StoreError, CorruptDataError) as error:
            logger.error("request failed", extra={"error": str(error)})
            self._request_error, self._request_error_time = str(error), time.monotonic()
            if isinstance(error, ObjectMissingError | CorruptDataError):
                report_damage(self.repository)
            raise

    def _probe_storage(self, repository: Repository, _request: messages.ProbeStorage) -> None:
        self._check_initialization()
        min_start_time = time.monotonic() - _PROBE_REUSE_SECONDS
        while self._passed_probe_time < min_start_time:
            with self._probe_lock:
                start_time = time.monotonic()
                if may_start := start_time > self._running_probe_time + _STUCK_PROBE_SECONDS:
                    self._running_probe_time = start_time
            if may_start:
                self._run_probe(repository, start_time)
                return
            check_cancellation()
            time.sleep(_PROBE_POLL_SECONDS)

    def _run_probe(self, repository: Repository, start_time: float) -> None:
        try:
            if start_time - self._request_error_time < _ERROR_REPORT_SECONDS:
                repository.read_manifest()
            repository.store.put(f"{_PROBE_PREFIX}{self._node.name}", b"probe")
            self._passed_probe_time = max(self._passed_probe_time, start_time)
        finally:
            with self._probe_lock:
                if self._running_probe_time == start_time:
                    self._running_probe_time = -math.inf

    def _set_maintenance_error(self, error: str | None) -> None:
        self._maintenance_error = error

    def _list_errors(self) -> list[str]:
        is_recent = time.monotonic() - self._request_error_time < _ERROR_REPORT_SECONDS
        errors = (self._request_error if is_recent else None, self._maintenance_error)
        return [error for error in (self._initialization_error, *errors) if error]
