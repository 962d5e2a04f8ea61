"""Entries that were deleted from a destination while its restore was interrupted."""

import os
from collections.abc import Iterable
from contextlib import closing

from fidsync.recovery.destination.batches import scan_written_links
from fidsync.recovery.destination.directories import Directories
from fidsync.recovery.destination.index import (
    DestinationIndex,
    DestinationState,
    Problem,
    ProblemKind,
)
from fidsync.recovery.destination.result import describe_rejection
from fidsync.recovery.points.tree import Link


def clear_plan(index: DestinationIndex) -> None:
    for table in ("pending", "batches", "written_batches", "problems"):
        index.connection.execute(f"DELETE FROM {table}")


def record_deleted_entries(index: DestinationIndex, state: DestinationState, root: int) -> None:
    """Record each written entry that the tree lacks as lost."""
    assert state.target is not None
    point_id = state.target.point_id
    reason = f"deleted during the restore (--skip-existing --point {point_id} adds it)"

    def record_absent_links(links: Iterable[Link]) -> int:
        problems = []
        for link in links:
            try:
                os.lstat(link.name, dir_fd=directories.open_directory(link.parent_fid))
            except OSError as error:
                describe_rejection(error)
                if not index.is_lost(link):
                    problems.append(Problem(ProblemKind.LOST, *link, reason))
        index.add_problems(problems)
        return len(problems)

    with closing(Directories(index, state.target.root_fid, root)) as directories:
        state.batched_count -= record_absent_links(scan_written_links(index))
        rows = index.connection.execute("SELECT parent_fid, name FROM pending")
        record_absent_links(map(Link._make, rows))
