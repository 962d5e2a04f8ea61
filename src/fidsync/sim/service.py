"""What metadata and storage servers share: client batches, the barrier and snapshots."""

import abc
import asyncio
import shutil
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from fidsync.config import SimulatorConfig
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.rpc.protocol import Request
from fidsync.rpc.router import Handlers
from fidsync.sim import messages
from fidsync.sim.barrier import ServerBarrier
from fidsync.sim.database import Database
from fidsync.sim.membership import MemberState
from fidsync.sim.messages import ClientEvictedError, ExecuteBatch, ServerStats
from fidsync.sim.operations import Query, Row
from fidsync.sim.peers import Peers
from fidsync.sim.tables import Table

# One per operation of a batch. None for a query, or for a modification that has not run.
Outcomes = list[int | None]
PeriodicTask = Callable[[], Awaitable[None]]

_MODIFICATIONS_PER_SLICE = 50
# The objects of deleted files are destroyed in the background.
_RETIREMENT_TIMEOUT_SECONDS = 3.0
_RETIREMENT_POLL_SECONDS = 0.05


class _LastBatch(Row, frozen=True):
    """Committed with the batch's changes, so that a resent batch repeats none of them."""

    sequence: int = 0
    outcomes: Outcomes = []
    is_evicted: bool = False


class Service(abc.ABC):
    def __init__(self, database: Database, source: SimulatorConfig, peers: Peers) -> None:
        self.peers = peers
        self.database = database
        self.barrier = ServerBarrier()
        self.stats = ServerStats()
        self.barrier_seconds = source.barrier_seconds
        self.base_config = None  # Set if this server has a part of the base.
        if (base := source.base) and (
            -base.storage_server_count <= peers.server_id < base.metadata_server_count
        ):
            self.base_config = base
        self._last_batches = database.add_table("batches", Table[int, _LastBatch](int, _LastBatch))
        # The generations of all past snapshots, as the first of each consecutive range by its last.
        self._generation_ranges = database.add_table("generations", Table[int, int](int, int))
        self._client_locks: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)

    def get_handlers(self) -> Handlers:
        return {
            ExecuteBatch: self._execute_batch,
            messages.Thaw: self._thaw,
            messages.RelayRequest: self._relay_request,
            messages.ListSnapshots: lambda _: list(self.database.snapshots),
            messages.DestroySnapshot: lambda request: self.database.destroy_snapshot(request.name),
            messages.CheckGeneration: lambda request: self.has_generation(request.generation),
            messages.DrainServer: lambda _: self.peers.report_state(MemberState.DRAINING),
            messages.CheckEmpty: lambda _: self._wait_until_empty(),
            messages.RetireServer: self._retire_server,
            messages.ProbeDisk: lambda _: self._probe_disk(),
            messages.GetStats: lambda _: self.get_stats(),
        }

    @abc.abstractmethod
    def list_periodic_tasks(self) -> list[PeriodicTask]: ...

    @abc.abstractmethod
    async def execute_modifications(self, batch: ExecuteBatch, outcomes: Outcomes) -> None:
        """Run the modifications of `batch` that have no outcome, durably."""

    @abc.abstractmethod
    async def execute_queries(self, queries: Sequence[Query]) -> list[object]:
        """Return results that reflect only durable state."""

    @abc.abstractmethod
    def complete_snapshot(self, request: messages.CreateSnapshot) -> None:
        """Called as part of the creation of a snapshot."""

    @abc.abstractmethod
    def count_files(self) -> int:
        """Count the files and unfinished operations that need this server."""

    def require_membership(self) -> None:
        if self.peers.is_retired:  # The caller then consults the membership, as if it were down.
            raise UnreachableError(f"{self.peers.node.name} is retired")

    def get_stats(self) -> ServerStats:
        self.stats.snapshot_names = list(self.database.snapshots)
        self.stats.frozen_seconds = self.barrier.frozen_seconds
        self.stats.barrier_count = self.barrier.barrier_count
        usage = shutil.disk_usage(self.database.directory)
        self.stats.free_fraction = usage.free / usage.total
        return self.stats

    async def apply_operations(
        self, batch: ExecuteBatch, outcomes: Outcomes, apply: Callable[[int, Any], int | None]
    ) -> None:
        """Call `apply` with each remaining modification and its index, and commit."""
        modifications = (
            (index, operation)
            for index, operation in enumerate(batch.operations)
            if outcomes[index] is None and not isinstance(operation, Query)
        )
        slicer = self.database.slicer
        async for page in slicer.iterate_pages(modifications, _MODIFICATIONS_PER_SLICE):
            await self.barrier.wait_for_thaw()
            for index, operation in page:
                try:
                    outcomes[index] = apply(index, operation) or 0
                except OSError as error:
                    outcomes[index] = -error.args[0]
            self.save_outcomes(batch, outcomes)
        await self.database.commit()

    def save_outcomes(self, batch: ExecuteBatch, outcomes: Outcomes) -> None:
        self._last_batches.put(batch.client_id, _LastBatch(batch.sequence, outcomes.copy()))

    async def evict_client(self, client_id: int) -> None:
        """Refuse all later batches of the client."""
        async with self._client_locks[client_id]:
            self._last_batches.put(client_id, _LastBatch(is_evicted=True))
        await self.database.commit()

    async def _execute_batch(self, batch: ExecuteBatch) -> list[object]:
        async with self._client_locks[batch.client_id]:
            self.require_membership()
            last_batch = self._last_batches.get(batch.client_id) or _LastBatch()
            if last_batch.is_evicted:
                raise ClientEvictedError(f"client {batch.client_id} was evicted: lease expired")
            if batch.sequence < last_batch.sequence:
                raise FidsyncError(f"batch {batch.sequence} arrived after {last_batch.sequence}")
            outcomes: Outcomes = [None] * len(batch.operations)
            if batch.sequence == last_batch.sequence:
                outcomes = last_batch.outcomes.copy()
            queries = [operation for operation in batch.operations if isinstance(operation, Query)]
            if len(queries) < len(outcomes):
                await self.execute_modifications(batch, outcomes)
        results = iter(await self.execute_queries(queries) if queries else [])
        return [next(results) if outcome is None else outcome for outcome in outcomes]

    async def _relay_request(self, relayed: messages.RelayRequest) -> messages.RelayReply:
        request: Request[Any] = relayed.request
        deadline_seconds = messages.CUT_DEADLINE_SECONDS + self.barrier_seconds
        server_ids = relayed.server_ids
        calls = (self.peers.try_call(key, request, deadline_seconds) for key in server_ids)
        reply = messages.RelayReply([], {})
        for server_id, outcome in zip(server_ids, await asyncio.gather(*calls), strict=True):
            if isinstance(outcome, UnreachableError):
                reply.failures[server_id] = str(outcome)
            else:
                reply.replies.append(outcome)
        return reply

    async def _probe_disk(self) -> None:
        self.database.increment_counter("probe_count")  # An empty commit does not use the disk.
        await self.database.commit()

    async def _retire_server(self, _request: messages.RetireServer) -> None:
        await self._wait_until_empty()
        await self.peers.report_state(MemberState.DRAINING)  # Shard 0 refuses the last server.
        await self._wait_until_empty()
        await self.peers.retire_server()

    async def _wait_until_empty(self) -> None:
        if self.base_config:
            name = self.peers.node.name
            raise FidsyncError(f"{name} has a part of the base, and cannot be retired")
        deadline = time.monotonic() + _RETIREMENT_TIMEOUT_SECONDS
        while count := self.count_files() or sum(c.locked() for c in self._client_locks.values()):
            if time.monotonic() > deadline:
                raise FidsyncError(
                    f"{self.peers.node.name} is not empty (files: {count:,}); run "
                    "`fidsync sim drain`, and replace its files by copies"
                )
            await asyncio.sleep(_RETIREMENT_POLL_SECONDS)

    def freeze_server(self, generation: int, timeout_seconds: float) -> None:
        self.barrier.freeze(generation, timeout_seconds)
        if self.barrier.blocks_changes:
            self.database.slicer.pause_slices()

    def create_snapshot(self, request: messages.CreateSnapshot) -> None:
        if not request.name or request.name in self.database.snapshots:
            raise FidsyncError(f"snapshot name {request.name!r} is empty or in use")
        with self.database.create_snapshot(request.name):
            self.complete_snapshot(request)
        ranges, generation = self._generation_ranges, request.generation
        ranges.put(generation, ranges.get(generation - 1, generation))
        ranges.put(generation - 1, None)

    def has_generation(self, generation: int) -> bool:
        """Return whether this disk has had a snapshot under the barrier `generation`."""
        ranges = self._generation_ranges.rows.items()
        return any(first <= generation <= last for last, first in reversed(ranges))

    async def _thaw(self, request: messages.Thaw) -> float | None:
        """Make the cut durable only after the thaw, so that clients do not wait for the disk."""
        frozen_seconds = self.barrier.thaw(request.generation)
        self.database.slicer.resume_slices()
        await self.database.commit()
        return frozen_seconds


def try_query(execute_query: Callable[[Query], object], query: Query) -> object:
    try:
        return execute_query(query)
    except OSError as error:
        return -error.args[0]
