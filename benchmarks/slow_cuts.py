"""Measures the point age with Lustre's costs, and the settings that `fidsync init` writes."""

import asyncio
import contextlib
import itertools
import json
import math
import multiprocessing
import os
import shutil
import signal
import sys
import time
import tomllib
from datetime import datetime
from pathlib import Path
from typing import Annotated

import psutil
import typer
import uvloop
from msgspec.structs import replace

from benchmarks.lab import summarize_load
from benchmarks.testbed import (
    TIMEOUT_SECONDS,
    call_periodically,
    create_testbed,
    print_summary,
    summarize_ages,
)
from fidsync.cluster.link import LinkSettings
from fidsync.cluster.topology import ClusterOptions
from fidsync.deployment.template import render_config
from fidsync.sim.load.generator import populate_files, prepare_load
from fidsync.sim.load.lab import LAB_RATE
from fidsync.sim.load.workload import Profile, WorkloadSettings
from fidsync.sim.server import run_server
from tests.support.waiting import wait_until

REPLICATION_SETTINGS = tomllib.loads(render_config("lustre", "repository"))["replication"]
MIN_FREE_MEMORY_GB = 1  # The kernel would kill a simulated server, which only refuses connections.


def describe_source(barrier_seconds, mount_seconds, costs):
    """Return the keys of `[source]` that select the simulator's Lustre profile."""
    return {
        "lustre_costs": {"slowest_pool_seconds": barrier_seconds} | costs,
        "barrier_stops_storage": False,
        "snapshot_mount_seconds": mount_seconds,
    }


def run_servers(config, names, ready):
    async def serve_forever():
        async with contextlib.AsyncExitStack() as stack:
            for name in names:
                await stack.enter_async_context(run_server(config, name))
            ready.wait(TIMEOUT_SECONDS)
            await asyncio.Future()

    uvloop.run(serve_forever())


@contextlib.contextmanager
def host_storage_servers(config, process_count):
    """One process per server would need 20 GB for 400 servers."""
    context = multiprocessing.get_context("spawn")
    names = [node.name for node in config.source.storage_servers]
    ready = context.Barrier(process_count + 1)
    with contextlib.ExitStack() as stack:
        for index in range(process_count):
            arguments = [config, names[index::process_count], ready]
            process = context.Process(target=run_servers, args=arguments)
            process.start()
            stack.callback(stop_process, process)
        ready.wait(TIMEOUT_SECONDS)
        yield


def stop_process(process):
    if process.exitcode is not None:
        print(f"a process of storage servers had exited with code {process.exitcode}")
    process.kill()
    process.join()


@contextlib.contextmanager
def monitor_space(testbed, summary):
    """Add the least free memory and disk space to `summary`. Print the nodes that have exited."""

    def take_sample():
        for key, byte_count in [
            ("min_free_memory_GB", psutil.virtual_memory().available),
            ("min_free_disk_GB", shutil.disk_usage(testbed.config.repository).free),
        ]:
            summary[key] = min(summary.get(key, byte_count / 1e9), byte_count / 1e9)
        if summary["min_free_memory_GB"] < MIN_FREE_MEMORY_GB and "aborted" not in summary:
            summary["aborted"] = "out of memory; lower --rate, or put --repository on a disk"
            os.kill(os.getpid(), signal.SIGTERM)

    try:
        with call_periodically(take_sample, 1):
            yield
    finally:
        print_cycles(testbed)
        for node in testbed.select_nodes("mds", "link", "sender", "receiver"):
            if node.log_path.exists() and not node.get_pid():
                print(f"{node.name} has exited:", testbed.read_log(node.name)[-300:])


def wait_for_next_point(testbed):
    point_id = testbed.read_newest_point().point_id
    wait_until(
        lambda: testbed.read_newest_point().point_id != point_id,
        TIMEOUT_SECONDS,
        interval_seconds=0.1,
    )


def list_cycles(testbed):
    """Return each cut's time, and the seconds of its barrier, to its point and to the next cut."""
    events = [
        event | {"time": datetime.fromisoformat(event["time"]).timestamp()}
        for node in testbed.select_nodes("sender")
        if node.log_path.exists()
        for event in testbed.read_events(node, "cut taken", "window published")
    ]
    cuts = sorted((e for e in events if e["message"] == "cut taken"), key=lambda e: e["time"])
    publications = {e["snapshot_name"]: e["time"] for e in events if e.get("is_recovery_point")}
    start_times = [cut["start_monotonic_ns"] / 1e9 for cut in cuts]
    return [
        (
            cut["time"],
            cut["end_monotonic_ns"] / 1e9 - start_time,
            publications.get(cut["snapshot_name"], math.nan) - cut["time"],
            next_start_time - start_time,
        )
        for cut, (start_time, next_start_time) in zip(
            cuts, itertools.pairwise([*start_times, math.nan]), strict=True
        )
    ]


def print_cycles(testbed):
    cycles = ("{1:.1f}/{2:.0f}/{3:.0f}".format(*cycle) for cycle in list_cycles(testbed))
    print("barrier/thaw to complete point/interval, s:", *cycles)


def summarize_cycles(testbed, start_time):
    """A share of a fixed period would depend on whether it has one barrier more than intervals."""
    cycles = [
        (barrier, interval)
        for cut_time, barrier, _, interval in list_cycles(testbed)
        if cut_time >= start_time and not math.isnan(interval)
    ]
    barriers, intervals = zip(*cycles, strict=True)
    return {"cuts": len(cycles), "frozen_percent": 100 * sum(barriers) / sum(intervals)}


def measure_cycles(testbed, workload, rate, min_seconds):
    """Measure from one publication under load to another, so that no peak of the age is cut off."""
    with testbed.generate_load(workload, rate) as load, testbed.report_resources() as resources:
        wait_for_next_point(testbed)  # The age before it includes the initial sync.
        start_time = testbed.read_newest_point().cut_time_ns / 1e9
        with testbed.report_timings(), testbed.sample_point_ages() as ages:
            time.sleep(min_seconds)
            wait_for_next_point(testbed)
        cycles = summarize_cycles(testbed, start_time)
    report = load.wait_for_report()
    assert not report.failed_change_count, report
    return summarize_ages(ages) | summarize_load(report) | cycles | resources


def run_benchmark(
    profile: Profile = Profile.LAB,
    files: Annotated[int, typer.Option(help="Small files before replication.")] = 100_000,
    rate: Annotated[int, typer.Option(help="Changes per second. Scales the link.")] = 400,
    duration: Annotated[float, typer.Option(help="Minimum seconds of steady load.")] = 690,
    output_lifetime: Annotated[
        float, typer.Option(help="Seconds until an output's deletion.")
    ] = 20,
    barrier_seconds: Annotated[float, typer.Option(help="Mean of the slowest pool.")] = 5,
    mount_seconds: float = 40,
    costs: Annotated[str, typer.Option(help="Keys of source.lustre_costs, in JSON.")] = "{}",
    min_interval: Annotated[float | None, typer.Option(help="If not that of `init`.")] = None,
    shards: int = 8,
    storage_nodes: int = 400,
    storage_processes: int = 4,
    nodes: Annotated[int, typer.Option(help="Senders, and receivers.")] = 2,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
    repository: Annotated[str | None, typer.Option(help="A directory outside it.")] = None,
):
    """The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    workload = WorkloadSettings(
        profile=profile, job_count=max(10, rate // 40), output_lifetime_seconds=output_lifetime
    )
    options = ClusterOptions(
        shards=shards,
        storage_nodes=storage_nodes,
        senders=nodes,
        receivers=nodes,
        repository=repository,
        source_settings=describe_source(barrier_seconds, mount_seconds, json.loads(costs)),
    )
    with (
        print_summary() as summary,
        create_testbed(directory, options, source_roles=["mds", "link"]) as testbed,
        host_storage_servers(testbed.config, storage_processes),
        monitor_space(testbed, summary),
    ):
        interval = {"min_interval_seconds": min_interval} if min_interval else {}
        testbed.update_settings({"replication": REPLICATION_SETTINGS | interval})
        testbed.set_retention(10)
        testbed.set_link(bytes_per_second=LinkSettings().bytes_per_second * rate / LAB_RATE)
        populate_files(testbed.config, replace(workload, mean_file_bytes=64), files)
        prepare_load(testbed.config, workload, rate)
        start_time = time.time()
        testbed.start_replicator()
        summary["initial_sync_s"] = testbed.wait_for_point(start_time)
        summary["steady"] = measure_cycles(testbed, workload, rate, duration)
        summary["verified_in_s"] = testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
