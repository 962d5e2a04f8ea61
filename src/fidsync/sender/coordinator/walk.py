"""Advances an initial sync, a full comparison or a requested resync by one window's share.

A full walk writes a directory's inode row only once the directory is listed. The row's point ID
therefore tells whether the walk has been there, and no set of visited FIDs is stored.
"""

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.dirty import DirtySet
from fidsync.changelog.fid import ROOT_FID
from fidsync.config import ReplicationConfig
from fidsync.repository.format.position import ResumePosition, Walk
from fidsync.sender.coordinator.steps import WindowSteps
from fidsync.sender.tasks.spans import count_data_bytes

_INITIAL_DIRECTORY_SIZE_ESTIMATE = 1000


def get_walk(steps: WindowSteps, base: ResumePosition | None) -> Walk | None:
    plan, walk = steps.plan, base.walk if base else None
    if not plan.starts_full_walk and not plan.resync_requests:
        return walk
    pending_fids = BitMap64([ROOT_FID] if plan.starts_full_walk else plan.resync_requests.values())
    if walk:
        # An interrupted walk has pending inodes, and copied ones that have no entry yet. If the
        # lost records deleted them, no listing leads to them.
        pending_fids |= walk.pending_fids | steps.list_walked_inodes()
    return Walk(
        start_point_id=plan.point_id if plan.starts_full_walk else None,
        pending_fids=pending_fids,
        pending_directories=walk.pending_directories if walk else BitMap64(),
        start_time_ns=plan.cut.time_ns,
        reason=plan.walk_reason,
    )


def advance_walk(
    steps: WindowSteps, walk: Walk, fids: BitMap64, dirty: DirtySet, settings: ReplicationConfig
) -> tuple[Walk, BitMap64]:
    """Copy a share of the pending set, and the window's dirty `fids`.

    Also return the directories to which the window's records do not apply, because a listing by
    the walk, now or later, determines their entries.
    """
    walk, copied_fids, listed_directories = _copy_pending_inodes(steps, walk, dirty, settings)
    # A record can name any part of the tree, so the backup may lack each of these FIDs.
    unlisted = steps.copy_inodes(
        fids - copied_fids, dirty, fids, walk.start_point_id
    ).unlisted_directories
    walk = replace(walk, pending_directories=walk.pending_directories | unlisted)
    return walk, listed_directories | unlisted | (steps.unknown_fids & dirty.directories)


def _copy_pending_inodes(
    steps: WindowSteps, walk: Walk, dirty: DirtySet, settings: ReplicationConfig
) -> tuple[Walk, BitMap64, BitMap64]:
    """List and compare, one tree level per round, until the window's budget is spent."""
    pending_fids, pending_directories = walk.pending_fids.copy(), walk.pending_directories.copy()
    copied_fids, listed_directories = BitMap64(), BitMap64()
    inode_budget, byte_budget = settings.walk_inodes_per_window, settings.walk_bytes_per_window
    child_count = _INITIAL_DIRECTORY_SIZE_ESTIMATE
    while (pending_fids or pending_directories) and inode_budget > 0 and byte_budget > 0:
        # List no more than this window can compare, which keeps the pending set small.
        directories = BitMap64()
        if (free_count := inode_budget - len(pending_fids)) > 0:
            directory_count = free_count * (len(listed_directories) + 1) // child_count + 1
            directories = _remove_first_fids(pending_directories, min(directory_count, free_count))
        children = steps.update_entries(directories)
        listed_directories |= directories
        child_count += len(children)
        pending_fids |= children
        # A window may write only one row per FID.
        pending_fids -= copied_fids | listed_directories | pending_directories

        compared_fids = _remove_first_fids(pending_fids, inode_budget)
        fids = compared_fids | directories
        skipped = steps.copy_inodes(
            fids, dirty, compared_fids, walk.start_point_id or steps.plan.point_id, byte_budget
        )
        pending_directories |= skipped.unlisted_directories
        pending_fids |= skipped.deferred_fids
        copied_fids |= fids - skipped.unlisted_directories - skipped.deferred_fids
        inode_budget -= len(fids)
        copied_bytes = steps.counters["data_bytes"] + count_data_bytes(steps.spans)
        byte_budget = settings.walk_bytes_per_window - copied_bytes

    walk = replace(
        walk,
        pending_fids=pending_fids,
        pending_directories=pending_directories,
        visited_inode_count=walk.visited_inode_count + len(copied_fids),
        listed_directory_count=walk.listed_directory_count + len(listed_directories),
    )
    return walk, copied_fids, listed_directories


def _remove_first_fids(fids: BitMap64, count: int) -> BitMap64:
    first_fids = fids.copy()
    if count < len(fids):
        first_fids = fids[:count]
    fids -= first_fids
    return first_fids
