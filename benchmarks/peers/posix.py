"""rsync and lsyncd, which copy to an rsync daemon behind the emulated link."""

import contextlib
import os
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from benchmarks.peers.workload import JOB_COUNT, TIMEOUT_SECONDS, map_jobs, run_daemon, time_drain
from fidsync.cluster.link import LinkEmulator, LinkSettings
from fidsync.cluster.topology import find_free_addresses
from fidsync.config import parse_address
from tests.support.traces import apply_line
from tests.support.waiting import wait_until

# Without --modify-window=-1, rsync misses a rewrite within the same second.
RSYNC_COMMAND = ["rsync", "--archive", "--delete", "--whole-file", "--modify-window=-1"]
# A sync passes all of its queued events to one rsync, and compares each new event with all of
# them, so each job has its own sync. See journal/measurements/peers.md.
LSYNCD_CONFIG = """
settings {{nodaemon = true, maxProcesses = 1}}
for job = {first_job}, {last_job}, {process_count} do
    sync {{
        default.rsync, source = "source/" .. job, target = "{url}/" .. job, delay = 1,
        rsync = {{archive = true, whole_file = true, _extra = {{"--modify-window=-1"}}}},
    }}
end
"""
RSYNCD_CONFIG = """
address = {host}
port = {port}
listen backlog = 128
reverse lookup = no
[backup]
path = {directory}/backup
read only = no
use chroot = no
"""


def run_rsync(workload, directory, process_count=1, is_local=False):
    def copy_partition(index):
        sources = [f"source/{job}" for job in range(index, JOB_COUNT, process_count)]
        command = [*RSYNC_COMMAND, *sources, "backup" if is_local else url]
        subprocess.run(command, cwd=directory, check=True)

    _populate_both_trees(workload, directory)
    with _serve_backup(directory) as url, ThreadPoolExecutor(process_count) as pool:
        for changes in workload.list_rounds():
            _apply_lines(directory / "source", changes.generate_changes)
            with time_drain(f"{'local ' * is_local}rsync x{process_count}", workload):
                list(pool.map(copy_partition, range(process_count)))
    return _count_differences(directory)


def run_lsyncd(workload, directory, process_count):
    def start_daemon(index):
        config = LSYNCD_CONFIG.format(
            first_job=index, last_job=JOB_COUNT - 1, process_count=process_count, url=url
        )
        (directory / f"lsyncd-{index}.lua").write_text(config)
        command = ["lsyncd", "-log", "scarce", f"lsyncd-{index}.lua"]
        return stack.enter_context(run_daemon(command, directory))

    def create_markers(name):
        for job in range(JOB_COUNT):
            (directory / f"source/{job}/{name}").touch()

    def wait_for_markers(name):
        for job in range(JOB_COUNT):
            wait_until((directory / f"backup/{job}/{name}").exists, TIMEOUT_SECONDS)
        wait_until(lambda: not any(daemon.children() for daemon in daemons), TIMEOUT_SECONDS)

    _populate_both_trees(workload, directory)
    with contextlib.ExitStack() as stack:
        url = stack.enter_context(_serve_backup(directory))
        create_markers("started")
        daemons = [start_daemon(index) for index in range(process_count)]
        wait_for_markers("started")
        for daemon in daemons:
            daemon.suspend()
        _apply_lines(directory / "source", workload.generate_changes)
        create_markers("drained")
        with time_drain(f"lsyncd x{process_count}", workload):
            for daemon in daemons:
                daemon.resume()
            wait_for_markers("drained")
    return _count_differences(directory)


def _populate_both_trees(workload, directory):
    for root in [directory / "source", directory / "backup"]:
        root.mkdir()
    _apply_lines(directory / "source", workload.generate_directories)
    _apply_lines(directory / "source", workload.generate_files)
    _apply_lines(directory / "source", workload.generate_idle_files)
    map_jobs(partial(_run_on_job, ["cp", "--archive"], directory))


def _apply_lines(root, generate_lines):
    map_jobs(partial(_apply_job_lines, root, generate_lines))


def _apply_job_lines(root, generate_lines, job):
    for line in generate_lines(job):
        apply_line(root, line)


@contextlib.contextmanager
def _serve_backup(directory):
    """Yield the URL of the backup tree. Unlike fidsync, the daemon encrypts nothing."""
    address = next(find_free_addresses(set()))
    host, port = parse_address(address)
    config = RSYNCD_CONFIG.format(directory=directory, host=host, port=port)
    # A daemon that root starts would otherwise switch to the user nobody.
    (directory / "rsyncd.conf").write_text(config + "uid = 0\ngid = 0\n" * (os.getuid() == 0))
    listener = socket.create_server((host, 0))
    LinkEmulator(LinkSettings()).add_route(listener, address)
    url = f"rsync://{host}:{listener.getsockname()[1]}/backup"
    with run_daemon(["rsync", "--daemon", "--no-detach", "--config=rsyncd.conf"], directory):
        wait_until(lambda: not subprocess.run(["rsync", url], capture_output=True).returncode)
        yield url


def _count_differences(directory):
    outputs = map_jobs(partial(_run_on_job, ["diff", "--recursive", "--brief"], directory))
    return sum(output.count(b"\n") for output in outputs)


def _run_on_job(command, directory, job):
    arguments = [*command, f"source/{job}", f"backup/{job}"]
    result = subprocess.run(arguments, cwd=directory, capture_output=True)
    return result.stdout + result.stderr
