"""Measures how far a burst, a failure or a walk delays the protection of everything else.

The link is scaled with the rate of the lab workload. `age` is that of the newest complete point.
`home_age` is that of the newest point in which /home, whose file changes every second, is exact.
"""

import contextlib
import enum
import os
import sys
import time
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.testbed import (
    SAMPLE_INTERVAL_SECONDS,
    call_periodically,
    create_testbed,
    print_summary,
    summarize_ages,
)
from fidsync.cluster.link import LinkSettings
from fidsync.cluster.topology import ClusterOptions
from fidsync.repository.query.pending import find_exact_point
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import populate_files, prepare_load
from fidsync.sim.load.lab import LAB_RATE
from fidsync.sim.load.workload import Profile, WorkloadSettings
from fidsync.sim.stats import read_stats

BLOCK_BYTES = 16 << 20
HOME_FILE = "/home/notes"
CHECKPOINT_FILE = "/scratch/checkpoint"


class Case(enum.StrEnum):
    BURST = "burst"
    CHECKPOINT_IN_PLACE = "checkpoint-in-place"
    CHECKPOINT_RENAME = "checkpoint-rename"
    CHECKPOINT_RECREATE = "checkpoint-recreate"
    UNREADABLE = "unreadable"
    STORAGE_DOWN = "storage-down"
    RESYNC = "resync"
    INITIAL_SYNC = "initial-sync"
    EXCLUDE = "exclude"


class Benchmark:
    def __init__(self, testbed, client, rate, file_count, time_scale):
        self.testbed = testbed
        self.client = client
        self.rate = rate
        self.file_count = file_count
        self.time_scale = time_scale
        self.link_rate = LinkSettings().bytes_per_second * rate / LAB_RATE
        self.workload = WorkloadSettings(profile=Profile.LAB, job_count=max(10, rate // 40))
        testbed.set_link(bytes_per_second=self.link_rate)
        testbed.set_retention(10)
        client.mkdir("/home")
        client.mkdir("/scratch")
        self.home_fid = client.write_file(HOME_FILE, b"first version")

    def measure_burst(self):
        """`link_ratio` is the link bytes over those written. Resent data would raise it."""
        burst_bytes = self.get_link_capacity(300)
        with self.generate_load() as load, self.report_ages() as result:
            start_time, start_bytes = time.time(), self.count_sent_bytes()
            self.write_large_file("/scratch/burst", burst_bytes)
            self.testbed.wait_for_point(time.time())
            seconds, sent_bytes = time.time() - start_time, self.count_sent_bytes() - start_bytes
        report = load.wait_for_report()
        load_bytes = report.written_bytes / report.duration_seconds * seconds
        return result | {
            "link_busy": sent_bytes / seconds / self.link_rate,
            "link_ratio": sent_bytes / (burst_bytes + load_bytes),
        }

    def measure_checkpoint_in_place(self):
        return self.measure_checkpoint(CHECKPOINT_FILE)

    def measure_checkpoint_rename(self):
        return self.measure_checkpoint(f"{CHECKPOINT_FILE}.new")

    def measure_checkpoint_recreate(self):
        self.client.mknod(CHECKPOINT_FILE)
        return self.measure_checkpoint(CHECKPOINT_FILE, unlinks_first=True)

    def measure_checkpoint(self, written_path, unlinks_first=False):
        with self.generate_load(), self.report_ages() as result:
            end_time = time.time() + 600 * self.time_scale
            while time.time() < end_time:
                if unlinks_first:
                    self.client.unlink(CHECKPOINT_FILE)
                self.write_large_file(written_path, self.get_link_capacity(60))
                if written_path != CHECKPOINT_FILE:
                    self.client.rename(written_path, CHECKPOINT_FILE)
        return result

    def measure_unreadable(self):
        def add_fault():
            self.client.mknod("/scratch/unreadable")
            self.client.set_unreadable("/scratch/unreadable")
            self.client.write_file("/scratch/unreadable", b"data")

        return self.measure_fault(
            add_fault, lambda: self.client.set_unreadable("/scratch/unreadable", False)
        )

    def measure_storage_down(self):
        nodes = self.testbed.select_nodes("oss")
        name = nodes[(self.home_fid + 1) % len(nodes)].name
        return self.measure_fault(lambda: self.testbed.kill_node(name), self.testbed.start_nodes)

    def measure_fault(self, add_fault, remove_fault):
        with self.generate_load():
            with self.report_ages() as result:
                add_fault()
                time.sleep(600 * self.time_scale)
            self.testbed.run("restore", "--path", "/home", self.testbed.directory / "restored")
            remove_fault()
            return result | {"repair": self.measure_next_point()}

    def measure_resync(self):
        with self.generate_load():
            with self.report_ages() as usual:
                time.sleep(120 * self.time_scale)
            with self.report_ages() as result:
                resync = self.measure_next_point(lambda: self.testbed.run("resync", "/"))
        return result | resync | {"usual_age_p99_s": usual["age_p99_s"]}

    def measure_initial_sync(self):
        """`estimate_error` is the largest error after the first tenth, relative to the total."""
        testbed, estimates = self.testbed, []
        file_count = self.get_link_capacity(480) // 2_000_000
        populate_files(
            testbed.config, replace(self.workload, mean_file_bytes=2_000_000), file_count
        )
        replication = {"min_interval_seconds": 120 * self.time_scale}
        testbed.update_settings({"replication": replication, "paths": {"priority": ["/home"]}})

        def record_estimate():
            progress = testbed.get_status()["sync_progress"]
            if progress and progress["estimated_seconds_left"] is not None:
                estimates.append((time.time() - start_time, progress["estimated_seconds_left"]))

        with testbed.generate_load(self.workload, self.rate):
            testbed.start_replicator()
            start_time = time.time()
            with self.report_home_age() as result, call_periodically(record_estimate, 10):
                testbed.wait_for_point(0)
                seconds, sent_bytes = time.time() - start_time, self.count_sent_bytes()
        errors = [
            abs((past + left) / seconds - 1) for past, left in estimates if past > seconds / 10
        ]
        return result | {
            "seconds": seconds,
            "link_busy": sent_bytes / seconds / self.link_rate,
            "estimate_error": max(errors, default=None),
            "estimated_totals": {str(round(past)): round(past + left) for past, left in estimates},
        }

    def measure_exclude(self):
        """The changes run without load, so that the counters are theirs alone."""
        client, size = self.client, self.get_link_capacity(10)
        patterns = ["/scratch", "core.*", "*.tmp"]
        self.replicate_initial_files()
        result = {"file_MB": size / 1e6, "records_per_s": [], "with_rules": []}
        for _ in range(3):
            for key, rules in [("records_per_s", []), ("with_rules", patterns)]:
                self.set_exclude_patterns(rules)
                result[key].append(self.measure_catch_up())
        changes = {
            "write": lambda: [self.write_large_file(f"/scratch/{name}", size) for name in "abc"],
            "rename_out": lambda: client.rename("/scratch/a", "/home/a"),
            "link_out": lambda: client.link("/scratch/b", "/home/b"),
            "link_in": lambda: client.link("/home/b", "/scratch/link"),
            "rename_in": lambda: client.rename("/home/a", "/scratch/a"),
            "rewrite": lambda: self.write_large_file("/scratch/a", size),
            "remove_rules": lambda: self.set_exclude_patterns([]),
        }
        return result | {name: self.measure_next_point(change) for name, change in changes.items()}

    def measure_catch_up(self):
        self.testbed.wait_for_point(time.time())
        self.testbed.set_link(is_up=False)
        workload = replace(self.workload, profile=Profile.SMALL_FILES, mean_file_bytes=0)
        with self.testbed.generate_load(workload, 10 * self.rate):
            time.sleep(60 * self.time_scale)
        record_count = self.testbed.count_backlog_records()
        self.testbed.set_link(is_up=True)
        return round(record_count / self.testbed.wait_for_point(time.time()))

    def measure_next_point(self, apply_change=lambda: None):
        start_stats, start_bytes = read_stats(self.testbed.config), self.count_sent_bytes()
        apply_change()
        start_time = time.time()
        self.testbed.run("sync")
        stats = read_stats(self.testbed.config)
        return {
            "seconds": time.time() - start_time,
            "inodes_read": stats.inodes_read - start_stats.inodes_read,
            "read_MB": (stats.bytes_read - start_stats.bytes_read) / 1e6,
            "sent_MB": (self.count_sent_bytes() - start_bytes) / 1e6,
        }

    def get_link_capacity(self, seconds):
        return round(self.link_rate * seconds * self.time_scale)

    def count_sent_bytes(self):
        return self.testbed.get_link_counters().bytes_to_backup

    def set_exclude_patterns(self, patterns):
        self.testbed.kill_replicator()
        self.testbed.update_settings({"paths": {"exclude": patterns}})
        self.testbed.start_replicator()

    def write_large_file(self, path, size):
        handle, generator = (
            self.client.open(path, os.O_WRONLY | os.O_CREAT),
            np.random.default_rng(),
        )
        for offset in range(0, size, BLOCK_BYTES):
            self.client.write(handle, offset, generator.bytes(min(BLOCK_BYTES, size - offset)))
        self.client.close_file(handle)

    def replicate_initial_files(self):
        config = self.testbed.config
        populate_files(config, replace(self.workload, mean_file_bytes=64), self.file_count)
        self.testbed.start_replicator()
        for _ in range(2):
            self.testbed.wait_for_point(time.time())

    def generate_load(self):
        prepare_load(self.testbed.config, self.workload, self.rate)
        self.replicate_initial_files()
        return self.testbed.generate_load(self.workload, self.rate)

    @contextlib.contextmanager
    def report_ages(self):
        with self.report_home_age() as result, self.testbed.sample_point_ages() as ages:
            yield result
        result |= summarize_ages(ages)

    @contextlib.contextmanager
    def report_home_age(self):
        """Until /home is first exact, its age counts from the start of the block."""
        repository, result = self.testbed.repository, {"home_age_max_s": 0}
        cut_time, sequence = time.time(), None

        def take_sample():
            nonlocal cut_time, sequence
            result["home_age_max_s"] = max(result["home_age_max_s"], time.time() - cut_time)
            manifest = repository.read_manifest()
            if manifest.last_point and manifest.sequence != sequence:
                with repository.pin_manifest() as manifest:
                    point = find_exact_point(repository, manifest, [b"/home"])
                cut_time, sequence = (
                    point.cut_time_ns / 1e9 if point else cut_time,
                    manifest.sequence,
                )

        with (
            SimulatorClient(self.testbed.config) as client,
            call_periodically(lambda: client.write_file(HOME_FILE, os.urandom(100)), 1),
            call_periodically(take_sample, SAMPLE_INTERVAL_SECONDS),
        ):
            yield result


def run_benchmark(
    cases: Annotated[list[Case] | None, typer.Argument(help="By default, all.")] = None,
    rate: Annotated[int, typer.Option(help="Changes per second. Scales the link.")] = 2000,
    files: Annotated[int, typer.Option(help="Small files before replication.")] = 100_000,
    time_scale: Annotated[float, typer.Option(help="Multiplies durations and sizes.")] = 1.0,
    shards: int = 2,
    storage_nodes: int = 4,
    nodes: Annotated[int, typer.Option(help="Senders, and receivers.")] = 2,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    """Measure each of CASES on a new cluster, and verify its backup. The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(
        shards=shards, storage_nodes=storage_nodes, senders=nodes, receivers=nodes
    )
    with print_summary() as summary:
        for case in cases or Case:
            with (
                create_testbed(directory, options) as testbed,
                SimulatorClient(testbed.config) as client,
            ):
                benchmark = Benchmark(testbed, client, rate, files, time_scale)
                summary[case] = getattr(benchmark, f"measure_{case.name.lower()}")()
                print(f"{case}: {summary[case]}")
                testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
