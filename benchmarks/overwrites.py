"""What overwrites cost with the default retention: stored bytes, time per window, and drift."""

import contextlib
import itertools
import os
import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Annotated

import numpy as np
import psutil
import typer

from benchmarks.testbed import (
    REPLICATOR_ROLES,
    TIMEOUT_SECONDS,
    call_periodically,
    create_testbed,
    print_summary,
    sum_cpu_seconds,
    summarize_ages,
)
from fidsync.cluster.topology import ClusterOptions
from fidsync.config import RetentionConfig
from fidsync.control.client import request_sync
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import prepare_load
from fidsync.sim.load.workload import Profile, WorkloadSettings

OPTIONS = ClusterOptions(shards=2, storage_nodes=2, senders=2, receivers=2)
FILES = {"small": (256, 128 << 10), "large": (8, 16 << 20), "header": (30, 4096)}  # Count, size.
RECORD_BYTES = 4096
CASES = [
    "header",
    "4:large:uniform:unaligned",
    "4:small:skewed:aligned",
    "256:large:skewed:unaligned",
    "4096:small:uniform:aligned",
    "4096:large:skewed:unaligned",
    "131072:large:uniform:unaligned",
    "131072:small:skewed:aligned",
]

Directory = Annotated[Path | None, typer.Option(help="Parent of the cluster.")]

app = typer.Typer()


class Files:
    """Open files of the source, and the bytes that they must have."""

    def __init__(self, testbed, client, count, size):
        self.testbed, self.client, self.written_bytes = testbed, client, 0
        fid = client.mkdir("/files")
        self.handles = self.run_tasks(client.fids.create(fid, b"%d" % i) for i in range(count))
        self.contents = [bytearray() for _ in range(count)]
        for index in range(count):
            self.write([(index, 0, size)])
        self.written_bytes, self.points = 0, {}

    def run_tasks(self, tasks):
        results = self.client.run_tasks(list(tasks))
        assert not any(isinstance(result, OSError) for result in results)
        return results

    def write(self, ranges, may_overlap=True):
        """Write random bytes to each (file index, offset, length)."""
        writes = [[] for _ in self.handles]
        for index, offset, length in ranges:
            self.contents[index][offset : offset + length] = data = os.urandom(length)
            writes[index].append((offset, data))
            self.written_bytes += length

        def write_file(handle, file_writes):
            for offset, data in file_writes:
                yield from self.client.fids.write(handle, offset, data)

        if may_overlap:
            self.run_tasks(map(write_file, self.handles, writes))
            return
        for handle, file_writes in zip(self.handles, writes, strict=True):
            self.run_tasks(self.client.fids.write(handle, *write) for write in file_writes)

    def record_point(self):
        point_id = request_sync(self.testbed.config, TIMEOUT_SECONDS)
        self.points[point_id] = [hash(bytes(content)) for content in self.contents]

    def restore_points(self):
        seconds = []
        for point_id, expected in self.points.items():
            destination, start_time = self.testbed.directory / f"point-{point_id}", time.monotonic()
            self.testbed.run("restore", "--point", point_id, destination)
            seconds.append(f"{point_id}: {time.monotonic() - start_time:.1f} s")
            paths = (destination / f"files/{index}" for index in range(len(expected)))
            assert [hash(path.read_bytes()) for path in paths] == expected, point_id
            subprocess.run(["rm", "-r", destination], check=True)
        print("  restored points", ", ".join(seconds))


@contextlib.contextmanager
def replicate_files(directory, count, size):
    with create_testbed(directory, OPTIONS) as testbed, SimulatorClient(testbed.config) as client:
        files = Files(testbed, client, count, size)
        testbed.start_replicator()
        testbed.wait_for_point(time.time())
        yield testbed, files
        files.restore_points()
        testbed.verify_backup()


def measure_stored_bytes(testbed):
    """Omit the reserve, whose size depends on the free space of the disk."""
    command = ["du", "-sb", "--exclude=reserve", testbed.config.repository]
    return int(subprocess.run(command, capture_output=True).stdout.split()[0])


@contextlib.contextmanager
def sample_growth(testbed):
    """Yield a list that receives the added stored and link bytes twice a second."""
    samples, start = [], np.array([measure_stored_bytes(testbed), testbed.count_link_bytes()])

    def take_sample():
        samples.append([measure_stored_bytes(testbed), testbed.count_link_bytes()] - start)

    with call_periodically(take_sample, 0.5):
        yield samples


def generate_ranges(case, files, rate):
    """Yield the writes of one second."""
    if case == "header":
        for index, content in enumerate(files.contents):
            yield from [(index, len(content), RECORD_BYTES), (index, 4, 4)]
        return
    length, _, distribution, alignment = case.split(":")
    length, exponent = int(length), 4 if distribution == "skewed" else 1
    for _ in range(min(rate, (8 << 20) // length)):
        index = int(len(files.contents) * random.random() ** exponent)
        offset = int((len(files.contents[index]) - length + 1) * random.random() ** exponent)
        yield index, offset - offset % length * (alignment == "aligned"), length


@app.command("sizes")
def measure_sizes(
    cases: Annotated[list[str], typer.Option("--case")] = CASES,
    duration: int = 150,
    rate: Annotated[int, typer.Option(help="Writes per second, up to 8 MiB.")] = 300,
    directory: Directory = None,
):
    """Print the growth of the repository per byte that crossed the link."""
    for case in cases:
        kind = case.split(":")[1] if ":" in case else case
        with replicate_files(directory, *FILES[kind]) as (testbed, files):
            with sample_growth(testbed) as samples:
                start_time = time.monotonic()
                for second in range(duration):
                    files.write(generate_ranges(case, files, rate))
                    if second in (0, duration // 2, duration - 1):
                        files.record_point()
                    time.sleep(max(start_time + second + 1 - time.monotonic(), 0))
            stored, link = np.array(samples)[min(20, len(samples) - 1) :].T
            repacked_bytes = testbed.repository.read_manifest().totals.repacked_bytes
            print(
                f"{case}: stored per link byte {stored[-1] / link[-1]:.2f} at the end, at most "
                f"{(stored / link).max():.2f} after 10 s; MB written "
                f"{files.written_bytes / 1e6:.2f}, link {link[-1] / 1e6:.1f}, stored "
                f"{stored[-1] / 1e6:.1f}, repacked {repacked_bytes / 1e6:.1f}"
            )


@app.command("windows")
def measure_windows(
    count: int = 100,
    writes: Annotated[int, typer.Option(help="Per window, one in every 16 KiB.")] = 20_000,
    slots: Annotated[int, typer.Option(help="Offsets in 16 KiB, of which a write takes one.")] = 8,
    directory: Directory = None,
):
    """Time equal windows of scattered 256-byte writes.

    With 16 slots or more, the simulator reports ever larger ranges around the writes.
    """
    stride, file_count = 16 << 10, max(writes // 200, 1)
    offsets = range(0, writes // file_count * stride, stride)
    with replicate_files(directory, file_count, offsets.stop) as (testbed, files):
        seconds = []
        for index in range(1, count + 1):
            testbed.run("pause")
            ranges = (
                (file_index, offset + random.randrange(slots) * (stride // slots), 256)
                for file_index, offset in itertools.product(range(file_count), offsets)
            )
            files.write(ranges, may_overlap=False)
            change_time, link_bytes = time.time(), testbed.count_link_bytes()
            testbed.run("resume")
            testbed.wait_for_point(change_time)
            seconds.append(time.time() - testbed.read_newest_point().first_cut_time_ns / 1e9)
            if index in (1, 10, count):
                files.record_point()
                link_mb = (testbed.count_link_bytes() - link_bytes) / 1e6
                print(f"window {index}: {seconds[-1]:.2f} s from its cut, link {link_mb:.1f} MB")
        medians = (np.median(seconds[start : start + 10]) for start in range(0, count, 10))
        print("median of each 10:", *(f"{median:.2f}" for median in medians), "s", end="; ")
        print(f"slowest {max(seconds):.2f} s; stored {measure_stored_bytes(testbed) / 1e6:.0f} MB")


@app.command("mix")
def measure_mix(
    duration: float = 7200,
    phases: int = 12,
    rate: float = 40,
    keep_all_seconds: float = RetentionConfig().keep_all_seconds,
    max_disk_gb: Annotated[float, typer.Option(help="Above it, the run verifies and fails.")] = 8,
    directory: Directory = None,
):
    """Run the overwrites profile. Compare the age, CPU and memory of its last and first phase."""
    settings, results = WorkloadSettings(profile=Profile.OVERWRITES, job_count=1), []
    with print_summary() as summary, create_testbed(directory, OPTIONS) as testbed:
        testbed.update_settings({"retention": {"keep_all_seconds": keep_all_seconds}})
        prepare_load(testbed.config, settings, rate)
        testbed.start_replicator()
        testbed.wait_for_point(time.time())
        nodes = [psutil.Process(node.get_pid()) for node in testbed.select_nodes(*REPLICATOR_ROLES)]
        start_bytes = np.array([measure_stored_bytes(testbed), testbed.count_link_bytes()])
        with testbed.generate_load(settings, rate) as load:
            for index in range(phases):
                print(f"phase {index + 1}: ", end="")
                results.append(measure_phase(testbed, load, nodes, duration / phases))
                stored, link = measure_stored_bytes(testbed), testbed.count_link_bytes()
                stored, link = ([stored, link] - start_bytes) / 1e6
                point_count = len(testbed.repository.list_points())
                print(f"; {point_count} points; stored {stored:.0f} MB, link {link:.0f} MB")
                space = testbed.measure_space()
                if space["source_GB"] + space["repository_GB"] > max_disk_gb:
                    print(f"stopping early: {space} exceeds --max-disk-gb {max_disk_gb}")
                    break
        first, last = results[0], results[-1]
        summary |= {
            "first": first,
            "last": last,
            "ratio": {name: last[name] / first[name] for name in first if first[name]},
            "has_pruned": testbed.repository.read_manifest().prune_point_id > 0,
        }
        testbed.verify_backup()
        testbed.run("verify")  # The data of all retained points.
        summary["verified"] = True
        for node in testbed.select_nodes("receiver"):
            failures = testbed.read_events(node, "activity failed")
            assert not failures, failures[0]
        assert len(results) == phases, f"only {len(results)} of {phases} phases ran"


def measure_phase(testbed, load, nodes, seconds):
    """Print the figures of each of `nodes`, and return their totals."""
    sizes, start_cpu_seconds = [], np.array(list(map(sum_cpu_seconds, nodes)))
    start_change_count = load.get_change_count()

    def sample_memory():
        sizes.append([sum_resident_bytes(node) >> 20 for node in nodes])

    with testbed.sample_point_ages() as ages, call_periodically(sample_memory, 1):
        time.sleep(seconds)
    if load.is_finished():
        raise RuntimeError(f"the load ended early: {load.wait_for_report()}")
    cores = (list(map(sum_cpu_seconds, nodes)) - start_cpu_seconds) / seconds
    figures = summarize_ages(ages) | {
        "cores": cores.sum(),
        "mean_MiB": np.sum(sizes, axis=1).mean(),
        "peak_MiB": np.sum(sizes, axis=1).max().item(),
        "changes_per_s": (load.get_change_count() - start_change_count) / seconds,
    }
    print(*(f"{name} {value:.2f}" for name, value in figures.items()), sep=", ", end="; by node: ")
    print("cores", cores.round(3).tolist(), "MiB", np.mean(sizes, axis=0).round().tolist(), end="")
    return figures


def sum_resident_bytes(process):
    """Include the descendants of `process`, any of which can exit meanwhile."""
    size = 0
    with contextlib.suppress(psutil.NoSuchProcess):
        size += process.memory_info().rss
        size += sum(map(sum_resident_bytes, process.children()))
    return size


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    app()
