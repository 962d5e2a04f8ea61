"""Measures the backup site on MinIO, behind a proxy that adds 20 ms to each request."""

import contextlib
import enum
import os
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import psutil
import typer
from msgspec.structs import replace
from pyroaring import BitMap64

from benchmarks.lab import summarize_load
from benchmarks.remote_store import create_remote_testbed
from benchmarks.testbed import (
    TIMEOUT_SECONDS,
    print_summary,
    sum_cpu_seconds,
    summarize_ages,
)
from fidsync.cluster.link import LinkSettings
from fidsync.cluster.topology import ClusterOptions
from fidsync.repository.format.tables import CHUNKS
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import populate_files, prepare_load
from fidsync.sim.load.lab import LAB_RATE
from fidsync.sim.load.workload import Profile, WorkloadSettings
from tests.support.waiting import wait_until

DELETED_FILE_COUNT = 20
DELETED_BYTES = 2 << 30
WARM_UP_FRACTION = 0.25  # Of the duration.


class Scenario(enum.StrEnum):
    STEADY = "steady"
    IDLE = "idle"
    DELETION = "deletion"
    RESTORE = "restore"


@contextlib.contextmanager
def measure_backup_site(testbed, proxy):
    """Yield a dictionary that receives the request rate, and the cores and memory by process."""
    receivers = [psutil.Process(node.get_pid()) for node in testbed.select_nodes("receiver")]
    children = [child for receiver in receivers for child in receiver.children()]
    figures, start_time = {}, time.monotonic()
    start_cpu_seconds = sum(map(sum_cpu_seconds, children))
    requests = proxy.count_requests() if proxy else contextlib.nullcontext(Counter())
    with requests as counts, testbed.report_timings(), testbed.report_resources() as resources:
        yield figures
    seconds = time.monotonic() - start_time
    rates = (f"{kind} {count / seconds:.1f}" for kind, count in counts.most_common() if count)
    print("  requests/s:", ", ".join(rates))
    figures |= {
        "requests_per_s": counts.total() / seconds,
        "cores": sum(resources["cpu_s"][role] for role in ("sender", "receiver")) / seconds,
        "maintenance_cores": (sum(map(sum_cpu_seconds, children)) - start_cpu_seconds) / seconds,
        "max_MiB": max(process.memory_info().rss >> 20 for process in receivers + children),
    }


def measure_steady(testbed, proxy, workload, rate, duration_seconds):
    with testbed.generate_load(workload, rate) as load:
        time.sleep(WARM_UP_FRACTION * duration_seconds)
        with measure_backup_site(testbed, proxy) as figures, testbed.sample_point_ages() as ages:
            time.sleep(duration_seconds)
    testbed.wait_for_point(time.time())
    return summarize_ages(ages) | figures | summarize_load(load.wait_for_report())


def measure_idle(testbed, proxy, duration_seconds):
    """Windows continue without load, and only refresh the last point."""
    time.sleep(WARM_UP_FRACTION * duration_seconds)
    with measure_backup_site(testbed, proxy) as figures:
        time.sleep(duration_seconds)
    return figures


def measure_deletion(testbed, byte_count):
    """Return the seconds from the pruning of some large files until 90% of their packs are gone."""
    paths = [f"/deleted-{index}" for index in range(DELETED_FILE_COUNT)]
    store, catalog = testbed.repository.store, testbed.repository.catalog
    with SimulatorClient(testbed.config) as client:
        fids = [client.write_file(path, os.urandom(byte_count // len(paths))) for path in paths]
        testbed.wait_for_point(time.time())
        with testbed.repository.open_point() as view:
            pack_keys = set(view.read_rows(CHUNKS, BitMap64(fids))["pack_key"])
        for path in paths:
            client.unlink(path)
    testbed.wait_for_point(time.time())
    point_id = testbed.read_newest_point().point_id

    def is_pruned():
        _, points = testbed.repository.chain.apply_to_newest(catalog.list_points)
        return points[0].point_id >= point_id

    def is_freed():
        return len(pack_keys.intersection(store.list_keys("data/"))) <= len(pack_keys) / 10

    wait_until(is_pruned, TIMEOUT_SECONDS, interval_seconds=0.5)
    start_time = time.monotonic()
    wait_until(is_freed, TIMEOUT_SECONDS, interval_seconds=1)
    return time.monotonic() - start_time


def measure_restore(testbed):
    start_time = time.monotonic()
    testbed.run("restore", testbed.directory / "restored")
    return time.monotonic() - start_time


def restart_replicator(testbed, receiver_count):
    testbed.configure(ClusterOptions(receivers=receiver_count))
    start_time = time.time()
    testbed.start()
    return testbed.wait_for_point(start_time)


def run_benchmark(
    scenarios: Annotated[list[Scenario] | None, typer.Argument(help="By default, steady.")] = None,
    receivers: Annotated[list[int] | None, typer.Option(help="By default, 4 and 16.")] = None,
    scale: Annotated[float, typer.Option(help="Of the files, the rate and the link.")] = 1,
    files: Annotated[int, typer.Option(help="Before replication, at full scale.")] = 10_000_000,
    lab: Annotated[bool, typer.Option(help="The lab workload, instead of small files.")] = False,
    remote: Annotated[bool, typer.Option(help="Otherwise the repository is a directory.")] = True,
    duration: Annotated[float, typer.Option(help="Seconds of each measurement.")] = 60,
    retention: Annotated[float, typer.Option(help="Seconds for which points are kept.")] = 3600,
    shards: int = 8,
    senders: int = 8,
    directory: Annotated[Path | None, typer.Option(help="Parent of all data.")] = None,
):
    """Measure SCENARIOS with each number of receivers, and verify. The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    scenarios, receivers = scenarios or [Scenario.STEADY], receivers or [4, 16]
    rate, workload = round(scale * LAB_RATE), WorkloadSettings()
    if lab:
        workload = WorkloadSettings(profile=Profile.LAB, job_count=max(10, rate // 40))
    options = ClusterOptions(
        shards=shards,
        storage_nodes=shards,
        senders=senders,
        receivers=receivers[0],
    )
    with (
        print_summary() as summary,
        create_remote_testbed(directory, options, remote) as (testbed, proxy),
    ):
        testbed.set_retention(retention)
        testbed.set_link(bytes_per_second=scale * LinkSettings().bytes_per_second)
        populate_files(testbed.config, replace(workload, mean_file_bytes=64), round(scale * files))
        if lab:
            prepare_load(testbed.config, workload, rate)
        summary["initial_sync_s"] = restart_replicator(testbed, receivers[0])
        for count in receivers:
            restart_replicator(testbed, count)
            if Scenario.STEADY in scenarios:
                summary[f"steady_{count}"] = measure_steady(
                    testbed, proxy, workload, rate, duration
                )
            if Scenario.IDLE in scenarios:
                summary[f"idle_{count}"] = measure_idle(testbed, proxy, duration)
        if Scenario.DELETION in scenarios:  # It needs a short `retention`.
            summary["freed_after_s"] = measure_deletion(testbed, round(scale * DELETED_BYTES))
        summary["verify_s"] = testbed.verify_backup()
        if Scenario.RESTORE in scenarios:
            summary["restore_s"] = measure_restore(testbed)


if __name__ == "__main__":
    typer.run(run_benchmark)
