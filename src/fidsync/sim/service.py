"""What metadata and storage servers share: client batches, the barrier and snapshots."""

import abc
import threading
from collections.abc import Callable, Sequence
from typing import Any

from fidsync.errors import FidsyncError
from fidsync.rpc.server import Handlers
from fidsync.sim import messages
from fidsync.sim.barrier import ServerBarrier
from fidsync.sim.database import Database
from fidsync.sim.messages import ClientEvictedError, ExecuteBatch, FrozenState, ServerStats
from fidsync.sim.operations import Query, Row
from fidsync.sim.tables import Table

# One per operation of a batch. None for a query, or for a modification that has not run.
Outcomes = list[int | None]


class _LastBatch(Row, frozen=True):
    """Committed with the batch's changes, so that a resent batch repeats none of them."""

    sequence: int = 0
    outcomes: Outcomes = []  # noqa: RUF012 (msgspec copies the default)
    is_evicted: bool = False


class Service(abc.ABC):
    def __init__(self, database: Database) -> None:
        self.database = database
        self.barrier = ServerBarrier(database.lock)
        self.stats = ServerStats()
        self._last_batches = database.add_table("batches", Table[int, _LastBatch](int, _LastBatch))
        self._client_locks: dict[int, threading.Lock] = {}

    def get_handlers(self) -> Handlers:
        return {
            ExecuteBatch: self._execute_batch,
            messages.Freeze: self._freeze,
            messages.Thaw: self._thaw,
            messages.CreateSnapshot: self._create_snapshot,
            messages.ListSnapshots: lambda _: list(self.database.snapshots),
            messages.DestroySnapshot: lambda request: self.database.destroy_snapshot(request.name),
            messages.GetStats: lambda _: self.get_stats(),
        }

    @abc.abstractmethod
    def list_periodic_tasks(self) -> list[Callable[[], None]]: ...

    @abc.abstractmethod
    def execute_modifications(self, batch: ExecuteBatch, outcomes: Outcomes) -> None:
        """Run the modifications of `batch` that have no outcome, durably."""

    @abc.abstractmethod
    def execute_queries(self, queries: Sequence[Query]) -> list[object]:
        """Return results that reflect only durable state."""

    @abc.abstractmethod
    def get_frozen_state(self) -> FrozenState: ...

    @abc.abstractmethod
    def complete_snapshot(self, request: messages.CreateSnapshot) -> None:
        """Called under the database lock, as part of the creation of a snapshot."""

    def get_stats(self) -> ServerStats:
        self.barrier.is_frozen()  # Accounts for a barrier that has expired.
        self.stats.snapshot_names = list(self.database.snapshots)
        self.stats.frozen_seconds = self.barrier.frozen_seconds
        self.stats.barrier_count = self.barrier.barrier_count
        return self.stats

    def apply_operations(
        self, batch: ExecuteBatch, outcomes: Outcomes, apply: Callable[[int, Any], int | None]
    ) -> None:
        """Call `apply` with the index of each remaining modification, and the modification.

        The caller holds the database lock. A barrier interrupts the batch between operations.
        """
        barrier = self.barrier
        previous_outcomes = outcomes.copy()
        for index, operation in enumerate(batch.operations):
            if outcomes[index] is not None or isinstance(operation, Query):
                continue
            if barrier.generation:
                self.save_outcomes(batch, outcomes)
                barrier.wait_for_thaw()
            try:
                outcomes[index] = apply(index, operation) or 0
            except OSError as error:
                outcomes[index] = -error.args[0]
        if outcomes != previous_outcomes:
            self.save_outcomes(batch, outcomes)

    def save_outcomes(self, batch: ExecuteBatch, outcomes: Outcomes) -> None:
        self._last_batches.put(batch.client_id, _LastBatch(batch.sequence, outcomes.copy()))

    def evict_client(self, client_id: int) -> None:
        """Refuse all later batches of the client."""
        with self._get_client_lock(client_id), self.database.open_transaction():
            self._last_batches.put(client_id, _LastBatch(is_evicted=True))

    def _get_client_lock(self, client_id: int) -> threading.Lock:
        return self._client_locks.setdefault(client_id, threading.Lock())

    def _execute_batch(self, batch: ExecuteBatch) -> list[object]:
        with self._get_client_lock(batch.client_id):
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
                self.execute_modifications(batch, outcomes)
        results = iter(self.execute_queries(queries) if queries else [])
        return [next(results) if outcome is None else outcome for outcome in outcomes]

    def _freeze(self, request: messages.Freeze) -> FrozenState:
        self.barrier.freeze(request.generation, request.timeout_seconds)
        with self.database.lock:
            return self.get_frozen_state()

    def _create_snapshot(self, request: messages.CreateSnapshot) -> None:
        with self.database.lock:
            if not request.name or request.name in self.database.snapshots:
                raise FidsyncError(f"snapshot name {request.name!r} is empty or in use")
            with self.database.create_snapshot(request.name):
                self.complete_snapshot(request)

    def _thaw(self, request: messages.Thaw) -> bool:
        """Make the cut durable only after the thaw, so that clients do not wait for the disk."""
        has_held = self.barrier.thaw(request.generation)
        self.database.commit()
        return has_held


def try_query(execute_query: Callable[[Query], object], query: Query) -> object:
    try:
        return execute_query(query)
    except OSError as error:
        return -error.args[0]
