"""Calls to the servers of a simulated file system, some of whose storage servers may be down."""

import functools
import itertools
import math
import threading
import time
from collections import deque
from collections.abc import Collection, Iterable, Mapping
from typing import Any, cast

import msgspec
from pyroaring import BitMap64

from fidsync.background import start_thread
from fidsync.config import Config
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import ReplyT, Request, get_reply_type
from fidsync.sim import messages
from fidsync.sim.connections import Connections, get_simulator_config, require_replies, try_calls
from fidsync.sim.membership import (
    ROOT_SERVER_ID,
    Membership,
    describe_moved_server,
    is_storage,
    map_server_ids,
)
from fidsync.sim.messages import Thaw
from fidsync.source.simulator.cursor import Cursor, decode_cursor
from fidsync.source_errors import UnknownServerError

# A cut waits this long for a storage server, so that a restart does not cause a partial point.
RESTART_TIMEOUT_SECONDS = 3.0

_CACHED_SNAPSHOT_COUNT = 8
_PROBE_INTERVAL_SECONDS = 0.1  # Of each thread.
_MAX_PROBE_THREAD_COUNT = 8
_MAX_DIRECT_SERVER_COUNT = 8  # Of one role.
# After a failure a server is called directly, because only its relay may be cut off from it.
_DIRECT_CALL_SECONDS = 600.0


class Servers(Connections):
    """A storage server that fails a call is down until it answers a background probe."""

    def __init__(self, config: Config) -> None:
        super().__init__(config)
        source = get_simulator_config(config)
        self._deadline_seconds = messages.CUT_DEADLINE_SECONDS + source.barrier_seconds
        # A relay calls with the primary site's certificate, so it refuses that of the backup site.
        self._may_use_relays = config.primary_tls != config.backup_tls
        self._nodes = map_server_ids(source)
        self.names = {key: node.name for key, node in self._nodes.items()}
        self._server_ids = {client: key for key, client in self.clients.items()}
        self.storage_names = {
            client: self.names[key] for key, client in self.clients.items() if is_storage(key)
        }
        self.read_snapshot_membership = functools.lru_cache(_CACHED_SNAPSHOT_COUNT)(
            self._read_membership
        )
        self._failure_times: dict[Client, float] = {}
        self._down_servers: set[Client] = set()
        self._probe_queue: deque[Client] = deque()  # The down servers that no thread is probing.
        self._probe_thread_count = 0
        self._condition = threading.Condition()
        self._closed = threading.Event()

    def close(self) -> None:
        self._closed.set()
        super().close()

    def check_membership(self) -> Membership:
        """Return the current membership, if it has exactly the configured servers."""
        membership = self._read_membership(None)
        # A sender must know retired shards too, because their records are missing from its window.
        unknown_ids = membership.members.keys() - self.names.keys()
        for server_id in sorted(unknown_ids | (self.clients.keys() ^ membership.list_server_ids())):
            if server_id not in membership.members:
                raise UnknownServerError(f"{self.names[server_id]} has not joined the file system")
            change = "retired" if server_id in self.clients else "added"
            raise UnknownServerError(
                f"source server {membership.members[server_id].name} was {change}; "
                "update [source] in the configuration, and run `fidsync reload`"
            )
        return membership

    def decode_cursor(self, data: bytes, snapshot_name: str) -> Cursor:
        """Return the cursor, in which a server that has joined since has had no cut."""
        cursor = decode_cursor(data)
        for server_id, member in self.read_snapshot_membership(snapshot_name).members.items():
            if member.join_generation > cursor.generation:
                cursor.omitted_generations[self.names.get(server_id, member.name)] = 0
        return cursor

    def list_down_names(self) -> list[str]:
        with self._condition:
            return sorted(self.storage_names[server] for server in self._down_servers)

    def probe_disks(self, names: Collection[str]) -> None:
        """Mark those of these storage servers as down that could not take part in a cut."""
        names = set(names).difference(self.list_down_names())
        servers = [server for server, name in self.storage_names.items() if name in names]
        self._try_calls([(s, messages.ProbeDisk()) for s in servers], self._deadline_seconds)

    def wait_for_restarts(self) -> None:
        """Wait until every storage server is up, or has been down for the restart timeout."""
        with self._condition:
            while self._down_servers:
                failure_time = max(self._failure_times[server] for server in self._down_servers)
                timeout = failure_time + RESTART_TIMEOUT_SECONDS - time.monotonic()
                if not self._condition.wait(timeout):
                    return

    def execute_calls(self, calls: Iterable[tuple[Client, Request[ReplyT]]]) -> list[ReplyT]:
        outcomes = self._try_calls(list(calls))
        return require_replies(outcomes)

    def call_available_servers(self, request: Request[ReplyT]) -> list[ReplyT]:
        """Send the idempotent `request` to all servers but the storage servers that are down."""
        omitted_names = set(self.list_down_names())
        while True:
            try:
                return self.call_servers(request, omitted_names)
            except UnreachableError:
                if omitted_names.issuperset(down_names := self.list_down_names()):
                    raise
                omitted_names.update(down_names)

    def call_servers(
        self, request: Request[ReplyT], omitted_names: Collection[str] = ()
    ) -> list[ReplyT]:
        """Send `request` to all servers but the storage servers with `omitted_names`."""
        servers = [*self.metadata_servers, *self.select_storage_servers(omitted_names)]
        return list(self.execute_short_calls(dict.fromkeys(servers, request)).values())

    def select_storage_servers(self, omitted_names: Collection[str]) -> list[Client]:
        return [server for server, name in self.storage_names.items() if name not in omitted_names]

    def execute_short_calls(
        self, requests: Mapping[Client, Request[ReplyT]]
    ) -> dict[Client, ReplyT]:
        """Execute steps of a cut. A server that misses their deadline counts as down.

        Many servers with the same request are reached through relays, so that the duration of a
        barrier grows with the square root of their number. Replies keep the order of `requests`.
        """
        start_time = time.monotonic()
        groups = self._plan_relays(requests)
        relayed_servers = set(itertools.chain.from_iterable(groups))
        direct_servers = [server for server in requests if server not in relayed_servers]
        calls: list[tuple[Client, Request[Any]]] = [(key, requests[key]) for key in direct_servers]
        for group in groups:
            server_ids = [self._server_ids[server] for server in group]
            request = cast(Any, requests[group[0]])
            calls.append((group[0], messages.RelayRequest(server_ids, request)))
        # A relay needs the extra time to report which server missed the deadline.
        outcomes = self._try_calls(calls, self._deadline_seconds * (1.5 if groups else 1))
        results = dict(zip(direct_servers, outcomes, strict=False))
        unreached_servers: list[Client] = []
        for group, outcome in zip(groups, outcomes[len(direct_servers) :], strict=True):
            if isinstance(outcome, FidsyncError):
                results[group[0]] = outcome
                unreached_servers += group[1:] if isinstance(outcome, UnreachableError) else ()
            elif outcome.failures:
                for server_id, message in outcome.failures.items():
                    self._record_failure(self.clients[server_id], start_time)
                    results[self.clients[server_id]] = UnreachableError(message)
            else:
                reply_type = get_reply_type(requests[group[0]].__class__)
                replies = (msgspec.convert(reply, reply_type) for reply in outcome.replies)
                results.update(zip(group, replies, strict=True))
        # Otherwise each further call would find only one dead server of a group, its next relay.
        # A thaw serves as the probe, because clients must not wait for the barrier's timeout.
        probes: list[tuple[Client, Request[Any]]] = [
            (server, thaw if isinstance(thaw := requests[server], Thaw) else messages.ProbeDisk())
            for server in unreached_servers
        ]
        self._try_calls(probes, self._deadline_seconds)
        replies_by_server = dict(zip(results, require_replies(results.values()), strict=True))
        return {server: replies_by_server[server] for server in requests}

    def list_changed_fids(
        self, snapshot_name: str, generations: dict[Client, int]
    ) -> BitMap64 | None:
        """Return what changed on each server after its generation, or None if one cannot tell."""
        fids = BitMap64()
        start_indexes = dict.fromkeys(generations, 0)
        while start_indexes:
            pages = self.execute_calls(
                (server, messages.ListChangedFids(snapshot_name, generations[server], start_index))
                for server, start_index in start_indexes.items()
            )
            for server, page in zip(list(start_indexes), pages, strict=True):
                if page is None:
                    return None
                fids |= BitMap64.deserialize(page.fids)
                if page.next_index is None:
                    del start_indexes[server]
                else:
                    start_indexes[server] = page.next_index
        return fids

    def _read_membership(self, snapshot_name: str | None) -> Membership:
        membership = self.clients[ROOT_SERVER_ID].call(messages.GetMembership(snapshot_name))
        members = {key: membership.members[key] for key in membership.list_server_ids()}
        if message := describe_moved_server(self._nodes, members):
            if snapshot_name is None:
                raise UnknownServerError(message)
            self._read_membership(None)  # Servers can have got other addresses since the cut.
        return membership

    def _plan_relays(self, requests: Mapping[Client, object]) -> list[list[Client]]:
        """Return groups of servers with the same request. The first of each is their relay."""
        if not self._may_use_relays:
            return []
        cutoff_time = time.monotonic() - _DIRECT_CALL_SECONDS
        groups = []
        for role_servers in (self.metadata_servers, self.storage_servers):
            servers = [server for server in role_servers if server in requests]
            if not servers or len(role_servers) <= _MAX_DIRECT_SERVER_COUNT:
                continue
            servers = [
                server
                for server in servers
                if requests[server] == requests[servers[-1]]
                and self._failure_times.get(server, -math.inf) <= cutoff_time
            ]
            # Servers that share a host then share a relay, and no host has many relays.
            servers.sort(key=lambda server: server.address)
            size = math.isqrt(len(role_servers))
            groups += [servers[start : start + size] for start in range(0, len(servers), size)]
        return groups

    def _try_calls(
        self, calls: list[tuple[Client, Request[ReplyT]]], deadline_seconds: float | None = None
    ) -> list[ReplyT | FidsyncError]:
        start_time = time.monotonic()
        outcomes = try_calls(calls, deadline_seconds)
        for (server, _), outcome in zip(calls, outcomes, strict=True):
            if isinstance(outcome, UnreachableError):
                self._record_failure(server, start_time)
        return outcomes

    def _record_failure(self, server: Client, failure_time: float) -> None:
        with self._condition:
            if server not in self.storage_names:  # No cut can omit a metadata server.
                self._failure_times[server] = failure_time
            elif server not in self._down_servers:
                self._down_servers.add(server)
                self._failure_times[server] = failure_time
                self._probe_queue.append(server)
                server.close()  # Its idle connections have probably failed too.
                if self._probe_thread_count < _MAX_PROBE_THREAD_COUNT:
                    self._probe_thread_count += 1
                    start_thread(self._probe_servers)

    def _probe_servers(self) -> None:
        while not self._closed.wait(_PROBE_INTERVAL_SECONDS):
            with self._condition:
                if not self._probe_queue:
                    self._probe_thread_count -= 1
                    return
                server = self._probe_queue.popleft()
            is_up = try_calls([(server, messages.ProbeDisk())], self._deadline_seconds) == [None]
            with self._condition:
                if is_up:
                    self._down_servers.remove(server)
                    self._condition.notify_all()
                else:
                    self._probe_queue.append(server)
