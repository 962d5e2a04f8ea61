"""Times two versions alternately on one backlog, which takes far longer to generate than to drain.

Each catch-up has its own consumer, flags and repository. The last loses its coordinator, and is
verified. OLD_SOURCE is the directory `src` of the other checkout.
"""

import multiprocessing
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest import mock

import typer
from msgspec.structs import replace

from benchmarks.backlog import JOB_COUNT, RETAINED_SHARE, generate_backlog, measure_catch_up
from benchmarks.remote_store import create_remote_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.control.limiter import BacklogLimiter
from fidsync.repository.repository import Repository
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from fidsync.source.factory import open_source

PRINTED_FIGURES = ("seconds", "coordinator_MiB", "coordinator_cpu_s")


def select_consumer(testbed, index):
    settings = {"repository": f"s3://backup/{index}", "replication": {"consumer": f"run{index}"}}
    testbed.update_settings(settings)
    testbed.repository = Repository.open(testbed.config.repository, create=True)


def fold_shard(configs, cap, shard_index):
    for config in configs:
        settings = replace(config.replication, backlog_cap_records=cap)
        with mock.patch("fidsync.control.limiter.logger"):
            BacklogLimiter(open_source(config).shards[shard_index], settings, True).enforce_cap()


def run_experiment(
    old_source: Path,
    records: int = 80_000_000,
    files: int = 1_000_000,
    pairs: int = 3,
    kill: float = 14,
    shards: int = 16,
    workers: int = 9,
    directory: Path | None = None,
):
    sys.stdout.reconfigure(line_buffering=True)
    versions = [*["old", "new"] * pairs, "killed"]
    workloads = [
        WorkloadSettings(root_name=b"jobs-%d" % index, job_count=JOB_COUNT) for index in range(2)
    ]
    options = ClusterOptions(shards=shards, storage_nodes=shards // 2, workers=workers)
    with create_remote_testbed(directory, options, is_remote=True) as (testbed, proxy):
        proxy.delay_seconds.value, configs = 0, []
        for workload in workloads:
            populate_files(testbed.config, replace(workload, mean_file_bytes=64), files // 2)
        for index in range(len(versions)):
            select_consumer(testbed, index)
            configs.append(testbed.config)
            testbed.start_replicator()
            testbed.wait_for_point(time.time())
            testbed.kill_replicator()
        generate_backlog(testbed, workloads, records)
        cap = int(records * RETAINED_SHARE) // shards
        with ProcessPoolExecutor(shards, multiprocessing.get_context("spawn")) as pool:
            list(pool.map(partial(fold_shard, configs, cap), range(shards)))
        proxy.delay_seconds.value = 0.1
        for index, version in enumerate(versions):
            select_consumer(testbed, index)
            testbed.kill_replicator()
            testbed.set_link(is_up=False)
            environment = {"PYTHONPATH": str(old_source.absolute())} if version == "old" else {}
            with mock.patch.dict(os.environ, environment):
                testbed.start_replicator()
            print("senders", index, *(node.get_pid() for node in testbed.select_nodes("sender")))
            figures = measure_catch_up(testbed, kill if version == "killed" else 0)
            steps = (f"{name} {seconds:.1f}" for name, seconds in figures["steps_s"].items())
            print(version, *(round(figures[name], 1) for name in PRINTED_FIGURES), *steps)
        print(f"{figures['records']:,} records, {figures['folded']:.0%} folded")
        proxy.delay_seconds.value = 0
        testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_experiment)
