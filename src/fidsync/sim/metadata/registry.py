"""The requests with which shard 0 maintains the membership."""

from collections.abc import Iterator

from msgspec.structs import replace

from fidsync.config import SimulatorConfig
from fidsync.rpc.router import Handlers
from fidsync.sim.disk import parse_server_counts
from fidsync.sim.membership import Membership, create_membership
from fidsync.sim.messages import GetMembership, UpdateMember
from fidsync.sim.service import Service


class Registry:
    def __init__(
        self, service: Service, source: SimulatorConfig, generations: Iterator[int]
    ) -> None:
        self._service = service
        self._peers = service.peers
        self._generations = generations
        self._initial = create_membership(source, *parse_server_counts(service.database.label))
        self._peers.store_membership(self._initial)
        self._durable = self._peers.membership

    def get_handlers(self) -> Handlers:
        return {GetMembership: self._get_membership, UpdateMember: self._update_member}

    def _get_membership(self, request: GetMembership) -> Membership:
        if request.snapshot_name is None:
            return self._durable
        # A snapshot of release 0.1 has none.
        return self._peers.get_snapshot_membership(request.snapshot_name) or self._initial

    async def _update_member(self, request: UpdateMember) -> Membership:
        if self._apply_update(request).version != self._durable.version:
            # A server that joined during a barrier would accept changes that the cut omits.
            await self._service.barrier.wait_for_thaw()
            self._peers.store_membership(membership := self._apply_update(request))
            await self._service.database.commit()
            self._durable = max(self._durable, membership, key=lambda each: each.version)
        return self._durable

    def _apply_update(self, request: UpdateMember) -> Membership:
        # The caller's copy is newer if this disk was restored from an older copy.
        membership = max(self._peers.membership, request.membership, key=lambda each: each.version)
        member = request.member
        if request.server_id not in membership.members:
            member = replace(member, join_generation=next(self._generations))
        return membership.update_member(request.server_id, member, request.storage_count)
