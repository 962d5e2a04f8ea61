"""The function that executes each request on a repository."""

import functools
from collections.abc import Callable
from typing import Any

from fidsync.protocol import receiver as messages
from fidsync.receiver import commits, extents, links, lookups, predecessors
from fidsync.receiver.bases import record_lookup, record_task
from fidsync.receiver.confirmation import find_confirming_point
from fidsync.receiver.reduce import reduce_weights
from fidsync.receiver.selection import measure_pending_data, select_inodes
from fidsync.receiver.weights import merge_weight_runs
from fidsync.repository.repository import Repository

_HANDLERS: dict[type, Callable[[Repository, Any], object]] = {
    messages.GetManifest: commits.read_state,
    messages.OpenPlan: commits.open_plan,
    messages.Publish: commits.publish_window,
    messages.OpenBackfill: commits.open_backfill,
    messages.CommitBackfill: commits.commit_backfill,
    messages.AddHold: commits.add_hold,
    messages.FindExactPoint: find_confirming_point,
    messages.PutObject: commits.put_object,
    messages.GetObject: commits.get_object,
    messages.ListKeys: commits.list_keys,
    messages.LoadBase: lookups.load_base,
    messages.LookupInodes: lookups.lookup_inodes,
    messages.LookupAncestors: lookups.lookup_ancestors,
    messages.LookupLinks: links.lookup_links,
    messages.EstimateEntryCount: links.estimate_entry_count,
    messages.SelectLargeDirectories: links.select_large_directories,
    messages.CheckLinkCounts: lookups.check_link_counts,
    messages.CheckLinks: lookups.check_links,
    messages.ListWindowRanges: lookups.list_window_ranges,
    messages.ListJobRanges: lookups.list_job_ranges,
    messages.MeasurePendingData: measure_pending_data,
    messages.SelectInodes: select_inodes,
    messages.HashRanges: extents.hash_ranges,
    messages.LookupIntactChunks: extents.lookup_intact_chunks,
    messages.ListEmptyRanges: extents.list_empty_ranges,
    messages.ReplaceChunks: extents.replace_chunks,
    messages.FindPredecessors: predecessors.find_predecessors,
    messages.FindOriginals: predecessors.find_originals,
    messages.MergeTask: merge_weight_runs,
    messages.ReduceTask: functools.partial(record_task, reduce_weights),
}
HANDLERS = {
    request_type: functools.partial(record_lookup, handler)
    if issubclass(request_type, messages.Lookup)
    else handler
    for request_type, handler in _HANDLERS.items()
}
