"""Checks a history against the promises of docs/guarantees.md. Imports nothing from fidsync.

Each check receives the events by type, in time order, and yields one message per violation.
"""

import bisect
import heapq
import itertools
import math
from collections import Counter, defaultdict
from operator import attrgetter

from tests.faults import history
from tests.faults.consistency import check_consistency
from tests.faults.disks import DurabilityModel

RECORD_LOSS_FAULTS = {"deregister_consumer", "clear_unread_records"}
SCHEDULING_TOLERANCE_SECONDS = 2


def check_history(event_list, config):
    """Return the messages of the violations by promise."""
    events = group_events(event_list)
    violations = {promise: list(check(events, config)) for promise, check in CHECKS.items()}
    for event in events[history.PromiseViolated]:
        violations.setdefault(event.promise, []).append(event.message)
    return {promise: messages for promise, messages in violations.items() if messages}


def list_missing_observations(event_list, has_directory_repository):
    """Name what a complete trial must have recorded. Without it, a check passes vacuously."""
    events = group_events(event_list)
    steps = {(event.role, event.step) for event in events[history.StepDiscovered]}
    optional_types = {history.PromiseViolated}
    if ("sender", "log records folded") not in steps:
        optional_types |= {history.FlagStored, history.FlagDeleted}
    if not has_directory_repository:
        optional_types |= {
            history.ObjectsConfirmed,
            history.PathLinked,
            history.PathSynced,
            history.PathUnlinked,
        }
    missing_types = (
        set(history.Event.__subclasses__()) - optional_types - set(map(type, event_list))
    )
    missing_roles = {"mds", "oss", "sender", "receiver"} - {role for role, _ in steps}
    return [
        *sorted(f"no {event_type.__name__} event" for event_type in missing_types),
        *sorted(f"no step of role {role}" for role in missing_roles),
    ]


def group_events(event_list):
    events = defaultdict(list)
    for event in sorted(event_list, key=attrgetter("time_ns")):
        events[type(event)].append(event)
    return events


def merge_events(events, *event_types):
    return heapq.merge(
        *(events[event_type] for event_type in event_types), key=attrgetter("time_ns")
    )


def list_windows(events):
    """Return the cut and the first confirmation of each published window, by ascending cut."""
    confirmations = {event.snapshot_name: event for event in events[history.WindowConfirmed][::-1]}
    cuts = {cut.snapshot_name: cut for cut in events[history.CutTaken]}
    windows = [(cuts[name], confirmation) for name, confirmation in confirmations.items()]
    return sorted(windows, key=lambda window: window[0].start_ns)


def list_points(events):
    return [(cut, window) for cut, window in list_windows(events) if window.is_recovery_point]


def check_purge_safety(events, _config):
    """A record is cleared only after it is published or a stored flag covers it."""
    published_indexes, released_indexes, flag_ranges = Counter(), Counter(), defaultdict(list)
    for event in merge_events(
        events,
        history.WindowConfirmed,
        history.RecordsDiscarded,
        history.RecordsCleared,
        history.FlagStored,
        history.FlagDeleted,
    ):
        match event:
            case history.WindowConfirmed():
                published_indexes |= Counter(dict(enumerate(event.indexes)))
            case history.RecordsDiscarded(shard, end_index):
                released_indexes[shard] = max(released_indexes[shard], end_index)
            case history.FlagStored(shard, start_index, end_index):
                heapq.heappush(flag_ranges[shard], (start_index, end_index))
            case history.FlagDeleted(shard, end_index) if end_index > published_indexes[shard]:
                yield f"{event} precedes publication, which is at {published_indexes[shard]}"
            case history.RecordsCleared(shard, end_index):
                limit = max(released_indexes[shard], published_indexes[shard])
                while flag_ranges[shard] and flag_ranges[shard][0][0] <= limit:
                    limit = max(limit, heapq.heappop(flag_ranges[shard])[1])
                released_indexes[shard] = limit
                if not 0 < end_index <= limit:  # Index 0 clears every record.
                    yield f"{event}, but records after {limit} are neither published nor flagged"


def check_durability(events, _config):
    """A power loss at any moment would drop nothing that a receiver has confirmed."""
    model = DurabilityModel()
    for event in merge_events(
        events, history.PathLinked, history.PathSynced, history.ObjectsConfirmed
    ):
        model.apply_event(event)
        for key in event.keys if isinstance(event, history.ObjectsConfirmed) else []:
            if part := model.find_unsynced_part(key):
                yield f"object {key} was confirmed at {event.time_ns} before the fsync of {part}"


def check_monotonicity(events, _config):
    """Point IDs, cuts and indexes advance together, and no reply shows an older position."""
    windows = list_windows(events)
    for (previous_cut, previous), (cut, window) in itertools.pairwise(windows):
        if (
            cut.start_ns < previous_cut.time_ns
            or window.point_id < previous.point_id
            or any(map(int.__lt__, window.indexes, previous.indexes))
            or (window.point_id == previous.point_id and window.indexes != previous.indexes)
        ):
            yield f"{window} does not follow {previous}"
    successors = {cut.snapshot_name: w for (cut, _), (_, w) in itertools.pairwise(windows)}
    for event in events[history.WindowConfirmed]:
        successor = successors.get(event.snapshot_name)
        if successor and successor.time_ns < event.start_ns:
            yield f"the position moved back from {successor} to {event}"


def check_retention(events, config):
    """The newest point, held points and points within `keep_all_seconds` stay listed."""
    confirmations = {window.point_id: window for _, window in list_points(events)[::-1]}
    cuts = {window.point_id: cut for cut, window in list_points(events)}
    for listing in events[history.PointsListed]:
        min_time_ns = listing.time_ns - config.retention.keep_all_seconds * 1e9
        published_ids = [i for i, w in confirmations.items() if w.time_ns < listing.start_ns]
        expected_ids = {
            *sorted(published_ids)[-1:],
            *(point_id for point_id in published_ids if cuts[point_id].start_ns > min_time_ns),
            *(
                sync.point_id
                for sync in events[history.SyncReturned]
                if sync.hold_label and sync.time_ns < listing.start_ns
            ),
        }
        if missing_ids := expected_ids.difference(listing.point_ids):
            yield f"points {sorted(missing_ids)} are missing from {listing}"


def check_no_rescan(events, _config):
    """The idle subtree is read only by initial sync, and after a fault has destroyed records."""
    points = list_points(events)
    cuts = {cut.snapshot_name: cut for cut in events[history.CutTaken]}

    def find_walk_end(time_ns):
        return next((w.time_ns for cut, w in points if cut.start_ns > time_ns), math.inf)

    walks = [(0, find_walk_end(0))] + [
        (event.start_ns, find_walk_end(event.time_ns))
        for event in events[history.FaultsHealed]
        if RECORD_LOSS_FAULTS.intersection(event.fault_names)
    ]
    for event in events[history.IdleSubtreeRead]:
        cut = cuts[event.snapshot_name]
        if not any(start < event.time_ns and cut.start_ns < end for start, end in walks):
            yield str(event)


def check_sync(events, _config):
    """`sync` returns a point that has a cut between the call and its return."""
    points = list_points(events)
    for sync in events[history.SyncReturned]:
        if not any(
            window.point_id == sync.point_id
            and sync.start_ns < cut.start_ns
            and window.time_ns < sync.time_ns
            for cut, window in points
        ):
            yield f"the point of {sync} was not cut and published during the call"


def check_no_silent_lag(events, config):
    """`status` is not ok while the newest point is older than the objective."""
    max_age_seconds = config.monitoring.max_point_age_seconds + SCHEDULING_TOLERANCE_SECONDS
    cuts = {cut.snapshot_name: cut for cut in events[history.CutTaken]}
    cut_time_ns = -math.inf
    # A point is visible before any receiver confirms it, but not before it is submitted.
    for event in merge_events(events, history.WindowSubmitted, history.StatusReturned):
        match event:
            case history.WindowSubmitted(snapshot_name, is_recovery_point=True):
                cut_time_ns = max(cut_time_ns, cuts[snapshot_name].time_ns)
            case history.StatusReturned(start_ns, state="ok"):
                if (age_seconds := (start_ns - cut_time_ns) / 1e9) > max_age_seconds:
                    yield f"{event}, although the newest point was {age_seconds:.1f} s old"


def check_primary_protection(events, config):
    """Only a fault of the source itself delays a client for long, and snapshots do not leak."""
    # An operation has several requests, and two overlapping faults can each leave a barrier.
    max_seconds = 2 * config.replication.barrier_timeout_seconds + SCHEDULING_TOLERANCE_SECONDS
    for event in list_operations_on_healthy_source(events):
        if (seconds := (event.time_ns - event.start_ns) / 1e9) > max_seconds:
            yield f"{event} took {seconds:.1f} s"
    for event in events[history.SnapshotsCounted]:
        if event.snapshot_count > len(config.senders) + 1:
            yield str(event)


def list_operations_on_healthy_source(events):
    outages = [
        event
        for event in events[history.FaultsHealed]
        if any(name.startswith(("mds", "oss")) for name in event.node_names)
    ]
    for event in events[history.OperationReturned]:
        index = bisect.bisect(outages, event.start_ns, key=attrgetter("time_ns"))
        if index == len(outages) or event.time_ns < outages[index].start_ns:
            yield event


CHECKS = {
    "purge_safety": check_purge_safety,
    "durability": check_durability,
    "consistency": check_consistency,
    "monotonicity": check_monotonicity,
    "retention": check_retention,
    "no_rescan": check_no_rescan,
    "sync": check_sync,
    "no_silent_lag": check_no_silent_lag,
    "primary_protection": check_primary_protection,
}
