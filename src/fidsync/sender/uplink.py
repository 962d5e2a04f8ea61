"""A sender's connection to the backup site."""

import contextvars
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from fidsync import telemetry
from fidsync.config import Config
from fidsync.errors import UnreachableError
from fidsync.receiver.messages import LEADER_REQUEST_TYPES, ProbeStorage, PutObject
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.store.base import StoreError, compute_checksum
from fidsync.rpc.cancellation import check_cancellation
from fidsync.rpc.client import Client
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.protocol import Ping, ReplyT, Request
from fidsync.sender.pack_size import MAX_PACK_BYTES, compute_pack_bytes
from fidsync.sender.tasks.context import T, call_inline

_OUTAGE_TIMEOUT_SECONDS = 120.0
_RETRY_INTERVAL_SECONDS = 0.05
_ISOLATION_CHECK_INTERVAL_SECONDS = 1.0
_MAX_UNPAID_SECONDS = 0.2
_MAX_THREAD_COUNT = 1024  # Never reached: a submitted function can wait for others.


class Uplink:
    """Thread-safe. Calls wait for a link outage to end, so tasks keep their progress."""

    def __init__(
        self,
        config: Config,
        find_connected_peer: Callable[[], str | None],
        check_pause: Callable[[], None],
    ) -> None:
        self.max_bytes_per_second: float | None = None
        self.sent_bytes = 0
        # An outage loses the uploads in flight, so packs shrink on a slow or unstable link.
        self.pack_bytes = BLOCK_BYTES
        self.receivers = ServerPool(
            [
                Client(node.address, config.primary_tls, compresses_messages=True)
                for node in config.receivers
            ],
            probe=ProbeStorage(),
            server_errors=(UnreachableError, StoreError),
        )
        self._find_connected_peer = find_connected_peer
        self._check_pause = check_pause
        self._pacing_lock = threading.Lock()
        self._counter_lock = threading.Lock()
        self._unpaid_bytes = 0
        self._threads = ThreadPoolExecutor(_MAX_THREAD_COUNT)

    @property
    def is_fast(self) -> bool:
        return self.pack_bytes == MAX_PACK_BYTES and not self.max_bytes_per_second

    def read_clock(self) -> float:
        return time.monotonic()

    def submit(self, function: Callable[[], T]) -> Future[T]:
        # On a slow link, more uploads at once would only delay the metadata behind them.
        if self.pack_bytes == BLOCK_BYTES or self.max_bytes_per_second:
            return call_inline(function)
        return self._threads.submit(contextvars.copy_context().run, function)

    def probe_backup(self) -> None:
        self.receivers.call(Ping())

    def call(self, request: Request[ReplyT]) -> ReplyT:
        """Raises `UnreachableError` after a long outage, or if only this sender is cut off."""
        check_time = time.monotonic()
        deadline = check_time + _OUTAGE_TIMEOUT_SECONDS
        while True:
            self._check_pause()
            check_cancellation()
            try:
                is_for_leader = isinstance(request, LEADER_REQUEST_TYPES)
                return self.receivers.call(request, prefers_first=is_for_leader)
            except UnreachableError as error:
                if time.monotonic() > deadline:
                    raise UnreachableError(f"the backup site is unreachable: {error}") from error
            if time.monotonic() > check_time + _ISOLATION_CHECK_INTERVAL_SECONDS:
                if self._find_connected_peer():
                    # The peer may just have been the first to notice that the link is back.
                    deadline = min(deadline, time.monotonic() + _ISOLATION_CHECK_INTERVAL_SECONDS)
                check_time = time.monotonic()
            time.sleep(_RETRY_INTERVAL_SECONDS)

    def put_object(self, key: str, data: bytes) -> None:
        start_time = time.monotonic()
        try:
            with telemetry.measure("upload"):
                with telemetry.measure("bandwidth_limit"):
                    self._wait_for_bandwidth(len(data))
                self.call(PutObject(key, compute_checksum(data), memoryview(data)))
        finally:
            pack_bytes = compute_pack_bytes(
                self.pack_bytes, len(data), time.monotonic() - start_time
            )
            self.pack_bytes = min(pack_bytes, self.pack_bytes)  # A failure can be fast.
        self.pack_bytes = pack_bytes

    def _wait_for_bandwidth(self, byte_count: int) -> None:
        with self._counter_lock:
            # A window's metadata must not wait behind packs. The next pack is delayed instead.
            self._unpaid_bytes += byte_count
            if self._unpaid_bytes < _MAX_UNPAID_SECONDS * (self.max_bytes_per_second or 0):
                self.sent_bytes += byte_count
                return
            paid_bytes, self._unpaid_bytes = self._unpaid_bytes, 0
        with self._pacing_lock:
            start_time = time.monotonic()
            # Sleep in steps, because the operator can change the limit meanwhile.
            while limit := self.max_bytes_per_second:
                remaining_seconds = start_time + paid_bytes / limit - time.monotonic()
                if remaining_seconds <= 0:
                    break
                check_cancellation()
                time.sleep(min(remaining_seconds, _RETRY_INTERVAL_SECONDS))
        with self._counter_lock:
            self.sent_bytes += byte_count
