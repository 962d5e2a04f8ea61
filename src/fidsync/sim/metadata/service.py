"""The requests and the background work of a metadata server."""

import asyncio
import functools
import itertools
import logging
import secrets
import time
from array import array
from collections import defaultdict
from collections.abc import Awaitable, Sequence

from fidsync.changelog.fid import ROOT_FID
from fidsync.config import SimulatorConfig
from fidsync.errors import UnreachableError
from fidsync.rpc.router import Handlers
from fidsync.sim import messages
from fidsync.sim.database import Database
from fidsync.sim.membership import ROOT_SERVER_ID, is_storage
from fidsync.sim.messages import ExecuteBatch, FrozenState, ServerStats
from fidsync.sim.metadata.call_queues import CallQueues, ReserveTime
from fidsync.sim.metadata.reader import ShardReader
from fidsync.sim.metadata.registry import Registry
from fidsync.sim.metadata.shard import Shard
from fidsync.sim.metadata.state_store import StateStore
from fidsync.sim.operations import Close, Query
from fidsync.sim.peers import Peers
from fidsync.sim.service import Outcomes, PeriodicTask, Service

logger = logging.getLogger(__name__)

# Counted in runs of the periodic task, so that a pause of this server evicts no client.
LEASE_TIMEOUT_INTERVALS = 120

_GENERATIONS_PER_START = 1 << 26
_MAX_DESTROYED_FIDS_PER_RUN = 20_000
_DESTROY_REQUESTS_PER_SECOND = 100
_DESTROY_DEADLINE_SECONDS = 30.0


class MetadataService(Service):
    def __init__(self, database: Database, source: SimulatorConfig, peers: Peers) -> None:
        super().__init__(database, source, peers)
        clock_skew_seconds = source.metadata_servers[peers.server_id].clock_skew_seconds
        self._emergency_record_limit = source.emergency_record_limit
        self._shard: Shard
        self._reader: ShardReader
        if self.base_config:
            from fidsync.sim.base.shard import BaseShard, BaseShardReader

            self._shard = BaseShard(database, peers, clock_skew_seconds, self.base_config)
            self._reader = BaseShardReader(database, self._shard, self.stats)
        else:
            self._shard = Shard(database, peers, clock_skew_seconds)
            self._reader = ShardReader(database, self._shard, self.stats)
        self._state_store = StateStore(database)
        self._idle_intervals: dict[int, int] = {}
        self._boot_id = secrets.token_hex(8)
        database.recover_tables()
        self._shard.load_state()
        # Generations are data versions, so they must increase even if this disk is rolled back.
        unused_generation = database.counters.get("first_generation", 0) + _GENERATIONS_PER_START
        database.counters.put("first_generation", max(unused_generation, time.time_ns()))
        self._generations = itertools.count(database.counters.rows["first_generation"])
        self._registry_handlers: Handlers = {}
        if peers.server_id == ROOT_SERVER_ID:
            self._registry_handlers = Registry(self, source, self._generations).get_handlers()

    def get_handlers(self) -> Handlers:
        return {
            **super().get_handlers(),
            messages.Freeze: self._freeze,
            messages.CreateSnapshot: self.create_snapshot,
            **self._state_store.get_handlers(),
            **self._registry_handlers,
            ReserveTime: CallQueues().reserve_time,
            messages.GetLogState: self._get_log_state,
            messages.RenewLease: lambda request: self._renew_lease(request.client_id),
            messages.AllocateGeneration: lambda _: next(self._generations),
            messages.ExecuteSteps: self._shard.participant.execute_steps,
            messages.ListTransactions: lambda _: self._shard.coordinator.list_transactions(),
            messages.RegisterConsumer: self._modify_consumer,
            messages.DeregisterConsumer: self._modify_consumer,
            messages.ClearRecords: self._modify_consumer,
            messages.ReadRecords: self._read_records,
            messages.ListOpenFiles: lambda _: self._shard.handles.open_fids.serialize(),
            messages.GetLinks: self._get_links,
            messages.LookupRootEntry: self._lookup_root_entry,
            messages.ReadInodes: self._reader.read_inodes,
            messages.ListEntries: self._reader.start_listing,
            messages.ContinueListing: self._reader.continue_listing,
            messages.ListLinks: self._reader.list_links,
            messages.ListChangedFids: self._list_changed_inodes,
        }

    def list_periodic_tasks(self) -> list[PeriodicTask]:
        return [
            self._reclaim_space,
            self._destroy_file_data,
            self._evict_idle_clients,
            self._shard.coordinator.resend_decisions,
            self._shard.participant.abort_orphaned_transactions,
        ]

    async def execute_modifications(self, batch: ExecuteBatch, outcomes: Outcomes) -> None:
        self._renew_lease(batch.client_id)
        async with self._shard.coordinator.open_transaction(batch, outcomes) as transaction:
            if self.barrier.generation:
                self._close_without_records(batch, outcomes)
            apply = functools.partial(self._shard.apply_operation, batch, transaction)
            await self.apply_operations(batch, outcomes, apply)
        self._shard.changelog.enforce_limits(self._emergency_record_limit)

    async def execute_queries(self, queries: Sequence[Query]) -> list[object]:
        results = await self._shard.execute_queries(queries)
        await self.database.commit()
        return results

    def _freeze(self, request: messages.Freeze) -> FrozenState | Awaitable[FrozenState]:
        self.freeze_server(request.generation, request.timeout_seconds)
        decisions = self._shard.coordinator.list_decisions()
        state = FrozenState(
            self._shard.changelog.current_index, decisions, self.peers.membership.version
        )
        return asyncio.sleep(self.barrier_seconds, state) if self.barrier_seconds else state

    def complete_snapshot(self, request: messages.CreateSnapshot) -> None:
        self._shard.complete_snapshot(request)

    def count_files(self) -> int:
        shard = self._shard
        transaction_count = len(shard.coordinator.list_transactions())
        return shard.count_inodes() or len(shard.handles.destroyed_fids.rows) + transaction_count

    def get_stats(self) -> ServerStats:
        self.stats.current_index = self._shard.changelog.current_index
        self.stats.cleared_index = self._shard.changelog.get_cleared_index()
        self.stats.inode_count = self._shard.count_inodes()
        return super().get_stats()

    async def _get_log_state(self, request: messages.GetLogState) -> object:
        state = self._shard.changelog.get_log_state(request.consumer)
        await self.database.commit()
        return *state, self._boot_id

    async def _list_changed_inodes(
        self, request: messages.ListChangedFids
    ) -> messages.ChangedFids | None:
        if request.generation and not self.has_generation(request.generation):
            return None
        return await self._shard.list_changed_inodes(request)

    def _close_without_records(self, batch: ExecuteBatch, outcomes: Outcomes) -> None:
        """As in Lustre, a close succeeds during a barrier, and its record is lost."""
        for index, operation in enumerate(batch.operations):
            if isinstance(operation, Close):
                self._shard.handles.close_handle((batch.client_id, operation.handle_id))
                outcomes[index] = 0
        self.save_outcomes(batch, outcomes)

    async def _modify_consumer(self, request: object) -> None:
        await self.barrier.wait_for_thaw()
        match request:
            case messages.RegisterConsumer(consumer):
                self._shard.changelog.register_consumer(consumer)
            case messages.DeregisterConsumer(consumer):
                self._shard.changelog.deregister_consumer(consumer)
            case messages.ClearRecords(consumer, end_index):
                self._shard.changelog.clear_records(consumer, end_index)
        await self.database.commit()

    async def _read_records(self, request: messages.ReadRecords) -> bytearray:
        return await self._shard.changelog.read_records(request.start_index, request.end_index)

    def _get_links(self, request: messages.GetLinks) -> dict[int, tuple[int, bytes]]:
        return {
            fid: (inode.parent_fid, inode.name)
            for fid in array("q", request.fids)
            if (inode := self._shard.namespace.get_linked_inode(fid))
        }

    def _lookup_root_entry(self, request: messages.LookupRootEntry) -> int | None:
        return self._shard.namespace.entries.get((ROOT_FID, request.name)) or None

    def _renew_lease(self, client_id: int) -> None:
        self._idle_intervals.pop(client_id, None)

    async def _evict_idle_clients(self) -> None:
        client_ids = list(self._shard.handles.client_counts)
        self._idle_intervals = {key: self._idle_intervals.get(key, 0) + 1 for key in client_ids}
        for client_id in client_ids:
            if self._idle_intervals.get(client_id, 0) <= LEASE_TIMEOUT_INTERVALS:
                continue
            # The files must stay listed as open until the client can no longer write to them.
            await self.peers.report_state()
            request = messages.EvictClient(client_id)
            await asyncio.gather(
                *(self.peers.call(key, request) for key in self._list_storage_ids())
            )
            await self.evict_client(client_id)
            for key in self._shard.handles.list_keys():
                if key[0] == client_id:
                    self._shard.handles.close_handle(key)
            logger.warning("client evicted", extra={"client_id": client_id})

    async def _destroy_file_data(self) -> None:
        table = self._shard.handles.destroyed_fids
        fids = list(itertools.islice(table.rows, _MAX_DESTROYED_FIDS_PER_RUN))
        await self.database.commit()
        # Only the home server knows that a file is striped, so its part is destroyed last.
        home, others = slice(0, 1), slice(1, None)
        reachable_fids = set(filter(self.peers.membership.has_layout, fids))
        striped_fids = await self._destroy_objects(fids, home, False, reachable_fids)
        await self._destroy_objects(striped_fids, others, True, reachable_fids)
        await self._destroy_objects(striped_fids, home, True, reachable_fids)
        for fid in fids:
            table.put(fid, None)
            if fid not in reachable_fids:
                table.put(fid, True)  # At the end of the queue, where it delays no other file.
        await asyncio.sleep(len(self._list_storage_ids()) / _DESTROY_REQUESTS_PER_SECOND)

    def _list_storage_ids(self) -> list[int]:
        return list(filter(is_storage, self.peers.membership.list_server_ids()))

    async def _destroy_objects(
        self, fids: list[int], stripes: slice, includes_striped: bool, reachable_fids: set[int]
    ) -> list[int]:
        """Return the striped files. Remove from `reachable_fids` those with a server down."""
        membership = self.peers.membership
        fids_by_servers = defaultdict(list)
        for fid in reachable_fids.intersection(fids):
            fids_by_servers[membership.list_stripe_servers(fid)].append(fid)
        tasks = []
        for server_ids, group in fids_by_servers.items():
            request = messages.DestroyObjects(group, includes_striped)
            for server_id in list(dict.fromkeys(server_ids))[stripes]:
                call = self.peers.try_call(server_id, request, _DESTROY_DEADLINE_SECONDS)
                tasks.append((group, asyncio.create_task(call)))
            await self.database.slicer.yield_if_due()
        striped_fids = []
        for group, task in tasks:
            if isinstance(outcome := await task, UnreachableError):
                reachable_fids.difference_update(group)
            else:
                striped_fids += outcome
        return striped_fids

    async def _reclaim_space(self) -> None:
        self._reader.discard_abandoned_listings()
        for segment in await self.database.list_checkpointed_segments():
            if segment < self._shard.changelog.get_first_segment():
                await self.database.delete_segment(segment)
