"""Records a deployment's point ages, logs and runs as JSON lines, and summarizes any interval."""

import contextlib
import json
import math
import time
from collections import Counter, defaultdict

import numpy as np

from benchmarks.testbed import (
    SAMPLE_INTERVAL_SECONDS,
    TIMEOUT_SECONDS,
    call_periodically,
    summarize_ages,
)
from fidsync.control.segments import SEGMENT_RECORD_COUNT
from fidsync.errors import FidsyncError
from fidsync.repository.maintenance.levels import FIRST_SORTED_LEVEL
from fidsync.source.factory import open_source
from tests.support.waiting import wait_until

LOG_SAMPLE_INTERVAL_SECONDS = 0.5
RUN_SAMPLE_INTERVAL_SECONDS = 5


@contextlib.contextmanager
def record_samples(deployment, path):
    """Also record a violation if a point is lost or a record is cleared too early.

    The age keeps rising while the store cannot be read. Sampling starts with the first point.
    """
    settings, shards = deployment.config.replication, open_source(deployment.config).shards
    cap = settings.backlog_cap_records
    min_records_after_fold = cap - min(SEGMENT_RECORD_COUNT, math.ceil(cap / 4))
    newest_point = wait_until(deployment.read_newest_point, TIMEOUT_SECONDS)

    def write_sample(**fields):
        file.write(f"{json.dumps({'time': time.time(), **fields})}\n".encode())

    @contextlib.contextmanager
    def record_errors():
        try:
            yield
        except (FidsyncError, OSError) as error:
            write_sample(error=str(error))

    def sample_age():
        write_sample(cut_time=newest_point.cut_time_ns / 1e9)

    @record_errors()
    def read_point():
        nonlocal newest_point
        point, previous = deployment.read_newest_point(), newest_point
        if point.point_id < previous.point_id or point.cut_time_ns < previous.cut_time_ns:
            write_sample(violation=f"{point} follows {previous}")
        newest_point = point

    @record_errors()
    def sample_logs():
        logs = [shard.get_log_state(settings.consumer) for shard in shards]
        indexes = deployment.repository.read_manifest().position.cut.indexes
        for log, index in zip(logs, indexes, strict=True):
            if log.consumer.position > max(index, log.current_index - min_records_after_fold):
                write_sample(violation=f"{log} is cleared beyond the published index {index}")
        record_count = sum(log.current_index for log in logs)
        write_sample(
            record_count=record_count,
            backlog_records=record_count - sum(newest_point.indexes),
            log_to_cap_ratio=max(log.current_index - log.consumer.position for log in logs) / cap,
        )

    @record_errors()
    def sample_runs():
        repository, row_counts = deployment.repository, defaultdict(Counter)
        runs = repository.catalog.list_runs(repository.read_manifest())
        for run in runs:
            row_counts[run.table][run.level] += run.row_count
        write_sample(
            row_counts=row_counts,
            level_0_runs=sum(not run.level for run in runs),
            unsorted_rows=sum(run.row_count for run in runs if run.level < FIRST_SORTED_LEVEL),
        )

    with (
        path.open("ab", buffering=0) as file,
        call_periodically(read_point, SAMPLE_INTERVAL_SECONDS),
        call_periodically(sample_logs, LOG_SAMPLE_INTERVAL_SECONDS),
        call_periodically(sample_runs, RUN_SAMPLE_INTERVAL_SECONDS),
        call_periodically(sample_age, SAMPLE_INTERVAL_SECONDS),
    ):
        yield


def read_samples(path, start_time=0, end_time=math.inf, time_key="time"):
    lines = path.read_text().split("\n")[:-1]  # The last line can be incomplete.
    return [each for each in map(json.loads, lines) if start_time <= each[time_key] <= end_time]


def summarize_samples(path, start_time, end_time):
    """`first_point_s` is the time from `start_time` to a complete point that was cut after it."""
    samples = read_samples(path, start_time, end_time)
    points, logs, runs, errors, violations = (
        [sample for sample in samples if key in sample]
        for key in ("cut_time", "record_count", "row_counts", "error", "violation")
    )
    assert not violations, violations[:3]
    assert len(points) >= 10, f"{path} has {len(points)} ages from {start_time} to {end_time}"
    start_time = start_time or points[0]["time"]
    ages = [point["time"] - point["cut_time"] for point in points]
    tenths = [summarize_ages(part) for part in np.array_split(ages, 10)]
    delays = (point["time"] - start_time for point in points if point["cut_time"] > start_time)
    summary = {
        "start": start_time,
        "seconds": points[-1]["time"] - start_time,
        **summarize_ages(ages),
        "p99_per_tenth_s": [round(tenth["age_p99_s"], 1) for tenth in tenths],
        "max_per_tenth_s": [round(tenth["age_max_s"], 1) for tenth in tenths],
        "points": len({point["cut_time"] for point in points}) - 1,
        "first_point_s": next(delays, None),
        "failed_reads": len(errors),
    }
    if len(logs) > 1:
        record_count, seconds = (logs[-1][key] - logs[0][key] for key in ("record_count", "time"))
        summary["records_per_s"] = round(record_count / seconds)
        for key in ("backlog_records", "log_to_cap_ratio"):
            summary[f"max_{key}"] = max(log[key] for log in logs)
    if runs:  # They keep rising if compaction falls behind.
        parts = np.array_split(runs, min(len(runs), 10))
        for key in ("level_0_runs", "unsorted_rows"):
            summary[f"max_{key}_per_part"] = [max(each[key] for each in part) for part in parts]
    return summary
