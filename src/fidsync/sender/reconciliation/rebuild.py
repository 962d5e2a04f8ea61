"""One window's share of rebuilding, from the source, what damage to the repository affected."""

from typing import NamedTuple, cast

from pyroaring import BitMap64

from fidsync.changelog.ranges import MAX_FILE_BYTES
from fidsync.protocol.receiver import DamagedInodes, OrphanInodes, ReplicationState, SelectInodes
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.position import Plan, ResumePosition
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, ENTRIES, INODES, PENDING
from fidsync.sender.window.steps import WindowSteps

_ORPHAN_CURSOR_KEY = "orphans"


class Rebuild(NamedTuple):
    fids: BitMap64  # To be compared. The other sets are subsets.
    directories: BitMap64  # To be listed, if they are directories.
    unverified_fids: BitMap64  # Their data is compared by hash,
    unverified_range: tuple[int, int]  # at this offset and length.
    requested_fids: BitMap64  # Named by `fidsync resync`. Not a subset.
    has_lost_inodes: bool
    cursors: dict[str, int | None]
    orphan_base_point_id: int


def select_rebuild(steps: WindowSteps, state: ReplicationState) -> Rebuild:
    base, plan = state.position, steps.plan
    old_cursors = base.rebuild_cursors if base else {}
    retried_fids = base.unverified_fids if base else BitMap64()
    requested_fids = BitMap64(plan.resync_requests.values())
    requested_fids |= base.requested_fids if base else BitMap64()
    fids = {table.name: BitMap64() for table in (ENTRIES, INODES, CHUNKS, PENDING)}
    cursors: dict[str, int | None] = {}
    for damage in state.damage:
        selection, start_fid = DamagedInodes(damage.object_key), old_cursors.get(damage.object_key)
        page = steps.lookup(SelectInodes(selection, start_fid or 0))
        fids[damage.table] |= page.fids
        cursors[damage.object_key] = page.next_fid

    # A walk copies a changed inode before it lists its directory. If records that were lost then
    # deleted that inode, no listing leads to it.
    start_fid = old_cursors.get(_ORPHAN_CURSOR_KEY)
    orphan_base_point_id = state.complete_point_id
    if base and start_fid is not None:
        orphan_base_point_id = base.orphan_base_point_id
    if base and base.walk and base.walk.missing_fids and _may_lack_deletions(base, plan):
        start_fid = 0
    # A lost entry can have been all that led to an inode whose deletion has no record.
    is_comparing = (
        plan.lists_changed_inodes
        or plan.starts_full_walk
        or (base and base.walk and base.walk.start_point_id)
    )
    if is_comparing and any(damage.table == ENTRIES.name for damage in state.damage):
        start_fid = orphan_base_point_id = 0
    if start_fid is not None:
        orphans = OrphanInodes(orphan_base_point_id)
        page = steps.lookup(SelectInodes(orphans, start_fid))
        fids[INODES.name] |= page.fids
        cursors[_ORPHAN_CURSOR_KEY] = page.next_fid

    unverified_fids = retried_fids | fids[CHUNKS.name] | fids[PENDING.name]
    return Rebuild(
        fids=unverified_fids | fids[ENTRIES.name] | fids[INODES.name],
        directories=fids[ENTRIES.name],
        unverified_fids=unverified_fids,
        unverified_range=_get_damaged_range([] if retried_fids or requested_fids else state.damage),
        requested_fids=requested_fids,
        has_lost_inodes=any(damage.table == INODES.name for damage in state.damage),
        cursors=cursors,
        orphan_base_point_id=orphan_base_point_id,
    )


def _may_lack_deletions(base: ResumePosition, plan: Plan) -> bool:
    """A restarted shard loses a record only with its effect, so the name is there to be listed."""
    has_gap = plan.start_indexes != base.cut.indexes or plan.cut.shard_names != base.cut.shard_names
    return has_gap or bool(plan.walk_reason)


def _get_damaged_range(all_damage: list[Damage]) -> tuple[int, int]:
    """One lost pack in the middle of a very large file must not cause all of it to be read."""
    match all_damage:
        case [Damage(table=CHUNKS.name) as damage] if damage.first_fid == damage.last_fid:
            first_index, last_index = (
                cast(int, key[1]) // BLOCK_BYTES
                for key in (damage.first_row_key, damage.last_row_key)
            )
            if first_index:  # A row at offset 0 can have reset the whole file.
                return first_index * BLOCK_BYTES, (last_index + 1 - first_index) * BLOCK_BYTES
    return 0, MAX_FILE_BYTES
