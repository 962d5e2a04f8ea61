"""The check that ends a restore: another program can have deleted entries that it has written."""

import os
import stat
from collections.abc import Iterator
from contextlib import closing
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, select_fids
from fidsync.recovery.destination.attributes import SPECIAL_FILE_ACTION
from fidsync.recovery.destination.batches import read_batch
from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    Directories,
    closing_descriptor,
)
from fidsync.recovery.destination.index import (
    DestinationIndex,
    DestinationState,
    Problem,
    ProblemKind,
)
from fidsync.recovery.destination.result import describe_rejection
from fidsync.recovery.destination.tasks import (
    ENTRY_COST,
    MAX_TASK_COST,
    UpdateContext,
    open_destination,
    split_entries,
)
from fidsync.recovery.points.handle import open_cached_view
from fidsync.recovery.points.tree import Link

_IS_SPECIAL = ~(
    has_file_type(stat.S_IFREG) | has_file_type(stat.S_IFDIR) | has_file_type(stat.S_IFLNK)
)


class PresenceTask(NamedTuple):
    """The entries of one written batch, or else the rows of `pending` in a range of FIDs."""

    update: UpdateContext
    batch_id: int | None
    first_fid: int = 0
    last_fid: int = 0
    may_be_merged: bool = False  # An entry is then also present if the existing directory has it.


class AbsentLink(NamedTuple):
    fid: int
    link: Link


def list_presence_tasks(update: UpdateContext, index: DestinationIndex) -> Iterator[PresenceTask]:
    for (batch_id,) in index.connection.execute("SELECT id FROM written_batches").fetchall():
        yield PresenceTask(update, batch_id)
    rows = index.connection.execute(f"SELECT fid, {ENTRY_COST} FROM pending ORDER BY fid")
    for task in split_entries(update, rows, MAX_TASK_COST):
        yield PresenceTask(update, None, task.first_fid, task.last_fid)


def find_absent_links(task: PresenceTask) -> list[AbsentLink]:
    """Omit the entries that are already recorded as lost."""
    with open_destination(task.update, Directories) as (index, directories):
        if task.batch_id is None:
            query = "SELECT fid, parent_fid, name FROM pending WHERE fid BETWEEN ? AND ? ORDER BY 2"
            rows = index.connection.execute(query, [task.first_fid, task.last_fid]).fetchall()
        else:
            rows = read_batch(index, "written_batches", task.batch_id).sort("parent_fid").rows()
        links = [
            AbsentLink(fid, Link(parent_fid, name))
            for fid, parent_fid, name in rows
            if _is_absent(directories, parent_fid, name)
            and not index.is_lost(Link(parent_fid, name))
        ]
        if not (task.may_be_merged and (path := task.update.existing_directory)):
            return links
        with (
            closing_descriptor(os.open(path, DIRECTORY_FLAGS)) as root,
            closing(Directories(index, task.update.target.root_fid, root)) as existing,
        ):
            return [item for item in links if _is_absent(existing, *item.link)]


def record_absent_links(
    index: DestinationIndex, state: DestinationState, task: PresenceTask, links: list[AbsentLink]
) -> None:
    if links and any(SPECIAL_FILE_ACTION in reason for reason in state.failure_counts):
        inodes = open_cached_view(task.update.view).read_inodes(BitMap64(fid for fid, _ in links))
        refused_fids = select_fids(inodes, _IS_SPECIAL)
        links = [item for item in links if item.fid not in refused_fids]
    point_id = task.update.target.point_id
    reason = f"deleted during the restore (--skip-existing --point {point_id} adds it)"
    index.add_problems(Problem(ProblemKind.LOST, *link, reason) for _, link in links)
    if task.batch_id is not None:
        state.batched_count -= len(links)


def _is_absent(directories: Directories, parent_fid: int, name: bytes) -> bool:
    try:
        parent = directories.open_directory(parent_fid)
        # Unlike `lstat`, this asks no storage server of Lustre for the size.
        if not os.access(name, os.F_OK, dir_fd=parent, effective_ids=True, follow_symlinks=False):
            os.lstat(name, dir_fd=parent)
    except PermissionError:  # The restored mode of a directory can deny its owner access.
        return False
    except OSError as error:
        describe_rejection(error)
        return True
    return False
