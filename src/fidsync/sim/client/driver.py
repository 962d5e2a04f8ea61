"""Runs many client tasks on one thread, and batches their operations per server.

A task is a generator. It yields a call, or a list of concurrent calls, and receives the result; a
failed call raises `OSError` in it. Each server has at most one batch in flight, and the calls that
accumulate meanwhile form its next batch.
"""

import errno
import heapq
import itertools
import math
import random
import secrets
import select
import threading
import time
from collections import deque
from collections.abc import Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, TypeVar

from fidsync.errors import FidsyncError, UnreachableError
from fidsync.rpc.client import Client, PendingCall
from fidsync.rpc.protocol import INACTIVITY_TIMEOUT_SECONDS, Ping
from fidsync.sim.client.servers import ServerMap
from fidsync.sim.connections import Connections, try_calls
from fidsync.sim.membership import is_storage
from fidsync.sim.messages import ExecuteBatch, RenewLease
from fidsync.sim.operations import (
    AnyOperation,
    Read,
    Remove,
    Rename,
    StorageOperation,
    Write,
    create_os_error,
)

T = TypeVar("T")
Call = tuple[int, AnyOperation]  # With the ID of its server.
Task = Generator[Call | list[Call] | float, Any, T]  # A float is a delay in seconds.

_MAX_BATCH_OPERATIONS = 2000
_MAX_BATCH_BYTES = 16 << 20
# A busy client spaces its batches by about the CPU time that one step of all its tasks takes. That
# costs it little throughput, and saves the servers from many small batches.
_BATCH_INTERVAL_SECONDS_PER_TASK = 20e-6
_MAX_BATCH_INTERVAL_SECONDS = 0.02
_MAX_CONFLICT_DELAY_SECONDS = 0.03
_RESEND_INTERVAL_SECONDS = 0.1
STORAGE_OUTAGE_SECONDS = 5.0
_LEASE_RENEWAL_INTERVAL_SECONDS = 5.0

# The operation, its task, and the time at which retries after lock conflicts end.
_QueuedCall = tuple[AnyOperation, Task[object], float]


@dataclass(eq=False)
class _Channel:
    server_id: int
    queue: deque[_QueuedCall] = field(default_factory=deque)
    batch: ExecuteBatch | None = None
    batch_calls: list[_QueuedCall] = field(default_factory=list)
    batch_time: float = 0.0
    is_down: bool = False
    probe: Future[None] | None = None
    pending_call: PendingCall[list[object]] | None = None
    resend_time: float = 0.0
    next_batch_time: float = 0.0


class _Channels(dict[int, _Channel]):
    def __missing__(self, server_id: int) -> _Channel:
        return self.setdefault(server_id, _Channel(server_id))


class Driver:
    """Not thread-safe.

    A batch is resent until its server replies, so a server restart only delays tasks. After
    `timeout_seconds` the driver raises `UnreachableError` and stays unusable: if it continued, a
    delayed write could arrive after the close of its file, and no record would cover that write.
    """

    def __init__(self, connections: Connections, timeout_seconds: float) -> None:
        self.task_count = 0
        # If set, the batch for a storage server that is down is resent without a time limit, and
        # later calls to that server fail with EIO, so that tasks on other files continue.
        self.tolerates_storage_outages = False
        self.servers = ServerMap(connections)
        self._timeout_seconds = timeout_seconds
        self._client_id = secrets.randbits(63)
        self._sequences = itertools.count(1)
        self._channels = _Channels()
        self._probe_executor = ThreadPoolExecutor()
        self._sleeping_tasks: list[tuple[float, int, Task[object]]] = []
        self._delayed_calls: list[tuple[float, int, _Channel, _QueuedCall]] = []
        self._failure: FidsyncError | None = None
        self._closed = threading.Event()
        threading.Thread(target=self._renew_leases, daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        self._probe_executor.shutdown(wait=False, cancel_futures=True)
        self.servers.close()
        for channel in self._channels.values():
            if channel.pending_call:
                channel.pending_call.close()

    def run_task(self, task: Task[T]) -> T:
        (outcome,) = self.run_tasks([task])
        if isinstance(outcome, OSError):
            raise outcome
        return outcome

    def run_tasks(self, tasks: Iterable[Task[T]]) -> list[T | OSError]:
        """Run `tasks` concurrently, and return the result or the error of each."""
        outcomes: dict[int, T | OSError] = {}

        def store_outcome(index: int, task: Task[T]) -> Task[None]:
            try:
                outcomes[index] = yield from task
            except OSError as error:
                outcomes[index] = error

        wrappers = list(itertools.starmap(store_outcome, enumerate(tasks)))
        for wrapper in wrappers:
            self.submit_task(wrapper)
        while len(outcomes) < len(wrappers):
            self.poll_tasks()
        return [outcomes[index] for index in range(len(wrappers))]

    def submit_task(self, task: Task[object]) -> None:
        """Start `task`, which must handle its own errors. `poll_tasks` advances it."""
        self.task_count += 1
        self._resume_task(task, None)

    def poll_tasks(self, timeout_seconds: float = 1.0) -> None:
        """Send queued calls, wait up to `timeout_seconds` for replies, and resume their tasks.

        Once a server has sent a heartbeat, this waits for its reply regardless of the timeout.
        """
        if self._failure:
            raise self._failure
        try:
            self._exchange_batches(time.monotonic() + timeout_seconds)
        except FidsyncError as error:
            self._failure = error
            raise

    def count_blocked_calls(self) -> int:
        """Return the number of calls that wait for a storage server that is down."""
        return sum(
            len(channel.batch_calls) for channel in self._channels.values() if channel.is_down
        )

    def has_runnable_calls(self) -> bool:
        return bool(self._sleeping_tasks or self._delayed_calls) or any(
            channel.queue or (channel.batch and not channel.is_down)
            for channel in self._channels.values()
        )

    def _exchange_batches(self, wake_time: float) -> None:
        now = time.monotonic()
        while self._sleeping_tasks and self._sleeping_tasks[0][0] <= now:
            self._resume_task(heapq.heappop(self._sleeping_tasks)[2], None)
            wake_time = now
        for channel in list(self._channels.values()) if self.tolerates_storage_outages else ():
            while channel.is_down and channel.queue:
                self._resume_task(channel.queue.popleft()[1], -errno.EIO)
                wake_time = now
        if self._sleeping_tasks:
            wake_time = min(wake_time, self._sleeping_tasks[0][0])
        while self._delayed_calls and self._delayed_calls[0][0] <= now:
            _, _, channel, call = heapq.heappop(self._delayed_calls)
            channel.queue.appendleft(call)
        if self._delayed_calls:
            wake_time = min(wake_time, self._delayed_calls[0][0])

        poller = select.poll()
        busy_channels = [each for each in self._channels.values() if each.batch or each.queue]
        for channel in busy_channels:
            if not channel.pending_call and channel.resend_time <= now:
                self._send_batch(channel)
            if channel.pending_call:
                poller.register(channel.pending_call, select.POLLIN)
            wake_time = min(wake_time, channel.resend_time)

        readable = dict(poller.poll(max(0.0, wake_time - time.monotonic()) * 1000))
        for channel in busy_channels:
            if channel.pending_call and channel.pending_call.fileno() in readable:
                self._receive_results(channel, channel.pending_call)
            elif channel.pending_call and channel.resend_time <= now:
                channel.pending_call.close()
                address = self._get_client(channel).address
                error = UnreachableError(f"no reply from {address}: timed out")
                self._schedule_resend(channel, error)

    def _send_batch(self, channel: _Channel) -> None:
        if not channel.batch:
            channel.batch_calls = _take_calls(channel.queue)
            channel.batch_time = time.monotonic()
            interval = 0 if channel.queue else self.task_count * _BATCH_INTERVAL_SECONDS_PER_TASK
            channel.next_batch_time = time.monotonic() + min(interval, _MAX_BATCH_INTERVAL_SECONDS)
            operations = [call[0] for call in channel.batch_calls]
            sequence = next(self._sequences)
            channel.batch = ExecuteBatch(self._client_id, sequence, time.time_ns(), operations)
        if channel.probe and not channel.probe.done():
            channel.resend_time = time.monotonic() + _RESEND_INTERVAL_SECONDS
            return
        try:
            if channel.probe:
                channel.probe = channel.probe.result()
            channel.pending_call = self._get_client(channel).send_request(channel.batch)
            channel.resend_time = time.monotonic() + INACTIVITY_TIMEOUT_SECONDS
        except UnreachableError as error:
            self._schedule_resend(channel, error)

    def _schedule_resend(self, channel: _Channel, error: UnreachableError) -> None:
        channel.pending_call = None
        if self.servers.membership.is_retired(channel.server_id):
            self._redirect_calls(channel)
            return
        channel.resend_time = time.monotonic() + _RESEND_INTERVAL_SECONDS
        waited_seconds = channel.resend_time - channel.batch_time
        if is_storage(channel.server_id) and self.tolerates_storage_outages:
            channel.is_down = waited_seconds > STORAGE_OUTAGE_SECONDS
        elif waited_seconds > self._timeout_seconds:
            raise error
        # Connecting to a paused server on this thread would block the tasks of all servers.
        channel.probe = self._probe_executor.submit(lambda: self._get_client(channel).call(Ping()))
        self._probe_executor.submit(self.servers.refresh_membership)

    def _get_client(self, channel: _Channel) -> Client:
        return self.servers.get_client(channel.server_id)

    def _redirect_calls(self, channel: _Channel) -> None:
        """A retired server was empty: its stripes are on other servers, and its inodes deleted."""
        calls = [*channel.batch_calls, *channel.queue]
        channel.queue.clear()
        channel.batch, channel.batch_calls, channel.probe = None, [], None
        channel.is_down, channel.resend_time = False, 0.0
        for operation, task, deadline in calls:
            if isinstance(operation, StorageOperation):
                home_id, *_ = self.servers.membership.list_stripe_servers(operation.fid)
                self._channels[home_id].queue.append((operation, task, deadline))
            else:
                is_retried = isinstance(operation, Remove | Rename)
                self._resume_task(task, -errno.ESTALE if is_retried else -errno.ENOENT)

    def _receive_results(self, channel: _Channel, pending_call: PendingCall[list[object]]) -> None:
        channel.pending_call = None  # Its connection now returns to the pool, or is closed.
        try:
            results = pending_call.receive_reply()
        except UnreachableError as error:
            self._schedule_resend(channel, error)
            return
        channel.batch, channel.is_down = None, False
        channel.resend_time = channel.next_batch_time
        calls, channel.batch_calls = channel.batch_calls, []
        conflict = -errno.EAGAIN
        for call, result in zip(calls, results, strict=True):
            if result == conflict:
                self._delay_call(channel, call)
            else:
                self._resume_task(call[1], result)

    def _delay_call(self, channel: _Channel, call: _QueuedCall) -> None:
        operation, task, deadline = call
        now = time.monotonic()
        if now > deadline:
            raise UnreachableError(
                f"{operation} on shard {channel.server_id} waited for another metadata server "
                f"for {self._timeout_seconds} seconds"
            )
        retry_time = now + random.uniform(0, _MAX_CONFLICT_DELAY_SECONDS)
        call = operation, task, min(deadline, now + self._timeout_seconds)
        heapq.heappush(self._delayed_calls, (retry_time, id(task), channel, call))

    def _resume_task(self, task: Task[object], result: object) -> None:
        try:
            if type(result) is int and result < 0:
                call = task.throw(create_os_error(-result))
            else:
                call = task.send(result)
        except StopIteration:
            self.task_count -= 1
            return
        if isinstance(call, tuple):
            self._channels[call[0]].queue.append((call[1], task, math.inf))
        elif isinstance(call, list):
            self._submit_concurrent_calls(task, call)
        else:
            heapq.heappush(self._sleeping_tasks, (time.monotonic() + call, id(task), task))

    def _submit_concurrent_calls(self, task: Task[object], calls: list[Call]) -> None:
        results: dict[int, object] = {}
        failures: list[int] = []

        def resume_if_complete() -> None:
            if len(results) + len(failures) == len(calls):
                ordered_results = [results[index] for index in sorted(results)]
                self._resume_task(task, failures[0] if failures else ordered_results)

        def execute_call(index: int) -> Task[None]:
            try:
                results[index] = yield calls[index]
            except OSError as error:
                failures.append(-error.args[0])
            resume_if_complete()

        for index in range(len(calls)):
            self.submit_task(execute_call(index))
        resume_if_complete()

    def _renew_leases(self) -> None:
        request = RenewLease(self._client_id)
        while not self._closed.wait(_LEASE_RENEWAL_INTERVAL_SECONDS) and not self._failure:
            try_calls((server, request) for server in self.servers.list_metadata_clients())
            self.servers.refresh_membership()


def _take_calls(queue: deque[_QueuedCall]) -> list[_QueuedCall]:
    calls = []
    byte_count = 0
    for _ in range(min(len(queue), _MAX_BATCH_OPERATIONS)):
        calls.append(call := queue.popleft())
        operation = call[0]
        if type(operation) is Write:
            byte_count += len(operation.data)
        elif type(operation) is Read:
            byte_count += operation.length
        if byte_count >= _MAX_BATCH_BYTES:
            break
    return calls
