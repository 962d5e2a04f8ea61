"""The worker processes of a node, which serve the connections that its main process passes on.

A node has one address. A caller selects a worker with a preamble before the TLS handshake, so the
main process handles none of its bytes. Each worker exchanges a report for its node's state with
every heartbeat. The reply also has the configuration, if a reload has replaced the worker's.
"""

import contextlib
import functools
import math
import os
import socket
import time
from collections.abc import Callable, Mapping, Sequence
from multiprocessing.connection import Connection
from typing import Generic, NamedTuple, NoReturn, TypeVar

from fidsync import telemetry
from fidsync.background import start_restarting_thread
from fidsync.config import Config, NodeConfig, TlsConfig, parse_address
from fidsync.processes import SupervisedProcess
from fidsync.rpc.membership import HEARTBEAT_SECONDS, SILENCE_TIMEOUT_SECONDS, Lane
from fidsync.rpc.router import Handlers
from fidsync.rpc.server import Server

ReportT = TypeVar("ReportT")
StateT = TypeVar("StateT")

WORKER_ERROR_PREFIX = "worker process "  # A status recognizes the error of one worker by its text.

_MAX_DEFAULT_WORKER_COUNT = 8  # They saturate a link of 25 Gb/s, and each needs memory.
_HEARTBEATS_PER_TOTALS = 4  # The totals have a row for each source server.
# A worker that holds the GIL in one long call of a library is busy, not hung.
_MAX_SILENCE_SECONDS = 4 * SILENCE_TIMEOUT_SECONDS
_RESTART_SILENCE_SECONDS = 15 * _MAX_SILENCE_SECONDS


def count_workers(node: NodeConfig, all_nodes: Sequence[NodeConfig]) -> int:
    """By default, the senders and receivers of a host share its cores."""
    if node.worker_count is not None:
        return node.worker_count
    host = parse_address(node.address)[0]
    node_count = sum(parse_address(other.address)[0] == host for other in all_nodes)
    core_count = len(os.sched_getaffinity(0)) // node_count
    return min(core_count, _MAX_DEFAULT_WORKER_COUNT) if core_count > 1 else 0


class WorkerChannel(NamedTuple, Generic[ReportT, StateT]):
    """A worker's connection to its main process."""

    worker_index: int
    lane: Lane
    sockets: socket.socket  # It receives the descriptors of the connections.
    pipe: Connection

    def serve_requests(
        self,
        address: str,
        tls: TlsConfig,
        handlers: Handlers,
        create_report: Callable[[], ReportT],
        apply_state: Callable[[StateT], None],
        apply_config: Callable[[Config], None],
    ) -> NoReturn:
        start_restarting_thread("process sampling", telemetry.sample_process)
        count = 0
        while True:
            totals = None if count % _HEARTBEATS_PER_TOTALS else telemetry.read_totals()
            self.pipe.send((create_report(), totals))
            state, config = self.pipe.recv()
            if config:
                apply_config(config)
            apply_state(state)
            if not count:
                _WorkerServer(self.sockets, address, tls, handlers)
            count += 1
            time.sleep(HEARTBEAT_SECONDS)


class _WorkerServer(Server):
    def __init__(self, sockets: socket.socket, address: str, tls: TlsConfig, handlers: Handlers):
        self._listener = sockets
        super().__init__(address, tls, handlers)

    def _open_listener(self) -> socket.socket:
        return self._listener

    def _accept_connection(self) -> socket.socket:
        if not (descriptors := socket.recv_fds(self._listener, 1, 1)[1]):
            raise OSError("cannot receive a connection; check the limit on open files")
        return socket.socket(fileno=descriptors[0])


class WorkerGroup(Generic[ReportT, StateT]):
    """Runs the picklable `target` once for each of `lanes`. Create it before any thread."""

    def __init__(
        self, lanes: Sequence[Lane], target: Callable[[WorkerChannel[ReportT, StateT]], None]
    ) -> None:
        self._exit_errors: dict[int, str] = {}  # Of those that have ended and not yet returned.
        self._lanes = lanes
        self._config: Config | None = None  # Of the last reload.
        self._sent_configs: dict[int, Config | None] = {}
        self._applied_configs: dict[int, Config | None] = {}
        self._reports: dict[int, ReportT] = {}
        self._report_times = [-math.inf] * len(lanes)
        pairs = [socket.socketpair(type=socket.SOCK_DGRAM) for _ in lanes]
        self._sockets = [own_end for own_end, _ in pairs]
        for own_end in self._sockets:
            own_end.setblocking(False)
        self._processes = [
            SupervisedProcess("worker", functools.partial(_run_worker, target, index, lane, end))
            for index, (lane, (_, end)) in enumerate(zip(lanes, pairs, strict=True))
        ]

    def start_supervision(self, get_state: Callable[[int], StateT]) -> None:
        """`get_state` receives the index of the worker that has just reported."""

        def answer_report(index: int, pipe: Connection) -> None:
            self._reports[index], totals = pipe.recv()
            self._report_times[index] = time.monotonic()
            self._exit_errors.pop(index, None)
            if totals is not None:
                telemetry.record_worker_totals(index, totals)
            self._applied_configs[index] = old_config = self._sent_configs.get(index)
            self._sent_configs[index] = config = self._config
            pipe.send((get_state(index), None if config is old_config else config))

        def record_exit(index: int, message: str) -> None:
            error = f"{WORKER_ERROR_PREFIX}{index} is restarting: {message}"
            self._report_times[index], self._exit_errors[index] = -math.inf, error
            self._sent_configs[index] = None  # Its successor starts with the node's first one.
            telemetry.retire_worker_totals(index)

        for index, process in enumerate(self._processes):
            callbacks = (
                functools.partial(answer_report, index),
                functools.partial(record_exit, index),
            )
            serve = functools.partial(process.serve_process, *callbacks, _RESTART_SILENCE_SECONDS)
            start_restarting_thread("worker supervision", serve)

    def set_config(self, config: Config) -> None:
        """Return once the running workers have applied `config`. The others do so later."""
        self._config = config
        while any(
            self._applied_configs.get(index) is not config
            for indexes in self.list_running_workers().values()
            for index in indexes
        ):
            time.sleep(HEARTBEAT_SECONDS / 10)

    def get_reports(self) -> Mapping[int, ReportT]:
        """Return the latest of each worker that has ever reported."""
        return self._reports.copy()

    def list_errors(self) -> list[str]:
        min_time = time.monotonic() - _MAX_SILENCE_SECONDS
        return list(self._exit_errors.copy().values()) + [
            f"{WORKER_ERROR_PREFIX}{index} has sent no heartbeat for {_MAX_SILENCE_SECONDS:g} s"
            for index, report_time in enumerate(self._report_times)
            if -math.inf < report_time <= min_time
        ]

    def list_running_workers(self) -> dict[Lane, list[int]]:
        min_time = time.monotonic() - _MAX_SILENCE_SECONDS
        workers: dict[Lane, list[int]] = {}
        for index, lane in enumerate(self._lanes):
            if self._report_times[index] > min_time:
                workers.setdefault(lane, []).append(index)
        return workers

    def pass_connection(self, index: int, connection: socket.socket) -> bool:
        """Return False if that worker is not running. The caller must close `connection`."""
        if any(index in indexes for indexes in self.list_running_workers().values()):
            with contextlib.suppress(BlockingIOError):
                socket.send_fds(self._sockets[index], [b"\0"], [connection.fileno()])
                return True
        return False


def _run_worker(
    target: Callable[[WorkerChannel[ReportT, StateT]], None],
    index: int,
    lane: Lane,
    sockets: socket.socket,
    pipe: Connection,
) -> None:
    with contextlib.suppress(EOFError, ConnectionError):  # The main process has ended.
        target(WorkerChannel(index, lane, sockets, pipe))
