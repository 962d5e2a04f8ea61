"""The source interface on the simulated file system."""

import contextlib
import itertools
from typing import cast

from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.config import Config
from fidsync.encoding import Buffer
from fidsync.errors import FidsyncError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import INACTIVITY_TIMEOUT_SECONDS
from fidsync.sim import messages
from fidsync.sim.client.driver import Driver
from fidsync.sim.client.fid_api import FidApi
from fidsync.sim.client.path_api import PathApi
from fidsync.sim.connections import (
    Connections,
    broadcast_request,
    execute_calls,
    get_simulator_config,
)
from fidsync.source.interface import Barrier, Consumer, LogState, Shard, Snapshot, UnloggedChanges


class _Barrier(Barrier, frozen=True):
    decisions: messages.Decisions


class SimulatorStateStore:
    def __init__(self, server: Client) -> None:
        self._server = server

    def get(self, key: str) -> bytes | None:
        return self._server.call(messages.GetState(key))

    def list_keys(self, prefix: str) -> list[str]:
        return self._server.call(messages.ListStateKeys(prefix))

    def create(self, key: str, value: bytes) -> bool:
        return self._server.call(messages.CreateState(key, value))

    def delete(self, key: str) -> None:
        self._server.call(messages.DeleteState(key))


class SimulatorShard:
    def __init__(self, server: Client) -> None:
        self.state_store = SimulatorStateStore(server)
        self._server = server

    def register_consumer(self, consumer: str) -> None:
        self._server.call(messages.RegisterConsumer(consumer))

    def deregister_consumer(self, consumer: str) -> None:
        self._server.call(messages.DeregisterConsumer(consumer))

    def get_log_state(self, consumer: str) -> LogState:
        current_index, fields = self._server.call(messages.GetLogState(consumer))
        return LogState(current_index, Consumer(*fields) if fields else None)

    def read_records(self, start_index: int, end_index: int) -> Buffer:
        return self._server.call(messages.ReadRecords(start_index, end_index))

    def clear_records(self, consumer: str, end_index: int) -> None:
        self._server.call(messages.ClearRecords(consumer, end_index))


class SimulatorSource:
    def __init__(self, config: Config) -> None:
        self._source_config = get_simulator_config(config)
        self._connections = Connections(config)
        self._metadata_servers = self._connections.metadata_servers
        self._snapshot_generations: dict[str, int] = {}
        self.shards: list[Shard] = [SimulatorShard(server) for server in self._metadata_servers]

    def get_identity(self) -> str:
        return self._source_config.identity  # Each server checks it against its disk.

    def count_inodes(self) -> int:
        shards = broadcast_request(self._metadata_servers, messages.GetStats())
        return sum(shard.inode_count for shard in shards)

    def freeze(self, timeout_seconds: float) -> Barrier:
        generation = self._metadata_servers[0].call(messages.AllocateGeneration())
        try:
            states = self._connections.call_all_servers(
                messages.Freeze(generation, timeout_seconds)
            )
        except FidsyncError:
            with contextlib.suppress(FidsyncError):
                self._connections.call_all_servers(messages.Thaw(generation))
            raise
        indexes = [state.current_index for state in states[: len(self.shards)]]
        decisions = {key: value for state in states for key, value in state.decisions.items()}
        return _Barrier(generation, indexes, decisions)

    def thaw(self, barrier: Barrier) -> float | None:
        durations = self._connections.call_all_servers(messages.Thaw(barrier.generation))
        return None if None in durations else max(cast(list[float], durations))

    def create_snapshot(self, name: str, barrier: Barrier) -> None:
        assert isinstance(barrier, _Barrier)
        request = messages.CreateSnapshot(name, barrier.generation, barrier.decisions)
        self._connections.call_all_servers(request)
        self._snapshot_generations[name] = barrier.generation

    def list_snapshots(self) -> list[str]:
        names = self._connections.call_all_servers(messages.ListSnapshots())
        return sorted(set(itertools.chain.from_iterable(names)))

    def destroy_snapshot(self, name: str) -> None:
        self._connections.call_all_servers(messages.DestroySnapshot(name))
        self._snapshot_generations.pop(name, None)

    def open_snapshot(self, name: str) -> Snapshot:
        from fidsync.source.simulator.snapshot import SimulatorSnapshot

        return SimulatorSnapshot(self._connections, name, self._source_config.report_changed_ranges)

    def list_open_files(self) -> BitMap64:
        fids = broadcast_request(self._metadata_servers, messages.ListOpenFiles())
        return BitMap64(itertools.chain.from_iterable(fids))

    def list_unlogged_changes(self, cursor: bytes | None, snapshot_name: str) -> UnloggedChanges:
        """There are none: clients write only through open handles, and cache nothing.

        A server that is rolled back would change data without a record, so that is an error.
        """
        if cursor:
            self._connections.call_all_servers(messages.CheckGeneration(int(cursor)))
        return UnloggedChanges(BitMap64(), b"%d" % self._snapshot_generations[snapshot_name])

    def release_unlogged_changes(self, cursor: bytes | None) -> None:
        pass

    def resolve_fids(self, fids: BitMap64) -> dict[int, bytes]:
        links: dict[int, tuple[int, bytes]] = {}
        requested_fids, pending_fids = BitMap64(), fids
        while pending_fids:
            requested_fids |= pending_fids
            groups = self._connections.split_by_shard(pending_fids)
            parent_fids = BitMap64()
            for reply in execute_calls((shard, messages.GetLinks(part)) for shard, part in groups):
                links |= reply
                parent_fids.update({parent_fid for parent_fid, _ in reply.values()})
            pending_fids = parent_fids - requested_fids

        # Links read at different times can form a cycle, which this descent never reaches.
        children: dict[int, list[int]] = {}
        for fid in links.keys() - {ROOT_FID}:
            children.setdefault(links[fid][0], []).append(fid)
        paths, stack = {ROOT_FID: b""}, [ROOT_FID]
        while stack:
            parent_fid = stack.pop()
            for fid in children.get(parent_fid, ()):
                paths[fid] = paths[parent_fid] + b"/" + links[fid][1]
                stack.append(fid)
        return {fid: paths[fid] or b"/" for fid in fids if fid in paths}

    def resolve_path(self, path: bytes) -> int | None:
        paths = PathApi(FidApi(len(self.shards), len(self._connections.storage_servers)))
        with contextlib.closing(Driver(self._connections, INACTIVITY_TIMEOUT_SECONDS)) as driver:
            try:
                return driver.run_task(paths.resolve_path(path, follow_symlinks=False))
            except OSError:  # An errno describes the path; a failure is an UnreachableError.
                return None

    def close(self) -> None:
        self._connections.close()
