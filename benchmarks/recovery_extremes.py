"""Replicates and restores extreme trees and files, and reports time, memory and link bytes."""

import os
import random
import stat
import time
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.recovery import measure_fidsync
from benchmarks.testbed import create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.sim.client import SimulatorClient
from fidsync.sim.stats import read_stats

BATCH_TASK_COUNT = 4096
DEPTH = 500
DIRECTORY_NAME = "d" * 50
LINK_COUNT = 65_000


def run_in_batches(client, create_task, count):
    for start in range(0, count, BATCH_TASK_COUNT):
        indexes = range(start, min(start + BATCH_TASK_COUNT, count))
        client.run_tasks([create_task(b"%08d" % index) for index in indexes])


def generate_chunk(index):
    return random.Random(index).randbytes(BLOCK_BYTES)


def measure_window(testbed, label, apply_changes):
    """Replicate the changes of `apply_changes` as one window."""
    testbed.run("pause")
    start_link_bytes = testbed.get_link_counters().bytes_to_backup
    start_read_bytes = read_stats(testbed.config).bytes_read
    apply_changes()
    with testbed.report_resources():
        start_time = time.time()
        testbed.run("resume")
        seconds = testbed.wait_for_point(start_time)
        link_bytes = testbed.get_link_counters().bytes_to_backup - start_link_bytes
        read_bytes = read_stats(testbed.config).bytes_read - start_read_bytes
        print(
            f"{label}: {seconds:.1f} s, sent {link_bytes / 1e6:.2f} MB, "
            f"read {read_bytes / 1e6:.2f} MB",
            flush=True,
        )


def create_deep_tree_and_links(client):
    fid = client.mkdir("deep")
    for _ in range(DEPTH):
        fid = client.run_task(client.fids.mkdir(fid, DIRECTORY_NAME.encode()))
    fid = client.run_task(client.fids.create_file(fid, b"file", b"deep"))
    run_in_batches(client, partial(client.fids.link, fid, client.mkdir("links")), LINK_COUNT - 1)


def create_large_file(client, chunk_count):
    for index in range(chunk_count):
        client.write_file("large", generate_chunk(index), index * BLOCK_BYTES)


def create_wide_directory(client, entry_count):
    run_in_batches(
        client,
        partial(client.fids.mknod, client.mkdir("wide"), mode=stat.S_IFREG | 0o644),
        entry_count,
    )


def check_restored_tree(root, entry_count, chunk_count):
    assert sum(1 for _ in os.scandir(root / "renamed")) == entry_count
    descriptor = os.open(root / "deep", os.O_RDONLY)
    for name in [DIRECTORY_NAME] * DEPTH + ["file"]:
        parent, descriptor = descriptor, os.open(name, os.O_RDONLY, dir_fd=descriptor)
        os.close(parent)
    with open(descriptor, "rb") as file:
        assert (file.read(), os.fstat(descriptor).st_nlink) == (b"deep", LINK_COUNT)
    with (root / "large").open("rb") as file:
        assert file.read(BLOCK_BYTES) == bytes(4096) + generate_chunk(0)[4096:]
        assert all(file.read(BLOCK_BYTES) == generate_chunk(i) for i in range(1, chunk_count))


def run_benchmark(
    entries: Annotated[int, typer.Option(help="In one directory.")] = 8_000_000,
    file_mib: Annotated[int, typer.Option(min=1)] = 10 << 10,
    directory: Annotated[Path | None, typer.Option(help="For the cluster and the copy.")] = None,
):
    with (
        create_testbed(directory, ClusterOptions()) as testbed,
        SimulatorClient(testbed.config) as client,
    ):
        testbed.start_replicator()
        testbed.run("sync")
        windows = {
            "depth 500 and 65,000 links": partial(create_deep_tree_and_links, client),
            f"file of {file_mib:,} MiB": partial(create_large_file, client, file_mib),
            "4 KiB overwrite": partial(client.write_file, "large", bytes(4096), 0),
            f"directory of {entries:,}": partial(create_wide_directory, client, entries),
            "its rename": partial(client.rename, "wide", "renamed"),
        }
        for label, apply_changes in windows.items():
            measure_window(testbed, label, apply_changes)
        measure_fidsync(testbed, "verify --against-source", "verify", "--against-source")
        measure_fidsync(testbed, "restore", "restore", testbed.directory / "restored")
        check_restored_tree(testbed.directory / "restored", entries, file_mib)
        unlink = partial(client.fids.unlink, client.resolve_path("renamed"))
        count = min(entries, 1_000_000)
        measure_window(
            testbed, f"removal of {count:,}", partial(run_in_batches, client, unlink, count)
        )
        testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
