"""Times the catch-up after outages whose records the backlog cap has folded into resync flags.

The changes touch every directory of a tree of old files. The time should follow their number, and
not the size of the tree. `--directories 1` gives one very large directory.
"""

import itertools
import random
import time
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.testbed import TIMEOUT_SECONDS, create_testbed, print_summary, summarize_ages
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client.pool import ClientPool
from fidsync.sim.stats import read_stats
from tests.support.waiting import wait_until

BATCH_SIZE = 5000
PROCESS_COUNT = 2
LOAD_INTERVAL_SECONDS = 0.1


def run_tasks(client, tasks):
    outcomes, tasks = [], iter(tasks)
    while batch := list(itertools.islice(tasks, BATCH_SIZE)):
        outcomes += client.run_tasks(batch)
    assert not [outcome for outcome in outcomes if isinstance(outcome, OSError)]
    return outcomes


def create_directories(count, worker):
    fids, parent_fid = worker.client.fids, worker.client.mkdir("/tree")
    return run_tasks(worker.client, (fids.mkdir(parent_fid, b"d%d" % i) for i in range(count)))


def create_files(directory_fids, prefix, indexes, worker):
    def create_file(index):
        directory_fid = directory_fids[index % len(directory_fids)]
        return worker.client.fids.mknod(directory_fid, b"%b%d" % (prefix, index), 0o644)

    by_directory = sorted(indexes, key=lambda index: index % len(directory_fids))
    run_tasks(worker.client, map(create_file, by_directory))


def rename_files(directory_fids, indexes, worker):
    def rename_file(index):
        old_fid, new_fid = (directory_fids[i % len(directory_fids)] for i in (index, index + 1))
        return worker.client.fids.rename(old_fid, b"old%d" % index, new_fid, b"moved%d" % index)

    run_tasks(worker.client, map(rename_file, indexes))


class Tree:
    def __init__(self, pool, file_count, directory_count):
        self._pool = pool
        self._directory_fids = pool.submit(partial(create_directories, directory_count)).result()
        self._old_indexes = iter(random.sample(range(file_count), file_count))
        self._next_index = 0
        self._run_in_parts(partial(create_files, self._directory_fids, b"old"), range(file_count))

    def change_files(self, count, rename_share):
        """Move random old files to the next directory, and create new files."""
        old_indexes = list(itertools.islice(self._old_indexes, int(count * rename_share)))
        self._run_in_parts(partial(rename_files, self._directory_fids), old_indexes)
        new_indexes = range(self._next_index, self._next_index + count - len(old_indexes))
        self._run_in_parts(partial(create_files, self._directory_fids, b"new"), new_indexes)
        self._next_index = new_indexes.stop

    def _run_in_parts(self, function, indexes):
        size = len(indexes) // PROCESS_COUNT + 1
        parts = (indexes[start : start + size] for start in range(0, len(indexes), size))
        for future in [self._pool.submit(partial(function, part)) for part in parts]:
            future.result()


def create_backlog(testbed, tree, change_count, rename_share):
    """Make the changes while the link is down, and wait until the logs are at the cap."""

    def is_folded():
        cap, shards = (
            testbed.config.replication.backlog_cap_records,
            read_stats(testbed.config).shards,
        )
        return all(shard.current_index - shard.cleared_index <= cap for shard in shards)

    testbed.wait_for_point(time.time())
    testbed.set_link(is_up=False)
    tree.change_files(change_count, rename_share)
    wait_until(is_folded, TIMEOUT_SECONDS)


def measure_catch_up(testbed):
    with testbed.report_resources():
        start_time = time.time()
        testbed.set_link(is_up=True)
        return testbed.wait_for_point(start_time)


def measure_recovery(testbed, tree, rate, seconds, rename_share):
    """Return the point ages in the second half of a load that starts as the link returns."""

    def generate_load():
        start_time = time.monotonic()
        for step in range(1, round(seconds / 2 / LOAD_INTERVAL_SECONDS) + 1):
            tree.change_files(round(rate * LOAD_INTERVAL_SECONDS), rename_share)
            time.sleep(max(start_time + step * LOAD_INTERVAL_SECONDS - time.monotonic(), 0))
        return rate * seconds / 2 / (time.monotonic() - start_time)

    testbed.set_link(is_up=True)
    generate_load()
    with testbed.sample_point_ages() as ages:
        achieved_rate = generate_load()
    return {"changes_per_s": achieved_rate, **summarize_ages(ages)}


def run_benchmark(
    files: int = 3_000_000,
    directories: int = 3000,
    changes: Annotated[int, typer.Option(help="In each outage.")] = 100_000,
    rename_share: Annotated[float, typer.Option(help="The other changes create files.")] = 0.5,
    cap: int = 10_000,
    outages: int = 3,
    rate: Annotated[int, typer.Option(help="Changes per second after one more outage.")] = 5000,
    duration: Annotated[float, typer.Option(help="Of that load, in seconds.")] = 30,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    """Print the time from the end of each outage to a complete point."""
    options = ClusterOptions(shards=4, storage_nodes=4, senders=2, receivers=2, backlog_cap=cap)
    with (
        print_summary() as summary,
        create_testbed(directory, options) as testbed,
        ClientPool(testbed.config, PROCESS_COUNT) as pool,
    ):
        tree = Tree(pool, files, directories)
        testbed.start_replicator()
        summary["catch_up_s"] = []
        for _ in range(outages):
            create_backlog(testbed, tree, changes, rename_share)
            summary["catch_up_s"].append(measure_catch_up(testbed))
        create_backlog(testbed, tree, changes, rename_share)
        summary["under_load"] = measure_recovery(testbed, tree, rate, duration, rename_share)
        testbed.wait_for_point(time.time())
        testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
