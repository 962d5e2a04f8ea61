"""Folds a long outage's records into resync flags, with one process per shard.

Generating 864 million records would take hours, so each process reads one segment of a short
load repeatedly, and stores each flag under a new index range. Flags share no state, so their cost
and size are those of distinct segments. No records are cleared.
"""

import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.testbed import TIMEOUT_SECONDS, create_testbed
from fidsync.changelog.indexes import IndexRange
from fidsync.cluster.topology import ClusterOptions
from fidsync.control.flags import SummaryStore, summarize_records
from fidsync.control.segments import SEGMENT_RECORD_COUNT, read_segment, split_range
from fidsync.encoding import encode_msgpack
from fidsync.sim.load.generator import LoadGenerator, populate_files
from fidsync.sim.load.workload import WorkloadSettings
from fidsync.sim.stats import read_stats
from fidsync.source.factory import open_source
from tests.support.waiting import wait_until

CONSUMER = "benchmark"
LOGGED_RANGE = IndexRange(0, SEGMENT_RECORD_COUNT)


def fill_logs(config, file_count):
    """Run the default load until each shard has the records of `LOGGED_RANGE`."""

    def is_range_logged():
        return all(s.current_index >= LOGGED_RANGE.end for s in read_stats(config).shards)

    populate_files(config, WorkloadSettings(), file_count)
    for shard in open_source(config).shards:
        shard.register_consumer(CONSUMER)
    with LoadGenerator(config, WorkloadSettings(seed=1), 40_000, TIMEOUT_SECONDS):
        wait_until(is_range_logged, TIMEOUT_SECONDS)


def fold_shard(config, segment_count, shard_index):
    """Return the duration in seconds and the bytes of the flags."""
    shard = open_source(config).shards[shard_index]
    flags = SummaryStore(shard, CONSUMER)
    index_ranges = list(split_range(IndexRange(0, segment_count * SEGMENT_RECORD_COUNT)))
    start_time = time.monotonic()
    for index_range in index_ranges:
        records, _ = read_segment(shard, CONSUMER, LOGGED_RANGE)
        flags.write_summary(index_range, summarize_records(records))
    seconds = time.monotonic() - start_time

    stored_flags = [flags.read_summary(index_range) for index_range in index_ranges]
    assert all(flag == stored_flags[0] for flag in stored_flags)
    assert set(records["fid"]) - {0} <= set(stored_flags[0].dirty.fids)
    return seconds, len(encode_msgpack(stored_flags))


def run_benchmark(
    records: int = 864_000_000,
    files: int = 1_000_000,
    shards: int = 8,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    """Print the folding rate and the size of the flags."""
    with create_testbed(directory, ClusterOptions(shards=shards)) as testbed:
        config = testbed.config
        fill_logs(config, files)
        segment_count = records // shards // SEGMENT_RECORD_COUNT
        with ProcessPoolExecutor(shards, multiprocessing.get_context("spawn")) as pool:
            results = pool.map(partial(fold_shard, config, segment_count), range(shards))
            durations, sizes = zip(*results, strict=True)
    record_count = segment_count * SEGMENT_RECORD_COUNT * shards
    print(
        f"folded {record_count:,} records in {max(durations):.0f} s, "
        f"{record_count / max(durations):.0f} records/s; flags: {sum(sizes) / 1e6:.0f} MB"
    )


if __name__ == "__main__":
    typer.run(run_benchmark)
