"""RPC clients for all servers of one simulated file system."""

import bisect
import math
from collections.abc import Iterable, Iterator
from typing import Any, cast

import msgspec
from pyroaring import BitMap64

from fidsync.config import Config, SimulatorConfig
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.rpc.client import Client, PendingCall
from fidsync.rpc.protocol import ReplyT, Request, get_reply_type
from fidsync.sim.layout import get_shard_start_fid
from fidsync.sim.messages import RelayRequest

FIDS_PER_REQUEST = 500_000  # Keeps each message well below the frame limit.

_MAX_DIRECT_STORAGE_SERVERS = 8


def get_simulator_config(config: Config) -> SimulatorConfig:
    if not isinstance(config.source, SimulatorConfig):
        raise ConfigurationError('this command requires source.type = "simulator"')
    return config.source


class Connections:
    def __init__(self, config: Config) -> None:
        source = get_simulator_config(config)
        tls = config.primary_tls
        self.metadata_servers = [Client(node.address, tls) for node in source.metadata_servers]
        self.storage_servers = [Client(node.address, tls) for node in source.storage_servers]
        self.servers = self.metadata_servers + self.storage_servers

    def call_all_servers(self, request: Request[ReplyT]) -> list[ReplyT]:
        """Return the replies in the order of `servers`.

        Many storage servers are reached through relays, so that the duration of a barrier grows
        with the square root of their number.
        """
        storage_count = len(self.storage_servers)
        if storage_count <= _MAX_DIRECT_STORAGE_SERVERS:
            return broadcast_request(self.servers, request)
        group_size = math.isqrt(storage_count)
        calls: list[tuple[Client, Request[Any]]] = [
            (server, request) for server in self.metadata_servers
        ]
        for index in range(0, storage_count, group_size):
            relayed = RelayRequest(index, index + group_size, cast(Any, request))
            calls.append((self.storage_servers[index], relayed))
        replies, shard_count = execute_calls(calls), len(self.metadata_servers)
        reply_type = get_reply_type(request.__class__)
        return replies[:shard_count] + [
            msgspec.convert(reply, reply_type) for group in replies[shard_count:] for reply in group
        ]

    def split_by_shard(self, fids: BitMap64) -> Iterator[tuple[Client, bytes]]:
        """Yield metadata servers, each with packed FIDs that it owns. A server can repeat."""
        values = fids.to_array()
        for index, server in enumerate(self.metadata_servers):
            start = bisect.bisect_left(values, get_shard_start_fid(index))
            end = bisect.bisect_left(values, get_shard_start_fid(index + 1))
            for offset in range(start, end, FIDS_PER_REQUEST):
                yield server, values[offset : min(end, offset + FIDS_PER_REQUEST)].tobytes()

    def close(self) -> None:
        for server in self.servers:
            server.close()


def try_calls(calls: Iterable[tuple[Client, Request[ReplyT]]]) -> list[ReplyT | FidsyncError]:
    """Execute `calls` concurrently, and return the reply or the error of each."""
    pending_calls: list[PendingCall[ReplyT] | FidsyncError] = []
    for server, request in calls:
        try:
            pending_calls.append(server.send_request(request))
        except FidsyncError as error:
            pending_calls.append(error)
    outcomes: list[ReplyT | FidsyncError] = []
    for call in pending_calls:
        try:
            outcomes.append(call if isinstance(call, FidsyncError) else call.receive_reply())
        except FidsyncError as error:
            outcomes.append(error)
    return outcomes


def execute_calls(calls: Iterable[tuple[Client, Request[ReplyT]]]) -> list[ReplyT]:
    """Execute `calls` concurrently. Raise the first error once all have ended."""
    replies = []
    for outcome in try_calls(calls):
        if isinstance(outcome, FidsyncError):
            raise outcome
        replies.append(outcome)
    return replies


def broadcast_request(servers: Iterable[Client], request: Request[ReplyT]) -> list[ReplyT]:
    return execute_calls((server, request) for server in servers)
