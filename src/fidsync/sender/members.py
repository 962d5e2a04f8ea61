"""A sender's check of both sites, and the coordinator's list of the senders that pass theirs."""

import contextlib
import functools
import threading
import time
from collections.abc import Callable, Mapping

from fidsync.background import start_loop
from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import ListReceivers
from fidsync.protocol.sender import GetHeartbeat
from fidsync.rpc.client import Client
from fidsync.rpc.membership import HEARTBEAT_SECONDS, Member, MemberTable, OwnCheck
from fidsync.rpc.pool import ServerPool
from fidsync.sender.uplink import Uplink


class SenderMembers:
    """`require_source` raises an error if this sender is known to lack a part of the source."""

    def __init__(
        self,
        node_name: str,
        clients: Mapping[str, Client],
        uplink: Uplink,
        require_source: Callable[[], None],
    ) -> None:
        self.senders = ServerPool(clients, coordinator_name=node_name)
        self.receivers: list[Member] = []
        self.check = OwnCheck(self._check_sites)
        self._node_name = node_name
        self._clients = clients
        self._stop = threading.Event()  # Of the loops of `_clients`.
        self._wait_for_lease: Callable[[], None] = lambda: None
        self._uplink = uplink
        self._require_source = require_source
        self._table = MemberTable()

    def start_loops(self, wait_for_lease: Callable[[], None]) -> None:
        start_loop("check of the sites", self.check.run_check, HEARTBEAT_SECONDS)
        self._wait_for_lease = wait_for_lease
        self._start_polls()

    def set_senders(self, clients: Mapping[str, Client]) -> None:
        self.senders.set_clients(clients, self._node_name)
        self._stop.set()
        self._clients, self._stop = clients, threading.Event()
        self._start_polls()

    def _start_polls(self) -> None:
        for client in self._clients.values():
            poll_sender = functools.partial(self._poll_sender, client)
            start_loop("heartbeats of a sender", poll_sender, HEARTBEAT_SECONDS, stop=self._stop)

    def _check_sites(self) -> None:
        self.receivers = self._uplink.call_once(ListReceivers())
        self._uplink.receivers.set_members(self.receivers)
        self._require_source()

    def _poll_sender(self, client: Client) -> None:
        self._wait_for_lease()
        start_time = time.monotonic()
        with contextlib.suppress(FidsyncError):
            self._table.record_heartbeat(client.call(GetHeartbeat()), time.monotonic() - start_time)
        self.senders.set_members(self._table.list_healthy_members())
