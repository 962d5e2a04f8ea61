"""Times a failback to the former primary: the same changes, beside more and more idle files.

It needs root and FUSE. The command reaches the primary site only through an emulated link.
"""

import contextlib
import json
import os
import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.testbed import create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.cli import run_fidsync_json, start_fidsync
from tests.support.failback import route_through_link, start_writer
from tests.support.trees import assert_trees_equal
from tests.support.waiting import wait_until

JOB_COUNT = 100
FILE_BYTES = 100_000
NAMES = ["log", "input", "old", "state", "mode"]


def create_jobs(config):
    with SimulatorClient(config) as client:
        client.mkdir("/active")
        for job_index in range(JOB_COUNT):
            fid = client.mkdir(f"/active/{job_index}")
            client.run_tasks(
                client.fids.create_file(fid, name.encode(), os.urandom(FILE_BYTES))
                for name in NAMES
            )


def modify_primary(config):
    with SimulatorClient(config) as client:
        for job_index in range(JOB_COUNT):
            for name in ("state", "unreplicated"):
                client.write_file(f"/active/{job_index}/{name}", os.urandom(FILE_BYTES))


def modify_backup_site(root, job_count):
    for job in (root / f"active/{index}" for index in range(job_count)):
        with (job / "log").open("ab") as file:
            file.write(os.urandom(200))
        (job / "input").replace(job / "old")
        (job / "input").write_bytes(os.urandom(FILE_BYTES))
        (job / "mode").chmod((job / "mode").stat().st_mode ^ 0o100)


def measure_failback(testbed, live, writer_address):
    link, config_path, address = route_through_link(testbed, writer_address)
    command = "failback", "-c", config_path, "--from", live, "--writer", address
    result, link_bytes = {}, 0
    modify_primary(testbed.config)
    for name, job_count in [("first", JOB_COUNT), ("second", 1), ("last", 1)]:
        options = [] if name == "last" else ["--pre-copy"]
        modify_backup_site(live, job_count)
        start_time = time.monotonic()
        run_fidsync_json(*command, "--index-directory", testbed.directory, *options)
        result[f"{name}_pass_s"] = round(time.monotonic() - start_time, 2)
        counters = link.get_counters()
        result[f"{name}_pass_bytes"] = (
            counters.bytes_to_backup + counters.bytes_to_primary - link_bytes
        )
        link_bytes += result[f"{name}_pass_bytes"]
    return result


def run_benchmark(
    files: list[int] = (100_000, 1_000_000),
    runs: int = 3,
    mirror: Annotated[bool, typer.Option(help="Fail over to a mirror, not to a mount.")] = False,
    directory: Annotated[Path | None, typer.Option(help="For the clusters and the trees.")] = None,
):
    with contextlib.ExitStack() as stack:
        testbeds = []
        for file_count in files:
            testbed = stack.enter_context(create_testbed(directory, ClusterOptions()))
            populate_files(testbed.config, WorkloadSettings(), file_count)
            create_jobs(testbed.config)
            testbed.start_replicator()
            testbed.run("sync")
            testbeds.append((file_count, testbed, stack.enter_context(start_writer(testbed))[0]))
        for run_index in range(runs):
            for file_count, testbed, address in testbeds:
                result = run_failover(testbed, address, run_index, mirror)
                print(json.dumps({"files": file_count} | result), flush=True)


def run_failover(testbed, writer_address, run_index, is_mirror):
    live, restored = testbed.directory / "live", testbed.directory / f"restored{run_index}"
    with contextlib.ExitStack() as stack:
        testbed.run("sync")
        if is_mirror:
            testbed.run("mirror", "--once", live)
            testbed.run("promote", "--yes", "--mirror", live)
        else:
            testbed.run("promote", "--yes")
            options = "-c", testbed.config_path, "--writable", f"{live}{run_index}"
            stack.enter_context(start_fidsync("mount", *options, live))
            wait_until(live.is_mount)
        start_bytes = testbed.count_link_bytes()
        result = measure_failback(testbed, live, writer_address)
        result["next_point_s"] = round(testbed.wait_for_point(time.time()), 2)
        result["replicated_bytes"] = testbed.count_link_bytes() - start_bytes
        testbed.run("restore", "--path", "/active", restored)
        assert_trees_equal(restored, live / "active")
    return result


if __name__ == "__main__":
    typer.run(run_benchmark)
