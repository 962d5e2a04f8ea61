"""Checks that each recovery point equals the model at one moment within its cut.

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

from tests.faults.history import CutTaken, OperationReturned, PointRead, WindowConfirmed
from tests.faults.model import Model
from tests.faults.workload import get_client_name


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


def check_consistency(events, _config):
    trees, tree = {}, {}
    for event in events[PointRead]:
        tree = {path: entry for path, entry in (tree | event.changes).items() if entry}
        if differences := list_differences(tree, trees.setdefault(event.point_id, tree)):
            yield f"point {event.point_id} changed after its publication: {differences[0]}"

    operations = defaultdict(list)
    for event in events[OperationReturned]:
        operations[event.client_name].append(event)
    names = {get_client_name(path) for tree in trees.values() for path in tree} - {None}
    replays = {name: ClientReplay(operations[name]) for name in sorted(names.union(operations))}
    # A point has several cuts if the source was idle, and must equal the source at each of them.
    point_ids = {
        w.snapshot_name: w.point_id for w in events[WindowConfirmed] if w.is_recovery_point
    }
    for cut in sorted(events[CutTaken], key=lambda cut: cut.start_ns):
        point_id = point_ids.get(cut.snapshot_name)
        if point_id in trees and (mismatch := find_mismatch(trees[point_id], cut, replays)):
            yield f"point {point_id} at cut {cut.snapshot_name}: {mismatch}"


def find_mismatch(tree, cut, replays):
    intervals = [(cut.start_ns, cut.time_ns)]
    for client_name, replay in replays.items():
        files = {
            path: entry for path, entry in tree.items() if get_client_name(path) == client_name
        }
        states = replay.list_states(cut)
        matches = [(state.start_ns, state.end_ns) for state in states if state.tree == files]
        matches += [
            (after.start_ns, before.end_ns)
            for before, after in itertools.pairwise(states)
            if is_partial_write(files, before.tree, after.tree)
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


def is_partial_write(tree, before, after):
    """Return whether `tree` has an operation on some, but not all, servers of a striped file."""
    if not tree.keys() == before.keys() == after.keys():
        return False
    for path, entry in tree.items():
        old, new = before[path], after[path]
        if (old.size, old.stripe_hashes) == (new.size, new.stripe_hashes):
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
