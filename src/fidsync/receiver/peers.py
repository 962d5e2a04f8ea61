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
from typing import NamedTuple

import msgspec

from fidsync.config import Config, NodeConfig, parse_address
from fidsync.encoding import Buffer
from fidsync.errors import FidsyncError, UnreachableError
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
    leader_name: str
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


class _Peer(NamedTuple):
    host: str
    client: Client


class Peers:
    """Thread-safe. Receivers are known by name, because a reload changes their positions."""

    def __init__(self, config: Config, node: NodeConfig) -> None:
        self.own_name = node.name
        self.members: list[Member] = []  # As the leader has last listed them.
        self.host = parse_address(get_peer_address(node))[0]
        self._tls = config.backup_tls
        self._peers: dict[str, _Peer] = {}  # In the order of the configuration.
        self._retry_times: dict[str, float] = {}
        self._threads = ThreadPoolExecutor(64)
        self._transfer_slots = threading.Semaphore(_MAX_TRANSFER_COUNT)
        self._large_transfer_slots = threading.Semaphore(_MAX_LARGE_TRANSFER_COUNT)
        self.set_receivers(config.receivers)

    def set_receivers(self, nodes: Sequence[NodeConfig]) -> None:
        clients = {peer.client.address: peer.client for peer in self._peers.values()}
        peers = {}
        for node in nodes:
            host = parse_address(address := get_peer_address(node))[0]
            if node.name == self.own_name:
                address = node.listen_address or node.address
            client = clients.get(address) or Client(address, self._tls, _TIMEOUT_SECONDS)
            peers[node.name] = _Peer(host, client)
        if list(peers.items()) == list(self._peers.items()):
            return
        self._peers = peers
        self._select_owner_host = functools.lru_cache(1 << 15)(self._rank_owner_hosts)
        self.select_host = functools.lru_cache(1 << 15)(self._select_host)

    def list_names(self) -> list[str]:
        return list(self._peers)

    def call(self, name: str, request: Request[ReplyT], deadline_seconds: float | None) -> ReplyT:
        if not (peer := self._peers.get(name)):
            raise UnreachableError(f"{name} is not among the receivers")
        return peer.client.call(request, deadline_seconds)

    def find_leader(self) -> LeaderStatus | None:
        """Return the status of the first healthy receiver before this one, if there is one."""
        return self._find_healthy(itertools.takewhile(self.own_name.__ne__, self._peers), False)

    def find_healthy_peer(self, *, requires_source: bool = False) -> LeaderStatus | None:
        return self._find_healthy(filter(self.own_name.__ne__, self._peers), requires_source)

    def _find_healthy(self, names: Iterable[str], requires_source: bool) -> LeaderStatus | None:
        """Return the status of the first healthy one of `names`, with its name as the leader's."""
        for name in names:
            with contextlib.suppress(FidsyncError):
                status = self.call(name, GetLeaderStatus(), _TIMEOUT_SECONDS)
                if status.is_healthy and (status.has_source or not requires_source):
                    return msgspec.structs.replace(status, leader_name=name)
        return None

    def owns_any_range(self, range_indexes: range) -> bool:
        hosts = map(self._select_owner_host, range_indexes[:_MAX_TESTED_RANGE_COUNT])
        return self.host in hosts

    def _select_host(self, key: str) -> str:
        """Return the host that caches the object: that of its range's owner, if it has one."""
        if (range_index := parse_range_tag(key)) is None:
            hosts = {peer.host for peer in self._peers.values()}
            return max(hosts, key=lambda host: rank_owner(host, key))
        return self._select_owner_host(range_index)

    def _rank_owner_hosts(self, range_index: int) -> str:
        return max(self._peers.items(), key=lambda item: rank_owner(item[0], range_index))[1].host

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
        own_client = self._peers[self.own_name].client
        processes = [item for item in self._list_processes() if item[1] is not own_client]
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

    def _list_processes(self, host: str | None = None) -> list[tuple[str, Client]]:
        """Prefer the upload workers: commits and lookups must not wait for a shared GIL."""
        workers = {member.name: member.workers.get(Lane.UPLOAD, []) for member in self.members}
        processes = []
        for name, peer in self._peers.items():
            if host in (None, peer.host) and self._retry_times.get(name, 0) < time.monotonic():
                clients = list(map(peer.client.get_worker_client, workers.get(name, [])))
                processes += [(name, client) for client in clients or [peer.client]]
        return processes

    def _call_host(self, host: str, request: Request[ReplyT]) -> ReplyT | None:
        processes = self._list_processes(host)
        return self._call_process(random.choice(processes), request) if processes else None

    def _call_process(self, process: tuple[str, Client], request: Request[ReplyT]) -> ReplyT | None:
        name, client = process
        try:
            return client.call(request, _TIMEOUT_SECONDS)
        except FidsyncError as error:
            if not error.is_request_specific:
                self._retry_times[name] = time.monotonic() + _FAILURE_DELAY_SECONDS
        return None
