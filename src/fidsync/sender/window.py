"""Replicates one window: everything that changed between the base's cut and the plan's cut."""

import posixpath
from collections import Counter

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import unite_bitmaps
from fidsync.changelog.dirty import unite_dirty_sets
from fidsync.changelog.fid import ROOT_FID
from fidsync.config import ReplicationConfig
from fidsync.receiver.messages import EntryKey
from fidsync.repository.window import Plan, Position, Walk
from fidsync.sender.migration import find_migration_effects
from fidsync.sender.steps import WindowSteps
from fidsync.sender.walk import advance_walk
from fidsync.source.interface import Source

# A search by name takes milliseconds, so it is limited to the files with the most new data.
_MIN_PREDECESSOR_SEARCH_BYTES = 2 << 20
_MAX_PREDECESSOR_SEARCHES = 32


def replicate_window(
    steps: WindowSteps, base: Position | None, source: Source, settings: ReplicationConfig
) -> Position:
    """Store the window's rows and data through `steps`, and return the position after them."""
    plan = steps.plan
    scans = steps.scan_logs()
    carried_fids = unite_bitmaps(scan.carried_fids for scan in scans)
    if plan.starts_full_walk:
        scans = []  # Without the preceding records, these are no consistent difference.
    dirty = unite_dirty_sets([scan.dirty for scan in scans])
    migrated_directories, directory_aliases, original_fids = find_migration_effects(
        source.open_snapshot(plan.cut.snapshot_name), dirty, base.directory_aliases if base else {}
    )
    flagged_directories = unite_bitmaps(scan.flagged_directories for scan in scans)
    flagged_directories |= migrated_directories

    compared_fids = dirty.touched | migrated_directories | plan.unlogged_fids | plan.excluded_fids
    compared_fids |= base.carried_fids if base else BitMap64()
    temporary_fids = dirty.created & dirty.removed
    fids = (dirty.fids | compared_fids) - temporary_fids

    walked_directories = BitMap64()  # A listing by the walk, now or later, sets their entries.
    if walk := _get_walk(plan, base):
        walk, copied_fids, walked_directories = advance_walk(steps, walk, dirty, settings)
        # A record can name any part of the tree, so the backup may lack each of these FIDs.
        skipped = steps.copy_inodes(fids - copied_fids, dirty, fids, walk.start_point_id)
        walked_directories |= skipped.unlisted_directories
        pending_directories = walk.pending_directories | skipped.unlisted_directories
        walk = replace(walk, pending_directories=pending_directories)
    else:
        steps.copy_inodes(fids, dirty, compared_fids, None)
    ignored_directories = walked_directories | (steps.unknown_fids & dirty.directories)
    listed_directories = flagged_directories - walked_directories
    steps.update_entries(listed_directories, scans, ignored_directories, original_fids)

    steps.find_predecessors(_locate_growing_files(steps, dirty.written | compared_fids, source))
    steps.copy_chunks()

    is_idle = base and not walk and not steps.runs and plan.cut.indexes == base.cut.indexes
    return Position(
        point_id=base.point_id if base and is_idle else plan.point_id,
        cut=plan.cut,
        carried_fids=(carried_fids | plan.cut.open_fids | plan.excluded_fids) - dirty.removed,
        walk=walk if walk and (walk.pending_fids or walk.pending_directories) else None,
        directory_aliases=directory_aliases,
    )


def _get_walk(plan: Plan, base: Position | None) -> Walk | None:
    walk = base.walk if base else None
    if not plan.starts_full_walk and not plan.resync_requests:
        return walk
    # What an interrupted walk left pending may be deleted, and then unreachable from the root.
    root_fids = BitMap64([ROOT_FID] if plan.starts_full_walk else plan.resync_requests.values())
    return Walk(
        start_point_id=plan.point_id if plan.starts_full_walk else None,
        pending_fids=root_fids | walk.pending_fids if walk else root_fids,
        pending_directories=walk.pending_directories if walk else BitMap64(),
        start_time_ns=plan.cut.time_ns,
        reason=plan.walk_reason,
    )


def _locate_growing_files(
    steps: WindowSteps, fids: BitMap64, source: Source
) -> dict[int, EntryKey]:
    """Return the live directory entries of those of `fids` that need a predecessor most."""
    data_bytes: Counter[int] = Counter()
    for span in steps.spans:
        if span.has_data and span.fid in fids and span.fid not in steps.predecessors:
            data_bytes[span.fid] += span.length
    largest = data_bytes.most_common(_MAX_PREDECESSOR_SEARCHES)
    searched_fids = BitMap64(fid for fid, size in largest if size >= _MIN_PREDECESSOR_SEARCH_BYTES)
    return {
        fid: (parent_fid, posixpath.basename(path))
        for fid, path in (source.resolve_fids(searched_fids) if searched_fids else {}).items()
        if (parent_fid := source.resolve_path(posixpath.dirname(path)))
    }
