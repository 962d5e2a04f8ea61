"""A sender's connection to the backup site."""

import contextlib
import contextvars
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from fidsync import telemetry, tracing
from fidsync.background import Backoff
from fidsync.config import Config
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.protocol.receiver import PutObject, select_lane
from fidsync.protocol.tasks import UploadClass
from fidsync.repository.store.base import StoreError, compute_checksum
from fidsync.rpc.cancellation import cancel_after, check_cancellation
from fidsync.rpc.client import Client
from fidsync.rpc.membership import SILENCE_TIMEOUT_SECONDS, Lane
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.sender.admission import AdmissionQueue, Upload
from fidsync.sender.tasks.context import T

_OUTAGE_TIMEOUT_SECONDS = 120.0
_RETRY_INTERVAL_SECONDS = 0.05
_MAX_THREAD_COUNT = 1024  # Never reached: a submitted function can wait for others.


def _connect_receivers(config: Config) -> dict[str, Client]:
    return {
        node.name: Client(node.address, config.primary_tls, compresses_messages=True)
        for node in config.receivers
    }


class Uplink:
    """Thread-safe. Calls wait for a link outage to end, so tasks keep their progress."""

    def __init__(
        self, config: Config, check_pause: Callable[[], None], process_index: int | None = None
    ) -> None:
        """`process_index` numbers the workers of all senders."""
        self.receivers = ServerPool(
            _connect_receivers(config),
            server_errors=(UnreachableError, StoreError),
            coordinator_name=config.receivers[0].name if config.receivers else None,  # The leader.
            caller_index=process_index,
        )
        self._check_pause = check_pause
        self.queue = AdmissionQueue()  # Other modules use only its attributes.
        self._queue_changed = threading.Condition()
        self._threads = ThreadPoolExecutor(_MAX_THREAD_COUNT)

    @property
    def pack_bytes(self) -> int:
        with self._queue_changed:
            return self.queue.get_pack_bytes(time.monotonic())

    @property
    def has_bandwidth_limit(self) -> bool:
        return bool(self.queue.max_bytes_per_second)

    def set_receivers(self, config: Config, process_index: int | None = None) -> None:
        leader_name = config.receivers[0].name
        self.receivers.set_clients(_connect_receivers(config), leader_name, process_index)

    def find_owner(self, range_index: int) -> object:
        return self.receivers.find_owner(Lane.TASK, range_index)

    def read_clock(self) -> float:
        return time.monotonic()

    def submit(self, function: Callable[[], T]) -> Future[T]:
        return self._threads.submit(
            contextvars.copy_context().run, tracing.trace_subtask()(function)
        )

    def call(self, request: Request[ReplyT]) -> ReplyT:
        """Raises `UnreachableError` after a long outage."""
        deadline = time.monotonic() + _OUTAGE_TIMEOUT_SECONDS
        backoff = Backoff(_RETRY_INTERVAL_SECONDS, SILENCE_TIMEOUT_SECONDS)
        while True:
            self._check_pause()
            try:
                return self.call_once(request)
            except UnreachableError as error:
                if time.monotonic() > deadline:
                    raise UnreachableError(f"the backup site is unreachable: {error}") from error
            time.sleep(backoff.record_failure())

    def call_once(self, request: Request[ReplyT]) -> ReplyT:
        """Raises `UnreachableError` as soon as each receiver has failed."""
        return self.receivers.call(request, select_lane(type(request)))

    def broadcast_hint(self, request: Request[Any]) -> None:
        """Send `request` to each process that serves lookups. Wait for no reply or error."""

        def send_hint(client: Client) -> None:
            with contextlib.suppress(FidsyncError):
                client.call(request)

        for client in self.receivers.list_clients(Lane.TASK):
            self._threads.submit(send_hint, client)

    def put_object(self, key: str, data: bytes) -> None:
        upload = self._admit_upload(UploadClass.METADATA, len(data), math.inf)
        assert upload is not None
        self._send_object(upload, key, data, math.inf)

    def start_pack(
        self, key: str, data: bytes, upload_class: UploadClass, deadline: float
    ) -> Future[bool] | None:
        if not (upload := self._admit_upload(upload_class, len(data), deadline)):
            return None
        return self.submit(lambda: self._send_object(upload, key, data, deadline))

    def _admit_upload(
        self, upload_class: UploadClass, byte_count: int, deadline: float
    ) -> Upload | None:
        with self._queue_changed:
            upload, is_admitted = self.queue.add_upload(upload_class, byte_count), False
        try:
            is_admitted = self._wait_for_admission(upload, deadline)
        finally:
            if not is_admitted:
                self._remove_upload(upload, is_stored=False)
        return upload if is_admitted else None

    def _send_object(self, upload: Upload, key: str, data: bytes, deadline: float) -> bool:
        seconds, is_stored = max(deadline - time.monotonic(), 0) + upload.max_overrun_seconds, False
        try:
            with telemetry.measure("upload"), cancel_after(seconds):
                self.call(PutObject(key, compute_checksum(data), memoryview(data)))
                is_stored = True
                tracing.add_total("upload", "bytes", len(data), 0.0)
            if not is_stored:
                with self._queue_changed:
                    self.queue.reset_limit()
        finally:
            self._remove_upload(upload, is_stored)
        return is_stored

    def _remove_upload(self, upload: Upload, is_stored: bool) -> None:
        with self._queue_changed:
            self.queue.remove_upload(upload, time.monotonic(), is_stored)
            self._admit_uploads()

    def _wait_for_admission(self, upload: Upload, deadline: float) -> bool:
        is_limited = self.queue.max_bytes_per_second  # Otherwise the store can cause the wait.
        timer = telemetry.measure("bandwidth_limit") if is_limited else contextlib.nullcontext()
        with timer, telemetry.measure("admission"), self._queue_changed:
            self._admit_uploads()
            while upload.start_time is None and time.monotonic() < deadline:
                check_cancellation()
                self._queue_changed.wait(_RETRY_INTERVAL_SECONDS)
                self._admit_uploads()
            return upload.start_time is not None

    def _admit_uploads(self) -> None:
        if self.queue.admit_uploads(time.monotonic()):
            self._queue_changed.notify_all()
