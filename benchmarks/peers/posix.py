"""rsync and lsyncd, between two local directories."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from benchmarks.peers.workload import JOB_COUNT, TIMEOUT_SECONDS, map_jobs, run_daemon, time_drain
from tests.support.traces import apply_line
from tests.support.waiting import wait_until

# Without --modify-window=-1, rsync misses a rewrite within the same second.
RSYNC_COMMAND = ["rsync", "--archive", "--delete", "--whole-file", "--modify-window=-1"]
LSYNCD_CONFIG = """
settings {{nodaemon = true, logfile = "{directory}/lsyncd.log"}}
sync {{
    default.rsync, source = "{directory}/source", target = "{directory}/backup", delay = 1,
    rsync = {{archive = true, whole_file = true, _extra = {{"--modify-window=-1"}}}},
}}
"""


def run_rsync(workload, directory):
    _populate_both_trees(workload, directory)
    _apply_lines(directory / "source", workload.generate_changes)
    with time_drain("rsync", workload):
        _copy_jobs(directory, range(JOB_COUNT))
    return _count_differences(directory)


def run_parallel_rsync(workload, directory):
    _populate_both_trees(workload, directory)
    _apply_lines(directory / "source", workload.generate_changes)
    process_count = os.cpu_count()
    partitions = [range(index, JOB_COUNT, process_count) for index in range(process_count)]
    with time_drain(f"rsync x{process_count}", workload), ThreadPoolExecutor(process_count) as pool:
        list(pool.map(partial(_copy_jobs, directory), partitions))
    return _count_differences(directory)


def run_lsyncd(workload, directory):
    def replicate_marker(name):
        (directory / "source" / name).touch()
        marker = directory / "backup" / name
        wait_until(lambda: marker.exists() and not lsyncd.children(), TIMEOUT_SECONDS)

    _populate_both_trees(workload, directory)
    (directory / "lsyncd.lua").write_text(LSYNCD_CONFIG.format(directory=directory))
    with run_daemon(["lsyncd", "lsyncd.lua"], directory) as lsyncd:
        replicate_marker("started")
        lsyncd.suspend()
        _apply_lines(directory / "source", workload.generate_changes)
        with time_drain("lsyncd", workload):
            lsyncd.resume()
            replicate_marker("drained")
    return _count_differences(directory)


def _populate_both_trees(workload, directory):
    for root in [directory / "source", directory / "backup"]:
        root.mkdir()
    _apply_lines(directory / "source", workload.generate_directories)
    _apply_lines(directory / "source", workload.generate_files)
    map_jobs(partial(_run_on_job, ["cp", "--archive"], directory))


def _apply_lines(root, generate_lines):
    map_jobs(partial(_apply_job_lines, root, generate_lines))


def _apply_job_lines(root, generate_lines, job):
    for line in generate_lines(job):
        apply_line(root, line)


def _copy_jobs(directory, jobs):
    sources = [f"source/{job}" for job in jobs]
    subprocess.run([*RSYNC_COMMAND, *sources, "backup"], cwd=directory, check=True)


def _count_differences(directory):
    outputs = map_jobs(partial(_run_on_job, ["diff", "--recursive", "--brief"], directory))
    return sum(output.count(b"\n") for output in outputs)


def _run_on_job(command, directory, job):
    arguments = [*command, f"source/{job}", f"backup/{job}"]
    result = subprocess.run(arguments, cwd=directory, capture_output=True)
    return result.stdout + result.stderr
