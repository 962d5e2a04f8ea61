"""Times `restore` and `mount` of a file that grew by appends, and of one written at once."""

import os
import random
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import typer
from pyroaring import BitMap64

from benchmarks.testbed import create_testbed
from fidsync.changelog.fid import ROOT_FID
from fidsync.cluster.topology import ClusterOptions
from fidsync.repository.format.tables import CHUNKS
from fidsync.sim.client import SimulatorClient
from tests.recovery.model import Model
from tests.support.backup import sync_cluster
from tests.support.cli import start_fidsync

OPTIONS = ClusterOptions(shards=1, storage_nodes=1, senders=1, receivers=1)
LINE_BYTES = 256  # No line crosses a block boundary.
NAMES = ("appended", "whole")
REPEAT_COUNT = 3

app = typer.Typer()


@app.command("cluster")
def measure_cluster(appends: int = 10_000, windows: int = 200):
    """Replicate the appends in at least WINDOWS windows."""
    lines = [random.randbytes(LINE_BYTES) for _ in range(appends)]
    with create_testbed(None, OPTIONS) as testbed, SimulatorClient(testbed.config) as client:
        testbed.start_replicator()
        client.write_file("/whole", b"".join(lines))
        handle = client.open("/appended", os.O_RDWR | os.O_CREAT)
        for index, line in enumerate(lines):
            client.write(handle, index * LINE_BYTES, line)
            if index % (appends // windows) == 0:
                sync_cluster(testbed)
        client.close_file(handle)
        sync_cluster(testbed)
        testbed.stop()
        measure_stages(testbed, b"".join(lines))


@app.command("library")
def measure_library(appends: int = 10_000, windows: int = 100):
    """Publish one row for each append, in one pack per window."""
    lines = [random.randbytes(LINE_BYTES) for _ in range(appends)]
    with create_testbed(None, OPTIONS) as testbed:
        testbed.stop()
        model = Model(testbed.repository)
        model.add_file("whole", b"".join(lines))
        model.add_file("appended")
        for index, line in enumerate(lines):
            model["appended"].chunks[index * LINE_BYTES] = line
            model["appended"].size += LINE_BYTES
            if index % (appends // windows) == 0:
                model.publish()
        model.publish()
        measure_stages(testbed, b"".join(lines))


def measure_stages(testbed, expected):
    report_read_times(testbed, "all points retained", expected)
    testbed.set_retention(0)
    testbed.run("prune", "--yes")
    report_read_times(testbed, "after prune", expected)


def report_read_times(testbed, stage, expected):
    seconds = defaultdict(list)
    for name in NAMES * REPEAT_COUNT:
        seconds[name, "restore"].append(measure_restore(testbed, name, expected))
        seconds[name, "first read of a mount"].append(measure_mount(testbed, name, expected))
    with testbed.repository.open_point(None) as view:
        for name in NAMES:
            rows = view.read_rows(CHUNKS, BitMap64([view.lookup_entry(ROOT_FID, name.encode())]))
            print(f"{stage}, {name}: {rows.height} rows in {rows['pack_key'].n_unique()} packs")
    for (name, command), values in sorted(seconds.items()):
        print(f"  {name}, {command}: {min(values) * 1e3:.0f} to {max(values) * 1e3:.0f} ms")


def measure_restore(testbed, name, expected):
    with tempfile.TemporaryDirectory() as directory:
        start_time = time.monotonic()
        testbed.run("restore", "--path", name, directory)
        seconds = time.monotonic() - start_time
        assert Path(directory, name).read_bytes() == expected
    return seconds


def measure_mount(testbed, name, expected):
    mountpoint = testbed.directory / "mount"
    arguments = ["mount", "-c", testbed.config_path, mountpoint]
    with start_fidsync(*arguments, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        start_time = time.monotonic()
        assert (mountpoint / name).read_bytes() == expected
        return time.monotonic() - start_time


if __name__ == "__main__":
    app()
