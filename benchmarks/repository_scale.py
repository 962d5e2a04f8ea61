"""Measures publication, compaction and lookup in a repository of synthetic rows.

Each file has one row in each table. The packs that the `chunks` rows name are not written.
"""

import contextlib
import itertools
import logging
import multiprocessing
import os
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated
from unittest import mock

import numpy as np
import polars as pl
import psutil
import typer
from pyroaring import BitMap64

from fidsync.config import RetentionConfig
from fidsync.repository.format.manifest import generate_key, get_manifest_key
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, TABLES
from fidsync.repository.maintenance import compaction
from fidsync.repository.maintenance.runner import run_maintenance
from fidsync.repository.maintenance.scrub import Scrub
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_store
from tests.repository.model import Window, create_maintenance, list_runs
from tests.support.waiting import wait_until

SHARD_COUNT = 8
FILES_PER_DIRECTORY = 1000
BUILD_FILES_PER_WINDOW = 2_000_000
STEADY_FILES_PER_WINDOW = 33_334  # 100,000 rows, about one second at 40,000 changes/s.
LOOKUP_COUNT = 200


def compute_fids(indexes):
    return ((indexes % SHARD_COUNT + 8 << 50) + indexes // SHARD_COUNT).astype(np.uint64)


def build_entries(indexes):
    # A thousand jobs fill their directories at the same time.
    directories = indexes // (1000 * FILES_PER_DIRECTORY) * 1000 + indexes % 1000
    rows = pl.DataFrame({"parent_fid": compute_fids(directories), "fid": compute_fids(indexes)})
    names = "output-" + pl.Series(indexes).hash().cast(str) + ".nc"
    return rows.with_columns(name=names.cast(bytes))


def write_runs(url, plan_id, point_id, indexes):
    generator, count = np.random.default_rng([point_id, indexes[0]]), len(indexes)
    sizes = generator.integers(1, 2048, count)
    times_ns = point_id * 10**9 + generator.integers(0, 10**9, count)
    frame_indexes, offsets = np.divmod(np.cumsum(sizes) - sizes, 1 << 17)
    rows = build_entries(indexes).with_columns(
        **dict.fromkeys(["atime_ns", "mtime_ns", "ctime_ns", "data_version"], times_ns),
        **dict.fromkeys(["uid", "gid", "link_count", "device"], 1),
        mode=0o100644,
        size=sizes,
        offset=0,
        length=sizes,
        hash=pl.Series(np.frombuffer(generator.bytes(16 * count), "V16").tolist()),
        pack_key=pl.lit(generate_key(plan_id, "pack")),
        pack_data_bytes=int(sizes.sum()),
        frame_offset=frame_indexes << 17,
        frame_length=1 << 17,
        offset_in_frame=offsets,
        point_id=point_id,
    )
    runs = []
    for table in (ENTRIES, INODES, CHUNKS):
        run, data = encode_run(table, rows, generate_key(plan_id, f"{table.name}.parquet"))
        open_store(url).put(run.object_key, data)
        runs.append(run)
    return runs


def run_receiver(url, node_index, node_count, errors, merged_rows):
    def count_rows(record):
        with merged_rows.get_lock():
            merged_rows[record.output_level] += record.input_row_count

    compaction.logger.setLevel(logging.INFO)
    compaction.logger.addFilter(count_rows)
    # The scrub would find the packs missing, close the open plan and make later points partial.
    mock.patch.object(Scrub, "check_packs").start()

    def report_error(error):
        if error:
            errors.put(error)

    run_maintenance(
        Repository.open(url),
        RetentionConfig(),
        node_index,
        node_count,
        threading.Event(),
        report_error,
        lambda: node_index == 0,
    )


def compute_digest(fids, point_ids):
    return np.array([len(fids), (fids * point_ids.astype(np.uint64)).sum()], np.uint64)


def scan_shard(url, table_name, shard_index):
    start, end = ((index + 8 << 50,) for index in (shard_index, shard_index + 1))
    with Repository.open(url).open_point() as view:
        pages = view.scan_table(TABLES[table_name], start, end)
        return sum(
            compute_digest(page["fid"].to_numpy(), page["point_id"].to_numpy()) for page in pages
        )


def format_milliseconds(seconds):
    median, p99 = np.percentile(seconds, [50, 99]) * 1000
    return f"p50 {median:.2f} ms, p99 {p99:.1f} ms"


@contextlib.contextmanager
def record_duration(durations):
    start_time = time.monotonic()
    yield
    durations.append(time.monotonic() - start_time)


class Benchmark:
    def __init__(self, repository, executor, receivers, merged_rows):
        self.merged_rows = merged_rows
        self.repository = repository
        self.url = repository.store.url
        self.executor = executor
        self.receivers = [psutil.Process(receiver.pid) for receiver in receivers]
        self.task_count = len(receivers)
        self.generator = np.random.default_rng()
        self.file_count = 0
        self.expected_point_ids = np.zeros(1 << 30, np.uint16)  # Only touched pages take memory.

    def measure_windows(self, label, windows, interval_seconds):
        """Publish the files of each window, then wait until compaction has nothing left to do."""
        start_totals = self.repository.read_manifest().totals
        start_time, start_cpu_seconds = time.monotonic(), self.read_cpu_seconds()
        commit_seconds, samples, row_count = [], [], 0
        for window_index, indexes in enumerate(windows):
            time.sleep(max(start_time + window_index * interval_seconds - time.monotonic(), 0))
            manifest = self.publish_window(indexes, commit_seconds)
            row_count += 3 * len(indexes)
            peak_bytes = max(receiver.memory_info().rss for receiver in self.receivers)
            run_count = len(manifest.inline_runs) + sum(
                page.live_flags.count("1") for page in manifest.run_pages
            )
            samples.append(
                (
                    len(self.repository.store.get(get_manifest_key(manifest.sequence))),
                    run_count,
                    peak_bytes,
                )
            )
        end_time = time.monotonic()
        idle_seconds = self.wait_for_compaction()
        totals = self.repository.read_manifest().totals
        published_bytes = totals.published_run_bytes - start_totals.published_run_bytes
        compacted_bytes = totals.compacted_run_bytes - start_totals.compacted_run_bytes
        manifest_bytes, run_count, peak_bytes = np.max(samples, axis=0)
        print(
            f"{label}: {row_count:,} rows at {row_count / (end_time - start_time):,.0f}/s; "
            f"commit {format_milliseconds(commit_seconds)}; "
            f"max manifest {manifest_bytes >> 10} KiB, runs {run_count}\n"
            f"  compaction: done {time.monotonic() - idle_seconds - end_time:.0f} s later; "
            f"write amplification {1 + compacted_bytes / published_bytes:.1f}; "
            f"{row_count / (self.read_cpu_seconds() - start_cpu_seconds):,.0f} published rows "
            f"per CPU-second; peak {peak_bytes >> 20} MiB per receiver"
        )
        print(
            "  merged per published row, by level:",
            *(f"{count / row_count:.1f}" for count in self.merged_rows[1:7]),
        )
        self.merged_rows[:] = [0] * len(self.merged_rows)

    def publish_window(self, indexes, commit_seconds):
        with record_duration(commit_seconds):
            window = Window(self.repository)
        futures = [
            self.executor.submit(write_runs, self.url, window.plan_id, window.point_id, part)
            for part in np.array_split(indexes[np.argsort(compute_fids(indexes))], self.task_count)
        ]
        window.runs = [run for future in futures for run in future.result()]
        self.expected_point_ids[indexes] = window.point_id
        self.file_count = max(self.file_count, int(indexes.max()) + 1)
        with record_duration(commit_seconds):
            return window.publish()

    def choose_steady_files(self):
        """Half are new. The age rank of the others is log-uniform, so recent files are hot."""
        ages = self.file_count ** self.generator.random(STEADY_FILES_PER_WINDOW)
        old_indexes = self.file_count - np.unique(ages.astype(np.int64))
        new_indexes = self.file_count + np.arange(STEADY_FILES_PER_WINDOW - len(old_indexes))
        return np.append(old_indexes, new_indexes)

    def wait_for_compaction(self):
        """Return for how many seconds the manifest has not changed."""
        chain = self.repository.chain

        def measure_idle_seconds():
            manifest = chain.read_newest()
            idle_seconds = (chain.read_clock() - manifest.clock_ns) / 1e9
            return not manifest.compactions and idle_seconds > 2 and idle_seconds

        return wait_until(measure_idle_seconds, 3600)

    def read_cpu_seconds(self):
        return sum(sum(receiver.cpu_times()[:2]) for receiver in self.receivers)

    def measure_lookups(self):
        indexes = self.generator.choice(self.file_count, LOOKUP_COUNT, replace=False)
        durations = defaultdict(list)
        for index, (parent_fid, fid, name) in zip(
            indexes, build_entries(indexes).rows(), strict=True
        ):
            with record_duration(durations["open"]):
                repository = Repository.open(self.url)
                view = repository.open_view(repository.read_manifest(), None)
            for label in ("first lookup", "cached lookup"):
                with record_duration(durations[label]):
                    assert view.lookup_entry(parent_fid, name) == fid
                    [point_id] = view.read_inodes(BitMap64([fid]))["point_id"]
                assert point_id == self.expected_point_ids[index]
        for _ in range(3):
            start_index = self.generator.integers(self.file_count)
            batches = {
                "one window's inodes": self.choose_steady_files(),
                "500 scattered": self.generator.choice(self.file_count, 500, replace=False),
                "100,000 consecutive": start_index + np.arange(100_000),
            }
            for label, indexes in batches.items():
                fids = BitMap64(compute_fids(indexes).tolist())
                with record_duration(durations[label]):
                    assert len(view.read_inodes(fids)) == (indexes < self.file_count).sum()
        print(
            *(f"  {name}: {format_milliseconds(values)}" for name, values in durations.items()),
            sep="\n",
        )

    def verify_tables(self):
        start_time = time.monotonic()
        fids = compute_fids(np.arange(self.file_count))
        expected = compute_digest(fids, self.expected_point_ids[: self.file_count])
        for table in (ENTRIES, INODES, CHUNKS):
            arguments = (
                itertools.repeat(self.url),
                itertools.repeat(table.name),
                range(SHARD_COUNT),
            )
            assert (sum(self.executor.map(scan_shard, *arguments)) == expected).all(), table.name
        print(f"verified {3 * self.file_count:,} rows in {time.monotonic() - start_time:.0f} s")

    def report_sizes(self):
        start_time, sizes = time.monotonic(), Counter()
        create_maintenance(self.repository).collect_garbage()
        seconds = time.monotonic() - start_time
        for run in list_runs(self.repository):
            sizes[run.table] += run.size
        bytes_per_file = {name: round(size / self.file_count, 1) for name, size in sizes.items()}
        print(f"  bytes per file: {bytes_per_file}; collection pass {seconds:.2f} s")


def run_benchmark(
    rows: Annotated[int, typer.Option(help="Rows before the steady phase.")] = 200_000_000,
    windows: Annotated[int, typer.Option(help="Steady windows of 100,000 rows.")] = 400,
    windows_per_second: float = 3,
    nodes: Annotated[int, typer.Option(help="Writing processes, and compacting ones.")] = 8,
    directory: Annotated[Path | None, typer.Option(help="Parent of the repository.")] = None,
):
    """Build the repository as an initial sync does, then publish steady windows into it."""
    sys.stdout.reconfigure(line_buffering=True)
    os.environ["POLARS_MAX_THREADS"] = "2"
    context = multiprocessing.get_context("spawn")
    errors, merged_rows = context.Queue(), context.Array("q", 10)
    with contextlib.ExitStack() as stack:
        url = stack.enter_context(tempfile.TemporaryDirectory(prefix="fidsync-", dir=directory))
        repository = Repository.open(url, create=True)
        executor = stack.enter_context(ProcessPoolExecutor(nodes, context))
        receivers = [
            context.Process(target=run_receiver, args=(url, index, nodes, errors, merged_rows))
            for index in range(nodes)
        ]
        for receiver in receivers:
            receiver.start()
            stack.callback(receiver.kill)
        benchmark = Benchmark(repository, executor, receivers, merged_rows)
        bounds = itertools.pairwise([*range(0, rows // 3, BUILD_FILES_PER_WINDOW), rows // 3])
        benchmark.measure_windows("build", itertools.starmap(np.arange, bounds), 0)
        benchmark.report_sizes()
        steady_windows = (benchmark.choose_steady_files() for _ in range(windows))
        benchmark.measure_windows("steady", steady_windows, 1 / windows_per_second)
        benchmark.measure_lookups()
        benchmark.verify_tables()
        assert errors.empty(), errors.get()


if __name__ == "__main__":
    typer.run(run_benchmark)
