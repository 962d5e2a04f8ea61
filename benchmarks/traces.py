"""Reads the files of `fidsync.tracing`, and attributes the time of their spans and samples."""

import dataclasses
import itertools
import lzma
from collections import Counter, defaultdict

import msgspec

from fidsync import tracing
from fidsync.protocol import receiver as receiver_messages
from fidsync.sim import messages as source_messages

COMPUTING, IDLE = "computing", "idle"
OTHER = "other"  # Work is in progress, but it neither computes nor waits for a request.
OVERLAPPED_KEYS = ("step:cut", "task:ScanTask")


@dataclasses.dataclass(eq=False)
class Process:
    host: str
    role: str
    spans: list[tracing.Span]
    samples: list[tracing.Sample]
    histograms: list[tracing.Histograms]

    def classify_wait(self, key):
        """Return the resource for which the operation `key` waits, or None if it is no wait."""
        kind, _, name = key.partition(":")
        if kind == "admission":
            return "admission"
        if kind == "store_request":
            return "store writes" if name in ("write", "delete") else "store reads"
        if kind != "call":
            return None
        if self.role not in ("sender", "coordinator"):
            return "other receivers"
        if name == "PutObject":
            return "uploads"
        if request_type := getattr(receiver_messages, name, None):
            return (
                "commits" if request_type in receiver_messages.LEADER_REQUEST_TYPES else "lookups"
            )
        return "the source" if hasattr(source_messages, name) else "other nodes"

    def divide_span(self, span):
        """Return the seconds of all threads of `span`, by resource."""
        seconds = Counter({COMPUTING: span.cpu_seconds + span.totals.get("subtask:cpu", (0, 0))[1]})
        for key, (_, wait_seconds) in span.totals.items():
            if resource := self.classify_wait(key):
                seconds[resource] += wait_seconds
        seconds[OTHER] = max(span.end_time - span.start_time - seconds.total(), 0)
        return seconds

    def divide_sample(self, sample, interval_seconds):
        """The time without computing goes to the waits in progress, in equal parts."""
        weights = Counter()
        for key, count in sample.active_counts.items():
            if resource := self.classify_wait(key):
                weights[resource] += count
        if not weights:
            has_work = sample.active_counts.keys() - {"cycle:"}
            weights[OTHER if has_work else "tasks" if sample.active_counts else IDLE] = 1
        cpu_seconds = min(sample.cpu_seconds, interval_seconds)
        unit_seconds = (interval_seconds - cpu_seconds) / weights.total()
        seconds = {resource: weight * unit_seconds for resource, weight in weights.items()}
        return seconds | {COMPUTING: cpu_seconds}


@dataclasses.dataclass
class Window:
    cycle: tracing.Span
    phases: dict[str, list[tuple[Process, tracing.Span]]]  # Steps and tasks, by the span's key.

    @property
    def start_time(self):
        """Its cut can precede its cycle."""
        cuts = self.phases.get("step:cut", ())
        return min([self.cycle.start_time, *(span.start_time for _, span in cuts)])


def read_process(path):
    data = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
    records = defaultdict(list)
    # The last line can be incomplete.
    for record in msgspec.json.Decoder(tracing.Record).decode_lines(data.rpartition(b"\n")[0]):
        records[type(record)].append(record)
    (header,), spans = records[tracing.Header], records[tracing.Span]
    kinds = {span.key.partition(":")[0] for span in spans}
    role = "receiver" if "receiver" in header.arguments else "sender"
    if "maintenance" in kinds and not kinds & {"request", "task"}:
        role = "maintenance"
    elif "cycle" in kinds and "task" not in kinds:
        role = "coordinator"
    return Process(
        path.parent.name, role, spans, records[tracing.Sample], records[tracing.Histograms]
    )


def list_spans(processes, start_time, end_time):
    return [
        (process, span)
        for process in processes
        for span in process.spans
        if start_time <= span.start_time <= end_time
    ]


def group_windows(processes, start_time, end_time):
    """Return the published windows that started in the interval, and the tasks of backfill jobs."""
    windows, cycles, job_tasks = {}, {}, []
    for process, span in list_spans(processes, 0, end_time):
        if span.key == "cycle:" and "window_id" in span.attributes:
            window = windows[span.attributes["window_id"]] = Window(span, defaultdict(list))
            cycles[process, span.span_id] = window
    for process, span in list_spans(processes, start_time, float("inf")):
        window_id = span.attributes.get("window_id")
        window = windows.get(window_id) or cycles.get((process, span.parent_id))
        if window and span.key != "cycle:":
            window.phases[span.key].append((process, span))
        elif window_id is not None and not window and span.end_time <= end_time:
            job_tasks.append((process, span))
    recent_windows = (each for each in windows.values() if each.cycle.start_time >= start_time)
    recent_windows = sorted(recent_windows, key=lambda window: window.cycle.start_time)
    for window, successor in itertools.pairwise([*recent_windows, None]):
        _move_overlapped_spans(window, successor)
    return recent_windows, job_tasks


def _move_overlapped_spans(window, successor):
    """A cut after the opening of the window's plan is that of `successor`, as is its scan."""
    openings = (span.start_time for _, span in window.phases.get("step:open", ()))
    opening_time = min(openings, default=window.cycle.start_time)
    cuts = [span for _, span in window.phases.get("step:cut", ()) if span.start_time > opening_time]
    for key in OVERLAPPED_KEYS if cuts else ():
        spans, window.phases[key] = window.phases[key], []
        for process, span in spans:
            if owner := window if span.start_time < cuts[0].start_time else successor:
                owner.phases[key].append((process, span))


def sum_uploaded_bytes(processes, start_time, end_time):
    """A task's uploads are taken to be spread evenly over its span."""
    return sum(
        span.totals["upload:bytes"][0]
        * max(min(span.end_time, end_time) - max(span.start_time, start_time), 0)
        / (span.end_time - span.start_time)
        for _, span in list_spans(processes, 0, end_time)
        if "upload:bytes" in span.totals
    )
