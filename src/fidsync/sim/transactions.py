"""Two-phase commit, with presumed abort, of the operations that involve several shards.

The shard that writes an operation's record coordinates it, in one transaction per client batch.
Participants check and lock their parts and log them. The coordinator then checks and applies its
own parts, which commits them; it needs no locks. Nothing waits for a lock: a conflict fails with
EAGAIN, and the client retries.

A barrier stops only new commits. A participant that has not yet heard of an earlier commit learns
of it with the request to create the snapshot, so that a barrier waits for no disk and no peer.
"""

import errno
import secrets
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from fidsync.errors import FidsyncError
from fidsync.rpc.client import Client
from fidsync.sim.connections import try_calls
from fidsync.sim.database import Database
from fidsync.sim.layout import get_shard_index
from fidsync.sim.messages import (
    Decisions,
    ExecuteBatch,
    FinishTransaction,
    ListTransactions,
    PrepareTransaction,
)
from fidsync.sim.namespace import Entry, Namespace
from fidsync.sim.operations import (
    Create,
    Link,
    NamespaceOperation,
    Remove,
    Rename,
    Row,
    create_os_error,
)
from fidsync.sim.service import Outcomes
from fidsync.sim.tables import Table


def _list_locks(operation: NamespaceOperation) -> tuple[list[Entry], list[Entry]]:
    """Return the exclusive and the shared locks.

    The name "." stands for the existence of a directory, and ".." for the links of an inode.
    Locking ".." of every ancestor of a moved directory's destination prevents cycles.
    """
    entry, fid = (operation.parent_fid, operation.name), operation.fid
    if isinstance(operation, Create):
        return [entry], [(entry[0], b".")]
    if isinstance(operation, Remove):
        return [entry, (fid, b"."), (fid, b"..")], []
    if isinstance(operation, Link):
        return [entry], [(entry[0], b"."), (fid, b"..")]
    new_entry, replaced_fid = (operation.new_parent_fid, operation.new_name), operation.replaced_fid
    return (
        [entry, new_entry, (fid, b".."), (replaced_fid, b"."), (replaced_fid, b"..")],
        [(new_entry[0], b"."), *[(ancestor, b"..") for ancestor in operation.ancestor_fids]],
    )


class Participant:
    def __init__(self, database: Database, namespace: Namespace, shards: list[Client]) -> None:
        self.exclusive_locks: set[Entry] = set()
        self._lock_counts: Counter[Entry] = Counter()  # Exclusive and shared.
        self._database = database
        self._namespace = namespace
        self._shards = shards
        self._prepared = database.add_table(
            "prepared", Table[int, PrepareTransaction](int, PrepareTransaction)
        )
        self._old_transactions: dict[int, PrepareTransaction] = {}

    def load_state(self) -> None:
        for transaction in self._prepared.rows.values():
            for operation in transaction.operations.values():
                self._change_locks(operation, 1)

    def check_operation(self, operation: NamespaceOperation) -> None:
        """Raise `OSError` unless the local parts of `operation` are valid and not locked."""
        if self._lock_counts:
            exclusive, shared = _list_locks(operation)
            is_free = self._lock_counts.keys().isdisjoint(exclusive)
            if not is_free or not self.exclusive_locks.isdisjoint(shared):
                raise create_os_error(errno.EAGAIN)
        self._namespace.check_operation(operation)

    def prepare_transaction(self, request: PrepareTransaction) -> dict[int, int]:
        errors = {}
        with self._database.open_transaction():
            for index, operation in list(request.operations.items()):
                try:
                    self.check_operation(operation)
                    self._change_locks(operation, 1)
                except OSError as error:
                    errors[index] = error.args[0]
                    del request.operations[index]
            if request.operations:
                self._prepared.put(request.transaction_id, request)
        return errors

    def finish_transaction(self, request: FinishTransaction) -> None:
        with self._database.open_transaction():
            if transaction := self._prepared.get(request.transaction_id):
                decisions = {request.transaction_id: request.committed_indexes}
                self.apply_decisions(decisions, self._namespace)
                for operation in transaction.operations.values():
                    self._change_locks(operation, -1)
                self._prepared.put(request.transaction_id, None)

    def apply_decisions(self, decisions: Decisions, namespace: Namespace) -> None:
        for transaction_id, committed_indexes in decisions.items():
            if transaction := self._prepared.get(transaction_id):
                for index in transaction.operations.keys() & committed_indexes:
                    namespace.apply_operation(transaction.operations[index], transaction.time_ns)

    def abort_orphaned_transactions(self) -> None:
        """Abort the transactions, prepared before the last call, that no coordinator knows."""
        old_transactions, self._old_transactions = (
            self._old_transactions,
            self._prepared.rows.copy(),
        )
        for transaction_id in old_transactions.keys() & self._old_transactions.keys():
            coordinator = self._shards[old_transactions[transaction_id].coordinator_index]
            (known_ids,) = try_calls([(coordinator, ListTransactions())])
            if not isinstance(known_ids, FidsyncError) and transaction_id not in known_ids:
                self.finish_transaction(FinishTransaction(transaction_id, []))

    def _change_locks(self, operation: NamespaceOperation, increment: int) -> None:
        exclusive, shared = _list_locks(operation)
        for key in exclusive + shared:
            if not self._namespace.is_local(key[0]):
                continue
            self._lock_counts[key] += increment
            if not self._lock_counts[key]:
                self._lock_counts.pop(key)
                self.exclusive_locks.discard(key)
            elif key in exclusive:
                self.exclusive_locks.add(key)


class _Decision(Row, frozen=True):
    """Kept until every participant has durably finished the transaction."""

    client_id: int
    participant_indexes: list[int]
    committed_indexes: list[int]


class Transaction(Row, frozen=True):
    transaction_id: int
    votes: dict[int, int]  # By batch index: 0 if all participants accepted, or else an errno.


class Coordinator:
    def __init__(self, database: Database, shard_index: int, shards: list[Client]) -> None:
        self._database = database
        self._shard_index = shard_index
        self._shards = shards
        self._decisions = database.add_table("decisions", Table[int, _Decision](int, _Decision))
        self._active_ids: set[int] = set()

    def list_decisions(self) -> Decisions:
        return {key: decision.committed_indexes for key, decision in self._decisions.copy_rows()}

    @contextmanager
    def open_transaction(self, batch: ExecuteBatch, outcomes: Outcomes) -> Iterator[Transaction]:
        """Prepare the operations without an outcome. The block commits some of them, durably."""
        transaction = Transaction(secrets.randbits(63), {})
        self._active_ids.add(transaction.transaction_id)
        try:
            self._prepare_operations(transaction, batch, outcomes)
            yield transaction
            # This includes the transaction of an earlier attempt at the same batch.
            rows = self._decisions.copy_rows()
            self._send_decisions(
                {key: row for key, row in rows if row.client_id == batch.client_id}
            )
        finally:
            self._active_ids.remove(transaction.transaction_id)

    def commit_operation(self, transaction: Transaction, index: int) -> None:
        """The caller applies the local parts under the same hold of the database lock."""
        decision = self._decisions.rows[transaction.transaction_id]
        decision = replace(decision, committed_indexes=[*decision.committed_indexes, index])
        self._decisions.put(transaction.transaction_id, decision)

    def resend_decisions(self) -> None:
        with self._database.lock:
            rows = self._decisions.rows
            decisions = {key: rows[key] for key in rows if key not in self._active_ids}
        if decisions:
            self._database.commit()
            self._send_decisions(decisions)

    def _prepare_operations(
        self, transaction: Transaction, batch: ExecuteBatch, outcomes: Outcomes
    ) -> None:
        operations = self._group_by_participant(batch, outcomes)
        if not operations:
            return
        transaction_id = transaction.transaction_id
        replies = try_calls(
            (
                self._shards[shard_index],
                PrepareTransaction(transaction_id, self._shard_index, batch.time_ns, parts),
            )
            for shard_index, parts in operations.items()
        )
        participant_indexes = []
        for (shard_index, parts), errors in zip(operations.items(), replies, strict=True):
            if isinstance(errors, FidsyncError):
                errors = dict.fromkeys(parts, errno.EAGAIN)
            if len(errors) < len(parts):
                participant_indexes.append(shard_index)
            for index in parts:
                transaction.votes[index] = transaction.votes.get(index) or errors.get(index, 0)
        if participant_indexes:
            with self._database.lock:
                decision = _Decision(batch.client_id, participant_indexes, [])
                self._decisions.put(transaction_id, decision)

    def list_transactions(self) -> set[int]:
        with self._database.lock:
            return self._active_ids.union(self._decisions.rows)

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

    def _send_decisions(self, decisions: dict[int, _Decision]) -> None:
        calls = [
            (self._shards[shard_index], FinishTransaction(key, decision.committed_indexes))
            for key, decision in decisions.items()
            for shard_index in decision.participant_indexes
        ]
        errors = {
            request.transaction_id: reply
            for (_, request), reply in zip(calls, try_calls(calls), strict=True)
            if isinstance(reply, FidsyncError)
        }
        for transaction_id in decisions.keys() - errors.keys():
            with self._database.lock:
                self._decisions.put(transaction_id, None)
        if errors:
            raise next(iter(errors.values()))
