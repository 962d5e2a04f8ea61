"""Finds inodes whose names disagree with their links, because a shard has lost transactions."""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, select_fids, to_bitmap
from fidsync.protocol.frames import encode_frame
from fidsync.protocol.receiver import CheckLinkCounts, CheckLinks
from fidsync.protocol.tasks import LinkResult, LinkTask
from fidsync.sender.tasks.context import TaskContext, read_readable_files, read_trusted_links
from fidsync.source.interface import Snapshot


def check_links(context: TaskContext, task: LinkTask) -> LinkResult:
    point_id, runs, fids = task.window.point_id, task.runs, task.fids
    miscounted_fids = context.start_call(context.lookup, CheckLinkCounts(point_id, runs, fids))
    links = encode_frame(read_trusted_links(context.snapshot, BitMap64(), fids))
    request = CheckLinks(point_id, runs, fids, links, task.ignored_directories)
    return LinkResult(
        mislinked_fids=context.lookup(request), miscounted_fids=miscounted_fids.result()
    )


def select_suspects(snapshot: Snapshot, entries: pl.DataFrame, fids: BitMap64) -> BitMap64:
    """Return those of the `fids` of `entries` that need a `LinkTask`.

    Each name of the others is among their links, which do not exceed their link count. If that
    holds for all names of an inode, it is neither mislinked nor miscounted.
    """
    links = read_trusted_links(snapshot, BitMap64(), fids)
    suspect_fids = to_bitmap(entries.join(links, ENTRY_SCHEMA.names(), "anti")["fid"])
    counts = links["fid"].value_counts().filter(pl.col("count") > 1)
    if linked_fids := to_bitmap(counts["fid"]):
        counts = counts.join(read_readable_files(linked_fids, snapshot.count_links)[0], "fid")
        suspect_fids |= linked_fids - select_fids(counts, pl.col("count") <= pl.col("link_count"))
    return suspect_fids
