"""Times a failback of the newest point to a new file system, and counts the bytes on the link."""

import json
import os
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import astuple

from benchmarks.testbed import create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.cli import run_fidsync
from tests.support.failback import route_through_link, start_writer


def run_benchmark(
    files: int = 200_000,
    large_files: Annotated[int, typer.Option(help="Of 100 MB each, incompressible.")] = 0,
    runs: int = 3,
    directory: Annotated[Path | None, typer.Option(help="For the clusters.")] = None,
):
    with create_testbed(directory, ClusterOptions()) as old:
        populate_files(old.config, WorkloadSettings(), files)
        with SimulatorClient(old.config) as client:
            for file_index in range(large_files):
                client.write_file(f"/large{file_index}", os.urandom(10**8))
        old.start_replicator()
        old.run("sync")
        old.stop()
        for _ in range(runs):
            old.run("promote", "--yes")
            with create_testbed(directory, ClusterOptions(repository=old.config.repository)) as new:
                print(json.dumps(measure_copy(new)), flush=True)
                new.verify_backup()


def measure_copy(testbed):
    testbed.start_replicator()
    with start_writer(testbed) as (address, _):
        link, config_path, address = route_through_link(testbed, address)
        start_time = time.monotonic()
        options = "--writer", address, "--index-directory", testbed.directory
        run_fidsync("failback", "-c", config_path, *options)
    return {
        "copy_s": round(time.monotonic() - start_time, 1),
        "copy_bytes": sum(astuple(link.get_counters())),
        "next_point_s": round(testbed.wait_for_point(time.time()), 1),
        "replicated_bytes": testbed.count_link_bytes(),
    }


if __name__ == "__main__":
    typer.run(run_benchmark)
