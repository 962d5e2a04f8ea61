"""Publishes thousands of points under load with short retention, and shows what grows."""

import contextlib
import sys
import time
from pathlib import Path
from typing import Annotated

import numpy as np
import polars as pl
import psutil
import typer

from benchmarks.testbed import TIMEOUT_SECONDS, create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.repository.tables import CHUNKS
from fidsync.sim.load.generator import LoadGenerator, populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.repository.model import read_table
from tests.support.waiting import wait_until

STAGE_COUNT = 5
MAX_DURATION_SECONDS = 86400


def measure_repository(repository):
    """Return the object count, the stored bytes, and the chunk bytes that retained points need."""
    with repository.pin_manifest() as manifest:
        sizes = []
        for key in repository.store.scan_keys(""):
            with contextlib.suppress(FileNotFoundError):
                sizes.append(Path(repository.store.url, key).stat().st_size)
        chunks = CHUNKS.schema.to_frame().select("hash", "length")
        for point in repository.catalog.list_points(manifest):
            rows = read_table(repository.open_view(manifest, point.point_id), CHUNKS)
            chunks = pl.concat([chunks, rows.select("hash", "length")]).unique()
    return len(sizes), sum(sizes), chunks["length"].sum()


def measure_memory(testbed, role):
    pids = (node.get_pid() for node in testbed.select_nodes(role))
    return max(psutil.Process(pid).memory_info().rss for pid in pids) >> 20


def measure_restart(testbed):
    testbed.kill_replicator()
    start_time = time.time()
    testbed.start_replicator()
    print(f"restart: first new point after {testbed.wait_for_point(start_time):.1f} s")


def run_stage(testbed, last_point_id):
    start_time, start_point_id = time.monotonic(), testbed.read_newest_point().point_id
    with testbed.sample_point_ages() as ages:
        wait_until(
            lambda: testbed.read_newest_point().point_id >= last_point_id, 6 * TIMEOUT_SECONDS
        )
    cycle_seconds = (time.monotonic() - start_time) / (last_point_id - start_point_id)
    object_count, stored_bytes, retained_bytes = measure_repository(testbed.repository)
    print(
        f"point {last_point_id}: {cycle_seconds * 1000:.0f} ms per point, "
        f"age p99 {np.percentile(ages, 99):.2f} s; "
        f"sender {measure_memory(testbed, 'sender')} MiB, "
        f"receiver {measure_memory(testbed, 'receiver')} MiB; {object_count} objects, "
        f"{stored_bytes / retained_bytes:.2f} x {retained_bytes / 1e6:,.0f} MB retained"
    )


def run_benchmark(
    points: int = 5000,
    rate: Annotated[int, typer.Option(help="Changes per second.")] = 300,
    files: Annotated[int, typer.Option(help="Files before replication starts.")] = 20_000,
    file_size: Annotated[int, typer.Option(help="Mean bytes per file.")] = 32_768,
    keep: Annotated[float, typer.Option(help="Seconds for which points are retained.")] = 5,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    """Restart the replicator before and after POINTS points, and take samples in between."""
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(shards=2, storage_nodes=2, senders=2, receivers=2)
    workload = WorkloadSettings(job_count=100, mean_file_bytes=file_size)
    with create_testbed(directory, options) as testbed:
        replication = {"min_interval_seconds": 0.01, "max_frozen_fraction": 1}
        retention = {"keep_all_seconds": keep, "keep_hourly_seconds": 0, "keep_daily_seconds": 0}
        testbed.update_settings({"replication": replication, "retention": retention})
        populate_files(testbed.config, workload, files)
        testbed.start_replicator()
        testbed.wait_for_point(time.time())
        with LoadGenerator(testbed.config, workload, rate, MAX_DURATION_SECONDS):
            measure_restart(testbed)
            for _ in range(STAGE_COUNT):
                run_stage(testbed, testbed.read_newest_point().point_id + points // STAGE_COUNT)
            measure_restart(testbed)
        totals = testbed.repository.read_manifest().totals
        print(
            f"table write amplification {totals.write_amplification:.1f}; "
            f"{totals.repacked_bytes / 1e6:,.0f} MB repacked"
        )
        for node in testbed.select_nodes("receiver"):
            assert not testbed.read_events(node, "maintenance failed")
        testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
