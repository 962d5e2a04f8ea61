"""Replicates one window: everything that changed between the base's cut and the plan's cut."""

import posixpath
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pyroaring import BitMap64

from fidsync.config import ReplicationConfig
from fidsync.receiver.messages import EntryKey
from fidsync.repository.format.position import ResumePosition
from fidsync.sender.coordinator.migration import find_migration_effects
from fidsync.sender.coordinator.steps import WindowSteps
from fidsync.sender.coordinator.walk import advance_walk, get_walk
from fidsync.sender.tasks.log_scan import union_scan_results
from fidsync.source.interface import Source

# A search by name takes milliseconds, so it is limited to the files with the most new data.
_MIN_PREDECESSOR_SEARCH_BYTES = 2 << 20
_MAX_PREDECESSOR_SEARCHES = 32


def replicate_window(
    steps: WindowSteps, base: ResumePosition | None, source: Source, settings: ReplicationConfig
) -> ResumePosition:
    """Store the window's rows and data through `steps`, and return the position after them."""
    plan = steps.plan
    scan = steps.scan_logs()
    recheck_fids = scan.recheck_fids | plan.cut.open_fids | plan.excluded_fids
    if plan.starts_full_walk:
        scan = union_scan_results([])  # Without the earlier records, these have no valid sum.
    dirty = scan.dirty
    migration = find_migration_effects(source.open_snapshot(plan.cut.snapshot_name), dirty, base)
    flagged_directories = scan.flagged_directories | migration.directories

    compared_fids = dirty.touched | migration.directories | plan.unlogged_fids | plan.excluded_fids
    compared_fids |= plan.cut.open_fids | (base.recheck_fids if base else BitMap64())
    temporary_fids = dirty.created & dirty.removed
    fids = (dirty.fids | compared_fids) - temporary_fids

    def update_entries(ignored_directories: BitMap64) -> None:
        listed_directories = flagged_directories - ignored_directories
        steps.update_entries(
            listed_directories, [scan], ignored_directories, migration.original_fids
        )

    if walk := get_walk(steps, base):
        walk, walked_directories = advance_walk(steps, walk, fids, dirty, settings)
        update_entries(walked_directories)
    else:
        # Receivers reduce while senders copy.
        with ThreadPoolExecutor(1) as executor:
            entries_future = executor.submit(update_entries, BitMap64())
            steps.copy_inodes(fids, dirty, compared_fids)
            entries_future.result()

    predecessors = steps.list_replaced_files()
    growing_fids = (dirty.written | compared_fids) - BitMap64(predecessors)
    predecessors |= steps.find_predecessors(_locate_growing_files(steps, growing_fids, source))
    steps.copy_chunks(predecessors)

    is_idle = base and not walk and not steps.runs and plan.cut.indexes == base.cut.indexes
    return ResumePosition(
        point_id=base.point_id if base and is_idle else plan.point_id,
        cut=plan.cut,
        recheck_fids=recheck_fids - dirty.removed,
        walk=walk if walk and (walk.pending_fids or walk.pending_directories) else None,
        directory_aliases=migration.aliases,
        unread_fids=walk.pending_fids | walk.pending_directories if walk else BitMap64(),
    )


def _locate_growing_files(
    steps: WindowSteps, fids: BitMap64, source: Source
) -> dict[int, EntryKey]:
    """Return the live directory entries of those of `fids` that need a predecessor most."""
    data_bytes: Counter[int] = Counter()
    for span in steps.spans:
        if span.has_data and span.fid in fids:
            data_bytes[span.fid] += span.length
    largest = data_bytes.most_common(_MAX_PREDECESSOR_SEARCHES)
    searched_fids = BitMap64(fid for fid, size in largest if size >= _MIN_PREDECESSOR_SEARCH_BYTES)
    return {
        fid: (parent_fid, posixpath.basename(path))
        for fid, path in (source.resolve_fids(searched_fids) if searched_fids else {}).items()
        if (parent_fid := source.resolve_path(posixpath.dirname(path)))
    }
