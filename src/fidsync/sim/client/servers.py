"""A client's copy of the membership, and its connections to the servers."""

import threading
from contextlib import suppress

from fidsync.errors import FidsyncError, UnreachableError
from fidsync.rpc.client import Client
from fidsync.sim.connections import Connections
from fidsync.sim.membership import ROOT_SERVER_ID, Membership, is_storage
from fidsync.sim.messages import GetMembership


class ServerMap:
    """Servers that the configuration lacks are reached at the address that they registered."""

    def __init__(self, connections: Connections) -> None:
        self.membership = Membership()  # Empty until a task needs it.
        self._connections = connections
        self._added_clients: dict[int, Client] = {}
        self._refresh_lock = threading.Lock()
        self._update_lock = threading.Lock()

    def close(self) -> None:
        for client in list(self._added_clients.values()):
            client.close()

    def get_client(self, server_id: int) -> Client:
        if client := self._connections.clients.get(server_id) or self._added_clients.get(server_id):
            return client
        if not (member := self.membership.members.get(server_id)):
            raise UnreachableError(f"the file system has no server with ID {server_id}")
        client = Client(member.address, self._connections.tls)
        return self._added_clients.setdefault(server_id, client)

    def list_metadata_clients(self) -> list[Client]:
        server_ids = self.membership.list_server_ids() or self._connections.clients
        return [self.get_client(key) for key in server_ids if not is_storage(key)]

    def update_membership(self, membership: Membership) -> None:
        with self._update_lock:
            if membership.version > self.membership.version:
                self.membership = membership

    def refresh_membership(self) -> None:
        """Do nothing if shard 0 is down, or another thread is already calling it."""
        if self._refresh_lock.acquire(blocking=False):
            with suppress(FidsyncError):
                self.update_membership(self.get_client(ROOT_SERVER_ID).call(GetMembership()))
            self._refresh_lock.release()
