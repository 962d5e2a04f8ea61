"""One window's share of comparing what rolled-back servers hold with the backup.

A cursor passes over the backup's FIDs, and the window reads those of these servers. The walk lists
the directories among them, and so finds the inodes that the backup lacks. With path rules, a
second pass then finds the files that an undone rename has moved out of an excluded path.
"""

from collections.abc import Callable

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.changelog.fid import MAX_FID, slice_fids, take_first_fids
from fidsync.changelog.ranges import MAX_FILE_BYTES
from fidsync.receiver.messages import (
    AllInodes,
    FidPage,
    IncludedInodes,
    InodeSelection,
    ReplicationState,
    SelectInodes,
)
from fidsync.repository.format.position import ResumePosition, Walk
from fidsync.repository.format.rollback import RollbackProgress
from fidsync.sender.coordinator.budget import Budget
from fidsync.sender.coordinator.changes import Changes
from fidsync.sender.coordinator.steps import WindowSteps
from fidsync.sender.tasks.messages import InodeResult
from fidsync.source.interface import Snapshot


def add_comparison(
    steps: WindowSteps,
    state: ReplicationState,
    snapshot: Snapshot,
    budget: Budget,
    changes: Changes,
) -> tuple[Changes, RollbackProgress | None]:
    """Return `changes` with the window's share, and the progress after it."""
    plan, base = steps.plan, state.position
    progress = base.rollback if base else None
    if plan.rollback:
        progress = RollbackProgress(
            rollback=plan.rollback,
            absent_fids=progress.absent_fids if progress else BitMap64(),
            next_included_fid=0 if progress and progress.next_included_fid is not None else None,
        )
    if not progress or not base:
        return changes, None

    max_count = budget.settings.walk_inodes_per_window
    is_ahead = budget.has_job and state.pending_file_count >= max_count
    fids, next_progress = _select_share(
        steps, snapshot, base, progress, 0 if is_ahead else max_count, budget
    )
    links = steps.lookup_ancestors(progress.absent_fids).filter(is_in_bitmap(progress.absent_fids))
    fids, template = fids | to_bitmap(links["fid"]), changes.hints.template

    reused_fids = BitMap64()  # A record may create one of these although the backup has it.
    if progress.next_fid is not None:
        reused_fids = snapshot.select_stored_fids(
            slice_fids(changes.dirty.fids, progress.next_fid, MAX_FID),
            progress.rollback.metadata_servers,
        )
    template = replace(
        template,
        fids=template.fids | fids,
        compared_fids=template.fids | fids,
        created_fids=template.created_fids - reused_fids,
        written_fids=template.written_fids - reused_fids,
        unverified_range=(0, MAX_FILE_BYTES),
        walk_point_id=template.walk_point_id or 1,  # The walk lists any directory without a row.
        rollback=replace(progress, absent_fids=BitMap64()),
    )
    changes = changes._replace(
        hints=changes.hints._replace(template=template),
        rebuild=changes.rebuild._replace(fids=changes.rebuild.fids | fids),
        listed_directories=changes.listed_directories | to_bitmap(links["parent_fid"]),
    )
    return changes, next_progress


def advance_comparison(
    progress: RollbackProgress | None, changes: Changes, walk: Walk, inodes: InodeResult
) -> RollbackProgress | None:
    """Return the progress that the window publishes, or None if the comparison has ended."""
    if not progress:
        return None
    absent_fids = BitMap64()
    if progress.rollback.metadata_servers:
        absent_fids = inodes.absent_fids - (changes.dirty.fids - changes.rebuild.fids)
        absent_fids -= inodes.unknown_fids & (changes.hints.template.fids - changes.rebuild.fids)
    has_cursor = progress.next_fid is not None or progress.next_included_fid is not None
    is_active = has_cursor or walk.missing_fids or absent_fids
    return replace(progress, absent_fids=absent_fids) if is_active else None


def is_comparing_shard(changes: Changes) -> bool:
    progress = changes.hints.template.rollback
    return bool(progress and progress.rollback.metadata_servers)


def _select_share(
    steps: WindowSteps,
    snapshot: Snapshot,
    base: ResumePosition,
    progress: RollbackProgress,
    max_count: int,
    budget: Budget,
) -> tuple[BitMap64, RollbackProgress]:
    rollback, patterns = progress.rollback, steps.plan.exclude_patterns
    limits = max_count, budget.get_walk_seconds(False)
    if progress.next_fid is not None:
        page = _select_page(
            steps,
            AllInodes(),
            progress.next_fid,
            *limits,
            lambda fids: snapshot.select_stored_fids(fids, rollback.server_names),
        )
        if rollback.metadata_servers and (patterns or base.exclude_patterns):
            progress = replace(progress, next_included_fid=0)
        return page.fids, replace(progress, next_fid=page.next_fid)
    has_outdated_paths = progress.absent_fids or (base.walk and base.walk.missing_fids)
    if progress.next_included_fid == 0 and has_outdated_paths:
        return BitMap64(), progress
    selection = IncludedInodes(patterns, has_unknown_renames=True)
    page = _select_page(steps, selection, progress.next_included_fid, *limits)
    return page.fids, replace(progress, next_included_fid=page.next_fid)


def _select_page(
    steps: WindowSteps,
    selection: InodeSelection,
    next_fid: int | None,
    max_count: int,
    max_seconds: float,
    filter_fids: Callable[[BitMap64], BitMap64] = lambda fids: fids,
) -> FidPage:
    fids, deadline = BitMap64(), steps.executor.read_clock() + max_seconds
    while next_fid is not None and len(fids) < max_count:
        page = steps.executor.call(SelectInodes(steps.plan_id, selection, next_fid))
        fids |= filter_fids(page.fids)
        next_fid = page.next_fid
        if steps.executor.read_clock() > deadline:
            break
    if len(fids) > max_count:
        return FidPage(take_first_fids(fids, max_count), fids[max_count])
    return FidPage(fids, next_fid)
