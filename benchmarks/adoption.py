"""Measures the first complete point after `failback --no-copy`, beside the initial sync."""

import argparse
import functools
import multiprocessing
import random
import shutil
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.testbed import TIMEOUT_SECONDS, create_testbed, print_summary
from fidsync.cluster.topology import ClusterOptions
from fidsync.control.client import request_sync
from fidsync.sim.client import SimulatorClient
from fidsync.sim.stats import read_stats

FILES_PER_DIRECTORY = 100
PROCESS_COUNT = 8


def fill_directories(config, directory_count, file_bytes, process_index):
    with SimulatorClient(config) as client:
        client.mkdir(f"/project{process_index}")
        for index in range(process_index, directory_count, PROCESS_COUNT):
            fid, generator = client.mkdir(get_directory(index)), random.Random(index)
            outcomes = client.run_tasks(
                client.fids.create_file(fid, b"out%d.nc" % number, generator.randbytes(file_bytes))
                for number in range(FILES_PER_DIRECTORY)
            )
            assert not any(isinstance(outcome, OSError) for outcome in outcomes)


def get_directory(index):
    return f"/project{index % PROCESS_COUNT}/run{index}"


def fill_source(testbed, arguments):
    directory_count = arguments.files // FILES_PER_DIRECTORY
    fill = functools.partial(
        fill_directories, testbed.config, directory_count, arguments.file_bytes
    )
    with ProcessPoolExecutor(PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
        list(executor.map(fill, range(PROCESS_COUNT)))


def modify_files(testbed):
    """Overwrite 7 bytes in each of 8 files."""
    with SimulatorClient(testbed.config) as client:
        for index in range(PROCESS_COUNT):
            client.write_file(
                f"{get_directory(index)}/out{index}.nc", random.randbytes(7), offset=0
            )


def measure_sync(testbed):
    """Let the paused replicator reach a complete point."""

    def read_counters():
        stats, link = read_stats(testbed.config), testbed.get_link_counters()
        return {
            "seconds": time.monotonic(),
            "inodes_read": stats.inodes_read,
            "read_MB": stats.bytes_read / 1e6,
            "sent_MB": link.bytes_to_backup / 1e6,
            "returned_MB": link.bytes_to_primary / 1e6,
            "stored_MB": testbed.measure_space()["repository_GB"] * 1000,
        }

    start = read_counters()
    testbed.run("resume")
    request_sync(testbed.config, TIMEOUT_SECONDS)
    result = {name: round(value - start[name], 2) for name, value in read_counters().items()}
    print(result, flush=True)
    testbed.verify_backup()
    return result


def measure_failback(testbed):
    testbed.run("pause")
    testbed.run("promote", "--yes")
    modify_files(testbed)
    testbed.run("failback", "--no-copy")
    return measure_sync(testbed)


def roll_back_server(testbed, name):
    directory = testbed.get_node(name).data_directory
    testbed.kill_node(name)
    shutil.copytree(directory, directory.with_suffix(".older"))
    testbed.start_nodes(name)
    modify_files(testbed)
    request_sync(testbed.config, TIMEOUT_SECONDS)
    testbed.run("pause")
    testbed.kill_node(name)
    shutil.rmtree(directory)
    directory.with_suffix(".older").rename(directory)
    testbed.start_nodes(name)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path)
    parser.add_argument("--files", type=int, default=100_000, help="at least 800")
    parser.add_argument("--file-bytes", type=int, default=4096)
    arguments = parser.parse_args()
    nodes = {"shards": 8, "storage_nodes": 8, "senders": 4, "receivers": 4}
    with (
        print_summary() as summary,
        create_testbed(arguments.directory, ClusterOptions(**nodes)) as old,
    ):
        fill_source(old, arguments)
        old.run("pause")
        old.start_replicator()
        summary["initial_sync"] = measure_sync(old)
        summary["former_primary"] = measure_failback(old)
        for name in ("oss1", "mds1"):
            roll_back_server(old, name)
            summary[f"{name}_rolled_back"] = measure_failback(old)
        point_id = old.read_newest_point().point_id
        old.stop()
        options = ClusterOptions(**nodes, repository=old.config.repository)
        with create_testbed(arguments.directory, options) as new:
            fill_source(new, arguments)
            new.run("pause")
            new.start_replicator()
            summary["new_source"] = measure_failback(new)
            start_time = time.monotonic()
            new.run("diff", point_id)
            summary["diff_seconds"] = time.monotonic() - start_time


if __name__ == "__main__":
    main()
