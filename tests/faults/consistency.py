"""Checks that what each point reports as exact equals the model at one moment within its cut.

A client's state after its operation k can exist from the start of operation k until operation k + 1
returns. A point is consistent if one moment of the cut lies in such an interval for every client,
with a state equal to that client's files in the point. Hence a point has every operation that
returned before its cut, none that started after it, and no operation without all those, of any
client, that returned before that operation started.
"""

import itertools
import math
from collections import defaultdict, deque
from typing import NamedTuple

from msgspec.structs import asdict, replace

from tests.faults.history import (
    CutTaken,
    DataRead,
    OperationReturned,
    PointRead,
    RulesChanged,
    WindowConfirmed,
)
from tests.faults.model import (
    DAMAGE_OMISSIONS,
    PENDING_OMISSIONS,
    Model,
    Omission,
    apply_omissions,
    get_client_name,
    is_excluded,
    list_excluded_fids,
)


class State(NamedTuple):
    start_ns: float
    end_ns: float
    tree: dict


class ClientReplay:
    """Replays one client's operations. Cuts must be passed in order of their start."""

    def __init__(self, operations):
        self._operations = operations
        self._model = Model()
        self._state_count = 0
        self._states = deque()

    def list_states(self, cut):
        """Return the consecutive states that can have existed during `cut`."""
        operations = self._operations
        while (index := self._state_count) <= len(operations):
            start_ns = operations[index - 1].start_ns if index else 0
            if start_ns > cut.time_ns:
                break
            if index:
                event = operations[index - 1]
                self._model.apply_operation(event.operation, event.created_fid)
            end_ns = operations[index].time_ns if index < len(operations) else math.inf
            if end_ns >= cut.start_ns:
                self._states.append(State(start_ns, end_ns, self._model.create_tree()))
            self._state_count += 1
        while self._states[0].end_ns < cut.start_ns:
            self._states.popleft()
        return [state for state in self._states if state.start_ns <= cut.time_ns]


def scan_point_trees(events):
    """Yield each `PointRead` with its whole tree."""
    tree = {}
    for event in events[PointRead]:
        tree = {path: entry for path, entry in (tree | event.changes).items() if entry}
        yield event, tree


def list_pending_paths(tree):
    return sorted(path for path, entry in tree.items() if entry.omission in PENDING_OMISSIONS)


def create_replays(events):
    operations = defaultdict(list)
    for event in events[OperationReturned]:
        operations[event.client_name].append(event)
    names = {get_client_name(path) for read in events[PointRead] for path in read.changes} - {None}
    return {name: ClientReplay(operations[name]) for name in sorted(names.union(operations))}


def list_windows(events):
    """Return the cut and the first confirmation of each published window, by ascending cut."""
    confirmations = {event.snapshot_name: event for event in events[WindowConfirmed][::-1]}
    cuts = {cut.snapshot_name: cut for cut in events[CutTaken]}
    windows = [(cuts[name], confirmation) for name, confirmation in confirmations.items()]
    return sorted(windows, key=lambda window: window[0].start_ns)


def check_consistency(events, config):
    trees = defaultdict(list)  # The distinct results of reading each point.
    for event, tree in scan_point_trees(events):
        if event.is_complete and (paths := list_pending_paths(tree)):
            yield f"point {event.point_id} is listed as complete, but {paths[0]!r} is pending"
        versions = trees[event.point_id]
        if versions and (differences := list_changes_of_exact_files(versions[-1], tree)):
            yield f"point {event.point_id} changed after its publication: {differences[0]}"
        if versions[-1:] != [tree]:
            versions.append(tree)

    replays = create_replays(events)
    # A point has several cuts if the source was idle, and must equal the source at each of them.
    for cut, window in list_windows(events):
        for tree in trees[window.point_id]:
            if mismatch := find_mismatch(tree, cut, replays, config.source.barrier_stops_storage):
                yield f"point {window.point_id} at cut {cut.snapshot_name}: {mismatch}"


def list_changes_of_exact_files(earlier, later):
    """Backfill may add what was pending. `check_damage` judges what is marked as damaged."""
    damaged_prefixes = tuple(
        f"{path}/"
        for tree in (earlier, later)
        for path, entry in tree.items()
        if entry.omission in DAMAGE_OMISSIONS
    )
    earlier, later = (
        {path: entry for path, entry in tree.items() if not f"{path}/".startswith(damaged_prefixes)}
        for tree in (earlier, later)
    )
    return list_differences(apply_omissions(later, earlier, PENDING_OMISSIONS), earlier)


def check_path_rules(events, _config):
    """Points use the configured rules, omit only excluded data, and read none of it."""
    patterns = {}
    for event, tree in scan_point_trees(events):
        patterns[event.point_id] = event.exclude_patterns
        for path, entry in tree.items():
            is_omitted = entry.omission == Omission.EXCLUDED_DATA
            if is_omitted and not is_excluded(path, event.exclude_patterns):
                yield f"point {event.point_id} has no data for {path!r}, which no rule excludes"

    replays, read_fids = create_replays(events), defaultdict(set)
    for event in events[DataRead]:
        read_fids[event.snapshot_name] |= event.fids
    for cut, window in list_windows(events):
        if (actual := patterns.get(window.point_id)) is None:
            continue
        configured = [[]]  # All rules under which a sender can have worked on the window.
        for change in events[RulesChanged]:
            is_synced = window.point_id >= (change.first_point_id or math.inf)
            if is_synced or (change.time_ns < cut.start_ns and not change.keeps_previous):
                configured = [change.exclude_patterns]
            elif change.time_ns < window.time_ns:
                configured.append(change.exclude_patterns)
        if actual not in configured:
            yield f"point {window.point_id} has the rules {actual}, expected one of {configured}"
        for replay in replays.values() if actual else []:
            fids = read_fids[cut.snapshot_name]
            for state, rules in itertools.product(replay.list_states(cut), configured):
                files = {path: entry for path, entry in state.tree.items() if entry.fid in fids}
                fids = list_excluded_fids(files, rules)
            if fids:
                paths = [path for path, entry in files.items() if entry.fid in fids]
                yield f"excluded {paths[:3]} were read at the cut of point {window.point_id}"


def find_mismatch(tree, cut, replays, barrier_stops_storage):
    intervals = [(cut.start_ns, cut.time_ns)]
    omitted = {path: entry for path, entry in tree.items() if entry.omission}
    client_files = defaultdict(dict)
    for path, entry in tree.items():
        client_files[get_client_name(path)][path] = entry
    for client_name, replay in replays.items():
        files, model_states = client_files[client_name], replay.list_states(cut)
        states = [s._replace(tree=apply_omissions(s.tree, omitted)) for s in model_states]
        if not barrier_stops_storage:
            states = accept_concurrent_writes(files, states)
        matches = [(state.start_ns, state.end_ns) for state in states if state.tree == files]
        matches += [
            (after.start_ns, before.end_ns)
            for before, after in itertools.pairwise(model_states)
            if is_partial_write(files, before.tree, after.tree, omitted)
        ]
        if not matches:
            differences = min((list_differences(files, state.tree) for state in states), key=len)
            return f"{len(differences)} differences from the closest state: {differences[:3]}"
        intervals = {
            (max(start, match_start), min(end, match_end))
            for (start, end), (match_start, match_end) in itertools.product(intervals, matches)
            if max(start, match_start) <= min(end, match_end)
        }
        if not intervals:
            return f"the files of client {client_name} are not from the same moment as the others"
    return None


def accept_concurrent_writes(files, states):
    """Give `states` the data of each of `files` whose stripes all existed during the cut.

    Without a barrier, each storage server takes its snapshot at a moment of its own.
    """
    versions, accepted = defaultdict(list), defaultdict(dict)
    for entry in (entry for state in states for entry in state.tree.values()):
        versions[entry.fid].append(entry)
    for entry in files.values():
        candidates = versions[entry.fid]
        hashes = (version.stripe_hashes for version in (entry, *candidates))
        if (
            entry.mtime_ns in {version.mtime_ns for version in candidates}
            and min(v.size for v in candidates) <= entry.size <= max(v.size for v in candidates)
            and all(a in expected for a, *expected in itertools.zip_longest(*hashes, fillvalue=""))
        ):
            names = ("size", "mtime_ns", "stripe_hashes")
            accepted[entry.fid] = {name: getattr(entry, name) for name in names}
    return [
        state._replace(tree={path: replace(e, **accepted[e.fid]) for path, e in state.tree.items()})
        for state in states
    ]


def is_partial_write(tree, before, after, omitted):
    """Return whether `tree` has an operation on some, but not all, servers of a striped file."""
    written_paths = {
        path
        for path in before.keys() & after.keys()
        if before[path].size != after[path].size
        or before[path].stripe_hashes != after[path].stripe_hashes
    }
    before, after = apply_omissions(before, omitted), apply_omissions(after, omitted)
    if not tree.keys() == before.keys() == after.keys():
        return False
    for path, entry in tree.items():
        old, new = before[path], after[path]
        if path not in written_paths:
            if not entry == old == new:
                return False
            continue
        hashes = (entry.stripe_hashes, old.stripe_hashes, new.stripe_hashes)
        stripes = itertools.zip_longest(*hashes, fillvalue="")
        attributes = replace(entry, size=new.size, stripe_hashes=new.stripe_hashes)
        if not (
            attributes in (new, replace(new, mtime_ns=old.mtime_ns))
            and min(old.size, new.size) <= entry.size <= max(old.size, new.size)
            and all(actual in expected for actual, *expected in stripes)
        ):
            return False
    return True


def list_differences(actual, expected):
    return [
        *(f"{path!r} is missing" for path in sorted(expected.keys() - actual.keys())),
        *(f"{path!r} is unexpected" for path in sorted(actual.keys() - expected.keys())),
        *(
            f"{path!r} has {field} {getattr(actual[path], field)}, expected {value}"
            for path in sorted(actual.keys() & expected.keys())
            if actual[path] != expected[path]
            for field, value in asdict(expected[path]).items()
            if getattr(actual[path], field) != value
        ),
    ]
