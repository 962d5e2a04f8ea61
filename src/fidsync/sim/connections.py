"""RPC clients for all servers of one simulated file system."""

import bisect
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context
from typing import TypeVar

from pyroaring import BitMap64

from fidsync.config import Config, SimulatorConfig
from fidsync.errors import ConfigurationError, FidsyncError, UnreachableError
from fidsync.rpc.client import Client, PendingCall
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.sim.layout import get_shard_start_fid
from fidsync.sim.membership import is_storage, map_server_ids

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

FIDS_PER_REQUEST = 500_000  # Keeps each message well below the frame limit.
_MAX_THREAD_COUNT = 128


def get_simulator_config(config: Config) -> SimulatorConfig:
    if not isinstance(config.source, SimulatorConfig):
        raise ConfigurationError('this command requires source.type = "simulator"')
    return config.source


class Connections:
    def __init__(self, config: Config) -> None:
        nodes = map_server_ids(get_simulator_config(config))
        self.tls = config.primary_tls
        self.clients = {
            key: Client(n.address, self.tls) for key, n in nodes.items() if not n.retired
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

    return _try_each(receive_reply, _try_each(lambda call: call[0].send_request(call[1]), calls))


def _try_each(
    function: Callable[[ItemT], ResultT], items: Iterable[ItemT]
) -> list[ResultT | FidsyncError]:
    """Use threads once a server is unreachable, so that the timeouts of further ones overlap."""

    def try_item(item: ItemT) -> ResultT | FidsyncError:
        try:
            return function(item)
        except FidsyncError as error:
            return error

    outcomes, remaining_items = [], iter(items)
    for item in remaining_items:
        outcomes.append(outcome := try_item(item))
        if isinstance(outcome, UnreachableError) and outcome is not item:
            with ThreadPoolExecutor(_MAX_THREAD_COUNT) as executor:
                futures = [
                    executor.submit(copy_context().run, try_item, i) for i in remaining_items
                ]
            outcomes += (future.result() for future in futures)
    return outcomes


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
