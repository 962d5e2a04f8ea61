"""Measures the packs of an initial sync to a remote store, at the lab's rate per worker.

Three quarters of the bytes are in files of exponential sizes, and the rest in five large files.
`home_age_max_s` is that of a priority path whose file changes every second.
"""

import sys
import time
from pathlib import Path
from typing import Annotated

import psutil
import typer

from benchmarks.isolation import Benchmark
from benchmarks.remote_store import create_remote_testbed
from benchmarks.testbed import REPLICATOR_ROLES, TIMEOUT_SECONDS, print_summary, sum_cpu_seconds
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.lab import LAB_RATE
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.waiting import wait_until

MEAN_FILE_BYTES, LARGE_FILE_COUNT = 1_500_000, 5
LAB_WORKER_COUNT = 24


def list_processes(testbed, role):
    return [psutil.Process(node.get_pid()) for node in testbed.select_nodes(role)]


def read_peak_mebibytes(process):
    """Return the largest peak resident size of `process` and its descendants."""
    texts = [
        Path(f"/proc/{member.pid}/status").read_text()
        for member in [process, *process.children(recursive=True)]
    ]
    return max(int(text.partition("VmHWM:")[2].split()[0]) for text in texts) >> 10


def measure_steady_state(proxy, benchmark, total_bytes):
    """Omit the start, in which the packs grow, and the end, in which the tasks shrink."""

    def wait_for_share(share):
        def is_reached():  # The sizes are random, so a few files can have much less in total.
            is_sent = benchmark.count_sent_bytes() >= share * total_bytes
            return is_sent or benchmark.testbed.read_newest_point()

        wait_until(is_reached, TIMEOUT_SECONDS)
        return time.time(), benchmark.count_sent_bytes()

    start_time, start_bytes = wait_for_share(0.3)
    with proxy.count_requests() as counts:
        end_time, end_bytes = wait_for_share(0.8)
    return {
        "steady_MB_per_s": (end_bytes - start_bytes) / (end_time - start_time) / 1e6,
        "steady_pack_MiB": (end_bytes - start_bytes) / max(counts["put .pack"], 1) / 2**20,
    }


def measure_sync(testbed, proxy, benchmark, total_bytes):
    testbed.start_replicator()
    processes = {role: list_processes(testbed, role) for role in REPLICATOR_ROLES}
    start_cpu = {role: sum(map(sum_cpu_seconds, processes[role])) for role in processes}
    start_time = time.time()
    with proxy.count_requests() as counts, benchmark.report_home_age() as result:
        result |= measure_steady_state(proxy, benchmark, total_bytes)
        testbed.wait_for_point(0)
    seconds, sent_bytes = time.time() - start_time, benchmark.count_sent_bytes()
    for role, members in processes.items():
        cpu_seconds = sum(map(sum_cpu_seconds, members)) - start_cpu[role]
        result[f"{role}_cpu_s_per_GB"] = cpu_seconds / sent_bytes * 1e9
        result[f"{role}_peak_MiB"] = max(map(read_peak_mebibytes, members))
    return result | {
        "seconds": seconds,
        "MB_per_s": sent_bytes / seconds / 1e6,
        "pack_writes": counts["put .pack"],
        "mean_pack_MiB": sent_bytes / counts["put .pack"] / 2**20,
        "run_writes": counts["put .parquet"],
    }


def run_benchmark(
    gigabytes: float = 4,
    delay: Annotated[float, typer.Option(help="Seconds added to each store request.")] = 0.1,
    tail: Annotated[bool, typer.Option(help="1% of the store requests take 1 to 3 s.")] = False,
    budget: Annotated[float, typer.Option(help="Of a window. 60 resembles a catch-up.")] = 3,
    link_factor: Annotated[float, typer.Option(help="Multiplies the link's rate.")] = 1,
    nodes: Annotated[int, typer.Option(help="Senders, and receivers.")] = 1,
    workers: Annotated[int, typer.Option(help="Of each sender and receiver.")] = 2,
    directory: Annotated[Path | None, typer.Option(help="Parent of all data.")] = None,
):
    """The store has no delay during `verify`. The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(
        shards=1, storage_nodes=2, senders=nodes, receivers=nodes, workers=workers
    )
    rate = round(link_factor * LAB_RATE * nodes * max(workers, 1) / LAB_WORKER_COUNT)
    with (
        print_summary(2) as summary,
        create_remote_testbed(directory, options, True) as (testbed, proxy),
        SimulatorClient(testbed.config) as client,
    ):
        benchmark = Benchmark(testbed, client, rate, 0, 1)
        testbed.update_settings(
            {"replication": {"window_budget_seconds": budget}, "paths": {"priority": ["/home"]}}
        )
        workload = WorkloadSettings(job_count=10, mean_file_bytes=MEAN_FILE_BYTES)
        populate_files(testbed.config, workload, round(0.75e9 * gigabytes / MEAN_FILE_BYTES))
        for index in range(LARGE_FILE_COUNT):
            size = round(0.25e9 * gigabytes / LARGE_FILE_COUNT)
            benchmark.write_large_file(f"/scratch/{index}", size)
        proxy.delay_seconds.value, proxy.tail_fraction.value = delay, 0.01 * tail
        summary |= measure_sync(testbed, proxy, benchmark, gigabytes * 1e9)
        proxy.delay_seconds.value = proxy.tail_fraction.value = 0
        testbed.wait_for_point(time.time())
        summary["verify_s"] = testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
