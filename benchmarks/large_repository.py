"""Measures the steps whose cost follows the size of a repository, on S3 with added latency.

Only a small tree has objects, with rows in every tier that a lookup passes. Descriptors in other
FID ranges stand for the remaining files. Each point has a FID set of open files.
"""

import contextlib
import itertools
import os
import secrets
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import polars as pl
import typer
from msgspec.structs import replace
from pyroaring import BitMap64

from benchmarks import lookups
from fidsync.changelog.fid import ROOT_FID
from fidsync.monitoring.backup import BackupObserver, GetBackupStatus
from fidsync.protocol import receiver as messages
from fidsync.protocol.results import BaseReads
from fidsync.receiver import commits
from fidsync.repository.commits.batching import BatchingChain
from fidsync.repository.format.manifest import WindowStats, generate_key, get_plan_prefix
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.position import ResumePosition
from fidsync.repository.format.runs import RunWriter, encode_run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, PARENTS
from fidsync.repository.maintenance.collector import Collector
from fidsync.repository.maintenance.ledger import SEGMENT_ROWS, Ledger
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_store
from fidsync.repository.store.redundancy import put_redundant
from tests.repository.model import Window
from tests.repository.s3_server import run_s3_server
from tests.support.s3_proxy import S3Proxy

URL = "s3://backup/large"
FANOUT = 25  # Node `i` of the tree has the children from `FANOUT * i + 1` on.
TREE_FILE_COUNT = 200_000
RUNS_PER_BILLION_FILES = 7867
POINT_COUNT = 3700
# The level of each tier, oldest first, and the one in so many files that it has.
TIERS = [(6, 1), *((level, 8) for level in (5, 4, 3, 2)), *[(1, 10)] * 4, *[(0, 40)] * 4]
WINDOW_RUN_COUNT = 250
PACKS_PER_RUN = 3
CHANGED_SEGMENT_COUNT = 100

app = typer.Typer()


class Site(contextlib.ExitStack):
    """`repository` is not delayed. Stores and processes that are opened later are."""

    def __init__(self, parent_directory, delay_seconds):
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir=parent_directory)))
        os.environ.update(environment := self.enter_context(run_s3_server(self.directory / "s3")))
        self.repository = Repository.open(URL, create=True)
        self.proxy = self.enter_context(S3Proxy(environment, delay_seconds, process_count=2))
        os.environ.update(self.proxy.environment)

    @contextlib.contextmanager
    def measure_step(self, label):
        start_times = time.perf_counter(), time.process_time()
        with self.proxy.count_requests() as counts:
            yield
        seconds = np.subtract([time.perf_counter(), time.process_time()], start_times)
        print("{}: {:.2f} s, CPU {:.2f} s, {} requests".format(label, *seconds, counts.total()))

    def add_runs(self, runs):
        catalog = self.repository.catalog
        self.repository.chain.commit(lambda base: catalog.add_runs(base, runs, 1))

    def put_objects(self, keys):
        store = self.repository.store
        store.call_concurrently(*(lambda key=key: store.put(key, b"data") for key in keys))


def compute_fids(indexes):
    return np.where(indexes == 0, np.uint64(ROOT_FID), lookups.compute_fids(indexes))


def get_path(index):
    return f"{get_path((index - 1) // FANOUT)}/{index}" if index else ""


def generate_tree_rows(table, indexes, point_id):
    is_directory = pl.Series(indexes * FANOUT + 1 < TREE_FILE_COUNT)
    rows = lookups.generate_rows(indexes, point_id).with_columns(
        fid=compute_fids(indexes),
        parent_fid=compute_fids(np.maximum(indexes - 1, 0) // FANOUT),
        name=pl.Series(indexes).cast(str).cast(bytes),
        mode=pl.when(is_directory).then(0o40755).otherwise(0o100644),
        resets_file=True,
        deleted=False,
    )
    is_included = {INODES: pl.lit(True), CHUNKS: ~is_directory}.get(table, pl.Series(indexes > 0))
    return table.conform_rows(rows.filter(is_included)).sort(table.key_columns)


def write_tree(store):
    """Yield the runs. Each newer tier has a random share of the files."""
    generator = np.random.default_rng(1)
    for table, (point_id, (level, stride)) in itertools.product(
        (INODES, CHUNKS, PARENTS, ENTRIES), enumerate(TIERS, 1)
    ):
        indexes = np.arange(TREE_FILE_COUNT)
        if stride > 1:
            indexes = np.sort(generator.choice(indexes, len(indexes) // stride, replace=False))
        writer = RunWriter(table, adds_lookup_blocks=level > 0)
        writer.write_rows(generate_tree_rows(table, indexes, point_id))
        run, data = writer.finish_run(generate_key(1, f"{table.name}.parquet"))
        put_redundant(store, run.object_key, data)
        yield replace(run, epoch=1, level=level)


def create_descriptors(file_count):
    """Return runs without objects, above the FIDs of the tree."""
    writer = RunWriter(CHUNKS)
    writer.write_rows(CHUNKS.conform_rows(lookups.generate_rows(np.arange(20_000), 1)))
    run = replace(writer.finish_run("")[0], fid_set=None, epoch=1, level=6, row_count=1 << 20)
    indexes = np.arange(1, file_count * RUNS_PER_BILLION_FILES // 10**9 + 2) * 4 * TREE_FILE_COUNT
    return [
        replace(
            run,
            object_key=generate_key(1, "merged.chunks.parquet"),
            checksum=secrets.token_hex(16),
            first_row_key=(start, 0),
            last_row_key=(end - 1, 0),
        )
        for start, end in itertools.pairwise(lookups.compute_fids(indexes).tolist())
    ]


def generate_open_fids(seed):
    return BitMap64(lookups.compute_fids(lookups.choose_files(10**6, 2000, seed)).tolist())


def add_points(repository):
    def update(base):
        for point_id in range(base.last_point_id + 1, POINT_COUNT):
            point = replace(base.last_point, point_id=point_id)
            point = replace(point, open_fids=generate_open_fids(point_id))
            base = repository.catalog.add_point(base, point, 1)
        return replace(base, last_point_id=POINT_COUNT - 1)

    Window(repository).publish(next_audited_fid=None)
    repository.chain.commit(update)


def build_tree(site, file_count):
    """Return the path of a file that has data."""
    add_points(site.repository)
    site.add_runs([*create_descriptors(file_count), *write_tree(site.repository.store)])
    window, index = Window(site.repository), TREE_FILE_COUNT // 2
    window.set_chunk(fid := int(compute_fids(np.array([index]))[0]), 0, b"data", True)
    attributes = generate_tree_rows(INODES, np.array([index]), window.point_id).row(0, named=True)
    window.add_row(INODES, (fid,), **attributes | {"size": 4})
    window.publish(next_audited_fid=None)
    return get_path(index)


def read_through_mount(command, mountpoint, path):
    mountpoint.mkdir(exist_ok=True)
    process = subprocess.Popen([*command, mountpoint], stdout=subprocess.PIPE)
    try:
        process.stdout.readline()
        assert Path(f"{mountpoint}{path}").read_bytes() == b"data"
    finally:
        process.terminate()
    return process


@app.command("commands")
def measure_commands(
    files: int = 2 * 10**9, delay: float = 0.1, repeats: int = 3, directory: Path | None = None
):
    """Time new processes. `status` is the part of it that a new leader reads from the store."""
    with Site(directory, delay) as site:
        path, command = build_tree(site, files), [Path(sys.executable).with_name("fidsync")]
        cases = {"points": [], "ls": [os.path.dirname(path)], "history": [path]}
        for _ in range(repeats):
            with site.measure_step("open a view"):
                repository = Repository(open_store(URL))
                repository.open_view(repository.read_manifest(), None)
            with site.measure_step("status"):
                observer = BackupObserver(Repository(open_store(URL)), lambda: False)
                assert observer.handlers[GetBackupStatus](GetBackupStatus(100, True)).recent_points
            for name, arguments in cases.items():
                with site.measure_step(name):
                    assert subprocess.check_output(
                        [*command, name, "--repository", URL, *arguments]
                    )
            with site.measure_step("first read from a mount"):
                mount_command = [*command, "mount", "--repository", URL]
                process = read_through_mount(mount_command, site.directory / "mount", path)
            process.communicate()


def write_outputs(site, window):
    """Return the runs of a large window, each with its own packs."""
    runs, pack_keys = [], []
    for index in range(WINDOW_RUN_COUNT):
        keys = [generate_key(window.plan_id, "pack") for _ in range(PACKS_PER_RUN)]
        rows = lookups.generate_rows(np.arange(len(keys)) + index * len(keys), window.point_id)
        rows = rows.with_columns(pack_key=pl.Series(keys))
        run, data = encode_run(CHUNKS, rows, generate_key(window.plan_id, "chunks.parquet"))
        site.repository.store.put(run.object_key, data)
        runs.append(run)
        pack_keys += keys
    site.put_objects(pack_keys)
    return runs


@app.command("publish")
def measure_publication(
    files: int = 2 * 10**9,
    read_runs: int = 3000,
    delay: float = 0.1,
    repeats: int = 3,
    directory: Path | None = None,
):
    """Time the leader's commit of a window whose lookups have read `read_runs` runs."""
    with Site(directory, delay) as site:
        site.add_runs(runs := create_descriptors(files))
        site.put_objects(run.object_key for run in runs[:read_runs])
        leader = Repository(open_store(URL), BatchingChain)
        for index in range(repeats + 1):
            window = Window(site.repository)
            base = leader.read_base(window.plan_id, leader.read_manifest().clock_ns)
            position = ResumePosition(
                point_id=window.point_id,
                cut=window.plan.cut,
                recheck_fids=generate_open_fids(index),
                walk=None,
                directory_aliases={},
            )
            outputs = position, write_outputs(site, window), WindowStats(), PendingChanges()
            reads = BaseReads(base.manifest.clock_ns, BitMap64(range(read_runs)))
            with site.measure_step("publish" if index else "publish, with new connections"):
                commits.publish_window(
                    leader, messages.Publish(window.plan_id, *outputs, reads=reads)
                )


def create_segment_rows(index):
    tokens = np.sort(np.random.default_rng(index).integers(1 << 60, 1 << 63, SEGMENT_ROWS // 2))
    keys = [f"{get_plan_prefix(10**6 + index)}{token:016x}.pack" for token in tokens.tolist()]
    values = {"pack_data_bytes": 12 << 20, "live_bytes": 12 << 20, "run_count": 1}
    return pl.DataFrame({"pack_key": keys}).with_columns(
        pl.lit(value, pl.Int64).alias(name) for name, value in values.items()
    )


@app.command("collect")
def measure_collection(delay: float = 0.1, repeats: int = 3, directory: Path | None = None):
    """Time the count of a large window's runs, and a change in many segments of the ledger."""
    with Site(directory, delay) as site:
        repository = Repository.open(URL)
        collector = Collector(repository)
        for _ in range(repeats):
            window = Window(site.repository)
            window.runs = write_outputs(site, window)
            window.publish()
            with site.measure_step(f"pass after a window of {WINDOW_RUN_COUNT} runs"):
                collector.delete_unreferenced_data(threading.Event())
        with site.measure_step("complete listing"):
            collector.delete_unreferenced_data(threading.Event(), lists_all=True)
        ledger = Ledger(site.repository.store)
        frames = list(map(create_segment_rows, range(CHANGED_SEGMENT_COUNT)))
        ledger.add_counts(pl.concat(frames))
        ledger.save_state()
        for _ in range(repeats):
            ledger = Ledger(repository.store)
            with site.measure_step(f"change one pack in each of {len(frames)} segments"):
                ledger.add_counts(pl.concat(rows[100:101] for rows in frames))
                ledger.save_state()


if __name__ == "__main__":
    app()
