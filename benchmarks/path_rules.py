"""Measures what path rules cost while a backlog of small files drains.

Each measurement has its own consumer and repository, so all of them replicate the same records.
They alternate in the order ABBA, which cancels a drift of the host's speed.
"""

import shutil
import sys
import time
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from benchmarks.testbed import TIMEOUT_SECONDS, create_testbed, print_summary
from fidsync.cluster.topology import ClusterOptions
from fidsync.repository.repository import Repository
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.waiting import wait_until

# They match no file of the load, so they save no work.
PATTERNS = ["/scratch", "core.*", "*.swp"]
BACKLOG_RATE = 200_000


def select_consumer(testbed, index):
    """Return whether the consumer has rules."""
    has_rules = index % 4 in (1, 2)
    testbed.kill_replicator()
    testbed.update_settings(
        {
            "repository": str(testbed.directory / f"repository{index}"),
            "replication": {"consumer": f"consumer{index}"},
            "paths": {"exclude": PATTERNS if has_rules else []},
        }
    )
    testbed.repository = Repository.open(testbed.config.repository, create=True)
    testbed.start_replicator()
    return has_rules


def measure_catch_up(testbed):
    """Return records per second, from the cut to its publication."""
    record_count, start_time = testbed.count_backlog_records(), time.time()
    with testbed.report_resources():
        testbed.run("resume")
        testbed.wait_for_point(start_time)
    point = next(p for p in testbed.repository.list_points() if p.cut_time_ns / 1e9 > start_time)
    return record_count / ((point.backup_time_ns - point.cut_time_ns) / 1e9)


def run_benchmark(
    pairs: Annotated[int, typer.Option(min=2, help="Measurements with and without rules.")] = 8,
    files: Annotated[int, typer.Option(help="Files before replication starts.")] = 100_000,
    backlog: Annotated[int, typer.Option(help="Records to catch up.")] = 3_000_000,
    shards: int = 8,
    nodes: Annotated[int, typer.Option(help="Senders, and receivers.")] = 4,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    """The last line is JSON. `cost` is the mean share of the rate that the rules take."""
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(shards=shards, storage_nodes=4, senders=nodes, receivers=nodes)
    with print_summary() as summary, create_testbed(directory, options) as testbed:
        # No later cut may refresh the times of the measured point.
        testbed.update_settings({"replication": {"min_interval_seconds": 60}})
        populate_files(testbed.config, WorkloadSettings(), files)
        for index in range(2 * pairs):
            select_consumer(testbed, index)
            testbed.run("sync")
            testbed.run("pause")
        with testbed.generate_load(WorkloadSettings(), BACKLOG_RATE):
            wait_until(lambda: testbed.count_backlog_records() >= backlog, TIMEOUT_SECONDS)
        rates = {False: [], True: []}
        for index in range(2 * pairs):
            has_rules = select_consumer(testbed, index)
            rates[has_rules].append(round(measure_catch_up(testbed)))
            print(f"rules: {has_rules}, {rates[has_rules][-1]} records/s")
            if index == 1:
                testbed.verify_backup()
            testbed.kill_replicator()
            shutil.rmtree(testbed.config.repository)
        costs = 1 - np.divide(rates[True], rates[False])
        summary |= {"records_per_s": rates[False], "with_rules": rates[True]}
        summary |= {"cost": costs.mean(), "standard_error": costs.std(ddof=1) / pairs**0.5}


if __name__ == "__main__":
    typer.run(run_benchmark)
