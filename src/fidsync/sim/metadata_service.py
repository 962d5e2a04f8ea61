"""The requests and the background work of a metadata server."""

import functools
import itertools
import logging
from array import array
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any

from fidsync.config import SimulatorConfig
from fidsync.rpc.server import Handlers
from fidsync.sim import messages
from fidsync.sim.connections import Connections, broadcast_request, execute_calls
from fidsync.sim.database import Database
from fidsync.sim.layout import list_stripe_servers
from fidsync.sim.messages import ExecuteBatch, FrozenState, ServerStats
from fidsync.sim.operations import Close, Query
from fidsync.sim.service import Outcomes, Service, try_query
from fidsync.sim.shard import Shard
from fidsync.sim.shard_reader import ShardReader
from fidsync.sim.tables import Table

logger = logging.getLogger(__name__)

# Counted in runs of the periodic task, so that a pause of this server evicts no client.
LEASE_TIMEOUT_INTERVALS = 120

_MAX_DESTROYED_FIDS_PER_RUN = 50_000

_Handler = Callable[[Any], object]


class MetadataService(Service):
    def __init__(
        self,
        database: Database,
        source: SimulatorConfig,
        shard_index: int,
        connections: Connections,
    ) -> None:
        super().__init__(database)
        clock_skew_seconds = source.metadata_servers[shard_index].clock_skew_seconds
        self._emergency_record_limit = source.emergency_record_limit
        self._storage_servers = connections.storage_servers
        self._shard = Shard(database, shard_index, connections.metadata_servers, clock_skew_seconds)
        self._reader = ShardReader(database, self._shard, self.stats)
        self._state = database.add_table("state", Table[str, bytes](str, bytes))
        self._idle_intervals: dict[int, int] = {}
        database.recover_tables()
        with database.open_transaction():
            self._shard.load_state()
            self._generations = itertools.count(database.increment_counter("start_count") << 32)

    def get_handlers(self) -> Handlers:
        changelog, state = self._shard.changelog, self._state
        transactions: Handlers = {
            messages.GetLogState: lambda request: changelog.get_log_state(request.consumer),
            messages.RegisterConsumer: self._modify_consumer,
            messages.DeregisterConsumer: self._modify_consumer,
            messages.ClearRecords: self._modify_consumer,
            messages.GetState: lambda request: state.get(request.key),
            messages.ListStateKeys: self._list_state_keys,
            messages.CreateState: self._create_state,
            messages.DeleteState: lambda request: state.put(request.key, None),
        }
        return {
            **super().get_handlers(),
            **{
                request_type: functools.partial(self._execute_transaction, handler)
                for request_type, handler in transactions.items()
            },
            messages.RenewLease: lambda request: self._renew_lease(request.client_id),
            messages.AllocateGeneration: lambda _: next(self._generations),
            messages.PrepareTransaction: self._shard.participant.prepare_transaction,
            messages.FinishTransaction: self._shard.participant.finish_transaction,
            messages.ListTransactions: lambda _: self._shard.coordinator.list_transactions(),
            messages.ReadRecords: self._read_records,
            messages.ListOpenFiles: self._list_open_files,
            messages.GetLinks: self._get_links,
            messages.ReadInodes: self._reader.read_inodes,
            messages.ListEntries: self._reader.start_listing,
            messages.ContinueListing: self._reader.continue_listing,
            messages.ListParents: self._reader.list_parents,
        }

    def list_periodic_tasks(self) -> list[Callable[[], None]]:
        return [
            self._reclaim_space,
            self._destroy_file_data,
            self._evict_idle_clients,
            self._shard.coordinator.resend_decisions,
            self._shard.participant.abort_orphaned_transactions,
        ]

    def execute_modifications(self, batch: ExecuteBatch, outcomes: Outcomes) -> None:
        self._renew_lease(batch.client_id)
        with (
            self._shard.coordinator.open_transaction(batch, outcomes) as transaction,
            self.database.open_transaction(),
        ):
            if self.barrier.is_frozen():
                self._close_without_records(batch, outcomes)
            apply = functools.partial(self._shard.apply_operation, batch, transaction)
            self.apply_operations(batch, outcomes, apply)
            self._shard.changelog.enforce_limits(self._emergency_record_limit)

    def execute_queries(self, queries: Sequence[Query]) -> list[object]:
        with self.database.open_transaction():
            return [try_query(self._shard.execute_query, query) for query in queries]

    def get_frozen_state(self) -> FrozenState:
        decisions = self._shard.coordinator.list_decisions()
        return FrozenState(self._shard.changelog.current_index, decisions)

    def complete_snapshot(self, request: messages.CreateSnapshot) -> None:
        snapshot = self._shard.open_snapshot(request.name)
        self._shard.participant.apply_decisions(request.decisions, snapshot)

    def get_stats(self) -> ServerStats:
        with self.database.lock:
            self.stats.current_index = self._shard.changelog.current_index
            self.stats.cleared_index = self._shard.changelog.get_cleared_index()
            self.stats.inode_count = self._shard.count_inodes()
        return super().get_stats()

    def _execute_transaction(self, handler: _Handler, request: object) -> object:
        with self.database.open_transaction():
            return handler(request)

    def _close_without_records(self, batch: ExecuteBatch, outcomes: Outcomes) -> None:
        """As in Lustre, a close succeeds during a barrier, and its record is lost."""
        for index, operation in enumerate(batch.operations):
            if isinstance(operation, Close):
                self._shard.handles.close_handle((batch.client_id, operation.handle_id))
                outcomes[index] = 0
        self.save_outcomes(batch, outcomes)

    def _modify_consumer(self, request: object) -> None:
        self.barrier.wait_for_thaw()
        match request:
            case messages.RegisterConsumer(consumer):
                self._shard.changelog.register_consumer(consumer)
            case messages.DeregisterConsumer(consumer):
                self._shard.changelog.deregister_consumer(consumer)
            case messages.ClearRecords(consumer, end_index):
                self._shard.changelog.clear_records(consumer, end_index)

    def _read_records(self, request: messages.ReadRecords) -> bytes:
        return self._shard.changelog.read_records(request.start_index, request.end_index)

    def _list_state_keys(self, request: messages.ListStateKeys) -> list[str]:
        return sorted(key for key in self._state.rows if key.startswith(request.prefix))

    def _create_state(self, request: messages.CreateState) -> bool:
        if request.key in self._state.rows:
            return False
        self._state.put(request.key, request.value)
        return True

    def _list_open_files(self, _request: messages.ListOpenFiles) -> list[int]:
        with self.database.lock:
            return list(self._shard.handles.handle_counts)

    def _get_links(self, request: messages.GetLinks) -> dict[int, tuple[int, bytes]]:
        return {
            fid: (inode.parent_fid, inode.name)
            for fid in array("q", request.fids)
            if (inode := self._shard.namespace.get_linked_inode(fid))
        }

    def _renew_lease(self, client_id: int) -> None:
        self._idle_intervals.pop(client_id, None)

    def _evict_idle_clients(self) -> None:
        client_ids = {client_id for client_id, _ in self._shard.handles.list_keys()}
        self._idle_intervals = {key: self._idle_intervals.get(key, 0) + 1 for key in client_ids}
        for client_id in client_ids:
            if self._idle_intervals.get(client_id, 0) <= LEASE_TIMEOUT_INTERVALS:
                continue
            # The files must stay listed as open until the client can no longer write to them.
            broadcast_request(self._storage_servers, messages.EvictClient(client_id))
            self.evict_client(client_id)
            with self.database.open_transaction():
                for key in self._shard.handles.list_keys():
                    if key[0] == client_id:
                        self._shard.handles.close_handle(key)
            logger.warning("client evicted", extra={"client_id": client_id})

    def _destroy_file_data(self) -> None:
        table = self._shard.handles.destroyed_fids
        if not table.rows:
            return
        with self.database.open_transaction():
            fids = list(itertools.islice(table.rows, _MAX_DESTROYED_FIDS_PER_RUN))
        # Only the home server knows that a file is striped, so its part is destroyed last.
        home, others = slice(0, 1), slice(1, None)
        striped_fids = self._destroy_objects(fids, home, includes_striped=False)
        self._destroy_objects(striped_fids, others, includes_striped=True)
        self._destroy_objects(striped_fids, home, includes_striped=True)
        with self.database.lock:
            for fid in fids:
                table.put(fid, None)

    def _destroy_objects(
        self, fids: list[int], stripes: slice, includes_striped: bool
    ) -> list[int]:
        server_count = len(self._storage_servers)
        fids_by_home = defaultdict(list)
        for fid in fids:
            fids_by_home[fid % server_count].append(fid)
        replies = execute_calls(
            (self._storage_servers[index], messages.DestroyObjects(group, includes_striped))
            for group in fids_by_home.values()
            for index in list_stripe_servers(group[0], server_count)[stripes]
        )
        return list(itertools.chain.from_iterable(replies))

    def _reclaim_space(self) -> None:
        self._reader.discard_abandoned_listings()
        if self.database.is_checkpoint_due():
            self.database.write_checkpoint()
        with self.database.open_transaction():
            first_segment = self._shard.changelog.get_first_segment()
        for segment in self.database.log.list_segments():
            if segment < min(first_segment, self.database.checkpoint_segment):
                self.database.log.delete_segment(segment)
