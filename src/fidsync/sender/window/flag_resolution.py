"""Updates the entries of flagged directories at a cost that follows the window's dirty FIDs.

Every entry that a window adds or removes belongs to a FID in its records or flags. The links of
those FIDs in the snapshot, minus their links in the base, are therefore the weights of all changed
entries. Each directory takes its weights from exactly one origin: from the records if no flag
names it, and otherwise from the links or from a listing.
"""

from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.protocol.receiver import EstimateEntryCount, ReduceResult, ReplicationState
from fidsync.protocol.tasks import InodeResult, LocateResult, LocateTask, ResolveResult, ResolveTask
from fidsync.repository.format.position import ResumePosition
from fidsync.sender.reconciliation.walk import is_active
from fidsync.sender.window.changes import Changes
from fidsync.sender.window.steps import Metadata, WindowSteps

_LINKS_PER_TASK = (4096, 100_000)
# Listing this many entries costs about as much as comparing the links of one FID.
_ENTRIES_PER_FID = 2
# Each `LocateTask` carries them all, and more would lead to nearly every flag.
_MAX_UNTRUSTED_FID_COUNT = 100_000


def resolve_flags(
    steps: WindowSteps,
    state: ReplicationState,
    changes: Changes,
    metadata: Metadata,
    directories: BitMap64,
) -> Metadata:
    """Replace the entries of those flagged `directories` that need no listing.

    The result counts them among its `listed_directories`, and the caller must list the others.
    """
    base, dirty = state.position, changes.dirty
    if not base or _has_unrecorded_differences(steps, state, base, changes):
        return metadata
    fids = dirty.fids - (dirty.created & dirty.removed) - BitMap64([ROOT_FID])
    entry_count = steps.lookup(EstimateEntryCount(directories))
    if entry_count is None or entry_count <= _ENTRIES_PER_FID * len(fids):
        return metadata

    inconsistent_fids = _select_inconsistent(base, changes, fids)
    links = _compare_links(steps, base, changes, metadata.inodes, fids - inconsistent_fids)
    untrusted_fids = inconsistent_fids | links.untrusted_fids
    # A difference in a directory that no record names proves that some link is wrong.
    if links.parent_fids - dirty.directories or len(untrusted_fids) > _MAX_UNTRUSTED_FID_COUNT:
        return metadata
    # The base can differ from these in entries that no record names.
    directories = directories - base.dangling_parent_fids - base.unreadable_fids
    directories -= _locate_directories(steps, changes, untrusted_fids)
    ignored_directories = links.parent_fids - directories
    weights = steps.merge_weight_runs(links, ignored_directories)
    tasks = steps.create_reduce_tasks(weights, ignored_directories, BitMap64())
    results = [ReduceResult(stats=links.stats), *steps.collect_results(tasks)]
    return metadata._replace(
        entries=metadata.entries.merge_results(results),
        listed_directories=metadata.listed_directories | directories,
    )


def _has_unrecorded_differences(
    steps: WindowSteps, state: ReplicationState, base: ResumePosition, changes: Changes
) -> bool:
    """Return whether an entry can differ from the base although no record names its FID.

    A window that follows a restart or lost records has no flagged directories.
    """
    migration = changes.migration
    return bool(
        state.damage
        or is_active(changes.walk)
        or base.unwalked_fids
        or changes.dirty.migrations
        or migration.directories
        or base.directory_aliases
        or steps.plan.rollback
        or base.rollback
    )


def _select_inconsistent(base: ResumePosition, changes: Changes, fids: BitMap64) -> BitMap64:
    """Return the `fids` whose links are known to disagree with their entries."""
    return fids & (base.mislinked_fids | changes.miscounted_fids)


def _compare_links(
    steps: WindowSteps, base: ResumePosition, changes: Changes, inodes: InodeResult, fids: BitMap64
) -> ResolveResult:
    parts = steps._partition_fids(fids, _LINKS_PER_TASK)
    tasks = (
        ResolveTask(
            window=steps.window,
            fids=part,
            absent_fids=part & inodes.absent_fids,
            single_link_fids=part & inodes.single_link_fids,
            created_fids=part & changes.dirty.created,
            renamed_fids=part & changes.dirty.renamed,
            straddled_fids=part & changes.scan.straddled_fids,
            outdated_fids=part & base.unread_fids,
        )
        for part in parts
    )
    return ResolveResult().merge_results(steps.stream_results(tasks, len(parts)))


def _locate_directories(steps: WindowSteps, changes: Changes, fids: BitMap64) -> BitMap64:
    """Return at least the directories in which the window has changed a name of `fids`."""
    if not fids:
        return BitMap64()
    tasks = [LocateTask(steps.window, scan, fids) for scan in steps.create_scan_tasks()]
    result = LocateResult().merge_results(steps.stream_results(tasks, len(tasks)))
    return changes.migration.add_striped_directories(result.directories)
