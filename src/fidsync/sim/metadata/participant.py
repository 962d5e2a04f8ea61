"""A shard's part in the transactions that other shards coordinate."""

import errno
from collections import Counter
from contextlib import suppress

from fidsync.errors import FidsyncError
from fidsync.sim.database import Database
from fidsync.sim.messages import (
    Decisions,
    ExecuteSteps,
    Finish,
    ListTransactions,
    Prepare,
)
from fidsync.sim.metadata.namespace import Entry, Namespace
from fidsync.sim.operations import (
    Create,
    Link,
    NamespaceOperation,
    Remove,
    create_os_error,
)
from fidsync.sim.peers import Peers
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
    def __init__(self, database: Database, namespace: Namespace, peers: Peers) -> None:
        self.exclusive_locks: set[Entry] = set()
        self._lock_counts: Counter[Entry] = Counter()  # Exclusive and shared.
        self._database = database
        self._namespace = namespace
        self._peers = peers
        self._prepared = database.add_table("prepared", Table[int, Prepare](int, Prepare))
        self._old_ids: set[int] = set()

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

    async def execute_steps(self, request: ExecuteSteps) -> list[dict[int, int]]:
        results: list[dict[int, int]] = []
        for step in request.steps:
            if isinstance(step, Finish):
                self._finish_transaction(step)
            results.append(self._prepare_transaction(step) if isinstance(step, Prepare) else {})
        await self._database.commit()
        return results

    def apply_decisions(self, decisions: Decisions, namespace: Namespace) -> None:
        for transaction_id, committed_indexes in decisions.items():
            if transaction := self._prepared.get(transaction_id):
                for index in transaction.operations.keys() & committed_indexes:
                    namespace.apply_operation(transaction.operations[index], transaction.time_ns)

    async def abort_orphaned_transactions(self) -> None:
        """Abort the transactions, prepared before the last call, that no coordinator knows."""
        old_ids, self._old_ids = self._old_ids, set(self._prepared.rows)
        for transaction in filter(None, map(self._prepared.get, old_ids)):
            shard_index = transaction.coordinator_index
            with suppress(FidsyncError):
                is_retired = self._peers.membership.is_retired(shard_index)
                known_ids = (
                    () if is_retired else await self._peers.call(shard_index, ListTransactions())
                )
                if transaction.transaction_id not in known_ids:
                    self._finish_transaction(Finish(transaction.transaction_id, []))

    def _prepare_transaction(self, step: Prepare) -> dict[int, int]:
        errors = {}
        for index, operation in list(step.operations.items()):
            try:
                self.check_operation(operation)
                self._change_locks(operation, 1)
            except OSError as error:
                errors[index] = error.args[0]
                del step.operations[index]
        if step.operations:
            self._prepared.put(step.transaction_id, step)
        return errors

    def _finish_transaction(self, step: Finish) -> None:
        if transaction := self._prepared.get(step.transaction_id):
            self.apply_decisions({step.transaction_id: step.committed_indexes}, self._namespace)
            for operation in transaction.operations.values():
                self._change_locks(operation, -1)
            self._prepared.put(step.transaction_id, None)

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
