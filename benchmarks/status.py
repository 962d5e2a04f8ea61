"""Times `fidsync status` as the file count grows, and with a backlog of ten times the cap."""

import time
from pathlib import Path

import typer

from benchmarks.replication import Benchmark
from benchmarks.testbed import TIMEOUT_SECONDS, create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.waiting import wait_until


def measure_status(testbed, label, expected_state):
    durations = []
    for _ in range(3):
        start_time = time.monotonic()
        status = testbed.get_status()
        durations.append(time.monotonic() - start_time)
        assert status["state"] == expected_state, status
    print(f"status, {label}: {min(durations):.2f}-{max(durations):.2f} s", flush=True)
    return status


def run_benchmark(
    files: int = 1_000_000,
    backlog: int = 8_000_000,
    rate: int = 80_000,
    shards: int = 8,
    nodes: int = 4,
    directory: Path | None = None,
):
    options = ClusterOptions(
        shards=shards,
        storage_nodes=nodes,
        senders=nodes,
        receivers=nodes,
        backlog_cap=backlog // shards // 10,
    )
    with create_testbed(directory, options) as testbed:
        benchmark = Benchmark(testbed, WorkloadSettings(), rate, 0, backlog, [])
        testbed.start_replicator()
        for old_count, file_count in [(0, files // 10), (files // 10, files)]:
            populate_files(testbed.config, benchmark.workload, file_count - old_count)
            testbed.run("sync")
            measure_status(testbed, f"{file_count:,} files", "ok")
        testbed.run("pause")
        with benchmark.generate_load(rate, prints_report=False):
            wait_until(lambda: testbed.count_backlog_records() >= backlog, TIMEOUT_SECONDS)
        label = f"backlog of {testbed.count_backlog_records():,} records"
        status = measure_status(testbed, label, "resync_required")
        print(len(status["flagged_subtrees"]), "subtrees; first:", status["flagged_subtrees"][0])
        assert all(path.startswith("/jobs") for path in status["resync_subtrees"])


if __name__ == "__main__":
    typer.run(run_benchmark)
