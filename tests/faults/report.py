"""What a trial covered, so that a run without violations can be judged."""

import dataclasses
import itertools
from collections import Counter

from tests.faults import history
from tests.faults.checker import group_events, list_operations_on_healthy_source, list_points

MAX_PRINTED_MESSAGES = 2
MAX_MESSAGE_LENGTH = 700


@dataclasses.dataclass
class Report:
    totals: Counter = dataclasses.field(default_factory=Counter)
    maxima: Counter = dataclasses.field(default_factory=Counter)
    fault_counts: Counter = dataclasses.field(default_factory=Counter)
    discovered_steps: set = dataclasses.field(default_factory=set)
    faulted_steps: set = dataclasses.field(default_factory=set)

    def add_report(self, other):
        self.totals.update(other.totals)
        self.maxima |= other.maxima
        self.fault_counts += other.fault_counts
        self.discovered_steps |= other.discovered_steps
        self.faulted_steps |= other.faulted_steps

    def print_summary(self):
        print(f"steps without a fault: {sorted(self.discovered_steps - self.faulted_steps)}")
        print(f"steps with a fault: {len(self.faulted_steps)} of {len(self.discovered_steps)}")
        print(f"faults by type: {dict(self.fault_counts.most_common())}")
        for name, value in [*self.maxima.items(), *self.totals.items()]:
            print(f"{name}: {round(value, 1):,}")


def create_report(event_list):
    events = group_events(event_list)
    points, faults = list_points(events), events[history.FaultInjected]
    point_ids = {window.point_id for _, window in points}
    read_ids = {event.point_id for event in events[history.PointRead]}
    ages_ns = [
        window.time_ns - cut.start_ns for (cut, _), (_, window) in itertools.pairwise(points)
    ]
    latencies_ns = [e.time_ns - e.start_ns for e in list_operations_on_healthy_source(events)]
    snapshot_counts = [event.snapshot_count for event in events[history.SnapshotsCounted]]
    retained_ids = events[history.PointsListed][-1].point_ids if read_ids else []
    totals = {
        "recorded operations": len(events[history.OperationReturned]),
        "points published": len(point_ids),
        "points checked": len(read_ids),
        "points pruned": len(read_ids.difference(retained_ids)),
        "clears checked": len(events[history.RecordsCleared]),
        "flags stored": len(events[history.FlagStored]),
        "status replies checked": len(events[history.StatusReturned]),
        "faults": len(faults),
    }
    maxima = {
        "maximum point age in seconds": max(ages_ns, default=0) / 1e9,
        "maximum latency on a healthy source in seconds": max(latencies_ns, default=0) / 1e9,
        "maximum snapshot count": max(snapshot_counts, default=0),
    }
    return Report(
        totals=Counter(totals),
        maxima=Counter(maxima),
        fault_counts=Counter(event.fault_name for event in faults),
        discovered_steps={f"{e.role}: {e.step}" for e in events[history.StepDiscovered]},
        faulted_steps={event.step for event in faults if event.step},
    )


def print_violations(violations):
    for promise, messages in violations.items():
        print(f"  {promise}: {len(messages)} violations")
        for message in list(dict.fromkeys(messages))[:MAX_PRINTED_MESSAGES]:
            print(f"    {message[-MAX_MESSAGE_LENGTH:]}")
