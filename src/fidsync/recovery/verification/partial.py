"""A partial check: the changed files and a sample of the others, and the report of its coverage."""

from contextlib import suppress

import msgspec
from pyroaring import BitMap64

from fidsync.recovery.points.handle import ViewHandle, open_cached_view
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.verification.checkpoint import Checkpoint, Comparison
from fidsync.recovery.verification.file_pass import (
    BATCH_INODE_COUNT,
    FINISHED_TABLE_COUNT,
    FilePass,
    get_sample_cycle,
)
from fidsync.recovery.verification.files import check_files
from fidsync.recovery.verification.scrub import Scrubber
from fidsync.recovery.verification.tasks import run_divisible_tasks
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.runs import Run
from fidsync.repository.query.damage import list_damage
from fidsync.repository.query.view import View
from fidsync.repository.store.redundancy import LOSS_ERRORS


class Coverage(msgspec.Struct, frozen=True, kw_only=True):
    changed_since_point_id: int | None
    # The first point of the pass. It omits a later change of a file that it has already passed.
    changed_until_point_id: int | None
    sample_fraction: float | None
    changed_inode_count: int
    sampled_inode_count: int  # In addition to the changed ones.
    entry_count: int  # Of the whole point.
    # Whether the source listed its changes, so that one that replication missed is covered.
    has_source_changes: bool
    has_link_check: bool  # False while the parent index is rebuilt.


def check_covered_files(
    handle: ViewHandle, scrubber: Scrubber, pool: WorkerPool, report_progress: ReportProgress
) -> Comparison:
    """Finish the pass over the covered files, unless a comparison with the source has done that."""
    checkpoint, view = scrubber.checkpoint, open_cached_view(handle)
    state = checkpoint.comparison or checkpoint.partial_check
    if not state or (not checkpoint.comparison and state.epoch != view.point.epoch):
        state = checkpoint.partial_check = Comparison(epoch=view.point.epoch)
    if state.table_index < FINISHED_TABLE_COUNT:
        state.point_ids.append(view.point_id)
        file_pass = FilePass(handle, state, scrubber.writer, pool, report_progress)
        with suppress(*LOSS_ERRORS):
            if not list_damage(view):
                tasks = file_pass.list_tasks(BATCH_INODE_COUNT, BitMap64(), scrubber.batch_bytes)
                for task, (_, summary) in run_divisible_tasks(pool, check_files, tasks):
                    file_pass.add_result(task, summary)
                    scrubber.limit_rate(summary.chunks.data_bytes if summary else 0)
                file_pass.finish_pass()
        if state.checked_point_id is None:
            file_pass.abort_pass("metadata is damaged, so the check of files ended")
    is_writable = view.manifest.format_version > 1
    if state.sample_ranges is not None and state.checked_point_id is not None and is_writable:
        get_sample_cycle(view.scanner.store, checkpoint).write_ranges(state.unsampled_ranges)
    return state


def is_run_covered(checkpoint: Checkpoint, state: Comparison, run: Run) -> bool:
    """Return whether both copies of `run` are read whole. After damage, those of all runs are."""
    base_id = checkpoint.scope.changed_since_point_id if checkpoint.scope else None
    return (
        state.checked_point_id is None
        or (base_id is not None and run.min_point_id > base_id)
        or any(start <= run.first_fid < end for start, end in state.sample_ranges or ())
    )


def describe_coverage(view: View, checkpoint: Checkpoint) -> Coverage | None:
    scope, state = checkpoint.scope, checkpoint.comparison or checkpoint.partial_check
    if not scope or not state:
        return None
    has_base = scope.changed_since_point_id is not None
    asks_source = bool(checkpoint.comparison) and has_base
    return Coverage(
        changed_since_point_id=scope.changed_since_point_id,
        changed_until_point_id=min(state.point_ids) if has_base else None,
        sample_fraction=scope.sample_fraction,
        changed_inode_count=state.changed_inode_count,
        sampled_inode_count=state.inode_count - state.changed_inode_count,
        entry_count=view.point.entry_count,
        has_source_changes=asks_source and not state.lacks_source_changes,
        has_link_check=view.manifest.has_parent_index,
    )
