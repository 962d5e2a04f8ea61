"""The small files with one link that a copy has listed, but not yet written.

Most files are of this kind, and a row for each would limit all hosts to the speed of SQLite.
"""

from typing import NamedTuple

import polars as pl

from fidsync.recovery.destination.directories import TargetDirectories
from fidsync.recovery.destination.files import write_links
from fidsync.recovery.destination.index import DestinationIndex, Origin, Problem
from fidsync.recovery.destination.result import TaskResult
from fidsync.recovery.destination.tasks import (
    ENTRY_COST,
    UpdateContext,
    compute_task_cost,
    open_destination,
)
from fidsync.recovery.hosts.messages import decode_frame, encode_frame
from fidsync.recovery.points.tree import Link


class BatchTask(NamedTuple):
    update: UpdateContext
    batch_id: int
    cost: int


def add_batches(index: DestinationIndex, files: pl.DataFrame, worker_count: int) -> None:
    files = files.sort("fid").with_columns(cost=pl.col("size") + ENTRY_COST)
    # A batch of any size waits for about six reads of the repository in sequence.
    task_cost = compute_task_cost(int(files["cost"].sum()), worker_count, tasks_per_worker=1)
    task_indexes, start = (files["cost"].cum_sum() - files["cost"]) // task_cost, 0
    for row_count in task_indexes.rle().struct["len"]:
        batch, start = files.slice(start, row_count), start + row_count
        row = batch["cost"].sum(), encode_frame(batch["fid", "parent_fid", "name"])
        index.connection.execute("INSERT INTO batches VALUES (NULL, ?, ?)", row)


def list_batch_tasks(update: UpdateContext, index: DestinationIndex) -> list[BatchTask]:
    rows = index.connection.execute("SELECT id, cost FROM batches")
    return [BatchTask(update, *row) for row in rows]


def write_batch(task: BatchTask) -> TaskResult:
    with open_destination(task.update, TargetDirectories) as (index, directories):
        rows = (
            read_batch(index, "batches", task.batch_id)
            .with_columns(origin=int(Origin.ABSENT))
            .rows()
        )
        result = write_links(task.update, index, directories, rows)
    if result.problems:  # The index cannot name these inodes.
        links = {row[0]: Link(*row[1:3]) for row in rows}
        result.problems = [
            Problem(kind, *Link(fid, name) if name else links[fid], reason)
            for kind, fid, name, reason in result.problems
        ]
    return result


def remove_batch(index: DestinationIndex, task: BatchTask) -> int:
    """Return the number of its files. A mirror's index keeps their entries."""
    rows = read_batch(index, "batches", task.batch_id)
    if task.update.records_signatures:
        index.insert_rows("INSERT OR FAIL INTO unchanged", rows.with_columns(is_directory=0).rows())
    else:
        statement = "INSERT INTO written_batches SELECT NULL, entries FROM batches WHERE id = ?"
        index.connection.execute(statement, [task.batch_id])
    index.connection.execute("DELETE FROM batches WHERE id = ?", [task.batch_id])
    return rows.height


def move_batches_to_pending(index: DestinationIndex) -> None:
    for (batch_id,) in index.connection.execute("SELECT id FROM batches").fetchall():
        rows = read_batch(index, "batches", batch_id)
        rows = rows.with_columns(is_directory=0, size=0, origin=int(Origin.ABSENT))
        index.insert_rows("INSERT OR FAIL INTO pending", rows.rows())
    index.connection.execute("DELETE FROM batches")


def read_batch(index: DestinationIndex, table: str, batch_id: int) -> pl.DataFrame:
    query = f"SELECT entries FROM {table} WHERE id = ?"
    return decode_frame(index.connection.execute(query, [batch_id]).fetchone()[0])
