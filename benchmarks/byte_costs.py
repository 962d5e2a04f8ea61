"""Measures the bytes that typical changes cost with fidsync, `rsync -z` and restic.

Each change is applied to the simulator and to a local directory, which the other tools read.
fidsync and rsync are charged for both directions of the link, and restic for the growth of its
repository. Only fidsync's figure includes TLS and the traffic of an idle link.
"""

import enum
import os
import random
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import netCDF4
import numpy as np
import typer
import zarr

from benchmarks.testbed import create_testbed, print_summary, summarize_ages
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from fidsync.sim.stats import read_stats
from tests.support.cli import start_fidsync
from tests.support.waiting import wait_until

LINE_BYTES = 200
TIME_STEP_COUNT = 24
GRID_SHAPE = 90, 180


class Case(enum.StrEnum):
    LOGS = "logs"
    NETCDF = "netcdf"
    OVERWRITE = "overwrite"
    COPY = "copy"
    READERS = "readers"
    INITIAL_SYNC = "initial-sync"


def list_file_sizes(directory):
    command = ["find", directory, "-ignore_readdir_race", "-type", "f", "-printf", "%s\n"]
    return list(map(int, subprocess.run(command, capture_output=True).stdout.split()))


def run_program(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


class Benchmark:
    def __init__(self, testbed, client):
        self.testbed = testbed
        self.client = client
        self.step_bytes = []  # Of the last call of `count_link_bytes`.
        self.local_directory = testbed.directory / "local"
        self.local_directory.mkdir()

    def run_restic(self, *arguments):
        """Return the growth of the repository in bytes."""
        repository = self.testbed.directory / "restic"
        start_bytes = sum(list_file_sizes(repository))
        options = ["--repo", repository, "--no-cache", "--password-command", "echo benchmark"]
        run_program("restic", *options, *arguments)
        return sum(list_file_sizes(repository)) - start_bytes

    def run_other_tools(self):
        # Without these options, a local rsync sends whole files and compares whole seconds.
        options = ["-az", "--no-whole-file", "--modify-window=-1", "--stats", "--no-h"]
        paths = self.local_directory, self.testbed.directory / "rsync"
        counts = re.findall(r"Total bytes \w+: (\d+)", run_program("rsync", *options, *paths))
        restic_bytes = self.run_restic("backup", self.local_directory)
        return Counter(rsync=sum(map(int, counts)), restic=restic_bytes)

    def compare_tools(self, step_count, change_source, change_local):
        """Copy the initial state, then return the bytes that each tool needs for all steps."""
        testbed = self.testbed
        testbed.start_replicator()
        for _ in range(3):  # The first windows open connections.
            testbed.wait_for_point(time.time())
        idle_bytes = self.count_link_bytes(3, lambda _step: None) // 3
        totals = Counter(fidsync=self.count_link_bytes(step_count, change_source))
        self.run_restic("init")
        self.run_other_tools()
        for step in range(step_count):
            change_local(step)
            totals += self.run_other_tools()
        return {**totals, "steps": step_count, "fidsync_per_idle_step": idle_bytes}

    def count_link_bytes(self, step_count, change_source):
        counts = [self.testbed.count_link_bytes()]
        for step in range(step_count):
            change_source(step)
            self.testbed.wait_for_point(time.time())
            counts.append(self.testbed.count_link_bytes())
        self.step_bytes = np.diff(counts).tolist()
        return sum(self.step_bytes)

    def compare_writes(self, initial_writes, steps):
        """A write is a name, an offset and data. Each step is a list of writes to open files."""
        handles = {}

        def write_source(name, offset, data):
            if name not in handles:
                handles[name] = yield from self.client.paths.open(name, os.O_WRONLY | os.O_CREAT)
            yield from self.client.fids.write(handles[name], offset, data)

        def write_local(name, offset, data):
            descriptor = os.open(self.local_directory / name, os.O_WRONLY | os.O_CREAT)
            os.pwrite(descriptor, data, offset)
            os.close(descriptor)

        initial_bytes = 0
        for write in initial_writes:
            self.client.run_task(write_source(*write))
            write_local(*write)
            initial_bytes += len(write[2])
        result = self.compare_tools(
            len(steps),
            lambda step: self.client.run_tasks(write_source(*write) for write in steps[step]),
            lambda step: [write_local(*write) for write in steps[step]],
        )
        written_bytes = sum(len(data) for writes in steps for _, _, data in writes)
        return {"initial": initial_bytes, "written": written_bytes, **result}

    def measure_logs(self, log_count, max_initial_bytes, step_count, maintenance_seconds):
        sizes = {f"{i}.log": random.randint(0, max_initial_bytes) for i in range(log_count)}
        result = self.compare_writes(
            ((name, 0, os.urandom(size)) for name, size in sizes.items()),
            [
                [(name, size + start, os.urandom(LINE_BYTES)) for name, size in sizes.items()]
                for start in range(0, step_count * LINE_BYTES, LINE_BYTES)
            ],
        )
        time.sleep(maintenance_seconds)
        self.testbed.run("prune")
        stored_bytes = sum(list_file_sizes(Path(self.testbed.config.repository) / "data"))
        return result | {
            "overhead_per_append": (result["fidsync"] - result["written"]) / log_count / step_count,
            "stored_per_appended_byte": (stored_bytes - result["initial"]) / result["written"],
        }

    def measure_overwrite(self):
        """The last write crosses a 128 KiB record, which the source reports from its start."""
        offsets = [5_000_000, 20_000_000, 40_000_000, 60_000_000, (33 << 17) - 2048]
        steps = [[("large", offset, os.urandom(4096))] for offset in offsets]
        result = self.compare_writes([("large", 0, os.urandom(64 << 20))], steps)
        return result | {"fidsync_by_step": self.step_bytes}

    def measure_copy(self):
        data = os.urandom(4 << 20)
        return self.compare_writes([("original", 0, data)], [[("copy", 0, data)]])

    def measure_netcdf(self):
        mountpoint = self.testbed.directory / "mountpoint"
        mountpoint.mkdir()
        with start_fidsync("sim", "mount", "-c", self.testbed.config_path, mountpoint):
            wait_until(mountpoint.is_mount)
            result = self.compare_tools(
                TIME_STEP_COUNT,
                lambda step: write_time_step(mountpoint, step),
                lambda step: write_time_step(self.local_directory, step),
            )
        return {"final_size": sum(list_file_sizes(self.local_directory)), **result}

    def measure_readers(self, file_count):
        client, testbed, result = self.client, self.testbed, {}
        parent_fids = [client.mkdir(str(index)) for index in range(20)]
        fids = client.run_tasks(
            client.fids.mknod(parent_fids[index % 20], b"%d" % index, 0o644)
            for index in range(2 * file_count)
        )
        testbed.start_replicator()
        for name, open_fids in [("closed", []), ("open", random.sample(fids, file_count))]:
            client.run_tasks(client.fids.open(fid, is_writable=False) for fid in open_fids)
            for _ in range(2):
                testbed.wait_for_point(time.time())
            start_bytes = testbed.count_link_bytes()
            with testbed.sample_point_ages() as ages:
                time.sleep(10)
            result[name] = summarize_ages(ages) | {
                "link_bytes_per_s": (testbed.count_link_bytes() - start_bytes) / 10,
                "manifest": max(list_file_sizes(Path(testbed.config.repository) / "manifests")),
            }
        return result

    def measure_initial_sync(self, file_count):
        testbed = self.testbed
        workload = WorkloadSettings(job_count=1, mean_file_bytes=2_000_000)
        populate_files(testbed.config, workload, file_count)
        testbed.start_replicator()
        testbed.wait_for_point(0)
        inode_count = testbed.read_newest_point().entry_count + 1
        return {"reads_per_inode": read_stats(testbed.config).inodes_read / inode_count}


def write_time_step(directory, step):
    """Append a temperature field to a NetCDF file, and a coarser copy to a Zarr store."""
    latitudes = np.linspace(-np.pi / 2, np.pi / 2, GRID_SHAPE[0])[:, None]
    field = 250 + 50 * np.cos(latitudes) + np.random.default_rng(step).normal(0, 2, GRID_SHAPE)
    with netCDF4.Dataset(directory / "history.nc", "a" if step else "w") as dataset:
        if not step:
            dimensions = dict(zip(["time", "lat", "lon"], [None, *GRID_SHAPE], strict=True))
            for name, length in dimensions.items():
                dataset.createDimension(name, length)
            dataset.createVariable("temperature", "f4", tuple(dimensions))
        dataset["temperature"][step] = field
    coarse = field[None, ::2, ::2].astype("f4")
    options = {"shape": (0, *coarse.shape[1:]), "chunks": coarse.shape, "dtype": "f4"}
    zarr.open_array(directory / "coarse.zarr", mode="a", **options).append(coarse)


def run_benchmark(
    cases: Annotated[list[Case] | None, typer.Argument(help="By default, all.")] = None,
    logs: int = 5000,
    log_size: Annotated[int, typer.Option(help="Maximum initial bytes of a log.")] = 2_000_000,
    appends: Annotated[int, typer.Option(help="Lines for each log, one per window.")] = 60,
    maintenance: Annotated[float, typer.Option(help="Seconds to wait for coalescing.")] = 60,
    readers: int = 200_000,
    files: Annotated[int, typer.Option(help="Files of the initial sync.")] = 1000,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    """Measure each of CASES on a new cluster, and verify its backup. The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    arguments = {
        Case.LOGS: [logs, log_size, appends, maintenance],
        Case.READERS: [readers],
        Case.INITIAL_SYNC: [files],
    }
    options = ClusterOptions(shards=2, storage_nodes=2, senders=1, receivers=1)
    with print_summary() as summary:
        for case in cases or Case:
            with (
                create_testbed(directory, options) as testbed,
                SimulatorClient(testbed.config) as client,
            ):
                testbed.set_retention(2)
                measure = getattr(Benchmark(testbed, client), f"measure_{case.name.lower()}")
                summary[case] = measure(*arguments.get(case, []))
                print(f"{case}: {summary[case]}")
                testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
