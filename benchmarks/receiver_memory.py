"""Measures the peak resident memory of a receiver together with its maintenance process."""

import contextlib
import sys
import time
from pathlib import Path
from typing import Annotated

import numpy as np
import psutil
import typer

from benchmarks.testbed import TIMEOUT_SECONDS, call_periodically, create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.waiting import wait_until

BACKLOG_CHANGE_RATE = 160_000
BACKLOG_RECORDS_PER_FILE = 2


@contextlib.contextmanager
def report_memory(testbed, label):
    processes = [psutil.Process(node.get_pid()) for node in testbed.select_nodes("receiver")]
    pairs = [(process, process.children()[0]) for process in processes]
    samples = []

    def take_sample():
        samples.extend([process.memory_info().rss >> 20 for process in pair] for pair in pairs)

    start_time = time.monotonic()
    with call_periodically(take_sample, 0.05):
        yield
    receiver_mib, maintenance_mib = np.max(samples, axis=0)
    print(
        f"{label}, {time.monotonic() - start_time:.0f} s: peak {max(map(sum, samples))} MiB "
        f"(receiver {receiver_mib}, maintenance {maintenance_mib})"
    )


def run_benchmark(
    files: Annotated[int, typer.Option(help="The backlog has twice as many records.")] = 1_000_000,
    rate: Annotated[int, typer.Option(help="Changes per second.")] = 40_000,
    duration: Annotated[float, typer.Option(help="Seconds of load after the catch-up.")] = 20,
    nodes: Annotated[int, typer.Option(help="Of each role.")] = 8,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(shards=nodes, storage_nodes=nodes, senders=nodes, receivers=nodes)
    with create_testbed(directory, options) as testbed:
        populate_files(testbed.config, WorkloadSettings(mean_file_bytes=64), files)
        testbed.start_replicator()
        with report_memory(testbed, "initial sync"):
            testbed.wait_for_point(time.time())
        testbed.set_link(is_up=False)
        with (
            testbed.generate_load(WorkloadSettings(), BACKLOG_CHANGE_RATE),
            report_memory(testbed, "link outage"),
        ):
            wait_until(
                lambda: testbed.count_backlog_records() >= BACKLOG_RECORDS_PER_FILE * files,
                TIMEOUT_SECONDS,
            )
        with testbed.generate_load(WorkloadSettings(), rate):
            with report_memory(testbed, f"catch-up of {testbed.count_backlog_records():,} records"):
                testbed.set_link(is_up=True)
                testbed.wait_for_point(time.time())
            with report_memory(testbed, "steady load"):
                time.sleep(duration)
        testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
