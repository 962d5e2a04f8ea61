"""One command on many hosts: one leads, the others run its tasks, and any of them can take over."""

import dataclasses
import random
import time
from collections.abc import Callable, Collection
from concurrent.futures import BrokenExecutor, Future, ThreadPoolExecutor
from typing import Generic, TypeVar

import msgspec

from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.recovery.hosts.leader import SharedPool
from fidsync.recovery.hosts.mailbox import Mailbox
from fidsync.recovery.hosts.membership import Member, Membership
from fidsync.recovery.hosts.messages import (
    RUN_ON_LEADER,
    TaskFunction,
    compute_poll_interval,
    decode_message,
    encode_message,
    get_task_types,
)
from fidsync.recovery.progress import ReportWarning
from fidsync.recovery.workers import TASKS_PER_WORKER, WorkerPool
from fidsync.repository.store.base import compute_checksum
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.rpc.versions import PROTOCOL_VERSIONS
from fidsync.source_errors import SnapshotMissingError
from fidsync.watchdog import request_restart

OutcomeT = TypeVar("OutcomeT")

_OUTCOME_NAME = "outcome"
_RETRY_INTERVAL_SECONDS = 0.02


class OtherCommandError(FidsyncError):
    """A command with other arguments uses the mailbox."""


class _Outcome(msgspec.Struct):
    value: bytes
    member_ids: list[str]  # The leader, and all that it tells.


def digest_command(*arguments: object) -> str:
    """Hosts share their work only if this is equal."""
    return compute_checksum(ascii([PROTOCOL_VERSIONS[-1], *arguments]).encode())


@dataclasses.dataclass(frozen=True, kw_only=True)
class SharedCommand(Generic[OutcomeT]):
    mailbox: Mailbox
    digest: str
    # Does the whole work. After the loss of a leader, it must continue from the durable state.
    lead: Callable[[WorkerPool], OutcomeT]
    outcome_type: type[OutcomeT]
    task_functions: Collection[TaskFunction]
    conflict_message: str
    warn: ReportWarning
    # Makes this host's writes durable, which the leader's checkpoint cannot do.
    sync_writes: Callable[[], None] = lambda: None

    def run_on_host(self, worker_count: int | None) -> OutcomeT:
        """Return the result of `lead`, on whichever host it ran, once no host has a task."""
        membership = Membership(self.mailbox, self.digest)
        pool = WorkerPool(worker_count, membership.initialize_worker)
        try:
            with membership.hold_lease(), pool:
                outcome = _Host(self, membership, pool).wait_for_outcome()
        except FidsyncError as error:
            if isinstance(error.__cause__, BrokenExecutor):  # A worker alone can miss its deadline.
                request_restart()
            raise
        # The caller may remove the mailbox, which the others are still reading.
        while any(list(map(membership.read_member, outcome.member_ids))):
            time.sleep(_RETRY_INTERVAL_SECONDS)
        return decode_message(outcome.value, self.outcome_type)


class _Host(Generic[OutcomeT]):
    def __init__(
        self, command: SharedCommand[OutcomeT], membership: Membership, pool: WorkerPool
    ) -> None:
        self._command = command
        self._membership = membership
        self._pool = pool
        self._functions = {function.__name__: function for function in command.task_functions}
        self._outcome: _Outcome | None = None

    def wait_for_outcome(self) -> _Outcome:
        first_records: dict[str, Member] = {}
        while True:
            candidates = self._membership.list_others("candidates")
            is_leader = not candidates and self._membership.try_to_lead()
            self._receive_tasks()  # A leader sends the outcome before it leaves.
            if self._outcome:
                return self._outcome
            if is_leader:
                return self._lead_members()
            for member_id, member in candidates.items():
                if member.leader_id != member_id:
                    continue
                if member.command_digest == self._command.digest:
                    self._follow_leader(member_id)
                elif first_records.setdefault(member_id, member) != member:  # So it is alive.
                    message = f"{self._command.conflict_message} on host {member.host_name}"
                    raise OtherCommandError(f"{message}, with other arguments")
            time.sleep(random.uniform(0, 2 * _RETRY_INTERVAL_SECONDS) * max(len(candidates), 1))

    def _lead_members(self) -> _Outcome:
        membership, own_id = self._membership, self._membership.member_id
        membership.announce_leader(own_id)
        while {m.leader_id for m in membership.list_others().values()} - {None, own_id}:
            time.sleep(_RETRY_INTERVAL_SECONDS)  # They may be running tasks of the last leader.
        with SharedPool(membership, self._pool, self._command.warn) as pool:
            value = self._command.lead(pool)
        members = membership.list_others().items()
        member_ids = [id_ for id_, m in members if m.command_digest == self._command.digest]
        outcome = _Outcome(encode_message(value), [own_id, *member_ids])
        for member_id in member_ids:
            membership.send_message(member_id, _OUTCOME_NAME, encode_message(outcome))
        return outcome

    def _follow_leader(self, leader_id: str) -> None:
        """A task's error ends this host's command. The cause may be local, so the others go on."""
        membership, worker_count = self._membership, self._pool.local_worker_count
        membership.announce_leader(leader_id, worker_count)
        for _ in range(worker_count):  # The workers load their modules while the leader plans.
            self._pool.submit_task(len, self._command.task_functions)
        running: set[Future[None]] = set()
        message_time = time.monotonic()
        with ThreadPoolExecutor(TASKS_PER_WORKER * worker_count) as threads:
            while not self._outcome and membership.read_member(leader_id):
                for name, data in self._receive_tasks():
                    if name.startswith(leader_id):
                        running.add(threads.submit(self._run_task, leader_id, name, data))
                if running:
                    message_time = time.monotonic()
                for future in list(filter(Future.done, running)):
                    running.remove(future)
                    future.result()
                time.sleep(compute_poll_interval(time.monotonic() - message_time))
        membership.announce_leader(None)

    def _receive_tasks(self) -> list[tuple[str, bytes]]:
        messages = dict(self._membership.receive_messages())
        if data := messages.pop(_OUTCOME_NAME, None):
            self._outcome = decode_message(data, _Outcome)
        return list(messages.items())

    def _run_task(self, leader_id: str, name: str, data: bytes) -> None:
        if (function := self._functions.get(name.rpartition(".")[2])) is None:
            raise CorruptDataError(f"message {name} names no task of this command")
        task: object = decode_message(data, get_task_types(function).task)
        try:
            reply = encode_message(self._pool.submit_task(function, task).result())
        except (*LOSS_ERRORS, SnapshotMissingError):
            reply = RUN_ON_LEADER
        self._command.sync_writes()
        self._membership.send_message(leader_id, name, reply)
