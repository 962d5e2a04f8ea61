"""Measures replication of the lab workload, then verifies the backup against the source."""

import enum
import math
import sys
import time
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.testbed import (
    call_periodically,
    create_testbed,
    open_testbed,
    print_summary,
    summarize_ages,
)
from fidsync.cluster.link import LinkSettings
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files, prepare_load
from fidsync.sim.load.lab import LAB_RATE
from fidsync.sim.load.workload import CHECKPOINT_BYTES, Profile, WorkloadSettings
from fidsync.sim.stats import read_stats


class Scenario(enum.StrEnum):
    UNREPLICATED = "unreplicated"
    STEADY = "steady"
    CATCH_UP = "catch-up"


def summarize_load(report):
    return {
        "changes_per_s": round(report.changes_per_second),
        "written_MB_per_s": report.written_bytes / report.duration_seconds / 1e6,
        "latency_p99_s": report.latency_seconds["p99"],
    }


def measure_unreplicated(testbed, workload, rate, duration_seconds):
    with testbed.generate_load(workload, rate) as load, testbed.report_resources() as resources:
        time.sleep(duration_seconds)
    return summarize_load(load.wait_for_report()) | resources


def measure_initial_sync(testbed):
    start_time = time.time()
    testbed.start_replicator()
    seconds = testbed.wait_for_point(start_time)
    testbed.wait_for_point(time.time())
    print(f"initial sync: {seconds:.1f} s")
    return {"seconds": seconds, "link_GB": testbed.count_link_bytes() / 1e9}


def measure_steady(testbed, workload, rate, duration_seconds):
    """The surviving bytes are one checkpoint per cut, and all other bytes written.

    That includes the small files that are replaced or deleted before their first cut.
    """
    points = {}

    def record_last_point():
        point = testbed.repository.read_manifest().last_point
        points.setdefault(point.point_id, point)

    first_stats, start_link_bytes = read_stats(testbed.config), testbed.count_link_bytes()
    with testbed.generate_load(workload, rate) as load, testbed.report_resources() as resources:
        start_stats = read_stats(testbed.config)
        with (
            testbed.report_timings(),
            testbed.sample_point_ages() as ages,
            call_periodically(record_last_point, 0.5),
        ):
            time.sleep(duration_seconds)
        frozen_seconds = read_stats(testbed.config).frozen_seconds - start_stats.frozen_seconds
        space = testbed.measure_space()
    testbed.wait_for_point(time.time())
    link_bytes = testbed.count_link_bytes() - start_link_bytes
    report, stats = load.wait_for_report(), read_stats(testbed.config)
    assert not report.failed_change_count, report
    cut_count = stats.barrier_count - first_stats.barrier_count
    surviving_bytes = report.written_bytes + cut_count * CHECKPOINT_BYTES
    print("maximum age per tenth, s:", *(f"{max(part):.1f}" for part in np.array_split(ages, 10)))
    return {
        **summarize_ages(ages),
        **summarize_load(report),
        "cuts": cut_count,
        "points": len(points),
        "partial_points": sum(not point.is_complete for point in points.values()),
        "frozen_percent": 100 * frozen_seconds / duration_seconds,
        "link_ratio": link_bytes / surviving_bytes,
        "read_ratio": (stats.bytes_read - first_stats.bytes_read) / surviving_bytes,
        **resources,
        **space,
    }


def measure_catch_up(testbed, workload, rate, outage_seconds):
    """Time from the end of a link outage until a complete point includes the whole backlog."""
    workload = replace(workload, output_lifetime_seconds=math.inf, max_history_bytes=sys.maxsize)
    with testbed.generate_load(workload, rate) as load:
        testbed.wait_for_point(time.time())
        testbed.set_link(is_up=False)
        time.sleep(outage_seconds)
        with testbed.report_resources() as resources:
            record_count = testbed.count_backlog_records()
            cut_time = testbed.read_newest_point().cut_time_ns / 1e9
            start_time = time.time()
            testbed.set_link(is_up=True)
            seconds = testbed.wait_for_point(start_time)
    report = load.wait_for_report()
    backlog_bytes = report.written_bytes / report.duration_seconds * (start_time - cut_time)
    return {
        "seconds": seconds,
        "records": record_count,
        "backlog_GB": backlog_bytes / 1e9,
        "times_link_minimum": seconds
        * testbed.get_link_settings().bytes_per_second
        / backlog_bytes,
        **summarize_load(report),
        **resources,
    }


def run_benchmark(
    scenarios: Annotated[list[Scenario] | None, typer.Argument(help="By default, steady.")] = None,
    files: Annotated[int, typer.Option(help="Small files before replication.")] = 10_000_000,
    file_size: Annotated[int, typer.Option(help="Mean bytes of those files.")] = 64,
    rate: Annotated[int, typer.Option(help="Changes per second. Scales the link.")] = LAB_RATE,
    duration: Annotated[float, typer.Option(help="Seconds of steady load.")] = 600,
    outage: Annotated[float, typer.Option(help="Seconds of backlog to catch up.")] = 30,
    retention: Annotated[float, typer.Option(help="Seconds for which points are kept.")] = 10,
    shards: int = 8,
    storage_nodes: int = 8,
    senders: int = 12,
    receivers: int = 10,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
    repository: Annotated[str | None, typer.Option(help="If not inside the cluster.")] = None,
    keep: Annotated[bool, typer.Option(help="Keep the cluster for the next run.")] = False,
):
    """Measure SCENARIOS with pruning and garbage collection running. The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    scenarios = scenarios or [Scenario.STEADY]
    workload = WorkloadSettings(profile=Profile.LAB, job_count=max(10, rate // 40))
    options = ClusterOptions(
        shards=shards,
        storage_nodes=storage_nodes,
        senders=senders,
        receivers=receivers,
        repository=repository,
    )
    is_populated = keep and (directory / "fidsync.toml").exists()
    cluster = open_testbed(directory, options) if keep else create_testbed(directory, options)
    with print_summary() as summary, cluster as testbed:
        testbed.set_retention(retention)
        testbed.set_link(bytes_per_second=LinkSettings().bytes_per_second * rate / LAB_RATE)
        start_time = time.monotonic()
        if not is_populated:
            populate_files(testbed.config, replace(workload, mean_file_bytes=file_size), files)
            prepare_load(testbed.config, workload, rate)
        summary["populate_s"] = time.monotonic() - start_time
        if Scenario.UNREPLICATED in scenarios:
            summary["unreplicated"] = measure_unreplicated(testbed, workload, rate, duration)
        if scenarios == [Scenario.UNREPLICATED]:
            return
        summary["initial_sync"] = measure_initial_sync(testbed)
        if Scenario.STEADY in scenarios:
            summary["steady"] = measure_steady(testbed, workload, rate, duration)
        if Scenario.CATCH_UP in scenarios:
            summary["catch_up"] = measure_catch_up(testbed, workload, rate, outage)
        summary["verified_in_s"] = testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
