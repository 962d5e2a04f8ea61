"""Times restore, mirror and verify on one host and on several.

A host is one command that is pinned to its own cores. All hosts share this machine's kernel.
"""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.recovery import assert_directories_equal
from benchmarks.testbed import create_testbed, restrict_cores
from fidsync.cluster.topology import ClusterOptions
from fidsync.recovery.mirror.procedure import get_default_index_path
from fidsync.repository.repository import Repository
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.cli import start_fidsync

app = typer.Typer()


@app.command("prepare")
def prepare_backups(directory: Path, files: int = 1_000_000, changes: int = 1_000_000):
    """Write the repositories DIRECTORY/old and, after the small-file load, DIRECTORY/new."""
    directory.mkdir(exist_ok=True)
    with create_testbed(directory, ClusterOptions()) as testbed:

        def copy_repository(name):
            testbed.run("sync")
            testbed.kill_replicator()
            shutil.copytree(testbed.config.repository, directory / name, copy_function=os.link)

        populate_files(testbed.config, WorkloadSettings(), files)
        testbed.start_replicator()
        copy_repository("old")
        testbed.start_replicator()
        testbed.run("sim", "load", "--rate", 20_000, "--duration", changes / 20_000)
        copy_repository("new")


def time_hosts(label, host_count, core_count, *arguments):
    cores = sorted(os.sched_getaffinity(0), reverse=True)
    start_time = time.monotonic()
    with contextlib.ExitStack() as stack:
        hosts = []
        for index in range(host_count):
            with restrict_cores(cores[index * core_count :][:core_count]):
                hosts.append(stack.enter_context(start_fidsync(*arguments, stdout=subprocess.PIPE)))
        output = max((host.communicate()[0] for host in hosts), key=len)
    assert [host.returncode for host in hosts] == [0] * host_count
    seconds = time.monotonic() - start_time
    print(f"{label}, hosts={host_count}: {seconds:.1f} s. {output.splitlines()[0]}", flush=True)
    return seconds


def remove_tree(path):
    script = 'find "$0" -mindepth 2 -maxdepth 2 -print0 | xargs -0 -n 8 -P 8 rm -rf; rm -rf "$0"'
    subprocess.run(["sh", "-c", script, path], stderr=subprocess.DEVNULL, check=True)
    get_default_index_path(path).unlink(missing_ok=True)


@app.command("run")
def run_benchmark(
    directory: Path,
    commands: Annotated[list[str], typer.Argument(help="Any of restore, mirror and verify.")],
    hosts: Annotated[list[int], typer.Option()] = (1, 4),
    cores: Annotated[int, typer.Option(help="Of each host.")] = 2,
    repeats: int = 3,
):
    """With both restore and mirror, their last trees are compared."""
    old, new = (["--repository", directory / name] for name in ("old", "new"))
    restored, mirror = directory / "restored", directory / "mirror"
    old_point, new_point = (
        Repository.open(str(path)).read_manifest().newest_point for _, path in (old, new)
    )
    change_count = sum(new_point.indexes) - sum(old_point.indexes)
    for host_count in list(hosts) * repeats:
        if "verify" in commands:
            time_hosts("verify", host_count, cores, "verify", *new)
        if "restore" in commands:
            remove_tree(restored)
            time_hosts("restore", host_count, cores, "restore", *new, restored)
        if "mirror" in commands:
            remove_tree(mirror)
            time_hosts("first copy", host_count, cores, "mirror", "--once", *old, mirror)
            seconds = time_hosts("update", host_count, cores, "mirror", "--once", *new, mirror)
            print(f"  {change_count:,} changes, {change_count / seconds:,.0f} per second")
    if {"restore", "mirror"} <= set(commands):
        assert_directories_equal(mirror, restored)
        print("the restored tree equals the mirror")
    for path in (restored, mirror):
        remove_tree(path)


@app.command("follow")
def measure_mirror_age(
    directory: Path, files: int = 200_000, rate: int = 40_000, seconds: int = 60, workers: int = 8
):
    """Sample the age of the point that a running mirror has, under the small-file load."""
    with create_testbed(directory, ClusterOptions(senders=3, receivers=3)) as testbed:
        mirror, restored = testbed.directory / "mirror", testbed.directory / "restored"
        populate_files(testbed.config, WorkloadSettings(), files)
        testbed.start_replicator()
        testbed.run("sync")
        arguments = "mirror", "-c", testbed.config_path, "--workers", workers, mirror
        with start_fidsync(*arguments, stdout=subprocess.PIPE) as process:

            def read_applied_point():
                point_id, repository = int(process.stdout.readline().split()[2]), testbed.repository
                return repository.catalog.find_point(repository.read_manifest(), point_id)

            point = read_applied_point()
            with testbed.generate_load(WorkloadSettings(), rate):
                start_time = time.time()
                while time.time() < start_time + seconds:
                    base, point = point, read_applied_point()
                    base_time = max(base.cut_time_ns / 1e9, start_time)
                    now, count = time.time(), sum(point.indexes) - sum(base.indexes)
                    print(
                        f"at {now - start_time:.1f} s: {count:,} changes, age falls from "
                        f"{now - base_time:.1f} to {now - point.cut_time_ns / 1e9:.1f} s",
                        flush=True,
                    )
        testbed.run("sync")
        testbed.stop()
        testbed.run("mirror", "--once", mirror)
        testbed.run("restore", restored)
        assert_directories_equal(mirror / "jobs", restored / "jobs")
        print("the mirror equals a restored tree")


if __name__ == "__main__":
    app()
