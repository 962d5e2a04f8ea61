"""Two-phase commit, with presumed abort, of the operations that involve several shards.

The shard that writes an operation's record coordinates it, in one transaction per client batch.
Participants check and lock their parts and log them. The coordinator then checks and applies its
own parts, which commits them; it needs no locks. Nothing waits for a lock: a conflict fails with
EAGAIN, and the client retries.

A barrier stops only new commits. A participant that has not yet heard of an earlier commit learns
of it with the request to create the snapshot, so that a barrier waits for no disk and no peer.
"""

import asyncio
import errno
import functools
import secrets
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from msgspec.structs import replace

from fidsync.errors import FidsyncError
from fidsync.sim.database import Database
from fidsync.sim.layout import get_shard_index
from fidsync.sim.messages import (
    Decisions,
    ExecuteBatch,
    ExecuteSteps,
    Finish,
    Prepare,
)
from fidsync.sim.operations import (
    NamespaceOperation,
    Rename,
    Row,
)
from fidsync.sim.peers import Peers
from fidsync.sim.service import Outcomes
from fidsync.sim.tables import Table

# While transactions overlap, the requests to a shard start at least this far apart.
_BUSY_REQUEST_INTERVAL_SECONDS = 0.012

_StepResult = dict[int, int] | FidsyncError


class _StepQueue:
    """Merges the steps that concurrent transactions send to one shard."""

    def __init__(self, peers: Peers, shard_index: int) -> None:
        self._peers = peers
        self._shard_index = shard_index
        self._steps: dict[asyncio.Future[_StepResult], Prepare | Finish] = {}
        self._task: asyncio.Task[None] | None = None

    def submit_step(self, step: Prepare | Finish) -> asyncio.Future[_StepResult]:
        future = asyncio.Future[_StepResult]()
        self._steps[future] = step
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._send_steps())
        return future

    async def _send_steps(self) -> None:
        loop = asyncio.get_running_loop()
        while self._steps:
            steps, self._steps = self._steps, {}
            next_time = loop.time() + _BUSY_REQUEST_INTERVAL_SECONDS
            results: list[_StepResult]
            try:
                results = [*await self._execute_steps(list(steps.values()))]
            except FidsyncError as error:
                results = [error] * len(steps)
            for future, result in zip(steps, results, strict=True):
                future.set_result(result)
            if len(steps) > 1 or self._steps:
                await asyncio.sleep(next_time - loop.time())

    async def _execute_steps(self, steps: list[Prepare | Finish]) -> list[dict[int, int]]:
        if not self._peers.membership.is_retired(self._shard_index):
            return await self._peers.call(self._shard_index, ExecuteSteps(steps))
        return [
            dict.fromkeys(step.operations, errno.ESTALE) if isinstance(step, Prepare) else {}
            for step in steps
        ]


class _Decision(Row, frozen=True):
    """Kept until every participant has durably finished the transaction."""

    client_id: int
    participant_indexes: list[int]
    committed_indexes: list[int]


class Transaction(Row, frozen=True):
    transaction_id: int
    votes: dict[int, int]  # By batch index: 0 if all participants accepted, or else an errno.


class Coordinator:
    def __init__(self, database: Database, peers: Peers) -> None:
        self._database = database
        self._shard_index = peers.server_id
        self._get_queue = functools.cache(functools.partial(_StepQueue, peers))
        self._decisions = database.add_table("decisions", Table[int, _Decision](int, _Decision))
        self._active_ids: set[int] = set()

    def list_decisions(self) -> Decisions:
        return {key: decision.committed_indexes for key, decision in self._decisions.copy_rows()}

    def list_transactions(self) -> set[int]:
        return self._active_ids.union(self._decisions.rows)

    @asynccontextmanager
    async def open_transaction(
        self, batch: ExecuteBatch, outcomes: Outcomes
    ) -> AsyncIterator[Transaction]:
        """Prepare the operations without an outcome. The block commits some of them, durably."""
        transaction = Transaction(secrets.randbits(63), {})
        self._active_ids.add(transaction.transaction_id)
        try:
            await self._prepare_operations(transaction, batch, outcomes)
            yield transaction
            # This includes the transaction of an earlier attempt at the same batch.
            rows = self._decisions.copy_rows()
            await self._send_decisions(
                {key: row for key, row in rows if row.client_id == batch.client_id}
            )
        finally:
            self._active_ids.remove(transaction.transaction_id)

    def commit_operation(self, transaction: Transaction, index: int) -> None:
        """The caller applies the local parts before its next `await`."""
        decision = self._decisions.rows[transaction.transaction_id]
        decision = replace(decision, committed_indexes=[*decision.committed_indexes, index])
        self._decisions.put(transaction.transaction_id, decision)

    async def resend_decisions(self) -> None:
        rows = self._decisions.rows
        if decisions := {key: rows[key] for key in rows.keys() - self._active_ids}:
            await self._database.commit()
            await self._send_decisions(decisions)

    async def _prepare_operations(
        self, transaction: Transaction, batch: ExecuteBatch, outcomes: Outcomes
    ) -> None:
        operations = self._group_by_participant(batch, outcomes)
        futures = [
            self._get_queue(shard_index).submit_step(
                Prepare(transaction.transaction_id, self._shard_index, batch.time_ns, parts)
            )
            for shard_index, parts in operations.items()
        ]
        participant_indexes = []
        for (shard_index, parts), future in zip(operations.items(), futures, strict=True):
            errors = await future
            if isinstance(errors, FidsyncError):
                errors = dict.fromkeys(parts, errno.EAGAIN)
            if len(errors) < len(parts):
                participant_indexes.append(shard_index)
            for index in parts:
                transaction.votes[index] = transaction.votes.get(index) or errors.get(index, 0)
        if participant_indexes:
            decision = _Decision(batch.client_id, participant_indexes, [])
            self._decisions.put(transaction.transaction_id, decision)

    def _group_by_participant(
        self, batch: ExecuteBatch, outcomes: Outcomes
    ) -> dict[int, dict[int, NamespaceOperation]]:
        operations: dict[int, dict[int, NamespaceOperation]] = defaultdict(dict)
        for index, operation in enumerate(batch.operations):
            if outcomes[index] is not None or not isinstance(operation, NamespaceOperation):
                continue
            fids: tuple[int, ...] = (operation.parent_fid, operation.fid)
            if isinstance(operation, Rename):  # The coordinator has the replaced inode.
                fids += (operation.new_parent_fid, *operation.ancestor_fids[:-1])
            for fid in fids:
                if (shard_index := get_shard_index(fid)) != self._shard_index:
                    operations[shard_index][index] = operation
        return operations

    async def _send_decisions(self, decisions: dict[int, _Decision]) -> None:
        futures = [
            (key, self._get_queue(shard_index).submit_step(Finish(key, decision.committed_indexes)))
            for key, decision in decisions.items()
            for shard_index in decision.participant_indexes
        ]
        errors = {}
        for transaction_id, future in futures:
            if isinstance(result := await future, FidsyncError):
                errors[transaction_id] = result
        for transaction_id in decisions.keys() - errors.keys():
            self._decisions.put(transaction_id, None)
        if errors:
            raise next(iter(errors.values()))
