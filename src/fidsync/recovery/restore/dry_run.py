"""`restore --dry-run`: the walk of a restore, with a temporary index and no writes."""

import os
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

import msgspec
from pyroaring import BitMap64

from fidsync.recovery.destination.batches import read_batch
from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    Directories,
    closing_descriptor,
)
from fidsync.recovery.destination.index import DestinationIndex, ProblemKind, open_index
from fidsync.recovery.destination.selection import CopyPlanner, EarlierStages
from fidsync.recovery.destination.staging import INDEX_NAME
from fidsync.recovery.destination.tasks import ENTRY_COST
from fidsync.recovery.points.handle import create_handle
from fidsync.recovery.points.point import PointTree
from fidsync.recovery.restore.procedure import Restore
from fidsync.recovery.restore.stages import Stage, find_links, plan_stages


class StageSize(msgspec.Struct):
    path: bytes | None  # Of --first. None for the rest.
    file_count: int = 0  # The names of all types but directories.
    directory_count: int = 0
    byte_count: int = 0  # With holes. A file with hard links counts once, in its first stage.
    omitted_count: int = 0  # The pending and damaged entries that the tables reveal.


class RestoreSize(msgspec.Struct):
    point_id: int
    stages: list[StageSize]


def measure_restore(
    restore: Restore, first_paths: Sequence[bytes], existing_path: Path | None
) -> RestoreSize:
    """Count what `restore` would write. It skips the names that `existing_path` has."""
    tree, counted_fids = restore.open_tree(restore.selector), BitMap64()
    stages = plan_stages(restore.selection, first_paths)
    sizes = [_measure_stage(restore, tree, stage, existing_path, counted_fids) for stage in stages]
    return RestoreSize(tree.point.point_id, sizes)


def _measure_stage(
    restore: Restore,
    tree: PointTree,
    stage: Stage,
    existing_path: Path | None,
    counted_fids: BitMap64,
) -> StageSize:
    """`counted_fids` has the inodes that earlier stages had rows for, and gains this stage's."""
    size = StageSize(stage.path)
    if not stage.selection:
        return size
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        index = stack.enter_context(open_index(directory / INDEX_NAME))
        index.create_tables()
        state = restore.create_state(0, tree, tree.resolve_path(restore.selection.root), "")
        assert state.target and state.listing
        existing = None
        if existing_path:
            root = stack.enter_context(closing_descriptor(os.open(existing_path, DIRECTORY_FLAGS)))
            existing = stack.enter_context(closing(Directories(index, state.target.root_fid, root)))
        earlier = EarlierStages(find_links(tree, stage.skipped_paths), BitMap64(), BitMap64())
        planner = CopyPlanner(index, tree, state, stage.selection, existing, (), earlier)
        planner.plan_roots()
        while True:
            planner.plan_round(create_handle(restore.repository, tree.view), restore.pool)
            for file_count, byte_count in _remove_batches(index):
                size.file_count += file_count
                size.byte_count += byte_count
            restore.report_progress("Listing files", size.file_count, None)
            if not state.listing.levels:
                break
        query = "SELECT fid, is_directory, max(size), count(*) FROM pending GROUP BY fid"
        for fid, is_directory, byte_count, name_count in index.connection.execute(query):
            is_new = fid not in counted_fids and fid not in state.listing.existing_fids
            counted_fids.add(fid)
            if is_directory:
                size.directory_count += is_new
            else:
                size.file_count += name_count
                size.byte_count += byte_count * is_new
        kinds = ProblemKind.LOST, ProblemKind.INCOMPLETE, ProblemKind.PENDING
        size.omitted_count = sum(len(index.list_problems(kind)) for kind in kinds)
        for link, _ in index.list_problems(ProblemKind.MOUNTPOINT):
            path = os.fsdecode(index.get_path(link))
            restore.warn(f"the counts omit the mountpoint {path}; name it as DESTINATION instead")
    return size


def _remove_batches(index: DestinationIndex) -> Iterator[tuple[int, int]]:
    """Yield the number of files and the bytes of each."""
    for batch_id, cost in index.connection.execute("SELECT id, cost FROM batches").fetchall():
        file_count = read_batch(index, "batches", batch_id).height
        yield file_count, cost - file_count * ENTRY_COST
    index.connection.execute("DELETE FROM batches")
