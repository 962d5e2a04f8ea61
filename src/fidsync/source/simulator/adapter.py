"""The source interface on the simulated file system."""

import contextlib
import itertools
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextvars import copy_context
from typing import Any, cast

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID, union_bitmaps
from fidsync.config import Config
from fidsync.encoding import Buffer
from fidsync.errors import FidsyncError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import INACTIVITY_TIMEOUT_SECONDS
from fidsync.shards import format_shard_name
from fidsync.sim import messages
from fidsync.sim.client.driver import Driver
from fidsync.sim.client.fid_api import FidApi
from fidsync.sim.client.path_api import PathApi
from fidsync.sim.connections import (
    broadcast_request,
    execute_calls,
    get_simulator_config,
    split_by_shard,
)
from fidsync.sim.membership import is_storage
from fidsync.source.interface import Barrier, Consumer, LogState, Shard, Snapshot, UnloggedChanges
from fidsync.source.simulator.cursor import Cursor, encode_cursor
from fidsync.source.simulator.servers import Servers
from fidsync.source_errors import BarrierConflictError, BarrierError


class _Barrier(Barrier, frozen=True):
    decisions: messages.Decisions
    timeout_seconds: float
    storage_calls: dict[str, Future[Any]]  # By the name of the snapshot that each creates.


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
    def __init__(self, index: int, server: Client) -> None:
        self.index, self.name = index, format_shard_name(index)
        self.state_store = SimulatorStateStore(server)
        self._server = server

    def register_consumer(self, consumer: str) -> None:
        self._server.call(messages.RegisterConsumer(consumer))

    def deregister_consumer(self, consumer: str) -> None:
        self._server.call(messages.DeregisterConsumer(consumer))

    def get_log_state(self, consumer: str) -> LogState:
        current_index, fields, boot_id = self._server.call(messages.GetLogState(consumer))
        return LogState(current_index, Consumer(*fields) if fields else None, boot_id)

    def read_records(self, start_index: int, end_index: int) -> Buffer:
        return self._server.call(messages.ReadRecords(start_index, end_index))

    def clear_records(self, consumer: str, end_index: int) -> None:
        self._server.call(messages.ClearRecords(consumer, end_index))


class SimulatorSource:
    def __init__(self, config: Config) -> None:
        self._source_config = get_simulator_config(config)
        self._servers = Servers(config)
        self._metadata_servers = self._servers.metadata_servers
        self._storage_names = frozenset(self._servers.storage_names.values())
        self._snapshot_barriers: dict[str, Barrier] = {}
        self._storage_thread = ThreadPoolExecutor(1)  # It ends when this object is collected.
        self.shards: list[Shard] = [
            SimulatorShard(key, self._servers.clients[key]) for key in self._servers.shard_indexes
        ]

    def check_servers(self) -> None:
        self._servers.check_membership()

    def list_retired_servers(self) -> list[str]:
        return [
            name if is_storage(server_id) else format_shard_name(server_id)
            for server_id, name in self._servers.names.items()
            if server_id not in self._servers.clients
        ]

    def list_down_servers(self, suspect_names: Collection[str] = ()) -> list[str]:
        self._servers.probe_disks(suspect_names)
        return self._servers.list_down_names()

    def get_identity(self) -> str:
        return self._source_config.identity  # Each server checks it against its disk.

    def count_inodes(self) -> int:
        shards = broadcast_request(self._metadata_servers, messages.GetStats())
        return sum(shard.inode_count for shard in shards)

    def count_bytes(self) -> int:
        replies = self._servers.call_available_servers(messages.GetStats())
        return sum(stats.data_bytes for stats in replies)

    def get_free_fraction(self) -> float:
        replies = self._servers.call_available_servers(messages.GetStats())
        return min(stats.free_fraction for stats in replies)

    def prepare_barrier(self) -> None:
        self._servers.wait_for_restarts()

    def freeze(self, timeout_seconds: float, snapshot_name: str | None = None) -> Barrier:
        """A storage server freezes and creates its snapshot in one call.

        Unless the barrier stops storage, that call must follow all metadata freezes. A snapshot
        could otherwise have the name of a checkpoint without its data.
        """
        self._servers.wait_for_restarts()
        membership = self._servers.check_membership()
        down_names = self._servers.list_down_names()
        generation = self._metadata_servers[0].call(messages.AllocateGeneration())
        barrier = _Barrier(generation, [], {}, timeout_seconds, {}, unavailable_servers=down_names)
        with self._undo_after_error(barrier):
            if snapshot_name and self._source_config.barrier_stops_storage:
                self._start_storage_snapshot(snapshot_name, barrier)
            request = messages.Freeze(generation, timeout_seconds)
            states = self._servers.call_servers(request, self._storage_names)
            if states[0].membership_version != membership.version:
                raise BarrierError("the servers of the file system changed during a cut")
        indexes = [state.current_index for state in states]
        decisions = {key: value for state in states for key, value in state.decisions.items()}
        return replace(barrier, indexes=indexes, decisions=decisions)

    def thaw(self, barrier: Barrier) -> float | None:
        assert isinstance(barrier, _Barrier)
        wait(barrier.storage_calls.values())
        omitted = barrier.unavailable_servers if barrier.storage_calls else self._storage_names
        durations = self._servers.call_servers(messages.Thaw(barrier.generation), omitted)
        return None if None in durations else max(cast(list[float], durations))

    def create_snapshot(self, name: str, barrier: Barrier) -> None:
        assert isinstance(barrier, _Barrier)
        with self._undo_after_error(barrier):
            if name not in barrier.storage_calls:
                self._start_storage_snapshot(name, barrier)
            request = messages.CreateSnapshot(name, barrier.generation, barrier.decisions)
            self._servers.call_servers(request, self._storage_names)
            barrier.storage_calls[name].result()
        self._snapshot_barriers[name] = barrier

    def _start_storage_snapshot(self, name: str, barrier: _Barrier) -> None:
        request = messages.FreezeAndSnapshot(name, barrier.generation, barrier.timeout_seconds)
        servers = self._servers.select_storage_servers(barrier.unavailable_servers)
        barrier.storage_calls[name] = self._storage_thread.submit(
            copy_context().run, self._servers.execute_short_calls, dict.fromkeys(servers, request)
        )

    @contextlib.contextmanager
    def _undo_after_error(self, barrier: _Barrier) -> Iterator[None]:
        """Thaw the servers that answer. After a conflict, the caller can reuse the name."""
        try:
            yield
        except FidsyncError as error:
            thaw = messages.Thaw(barrier.generation)
            with contextlib.suppress(FidsyncError):  # A hung storage server must not delay this.
                self._servers.call_servers(thaw, self._storage_names)
            wait(barrier.storage_calls.values())
            names = list(barrier.storage_calls)
            barrier.storage_calls.clear()
            with contextlib.suppress(FidsyncError):
                if names:
                    self._servers.call_available_servers(thaw)
                if names and (isinstance(error, BarrierConflictError) or not barrier.indexes):
                    self.destroy_snapshot(names[0])
            raise

    def list_snapshots(self) -> list[str]:
        names = self._servers.call_available_servers(messages.ListSnapshots())
        return sorted(set(itertools.chain.from_iterable(names)))

    def destroy_snapshot(self, name: str) -> None:
        self._servers.call_available_servers(messages.DestroySnapshot(name))
        self._snapshot_barriers.pop(name, None)

    def open_snapshot(self, name: str, unavailable_servers: Sequence[str] = ()) -> Snapshot:
        from fidsync.source.simulator.snapshot import SimulatorSnapshot

        reports_ranges = self._source_config.report_changed_ranges
        return SimulatorSnapshot(self._servers, name, unavailable_servers, reports_ranges)

    def list_open_files(self) -> BitMap64:
        fids = broadcast_request(self._metadata_servers, messages.ListOpenFiles())
        return union_bitmaps(map(BitMap64.deserialize, fids))

    def list_unlogged_changes(self, cursor: bytes | None, snapshot_name: str) -> UnloggedChanges:
        barrier = self._snapshot_barriers[snapshot_name]
        previous = self._servers.decode_cursor(cursor, snapshot_name) if cursor else Cursor(0, {})
        omitted = {name: previous.get_generation(name) for name in barrier.unavailable_servers}
        next_cursor = encode_cursor(Cursor(barrier.generation, omitted))
        if not cursor:
            return UnloggedChanges(BitMap64(), next_cursor)
        storage_generations = {
            server: previous.get_generation(name)
            for server, name in self._servers.storage_names.items()
            if name not in omitted
        }
        generations = {
            self._servers.clients[index]: previous.get_generation(self._servers.names[index])
            for index in self._servers.shard_indexes
        }
        generations = {
            key: value for key, value in (generations | storage_generations).items() if value
        }
        replies = self._servers.execute_short_calls(
            {server: messages.CheckGeneration(value) for server, value in generations.items()}
        )
        rolled_back = {server for server, has_generation in replies.items() if not has_generation}
        fids = self._servers.list_changed_fids(
            snapshot_name,
            {key: value for key, value in storage_generations.items() if key not in rolled_back},
        )
        names = self._servers.storage_names | {
            self._servers.clients[shard.index]: shard.name for shard in self.shards
        }
        return UnloggedChanges(fids, next_cursor, sorted(names[server] for server in rolled_back))

    def release_unlogged_changes(self, cursor: bytes) -> None:
        pass

    def resolve_fids(self, fids: BitMap64) -> dict[int, bytes]:
        links: dict[int, tuple[int, bytes]] = {}
        requested_fids, pending_fids = BitMap64(), fids
        while pending_fids:
            requested_fids |= pending_fids
            groups = split_by_shard(pending_fids, self._servers.shard_indexes)
            calls = [(self._servers.clients[key], messages.GetLinks(part)) for key, part in groups]
            parent_fids = BitMap64()
            for reply in execute_calls(calls):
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
        # Unlike the operations of a client, this is open to a failback at the backup site.
        if path.rfind(b"/") == 0 and path[1:] not in (b"", b".", b".."):
            return self._metadata_servers[0].call(messages.LookupRootEntry(path[1:]))
        with contextlib.closing(Driver(self._servers, INACTIVITY_TIMEOUT_SECONDS)) as driver:
            paths = PathApi(FidApi(driver.servers))
            try:
                return driver.run_task(paths.resolve_path(path, follow_symlinks=False))
            except OSError:  # An errno describes the path; a failure is an UnreachableError.
                return None

    def close(self) -> None:
        self._servers.close()
