"""One window's share of comparing what rolled-back servers hold with the backup.

A cursor passes over the backup's FIDs, and the window reads those of these servers. The walk lists
the directories among them, and so finds the inodes that the backup lacks.
"""

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.changelog.fid import MAX_FID, slice_fids
from fidsync.changelog.ranges import MAX_FILE_BYTES
from fidsync.protocol.receiver import (
    AllInodes,
    ReplicationState,
)
from fidsync.protocol.tasks import InodeResult
from fidsync.repository.format.position import Walk
from fidsync.repository.format.rollback import RollbackProgress
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.changes import Changes
from fidsync.sender.window.steps import WindowSteps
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
        )
    if not progress or not base:
        return changes, None

    server_names = progress.rollback.server_names
    page = steps.select_page(
        AllInodes(),
        progress.next_fid,
        budget.get_inode_limit(state.pending_file_count),
        budget.get_walk_seconds(is_background=False),
        lambda fids: snapshot.select_stored_fids(fids, server_names),
    )
    links = steps.lookup_ancestors(progress.absent_fids).filter(is_in_bitmap(progress.absent_fids))
    fids, template = page.fids | to_bitmap(links["fid"]), changes.hints.template

    reused_fids = BitMap64()  # A record may create one of these although the backup has it.
    if progress.next_fid is not None:
        reused_fids = snapshot.select_stored_fids(
            slice_fids(changes.dirty.fids, progress.next_fid, MAX_FID),
            progress.rollback.metadata_servers,
        )
    template = replace(
        template,
        fids=template.fids | fids,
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
    return changes, replace(progress, next_fid=page.next_fid)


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
    is_active = progress.next_fid is not None or walk.missing_fids or absent_fids
    return replace(progress, absent_fids=absent_fids) if is_active else None


def is_comparing_shard(changes: Changes) -> bool:
    progress = changes.hints.template.rollback
    return bool(progress and progress.rollback.metadata_servers)
