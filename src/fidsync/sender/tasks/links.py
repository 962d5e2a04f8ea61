"""Finds inodes whose names disagree with their links, because a shard has lost transactions."""

from pyroaring import BitMap64

from fidsync.protocol.frames import encode_frame
from fidsync.protocol.receiver import CheckLinkCounts, CheckLinks
from fidsync.protocol.tasks import LinkResult, LinkTask
from fidsync.sender.tasks.context import TaskContext, read_trusted_links


def check_links(context: TaskContext, task: LinkTask) -> LinkResult:
    point_id, runs, fids = task.window.point_id, task.runs, task.fids
    miscounted_fids = context.start_call(context.lookup, CheckLinkCounts(point_id, runs, fids))
    links = encode_frame(read_trusted_links(context.snapshot, BitMap64(), fids))
    request = CheckLinks(point_id, runs, fids, links, task.ignored_directories)
    return LinkResult(
        mislinked_fids=context.lookup(request), miscounted_fids=miscounted_fids.result()
    )
