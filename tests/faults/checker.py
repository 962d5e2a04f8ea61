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
from tests.faults.consistency import (
    check_consistency,
    check_path_rules,
    list_pending_paths,
    list_windows,
    scan_point_trees,
)
from tests.faults.disks import DurabilityModel
from tests.faults.model import Model

DAMAGE_DETECTION_SECONDS = 30  # Without another fault, in the small repository of a trial.
FID_SHARD_SHIFT, FIRST_SHARD_PREFIX = 50, 8  # The high bits of a FID identify its shard.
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
    optional_types = {history.PromiseViolated, history.ObjectDamaged, history.RulesChanged}
    if not any(event.exclude_patterns for event in events[history.RulesChanged]):
        optional_types.add(history.DataRead)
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


def list_points(events):
    """Return each cut of a complete point, with the first reply that reported it as complete."""
    confirmations = defaultdict(list)
    for event in events[history.WindowConfirmed]:
        confirmations[event.complete_point_id].append(event)
    points = []
    for cut, window in list_windows(events):
        replies = (e for e in confirmations[window.point_id] if e.time_ns >= window.time_ns)
        if reply := next(replies, None):
            points.append((cut, reply))
    return points


def count_healthy_seconds(events, start_ns, end_ns):
    faulty_ns = sum(
        max(min(end_ns, event.time_ns) - max(start_ns, event.start_ns), 0)
        for event in events[history.FaultsHealed]
    )
    return (end_ns - start_ns - faulty_ns) / 1e9


def check_purge_safety(events, _config):
    """A record is cleared only after its publication is confirmed or a stored flag covers it."""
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
            case history.WindowConfirmed(is_tentative=False):
                published_indexes |= Counter(event.map_indexes())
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


def check_pending_records(events, _config):
    """Unless the cap has flagged it, a CLOSE record stays while the data before it is pending."""
    closes, models = defaultdict(list), defaultdict(Model)
    for event in events[history.OperationReturned]:
        operation, model = event.operation, models[event.client_name]
        if operation.name == "close":
            closes[model.open_inodes[operation.handle_id].fid].append(event)
        if operation.name not in ("write", "truncate"):
            model.apply_operation(operation, event.created_fid)

    released_indexes, clears = Counter(), defaultdict(list)
    types = history.RecordsCleared, history.RecordsDiscarded, history.FlagStored
    for event in merge_events(events, *types):
        if event.end_index > (start_index := released_indexes[event.shard_index]):
            released_indexes[event.shard_index] = event.end_index
            if isinstance(event, history.RecordsCleared):
                clears[event.shard_index].append((start_index, event))

    pending_times = {
        (fid, point_id): listing.start_ns
        for listing in events[history.PointsListed]
        for fid, point_ids in listing.pending_point_ids.items()
        for point_id in point_ids
        if fid in closes
    }
    pairs = {b[1].point_id: (a, b) for a, b in list(itertools.pairwise(list_windows(events)))[::-1]}
    for (fid, point_id), pending_ns in pending_times.items():
        if point_id not in pairs:
            continue
        (base_cut, base), (cut, window) = pairs[point_id]
        shard = (fid >> FID_SHARD_SHIFT) - FIRST_SHARD_PREFIX
        base_index, end_index = (event.map_indexes().get(shard) for event in (base, window))
        if (
            None not in (base_index, end_index)
            and base_index < end_index
            and any(
                base_cut.time_ns < close.start_ns and close.time_ns < cut.start_ns
                for close in closes[fid]
            )
        ):
            for start_index, clear in clears[shard]:
                has_record = start_index <= base_index and end_index <= clear.end_index
                if has_record and clear.time_ns < pending_ns:
                    yield f"{clear}, while the data of FID {fid} in window {point_id} was pending"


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
        old_indexes = previous.map_indexes()
        if (
            cut.start_ns < previous_cut.time_ns
            or window.point_id < previous.point_id
            or any(
                index < old_indexes.get(shard, 0) for shard, index in window.map_indexes().items()
            )
            or (window.point_id == previous.point_id and window.indexes != previous.indexes)
        ):
            yield f"{window} does not follow {previous}"
    successors = {cut.snapshot_name: w for (cut, _), (_, w) in itertools.pairwise(windows)}
    for event in events[history.WindowConfirmed]:
        successor = successors.get(event.snapshot_name)
        if successor and successor.time_ns < event.start_ns:
            yield f"the position moved back from {successor} to {event}"
    advances = []
    for event in merge_events(events, history.WindowConfirmed, history.PointsListed):
        index = bisect.bisect_left(advances, event.start_ns, key=attrgetter("time_ns"))
        if index and event.complete_point_id < (newer := advances[index - 1]).complete_point_id:
            yield f"the newest complete point moved back to {event.complete_point_id} after {newer}"
        newest_id = advances[-1].complete_point_id if advances else 0
        if isinstance(event, history.WindowConfirmed) and event.complete_point_id > newest_id:
            advances.append(event)


def check_retention(events, config):
    """The last point, the job's, held points and those within `keep_all_seconds` stay listed."""
    confirmations = {window.point_id: window for _, window in list_windows(events)[::-1]}
    cuts = {window.point_id: cut for cut, window in list_windows(events)}
    for listing in events[history.PointsListed]:
        min_time_ns = listing.time_ns - config.retention.keep_all_seconds * 1e9
        published_ids = [i for i, w in confirmations.items() if w.time_ns < listing.start_ns]
        expected_ids = {
            *sorted(published_ids)[-1:],
            *filter(None, [listing.job_point_id]),
            *(point_id for point_id in published_ids if cuts[point_id].start_ns > min_time_ns),
            *(
                sync.point_id
                for sync in events[history.SyncReturned]
                if sync.hold_label and sync.time_ns < listing.start_ns
            ),
        }
        if missing_ids := expected_ids.difference(listing.point_ids):
            yield f"points {sorted(missing_ids)} are missing at {listing.time_ns}"


def check_no_rescan(events, _config):
    """Only initial sync, `resync` and the repair of a lost object read the idle subtree."""
    points = list_points(events)
    cuts = {cut.snapshot_name: cut for cut in events[history.CutTaken]}
    syncs = [sync for sync in events[history.SyncReturned] if not sync.path]
    walks = [(0, points[0][1].time_ns if points else math.inf)]
    for resync in events[history.IdleResyncRequested]:
        end_times = (sync.time_ns for sync in syncs if sync.start_ns > resync.time_ns)
        walks.append((resync.start_ns, next(end_times, math.inf)))
    repairs = []
    for loss in events[history.ObjectDamaged]:
        if loss.has_idle_files:
            reads = (read for read in events[history.PointRead] if loss.key in read.lost_keys)
            point_id = max((read.point_id for read in reads), default=0)
            end_times = (
                reply.time_ns
                for cut, reply in points
                if reply.complete_point_id > point_id and cut.start_ns > loss.time_ns
            )
            repairs.append((loss, next(end_times, math.inf)))
    for event in events[history.IdleSubtreeRead]:
        cut = cuts[event.snapshot_name]
        intervals = walks + [
            (loss.time_ns, end)
            for loss, end in repairs
            if loss.idle_fids is None or len(event.fids & loss.idle_fids) == event.inode_count
        ]
        if not any(start < event.time_ns and cut.start_ns < end for start, end in intervals):
            yield str(event)


def check_sync(events, _config):
    """`sync` returns a point that was cut during the call, is exact, and follows every resync."""
    points, windows = list_points(events), list_windows(events)
    cut_times = {cut.snapshot_name: cut.start_ns for cut, _ in windows}
    for sync in events[history.SyncReturned]:
        if not any(
            (reply.point_id if sync.path else reply.complete_point_id) == sync.point_id
            and sync.start_ns < cut.start_ns
            and reply.time_ns < sync.time_ns
            for cut, reply in (windows if sync.path else points)
        ):
            yield f"the point of {sync} was not cut and published during the call"
        if not any(
            sync.point_id <= (reply.point_id if sync.path else reply.complete_point_id)
            for reply in events[history.WindowConfirmed]
            if not reply.is_tentative and reply.time_ns < sync.time_ns
            if sync.start_ns < cut_times[reply.snapshot_name]
        ):
            yield f"the loss of the newest manifest could undo the point of {sync}"
        for resync in events[history.IdleResyncRequested]:
            read_count = sum(
                read.inode_count
                for read in events[history.IdleSubtreeRead]
                if resync.start_ns < read.time_ns < sync.time_ns
            )
            if not sync.path and resync.time_ns < sync.start_ns and read_count < resync.inode_count:
                yield f"{sync} precedes the end of {resync}, which had read {read_count} inodes"
    path_syncs = [sync for sync in events[history.SyncReturned] if sync.path]
    for read, tree in scan_point_trees(events):
        for sync in path_syncs:
            if sync.point_id == read.point_id and sync.time_ns < read.start_ns:
                for path in list_pending_paths(tree):
                    if f"{path}/".startswith(f"{sync.path}/") or sync.path.startswith(f"{path}/"):
                        yield f"{path!r} is pending in the point of {sync}"


def check_no_silent_lag(events, config):
    """`status` is not ok while the newest complete point is older than the objective."""
    max_age_seconds = config.monitoring.max_point_age_seconds + SCHEDULING_TOLERANCE_SECONDS
    cuts = {cut.snapshot_name: cut for cut in events[history.CutTaken]}
    cut_time_ns, cut_times = -math.inf, {}
    # A point is visible before any receiver confirms it, but not before it is submitted.
    for event in merge_events(events, history.ManifestSubmitted, history.StatusReturned):
        match event:
            case history.ManifestSubmitted(snapshot_name, point_id, _, complete_point_id):
                cut_times[point_id] = max(cut_times.get(point_id, 0), cuts[snapshot_name].time_ns)
                cut_time_ns = max(cut_time_ns, cut_times.get(complete_point_id, -math.inf))
            case history.StatusReturned(start_ns, state="ok"):
                if (age_seconds := (start_ns - cut_time_ns) / 1e9) > max_age_seconds:
                    yield f"{event}, although the newest point was {age_seconds:.1f} s old"


def check_damage(events, _config):
    """Only the loss of every copy costs anything, and `status` is not ok while it does."""
    destroyed_keys, lost_keys = set(), defaultdict(set)
    for read in events[history.PointRead]:
        lost_keys[read.point_id].update(read.lost_keys)
    listing, ok_statuses, loss_times = None, [], {}
    types = history.ObjectDamaged, history.PointRead, history.PointsListed, history.StatusReturned
    for event in merge_events(events, *types):
        match event:
            case history.ObjectDamaged(key, is_lost=True):
                destroyed_keys.add(key)
            case history.PointRead(point_id):
                for key in event.lost_keys:
                    loss_times.setdefault(key, event.time_ns)
                    if key not in destroyed_keys:
                        yield f"point {point_id} lacks object {key}, which no fault destroyed"
            case history.StatusReturned(start_ns, state="ok") if listing:
                if listing.time_ns < start_ns:
                    ok_statuses.append((event, listing))
            case history.PointsListed():
                # `status` ran between two listings, so it is judged by what they have in common.
                for ok_status, previous in list(ok_statuses):
                    if ok_status.time_ns < event.start_ns:
                        ok_statuses.remove((ok_status, previous))
                    elif any(
                        manifest.complete_point_id > event.complete_point_id
                        and manifest.time_ns < ok_status.time_ns
                        for manifest in events[history.ManifestSubmitted]
                    ):
                        continue  # The listing has read an older manifest than `status` may have.
                    old_id, new_id = previous.complete_point_id, event.complete_point_id
                    if old_id == new_id and previous.is_damaged and event.is_damaged:
                        yield f"{ok_status}, although point {new_id} was known to be damaged"
                    for key in lost_keys[old_id] & lost_keys[new_id] & loss_times.keys():
                        seconds = count_healthy_seconds(events, loss_times[key], ok_status.start_ns)
                        if seconds > DAMAGE_DETECTION_SECONDS:
                            yield f"{ok_status}, {seconds:.0f} s after the loss of {key}"
                listing = event


def check_primary_protection(events, config):
    """Only a fault of the source itself delays a client for long, and snapshots do not leak."""
    # An operation has several requests, and two overlapping faults can each leave a barrier.
    max_seconds = 2 * config.replication.barrier_timeout_seconds + SCHEDULING_TOLERANCE_SECONDS
    for event in list_operations_on_healthy_source(events):
        if (seconds := (event.time_ns - event.start_ns) / 1e9) > max_seconds:
            yield f"{event} took {seconds:.1f} s"
    for event in events[history.SnapshotsCounted]:
        # One for each coordinator, one for the job, and one because a count can span two windows.
        if event.snapshot_count > len(config.senders) + 2:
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
    "pending_records": check_pending_records,
    "durability": check_durability,
    "consistency": check_consistency,
    "path_rules": check_path_rules,
    "damage": check_damage,
    "monotonicity": check_monotonicity,
    "retention": check_retention,
    "no_rescan": check_no_rescan,
    "sync": check_sync,
    "no_silent_lag": check_no_silent_lag,
    "primary_protection": check_primary_protection,
}
