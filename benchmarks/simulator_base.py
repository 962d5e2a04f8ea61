"""Measures the simulator's base through the source adapter: start, memory and bulk reads.

python -m benchmarks.simulator_base --base-files 2000000000

Each phase prints its rate on one client thread, and the CPU time per item of each role. The
reciprocal of a server's CPU time is its rate per core.
"""

import argparse
import contextlib
import random
import stat
import time

import numpy as np
import polars as pl

from benchmarks.simulator import BATCH_ROWS, SNAPSHOT_NAME, list_processes, take_cuts
from benchmarks.testbed import create_testbed
from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.base.tree import DIRECTORY, BaseTree
from fidsync.sim.client import SimulatorClient
from fidsync.source.factory import open_source

DIRECTORIES_PER_BATCH = 1000
CHANGES_PER_BATCH = 5000
TIMEOUT_SECONDS = 120


@contextlib.contextmanager
def report_cost(testbed, label):
    """Yield a list for item counts. Print their rate, and each role's CPU time per item."""
    processes = list_processes(testbed).values()

    def read_cpu_seconds():
        seconds = [sum(sum(process.cpu_times()[:2]) for process in role) for role in processes]
        return np.array([*seconds, time.process_time()])

    counts, start_time, start_cpu_seconds = [], time.monotonic(), read_cpu_seconds()
    yield counts
    rate = sum(counts) / (time.monotonic() - start_time)
    costs = (read_cpu_seconds() - start_cpu_seconds) / sum(counts) * 1e9
    print(
        f"  {label}: {sum(counts):,} at {rate:,.0f}/s;",
        "CPU ns each: mds {:,.0f}, oss {:,.0f}, client {:,.0f}".format(*costs),
        flush=True,
    )


def sum_server_bytes(testbed):
    infos = [p.memory_info() for role in list_processes(testbed).values() for p in role]
    return sum(info.rss - info.shared for info in infos)


def choose_directories(tree, file_count, generator):
    """Return adjacent directories with about `file_count` files, as one step of a walk has."""
    count = min(tree.directories_per_shard, file_count // 40 // tree.shard_count + 1)
    indexes = generator.randint(0, tree.directories_per_shard - count) + np.arange(count)
    fids = [tree.encode_fids(index, DIRECTORY, indexes) for index in range(tree.shard_count)]
    return pl.Series(np.concatenate(fids), dtype=pl.UInt64).sort()


def split_batches(fids, batch_size):
    return [to_bitmap(fids.slice(start, batch_size)) for start in range(0, len(fids), batch_size)]


def measure_reads(testbed, source, directories):
    """Read the files of `directories` from a new snapshot, and return the regular ones."""
    take_cuts(source, 0.1)
    snapshot = source.open_snapshot(SNAPSHOT_NAME)
    directory_batches = split_batches(directories, DIRECTORIES_PER_BATCH)
    with report_cost(testbed, "entries") as counts:
        pages = [page for fids in directory_batches for page in snapshot.list_directories(fids)]
        counts += map(len, pages)
    entries = pl.concat(pages)
    batches = split_batches(entries["fid"].unique().sort(), BATCH_ROWS)
    with report_cost(testbed, "links") as counts:
        pages = list(map(snapshot.list_links, batches))
        counts += map(len, pages)
    assert entries.join(pl.concat(pages), on=entries.columns, how="anti").is_empty()
    with report_cost(testbed, "inodes") as counts:
        pages = list(map(snapshot.read_inodes, batches))
        counts += map(len, pages)
    assert sum(counts) == sum(map(len, batches))
    pages = [
        page.filter(has_file_type(stat.S_IFREG)).select("fid", offset=0, length="size")
        for page in pages
    ]
    batches = [to_bitmap(page["fid"]) for page in pages]
    with report_cost(testbed, "extents") as counts:
        counts += (len(snapshot.list_extents(fids)) for fids in batches)
    assert sum(counts) == sum(map(len, batches))
    with report_cost(testbed, "data") as counts:
        for ranges in pages:
            assert len(snapshot.read_data(ranges)) == ranges["length"].sum()
            counts.append(len(ranges))
    return entries.join(pl.concat(pages), on="fid", how="semi").unique("fid").sort("fid")


def change_files(testbed, files):
    def change_file(parent_fid, name, fid):
        yield from client.fids.write_file(fid, 8, b"changed")
        yield from client.fids.rename(parent_fid, name, parent_fid, name + b".old", fid)

    start_bytes = sum_server_bytes(testbed)
    with (
        SimulatorClient(testbed.config, TIMEOUT_SECONDS) as client,
        report_cost(testbed, "files written and renamed") as counts,
    ):
        for batch in files.iter_slices(CHANGES_PER_BATCH):
            assert not any(client.run_tasks(change_file(*row) for row in batch.rows()))
            counts.append(len(batch))
    print(f"  memory: {(sum_server_bytes(testbed) - start_bytes) // len(files):,} bytes each")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-files", type=int, default=2_000_000_000)
    parser.add_argument("--read-files", type=int, default=10_000_000)
    parser.add_argument("--changed-fraction", type=float, default=0.01)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--storage-nodes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--directory", help="parent of the temporary cluster directory")
    arguments = parser.parse_args()
    options = ClusterOptions(
        shards=arguments.shards,
        storage_nodes=arguments.storage_nodes,
        base_files=arguments.base_files,
        base_seed=arguments.seed,
    )
    start_time = time.monotonic()
    with create_testbed(arguments.directory, options, ("mds", "oss")) as testbed:
        source, tree = open_source(testbed.config), BaseTree(testbed.config.source.base)
        server_bytes = sum_server_bytes(testbed) // (arguments.shards + arguments.storage_nodes)
        print(
            f"seed {arguments.seed}: {source.count_inodes():,} inodes after",
            f"{time.monotonic() - start_time:.1f} s; {server_bytes >> 20} MiB per server",
        )
        directories = choose_directories(tree, arguments.read_files, random.Random(arguments.seed))
        files = measure_reads(testbed, source, directories)
        print(f"with {arguments.changed_fraction:.1%} of these files changed")
        change_files(testbed, files.sample(fraction=arguments.changed_fraction, seed=0))
        measure_reads(testbed, source, directories)


if __name__ == "__main__":
    main()
