"""Replicates one window: everything that changed between the base's cut and the plan's cut."""

import functools
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.changelog.fid import ROOT_FID
from fidsync.protocol.receiver import (
    ListWindowRanges,
    Publish,
    ReduceResult,
    ReduceTask,
    ReplicationState,
)
from fidsync.protocol.results import BaseReads, TaskOutput, TaskResult
from fidsync.protocol.tasks import InodeResult
from fidsync.repository.format.position import (
    MAX_DANGLING_ENTRY_COUNT,
    Entry,
    Plan,
    ResumePosition,
    Walk,
)
from fidsync.repository.format.tables import PENDING, PendingReason
from fidsync.sender.reconciliation.comparison import (
    add_comparison,
    advance_comparison,
    is_comparing_shard,
)
from fidsync.sender.reconciliation.walk import (
    add_subtrees,
    advance_walk,
    defer_directories,
    is_active,
    visit_inodes,
)
from fidsync.sender.tasks.context import read_trusted_links
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.changes import Changes, find_changes
from fidsync.sender.window.data import copy_data
from fidsync.sender.window.listing import compare_changed_directories
from fidsync.sender.window.moves import find_excluded_pending, find_moved_subtrees
from fidsync.sender.window.outages import Outage, assess_outage
from fidsync.sender.window.pending import create_inode_rows
from fidsync.sender.window.steps import Metadata, WindowSteps
from fidsync.sender.window.stream import SpanStream
from fidsync.sender.window.write_back import list_recent_writes
from fidsync.source.interface import Snapshot, Source


class WindowResult(NamedTuple):
    request: Publish
    failed_file_count: int  # Their ranges are pending because they cannot be read.


def replicate_window(
    steps: WindowSteps, state: ReplicationState, source: Source, budget: Budget
) -> WindowResult:
    """Store the window's rows and data, and return the request that publishes them.

    `state` is that of the plan's base.
    """
    plan, base = steps.plan, state.position
    snapshot = source.open_snapshot(plan.cut.snapshot_name, plan.cut.unavailable_servers)
    outage = assess_outage(steps, state, snapshot, source.list_retired_servers())
    changes = find_changes(steps, state, snapshot, budget, outage)
    changes, rollback = add_comparison(steps, state, snapshot, budget, changes)
    stream = SpanStream(steps, budget)
    walk, metadata = _copy_metadata(steps, stream, state, snapshot, changes, budget)
    page = None
    if state.pending_file_count > state.job_file_count:
        page = steps.lookup(ListWindowRanges(metadata.inodes.pending_fids))
        if plan.exclude_patterns:  # A rename may have excluded files that have no entry yet.
            metadata = steps.compare_inodes(changes.hints, metadata, page.fids)
    data = copy_data(steps, stream, snapshot, metadata, budget, page)

    inodes = metadata.inodes
    rollback = advance_comparison(rollback, changes, walk, inodes)
    if not walk.missing_fids:  # A full walk has ended, even if a `resync` continues.
        walk = replace(walk, start_point_id=None)
    if not walk.pending_fids and walk.pending_directories <= metadata.unlistable_fids:
        walk = replace(walk, is_requested=False)  # `sync --path` must not wait for their repair.
    old_mislinked_fids = base.mislinked_fids if base else BitMap64()
    links = steps.check_links(
        _select_link_suspects(steps, changes, metadata, old_mislinked_fids),
        [*inodes.runs, *metadata.entries.runs],
        walk.pending_directories & walk.missing_fids,
    )
    has_patterns = plan.exclude_patterns or changes.included.point_patterns
    needs_audit = has_patterns and links.mislinked_fids - old_mislinked_fids
    next_audited_fid = 0 if needs_audit else changes.audit.next_fid
    # The audit starts after a full walk, whose pending directories keep points partial until then.
    is_auditing = next_audited_fid is not None and not walk.start_point_id
    unlisted_fids = walk.missing_fids | BitMap64([ROOT_FID] if rollback or is_auditing else [])
    unreadable_fids = inodes.unreadable_fids | metadata.unlistable_fids
    # `assess_outage` could not otherwise tell these from the directories that are only unlisted.
    unreadable_fids |= inodes.unread_fids & walk.missing_fids
    reasons = {
        PendingReason.UNREADABLE: unreadable_fids,
        PendingReason.UNAVAILABLE: inodes.unread_fids,
        PendingReason.UNLISTED: unlisted_fids,
    }
    unread_fids = inodes.unread_fids | unlisted_fids
    marked_fids = (unread_fids ^ (base.unread_fids if base else BitMap64())) | inodes.obsolete_fids
    marked_fids |= changes.rebuild.unverified_fids
    output = TaskOutput(steps.window, steps.executor.put_object)
    inode_rows = create_inode_rows(marked_fids, reasons, inodes.obsolete_fids, plan.point_id)
    output.write_rows(PENDING, data.pending_versions, inode_rows)
    results = (inodes, metadata.entries, data.chunks)
    total = TaskResult(output.runs).merge_results(TaskResult(r.runs, r.stats) for r in results)

    is_idle = not total.runs and _may_refresh_point(plan, state, outage)
    unwalked_fids = inodes.unreadable_fids
    if base and not (is_active(changes.walk) or metadata.listed_directories or state.damage):
        unwalked_fids = unwalked_fids & (base.unwalked_fids | changes.dirty.renamed)
    skipped_counts = Counter(base.skipped_file_counts if base else {})
    for reason, change in inodes.skipped_count_changes:
        skipped_counts[reason] += change
    dangling_fids = base.dangling_fids - metadata.reused_fids if base else BitMap64()
    parent_fids = base.dangling_parent_fids - metadata.listed_directories if base else BitMap64()
    unchecked_fids = outage.unchecked_fids - inodes.fids
    unread_start_indexes = plan.cut.key_by_shard(plan.start_indexes)
    if base and base.unread_start_indexes and not plan.rollback:  # A rollback reuses indexes.
        unread_start_indexes = base.unread_start_indexes
    # The record that included a subtree counts as replicated only with all of its files.
    keeps_records = inodes.unread_fids - unchecked_fids or walk.has_missing_subtree
    position = ResumePosition(
        point_id=base.point_id if base and is_idle else plan.point_id,
        cut=plan.cut,
        recheck_fids=changes.recheck_fids - inodes.absent_fids,
        walk=walk if is_active(walk) else None,
        directory_aliases=changes.migration.aliases,
        unread_fids=unread_fids,
        unreadable_fids=unreadable_fids,
        unwalked_fids=unwalked_fids,
        unverified_fids=inodes.unread_fids & changes.rebuild.fids,
        requested_fids=inodes.unread_fids & changes.rebuild.requested_fids,
        unchecked_fids=unchecked_fids,
        unchecked_servers=list(outage.unchecked_servers),
        uncleared_fids=changes.uncleared_fids - inodes.absent_fids,
        exclude_patterns=changes.included.point_patterns,
        inclusion=changes.included.inclusion,
        resync_request_ids=plan.resync_request_ids,
        rebuild_cursors=changes.rebuild.cursors,
        rollback=rollback,
        miscounted_fids=links.miscounted_fids,
        dangling_entries=_list_dangling_entries(base, metadata),
        dangling_fids=dangling_fids | metadata.dangling_fids,
        dangling_parent_fids=parent_fids | metadata.dangling_parent_fids,
        skipped_file_counts=dict(+skipped_counts),
        orphan_base_point_id=changes.rebuild.orphan_base_point_id,
        next_audited_fid=next_audited_fid,
        mislinked_fids=links.mislinked_fids,
        unseen_writes=changes.unseen_writes,
        recent_writes=list_recent_writes(plan, base, changes, inodes),
        unread_start_indexes=unread_start_indexes if keeps_records else None,
    )
    reads = BaseReads(steps.base_clock_ns, steps.read_runs)
    return WindowResult(
        Publish(
            steps.plan_id, position, total.runs, total.stats, data.pending_changes, reads=reads
        ),
        len(data.chunks.unreadable_fids | data.chunks.unavailable_fids | data.skipped_fids),
    )


def _copy_metadata(
    steps: WindowSteps,
    stream: SpanStream,
    state: ReplicationState,
    snapshot: Snapshot,
    changes: Changes,
    budget: Budget,
) -> tuple[Walk, Metadata]:
    """Store inodes, small files and entries, and advance the walk."""
    hints, dirty, walk = changes.hints, changes.dirty, changes.walk

    def apply_records(ignored_directories: BitMap64) -> list[ReduceTask]:
        migration = changes.migration
        stripes = (fid for fid, owner in migration.stripes.items() if owner in ignored_directories)
        ignored_directories = ignored_directories | BitMap64(stripes)
        weights = steps.merge_weight_runs(changes.scan, ignored_directories)
        tasks = steps.create_reduce_tasks(weights, ignored_directories, BitMap64())
        return [
            replace(task, original_fids=migration.original_fids, stripes=migration.stripes)
            for task in tasks
        ]

    # The records do not apply to a directory that is listed, now or later. Without a walk those
    # are usually known at the start, and receivers can reduce while senders copy.
    expected_directories = None if is_active(walk) else changes.listed_directories
    early_tasks = [] if expected_directories is None else apply_records(expected_directories)
    # Spans wait for a listing, which may name their predecessors, and for each other if they
    # share the link with a job. After a rollback, even a created FID can be pending.
    may_stream = not (
        is_active(walk) or changes.listed_directories or budget.has_job or steps.plan.rollback
    )
    run_tasks = functools.partial(stream.run_tasks, has_pending_files=state.pending_file_count > 0)
    inodes, recorded = steps.copy_inodes(
        hints, hints.template.fids, early_tasks, run_tasks if may_stream else None
    )
    metadata = Metadata(inodes, ReduceResult(stats=changes.scan.stats), BitMap64(), BitMap64())
    metadata = compare_changed_directories(steps, state, changes, metadata)

    walk, metadata = _follow_moved_directories(steps, state, snapshot, changes, metadata)
    if budget.get_inode_limit(state.pending_file_count):
        walk, metadata = advance_walk(steps, hints, walk, metadata, budget)
    walk, metadata = _omit_dangling_names(steps, changes, walk, metadata)

    ignored_directories = changes.listed_directories | metadata.listed_directories
    ignored_directories |= walk.pending_directories & walk.missing_fids
    if hints.template.walk_point_id:
        ignored_directories |= metadata.inodes.unknown_fids & dirty.directories
    if ignored_directories != expected_directories:
        _, recorded = steps.copy_inodes(hints, BitMap64(), apply_records(ignored_directories))
    unread = InodeResult(unread_fids=changes.outage.unread_fids - metadata.inodes.fids)
    entries = metadata.entries.merge_results([recorded])
    return walk, metadata.add_inodes(unread)._replace(entries=entries)


def _follow_moved_directories(
    steps: WindowSteps,
    state: ReplicationState,
    snapshot: Snapshot,
    changes: Changes,
    metadata: Metadata,
) -> tuple[Walk, Metadata]:
    """Add the subtrees that a walk would miss, and apply the path rules to moved ones."""
    hints, dirty = changes.hints, changes.dirty
    walk = defer_directories(changes.walk, metadata.unlistable_fids)
    directories = metadata.inodes.directories - metadata.inodes.absent_fids
    renamed_fids = dirty.renamed
    old_patterns = state.position.exclude_patterns if state.position else []
    # No walk has descended into a directory whose inode it could not read.
    unwalked_fids = state.position.unwalked_fids if state.position else BitMap64()
    if steps.plan.lists_changed_inodes:
        renamed_fids = metadata.entries.unlinked_fids
        if is_active(walk) or state.damage or unwalked_fids:  # The base can lack the old entry.
            renamed_fids = renamed_fids | metadata.entries.linked_fids
        if walk.start_point_id:  # Both parents can be unlisted.
            renamed_fids = directories - metadata.inodes.found_directories
            if old_patterns:  # The walk of a found directory skips those below it that have rows.
                renamed_fids = directories
    moved_fids = (directories & renamed_fids) - dirty.created - BitMap64([ROOT_FID])
    patterns = old_patterns, changes.included.point_patterns
    read_links = functools.partial(read_trusted_links, snapshot, hints.template.mislinked_fids)
    subtrees = find_moved_subtrees(steps, read_links, moved_fids, walk, unwalked_fids, *patterns)
    walk = add_subtrees(walk, *subtrees)
    if state.pending_file_count:
        excluded_fids = find_excluded_pending(steps, read_links, moved_fids)
        metadata = steps.compare_inodes(hints, metadata, excluded_fids)
    if changes.rebuild.has_lost_inodes and changes.rebuild.directories:
        # No table names a directory that lost both its entry and its inode, so none has listed it.
        linked_fids = directories & (metadata.entries.linked_fids | dirty.renamed)
        unlisted_fids = linked_fids - dirty.created - metadata.listed_directories
        walk = add_subtrees(walk, BitMap64(), unlisted_fids)
    walk = visit_inodes(add_subtrees(walk, BitMap64(), directories & unwalked_fids), metadata)
    return walk, metadata


def _omit_dangling_names(
    steps: WindowSteps, changes: Changes, walk: Walk, metadata: Metadata
) -> tuple[Walk, Metadata]:
    """An earlier window has stored the names of pending FIDs, whose inodes it did not read."""
    fids = (changes.walk.pending_fids & metadata.inodes.absent_fids) - changes.dirty.removed
    if not fids:
        return walk, metadata
    directories = to_bitmap(steps.lookup_ancestors(fids).filter(is_in_bitmap(fids))["parent_fid"])
    if fids.intersect(changes.dirty.renamed):
        directories |= changes.dirty.directories
    directories -= metadata.listed_directories | metadata.unlistable_fids
    directories -= walk.pending_directories & walk.missing_fids
    if not directories:
        return walk, metadata
    metadata, _ = steps.compare_directories(changes.hints, metadata, directories)
    walk = defer_directories(visit_inodes(walk, metadata), directories & metadata.unlistable_fids)
    return walk, metadata


def _select_link_suspects(
    steps: WindowSteps, changes: Changes, metadata: Metadata, old_mislinked_fids: BitMap64
) -> BitMap64:
    """A shard that has lost transactions can disagree with the others about an inode's names.

    Windows match `paths.exclude` against an inode's links, but a restore against its entries.
    The links are checked without patterns too, because the first may be added later.
    """
    # The pipeline of an initial sync checks only new names, so no other may enter unchecked.
    recorded_fids = BitMap64() if changes.walk.is_initial else changes.dirty.fids
    fids = metadata.entries.linked_fids - recorded_fids
    fids |= changes.miscounted_fids | old_mislinked_fids | metadata.reused_fids
    if steps.plan.lists_changed_inodes or is_comparing_shard(changes):
        fids |= metadata.inodes.fids
    if steps.plan.exclude_patterns:
        fids |= to_bitmap(steps.lookup_ancestors(changes.audit.fids)["fid"])
    return fids - metadata.inodes.absent_fids


def _list_dangling_entries(base: ResumePosition | None, metadata: Metadata) -> list[Entry]:
    """A record that removes such a name makes its window list the directory again."""
    old_entries = base.dangling_entries if base else []
    entries = [entry for entry in old_entries if entry[0] not in metadata.listed_directories]
    return [*entries, *metadata.dangling_entries][:MAX_DANGLING_ENTRY_COUNT]


def _may_refresh_point(plan: Plan, state: ReplicationState, outage: Outage) -> bool:
    # A partial point keeps its counts after its job was abandoned, so only a new one can complete.
    can_complete = state.complete_point_id == state.last_point_id or state.backfill is not None
    return (
        (base := state.position) is not None
        and can_complete
        and not state.damage
        and not plan.resync_requests  # Only a new point ends an `--accept-rollback`.
        and plan.cut.indexes == base.cut.indexes
        and plan.cut.unavailable_servers == base.cut.unavailable_servers
        and outage.unchecked_servers == tuple(base.unchecked_servers)
        and plan.exclude_patterns == base.exclude_patterns
        and plan.point_id == base.point_id + 1
    )
