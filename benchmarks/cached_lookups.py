"""Counts the store reads of scattered lookups, as the caches of several hosts fill.

Each host is a loopback address with its own cache, all in this process.
"""

import random
import sys
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from benchmarks import lookups
from benchmarks.remote_store import create_remote_testbed
from fidsync.changelog.columns import to_bitmap
from fidsync.cluster.topology import ClusterOptions
from fidsync.config import parse_address
from fidsync.receiver.caching import create_cache_handlers, open_cached_store
from fidsync.receiver.peers import Peers
from fidsync.repository.format.tables import CHUNKS, INODES
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.rpc.server import Server

BATCH_FILE_COUNT = 2000
WARM_BATCH_COUNT = 20  # Consecutive ones without a read.


def start_hosts(config):
    nodes = [
        replace(
            node,
            address=f"127.0.0.{index + 2}:{parse_address(node.address)[1]}",
            listen_address=None,
        )
        for index, node in enumerate(config.receivers)
    ]
    config, repositories = replace(config, receivers=nodes), []
    for node in nodes:
        store, cache = open_cached_store(config, Peers(config, node))
        Server(node.address, config.backup_tls, create_cache_handlers(cache))
        repositories.append(Repository(store))
    return repositories


def measure_batch(repository, manifest):
    indexes = lookups.choose_files(manifest.entry_count, BATCH_FILE_COUNT)
    files = lookups.generate_entries(indexes)
    point_ids = lookups.compute_expected_point_ids(manifest.entry_count, indexes)
    start_time = time.monotonic()
    view = View(repository.catalog, repository.scanner, manifest, 1, lookups.LAST_WINDOW_ID)
    inodes = view.read_inodes(to_bitmap(files["fid"]))
    chunks = view.read_chunks(files.with_columns(offset=0, length=4096))
    seconds = time.monotonic() - start_time
    assert inodes["point_id"].to_list() == chunks["point_id"].to_list() == point_ids.tolist()
    return seconds


def run_benchmark(
    files: int = 200_000_000,
    hosts: int = 4,
    directory: Annotated[Path | None, typer.Option(help="Parent of all data.")] = None,
):
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(shards=1, storage_nodes=1, receivers=hosts)
    with create_remote_testbed(directory, options, is_remote=True) as (testbed, proxy):
        lookups.build_repository(testbed.config.repository, files)
        manifest = testbed.repository.read_manifest()
        repositories, start_time = start_hosts(testbed.config), time.monotonic()
        read_counts, durations = [], []
        while len(read_counts) < WARM_BATCH_COUNT or any(read_counts[-WARM_BATCH_COUNT:]):
            with proxy.count_requests() as counts:
                durations.append(measure_batch(random.choice(repositories), manifest))
            read_counts.append(counts.total())
        print(f"store reads per batch, in {time.monotonic() - start_time:.0f} s:", *read_counts)
        print("ms per warm batch:", *(round(1000 * s) for s in durations[-WARM_BATCH_COUNT:]))
        runs = testbed.repository.catalog.list_runs(manifest)
        table_bytes = sum(run.size for run in runs if run.table in (INODES.name, CHUNKS.name))
        for path in Path(testbed.config.cache.directory).iterdir():
            cached_bytes = sum(file.stat().st_size for file in path.iterdir())
            print(f"cached on one host: {cached_bytes / table_bytes:.0%} of {table_bytes:,} bytes")


if __name__ == "__main__":
    typer.run(run_benchmark)
