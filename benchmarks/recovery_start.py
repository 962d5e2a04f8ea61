"""Measures the time until a restore or a mirror has written its first file.

The repository has synthetic rows of empty files, in directories of 1,000 below 100 projects.
"""

import functools
import multiprocessing
import os
import stat
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl
import typer

from benchmarks.recovery_hosts import remove_tree, time_hosts
from benchmarks.repository_scale import compute_fids
from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import ENTRIES, INODES, PARENTS
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_store
from fidsync.repository.store.redundancy import put_redundant
from tests.repository.model import Window
from tests.support.cli import start_fidsync
from tests.support.waiting import wait_until

PROJECT_COUNT = 100
INODES_PER_RUN = 1_000_000
DIRECTORIES_PER_RUN = 1000  # Their jobs create files at the same time.


def write_runs(url, plan_id, run_index):
    offsets = np.arange(INODES_PER_RUN)
    indexes = run_index * INODES_PER_RUN + offsets
    is_directory = offsets < DIRECTORIES_PER_RUN
    parent_indexes = indexes[0] + offsets % DIRECTORIES_PER_RUN
    parent_indexes[is_directory] = offsets[is_directory] % PROJECT_COUNT
    parent_indexes[indexes < PROJECT_COUNT] = 0
    fids, parent_fids = (np.where(i, compute_fids(i), ROOT_FID) for i in (indexes, parent_indexes))
    rows = pl.DataFrame({"fid": fids, "parent_fid": parent_fids}).with_columns(
        **dict.fromkeys(["uid", "gid", "size", "device", "atime_ns", "mtime_ns", "ctime_ns"], 0),
        **dict.fromkeys(["link_count", "data_version", "point_id"], 1),
        name=pl.col("fid").hash().cast(str).cast(bytes),
        mode=np.where(is_directory, stat.S_IFDIR, stat.S_IFREG) | 0o755,
    )
    runs = []
    for table in (INODES, ENTRIES, PARENTS):
        table_rows = rows if table is INODES else rows.remove(fid=ROOT_FID)
        run, data = encode_run(table, table_rows, generate_key(plan_id, "parquet"))
        put_redundant(open_store(url), run.object_key, data)
        runs.append(run)
    return runs


def has_file(path):
    return any(names for _, _, names in os.walk(path))


def run_benchmark(directory: Path, million_files: int = 1, repeats: int = 3, verify: bool = False):
    """With --verify, also time that command on one host of two cores and on four."""
    url, output = str(directory / f"repository-{million_files}"), directory / "output"
    window = Window(Repository.open(url, create=True))
    with ProcessPoolExecutor(8, multiprocessing.get_context("spawn")) as executor:
        results = executor.map(
            functools.partial(write_runs, url, window.plan_id), range(million_files)
        )
        window.runs = [run for runs in results for run in runs]
    window.publish()
    for command in ["restore", "mirror"] * repeats:
        start_time = time.monotonic()
        with start_fidsync(command, "--repository", url, output):
            wait_until(lambda: any(map(has_file, output.glob("[!.]*"))), 600, interval_seconds=0.1)
            print(f"{command}: first file after {time.monotonic() - start_time:.1f} s", flush=True)
        time.sleep(1)  # For its workers to end.
        remove_tree(output)
    for host_count in [1, 4] * repeats * verify:
        time_hosts("verify", host_count, 2, "verify", "--repository", url)


if __name__ == "__main__":
    typer.run(run_benchmark)
