"""The other receivers: which one leads, and which host caches a run.

Both choices serve efficiency only. They need no agreement, and no request to the store.
"""

import contextlib
import functools
import ipaddress
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec

from fidsync.config import Config, NodeConfig, parse_address
from fidsync.encoding import Buffer
from fidsync.errors import FidsyncError
from fidsync.repository.format.fid_ranges import parse_range_tag
from fidsync.repository.maintenance.compaction import Claim, CompactionResult, MergeRequest
from fidsync.repository.store.base import ObjectRange
from fidsync.rpc.client import Client
from fidsync.rpc.membership import Heartbeat, Lane, Member, rank_owner
from fidsync.rpc.protocol import BackupSiteRequest, ReplyT, Request
from fidsync.telemetry import Total

_TIMEOUT_SECONDS = 1.5  # Within one site.
_FAILURE_DELAY_SECONDS = 10.0  # For which a failed receiver gets no cache reads.
_MIN_CHECKED_KEY_COUNT = 64
_MAX_CHECKED_KEY_COUNT = 512  # By one peer: one round of requests, and about 0.5 s of its CPU.
_MAX_TESTED_RANGE_COUNT = 1024  # Each host owns some of so many.
# These bound memory. The preferred host reads further objects from the store.
_MAX_TRANSFER_COUNT, _MAX_LARGE_TRANSFER_COUNT = 16, 2
_MIN_LARGE_OBJECT_BYTES = 8 << 20


class LeaderStatus(msgspec.Struct, frozen=True):
    leader_index: int
    is_healthy: bool
    sequence: int
    clock_ns: int
    has_source: bool = False  # Whether a source has opened a plan in this receiver's repository.


class GetLeaderStatus(BackupSiteRequest[LeaderStatus]):
    maintenance_totals: list[Total] | None = None  # From the receiver's own child process.


class SendHeartbeat(BackupSiteRequest[list[Member]]):
    heartbeat: Heartbeat


class ClaimMerge(BackupSiteRequest[Claim | None]):
    request: MergeRequest


class CommitCompaction(BackupSiteRequest[None]):
    result: CompactionResult


class ListLiveObjects(BackupSiteRequest[set[str]]):
    pass


class ReadCachedRanges(BackupSiteRequest[list[bytes]]):
    ranges: list[ObjectRange]


class AddCachedObject(BackupSiteRequest[None]):
    key: str
    data: memoryview


class DiscardCachedObject(BackupSiteRequest[None]):
    key: str


class CheckObjects(BackupSiteRequest[bool]):
    """The reply is whether the storage itself has all of them."""

    keys: list[str]


def get_peer_address(node: NodeConfig) -> str:
    """Prefer `listen_address`, because `address` can be that of a proxy for the primary site."""
    if node.listen_address:
        with contextlib.suppress(ValueError):
            host = ipaddress.ip_address(parse_address(node.listen_address)[0])
            is_same_host = str(host) == parse_address(node.address)[0]
            if host.is_unspecified or (host.is_loopback and not is_same_host):
                return node.address
    return node.listen_address or node.address


class Peers:
    """Thread-safe."""

    def __init__(self, config: Config, node: NodeConfig) -> None:
        self.own_index = config.receivers.index(node)
        addresses = list(map(get_peer_address, config.receivers))
        self._hosts = [parse_address(address)[0] for address in addresses]
        self._names = [item.name for item in config.receivers]
        self.members: list[Member] = []  # As the leader has last listed them.
        self.host = self._hosts[self.own_index]
        addresses[self.own_index] = node.listen_address or node.address
        self._clients = [Client(item, config.backup_tls, _TIMEOUT_SECONDS) for item in addresses]
        self._retry_times = [0.0] * len(addresses)
        self._threads = ThreadPoolExecutor(64)
        self._transfer_slots = threading.Semaphore(_MAX_TRANSFER_COUNT)
        self._large_transfer_slots = threading.Semaphore(_MAX_LARGE_TRANSFER_COUNT)
        self.select_host = functools.lru_cache(1 << 15)(self._select_host)
        self._select_owner_host = functools.lru_cache(1 << 15)(self._rank_owner_hosts)

    def call(self, index: int, request: Request[ReplyT], deadline_seconds: float | None) -> ReplyT:
        return self._clients[index].call(request, deadline_seconds)

    def find_leader(self) -> LeaderStatus | None:
        """Return the status of the first healthy receiver before this one, if there is one."""
        return self.find_healthy_receiver(range(self.own_index))

    def find_healthy_receiver(
        self, indexes: Iterable[int], *, requires_source: bool = False
    ) -> LeaderStatus | None:
        """Return the status of the first healthy one of `indexes`, with its index as the leader."""
        for index in indexes:
            with contextlib.suppress(FidsyncError):
                status = self.call(index, GetLeaderStatus(), _TIMEOUT_SECONDS)
                if status.is_healthy and (status.has_source or not requires_source):
                    return msgspec.structs.replace(status, leader_index=index)
        return None

    def owns_any_range(self, range_indexes: range) -> bool:
        hosts = map(self._select_owner_host, range_indexes[:_MAX_TESTED_RANGE_COUNT])
        return self.host in hosts

    def _select_host(self, key: str) -> str:
        """Return the host that caches the object: that of its range's owner, if it has one."""
        if (range_index := parse_range_tag(key)) is None:
            return max(set(self._hosts), key=lambda host: rank_owner(host, key))
        return self._select_owner_host(range_index)

    def _rank_owner_hosts(self, range_index: int) -> str:
        owner_name = max(self._names, key=lambda name: rank_owner(name, range_index))
        return self._hosts[self._names.index(owner_name)]

    def read_ranges(self, ranges: Sequence[ObjectRange]) -> dict[ObjectRange, bytes]:
        ranges_by_host: dict[str, list[ObjectRange]] = {}
        for key, items in itertools.groupby(ranges, lambda item: item[0]):
            ranges_by_host.setdefault(self.select_host(key), []).extend(items)
        ranges_by_host.pop(self.host, None)
        requests = map(ReadCachedRanges, ranges_by_host.values())
        replies = self._threads.map(self._call_host, ranges_by_host, requests)
        return {
            item: data
            for items, reply in zip(ranges_by_host.values(), replies, strict=True)
            for item, data in zip(items, reply or [], strict=False)
        }

    def send_object(self, key: str, data: Buffer) -> bool:
        if (host := self.select_host(key)) == self.host:
            return False
        is_large = len(data) >= _MIN_LARGE_OBJECT_BYTES
        slots = self._large_transfer_slots if is_large else self._transfer_slots
        if slots.acquire(blocking=False):
            request = AddCachedObject(key, memoryview(data))
            try:
                transfer = self._threads.submit(self._call_host, host, request)
                transfer.add_done_callback(lambda _: slots.release())
            except RuntimeError:  # The task limit. The preferred host reads from the store instead.
                slots.release()
        return True

    def discard_object(self, key: str) -> None:
        if (host := self.select_host(key)) != self.host:
            self._call_host(host, DiscardCachedObject(key))

    def check_objects(
        self, keys: Sequence[str], check_locally: Callable[[Sequence[str]], dict[str, FidsyncError]]
    ) -> dict[str, FidsyncError]:
        """Share many `keys` with other processes. Check again what one does not confirm."""
        processes = self._list_processes(range(len(self._clients)))
        processes = [item for item in processes if item[1] is not self._clients[self.own_index]]
        share_count = min(len(keys) // _MIN_CHECKED_KEY_COUNT, len(processes) + 1)
        if share_count < 2:
            return check_locally(keys)
        processes = random.sample(processes, share_count - 1)
        count = min(len(keys) // share_count, _MAX_CHECKED_KEY_COUNT)
        requests = [CheckObjects(list(keys[i * count :][:count])) for i in range(len(processes))]
        replies = self._threads.map(self._call_process, processes, requests)
        errors = check_locally(keys[len(processes) * count :])
        failed = [request for request, reply in zip(requests, replies, strict=True) if not reply]
        return errors | check_locally([key for request in failed for key in request.keys])

    def _list_processes(self, indexes: Iterable[int]) -> list[tuple[int, Client]]:
        """Prefer the upload workers: commits and lookups must not wait for a shared GIL."""
        workers = {member.name: member.workers.get(Lane.UPLOAD, []) for member in self.members}
        processes = []
        for index in indexes:
            if self._retry_times[index] < time.monotonic():
                main = self._clients[index]
                clients = list(map(main.get_worker_client, workers.get(self._names[index], [])))
                processes += [(index, client) for client in clients or [main]]
        return processes

    def _call_host(self, host: str, request: Request[ReplyT]) -> ReplyT | None:
        processes = self._list_processes(i for i, item in enumerate(self._hosts) if item == host)
        return self._call_process(random.choice(processes), request) if processes else None

    def _call_process(self, process: tuple[int, Client], request: Request[ReplyT]) -> ReplyT | None:
        index, client = process
        try:
            return client.call(request, _TIMEOUT_SECONDS)
        except FidsyncError as error:
            if not error.is_request_specific:
                self._retry_times[index] = time.monotonic() + _FAILURE_DELAY_SECONDS
        return None
