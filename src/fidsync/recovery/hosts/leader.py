"""The leader's pool, which has the workers of all hosts."""

import itertools
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future
from typing import Self, cast

from fidsync.recovery.hosts.membership import Member, Membership
from fidsync.recovery.hosts.messages import (
    RUN_ON_LEADER,
    compute_poll_interval,
    decode_message,
    encode_message,
    get_task_types,
)
from fidsync.recovery.progress import ReportWarning
from fidsync.recovery.workers import ResultT, TaskT, WorkerPool
from fidsync.repository.store.base import StoreError

_MEMBER_CHECK_INTERVAL_SECONDS = 0.2


class SharedPool(WorkerPool):
    """Repeats the tasks of a follower once it has left or is dead."""

    is_shared = True

    def __init__(self, membership: Membership, local_pool: WorkerPool, warn: ReportWarning) -> None:
        super().__init__(local_pool.local_worker_count)
        self._membership = membership
        self._local_pool = local_pool
        self._warn = warn
        self._followers: dict[str, Member] = {}
        self._task_counts = Counter[str]()  # By member ID.
        self._task_numbers = itertools.count()
        # By message name: the follower, and its reply or None if it is gone.
        self._replies: dict[str, tuple[str, Future[bytes | None]]] = {}
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._poll_mailbox, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    def count_workers(self) -> int:
        return sum(self._get_worker_counts().values())

    def submit_task(self, function: Callable[[TaskT], ResultT], task: TaskT) -> Future[ResultT]:
        return self._local_pool.submit_task(function, task)

    def _get_worker_counts(self) -> dict[str, int]:
        """The leader comes last, because it also plans."""
        counts = {id_: member.worker_count for id_, member in self._followers.items()}
        return counts | {self._membership.member_id: self.local_worker_count}

    def _execute_task(self, function: Callable[[TaskT], ResultT], task: TaskT) -> ResultT:
        own_id, reply = self._membership.member_id, Future[bytes | None]()
        with self._condition:
            name = f"{own_id}.{next(self._task_numbers):012}.{function.__name__}"
            counts = self._get_worker_counts()
            member_id = min(counts, key=lambda id_: self._task_counts[id_] / counts[id_])
            self._task_counts[member_id] += 1
            if member_id != own_id:
                self._replies[name] = member_id, reply
        try:
            if member_id != own_id:
                self._membership.send_message(member_id, name, encode_message(task))
            if member_id == own_id or (data := reply.result()) == RUN_ON_LEADER:
                return super()._execute_task(function, task)
        finally:
            with self._condition:
                self._task_counts[member_id] -= 1
        if data is None:
            return self._execute_task(function, task)
        return cast(ResultT, decode_message(data, get_task_types(function).result))

    def _poll_mailbox(self) -> None:
        check_time, message_time = 0.0, time.monotonic()
        while not self._stop.is_set():
            try:
                for name, data in self._membership.receive_messages():
                    message_time = time.monotonic()
                    with self._condition:
                        if entry := self._replies.pop(name, None):
                            entry[1].set_result(data)
                if time.monotonic() - check_time >= _MEMBER_CHECK_INTERVAL_SECONDS:
                    self._update_followers()
                    check_time = time.monotonic()
            except StoreError as error:  # If it lasts, the lease ends too.
                self._warn(str(error))
            idle_seconds = time.monotonic() - message_time
            self._stop.wait(compute_poll_interval(0 if self._replies else idle_seconds))

    def _update_followers(self) -> None:
        members, own_id = self._membership.list_others(), self._membership.member_id
        with self._condition:
            for member_id in self._followers.keys() - members.keys():
                host_name = self._followers[member_id].host_name
                self._warn(f"host {host_name} has stopped; the other hosts continue its work")
            self._followers = {id_: m for id_, m in members.items() if m.leader_id == own_id}
            for name, (member_id, reply) in list(self._replies.items()):
                if member_id not in members:
                    del self._replies[name]
                    reply.set_result(None)
