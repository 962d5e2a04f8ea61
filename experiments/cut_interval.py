"""Measure point age, link bytes and the cost to the primary at several cut intervals.

Usage: python -m experiments.cut_interval. The results are in journal/decisions/cut-interval.md.
"""

import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.replication import Benchmark
from benchmarks.testbed import create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings

INTERVALS_SECONDS = (0.25, 1, 3, 10)


def compare_intervals(
    intervals: Annotated[list[float] | None, typer.Argument(help="In seconds, in order.")] = None,
    files: int = 100_000,
    rate: int = 40_000,
    duration: float = 30,
    shards: int = 8,
    nodes: int = 4,
    directory: Path | None = None,
) -> None:
    options = ClusterOptions(shards=shards, storage_nodes=nodes, senders=nodes, receivers=nodes)
    with create_testbed(directory, options) as testbed:
        benchmark = Benchmark(testbed, WorkloadSettings(), rate, duration, 0, [])
        populate_files(testbed.config, benchmark.workload, files)
        for interval_seconds in intervals or INTERVALS_SECONDS:
            # The limit on the frozen time would otherwise override the short intervals.
            settings = {"min_interval_seconds": interval_seconds, "max_frozen_fraction": 1}
            testbed.kill_replicator()
            testbed.update_settings({"replication": settings})
            testbed.start_replicator()
            testbed.wait_for_point(time.time())
            print(f"min_interval_seconds = {interval_seconds}")
            benchmark.measure_steady()
        testbed.verify_backup()


if __name__ == "__main__":
    typer.run(compare_intervals)
