"""Measures the detector of mass changes on synthetic windows of the small-file load.

Jobs create files, and rewrite or delete files of any age with equal probability.
"""

import functools
import resource
import stat
import time
from collections import Counter
from unittest import mock

import numpy as np
import polars as pl
import typer

from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.format.manifest import WindowStats, generate_key
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import ENTRIES, INODES, PARENTS
from fidsync.repository.mass_changes import detector
from fidsync.repository.mass_changes.counters import ChangeCounters, read_counters, write_counters
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from tests.repository.model import Window, create_maintenance

SHARD_COUNT = 64
FILES_PER_DIRECTORY = 1000
ROWS_PER_RUN = 25_000
NOW_NS = 10**18
OLD_NS = NOW_NS - 30 * 86400 * 10**9

app = typer.Typer()


def compute_fids(indexes):
    return ((indexes % SHARD_COUNT + 8 << 50) + indexes // SHARD_COUNT).astype(np.uint64)


def create_links(fids, parent_fids):
    rows = pl.DataFrame({"fid": fids, "parent_fid": np.asarray(parent_fids, np.uint64)})
    return rows.with_columns(name=pl.col("fid").cast(pl.String).cast(pl.Binary))


def publish_window(repository, generator, patterns, created, written, deleted, mtimes_ns):
    window = Window(repository, time_ns=NOW_NS)
    indexes = np.concatenate([created, written, deleted])
    is_deleted = np.arange(len(indexes)) >= len(created) + len(written)
    times_ns = mtimes_ns + generator.integers(10**9, size=len(indexes))
    files = create_links(compute_fids(indexes), ROOT_FID + 1 + indexes // FILES_PER_DIRECTORY)
    files = files.with_columns(
        **dict.fromkeys(["mtime_ns", "ctime_ns", "data_version"], times_ns),
        mode=stat.S_IFREG,
        size=generator.integers(1, 2048, len(indexes)),
        uid=1,
        deleted=is_deleted,
    )
    numbers = created[created % FILES_PER_DIRECTORY == 0] // FILES_PER_DIRECTORY
    directories = create_links((ROOT_FID + 1 + numbers).astype(np.uint64), numbers * 0 + ROOT_FID)
    directories = directories.with_columns(mode=stat.S_IFDIR, deleted=False)
    links = pl.concat([files[: len(created)], files.filter("deleted"), directories], how="diagonal")
    inodes = pl.concat([files, directories], how="diagonal")
    for table, rows in {INODES: inodes, ENTRIES: links, PARENTS: links}.items():
        rows = table.conform_rows(rows.with_columns(point_id=window.point_id))
        for part in rows.sort(table.key_columns).iter_slices(ROWS_PER_RUN):
            run, data = encode_run(table, part, generate_key(window.plan_id, "parquet"))
            repository.store.put(run.object_key, data)
            window.runs.append(run)
    stats = WindowStats(
        inode_count=len(inodes),
        inserted_entry_count=len(created) + len(directories),
        deleted_entry_count=len(deleted),
    )
    window.publish(stats=stats, exclude_patterns=patterns)


@app.command("build")
def build_repository(
    directory: str,
    files: int = 2_000_000,
    windows: int = 12,
    changes: int = 400_000,
    old_fraction: float = 0,
    exclude: str = "",
):
    """OLD_FRACTION of the initial files, chosen at random, have an old modification time."""
    repository, generator = Repository.open(directory, create=True), np.random.default_rng(0)
    maintenance = create_maintenance(repository)
    live, file_count = np.arange(files), files
    publish = functools.partial(publish_window, repository, generator, exclude.split())
    mtimes_ns = np.where(generator.random(files) < old_fraction, OLD_NS, NOW_NS)
    publish(live, live[:0], live[:0], mtimes_ns)
    for _ in range(windows):
        while maintenance.compact_once():
            pass
        created = file_count + np.arange(changes * 3 // 10)
        chosen = generator.choice(len(live), changes - len(created), replace=False)
        deleted, written = np.split(chosen, [changes * 22 // 100])
        publish(created, live[written], live[deleted], NOW_NS)
        live, file_count = np.append(np.delete(live, deleted), created), file_count + len(created)
    maintenance.clean_chain()
    maintenance.collect_garbage()


@app.command("detect")
def measure_detection(directory: str, lag: int = 1):
    """Examine the last LAG windows, with cold caches. The digest is that of the counters."""
    repository, totals = Repository.open(directory), Counter()
    store, read_inodes = repository.store, View.read_inodes
    examine_subtree = detector._examine_subtree

    def count_lookups(view, fids):
        totals["lookups"] += len(fids)
        return read_inodes(view, fids)

    def time_comparison(*arguments):
        start_time = time.process_time()
        counter = examine_subtree(*arguments)
        totals["seconds"] += time.process_time() - start_time
        return counter

    write_counters(store, ChangeCounters(repository.read_manifest().last_point_id - lag))
    start_time = time.process_time()
    with (
        mock.patch.object(View, "read_inodes", count_lookups),
        mock.patch.object(detector, "_examine_subtree", time_comparison),
    ):
        detector.detect_mass_changes(repository)
    seconds, counters = time.process_time() - start_time, read_counters(store)
    assert counters.point_id == repository.read_manifest().last_point_id
    digest = counters.rows.select("directory_fid", "change_count", "due_count").hash_rows().sum()
    print(
        f"CPU: counting {seconds - totals['seconds']:.2f} s, comparing {totals['seconds']:.2f} s; "
        f"{totals['lookups']:,} inode lookups; peak "
        f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB; digest {digest:x}"
    )


if __name__ == "__main__":
    app()
