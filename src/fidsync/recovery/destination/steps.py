"""The steps of an update, in order.

The tasks of one step are independent and idempotent. A step starts when all tasks of the previous
one are durable, so an interrupted update continues by repeating tasks of its current step.
"""

import os
import stat
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple

from pyroaring import BitMap64

from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.destination.directories import closing_descriptor, get_staged_name
from fidsync.recovery.destination.files import open_file, write_files, write_range
from fidsync.recovery.destination.index import DestinationIndex, Disposal, Origin, ResumeKey
from fidsync.recovery.destination.tasks import (
    ENTRY_COST,
    TASK_BYTES,
    EntryTask,
    FailureCounts,
    RangeTask,
    UpdateContext,
    open_destination,
    split_entries,
    split_large_file,
)
from fidsync.recovery.handle import open_cached_view
from fidsync.recovery.tree import iterate_inodes

_DETACHED = f"removed WHERE disposal != {Disposal.RENAME}"
_ATTACHED = f"pending WHERE is_directory AND origin != {Origin.SAME_NAME}"
_LARGE = f"pending WHERE NOT is_directory AND size > {TASK_BYTES}"
_DEFERRED = f"pending WHERE (is_directory OR size > {TASK_BYTES})"


class Step(NamedTuple):
    description: str
    run_task: Callable[[Any], FailureCounts]
    rows: str  # SQL: a table and a condition.
    cost: str = str(ENTRY_COST)  # SQL: the cost of one row.

    def measure_cost(self, index: DestinationIndex, start_key: ResumeKey) -> float:
        query = f"SELECT total({self.cost}) FROM {self.rows} AND fid >= {start_key[0]}"
        return float(index.connection.execute(query).fetchone()[0])

    def list_tasks(
        self, update: UpdateContext, index: DestinationIndex, start_key: ResumeKey
    ) -> Iterator[EntryTask | RangeTask]:
        rows = f"{self.rows} AND fid >= {start_key[0]}"
        if self.run_task is write_range:
            for fid in index.select_fids(f"SELECT fid FROM {rows}"):
                tasks = split_large_file(update, index, fid)
                yield from (task for task in tasks if task.end_key > start_key)
        else:
            query = f"SELECT fid, {self.cost} FROM {rows} ORDER BY fid"
            yield from split_entries(update, index.connection.execute(query))


def detach_entries(task: EntryTask) -> FailureCounts:
    """Free every name that the target tree lacks or gives to another inode."""
    assert task.update.base is not None
    with open_destination(task.update, task.update.base) as (index, directories):
        query = f"SELECT * FROM {_DETACHED} AND fid BETWEEN ? AND ? ORDER BY parent_fid"
        rows = index.connection.execute(query, [task.first_fid, task.last_fid]).fetchall()
        for fid, parent_fid, name, is_directory, disposal in rows:
            with suppress(FileNotFoundError):  # An interrupted task detached it.
                if is_directory:
                    directories.open_writable(fid)
                parent = directories.open_writable(parent_fid)
                # A deleted directory is staged too: other workers may still be emptying it.
                if is_directory or disposal == Disposal.STAGE:
                    staged_name = get_staged_name(fid)
                    os.rename(name, staged_name, src_dir_fd=parent, dst_dir_fd=directories.staging)
                if not is_directory:  # A rename onto a link to the same inode does nothing.
                    os.unlink(name, dir_fd=parent)
    return FailureCounts()


def attach_directories(task: EntryTask) -> FailureCounts:
    with open_destination(task.update, task.update.target) as (index, directories):
        for fid in _select_task_fids(index, _ATTACHED, task):
            directories.open_directory(fid)
    return FailureCounts()


def write_deferred_attributes(task: EntryTask) -> FailureCounts:
    """Finish the inodes that several tasks modify: directories and large files."""
    attributes = AttributeWriter(removes_xattrs=task.update.base is not None)
    with open_destination(task.update, task.update.target) as (index, directories):
        fids = _select_task_fids(index, _DEFERRED, task)
        for inode in iterate_inodes(open_cached_view(task.update.view).read_inodes(fids)):
            if stat.S_ISDIR(inode.mode):
                attributes.write_attributes(directories.open_writable(inode.fid), inode)
                continue
            link = index.list_links("pending", inode.fid)[0]
            with closing_descriptor(open_file(directories, link)) as descriptor:
                attributes.write_attributes(descriptor, inode)
    return attributes.failure_counts


def _select_task_fids(index: DestinationIndex, rows: str, task: EntryTask) -> BitMap64:
    query = f"SELECT fid FROM {rows} AND fid BETWEEN ? AND ?"
    return index.select_fids(query, [task.first_fid, task.last_fid])


# These do not read the repository.
NAMESPACE_STEPS = [
    Step("Removing entries", detach_entries, _DETACHED),
    Step("Creating directories", attach_directories, _ATTACHED),
]
STEPS = [
    *NAMESPACE_STEPS,
    Step(
        "Writing files",
        write_files,
        "pending WHERE NOT is_directory",
        f"{ENTRY_COST} + size * (size BETWEEN 0 AND {TASK_BYTES})",
    ),
    Step("Writing large files", write_range, _LARGE, "size"),
    Step("Setting attributes", write_deferred_attributes, _DEFERRED),
]
