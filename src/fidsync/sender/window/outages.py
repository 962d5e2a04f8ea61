"""Decides which files may differ from the backup on a storage server that the cut omits.

Only that server could list the writes after its last cut. Until it returns, windows infer them
from the records, the open files and the recent changes.
"""

from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.protocol.receiver import AllInodes, RecentInodes, ReplicationState, SelectInodes
from fidsync.repository.format.position import Plan, ResumePosition, UnseenWrites
from fidsync.sender.window.steps import WindowSteps
from fidsync.source.interface import Snapshot

# Clients can write back cached data this long after the change that a record or a cut has shown.
_WRITE_BACK_SECONDS = 600.0


class Outage(NamedTuple):
    retried_fids: BitMap64 = BitMap64()  # The window must compare these.
    unread_fids: BitMap64 = BitMap64()  # They stay pending unless the window compares them.
    unchecked_fids: BitMap64 = BitMap64()  # See `ResumePosition`,
    unchecked_servers: tuple[str, ...] = ()  # also for these.


def assess_outage(
    steps: WindowSteps, state: ReplicationState, snapshot: Snapshot, retired_names: Collection[str]
) -> Outage:
    if not (base := state.position):
        return Outage()
    servers, old_servers = steps.plan.cut.unavailable_servers, base.cut.unavailable_servers
    unlisted_fids = base.walk.missing_fids - base.unreadable_fids if base.walk else BitMap64()
    unread_fids = base.unread_fids - unlisted_fids
    # A server that returns lists its changes, but a retired one never will.
    fids = base.unchecked_fids if set(old_servers).isdisjoint(retired_names) else BitMap64()
    unread_fids -= fids
    if not set(old_servers) <= set(servers):
        fids = snapshot.select_stored_fids(fids, servers) if servers else BitMap64()

    retried_fids = unread_fids
    if servers and servers == old_servers:
        retried_fids = unread_fids - snapshot.select_unavailable(unread_fids)
        retried_fids |= base.unreadable_fids
    if not set(servers) <= set(old_servers):
        recent_fids = steps.select_inodes(
            RecentInodes(_WRITE_BACK_SECONDS, base.unseen_writes.walk_point_id)
        )
        recent_fids |= base.unseen_writes.fids | base.unseen_writes.previous_fids
        fids = fids | snapshot.select_unavailable(recent_fids)

    unchecked_servers = set(base.unchecked_servers).intersection(servers)
    if names := _list_untracked_servers(steps.plan, base) - unchecked_servers:
        # Finding their files among more than one page of inodes would amount to a rescan.
        page = steps.lookup(SelectInodes(AllInodes(), 0))
        if page.next_fid is None:
            fids = fids | snapshot.select_stored_fids(page.fids, names)
        else:
            unchecked_servers |= names
    return Outage(
        retried_fids, unread_fids | fids, fids - unread_fids, tuple(sorted(unchecked_servers))
    )


def update_unseen_writes(
    plan: Plan, state: ReplicationState, added_fids: BitMap64, removed_fids: BitMap64
) -> UnseenWrites:
    """These files got no new row, so `RecentInodes` omits them."""
    old = state.position.unseen_writes if state.position else UnseenWrites()
    if state.clock_ns - old.start_clock_ns > _WRITE_BACK_SECONDS * 1e9:
        old = replace(old, start_clock_ns=state.clock_ns, fids=BitMap64(), previous_fids=old.fids)
    if state.position and (plan.lists_changed_inodes or plan.starts_full_walk):
        old = replace(old, loss_clock_ns=state.clock_ns)
    elif state.clock_ns - (old.loss_clock_ns or 0) > _WRITE_BACK_SECONDS * 1e9:
        old = replace(old, loss_clock_ns=None)
    walk = state.position.walk if state.position else None
    if plan.starts_full_walk or (walk and walk.start_point_id):
        old = replace(old, walk_point_id=plan.point_id)
    return replace(old, fids=(old.fids | added_fids) - removed_fids)


def _list_untracked_servers(plan: Plan, base: ResumePosition) -> set[str]:
    """Return the omitted servers on which any file can have a write whose records are lost."""
    servers = set(plan.cut.unavailable_servers)
    if plan.lists_changed_inodes:  # A server that the base omits can have run between the cuts.
        return servers
    if base.unseen_writes.loss_clock_ns is not None:
        return servers.difference(base.cut.unavailable_servers)
    return set()
