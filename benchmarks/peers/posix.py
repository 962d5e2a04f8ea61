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
LSYNCD_CONFIG = """
settings {{nodaemon = true, logfile = "{directory}/lsyncd.log"}}
sync {{
    default.rsync, source = "{directory}/source", target = "{url}", delay = 1,
    rsync = {{archive = true, whole_file = true, _extra = {{"--modify-window=-1"}}}},
}}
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
    _apply_lines(directory / "source", workload.generate_changes)
    with (
        _serve_backup(directory) as url,
        time_drain(f"{'local ' * is_local}rsync x{process_count}", workload),
        ThreadPoolExecutor(process_count) as pool,
    ):
        list(pool.map(copy_partition, range(process_count)))
    return _count_differences(directory)


def run_lsyncd(workload, directory):
    def replicate_marker(name):
        (directory / "source" / name).touch()
        marker = directory / "backup" / name
        wait_until(lambda: marker.exists() and not lsyncd.children(), TIMEOUT_SECONDS)

    _populate_both_trees(workload, directory)
    with contextlib.ExitStack() as stack:
        url = stack.enter_context(_serve_backup(directory))
        (directory / "lsyncd.lua").write_text(LSYNCD_CONFIG.format(directory=directory, url=url))
        lsyncd = stack.enter_context(run_daemon(["lsyncd", "lsyncd.lua"], directory))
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
