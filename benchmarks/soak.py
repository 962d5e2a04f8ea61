"""Publishes thousands of points under load with short retention, and shows what grows."""

import contextlib
import itertools
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import numpy as np
import polars as pl
import psutil
import typer

from benchmarks.testbed import TIMEOUT_SECONDS, create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.repository.format.tables import CHUNKS
from fidsync.sim.client import SimulatorClient
from tests.repository.model import read_table
from tests.support.waiting import wait_until

STAGE_COUNT = 5
SAMPLES_PER_STAGE = 10
DIRECTORY_COUNT = 50
LARGE_FILE_COUNT = 8
LARGE_FILE_BYTES = 4 << 20


class Writer:
    """Rewrites, recreates and moves a fixed set of files, so that the data does not grow."""

    def __init__(self, client, file_count):
        self.client = client
        self.numbers = itertools.count()
        for index in range(DIRECTORY_COUNT):
            client.mkdir(f"/{index}")
        for index in range(LARGE_FILE_COUNT):
            client.write_file(f"/large-{index}", random.randbytes(LARGE_FILE_BYTES))
        self.paths = [self.generate_path() for _ in range(file_count)]
        tasks = (client.paths.write_file(path, self.generate_content()) for path in self.paths)
        assert not any(isinstance(result, OSError) for result in client.run_tasks(tasks))

    def generate_path(self):
        return f"/{random.randrange(DIRECTORY_COUNT)}/{next(self.numbers)}"

    def generate_content(self):
        return random.randbytes(random.randrange(64 << 10))

    def change_files(self, rate, stop):
        for due_time in itertools.count(time.monotonic(), 1 / rate):
            if stop.wait(due_time - time.monotonic()):
                return
            index, choice = int(len(self.paths) * random.random() ** 2), random.random()
            path = self.paths[index]
            if choice < 0.005:
                path = f"/large-{random.randrange(LARGE_FILE_COUNT)}"
                self.client.write_file(path, b"update", random.randrange(LARGE_FILE_BYTES))
            elif choice < 0.25:
                self.paths[index] = self.generate_path()
                self.client.rename(path, self.paths[index])
            else:
                if choice < 0.6:
                    self.client.unlink(path)
                self.client.write_file(path, self.generate_content())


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
    """Include child processes, and count the pages that they share with their parent once."""
    processes = [psutil.Process(node.get_pid()) for node in testbed.select_nodes(role)]
    trees = [[process, *process.children()] for process in processes]
    return max(sum(process.memory_full_info().pss for process in tree) for tree in trees) >> 20


def measure_restart(testbed):
    testbed.kill_replicator()
    start_time = time.time()
    testbed.start_replicator()
    print(f"restart: first new point after {testbed.wait_for_point(start_time):.1f} s")


def run_stage(testbed, point_count):
    start_time, start_point_id = time.monotonic(), testbed.read_newest_point().point_id

    def take_sample(index):
        point_id = start_point_id + (index + 1) * point_count // SAMPLES_PER_STAGE
        wait_until(lambda: testbed.read_newest_point().point_id >= point_id, TIMEOUT_SECONDS)
        memory = [measure_memory(testbed, role) for role in ("sender", "receiver")]
        return *memory, *measure_repository(testbed.repository)

    with testbed.sample_point_ages() as ages:
        samples = np.array([take_sample(index) for index in range(SAMPLES_PER_STAGE)])
    point_id = testbed.read_newest_point().point_id
    cycle_seconds = (time.monotonic() - start_time) / (point_id - start_point_id)
    sender_mib, receiver_mib, object_count, _, retained_bytes = samples.max(axis=0)
    ratios = samples[:, 3] / samples[:, 4]
    print(
        f"point {point_id}: {cycle_seconds * 1000:.0f} ms per point, "
        f"age p99 {np.percentile(ages, 99):.2f} s; at most {object_count} objects, "
        f"sender {sender_mib} MiB, receiver {receiver_mib} MiB; "
        f"size {ratios.min():.2f}-{ratios.max():.2f} x {retained_bytes / 1e6:,.0f} MB retained"
    )


def run_benchmark(
    points: int = 5000,
    rate: Annotated[int, typer.Option(help="Changes per second.")] = 100,
    files: int = 20_000,
    keep: Annotated[float, typer.Option(help="Seconds for which points are retained.")] = 5,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    """Restart the replicator before and after POINTS points, and take samples in between."""
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(shards=2, storage_nodes=2, senders=2, receivers=2)
    with create_testbed(directory, options) as testbed:
        replication = {"min_interval_seconds": 0.01, "max_frozen_fraction": 1}
        retention = {"keep_all_seconds": keep, "keep_hourly_seconds": 0, "keep_daily_seconds": 0}
        testbed.update_settings({"replication": replication, "retention": retention})
        testbed.set_link(rtt_seconds=0)
        stop = threading.Event()
        with SimulatorClient(testbed.config) as client, ThreadPoolExecutor(1) as executor:
            future = executor.submit(Writer(client, files).change_files, rate, stop)
            try:
                testbed.start_replicator()
                testbed.wait_for_point(time.time())
                measure_restart(testbed)
                for _ in range(STAGE_COUNT):
                    run_stage(testbed, points // STAGE_COUNT)
                measure_restart(testbed)
            finally:
                stop.set()
                future.result()
        totals = testbed.repository.read_manifest().totals
        print(
            f"table write amplification {totals.write_amplification:.1f}; "
            f"{totals.repacked_bytes / 1e6:,.0f} MB repacked"
        )
        for node in testbed.select_nodes("receiver"):
            assert not testbed.read_events(node, "activity failed")
        testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
