"""The first step of a window: finds the FIDs that may differ from the base, and why."""

from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.changelog.dirty import DirtySet, union_dirty_sets
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.merge import MissingRecordsError
from fidsync.protocol.receiver import FidPage, PendingInodes, ReplicationState
from fidsync.protocol.tasks import InodeTask, ScanResult
from fidsync.repository.format.position import ResumePosition, UnseenWrites, Walk
from fidsync.sender.reconciliation.audit import advance_audit, has_outdated_paths
from fidsync.sender.reconciliation.inclusion import IncludedFiles, find_included_files
from fidsync.sender.reconciliation.rebuild import Rebuild, select_rebuild
from fidsync.sender.reconciliation.walk import add_subtrees, get_walk
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.migration import MigrationEffects, find_migration_effects
from fidsync.sender.window.outages import Outage, update_unseen_writes
from fidsync.sender.window.steps import InodeHints, WindowSteps
from fidsync.source.interface import Snapshot


class UnknownChangesError(MissingRecordsError):
    """Records are missing and the source cannot list its changes, so only a full walk helps."""


class Changes(NamedTuple):
    scan: ScanResult  # Without weights if the records are incomplete.
    dirty: DirtySet
    migration: MigrationEffects
    rebuild: Rebuild
    walk: Walk
    included: IncludedFiles
    audit: FidPage
    hints: InodeHints
    listed_directories: BitMap64  # Compared by listing. It can include other inodes.
    resolvable_directories: BitMap64  # The subset for which a comparison of links can do instead.
    outage: Outage
    recheck_fids: BitMap64  # For the next window,
    uncleared_fids: BitMap64  # as are these.
    unseen_writes: UnseenWrites
    miscounted_fids: BitMap64  # Their deletion can leave a name that no record removes.


def find_changes(
    steps: WindowSteps, state: ReplicationState, snapshot: Snapshot, budget: Budget, outage: Outage
) -> Changes:
    plan, base = steps.plan, state.position
    scan = steps.scan_logs()
    growing_fids = plan.cut.open_fids & plan.unlogged_fids
    recheck_fids = scan.recheck_fids | plan.excluded_fids | growing_fids
    unrecorded_fids, removed_fids = BitMap64(), scan.dirty_sets[0].removed
    written_fids, recorded_fids = scan.dirty_sets[0].written, scan.dirty_sets[0].fids
    unseen_fids = written_fids - plan.unlogged_fids - scan.dirty_sets[0].created - removed_fids
    unseen_fids |= plan.unwritten_open_fids  # An eviction logs no CLOSE.
    if plan.starts_full_walk or plan.lists_changed_inodes:
        # The weights of an entry have a valid sum only over all records of the window.
        scan = ScanResult(
            stats=scan.stats,
            dirty_sets=[union_dirty_sets([])],
            recently_written_fids=scan.recently_written_fids,
        )
    if plan.lists_changed_inodes and base:
        omitted_shards = plan.rollback.metadata_servers if plan.rollback else []
        changed_fids = snapshot.list_changed_inodes(base.cut.unlogged_cursor, *omitted_shards)
        if changed_fids is None:
            raise UnknownChangesError(
                f"{plan.walk_reason or 'a metadata server has restarted'}, "
                "and the source cannot list its changes"
            )
        unrecorded_fids = changed_fids | removed_fids  # The source lists no deleted inode.
        unrecorded_fids |= written_fids  # Nor the writes on a storage server that is down.
        if base.walk:  # Not every deletion is in `removed`, and a walk's inode can lack an entry.
            unrecorded_fids |= recorded_fids
    [dirty] = scan.dirty_sets
    migration = find_migration_effects(snapshot, dirty, base)
    dirty = migration.replace_stripes(dirty)
    rebuild, walk = select_rebuild(steps, state), get_walk(plan, base.walk if base else None)
    unrecorded_fids |= migration.directories
    if base and base.dangling_fids.intersect(dirty.fids):  # Their records do not match the base.
        unrecorded_fids |= dirty.directories
    # Release 0.1 stored no boot IDs, so a shard can have lost its half of a recorded operation.
    may_have_restarted = base is not None and not base.cut.boot_ids
    if may_have_restarted:
        unrecorded_fids |= dirty.directories

    compared_fids = unrecorded_fids | rebuild.fids | plan.unlogged_fids
    compared_fids |= plan.excluded_fids | rebuild.requested_fids
    uncleared_fids = BitMap64()
    if base:
        compared_fids |= base.cut.open_fids - plan.cut.open_fids  # A CLOSE record can be lost.
        compared_fids |= base.recheck_fids | outage.retried_fids
        base_indexes = base.cut.align_indexes(plan.cut.shard_names)
        if any(map(int.__lt__, plan.cut.recheck_indexes, base_indexes)):
            # Pending data has prevented a log's first clear, so its older records still count.
            uncleared_fids = base.uncleared_fids | base.recheck_fids
        compared_fids |= _select_changed(snapshot, base, base.uncleared_fids)
        if plan.exclude_patterns != base.applied_patterns and state.pending_file_count:
            compared_fids |= steps.select_inodes(PendingInodes(BitMap64([ROOT_FID])))
    included = find_included_files(steps, base, budget)
    walk = add_subtrees(walk, BitMap64(), included.fids)
    audit = advance_audit(steps, state, budget)
    fids = (dirty.fids | compared_fids | audit.fids) - (dirty.created & dirty.removed)
    # An outdated entry looks like a missing link. The audit that follows applies the final set.
    mislinked_fids = BitMap64()
    if base and not has_outdated_paths(plan, state):
        mislinked_fids = base.mislinked_fids

    template = InodeTask(
        window=steps.window,
        fids=fids,
        created_fids=dirty.created,
        truncated_fids=dirty.truncated,
        written_fids=dirty.written - plan.excluded_fids,
        tracked_fids=fids - base.unread_fids if base and not plan.rollback else BitMap64(),
        open_fids=plan.cut.open_fids,
        growing_fids=growing_fids,
        excluded_fids=plan.excluded_fids,
        damaged_fids=rebuild.unverified_fids,
        unverified_fids=rebuild.unverified_fids,
        unverified_range=rebuild.unverified_range,
        requested_fids=rebuild.requested_fids,
        exclude_patterns=plan.exclude_patterns,
        priority_patterns=plan.priority_patterns,
        mislinked_fids=mislinked_fids,
        walk_point_id=walk.start_point_id,
        has_skipped_files=bool(base and base.skipped_file_counts),
        max_data_seconds=budget.small_file_seconds,
    )
    miscounted_fids = base.miscounted_fids | base.relinked_fids if base else BitMap64()
    flagged_directories = migration.add_striped_directories(scan.flagged_directories)
    unrecorded_directories = migration.add_striped_directories(unrecorded_fids)
    unrecorded_directories |= rebuild.directories
    return Changes(
        scan=scan,
        dirty=dirty,
        migration=migration,
        rebuild=rebuild,
        walk=walk,
        included=included,
        audit=audit,
        hints=InodeHints(template, rebuild.has_lost_inodes, snapshot.split_by_server),
        listed_directories=flagged_directories | unrecorded_directories,
        resolvable_directories=flagged_directories - unrecorded_directories,
        outage=outage,
        recheck_fids=recheck_fids - dirty.removed,
        uncleared_fids=uncleared_fids - dirty.removed,
        unseen_writes=update_unseen_writes(plan, state, unseen_fids, removed_fids),
        miscounted_fids=miscounted_fids | dirty.fids if may_have_restarted else miscounted_fids,
    )


def _select_changed(snapshot: Snapshot, base: ResumePosition, fids: BitMap64) -> BitMap64:
    """Return at least those of `fids` whose attributes differ from those at the base's cut."""
    changed_fids = snapshot.list_changed_inodes(base.cut.unlogged_cursor) if fids else None
    return fids if changed_fids is None else fids & changed_fids
