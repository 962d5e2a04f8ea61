"""Advances an initial sync, a comparison, or the inclusion of subtrees, by one window's share.

A full walk writes the inode row of each directory that it finds. The row's point ID therefore tells
whether the walk has been there, and no set of visited FIDs is stored.
"""

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID, take_spread_fids, union_bitmaps
from fidsync.repository.format.position import Plan, Walk
from fidsync.sender.reconciliation.pipeline import WalkPipeline
from fidsync.sender.reconciliation.share import WalkShare
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.steps import InodeHints, Metadata, WindowSteps

# Per sender, between two checks of the time. A comparison has a fraction of a second in all.
_INODES_PER_ROUND = 50_000
_BACKGROUND_INODES_PER_ROUND = 10_000


def get_walk(plan: Plan, walk: Walk | None) -> Walk:
    """Return the walk that the window of `plan` starts with. It may have nothing pending."""
    walk = walk or Walk(
        start_point_id=None,
        pending_fids=BitMap64(),
        pending_directories=BitMap64(),
        start_time_ns=plan.cut.time_ns,
        reason="files are no longer excluded",
    )
    if not walk.directory_stack:  # Format 1 wrote no row for a directory before it was listed.
        fids = walk.pending_fids | walk.pending_directories
        walk = replace(walk, pending_fids=fids, pending_directories=BitMap64())
        if walk.start_point_id is not None or not (walk.subtree_fids or walk.missing_fids):
            subtree_fids = walk.subtree_fids if walk.start_point_id else fids
            walk = replace(walk, missing_fids=fids, subtree_fids=subtree_fids)
    if plan.resync_requests:
        walk = add_subtrees(walk, BitMap64(plan.resync_requests.values()), BitMap64())
        reason = walk.reason if walk.start_point_id else "requested by `fidsync resync`"
        walk = replace(walk, reason=reason, is_requested=True)
    if plan.starts_full_walk:
        fids = walk.pending_fids | BitMap64([ROOT_FID])
        walk = replace(
            walk,
            start_point_id=plan.point_id,
            pending_fids=fids,
            missing_fids=fids | walk.pending_directories,
            start_time_ns=plan.cut.time_ns,
            reason=plan.walk_reason,
        )
    return walk


def is_active(walk: Walk) -> bool:
    return bool(walk.pending_fids or walk.pending_directories)


def add_subtrees(walk: Walk, fids: BitMap64, missing_fids: BitMap64) -> Walk:
    return replace(
        walk,
        pending_fids=walk.pending_fids | fids | missing_fids,
        subtree_fids=walk.subtree_fids | fids | missing_fids,
        missing_fids=walk.missing_fids | missing_fids,
    )


def defer_directories(walk: Walk, fids: BitMap64) -> Walk:
    """Keep `fids` pending, and ignore their records, until a later window lists them."""
    if not fids:
        return walk
    return replace(
        walk,
        pending_directories=walk.pending_directories | fids,
        directory_stack=list(filter(None, [fids, *(part - fids for part in walk.directory_stack)])),
        missing_fids=walk.missing_fids | fids,
        subtree_fids=walk.subtree_fids | fids,
        reason=walk.reason if is_active(walk) else "a directory cannot be listed",
    )


def visit_inodes(walk: Walk, metadata: Metadata) -> Walk:
    """Remove what the window has compared or listed, and add the directories that this found."""
    inodes = metadata.inodes
    # A directory that has become missing since its listing must pass that on in the next window.
    listed = metadata.walked_directories - (metadata.background_directories & walk.missing_fids)
    visited_fids = walk.pending_fids & inodes.fids
    # A subtree can lead to a directory that this window has listed without descending into it.
    found = (visited_fids & walk.subtree_fids & inodes.directories) | (
        inodes.found_directories - listed
    )
    found -= walk.pending_directories - listed
    pending_fids = walk.pending_fids - visited_fids
    directories = (walk.pending_directories - listed) | found
    stack = [part - listed for part in walk.directory_stack] + [found]
    remaining_fids = pending_fids | directories
    return replace(
        walk,
        pending_fids=pending_fids,
        pending_directories=directories,
        directory_stack=list(filter(None, stack)),
        missing_fids=(walk.missing_fids | inodes.found_directories) & remaining_fids,
        subtree_fids=walk.subtree_fids & remaining_fids,
        priority_directories=(walk.priority_directories | inodes.priority_fids) & directories,
        visited_inode_count=walk.visited_inode_count + len(visited_fids),
    )


def advance_walk(
    steps: WindowSteps, hints: InodeHints, walk: Walk, metadata: Metadata, budget: Budget
) -> tuple[Walk, Metadata]:
    """List and compare, in rounds, until the window's share is spent."""
    share = WalkShare(steps.plan, walk, budget, steps.executor.read_clock)
    while True:
        fids, candidates = _select_candidates(walk, metadata)
        if not (fids or candidates):
            break
        inode_count, directory_count = len(metadata.inodes.fids), _count_listings(metadata)
        round_size = _INODES_PER_ROUND if walk.missing_fids else _BACKGROUND_INODES_PER_ROUND
        round_size = min(round_size * steps.plan.task_slot_count, share.free_count)
        if _may_use_pipeline(walk, fids | candidates, metadata):
            pipeline = WalkPipeline(steps, hints, walk, metadata, share)
            metadata, listed, children, directories = pipeline.run_tasks(fids, candidates)
            walk = visit_inodes(_add_missing_children(walk, listed, children), metadata)
            fids = BitMap64()
        else:
            directories = _choose_directories(walk, candidates, round_size - len(fids), share)
            fids = take_spread_fids(fids, round_size)
        if fids or directories:
            earlier_inodes = metadata.inodes
            walk, metadata = _run_round(steps, hints, walk, metadata, fids, directories, round_size)
            share.add_data(earlier_inodes, metadata.inodes)
        inode_count = len(metadata.inodes.fids) - inode_count
        share.end_round(max(inode_count, _count_listings(metadata) - directory_count), walk)
        if share.is_spent():
            break
    return replace(walk, visited_bytes=walk.visited_bytes + share.found_bytes), metadata


def _run_round(
    steps: WindowSteps,
    hints: InodeHints,
    walk: Walk,
    metadata: Metadata,
    fids: BitMap64,
    directories: BitMap64,
    max_inode_count: int,
) -> tuple[Walk, Metadata]:
    """Compare `fids`, and descend by one level below `directories`."""
    metadata = steps.compare_inodes(hints, metadata, fids)
    # The window has already replaced the entries of these, so only their children are needed.
    listed = directories & metadata.listed_directories
    listing = steps.list_directories(listed, BitMap64())
    metadata, children = steps.compare_directories(
        hints, metadata, directories - listed, max_inode_count - len(fids)
    )
    children |= listing.child_fids
    unlistable_fids = metadata.unlistable_fids | listing.unlistable_fids
    walked = directories - unlistable_fids
    metadata = metadata._replace(
        unlistable_fids=unlistable_fids,
        walked_directories=metadata.walked_directories | walked,
        background_directories=metadata.background_directories | (walked - walk.missing_fids),
    )
    walk = visit_inodes(_add_children(walk, walked, children, hints, metadata), metadata)
    return defer_directories(walk, directories - walked), metadata


def _select_candidates(walk: Walk, metadata: Metadata) -> tuple[BitMap64, BitMap64]:
    """Return inodes to compare and directories to list. Missing ones delay a complete point."""
    directories = walk.pending_directories - metadata.walked_directories - metadata.unlistable_fids
    missing = walk.pending_fids & walk.missing_fids, directories & walk.missing_fids
    fids, directories = missing if any(missing) else (walk.pending_fids, directories)
    # The children of one round inherit the same sets, so its directories must agree on those.
    for preferred in (walk.priority_directories, walk.subtree_fids):
        directories = (directories & preferred) or directories
    return fids, directories


def _may_use_pipeline(walk: Walk, fids: BitMap64, metadata: Metadata) -> bool:
    """It descends only into the directories that a full walk finds for the first time."""
    return (
        walk.start_point_id is not None
        and fids <= walk.missing_fids
        and not fids.intersect(walk.subtree_fids | metadata.listed_directories)
    )


def _count_listings(metadata: Metadata) -> int:
    return len(metadata.walked_directories) + len(metadata.unlistable_fids)


def _choose_directories(
    walk: Walk, candidates: BitMap64, child_count: int, share: WalkShare
) -> BitMap64:
    """Return directories with about `child_count` children, depth first."""
    if child_count <= 0:
        return BitMap64()
    known_count = walk.visited_inode_count + len(walk.pending_fids)
    mean_size = share.estimate_directory_size(known_count, walk.listed_directory_count)
    count, parts = int(child_count / mean_size) or 1, []
    for level in reversed(walk.directory_stack):
        parts.append(take_spread_fids(level & candidates, count))
        count -= len(parts[-1])
    return union_bitmaps(parts)


def _add_missing_children(walk: Walk, directories: BitMap64, children: BitMap64) -> Walk:
    return replace(
        walk,
        pending_fids=walk.pending_fids | children,
        missing_fids=walk.missing_fids | children,
        listed_directory_count=walk.listed_directory_count + len(directories),
    )


def _add_children(
    walk: Walk, directories: BitMap64, children: BitMap64, hints: InodeHints, metadata: Metadata
) -> Walk:
    missing_fids = children
    if not directories & walk.missing_fids:
        # The backup lacked these entries, and no record of the window explains that.
        missing_fids = (children & metadata.entries.linked_fids) - hints.template.fids
    subtree_fids = children if directories & walk.subtree_fids else BitMap64()
    return replace(
        walk,
        pending_fids=walk.pending_fids | children,
        missing_fids=walk.missing_fids | missing_fids,
        subtree_fids=walk.subtree_fids | subtree_fids,
        listed_directory_count=walk.listed_directory_count + len(directories),
    )
