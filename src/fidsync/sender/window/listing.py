"""Selects the directories that a window compares by listing, apart from those of a walk."""

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.protocol.receiver import ReplicationState
from fidsync.sender.reconciliation.comparison import is_comparing_shard
from fidsync.sender.window.changes import Changes
from fidsync.sender.window.flag_resolution import resolve_flags
from fidsync.sender.window.steps import Metadata, WindowSteps


def compare_changed_directories(
    steps: WindowSteps, state: ReplicationState, changes: Changes, metadata: Metadata
) -> Metadata:
    """List the directories whose records are summarized, missing or not sufficient."""
    base, inodes, walk = state.position, metadata.inodes, changes.walk
    file_fids = inodes.fids - inodes.directories - inodes.absent_fids - inodes.unread_fids
    directories = changes.listed_directories - changes.resolvable_directories - file_fids
    # A restarted shard can have lost the removal of a name, whose inode another has deleted.
    deleted_fids = inodes.absent_fids - inodes.unknown_fids
    if not (steps.plan.lists_changed_inodes or is_comparing_shard(changes)):
        deleted_fids &= changes.miscounted_fids
    if deleted_fids:
        links = steps.lookup_ancestors(deleted_fids).filter(is_in_bitmap(deleted_fids))
        directories |= to_bitmap(links["parent_fid"])
    # A client can rename the name of a lost inode before the comparison has omitted that name.
    moved_fids = changes.dirty.renamed - changes.dirty.removed
    if is_comparing_shard(changes) and moved_fids.intersect(inodes.absent_fids):
        directories |= changes.dirty.directories
    # Such a name can also be renamed in the window that removes the last counted one.
    if changes.dirty.renamed.intersect(deleted_fids & changes.miscounted_fids):
        directories |= changes.dirty.directories
    # A rolled-back shard allocates its FIDs again, which gives an omitted name an inode.
    if base and (
        fids := (base.dangling_fids & inodes.fids) - inodes.absent_fids - inodes.unread_fids
    ):
        directories |= base.dangling_parent_fids
        metadata = metadata._replace(reused_fids=fids)
    if flagged_directories := changes.resolvable_directories - file_fids - directories:
        metadata = resolve_flags(steps, state, changes, metadata, flagged_directories)
        directories |= flagged_directories  # Those that are resolved count as listed.
    while True:
        inodes = metadata.inodes
        # The entries of a directory that was deleted without records are still in the base.
        unrecorded_fids = (
            metadata.entries.unlinked_fids - changes.dirty.fids
        ) | changes.rebuild.fids
        directories |= inodes.directories & inodes.absent_fids & unrecorded_fids
        # A deleted directory can have entries without a row, if that was lost or never read.
        if changes.rebuild.has_lost_inodes:
            directories |= inodes.unknown_fids
        elif base:
            directories |= inodes.unknown_fids & base.unreadable_fids
        directories -= metadata.listed_directories | inodes.found_directories
        directories -= (walk.pending_directories & walk.missing_fids) | metadata.unlistable_fids
        if not directories:
            return metadata
        metadata, _ = steps.compare_directories(changes.hints, metadata, directories)
