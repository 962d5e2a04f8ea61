"""The tasks that resolve resync flags: they derive entry weights from the links of inodes."""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    LINK_COUNT_SCHEMA,
    is_in_bitmap,
    select_fids,
    select_miscounted_links,
    to_bitmap,
    to_series,
)
from fidsync.changelog.fid import union_bitmaps
from fidsync.changelog.merge import compute_weights, subtract_entries
from fidsync.protocol.frames import decode_frame
from fidsync.protocol.receiver import LookupLinks, select_sample_keys
from fidsync.protocol.tasks import LocateResult, LocateTask, ResolveResult, ResolveTask
from fidsync.repository.format.tables import WEIGHTS
from fidsync.sender.tasks.context import TaskContext, read_readable_files
from fidsync.sender.tasks.log_scan import read_log, split_scan_task
from fidsync.source.interface import Snapshot


def compare_links(context: TaskContext, task: ResolveTask) -> ResolveResult:
    base_call = context.start_call(_read_base_links, context, task)
    present_fids = task.fids - task.absent_fids
    links, untrusted_fids = _read_snapshot_links(context.snapshot, task, present_fids)
    if not (base := base_call.result()):
        return ResolveResult(untrusted_fids=task.fids)
    base_links, miscounted_fids, suspect_fids = base
    weights = subtract_entries(links, base_links)
    untrusted_fids |= miscounted_fids | (suspect_fids & present_fids & to_bitmap(weights["fid"]))
    added, removed = (weights.filter(weight=weight) for weight in (+1, -1))
    untrusted_fids |= _select_unresolved(context.snapshot, added)
    # Without a rename, a file's only link is more likely outdated than replaced.
    relinked_fids = to_bitmap(added["fid"]) & to_bitmap(removed["fid"]) & task.single_link_fids
    untrusted_fids |= relinked_fids - task.renamed_fids
    if untrusted_fids:
        weights = weights.remove(is_in_bitmap(untrusted_fids))
    context.write_rows(WEIGHTS, weights)
    # With a fixed offset, the weights of many tasks with few differences would have no sample.
    sample_keys = select_sample_keys(weights, task.fids.min())
    return ResolveResult(
        runs=context.runs,
        stats=context.stats,
        sample_keys=sample_keys,
        parent_fids=to_bitmap(weights["parent_fid"]),
        untrusted_fids=untrusted_fids,
    )


def locate_directories(context: TaskContext, task: LocateTask) -> LocateResult:
    directories = BitMap64()
    for scan in split_scan_task(task.scan):
        records, flags = read_log(context, scan)
        weights = compute_weights(records).filter(is_in_bitmap(task.fids))
        directories |= to_bitmap(weights["parent_fid"]) | union_bitmaps(
            flag.directories for flag in flags.values() if flag.fids.intersect(task.fids)
        )
    return LocateResult(directories=directories)


def _read_snapshot_links(
    snapshot: Snapshot, task: ResolveTask, fids: BitMap64
) -> tuple[pl.DataFrame, BitMap64]:
    """Return the links to `fids`, and the FIDs of which those may not be all names."""
    links, unreadable_fids = read_readable_files(fids, snapshot.list_links)
    links = links.unique()
    counts = to_series(task.single_link_fids).to_frame().with_columns(link_count=1)
    counts = counts.cast(LINK_COUNT_SCHEMA)
    if uncounted_fids := fids - task.single_link_fids:
        other_counts, failed_fids = read_readable_files(uncounted_fids, snapshot.count_links)
        counts, unreadable_fids = counts.vstack(other_counts), unreadable_fids | failed_fids
    return links, unreadable_fids | select_miscounted_links(links, counts)


def _read_base_links(
    context: TaskContext, task: ResolveTask
) -> tuple[pl.DataFrame, BitMap64, BitMap64] | None:
    """Return the links in the base, the FIDs with another link count, and those without a count.

    A shard that loses a transaction can leave a link without its entry on another shard. The base
    has the entries, so such an inode has fewer names there than its link count, or no row at all.
    The counts also differ if the parent index lacks a link, whose removal then has no weight.
    """
    if not (fids := task.fids - task.created_fids):
        return ENTRY_SCHEMA.to_frame(), BitMap64(), BitMap64()
    replies = context.lookup_by_owner(fids, LookupLinks)
    if None in replies:
        return None
    links = pl.concat(decode_frame(reply.links) for reply in replies if reply)
    counts = pl.concat(decode_frame(reply.link_counts) for reply in replies if reply)
    counted_fids, miscounted_fids = to_bitmap(counts["fid"]), select_miscounted_links(links, counts)
    uncounted_fids = (miscounted_fids | (fids - task.straddled_fids)) - counted_fids
    return links, miscounted_fids & counted_fids, uncounted_fids | task.outdated_fids


def _select_unresolved(snapshot: Snapshot, links: pl.DataFrame) -> BitMap64:
    """Return the FIDs with a link whose parent is no inode, such as a stripe without a path."""
    if not (parent_fids := to_bitmap(links["parent_fid"])):
        return BitMap64()
    counts, _ = read_readable_files(parent_fids, snapshot.count_links)
    return select_fids(links, is_in_bitmap(parent_fids - to_bitmap(counts["fid"]), "parent_fid"))
