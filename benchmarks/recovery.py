"""Times the recovery commands, and restore against rsync, on a backup made under load."""

import os
import subprocess
import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.testbed import create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.cli import build_command, start_fidsync

LOAD_SECONDS = 10


def measure_command(label, command):
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
        errors = process.stderr.read()
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, (command, errors)
    print(
        f"{label}: {time.monotonic() - start_time:.1f} s, "
        f"CPU {usage.ru_utime:.1f}+{usage.ru_stime:.1f} s, {usage.ru_maxrss >> 10} MiB",
        flush=True,
    )


def measure_fidsync(testbed, label, *arguments):
    measure_command(label, build_command(*arguments, "-c", testbed.config_path))


def measure_mount(testbed, path, expected):
    mountpoint = testbed.directory / "mount"
    start_time = time.monotonic()
    arguments = ["mount", "-c", testbed.config_path, mountpoint]
    with start_fidsync(*arguments, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        assert (mountpoint / path).read_bytes() == expected
        print(f"mount and first read: {time.monotonic() - start_time:.1f} s")


def assert_directories_equal(first, second):
    command = ["rsync", "-aHAX", "-cni", "--delete", "--modify-window=-1", f"{first}/", second]
    differences = subprocess.run(command, capture_output=True, check=True).stdout
    assert not differences, differences[:1000]


def remove_directory(path):
    subprocess.run(["rm", "-rf", path], check=True)
    os.sync()


def run_benchmark(
    files: int = 1_000_000,
    repeats: int = 1,
    mount: Annotated[bool, typer.Option(help="Requires FUSE.")] = True,
    directory: Annotated[Path | None, typer.Option(help="For the cluster and the copies.")] = None,
):
    with create_testbed(directory, ClusterOptions()) as testbed:
        restored, copied, mirror = (
            testbed.directory / name for name in ("restored", "copied", "mirror")
        )

        def apply_changes(count, seed):
            options = "--rate", count // LOAD_SECONDS, "--duration", LOAD_SECONDS
            testbed.run("sim", "load", *options, "--seed", seed)
            return testbed.run_json("sync")["point_id"]

        populate_files(testbed.config, WorkloadSettings(), files)
        testbed.start_replicator()
        old_id = apply_changes(files // 4, seed=1)
        measure_fidsync(testbed, "first mirror", "mirror", "--once", mirror)
        apply_changes(min(files, 1000), seed=2)
        measure_fidsync(testbed, "verify --against-source", "verify", "--against-source")
        testbed.stop()
        print(f"entries: {testbed.read_newest_point().entry_count:,}")

        measure_fidsync(testbed, "mirror of 1,000 changes", "mirror", "--once", mirror)
        file_path = next(mirror.glob("jobs/*/*/*.nc"))
        path = file_path.relative_to(mirror)
        measure_fidsync(testbed, "points", "points")
        measure_fidsync(testbed, "ls", "ls", path.parent)
        measure_fidsync(testbed, "history", "history", path)
        measure_fidsync(testbed, "diff", "diff", old_id)
        measure_fidsync(testbed, "diff --path", "diff", old_id, "--path", path.parent)
        measure_fidsync(testbed, "verify", "verify")
        measure_fidsync(testbed, "restore of one file", "restore", "--path", path, restored)
        if mount:
            measure_mount(testbed, path, file_path.read_bytes())

        for _ in range(repeats):
            remove_directory(restored)
            # Like restore, the copy is timed until it is durable.
            script = 'rsync -aHAX "$0/" "$1" && sync -f "$1"'
            measure_command("rsync -aHAX", ["sh", "-c", script, mirror, copied])
            remove_directory(copied)
            measure_fidsync(testbed, "restore", "restore", restored)
        assert_directories_equal(mirror, restored)
        print("the restored tree equals the mirror")


if __name__ == "__main__":
    typer.run(run_benchmark)
