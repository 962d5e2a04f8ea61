"""Which hosts run a command, and which of them leads.

Keys of the mailbox, in which ID names one start of the command on one host:

    members/ID        Its `Member` record. Rewriting it renews the lease.
    candidates/ID     It leads, or is trying to.
    inboxes/ID/NAME   A message for it.

A member is removed only when none of its processes can write again, so that its tasks can be
repeated elsewhere. No two hosts' clocks are compared.
"""

import contextlib
import functools
import os
import secrets
import socket
import threading
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.processes import reduce_garbage_collection
from fidsync.recovery.hosts.mailbox import Mailbox
from fidsync.repository.liveness import AgeTracker, renew_periodically
from fidsync.repository.store.base import StoreError
from fidsync.watchdog import WORKER_DELAY_SECONDS, Watchdog, get_watchdog, read_clock

LEASE_SECONDS = 10.0

_MAX_LEASE_DOUBLINGS = 5
_RENEWAL_INTERVAL_SECONDS = 1.0
_CLOCK_RATE_MARGIN = 1.1


class Member(msgspec.Struct, frozen=True):
    command_digest: str
    host_name: str
    kernel_id: str
    lease_seconds: float
    renewal_count: int = 0
    leader_id: str | None = None  # It runs the tasks of no other member.
    worker_count: int = 0


class Membership:
    """One host's lease, and its view of the others."""

    def __init__(self, mailbox: Mailbox, command_digest: str) -> None:
        self.mailbox = mailbox
        self.member_id = secrets.token_hex(8)
        self._watchdog = get_watchdog()
        # On storage that stalls for longer than a lease, restarts must end at some time.
        doublings = min(self._watchdog.restart_count if self._watchdog else 0, _MAX_LEASE_DOUBLINGS)
        self.record = Member(
            command_digest, socket.gethostname(), _get_kernel_id(), LEASE_SECONDS * 2**doublings
        )
        self._lock = threading.Lock()
        self._ages = defaultdict[str, AgeTracker[Member]](AgeTracker)
        # Nothing connects to it. Its name is in use while this process or one of its workers lives.
        self._socket = _bind_socket(self.member_id)
        self.initialize_worker = functools.partial(_initialize_worker, self._watchdog, self._socket)

    @contextlib.contextmanager
    def hold_lease(self) -> Iterator[None]:
        """The caller stops its workers before it leaves this context."""
        with self._socket:
            self._renew_lease()
            try:
                with renew_periodically(_RENEWAL_INTERVAL_SECONDS, self._renew_lease):
                    yield
            finally:
                if self._watchdog:
                    self._watchdog.set_deadline(0)
                self._remove_member(self.member_id)

    def announce_leader(self, leader_id: str | None, worker_count: int = 0) -> None:
        self._renew_lease(leader_id=leader_id, worker_count=worker_count)

    def read_member(self, member_id: str) -> Member | None:
        """Return None if the member has left or is dead."""
        if (member := self._read_record(member_id)) is None:
            self._ages.pop(member_id, None)
            return None
        age = self._ages[member_id].measure_ages([member])[member]
        has_expired = age > _CLOCK_RATE_MARGIN * (member.lease_seconds + WORKER_DELAY_SECONDS)
        # This process may have been paused after the first read.
        if (has_expired and self._read_record(member_id) == member) or (
            member.kernel_id == self.record.kernel_id and not _has_processes(member_id)
        ):
            self._remove_member(member_id)
            return None
        return member

    def list_others(self, directory: str = "members") -> dict[str, Member]:
        """Return the other live members that have a key in `directory`."""
        member_ids = set(self.mailbox.list_names(directory))
        if directory == "members":  # A listing can miss a file that is being replaced.
            member_ids |= self._ages.keys()
        members = {id_: self.read_member(id_) for id_ in member_ids - {self.member_id}}
        return {id_: member for id_, member in members.items() if member}

    def try_to_lead(self) -> bool:
        """Of two members that try at once, at least one sees the other's key and withdraws."""
        self.mailbox.put(key := f"candidates/{self.member_id}", b"")
        if others := self.list_others("candidates"):
            self.mailbox.delete(key)
        return not others

    def send_message(self, member_id: str, name: str, data: bytes) -> None:
        self.mailbox.put(f"inboxes/{member_id}/{name}", data)

    def receive_messages(self) -> Iterator[tuple[str, bytes]]:
        for name in self.mailbox.list_names(inbox := f"inboxes/{self.member_id}"):
            if (data := self.mailbox.get(f"{inbox}/{name}")) is not None:
                self.mailbox.delete(f"{inbox}/{name}")
                yield name, data

    def _renew_lease(self, **changes: object) -> None:
        with self._lock:
            start_time = read_clock()
            # The clock of a suspended virtual machine can stop, so that its timer does not fire.
            if (
                self._watchdog
                and self.record.renewal_count
                and not self._read_record(self.member_id)
            ):
                self._watchdog.restart_after_removal()  # Others may have repeated its tasks.
                return
            count = self.record.renewal_count + 1
            self.record = replace(self.record, renewal_count=count, **changes)
            self.mailbox.put(f"members/{self.member_id}", encode_msgpack(self.record))
            if self._watchdog:
                self._watchdog.set_deadline(start_time + self.record.lease_seconds)

    def _read_record(self, member_id: str) -> Member | None:
        data = self.mailbox.get(key := f"members/{member_id}")
        if data == b"":  # Its host lost power before the data was written.
            return Member("", "", "", LEASE_SECONDS)
        return None if data is None else decode_msgpack(data, Member, key)

    def _remove_member(self, member_id: str) -> None:
        """Also deletes what remains of members that were removed before."""
        read_record = functools.cache(self._read_record)
        with contextlib.suppress(StoreError):  # A record that remains expires.
            self.mailbox.delete(f"members/{member_id}")
            for key in self.mailbox.scan_keys():
                owner_id = key.partition("/")[2][: len(member_id)]
                if owner_id and not read_record(owner_id):
                    self.mailbox.delete(key)


def _initialize_worker(watchdog: Watchdog | None, member_socket: socket.socket) -> None:
    member_socket.detach()  # It stays open until the worker ends.
    reduce_garbage_collection()
    if watchdog:
        watchdog.follow_parent()


def _get_kernel_id() -> str:
    """Processes with the same result share the names of abstract sockets."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{socket.gethostname()} {boot_id} {os.readlink('/proc/self/ns/net')}"


def _bind_socket(member_id: str) -> socket.socket:
    with socket.socket(socket.AF_UNIX) as member_socket:
        member_socket.bind(f"\0fidsync-member-{member_id}")
        return member_socket.dup()


def _has_processes(member_id: str) -> bool:
    """With this, a command that is repeated after a crash does not wait for its old lease."""
    with contextlib.suppress(OSError), _bind_socket(member_id):
        return False
    return True
