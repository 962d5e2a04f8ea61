"""The function that executes each task on a sender."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from fidsync.protocol import tasks as messages
from fidsync.protocol.results import TaskResult
from fidsync.sender.tasks.chunks import copy_chunks
from fidsync.sender.tasks.context import TaskContext
from fidsync.sender.tasks.flags import compare_links, locate_directories
from fidsync.sender.tasks.inodes import copy_inodes
from fidsync.sender.tasks.links import check_links
from fidsync.sender.tasks.log_scan import list_directories, scan_segments

HANDLERS: dict[type, Callable[[TaskContext, Any], TaskResult]] = {
    messages.ScanTask: scan_segments,
    messages.ListTask: list_directories,
    messages.LinkTask: check_links,
    messages.ResolveTask: compare_links,
    messages.LocateTask: locate_directories,
    messages.InodeTask: copy_inodes,
    messages.ChunkTask: copy_chunks,
}


def execute_task(context: TaskContext, task: object) -> TaskResult:
    result = HANDLERS[type(task)](context, task)
    return replace(result, read_runs=context.read_runs)
