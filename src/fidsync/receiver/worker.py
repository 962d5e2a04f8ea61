"""The execution of requests, in a worker process or in the main process of a receiver."""

import functools
import logging
import math
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import pyarrow as pa

from fidsync import telemetry, tracing
from fidsync.background import start_thread
from fidsync.config import Config, NodeConfig
from fidsync.errors import CorruptDataError
from fidsync.protocol.receiver import Lookup, ReduceTask, select_lane
from fidsync.receiver.caching import create_cache_handlers, open_cached_store
from fidsync.receiver.combining import combine_lookups
from fidsync.receiver.handlers import HANDLERS
from fidsync.receiver.peers import Peers
from fidsync.receiver.prefetch import Prefetcher, load_newest_base
from fidsync.repository.commits.batching import BatchingChain
from fidsync.repository.maintenance.scrub import report_damage
from fidsync.repository.query.scanner import RECEIVER_ROW_CACHE_BYTES
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError, StoreError
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.rpc.membership import Lane, Member
from fidsync.rpc.workers import WorkerChannel

logger = logging.getLogger(__name__)

# Senders retry a failed request on another receiver, so only this receiver can report it.
_ERROR_REPORT_SECONDS = 5.0
_WORKERS_PER_LOOKUP_WORKER = 3  # Each of those decodes and caches the same runs.


class WorkerReport(NamedTuple):
    request_error: str | None  # A recent one.
    oldest_request_seconds: float


class ReceiverState(NamedTuple):
    """What a worker needs from its main process."""

    initialization_error: str | None
    master_key: bytes | None  # The key slot may have been revoked or lost since the node started.
    members: list[Member]


class RequestServer:
    def __init__(self, config: Config, peers: Peers) -> None:
        pa.set_memory_pool(pa.system_memory_pool())  # The default keeps pages for each thread.
        store, self.cache = open_cached_store(config, peers)
        self.repository = Repository(store, BatchingChain)
        self.repository.scanner.resize_row_cache(RECEIVER_ROW_CACHE_BYTES)
        self.initialization_error: str | None = None
        self._keyring = store.keyring if isinstance(store, EncryptedStore) else None
        self._peers = peers
        self._prefetcher = self.cache and Prefetcher(self.repository, self.cache, peers)
        self._error: str | None = None
        self._error_time = -math.inf
        self._start_times: list[float] = []  # Of the requests in progress.

    def check_initialization(self) -> None:
        """A store that failed its start-up tests can still accept writes, but not safely."""
        if message := self.initialization_error:
            raise StoreError(message)

    def get_state(self) -> ReceiverState:
        master_key = self._keyring.get_loaded_master_key() if self._keyring else None
        return ReceiverState(self.initialization_error, master_key, self._peers.members)

    def apply_state(self, state: ReceiverState) -> None:
        if self._keyring:
            self._keyring.adopt_master_key(state.master_key)
        self.initialization_error = state.initialization_error
        self._peers.members = state.members

    def create_report(self) -> WorkerReport:
        now = time.monotonic()
        error = self._error if now - self._error_time < _ERROR_REPORT_SECONDS else None
        return WorkerReport(error, now - min(self._start_times.copy(), default=now))

    def execute_request(self, handler: Callable[[Repository, Any], object], request: Any) -> object:
        self.check_initialization()
        self._start_times.append(start_time := time.monotonic())
        try:
            with telemetry.measure("request", type(request).__name__), telemetry.measure("handler"):
                if isinstance(request, ReduceTask):
                    tracing.annotate_span(window_id=request.window.plan_id)
                if self._prefetcher and isinstance(request, Lookup):
                    self._prefetcher.start_prefetch(request.plan_id, request.base_clock_ns)
                return handler(self.repository, request)
        except (StoreError, CorruptDataError) as error:
            logger.error("request failed", extra={"error": str(error)})
            self._error, self._error_time = str(error), time.monotonic()
            if isinstance(error, ObjectMissingError | CorruptDataError):
                report_damage(self.repository)
            raise
        finally:
            self._start_times.remove(start_time)


def assign_lanes(worker_count: int) -> list[Lane]:
    """A process that serves lookups carries no packs, because both would wait for one GIL."""
    lookup_count = math.ceil(worker_count / _WORKERS_PER_LOOKUP_WORKER)
    return [Lane.TASK] * lookup_count + [Lane.UPLOAD] * (worker_count - lookup_count)


def serve_requests(
    config: Config, node: NodeConfig, channel: WorkerChannel[WorkerReport, ReceiverState]
) -> None:
    server = RequestServer(config, peers := Peers(config, node))
    handlers: dict[type, Callable[[Any], object]] = {
        request_type: functools.partial(server.execute_request, handler)
        for request_type, handler in combine_lookups(HANDLERS).items()
        if select_lane(request_type) is not Lane.CONTROL
    }
    if server.cache:
        handlers.update(create_cache_handlers(server.cache))
        if channel.lane is Lane.TASK:
            start_thread(load_newest_base, server.repository)
    channel.serve_requests(
        node.address,
        config.backup_tls,
        handlers,
        server.create_report,
        server.apply_state,
        lambda new_config: peers.set_receivers(new_config.receivers),
    )
