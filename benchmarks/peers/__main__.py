"""Replays one trace into the source of each paused tool, and times the drain of that backlog."""

import contextlib
import enum
import os
import subprocess
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.peers.posix import run_lsyncd, run_rsync
from benchmarks.peers.seaweedfs import run_seaweedfs
from benchmarks.peers.workload import JOB_COUNT, Workload, map_jobs, time_drain
from benchmarks.testbed import create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.traces import write_trace

CLUSTER_OPTIONS = ClusterOptions(senders=8, receivers=8)


def run_fidsync(workload, directory):
    def replay_lines(generate_lines):
        lines = (line for job in range(JOB_COUNT) for line in generate_lines(job))
        testbed.run("sim", "replay", write_trace(directory / "trace.jsonl", lines))

    with create_testbed(directory, CLUSTER_OPTIONS) as testbed:
        testbed.start_replicator()
        replay_lines(workload.generate_directories)
        replay_lines(workload.generate_files)
        if workload.idle_file_count:
            settings = WorkloadSettings(mean_file_bytes=0)
            populate_files(testbed.config, settings, workload.idle_file_count)
        for changes in workload.list_rounds():
            testbed.run("sync")
            testbed.run("pause")
            time.sleep(3)  # A window that began before the pause must not include any change.
            paused_indexes = testbed.read_newest_point().indexes
            replay_lines(changes.generate_changes)
            assert testbed.read_newest_point().indexes == paused_indexes
            with time_drain("fidsync", workload):
                start_time = time.time()
                testbed.run("resume")
                testbed.wait_for_point(start_time)
        testbed.verify_backup()
    return 0  # The verification raises an error on any difference.


TOOLS = {
    "fidsync": run_fidsync,
    "rsync": run_rsync,
    "parallel-rsync": partial(run_rsync, process_count=os.cpu_count()),
    "local-parallel-rsync": partial(run_rsync, process_count=os.cpu_count(), is_local=True),
    "lsyncd": partial(run_lsyncd, process_count=os.cpu_count()),
    "seaweedfs": run_seaweedfs,
}
Tool = enum.StrEnum("Tool", list(TOOLS))


def remove_job_trees(directory, job):
    subprocess.run(["rm", "-rf", f"source/{job}", f"backup/{job}"], cwd=directory, check=True)


@contextlib.contextmanager
def create_scratch_directory(parent_directory):
    """Yield a temporary directory whose source and backup trees are removed in parallel."""
    with tempfile.TemporaryDirectory(prefix="fidsync-", dir=parent_directory) as directory:
        try:
            yield Path(directory)
        finally:
            map_jobs(partial(remove_job_trees, directory))


def run_benchmark(
    tools: Annotated[list[Tool] | None, typer.Argument(help="By default, all.")] = None,
    files: int = 1_000_000,
    changes: int = 500_000,
    idle_files: Annotated[int, typer.Option(help="Further files, empty and unchanged.")] = 0,
    rounds: Annotated[int, typer.Option(help="Backlogs to drain, one after another.")] = 1,
    directory: Annotated[Path | None, typer.Option(help="Parent of the scratch files.")] = None,
):
    """Compare TOOLS. The programs rsync, lsyncd and weed must be on the PATH."""
    if (idle_files or rounds > 1) and {"lsyncd", "seaweedfs"} & set(tools or TOOLS):
        raise typer.BadParameter("--idle-files and --rounds apply only to fidsync and rsync")
    workload = Workload(files, changes, idle_files, rounds)
    for tool in tools or TOOLS:
        with create_scratch_directory(directory) as scratch_directory:
            wrong_file_count = TOOLS[tool](workload, scratch_directory)
            print(f"  wrong files: {wrong_file_count}", flush=True)


if __name__ == "__main__":
    typer.run(run_benchmark)
