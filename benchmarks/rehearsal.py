"""Replicates half the lab workload to a remote store on one machine, and shows where time goes."""

import contextlib
import json
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path
from typing import Annotated

import psutil
import typer
from msgspec.structs import replace

from benchmarks import time_table
from benchmarks.age_log import record_samples
from benchmarks.capacity import measure_store
from benchmarks.host_resources import measure_resources
from benchmarks.lab import summarize_load
from benchmarks.remote_store import create_remote_testbed
from benchmarks.testbed import print_summary
from fidsync import tracing
from fidsync.cluster.link import LinkSettings
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files, prepare_load
from fidsync.sim.load.lab import LAB_RATE
from fidsync.sim.load.workload import Profile, WorkloadSettings
from fidsync.sim.stats import read_stats

BUCKET = "backup"
STORE_TEST_SECONDS = 2
STORE_TEST_THREAD_COUNT = 48
TRACE_DELAY_SECONDS = 0.3  # Until the nodes have written their last spans.


def write_capacity(testbed, output_directory):
    """Measure the store through the proxy. The link emulator delivers its settings."""
    link = testbed.get_link_settings()
    capacity = measure_store(BUCKET, STORE_TEST_SECONDS, STORE_TEST_THREAD_COUNT)
    capacity |= {"link_bytes_per_s": link.bytes_per_second, "round_trip_s": link.rtt_seconds}
    (output_directory / "host.capacity.json").write_text(json.dumps(capacity))


def list_children():
    return {
        child for child in psutil.Process().children() if child.status() != psutil.STATUS_ZOMBIE
    }


def find_roles(testbed, idle_children):
    """`idle_children` are the child processes from before the load."""
    roles = dict.fromkeys(list_children(), "load")
    roles |= {child: "minio" if child.name() == "minio" else "proxy" for child in idle_children}
    return roles | {psutil.Process(node.get_pid()): node.role for node in testbed.list_nodes()}


def interrupt_link(testbed, outage_seconds):
    """Return the end time of the outage, once two further complete points exist."""
    testbed.wait_for_point(time.time())  # The windows of the steady load end before the outage.
    testbed.set_link(is_up=False)
    time.sleep(outage_seconds)
    end_time = time.time()
    testbed.set_link(is_up=True)
    testbed.wait_for_point(end_time)
    testbed.wait_for_point(time.time())
    return end_time


def measure_load(testbed, proxy, workload, rate, duration, outage, output_directory):
    """Print the tables, and return the summary."""
    idle_children, outage_end_time = list_children(), None
    with (
        testbed.generate_load(workload, rate) as load,
        record_samples(testbed, output_directory / "ages.jsonl"),
    ):
        roles = find_roles(testbed, idle_children)
        start_time, start_stats = time.time(), read_stats(testbed.config)
        with proxy.count_requests() as request_counts:
            resources = measure_resources(testbed.directory, duration, roles)
        end_time, stats = time.time(), read_stats(testbed.config)
        if outage:
            outage_end_time = interrupt_link(testbed, outage)
            time.sleep(TRACE_DELAY_SECONDS)
    testbed.wait_for_point(time.time())
    report = load.wait_for_report()
    assert not report.failed_change_count, report
    (output_directory / "resources.jsonl").write_text(f"{json.dumps(resources)}\n")
    time.sleep(TRACE_DELAY_SECONDS)
    run = time_table.Run([output_directory], start_time, end_time)
    print(time_table.format_run(run, outage_end_time), end="\n\n")
    seconds = end_time - start_time
    return {
        **summarize_load(report),
        "frozen_percent": 100 * (stats.frozen_seconds - start_stats.frozen_seconds) / seconds,
        "cores": sum(resources["cores"][role] for role in ("sender", "receiver")),
        "store_requests_per_s": request_counts.total() / seconds,
        "windows": len(run.windows),
        "partial_windows": sum(not each.cycle.attributes["is_complete"] for each in run.windows),
        **({"catch_up": time_table.summarize_catch_up(run, outage_end_time)} if outage else {}),
        "age_limit_s": time_table.compute_limit(run)[-1],
        **{key: value for key, value in run.ages.items() if key.startswith("age_")},
    }


def run_benchmark(
    files: Annotated[int, typer.Option(help="Small files before replication.")] = 1_000_000,
    rate: Annotated[int, typer.Option(help="Changes per second.")] = LAB_RATE // 2,
    profile: Profile = Profile.LAB,
    duration: Annotated[float, typer.Option(help="Seconds of steady load.")] = 80,
    delay: Annotated[float, typer.Option(help="Seconds added to each store request.")] = 0.1,
    tail: Annotated[bool, typer.Option(help="1% of the store requests take 1 to 3 s.")] = False,
    outage: Annotated[float, typer.Option(help="Seconds without the link, afterwards.")] = 0,
    link_gbit: Annotated[float | None, typer.Option(help="By default, --rate / 4,000.")] = None,
    retention: Annotated[float, typer.Option(help="Seconds for which points are kept.")] = 10,
    shards: int = 4,
    storage_nodes: int = 6,
    senders: int = 6,
    receivers: int = 5,
    workers: Annotated[int, typer.Option(help="Of each sender and receiver.")] = 0,
    directory: Annotated[Path | None, typer.Option(help="Parent of all data.")] = None,
    output: Annotated[Path | None, typer.Option(help="Keeps the traces and logs.")] = None,
):
    """The store has no delay during the initial sync and `verify`. The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    workload = WorkloadSettings(profile=profile, job_count=max(10, rate // 40))
    options = ClusterOptions(
        shards=shards,
        storage_nodes=storage_nodes,
        senders=senders,
        receivers=receivers,
        workers=workers,
    )
    with print_summary() as summary, contextlib.ExitStack() as stack:
        summary["verified"] = False
        output = (output or Path(stack.enter_context(tempfile.TemporaryDirectory()))) / "localhost"
        output.mkdir(parents=True)
        os.environ[tracing.DIRECTORY_VARIABLE] = str(output.absolute())
        testbed, proxy = stack.enter_context(create_remote_testbed(directory, options, True))
        stack.callback(shutil.copytree, testbed.directory / "logs", output / "logs")
        testbed.set_retention(retention)
        scaled_link_rate = LinkSettings().bytes_per_second * rate / LAB_RATE
        testbed.set_link(bytes_per_second=link_gbit * 1e9 / 8 if link_gbit else scaled_link_rate)
        proxy.delay_seconds.value = delay
        write_capacity(testbed, output)
        proxy.delay_seconds.value = 0
        populate_files(testbed.config, replace(workload, mean_file_bytes=64), files)
        prepare_load(testbed.config, workload, rate)
        start_time = time.time()
        testbed.start_replicator()
        summary["initial_sync_s"] = testbed.wait_for_point(start_time)
        testbed.wait_for_point(time.time())
        proxy.delay_seconds.value, proxy.tail_fraction.value = delay, 0.01 * tail
        summary |= measure_load(testbed, proxy, workload, rate, duration, outage, output)
        proxy.delay_seconds.value = proxy.tail_fraction.value = 0
        summary["verify_s"] = testbed.verify_backup()
        summary["verified"] = True


if __name__ == "__main__":
    typer.run(run_benchmark)
