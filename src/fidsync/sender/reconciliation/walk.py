"""Advances an initial sync, a comparison, or the inclusion of subtrees, by one window's share.

A full walk writes the inode row of each directory that it finds. The row's point ID therefore tells
whether the walk has been there, and no set of visited FIDs is stored.
"""

import itertools

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID, take_spread_fids, union_bitmaps
from fidsync.protocol.frames import decode_frame
from fidsync.protocol.tasks import InodeResult
from fidsync.repository.format.position import Plan, Walk
from fidsync.sender.tasks.spans import count_data_bytes
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.steps import InodeHints, Metadata, WindowSteps

_INITIAL_DIRECTORY_SIZE_ESTIMATE = 1000
# Per sender, between two checks of the time. A comparison has a fraction of a second in all.
_INODES_PER_ROUND = 50_000
_BACKGROUND_INODES_PER_ROUND = 10_000
# Whatever its budget, a walk with pending inodes continues up to one of these. A round descends one
# level, so a steady flow of subtrees out of an excluded path could prevent every complete point.
_MIN_INODE_COUNT = 5000
_MIN_ROUND_COUNT = 64
_MIN_SECONDS = 10.0  # With path rules, each round in a deep tree takes one call per ancestor.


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
    """List and compare, in rounds, until the window's budget is spent."""
    settings, start_time, initial = budget.settings, steps.executor.read_clock(), metadata.inodes
    inode_budget, found_bytes, initial_bytes = (
        settings.walk_inodes_per_window,
        0,
        walk.visited_bytes,
    )
    # Otherwise a small budget would allow only one directory in each of dozens of rounds.
    initial_size = min(_INITIAL_DIRECTORY_SIZE_ESTIMATE, inode_budget)
    awaits_missing = bool(walk.missing_fids)
    for round_count in itertools.count(1):
        round_size = _INODES_PER_ROUND if walk.missing_fids else _BACKGROUND_INODES_PER_ROUND
        round_size = min(round_size * steps.plan.task_slot_count, inode_budget)
        fids, candidates = _select_candidates(walk, metadata)
        directories = _choose_directories(walk, candidates, round_size - len(fids), initial_size)
        compared_fids = take_spread_fids(fids, round_size)
        if not directories and not compared_fids:
            break
        copied_count = len(metadata.inodes.fids)
        metadata = steps.compare_inodes(hints, metadata, compared_fids)
        # The window has already replaced the entries of these, so only their children are needed.
        listed = directories & metadata.listed_directories
        listing = steps.list_directories(listed, BitMap64())
        metadata, children = steps.compare_directories(
            hints, metadata, directories - listed, round_size - len(compared_fids)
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
        walk = defer_directories(walk, directories - walked)
        inode_budget -= max(len(metadata.inodes.fids) - copied_count, len(directories))

        found_bytes += _count_new_bytes(initial, metadata.inodes)
        if awaits_missing and not walk.missing_fids:  # A resync has its own share of the time.
            awaits_missing, start_time = False, steps.executor.read_clock()
        initial, elapsed_seconds = metadata.inodes, steps.executor.read_clock() - start_time
        # The link is idle until this window is published and a job starts.
        is_delaying_job = found_bytes >= settings.walk_bytes_per_window and not budget.has_job
        visited_count = settings.walk_inodes_per_window - inode_budget
        has_minimum_share = visited_count >= _MIN_INODE_COUNT or round_count >= _MIN_ROUND_COUNT
        may_stop = has_minimum_share or elapsed_seconds >= _MIN_SECONDS or not walk.missing_fids
        is_late = elapsed_seconds > budget.get_walk_seconds(not walk.missing_fids)
        if inode_budget <= 0 or is_delaying_job or (is_late and may_stop):
            break
    return replace(walk, visited_bytes=initial_bytes + found_bytes), metadata


def _select_candidates(walk: Walk, metadata: Metadata) -> tuple[BitMap64, BitMap64]:
    """Return inodes to compare and directories to list. Missing ones delay a complete point."""
    directories = walk.pending_directories - metadata.walked_directories - metadata.unlistable_fids
    missing = walk.pending_fids & walk.missing_fids, directories & walk.missing_fids
    return missing if any(missing) else (walk.pending_fids, directories)


def _choose_directories(
    walk: Walk, candidates: BitMap64, child_count: int, initial_size: int
) -> BitMap64:
    """Return directories with about `child_count` children: priority first, then depth first."""
    # The children of one round inherit the same sets, so its directories must agree on those.
    for preferred in (walk.priority_directories, walk.subtree_fids):
        candidates = (candidates & preferred) or candidates
    if child_count <= 0:
        return BitMap64()
    known_count = walk.visited_inode_count + len(walk.pending_fids)
    mean_size = (known_count + initial_size) / (walk.listed_directory_count + 1)
    count, parts = int(child_count / max(mean_size, 1)) or 1, []
    for level in reversed(walk.directory_stack):
        parts.append(take_spread_fids(level & candidates, count))
        count -= len(parts[-1])
    return union_bitmaps(parts)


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


def _count_new_bytes(earlier: InodeResult, later: InodeResult) -> int:
    span_bytes = sum(count_data_bytes(decode_frame(s)) for s in later.spans[len(earlier.spans) :])
    return span_bytes + later.stats.data_bytes - earlier.stats.data_bytes
