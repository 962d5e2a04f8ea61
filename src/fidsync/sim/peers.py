"""One server's copy of the membership, and its connections to the other servers."""

import time
from contextlib import suppress

from fidsync.config import Config
from fidsync.errors import UnreachableError
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.sim.connections import get_simulator_config
from fidsync.sim.database import Database
from fidsync.sim.membership import (
    ROOT_SERVER_ID,
    Member,
    Membership,
    MemberState,
    is_storage,
    map_server_ids,
)
from fidsync.sim.messages import UpdateMember
from fidsync.sim.tables import Table
from fidsync.sim.transport import Peer

_ROW_KEY = 0
_STORAGE_REPORT_INTERVAL_SECONDS = 10.0


class Peers:
    def __init__(self, database: Database, config: Config, server_id: int) -> None:
        self.server_id = server_id
        self._nodes = map_server_ids(get_simulator_config(config))
        self.node = self._nodes[server_id]
        self._database = database
        self._tls = config.primary_tls
        self._table = Table[int, Membership](int, Membership)
        database.add_table("membership", self._table, in_snapshots=server_id == ROOT_SERVER_ID)
        self._peers: dict[str, Peer] = {}
        self._reported_state: MemberState | None = None
        self._next_report_time = 0.0

    @property
    def membership(self) -> Membership:
        return self._table.get(_ROW_KEY) or Membership()

    @property
    def is_retired(self) -> bool:
        return bool(self._database.counters.get("is_retired"))

    def get_snapshot_membership(self, snapshot_name: str) -> Membership | None:
        return self._table.snapshots[snapshot_name].get(_ROW_KEY)

    def store_membership(self, membership: Membership) -> None:
        if membership.version > self.membership.version:
            self._table.put(_ROW_KEY, membership)

    async def call(
        self, server_id: int, request: Request[ReplyT], deadline_seconds: float | None = None
    ) -> ReplyT:
        node = self._nodes.get(server_id) or self.membership.members.get(server_id)
        if not node:
            await self.report_state()
            if not (node := self.membership.members.get(server_id)):
                raise UnreachableError(f"the file system has no server with ID {server_id}")
        if node.address not in self._peers:
            self._peers[node.address] = Peer(node.address, self._tls)
        return await self._peers[node.address].call(request, deadline_seconds)

    async def try_call(
        self, server_id: int, request: Request[ReplyT], deadline_seconds: float
    ) -> ReplyT | UnreachableError:
        try:
            return await self.call(server_id, request, deadline_seconds)
        except UnreachableError as error:
            return error

    async def report_state(self, state: MemberState = MemberState.ACTIVE) -> None:
        """Join the file system or advance to `state`, and receive the current membership."""
        if self.is_retired:
            await self._database.commit()
            state = MemberState.RETIRED
        member = Member(self.node.name, self.node.address, state)
        storage_count = sum(map(is_storage, self._nodes))
        request = UpdateMember(self.server_id, member, storage_count, self.membership)
        self.store_membership(await self.call(ROOT_SERVER_ID, request))
        self._reported_state = state
        self._next_report_time = time.monotonic() + _STORAGE_REPORT_INTERVAL_SECONDS

    async def retire_server(self) -> None:
        """Refuse clients from now on. After a crash, `sync_membership` completes the rest."""
        self._database.counters.put("is_retired", 1)
        await self.report_state()

    async def sync_membership(self) -> None:
        """Storage servers call rarely. One may have the only copy that a restored shard 0 lacks."""
        state = MemberState.RETIRED if self.is_retired else MemberState.ACTIVE
        is_due = state != self._reported_state or not is_storage(self.server_id)
        is_due |= time.monotonic() >= self._next_report_time
        if is_due and self.server_id != ROOT_SERVER_ID:
            with suppress(UnreachableError):
                await self.report_state()
