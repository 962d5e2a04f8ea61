"""Adds the delays and the superfluous FIDs of Lustre to the simulator's adapter.

docs/simulator.md has the origin of each figure. The simulator has no dnodes, so a block of them
is a run of consecutive FIDs.
"""

import random
import time
from collections.abc import Iterator, Sequence
from typing import Any, cast

import numpy as np
import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.decoder import decode_records
from fidsync.changelog.fid import OBJECT_ID_BITS, ROOT_FID, slice_fids, union_bitmaps
from fidsync.changelog.records import RecordType
from fidsync.config import Config, LustreCosts
from fidsync.encoding import Buffer
from fidsync.sim.layout import get_shard_start_fid
from fidsync.sim.metadata.call_queues import ReserveTime
from fidsync.source.interface import Barrier, Shard, Snapshot, UnloggedChanges
from fidsync.source.simulator.adapter import SimulatorSource

_OBJECTS_PER_BLOCK = 32  # On an OST: 16 KiB of dnodes of 512 bytes.
_INODES_PER_BLOCK = 16  # On an MDT, whose dnodes have 1 KiB.
_RECORDS_PER_LOG_FILE = 64_767  # A clear deletes whole files, and single records of the last.
_RECORDS_PER_READ = 200_000
_RECORDS_PER_SECOND = 139_000  # Of one reader.
_CANCELLED_RECORDS_PER_SECOND = 20_000
_STREAM_OBJECTS_PER_SECOND = 80_000
_CALL_SECONDS = 0.0003
_CALLS_PER_INODE = 7  # To its MDT.
_CALLS_PER_READ = 2
_SERVER_CALLS_PER_SECOND = 116_000


def add_neighbors(fids: BitMap64, block_size: int) -> BitMap64:
    starts = np.unique(np.asarray((fids - BitMap64([ROOT_FID])).to_array()) // block_size)
    values = (starts[:, None] * block_size + np.arange(block_size, dtype=np.uint64)).ravel()
    return fids | to_bitmap(pl.Series(values[values % (1 << OBJECT_ID_BITS) > 0]))


class _Shard:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._position = 0  # Of this process's last clear.

    def __getattr__(self, name: str) -> Any:
        return getattr(self._shard, name)

    def read_records(self, start_index: int, end_index: int) -> Buffer:
        time.sleep(max(end_index - start_index, 0) / _RECORDS_PER_SECOND)
        return self._shard.read_records(start_index, end_index)

    def clear_records(self, consumer: str, end_index: int) -> None:
        record_count = min(max(end_index - self._position, 0), end_index % _RECORDS_PER_LOG_FILE)
        time.sleep(record_count / _CANCELLED_RECORDS_PER_SECOND)
        self._shard.clear_records(consumer, end_index)
        self._position = end_index


class _Snapshot:
    def __init__(self, snapshot: Snapshot, name: str, source: "LustreCostSource") -> None:
        self._snapshot = snapshot
        self._name = name
        self._is_mounted = False
        self._source = source

    @property
    def _mounted(self) -> Snapshot:
        if not self._is_mounted:
            time.sleep(self._source.reserve_mount_time(self._name, 0))
            self._is_mounted = True
        return self._snapshot

    def __getattr__(self, name: str) -> Any:
        def call_method(*arguments: Any) -> Any:
            return getattr(self._mounted, name)(*arguments)

        return call_method

    def read_inodes(self, fids: BitMap64) -> pl.DataFrame:
        inodes = self._mounted.read_inodes(fids)
        self._source.wait_for_calls(fids, _CALLS_PER_INODE, len(fids))
        return inodes

    def list_directories(self, fids: BitMap64) -> Iterator[pl.DataFrame]:
        yield from self._mounted.list_directories(fids)
        self._source.wait_for_calls(fids, _CALLS_PER_INODE, len(fids))

    def read_data(self, ranges: pl.DataFrame) -> Buffer:
        data = self._mounted.read_data(ranges)
        self._source.wait_for_calls(to_bitmap(ranges["fid"]), _CALLS_PER_READ)
        return data

    def list_changed_inodes(self, cursor: bytes, *omitted_shards: str) -> BitMap64 | None:
        if (fids := self._snapshot.list_changed_inodes(cursor, *omitted_shards)) is None:
            return None
        fids = add_neighbors(fids, _INODES_PER_BLOCK)
        object_count = max(map(len, self._source.split_fids(fids).values()))
        time.sleep(object_count / _STREAM_OBJECTS_PER_SECOND)
        return fids


class LustreCostSource(SimulatorSource):
    def __init__(self, config: Config, costs: LustreCosts) -> None:
        super().__init__(config)
        self.costs = costs
        self._plain_shards = self.shards
        self.shards = [cast(Shard, _Shard(shard)) for shard in self.shards]
        self._cut_indexes: list[list[int]] = []  # Of the last two cuts.
        self._streamed_fids = BitMap64()  # The agents have their digests.
        self._random = random.Random()

    def split_fids(self, fids: BitMap64) -> dict[int, BitMap64]:
        return {
            index: slice_fids(fids, get_shard_start_fid(index), get_shard_start_fid(index + 1) - 1)
            for index in self._servers.shard_indexes
        }

    def wait_for_calls(self, fids: BitMap64, calls_per_fid: int, inode_count: int = 0) -> None:
        """Queue behind all other processes, at each MDT and at the agents' hosts."""
        costs, clients = self.costs, self._servers.clients
        slot_rate = costs.agent_count * costs.call_slot_count / _CALL_SECONDS
        call_rate = min(slot_rate, _SERVER_CALLS_PER_SECOND)
        agent_seconds = inode_count / (costs.agent_count * costs.agent_inodes_per_second)
        calls = [(clients[0], ReserveTime("agents", agent_seconds))] if inode_count else []
        calls += [
            (clients[index], ReserveTime("calls", len(part) * calls_per_fid / call_rate))
            for index, part in self.split_fids(fids).items()
            if part
        ]
        time.sleep(max(self._servers.execute_calls(calls), default=0))

    def reserve_mount_time(self, name: str, seconds: float) -> float:
        """Prolong the mount of snapshot `name`, and return its remaining seconds."""
        return self._servers.clients[0].call(ReserveTime(f"mount of {name}", seconds))

    def freeze(self, timeout_seconds: float, snapshot_name: str | None = None) -> Barrier:
        barrier = super().freeze(timeout_seconds)  # The snapshots must follow `_wait_for_pools`.
        return replace(barrier, mount_seconds=self._source_config.snapshot_mount_seconds)

    def create_snapshot(self, name: str, barrier: Barrier) -> None:
        self._wait_for_pools()
        super().create_snapshot(name, barrier)
        self.reserve_mount_time(name, self._source_config.snapshot_mount_seconds)
        self._cut_indexes = [*self._cut_indexes[-1:], barrier.indexes]

    def destroy_snapshot(self, name: str) -> None:
        self._wait_for_pools()
        super().destroy_snapshot(name)

    def open_snapshot(self, name: str, unavailable_servers: Sequence[str] = ()) -> Snapshot:
        snapshot = super().open_snapshot(name, unavailable_servers)
        return cast(Snapshot, _Snapshot(snapshot, name, self))

    def list_unlogged_changes(self, cursor: bytes | None, snapshot_name: str) -> UnloggedChanges:
        changes = super().list_unlogged_changes(cursor, snapshot_name)
        if cursor and changes.fids is not None:
            deleted_fids = self._list_deleted_fids()
            fids = add_neighbors(changes.fids | deleted_fids, _OBJECTS_PER_BLOCK)
            object_count = len(fids) / len(self._source_config.storage_servers)
            time.sleep(object_count / _STREAM_OBJECTS_PER_SECOND)
            if self.costs.reads_mdt_streams:
                self.open_snapshot(snapshot_name).list_changed_inodes(cursor)
            neighbors = fids - deleted_fids - self._streamed_fids
            changes = replace(changes, fids=changes.fids | neighbors)
            if self.costs.filters_neighbors:
                self._streamed_fids |= fids
        self._wait_for_pools()  # For the bookmarks.
        return changes

    def release_unlogged_changes(self, cursor: bytes) -> None:
        self._wait_for_pools()
        super().release_unlogged_changes(cursor)

    def _list_deleted_fids(self) -> BitMap64:
        """Return those of the last window, whose blocks have changed too."""
        parts = []
        if len(self._cut_indexes) == 2:
            for shard, first, last in zip(self._plain_shards, *self._cut_indexes, strict=True):
                for start in range(first, last, _RECORDS_PER_READ):
                    data = shard.read_records(start, min(start + _RECORDS_PER_READ, last))
                    records = decode_records(data).filter(pl.col("type") == RecordType.UNLINK)
                    parts.append(to_bitmap(records["fid"]))
        return union_bitmaps(parts)

    def _wait_for_pools(self) -> None:
        """Wait for a transaction group of each pool, whose time is exponentially distributed."""
        ranks = range(1, len(self._servers.clients) + 1)
        mean_seconds = self.costs.slowest_pool_seconds / sum(1 / rank for rank in ranks)
        time.sleep(mean_seconds * max(self._random.expovariate(1) for _ in ranks))
