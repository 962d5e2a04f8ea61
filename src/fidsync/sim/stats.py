"""Counters of the whole simulated file system."""

from contextlib import closing

import msgspec

from fidsync.config import Config
from fidsync.errors import UnreachableError
from fidsync.sim.connections import Connections, broadcast_request, require_replies, try_calls
from fidsync.sim.messages import GetStats


class ShardStats(msgspec.Struct, frozen=True):
    shard_index: int
    current_index: int
    cleared_index: int  # The lowest position of any consumer.


class SimulatorStats(msgspec.Struct, frozen=True):
    snapshot_count: int
    inodes_read: int
    bytes_read: int
    barrier_count: int
    frozen_seconds: float  # Of the server that was frozen longest.
    shards: list[ShardStats]


def read_stats(config: Config) -> SimulatorStats:
    """Storage servers that are down are not counted."""
    with closing(Connections(config)) as connections:
        servers = broadcast_request(connections.metadata_servers, GetStats())
        outcomes = try_calls((server, GetStats()) for server in connections.storage_servers)
    servers += require_replies(each for each in outcomes if not isinstance(each, UnreachableError))
    return SimulatorStats(
        snapshot_count=len({name for server in servers for name in server.snapshot_names}),
        inodes_read=sum(server.inodes_read for server in servers),
        bytes_read=sum(server.bytes_read for server in servers),
        barrier_count=max(server.barrier_count for server in servers),
        frozen_seconds=max(server.frozen_seconds for server in servers),
        shards=[
            ShardStats(index, server.current_index, server.cleared_index)
            for index, server in zip(connections.shard_indexes, servers, strict=False)
        ],
    )
