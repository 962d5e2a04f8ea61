"""Measures how far each procedure of docs/reconfiguration.md raises the point age, under load."""

import random
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.remote_store import create_remote_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.support.reconfiguration import (
    edit_file,
    list_process_ids,
    remove_node,
    start_added_server,
)

RECOVERY_SECONDS = 3


def add_node(testbed, key):
    old_names = {node.name for node in testbed.list_nodes()}
    edit_file(testbed, **{key: len(getattr(testbed.config, key)) + 1})
    testbed.start([node for node in testbed.list_nodes() if node.name not in old_names])


def list_procedures(testbed):
    """Return the steps before the reload, by name. Each node is added before one is removed."""

    def add_server(role, option):
        count = len(testbed.select_nodes(role))
        start_added_server(testbed, f"{role}{count}", **{option: count + 1})

    def set_exclusions(*patterns):
        testbed.update_settings({"paths": {"exclude": list(patterns)}})

    return {
        "no change": lambda: None,
        "add a sender": lambda: add_node(testbed, "senders"),
        "remove the coordinator": lambda: remove_node(testbed, testbed.find_coordinator().name),
        "add a receiver": lambda: add_node(testbed, "receivers"),
        "remove the leader": lambda: remove_node(testbed, testbed.config.receivers[0].name),
        "add a storage server": lambda: add_server("oss", "storage_nodes"),
        "add a metadata server": lambda: add_server("mds", "shards"),
        "exclude a pattern": lambda: set_exclusions("*.tmp"),
        "include it again": set_exclusions,
    }


def list_replicator_names(testbed):
    return {node.name for node in testbed.select_nodes("sender", "receiver")}


def measure_procedure(testbed, prepare):
    """Return the maximum age from the first step to the recovery, and the command's duration."""
    time.sleep(random.random())  # The reload comes at any phase of a window.
    old_ids = {name: list_process_ids(testbed, name) for name in list_replicator_names(testbed)}
    with testbed.sample_point_ages() as ages:
        prepare()
        start_time = time.monotonic()
        testbed.run("reload")
        seconds = time.monotonic() - start_time
        testbed.wait_for_point(time.time() + RECOVERY_SECONDS)
    for name in old_ids.keys() & list_replicator_names(testbed):
        assert list_process_ids(testbed, name) == old_ids[name], f"a process of {name} restarted"
    return max(ages), seconds


def run_benchmark(
    files: int = 100_000,
    rate: Annotated[int, typer.Option(help="Changes per second.")] = 40_000,
    rounds: int = 3,
    workers: Annotated[int, typer.Option(help="Of each sender and receiver.")] = 2,
    remote: Annotated[bool, typer.Option(help="MinIO, instead of a directory.")] = False,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(shards=2, storage_nodes=2, senders=2, receivers=2, workers=workers)
    rises = defaultdict(list)
    with create_remote_testbed(directory, options, remote) as (testbed, _):
        populate_files(testbed.config, WorkloadSettings(mean_file_bytes=64), files)
        testbed.start_replicator()
        testbed.wait_for_point(time.time())
        with testbed.generate_load(WorkloadSettings(), rate) as load:
            for _ in range(rounds):
                for name, prepare in list_procedures(testbed).items():
                    with testbed.sample_point_ages() as ages:
                        testbed.wait_for_point(time.time() + RECOVERY_SECONDS)
                    max_age, seconds = measure_procedure(testbed, prepare)
                    rises[name].append(max_age - max(ages))
                    print(f"{name}: max age {max(ages):.1f} -> {max_age:.1f} s; {seconds=:.1f}")
        print(f"load: {load.wait_for_report().changes_per_second:.0f} changes/s")
        testbed.verify_backup()
    for name, values in rises.items():
        print(f"{name}: rise of", ", ".join(f"{value:.1f}" for value in values), "s")


if __name__ == "__main__":
    typer.run(run_benchmark)
