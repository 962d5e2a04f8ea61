"""Measures the point age with Lustre's costs, and the settings that `fidsync init` writes."""

import asyncio
import contextlib
import json
import multiprocessing
import sys
import time
import tomllib
from pathlib import Path
from typing import Annotated

import typer
import uvloop
from msgspec.structs import replace

from benchmarks.lab import measure_steady
from benchmarks.testbed import TIMEOUT_SECONDS, create_testbed, print_summary
from fidsync.cluster.link import LinkSettings
from fidsync.cluster.topology import ClusterOptions
from fidsync.deployment.template import render_config
from fidsync.sim.load.generator import populate_files, prepare_load
from fidsync.sim.load.lab import LAB_RATE
from fidsync.sim.load.workload import Profile, WorkloadSettings
from fidsync.sim.server import run_server

REPLICATION_SETTINGS = tomllib.loads(render_config("lustre", "repository"))["replication"]


def run_servers(config, names, ready):
    async def serve_forever():
        async with contextlib.AsyncExitStack() as stack:
            for name in names:
                await stack.enter_async_context(run_server(config, name))
            ready.wait(TIMEOUT_SECONDS)
            await asyncio.Future()

    uvloop.run(serve_forever())


@contextlib.contextmanager
def host_storage_servers(config, process_count):
    """One process per server would need 20 GB for 400 servers."""
    context = multiprocessing.get_context("spawn")
    names = [node.name for node in config.source.storage_servers]
    ready = context.Barrier(process_count + 1)
    with contextlib.ExitStack() as stack:
        for index in range(process_count):
            arguments = [config, names[index::process_count], ready]
            process = context.Process(target=run_servers, args=arguments)
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        ready.wait(TIMEOUT_SECONDS)
        yield


def run_benchmark(
    profile: Profile = Profile.LAB,
    files: Annotated[int, typer.Option(help="Small files before replication.")] = 100_000,
    rate: Annotated[int, typer.Option(help="Changes per second. Scales the link.")] = 400,
    duration: Annotated[float, typer.Option(help="Seconds of steady load.")] = 690,
    output_lifetime: Annotated[
        float, typer.Option(help="Seconds until an output's deletion.")
    ] = 20,
    barrier_seconds: Annotated[float, typer.Option(help="Mean of the slowest pool.")] = 5,
    mount_seconds: float = 40,
    costs: Annotated[str, typer.Option(help="Keys of source.lustre_costs, in JSON.")] = "{}",
    min_interval: Annotated[float | None, typer.Option(help="If not that of `init`.")] = None,
    shards: int = 8,
    storage_nodes: int = 400,
    storage_processes: int = 4,
    nodes: Annotated[int, typer.Option(help="Senders, and receivers.")] = 2,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    """The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    workload = WorkloadSettings(
        profile=profile, job_count=max(10, rate // 40), output_lifetime_seconds=output_lifetime
    )
    options = ClusterOptions(
        shards=shards,
        storage_nodes=storage_nodes,
        senders=nodes,
        receivers=nodes,
        source_settings={
            "lustre_costs": {"slowest_pool_seconds": barrier_seconds} | json.loads(costs),
            "barrier_stops_storage": False,
            "snapshot_mount_seconds": mount_seconds,
        },
    )
    with (
        print_summary() as summary,
        create_testbed(directory, options, source_roles=["mds", "link"]) as testbed,
        host_storage_servers(testbed.config, storage_processes),
    ):
        interval = {"min_interval_seconds": min_interval} if min_interval else {}
        testbed.update_settings({"replication": REPLICATION_SETTINGS | interval})
        testbed.set_retention(10)
        testbed.set_link(bytes_per_second=LinkSettings().bytes_per_second * rate / LAB_RATE)
        populate_files(testbed.config, replace(workload, mean_file_bytes=64), files)
        prepare_load(testbed.config, workload, rate)
        start_time = time.time()
        testbed.start_replicator()
        summary["initial_sync_s"] = testbed.wait_for_point(start_time)
        summary["steady"] = measure_steady(testbed, workload, rate, duration)
        summary["verified_in_s"] = testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
