"""Measures replication on a local cluster, then verifies the backup against the source."""

import contextlib
import enum
import json
import os
import sys
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import polars as pl
import typer

from benchmarks.testbed import TIMEOUT_SECONDS, Testbed, create_testbed, restrict_cores
from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.changelog.fid import union_bitmaps
from fidsync.cluster.link import LinkSettings
from fidsync.cluster.topology import DEFAULT_SENDER_COUNT, ClusterOptions
from fidsync.repository.format.tables import CHUNKS, ENTRIES
from fidsync.sim.client.pool import DEFAULT_PROCESS_LIMIT, ClientPool
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import CHECKPOINT_PATH, WorkloadSettings
from fidsync.sim.stats import read_stats
from tests.support.waiting import wait_until

# The backlog accumulates at this multiple of the rate, or as fast as the simulator can.
BACKLOG_RATE_FACTOR = 3
LARGE_FILE_BYTES = 8 << 20
SAMPLE_STRIDE = 1_000_003  # A prime.


class Scenario(enum.StrEnum):
    UNREPLICATED = "unreplicated"
    INITIAL_SYNC = "initial-sync"
    STEADY = "steady"
    CATCH_UP = "catch-up"
    IDLE_CATCH_UP = "idle-catch-up"
    FOLDED = "folded"
    LARGE_FILES = "large-files"
    SAMPLE_FILES = "sample-files"
    RESTART = "restart"
    TIMELINE = "timeline"


@dataclass
class Benchmark:
    testbed: Testbed
    workload: WorkloadSettings
    rate: int
    duration_seconds: float
    backlog_records: int
    replicator_cores: list[int]
    sample_directory: Path | None = None

    def measure_unreplicated(self):
        print("unreplicated:")
        with self.generate_load(self.rate):
            time.sleep(self.duration_seconds)

    def measure_initial_sync(self, file_count):
        start_time = time.time()
        self.testbed.start_replicator(self.replicator_cores)
        with self.testbed.report_resources():
            seconds = self.testbed.wait_for_point(start_time)
            link_bytes = self.testbed.get_link_counters().bytes_to_backup
            print(
                f"initial sync: {file_count:,} files in {seconds:.1f} s, "
                f"{file_count / seconds:.0f} files/s, {link_bytes * 8 / seconds / 1e9:.2f} Gb/s"
            )

    def measure_steady(self):
        testbed = self.testbed
        start_point_id = testbed.read_newest_point().point_id
        start_link_bytes = testbed.get_link_counters().bytes_to_backup
        with self.generate_load(self.rate) as load, testbed.report_resources():
            start_stats = read_stats(testbed.config)
            with testbed.sample_point_ages() as ages:
                time.sleep(self.duration_seconds)
            end_stats = read_stats(testbed.config)
            frozen_seconds = end_stats.frozen_seconds - start_stats.frozen_seconds
            cut_count = end_stats.barrier_count - start_stats.barrier_count
            median, p99 = np.percentile(ages, [50, 99])
            print(
                f"steady: point age p50 {median:.2f} s, p99 {p99:.2f} s, max {max(ages):.2f} s; "
                f"{cut_count} cuts, frozen {frozen_seconds / self.duration_seconds:.2%}"
            )
        testbed.wait_for_point(time.time())
        link_bytes = testbed.get_link_counters().bytes_to_backup - start_link_bytes
        data_bytes, checkpoint_counts = measure_new_chunks(testbed.repository, start_point_id)
        print(
            f"  link: {link_bytes / 1e6:.0f} MB for {data_bytes / 1e6:.0f} MB of changed chunks, "
            f"overhead {(link_bytes - data_bytes) / load.get_change_count():.0f} B/change; "
            f"points by checkpoints sent: {dict(sorted(Counter(checkpoint_counts).items()))}"
        )
        durations = [
            event["publication_seconds"] * 1000
            for node in testbed.select_nodes("sender")
            for event in testbed.read_events(node, "window published")
            if event["point_id"] > start_point_id
        ]
        print(
            "  publication: p50 {:.0f} ms, p99 {:.0f} ms".format(
                *np.percentile(durations, [50, 99])
            )
        )

    def measure_catch_up(self, label="catch-up", has_load=True):
        """Time from the end of a link outage until a point includes the whole backlog."""
        testbed = self.testbed
        testbed.wait_for_point(time.time())
        testbed.set_link(is_up=False)
        with self.generate_load(self.rate * BACKLOG_RATE_FACTOR, prints_report=False):
            wait_until(
                lambda: testbed.count_backlog_records() >= self.backlog_records,
                TIMEOUT_SECONDS,
                interval_seconds=0.5,
            )
        load = self.generate_load(self.rate) if has_load else contextlib.nullcontext()
        with load, testbed.report_resources():
            stats = read_stats(testbed.config).shards
            base = testbed.read_newest_point()
            published_count = sum(base.indexes)
            record_count = sum(shard.current_index for shard in stats) - published_count
            folded_count = sum(shard.cleared_index for shard in stats) - published_count
            start_link_bytes = testbed.get_link_counters().bytes_to_backup
            start_time = time.time()
            testbed.set_link(is_up=True)
            seconds = testbed.wait_for_point(start_time)
            link_bytes = testbed.get_link_counters().bytes_to_backup - start_link_bytes
            print(
                f"{label}: {record_count:,} records ({folded_count / record_count:.0%} folded) "
                f"in {seconds:.1f} s, {record_count / seconds:.0f} records/s, "
                f"{link_bytes * 8 / seconds / 1e9:.2f} Gb/s"
            )
            windows = [
                p.stats for p in testbed.repository.list_points() if p.point_id > base.point_id
            ]
            print(
                f"  published: {sum(window.record_count for window in windows):,} records, "
                f"{sum(window.inode_count for window in windows):,} inodes"
            )

    def measure_idle_catch_up(self):
        """Without clients, the simulated servers have their whole core for the senders."""
        self.measure_catch_up("idle catch-up", has_load=False)

    def measure_folded(self):
        default_cap = self.testbed.config.replication.backlog_cap_records
        shard_count = len(self.testbed.select_nodes("mds"))
        self.set_backlog_cap(self.backlog_records // shard_count // 10)
        self.measure_catch_up("folded")
        self.set_backlog_cap(default_cap)

    def measure_large_files(self):
        """Copy incompressible files that fill the link for the duration."""
        workload = msgspec.structs.replace(
            self.workload, seed=time.time_ns(), mean_file_bytes=LARGE_FILE_BYTES
        )
        self.testbed.run("pause")
        populate_files(self.testbed.config, workload, self.count_large_files())
        self.measure_paused_data("large files")

    def measure_sample_files(self):
        """Copy twice as much real data."""
        self.testbed.run("pause")
        with ClientPool(self.testbed.config, DEFAULT_PROCESS_LIMIT) as pool:
            indexes, step = range(2 * self.count_large_files()), pool.process_count
            for future in [
                pool.submit(partial(write_sample_files, self.sample_directory, indexes[i::step]))
                for i in range(step)
            ]:
                future.result()
        self.measure_paused_data("sample files")

    def count_large_files(self):
        return round(self.duration_seconds * LinkSettings().bytes_per_second / LARGE_FILE_BYTES)

    def measure_paused_data(self, label):
        """Time from `resume` to a point with the files that were written during the pause."""
        testbed, link_rate = self.testbed, LinkSettings().bytes_per_second
        base_point_id = testbed.read_newest_point().point_id
        with testbed.report_resources():
            start_link_bytes, start_time = testbed.get_link_counters().bytes_to_backup, time.time()
            testbed.run("resume")
            seconds = testbed.wait_for_point(start_time)
            link_bytes = testbed.get_link_counters().bytes_to_backup - start_link_bytes
            data_bytes, _ = measure_new_chunks(testbed.repository, base_point_id)
            print(
                f"{label}: {data_bytes / 1e9:.1f} GB in {seconds:.1f} s, "
                f"{data_bytes * 8 / seconds / 1e9:.1f} Gb/s before compression, "
                f"{min(data_bytes, link_bytes) / seconds / link_rate:.1%} of the link"
            )

    def measure_restart(self):
        with self.generate_load(self.rate):
            self.testbed.wait_for_point(time.time())
            self.testbed.kill_replicator()
            start_time = time.time()
            self.testbed.start_replicator(self.replicator_cores)
            print(f"restart: first new point after {self.testbed.wait_for_point(start_time):.1f} s")

    def measure_timeline(self):
        """Print the input of benchmarks.plot."""
        testbed = self.testbed
        events = {
            "coordinator killed": lambda: testbed.kill_node(testbed.find_coordinator().name),
            "restarted": lambda: testbed.start_replicator(self.replicator_cores),
            "link down": lambda: testbed.set_link(is_up=False),
            "link up": lambda: testbed.set_link(is_up=True),
        }
        event_indexes = {}
        with self.generate_load(self.rate), testbed.sample_point_ages() as ages:
            for name, apply_event in events.items():
                time.sleep(self.duration_seconds / 5)
                event_indexes[name] = len(ages)
                apply_event()
            time.sleep(self.duration_seconds / 5)
        # The age grows linearly between publications, so the samples around them define the curve.
        peaks = np.flatnonzero(np.diff(ages) < 0).tolist()
        indexes = sorted({0, *peaks, *(index + 1 for index in peaks), len(ages) - 1})
        timeline = {"events": event_indexes, "ages": [[i, round(ages[i], 1)] for i in indexes]}
        print("timeline:", json.dumps(timeline, separators=(",", ":")))

    def set_backlog_cap(self, record_count):
        self.testbed.kill_replicator()
        self.testbed.update_settings({"replication": {"backlog_cap_records": record_count}})
        self.testbed.start_replicator(self.replicator_cores)

    @contextlib.contextmanager
    def generate_load(self, rate, prints_report=True):
        max_seconds = self.duration_seconds + TIMEOUT_SECONDS
        with self.testbed.generate_load(self.workload, rate, max_seconds) as load:
            yield load
        report = load.wait_for_report()
        assert not report.failed_change_count, report
        if prints_report:
            print(
                f"  load: {report.changes_per_second:.0f} changes/s,",
                f"{report.record_count / report.change_count:.2f} records/change, latency ms",
                *(f"{name} {value * 1000:.0f}" for name, value in report.latency_seconds.items()),
            )


def write_sample_files(sample_directory, indexes, worker):
    """Each file starts at another offset of the samples, so no two have a block in common."""
    data = b"".join(path.read_bytes() for path in sorted(sample_directory.iterdir()))
    start_count = (len(data) - LARGE_FILE_BYTES) // 8
    for index in indexes:
        offset = index * SAMPLE_STRIDE % start_count * 8
        worker.client.write_file(f"/sample-{index}", data[offset : offset + LARGE_FILE_BYTES])


def measure_new_chunks(repository, base_point_id):
    """Return the bytes of the chunks after `base_point_id`, and each point's checkpoint count."""
    is_checkpoint = pl.col("name") == os.path.basename(CHECKPOINT_PATH)
    with repository.open_point() as view:

        def scan_versions(table, predicate):
            pages = repository.scanner.scan_versions(table, view.list_runs(table))
            return (page.filter(predicate, ~pl.col("deleted")) for page in pages)

        fids = union_bitmaps(
            to_bitmap(page["fid"]) for page in scan_versions(ENTRIES, is_checkpoint)
        )
        data_bytes, checkpoint_counts = 0, Counter()
        for page in scan_versions(CHUNKS, pl.col("point_id") > base_point_id):
            data_bytes += page["length"].sum()
            checkpoint_counts.update(page.filter(is_in_bitmap(fids))["point_id"])
    return data_bytes, checkpoint_counts.values()


def run_benchmark(
    scenarios: Annotated[
        list[Scenario] | None, typer.Argument(help="By default, steady and catch-up.")
    ] = None,
    files: Annotated[int, typer.Option(help="Files before replication starts.")] = 1_000_000,
    file_size: Annotated[int, typer.Option(help="Mean bytes of those files.")] = 1024,
    rate: Annotated[int, typer.Option(help="Changes per second.")] = 40_000,
    duration: Annotated[float, typer.Option(help="Seconds of steady load.")] = 60,
    backlog: Annotated[int, typer.Option(help="Records to catch up.")] = 4_000_000,
    shards: int = 8,
    storage_nodes: int = 4,
    nodes: Annotated[int, typer.Option(help="Senders, and receivers.")] = DEFAULT_SENDER_COUNT,
    pinned: Annotated[bool, typer.Option(help="Give each of those nodes one core.")] = False,
    skewed: Annotated[bool, typer.Option(help="Half of the load on one shard; one idle.")] = False,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
    repository: Annotated[str | None, typer.Option(help="If not inside the cluster.")] = None,
    samples: Annotated[Path | None, typer.Option(help="Real files, for sample-files.")] = None,
):
    """Measure the initial sync and SCENARIOS, then verify the backup against the source."""
    sys.stdout.reconfigure(line_buffering=True)
    scenarios = scenarios or [Scenario.STEADY, Scenario.CATCH_UP]
    shard_weights = (shards - 2, *[1] * (shards - 2), 0) if skewed else None
    workload = WorkloadSettings(shard_weights=shard_weights)
    options = ClusterOptions(
        shards=shards,
        storage_nodes=storage_nodes,
        senders=nodes,
        receivers=nodes,
        repository=repository,
    )
    cores = sorted(os.sched_getaffinity(0))
    pinned_count = 2 * nodes if pinned else 0
    with restrict_cores(cores[pinned_count:]), create_testbed(directory, options) as testbed:
        benchmark = Benchmark(
            testbed, workload, rate, duration, backlog, cores[:pinned_count], samples
        )
        start_time = time.monotonic()
        population = msgspec.structs.replace(workload, mean_file_bytes=file_size)
        populate_files(testbed.config, population, files)
        print(f"populate: {files / (time.monotonic() - start_time):.0f} files/s")
        if Scenario.UNREPLICATED in scenarios:
            benchmark.measure_unreplicated()
        benchmark.measure_initial_sync(files)
        for scenario in scenarios:
            if scenario not in (Scenario.UNREPLICATED, Scenario.INITIAL_SYNC):
                getattr(benchmark, f"measure_{scenario.name.lower()}")()
        testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
