"""Prints where the time of a run's windows went, as Markdown.

It reads these files anywhere below DIRECTORIES. The directory of a file is named after its host.
Of several copies of a host's file, the one in the last of DIRECTORIES counts.

| `*.trace.jsonl`, or `.xz` | Senders and receivers, with FIDSYNC_TRACE_DIRECTORY |
| `ages.jsonl` | `benchmarks.sites ages` |
| `*.capacity.json` | `benchmarks.sites capacity link` and `store` |
| `resources.jsonl` | `benchmarks.host_resources` |
"""

import bisect
import itertools
import json
import math
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean, median
from typing import Annotated

import numpy as np
import typer

from benchmarks import traces
from benchmarks.age_log import read_samples, summarize_samples
from fidsync.config import ReplicationConfig
from fidsync.tracing import BUCKETS_PER_OCTAVE

STORE_ROUND_COUNT = 4  # The packs and runs, their validation, the manifest, and its copy.
PRINTED_REQUEST_COUNT = 24
MIN_PRINTED_SHARE = 0.01
REQUEST_LABELS = {"request": "handler", "store_request": "store"}
CAPACITY_KEYS = ["link_bytes_per_s", "round_trip_s", "store_bytes_per_s", "store_write_s"]


class Run:
    def __init__(self, directories, start_time=0, end_time=math.inf):
        """The interval is clipped to that of the age samples."""
        self.directories = directories
        (self.ages_path,) = self._find_files("ages.jsonl")
        self.ages = summarize_samples(self.ages_path, start_time, end_time)
        self.start_time = self.ages["start"]
        self.end_time = self.start_time + self.ages["seconds"]
        self.processes = list(map(traces.read_process, self._find_files("*.trace.jsonl*")))
        self.windows, self.job_tasks = traces.group_windows(
            self.processes, self.start_time, self.end_time
        )
        results = [json.loads(path.read_text()) for path in self._find_files("*.capacity.json")]
        self.capacity = {}
        for key in CAPACITY_KEYS:
            values = [result[key] for result in results if key in result]
            assert values, f"no *.capacity.json below {directories} has {key}"
            self.capacity[key] = sum(values) if key.endswith("per_s") else median(values)
        self.max_bytes_per_second = min(
            self.capacity["link_bytes_per_s"], self.capacity["store_bytes_per_s"]
        )
        round_seconds = self.capacity["round_trip_s"] + self.capacity["store_write_s"]
        self.commit_seconds = STORE_ROUND_COUNT * round_seconds
        byte_count = traces.sum_uploaded_bytes(self.processes, self.start_time, self.end_time)
        self.bytes_per_second = byte_count / self.ages["seconds"]
        self.resources = defaultdict(list)  # The intervals of each host.
        for path in self._find_files("resources.jsonl"):
            for interval in read_samples(path, self.start_time - 1, self.end_time, "start"):
                self.resources[path.parent.name].append(interval)

    def _find_files(self, pattern):
        paths = [
            path for each in self.directories for path in sorted(each.resolve().rglob(pattern))
        ]
        assert paths, f"no {pattern} is below {self.directories}"
        return list({path.parts[-2:]: path for path in paths}.values())

    def get_stolen_share(self, host):
        shares = [
            each["cores"].get("steal", 0) / each["core_count"] for each in self.resources[host]
        ]
        return fmean(shares or [math.nan])


def format_table(header, rows):
    def format_row(cells):
        texts = (f"{cell:,.2f}" if isinstance(cell, float) else str(cell) for cell in cells)
        return f"| {' | '.join(texts)} |"

    return "\n".join([format_row(header), "|---" * len(header) + "|", *map(format_row, rows)])


def format_shares(seconds, omitted_resources=()):
    return ", ".join(
        f"{resource} {value / seconds.total():.0%}"
        for resource, value in seconds.most_common()
        if resource not in omitted_resources and value > MIN_PRINTED_SHARE * seconds.total()
    )


def get_quantile(values, fraction):
    return float(np.quantile(list(values), fraction, method="inverted_cdf"))


def get_duration(span):
    return span.end_time - span.start_time


def compute_limit(run):
    """Return the mean barrier, and the least cut interval, window duration and peak age."""
    spans = traces.list_spans(run.processes, run.start_time, run.end_time)
    barriers = [span.totals["frozen:"] for _, span in spans if "frozen:" in span.totals]
    barrier_seconds = fmean([seconds / count for count, seconds in barriers] or [math.nan])
    settings = ReplicationConfig()
    interval = max(barrier_seconds / settings.max_frozen_fraction, settings.min_interval_seconds)
    transfer_seconds = interval * run.bytes_per_second / run.max_bytes_per_second
    window_seconds = barrier_seconds + transfer_seconds + run.commit_seconds
    return barrier_seconds, interval, window_seconds, interval + window_seconds


def format_limit(run):
    barrier_seconds, interval, window_seconds, peak_age = compute_limit(run)
    cycles, ages, capacity = [window.cycle for window in run.windows], run.ages, run.capacity
    durations = [window.cycle.end_time - window.start_time for window in run.windows]
    gaps = [new.start_time - old.start_time for old, new in itertools.pairwise(run.windows)]
    rows = [
        ["Age of the newest complete point", *(ages[f"age_{k}_s"] for k in ("p50", "p99", "max"))],
        *(
            [name, *(get_quantile(values or [math.nan], share) for share in (0.5, 0.99, 1))]
            for name, values in [("Window", durations), ("Between cuts", gaps)]
        ),
    ]
    for row, limit in zip(rows, [peak_age, window_seconds, interval], strict=True):
        row.append(limit)
    complete_count = sum(cycle.attributes.get("is_complete", 0) for cycle in cycles)
    return [
        format_table(["Seconds", "Median", "p99", "Maximum", "Limit"], rows),
        f"{complete_count} of {len(cycles)} windows in {ages['seconds']:.0f} s were complete. "
        f"The p99 age in each tenth: {', '.join(map(str, ages['p99_per_tenth_s']))}.\n"
        f"A barrier took {1000 * barrier_seconds:.0f} ms on average, so the default freeze budget "
        f"and minimum interval space cuts {interval:.1f} s apart.\n"
        f"Senders uploaded {run.bytes_per_second / 1e6:.0f} MB/s. Without fidsync, the link "
        f"carries {capacity['link_bytes_per_s'] / 1e6:.0f} MB/s with a round trip of "
        f"{1000 * capacity['round_trip_s']:.1f} ms, and the store takes "
        f"{capacity['store_bytes_per_s'] / 1e6:.0f} MB/s, or a small write in "
        f"{1000 * capacity['store_write_s']:.0f} ms.\n"
        f"A window's limit is the barrier, one interval's bytes at the lower rate, and "
        f"{STORE_ROUND_COUNT} store rounds. The limit of the peak age adds the interval.",
    ]


def list_phases(run):
    """Return each phase's name with its successful spans in each window, ordered by their start."""
    phases = defaultdict(list)
    for window in run.windows:
        for key, spans in window.phases.items():
            if spans := [(process, span) for process, span in spans if not span.has_failed]:
                name = key.partition(":")[2].removesuffix("Task").capitalize()
                phases[name].append((window.start_time, spans))
    return sorted(
        phases.items(),
        key=lambda item: median(min(s.start_time for _, s in spans) - t for t, spans in item[1]),
    )


def get_end_times(spans):
    """Return when half, 90% and all of the processes of `spans` had finished."""
    end_times = defaultdict(float)
    for process, span in spans:
        end_times[process] = max(end_times[process], span.end_time)
    return [get_quantile(end_times.values(), share) for share in (0.5, 0.9, 1)]


def summarize_spans(spans, window_count):
    seconds = Counter()
    for process, span in spans:
        seconds.update(process.divide_span(span))
    mean_seconds = fmean(get_duration(span) for _, span in spans)
    return [f"{len(spans) / window_count:.3g}; {mean_seconds:.2f}", format_shares(seconds)]


def format_phases(run):
    rows = []
    for name, windows in list_phases(run):
        times = np.array(
            [
                np.array([min(span.start_time for _, span in spans), *get_end_times(spans)]) - start
                for start, spans in windows
            ]
        )
        all_spans = [each for _, spans in windows for each in spans]
        figures = [*np.median(times, axis=0), times[:, -1].max()]
        rows.append([name, len(windows), *figures, *summarize_spans(all_spans, len(windows))])
    if run.job_tasks:
        figures = summarize_spans(run.job_tasks, max(len(run.windows), 1))
        rows.append(["Jobs and unpublished windows", *[""] * 6, *figures])
    header = ["Phase", "Windows", "Starts", "Half", "90%", "Last", "Last, worst"]
    return [
        "Seconds from the start of a window until that share of a phase's processes had finished; "
        "medians over the windows. `other` is the wait for a core, the GIL, a lock or a thread.",
        format_table([*header, "Spans per window; mean (s)", "Time of their threads"], rows),
    ]


def explain_delay(spans):
    """Compare the span that ended last with the others. Return its host and the largest excess."""
    *others, (process, last) = sorted(spans, key=lambda item: item[1].end_time)
    excess = process.divide_span(last)
    for other_process, span in others:
        excess.subtract({k: v / len(others) for k, v in other_process.divide_span(span).items()})
    excess["a late start"] = last.start_time - fmean(span.start_time for _, span in others)
    return process.host, excess.most_common(1)[0][0]


def format_tails(run):
    rows = []
    for name, windows in list_phases(run):
        groups = [spans for _, spans in windows if len({process for process, _ in spans}) > 1]
        if not groups:
            continue
        hosts, causes = map(Counter, zip(*map(explain_delay, groups), strict=True))
        ((host, count),) = hosts.most_common(1)
        half, most, last = np.array(list(map(get_end_times, groups))).T
        rows.append(
            [
                name,
                f"{median(last - half):.2f}; {median(last - most):.2f}; {max(last - most):.2f}",
                ", ".join(f"{cause} {count}" for cause, count in causes.most_common()),
                f"{host}, {count} of {len(groups)}; {run.get_stolen_share(host):.0%}",
            ]
        )
    failed_count = sum(
        span.has_failed for w in run.windows for spans in w.phases.values() for _, span in spans
    )
    header = [
        "Phase",
        "To the last, from half; from 90%; its worst (s)",
        "Largest excess, in windows",
    ]
    return [
        "Why the last were last: what the last task of a phase had more of than the others. "
        f"{failed_count} further spans failed or were cancelled.",
        format_table([*header, "Host most often last; its stolen CPU time"], rows),
    ]


def format_process_time(run):
    intervals = [
        (window.cycle.start_time, get_end_times(tasks)[1])
        for window in run.windows
        if (tasks := [s for k, v in window.phases.items() if k.endswith("Task") for s in v])
    ]
    seconds = defaultdict(Counter)
    for process in run.processes:
        for previous, sample in itertools.pairwise(process.samples):
            if run.start_time <= sample.time <= run.end_time:
                parts = process.divide_sample(sample, sample.time - previous.time)
                seconds[process.role, "The whole run"].update(parts)
                index = bisect.bisect(intervals, (sample.time,))
                if index and sample.time <= intervals[index - 1][1]:
                    seconds[process.role, "Windows, up to the 90%"].update(parts)
    rows = [
        [
            role.capitalize(),
            period,
            *(f"{parts[key] / parts.total():.0%}" for key in (traces.COMPUTING, traces.IDLE)),
            format_shares(parts, (traces.COMPUTING, traces.IDLE)),
        ]
        for (role, period), parts in sorted(seconds.items())
    ]
    return [
        "Shares of a process's time, sampled every 100 ms.",
        format_table(["Process", "During", "Computing", "Idle", "Waiting for"], rows),
    ]


def format_requests(run):
    histograms = defaultdict(Counter)
    for record in (record for process in run.processes for record in process.histograms):
        if run.start_time <= record.time <= run.end_time:
            for key, counts in record.counts.items():
                histograms[key].update(counts)
    rows = []
    for key, histogram in histograms.items():
        buckets, counts = map(np.array, zip(*sorted(histogram.items()), strict=True))
        milliseconds = 1000 * 2 ** (buckets / BUCKETS_PER_OCTAVE)
        indexes = counts.cumsum().searchsorted(np.array([0.5, 0.99, 1]) * counts.sum())
        rate, concurrency = (
            np.array([counts.sum(), counts @ milliseconds / 1000]) / run.ages["seconds"]
        )
        kind, _, name = key.partition(":")
        figures = (f"{value:,.1f}" for value in [rate, *milliseconds[indexes]])
        rows.append([f"{REQUEST_LABELS.get(kind, kind)} {name}".strip(), *figures, concurrency])
    rows.sort(key=lambda row: -row[-1])
    header = ["Request", "Per second", "Median (ms)", "p99", "Maximum", "In progress"]
    return [
        "The requests that took the most time, to within 5%. A call lasts until its reply is read.",
        format_table(header, rows[:PRINTED_REQUEST_COUNT]),
    ]


def format_resources(run):
    cores, peak_sizes, hosts = Counter(), Counter(), defaultdict(list)
    for host, intervals in sorted(run.resources.items()):
        host_sizes = Counter()
        for interval in intervals:
            cores.update({key: value / len(intervals) for key, value in interval["cores"].items()})
            host_sizes |= Counter(interval["peak_MiB"])
        peak_sizes += host_sizes
        for role in host_sizes:
            hosts[role].append(host)
    rows = [
        [
            role,
            cores[role],
            f"{peak_sizes[role]:,}",
            ", ".join(f"{host} {run.get_stolen_share(host):.0%}" for host in names),
        ]
        for role, names in sorted(hosts.items())
    ]
    return [
        f"The hosts had {cores['host']:.1f} busy cores, and {cores['steal']:.1f} stolen ones.",
        format_table(["Role", "Busy cores", "Peak MiB", "Stolen CPU time of each host"], rows),
    ]


def summarize_catch_up(run, outage_end_time):
    """`run` covers the steady load before the outage. Times count from `outage_end_time`.

    `seconds` ends with the first complete point that was cut after the outage. Its backlog is the
    lower of the steady rate times the age, and of what was uploaded, as deleted files need no link.
    `usual_age_s` ends when the age is again within the maximum of `run`.
    """
    samples = [each for each in read_samples(run.ages_path, outage_end_time) if "cut_time" in each]
    new_samples = [each for each in samples if each["cut_time"] > outage_end_time]
    assert new_samples, f"no complete point follows the outage that ended at {outage_end_time}"
    point_time, max_age = new_samples[0]["time"], run.ages["age_max_s"]
    byte_count = min(
        run.bytes_per_second * (outage_end_time - samples[0]["cut_time"]),
        traces.sum_uploaded_bytes(run.processes, outage_end_time, point_time),
    )
    fixed_seconds = compute_limit(run)[0] + run.commit_seconds
    limit_seconds = byte_count / run.max_bytes_per_second + fixed_seconds
    usual_times = (s["time"] for s in new_samples if s["time"] - s["cut_time"] <= max_age)
    spare_rate = max(run.max_bytes_per_second - run.bytes_per_second, 1)
    return {
        "backlog_GB": byte_count / 1e9,
        "seconds": point_time - outage_end_time,
        "limit_s": limit_seconds,
        "times_limit": (point_time - outage_end_time) / limit_seconds,
        "usual_age_s": next((time - outage_end_time for time in usual_times), None),
        "drain_limit_s": byte_count / spare_rate + fixed_seconds,
    }


def format_catch_up(run, outage_end_time):
    figures = summarize_catch_up(run, outage_end_time)
    rows = [
        ["A complete point that was cut after it", figures["seconds"], figures["limit_s"]],
        ["The usual age", figures["usual_age_s"] or "Never", figures["drain_limit_s"]],
    ]
    return [
        f"The outage left {figures['backlog_GB']:.1f} GB. The first limit sends them at the lower "
        "rate of link and store, and the second at what the continuing load leaves of it.",
        format_table(["From the end of the outage to", "Seconds", "Limit"], rows),
    ]


def format_run(run, outage_end_time=None):
    sections = [format_phases, format_tails, format_process_time, format_requests, format_resources]
    parts = [part for format_section in [format_limit, *sections] for part in format_section(run)]
    return "\n\n".join(parts + (format_catch_up(run, outage_end_time) if outage_end_time else []))


def print_tables(
    directories: list[Path],
    start: Annotated[float, typer.Option(help="Unix time at which the steady load began.")] = 0,
    end: Annotated[float, typer.Option(help="Unix time at which it ended.")] = math.inf,
    outage_end: Annotated[float | None, typer.Option(help="Of an outage after --end.")] = None,
):
    print(format_run(Run(directories, start, end), outage_end))


print_tables.__doc__ = __doc__

if __name__ == "__main__":
    typer.run(print_tables)
