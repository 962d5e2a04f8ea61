"""RPC clients for all servers of one simulated file system."""

import bisect
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import copy_context
from typing import TypeVar

from pyroaring import BitMap64

from fidsync.config import Config, SimulatorConfig
from fidsync.errors import ConfigurationError, FidsyncError, UnreachableError
from fidsync.processes import raise_descriptor_limit
from fidsync.rpc.client import Client, PendingCall
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.sim.layout import get_shard_start_fid
from fidsync.sim.membership import is_storage, map_server_ids

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

FIDS_PER_REQUEST = 500_000  # Keeps each message well below the frame limit.
_MAX_THREAD_COUNT = 128
# No firewall lies within a site, and a process can need thousands of connections in each window.
_MAX_IDLE_SECONDS = 3600.0


def get_simulator_config(config: Config) -> SimulatorConfig:
    if not isinstance(config.source, SimulatorConfig):
        raise ConfigurationError('this command requires source.type = "simulator"')
    return config.source


class Connections:
    def __init__(self, config: Config) -> None:
        raise_descriptor_limit()  # Each concurrent task has a connection to every server.
        nodes = map_server_ids(get_simulator_config(config))
        self.tls = config.primary_tls
        self.clients = {
            key: Client(node.address, self.tls, max_idle_seconds=_MAX_IDLE_SECONDS)
            for key, node in nodes.items()
            if not node.retired
        }
        self.shard_indexes = [key for key in self.clients if not is_storage(key)]
        self.metadata_servers = [self.clients[index] for index in self.shard_indexes]
        self.storage_servers = [client for key, client in self.clients.items() if is_storage(key)]

    def close(self) -> None:
        for client in self.clients.values():
            client.close()


def split_by_shard(fids: BitMap64, shard_indexes: Iterable[int]) -> Iterator[tuple[int, bytes]]:
    """Yield shard indexes, each with packed FIDs that the shard owns. An index can repeat."""
    values = fids.to_array()
    for index in shard_indexes:
        start = bisect.bisect_left(values, get_shard_start_fid(index))
        end = bisect.bisect_left(values, get_shard_start_fid(index + 1))
        for offset in range(start, end, FIDS_PER_REQUEST):
            yield index, values[offset : min(end, offset + FIDS_PER_REQUEST)].tobytes()


def try_calls(
    calls: Iterable[tuple[Client, Request[ReplyT]]], deadline_seconds: float | None = None
) -> list[ReplyT | FidsyncError]:
    """Execute `calls` concurrently, and return the reply or the error of each."""

    def receive_reply(call: PendingCall[ReplyT] | FidsyncError) -> ReplyT | FidsyncError:
        return call if isinstance(call, FidsyncError) else call.receive_reply(deadline_seconds)

    pending_calls = _try_each(
        lambda call: call[0].send_request(call[1]),
        calls,
        needs_thread=lambda call: not call[0].has_idle_connection(),  # It waits for a handshake.
    )
    return _try_each(receive_reply, pending_calls)


def _try_each(
    function: Callable[[ItemT], ResultT],
    items: Iterable[ItemT],
    needs_thread: Callable[[ItemT], bool] = lambda _: False,
) -> list[ResultT | FidsyncError]:
    """Also use threads once a server is unreachable, so that further timeouts overlap."""

    def try_item(item: ItemT) -> ResultT | FidsyncError:
        try:
            return function(item)
        except FidsyncError as error:
            return error

    outcomes: list[ResultT | FidsyncError | Future[ResultT | FidsyncError]] = []
    has_timed_out = False
    with ThreadPoolExecutor(_MAX_THREAD_COUNT) as executor:
        for item in items:
            if has_timed_out or needs_thread(item):
                outcomes.append(executor.submit(copy_context().run, try_item, item))
            else:
                outcomes.append(outcome := try_item(item))
                has_timed_out = isinstance(outcome, UnreachableError) and outcome is not item
    return [outcome.result() if isinstance(outcome, Future) else outcome for outcome in outcomes]


def execute_calls(calls: Iterable[tuple[Client, Request[ReplyT]]]) -> list[ReplyT]:
    """Execute `calls` concurrently. Raise the first error once all have ended."""
    return require_replies(try_calls(calls))


def require_replies(outcomes: Iterable[ReplyT | FidsyncError]) -> list[ReplyT]:
    replies = []
    for outcome in outcomes:
        if isinstance(outcome, FidsyncError):
            raise outcome
        replies.append(outcome)
    return replies


def broadcast_request(servers: Iterable[Client], request: Request[ReplyT]) -> list[ReplyT]:
    return execute_calls((server, request) for server in servers)
