"""Measures one pruning of partial points while many files are pending, through the library."""

import stat
import tempfile
import time

import numpy as np
import polars as pl
import typer
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import ENTRIES, INODES, PARENTS, PENDING
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from tests.repository.model import KEEP_NOTHING, Window, create_maintenance

FAN_OUT = 100


def publish_tables(repository, pending_fids, rows_by_table):
    window = Window(repository)
    for table, rows in rows_by_table.items():
        rows = table.conform_rows(rows.with_columns(point_id=window.point_id))
        run, data = encode_run(table, rows, generate_key(window.plan_id, "parquet"))
        repository.store.put(run.object_key, data)
        window.runs.append(run)
    window.publish(unread_fids=pending_fids)


def create_inodes(indexes, file_type=stat.S_IFREG):
    rows = pl.DataFrame({"fid": indexes.astype(np.uint64) + ROOT_FID})
    return rows.with_columns(mode=file_type | 0o755, size=100, data_version=1)


def main(files: int = 2_000_000, pending: int = 100_000, points: int = 200, lifetime: int = 10):
    """Each point writes random files, which become pending `lifetime` points later."""
    with tempfile.TemporaryDirectory() as directory:
        repository = Repository.open(directory, create=True)
        indexes, directory_count = np.arange(files), files // FAN_OUT + 1
        inodes = pl.concat(
            [
                create_inodes(indexes[:directory_count], stat.S_IFDIR),
                create_inodes(indexes[directory_count:]),
            ]
        )
        links = inodes[1:].select(
            "fid",
            parent_fid=(pl.col("fid") - ROOT_FID) // FAN_OUT + ROOT_FID,
            name=pl.col("fid").cast(pl.String).cast(pl.Binary),
        )
        publish_tables(repository, BitMap64(), {INODES: inodes, ENTRIES: links, PARENTS: links})
        chosen = np.random.default_rng().choice(indexes[directory_count:], pending, replace=False)
        groups, pending_fids = np.array_split(chosen, points), BitMap64()
        for index, group in enumerate(groups):
            written = np.concatenate([group, *groups[index + lifetime :][:1]])
            ranges = create_inodes(group).with_columns(
                offset=0, batch_id=index + 1, length=100, reason=pl.lit("deferred")
            )
            pending_fids |= BitMap64(ranges["fid"])
            publish_tables(
                repository, pending_fids, {INODES: create_inodes(written), PENDING: ranges}
            )
        maintenance = create_maintenance(repository)
        while maintenance.compact_once():
            maintenance.clean_chain()
        start_time = time.perf_counter()
        pruned = prune_points(Repository.open(directory), KEEP_NOTHING)
        seconds = time.perf_counter() - start_time
        print(f"{seconds:.2f} s; {points + 1 - len(pruned)} of {points + 1} points remain")


if __name__ == "__main__":
    typer.run(main)
