"""The servers of a file system. Shard 0 keeps the list, as Lustre's management server does.

A server ID is the index of a metadata server, or the bitwise complement of a storage server's.
"""

import enum
from collections.abc import Mapping
from functools import cached_property

import msgspec
from msgspec.structs import replace

from fidsync.config import SimulatorConfig, SimulatorNodeConfig
from fidsync.errors import ConfigurationError
from fidsync.sim.layout import MAX_LAYOUT_COUNT, MAX_STRIPE_COUNT, get_layout_index

ROOT_SERVER_ID = 0


class MemberState(enum.IntEnum):
    """A server's state only advances."""

    ACTIVE = 0
    DRAINING = 1  # It receives no new files or directories.
    RETIRED = 2


class Member(msgspec.Struct, frozen=True, array_like=True):
    name: str
    address: str
    state: MemberState = MemberState.ACTIVE
    join_generation: int = 0  # Every barrier with a higher generation knows the server.


class Membership(msgspec.Struct, frozen=True, dict=True):
    version: int = 0
    members: dict[int, Member] = {}
    layouts: list[list[int]] = []  # The storage servers of a file, by the layout index in its FID.

    def list_server_ids(self, max_state: MemberState = MemberState.DRAINING) -> list[int]:
        return sorted((key for key, m in self.members.items() if m.state <= max_state), key=abs)

    def is_retired(self, server_id: int) -> bool:
        return server_id in self.members and self.members[server_id].state == MemberState.RETIRED

    def has_layout(self, fid: int) -> bool:
        return get_layout_index(fid) < len(self.layouts)

    def list_stripe_servers(self, fid: int) -> tuple[int, ...]:
        """Return the servers over which the stripes rotate. The first is the home server."""
        rotations = self.rotations[get_layout_index(fid)]
        return rotations[fid % len(rotations)]

    @cached_property
    def rotations(self) -> list[list[tuple[int, ...]]]:
        """The stripe servers by layout index, and by the FID modulo the layout's length."""
        return [
            [self._rotate_layout(layout, start) for start in range(len(layout))]
            for layout in self.layouts
        ]

    def update_member(self, server_id: int, member: Member, storage_count: int) -> "Membership":
        """New files use added servers once `storage_count` have joined, which saves layouts."""
        if old := self.members.get(server_id):
            state = max(old.state, member.state)
            member = replace(member, state=state, join_generation=old.join_generation)
        if member == old:
            return self
        updated = Membership(self.version + 1, self.members | {server_id: member}, self.layouts)
        layout = list(filter(is_storage, updated.list_server_ids(MemberState.ACTIVE)))
        if not layout or updated.members[ROOT_SERVER_ID].state != MemberState.ACTIVE:
            reason = "has the root directory" if layout else "is the last active storage server"
            raise ConfigurationError(f"{member.name} {reason}, so it must stay active")
        has_all_servers = sum(map(is_storage, updated.members)) >= storage_count
        is_due = has_all_servers or member.state != MemberState.ACTIVE
        if is_due and layout != self.layouts[-1] and len(self.layouts) < MAX_LAYOUT_COUNT:
            return replace(updated, layouts=[*self.layouts, layout])
        return updated

    def _rotate_layout(self, layout: list[int], start: int) -> tuple[int, ...]:
        # A retired server was empty, so its stripes can be reassigned without moving data.
        server_ids = (layout[start:] + layout[:start])[:MAX_STRIPE_COUNT]
        if self.is_retired(home_id := server_ids[0]):
            storage_ids = filter(is_storage, self.list_server_ids())
            home_id = min(storage_ids, key=lambda key: self.members[key].join_generation)
        return tuple(home_id if self.is_retired(key) else key for key in server_ids)


def is_storage(server_id: int) -> bool:
    return server_id < 0


def map_server_ids(source: SimulatorConfig) -> dict[int, SimulatorNodeConfig]:
    """Return the configured servers, including the retired ones."""
    storage_nodes = {~index: node for index, node in enumerate(source.storage_servers)}
    return dict(enumerate(source.metadata_servers)) | storage_nodes


def describe_moved_server(
    nodes: Mapping[int, SimulatorNodeConfig], known: Mapping[int, Member | SimulatorNodeConfig]
) -> str | None:
    """Name one of `nodes` whose name or address `known` has under another server ID.

    That server would answer for the files of another one, and report their data as holes.
    """
    for key in ("name", "address"):
        known_values = {getattr(server, key) for server in known.values()}
        for server_id, node in nodes.items():
            is_own = server_id in known and getattr(known[server_id], key) == getattr(node, key)
            if not (node.retired or is_own) and getattr(node, key) in known_values:
                return (
                    f"the source server with the {key} {getattr(node, key)} belongs at another "
                    "position in [source]; keep the order of the servers, and append new ones"
                )
    return None


def create_membership(source: SimulatorConfig, shard_count: int, storage_count: int) -> Membership:
    """Return that of a file system that was formatted with these numbers of servers."""
    members = {
        server_id: Member(node.name, node.address)
        for server_id, node in map_server_ids(source).items()
        if -storage_count <= server_id < shard_count
    }
    return Membership(1, members, [list(filter(is_storage, members))])
