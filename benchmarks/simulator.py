"""Measures the simulated file system alone: throughput, barrier, snapshot reads and restart.

python -m benchmarks.simulator --files 4000000 --rates 40000 100000
"""

import argparse
import contextlib
import stat
import time

import numpy as np
import polars as pl
import psutil
from pyroaring import BitMap64

from benchmarks.testbed import create_testbed
from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.changelog.decoder import decode_records
from fidsync.changelog.fid import ROOT_FID
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import LoadGenerator, populate_files
from fidsync.sim.load.workload import WorkloadSettings
from fidsync.sim.stats import read_stats
from fidsync.source.factory import open_source
from tests.support.waiting import wait_until

CONSUMER = "benchmark"
SNAPSHOT_NAME = "benchmark"
BATCH_ROWS = 50_000


def list_processes(testbed):
    return {
        role: [psutil.Process(node.get_pid()) for node in testbed.select_nodes(role)]
        for role in ("mds", "oss")
    }


@contextlib.contextmanager
def report_cost(testbed, label):
    """Yield a list for item counts. Print their rate, and each role's CPU time per item."""
    processes = list_processes(testbed)

    def read_cpu_seconds():
        return np.array([sum(sum(p.cpu_times()[:2]) for p in role) for role in processes.values()])

    counts = []
    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds()
    yield counts
    rate = sum(counts) / (time.monotonic() - start_time)
    mds_cost, oss_cost = (read_cpu_seconds() - start_cpu_seconds) / sum(counts) * 1e6
    print(
        f"{label}: {rate:,.0f}/s; CPU us each: mds {mds_cost:.2f}, oss {oss_cost:.2f}", flush=True
    )


def take_cuts(source, duration_seconds):
    """Cut once a second. Return the seconds of each freeze, snapshot and thaw, and the vectors."""
    durations, vectors = [], []
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        source.destroy_snapshot(SNAPSHOT_NAME)
        time.sleep(0.5)
        times = [time.monotonic()]
        barrier = source.freeze(10)
        times.append(time.monotonic())
        source.create_snapshot(SNAPSHOT_NAME, barrier)
        times.append(time.monotonic())
        assert source.thaw(barrier)
        durations.append(np.diff([*times, time.monotonic()]))
        vectors.append(barrier.indexes)
        time.sleep(0.5)
    return durations, vectors


def measure_load(testbed, source, rate, duration_seconds):
    start_stats = read_stats(testbed.config)
    with LoadGenerator(testbed.config, WorkloadSettings(), rate, duration_seconds) as generator:
        start_count = wait_until(generator.get_change_count, timeout_seconds=300)
        with report_cost(testbed, f"changes offered at {rate:,}/s") as counts:
            durations, vectors = take_cuts(source, duration_seconds - 1.5)
            counts.append(generator.get_change_count() - start_count)
        generator.request_stop()
        report = generator.wait_for_report()
    print("  latency ms:", *(f"{k} {v * 1e3:.0f}" for k, v in report.latency_seconds.items()))
    frozen_seconds = read_stats(testbed.config).frozen_seconds - start_stats.frozen_seconds
    print(
        f"  barrier ms: frozen mean {frozen_seconds / len(durations) * 1e3:.1f};",
        f"freeze, snapshot, thaw calls: median {(np.median(durations, 0) * 1e3).round(1)},",
        f"maximum {(np.max(durations, 0) * 1e3).round()}",
    )
    with report_cost(testbed, "  records read and decoded") as counts:
        for shard, start, end in zip(source.shards, vectors[0], vectors[-1], strict=True):
            for index in range(start, end, BATCH_ROWS):
                records = shard.read_records(index, min(end, index + BATCH_ROWS))
                counts.append(len(decode_records(records)))
            shard.clear_records(CONSUMER, 0)
    assert sum(counts) == sum(vectors[-1]) - sum(vectors[0])


def measure_snapshot_reads(testbed, source):
    """Read a whole snapshot of the idle file system on one thread, and check its totals."""
    take_cuts(source, 1)
    snapshot = source.open_snapshot(SNAPSHOT_NAME)
    levels, fids = [], BitMap64([ROOT_FID])
    while fids:
        levels.append(snapshot.read_inodes(fids))
        directories = to_bitmap(levels[-1].filter(has_file_type(stat.S_IFDIR))["fid"])
        pages = snapshot.list_directories(directories)
        fids = BitMap64.union(BitMap64(), *(to_bitmap(page["fid"]) for page in pages))
    inodes = pl.concat(levels).sort("fid")
    assert len(inodes) == source.count_inodes()
    files = inodes.filter(has_file_type(stat.S_IFREG)).select("fid", offset=0, length="size")
    directories = to_bitmap(inodes.filter(has_file_type(stat.S_IFDIR))["fid"])

    with report_cost(testbed, "entries listed") as counts:
        counts += map(len, snapshot.list_directories(directories))
    with report_cost(testbed, "inodes read") as counts:
        for batch in inodes.iter_slices(BATCH_ROWS):
            counts.append(len(snapshot.read_inodes(to_bitmap(batch["fid"]))))
    with report_cost(testbed, "files read") as counts:
        for batch in files.iter_slices(BATCH_ROWS):
            assert len(snapshot.read_data(batch)) == batch["length"].sum()
            counts.append(len(batch))


def measure_restart(testbed, source):
    inode_count = source.count_inodes()
    for role, processes in list_processes(testbed).items():
        memory = [process.memory_info() for process in processes]
        inode_bytes = sum(info.rss - info.shared for info in memory) // inode_count
        testbed.kill_node(f"{role}0")
        start_time = time.monotonic()
        testbed.start_nodes(f"{role}0")
        print(
            f"{role}: {inode_bytes} bytes per inode; restart {time.monotonic() - start_time:.1f} s"
        )
    assert source.count_inodes() == inode_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=4_000_000)
    parser.add_argument("--rates", type=int, nargs="+", default=[40_000, 100_000])
    parser.add_argument("--duration", type=float, default=25, help="seconds per rate")
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--storage-nodes", type=int, default=4)
    parser.add_argument("--directory", help="parent of the temporary cluster directory")
    arguments = parser.parse_args()
    options = ClusterOptions(shards=arguments.shards, storage_nodes=arguments.storage_nodes)
    with create_testbed(arguments.directory, options) as testbed:
        source = open_source(testbed.config)
        with report_cost(testbed, "files created") as counts:
            populate_files(testbed.config, WorkloadSettings(), arguments.files)
            counts.append(arguments.files)
        for shard in source.shards:
            shard.register_consumer(CONSUMER)
        for rate in arguments.rates:
            measure_load(testbed, source, rate, arguments.duration)
        measure_snapshot_reads(testbed, source)
        measure_restart(testbed, source)


if __name__ == "__main__":
    main()
