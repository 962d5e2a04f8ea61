"""The steps of an update, in order.

The tasks of one step are independent and idempotent. A step starts when all tasks of the previous
one are durable, so an interrupted update continues by repeating tasks of its current step.
"""

import os
import secrets
import stat
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple

from pyroaring import BitMap64

from fidsync.recovery.destination.attributes import restrict_access
from fidsync.recovery.destination.directories import (
    BaseDirectories,
    TargetDirectories,
    closing_descriptor,
    get_staged_name,
    make_writable,
    move_entry,
    remove_entry,
)
from fidsync.recovery.destination.files import FileWriter, open_file, write_files, write_range
from fidsync.recovery.destination.index import (
    UNKNOWN_FID,
    DestinationIndex,
    Disposal,
    InodeStatus,
    Origin,
    ResumeKey,
    compute_signature,
    summarize_status,
)
from fidsync.recovery.destination.result import TaskResult, describe_rejection
from fidsync.recovery.destination.tasks import (
    ENTRY_COST,
    TASK_BYTES,
    EntryTask,
    RangeTask,
    UpdateContext,
    open_destination,
    split_entries,
    split_large_file,
)
from fidsync.recovery.points.handle import open_cached_tree
from fidsync.recovery.points.point import IS_AVAILABLE
from fidsync.recovery.points.tree import iterate_inodes

_DETACHED = f"removed WHERE disposal != {Disposal.RENAME}"
_ATTACHED = f"pending WHERE is_directory AND origin != {Origin.SAME_NAME}"
_EXISTING = f"pending WHERE is_directory AND origin != {Origin.ABSENT}"
_LARGE = f"pending WHERE NOT is_directory AND size > {TASK_BYTES}"
_DEFERRED = f"pending WHERE (is_directory OR size > {TASK_BYTES})"


class Step(NamedTuple):
    description: str
    run_task: Callable[[Any], TaskResult]
    rows: str  # SQL: a table and a condition.
    cost: str = str(ENTRY_COST)  # SQL: the cost of one row.

    def measure_cost(self, index: DestinationIndex, start_key: ResumeKey) -> float:
        query = f"SELECT total({self.cost}) FROM {self.rows} AND fid >= {start_key[0]}"
        return float(index.connection.execute(query).fetchone()[0])

    def list_tasks(
        self, update: UpdateContext, index: DestinationIndex, start_key: ResumeKey, task_cost: int
    ) -> Iterator[EntryTask | RangeTask]:
        rows = f"{self.rows} AND fid >= {start_key[0]}"
        if self.run_task is write_range:
            for fid in index.select_fids(f"SELECT fid FROM {rows}"):
                tasks = split_large_file(update, index, fid)
                yield from (task for task in tasks if task.end_key > start_key)
        else:
            query = f"SELECT fid, {self.cost} FROM {rows} ORDER BY fid"
            yield from split_entries(update, index.connection.execute(query), task_cost)


def restrict_directories(task: EntryTask) -> TaskResult:
    with open_destination(task.update, BaseDirectories) as (index, directories):
        fids = _select_task_fids(index, _EXISTING, task)
        rows = open_cached_tree(task.update.view).read_inodes(fids)
        for inode in iterate_inodes(rows.filter(IS_AVAILABLE)):
            with suppress(OSError):  # An interrupted update restricted and moved it.
                restrict_access(directories.open_directory(inode.fid), inode)
    return TaskResult()


def detach_entries(task: EntryTask) -> TaskResult:
    """Free every name that the target tree lacks or gives to another inode."""
    result = TaskResult()
    with open_destination(task.update, BaseDirectories) as (index, directories):
        query = f"SELECT * FROM {_DETACHED} AND fid BETWEEN ? AND ? ORDER BY parent_fid"
        rows = index.connection.execute(query, [task.first_fid, task.last_fid]).fetchall()
        for fid, parent_fid, name, _, disposal in rows:
            # An interrupted task may have detached it.
            with suppress(FileNotFoundError, NotADirectoryError):
                parent = directories.open_writable(parent_fid)
                old, new = _detach_entry(parent, name, fid, disposal, directories.staging)
                status = result.signatures.get(fid)
                if old == (status[0] if status else index.get_signature(fid)):
                    result.signatures[fid] = new
    return result


def _detach_entry(
    parent: int, name: bytes, fid: int, disposal: int, staging: int
) -> tuple[int, InodeStatus]:
    """Return the inode's signature before, and its status after."""
    with closing_descriptor(os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=parent)) as handle:
        status = os.fstat(handle)
        if is_directory := stat.S_ISDIR(status.st_mode):
            make_writable(f"/proc/self/fd/{handle}")
        # A deleted directory is staged too: other workers may still be emptying it.
        if is_directory or disposal == Disposal.STAGE:
            staged_name = secrets.token_hex(16) if fid == UNKNOWN_FID else get_staged_name(fid)
            move_entry(parent, name, staging, staged_name)
        if not is_directory:  # A rename onto a link to the same inode does nothing.
            with suppress(FileNotFoundError):
                remove_entry(parent, name)
        is_linked = status.st_nlink > 1 or disposal == Disposal.STAGE
        return compute_signature(status), summarize_status(
            os.fstat(handle) if is_linked else status
        )


def attach_directories(task: EntryTask) -> TaskResult:
    result = TaskResult()
    with open_destination(task.update, TargetDirectories) as (index, directories):
        moved_fids = _select_task_fids(index, f"{_ATTACHED} AND origin = {Origin.OTHER_NAME}", task)
        for fid in _select_task_fids(index, _ATTACHED, task):
            reason = None
            try:
                directories.open_directory(fid)
            except OSError as error:
                reason = describe_rejection(error)
            if fid in moved_fids and directories.discard_unattached(fid):
                reason = reason or "another program created its name during the update"
            if reason:
                result.add_lost_links(index.list_links("pending", fid), reason)
    return result


def write_deferred_attributes(task: EntryTask) -> TaskResult:
    """Finish the inodes that several tasks modify: directories and large files."""
    with open_destination(task.update, TargetDirectories) as (index, directories):
        writer = FileWriter(task.update, directories)
        rows = open_cached_tree(task.update.view).read_inodes(
            _select_task_fids(index, _DEFERRED, task)
        )
        for inode, omission in zip(iterate_inodes(rows), rows["omission"], strict=True):
            links = index.list_links("pending", inode.fid)
            lost_links = list(filter(index.is_lost, links))
            writer.remove_links(lost_links)
            links = [link for link in links if link not in lost_links]
            if omission or not links:
                writer.discard_links(links, omission)
                continue
            try:
                with closing_descriptor(
                    os.dup(directories.open_writable(inode.fid))
                    if stat.S_ISDIR(inode.mode)
                    else open_file(directories, links[0])
                ) as descriptor:
                    writer.attributes.write_attributes(descriptor, inode)
                    writer.result.signatures[inode.fid] = summarize_status(os.fstat(descriptor))
            except OSError as error:
                writer.discard_links(links, describe_rejection(error))
    return writer.result


def _select_task_fids(index: DestinationIndex, rows: str, task: EntryTask) -> BitMap64:
    query = f"SELECT fid FROM {rows} AND fid BETWEEN ? AND ?"
    return index.select_fids(query, [task.first_fid, task.last_fid])


# It precedes the steps that a checkpoint counts.
RESTRICTION_STEP = Step("Restricting access", restrict_directories, _EXISTING)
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
