"""What a trial covered, so that a run without violations can be judged."""

import dataclasses
import itertools
import json
import re
from collections import Counter

from tests.faults import history
from tests.faults.checker import (
    count_healthy_seconds,
    group_events,
    list_operations_on_healthy_source,
    list_points,
)
from tests.faults.consistency import list_windows

MAX_PRINTED_MESSAGES = 2
MAX_MESSAGE_LENGTH = 700
MAX_PRINTED_ERRORS = 6
RECOVERY_TARGET_SECONDS = 10


@dataclasses.dataclass
class Report:
    totals: Counter = dataclasses.field(default_factory=Counter)
    maxima: Counter = dataclasses.field(default_factory=Counter)
    fault_counts: Counter = dataclasses.field(default_factory=Counter)
    discovered_steps: set = dataclasses.field(default_factory=set)
    faulted_steps: set = dataclasses.field(default_factory=set)
    # By name, the length in seconds and the description of the longest such interval.
    longest_intervals: dict = dataclasses.field(default_factory=dict)

    def add_report(self, other):
        self.totals.update(other.totals)
        self.maxima |= other.maxima
        self.fault_counts += other.fault_counts
        self.discovered_steps |= other.discovered_steps
        self.faulted_steps |= other.faulted_steps
        for name, interval in other.longest_intervals.items():
            self.longest_intervals[name] = max(interval, self.longest_intervals.get(name, interval))

    def print_summary(self):
        print(f"steps with a fault: {len(self.faulted_steps)} of {len(self.discovered_steps)}")
        print(f"faults by type: {dict(self.fault_counts.most_common())}")
        for name, value in [*self.maxima.items(), *self.totals.items()]:
            print(f"{name}: {round(value, 1):,}")
        for name, (seconds, description) in self.longest_intervals.items():
            print(f"maximum {name}: {seconds:.1f} s; {description}")


def list_recoveries(events):
    """Yield each time from the end of a round to a point cut after it, or to the next fault."""
    points, rounds = list_points(events), events[history.FaultsHealed]
    for healed, successor in itertools.pairwise([*rounds, None]):
        end_times = [reply.time_ns for cut, reply in points if cut.start_ns > healed.time_ns]
        end_times += [successor.start_ns] if successor else []
        if end_times:
            yield healed.time_ns, min(end_times)


def describe_longest_interval(events, intervals):
    start_ns, end_ns = max(intervals, key=lambda pair: pair[1] - pair[0], default=(0, 0))
    rounds = [
        "+".join(event.fault_names)
        for event in events[history.FaultsHealed]
        if start_ns <= event.time_ns and event.start_ns < end_ns
    ]
    window_count = sum(start_ns < window.time_ns <= end_ns for _, window in list_windows(events))
    healthy_seconds = count_healthy_seconds(events, start_ns, end_ns)
    description = f"{healthy_seconds:.1f} s without a fault, {window_count} windows, after {rounds}"
    return (end_ns - start_ns) / 1e9, description


def create_report(event_list):
    events = group_events(event_list)
    points, faults = list_points(events), events[history.FaultInjected]
    windows = [window for _, window in list_windows(events)]
    partial_ids = {w.point_id for w in windows if w.point_id != w.complete_point_id}
    recoveries = list(list_recoveries(events))
    read_ids = {event.point_id for event in events[history.PointRead]}
    ages = [(cut.start_ns, reply.time_ns) for (cut, _), (_, reply) in itertools.pairwise(points)]
    latencies_ns = [e.time_ns - e.start_ns for e in list_operations_on_healthy_source(events)]
    snapshot_counts = [event.snapshot_count for event in events[history.SnapshotsCounted]]
    retained_ids = events[history.PointsListed][-1].point_ids if read_ids else []
    totals = {
        "recorded operations": len(events[history.OperationReturned]),
        "points published": len({window.point_id for window in windows}),
        "points published as partial": len(partial_ids),
        "points completed by backfill": len(partial_ids & {r.complete_point_id for _, r in points}),
        "reads of points": len(events[history.PointRead]),
        "points checked": len(read_ids),
        "points pruned": len(read_ids.difference(retained_ids)),
        "clears checked": len(events[history.RecordsCleared]),
        "flags stored": len(events[history.FlagStored]),
        "status replies checked": len(events[history.StatusReturned]),
        "syncs checked": len(events[history.SyncReturned]),
        "rounds of faults": len(recoveries),
        f"rounds without a new point within {RECOVERY_TARGET_SECONDS} s": sum(
            end_ns - start_ns > RECOVERY_TARGET_SECONDS * 1e9 for start_ns, end_ns in recoveries
        ),
        "faults": len(faults),
    }
    maxima = {
        "maximum latency on a healthy source in seconds": max(latencies_ns, default=0) / 1e9,
        "maximum snapshot count": max(snapshot_counts, default=0),
    }
    return Report(
        totals=Counter(totals),
        maxima=Counter(maxima),
        fault_counts=Counter(event.fault_name for event in faults),
        discovered_steps={f"{e.role}: {e.step}" for e in events[history.StepDiscovered]},
        faulted_steps={event.step for event in faults if event.step},
        longest_intervals={
            "point age": describe_longest_interval(events, ages),
            "time from the end of faults to a point": describe_longest_interval(events, recoveries),
        },
    )


def print_diagnosis(directory):
    """Print the faults of a trial, each with the last point before it, and the newest errors."""
    point_id, faults = 0, []
    for event in history.History(directory / "history", "report").read_events():
        if isinstance(event, history.WindowConfirmed):
            point_id = max(point_id, event.point_id)
        elif isinstance(event, history.FaultInjected):
            faults.append(f"{point_id}:{event.fault_name}({','.join(event.node_names)})")
    print(f"  faults by point, up to {point_id}: {' '.join(faults)[-2 * MAX_MESSAGE_LENGTH :]}")
    errors = {}  # The last one of each kind.
    for path in (directory / "logs").iterdir():
        for line in path.read_text(errors="replace").splitlines():
            if line.startswith("{") and line.endswith("}") and '"error"' in line:
                record = json.loads(line)
                text = f"{record['message']}: {record.get('error')}"[:200]
                errors[re.sub(r"\w*\d\w*", "", text)] = f"{record['time']} {path.stem} {text}"
    for text in sorted(errors.values())[-MAX_PRINTED_ERRORS:]:
        print(f"  {text}")


def print_violations(violations):
    for promise, messages in violations.items():
        print(f"  {promise}: {len(messages)} violations")
        for message in list(dict.fromkeys(messages))[:MAX_PRINTED_MESSAGES]:
            print(f"    {message[-MAX_MESSAGE_LENGTH:]}")
