"""Reading stored objects back and checking their checksums.

Chunks are read in key order. Unlike the names of runs and packs, a key survives compaction, so
it can be the checkpoint of a scrub that takes weeks.
"""

import itertools
import time
from collections.abc import Iterable, Iterator
from functools import partial
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import MAX_FID
from fidsync.errors import FidsyncError
from fidsync.recovery.points.handle import (
    ViewHandle,
    create_handle,
    open_cached_repository,
)
from fidsync.recovery.points.partitions import split_table
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.verification.checkpoint import Checkpoint, CheckpointWriter
from fidsync.recovery.verification.tasks import run_divisible_tasks
from fidsync.recovery.verification.views import open_task_view
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.packs import read_intact_chunks
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.maintenance.copies import read_copies
from fidsync.repository.query.damaged_chunks import BATCH_BYTES, split_by_length
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import COPY_PREFIX, LOSS_ERRORS

_TASK_ROW_COUNT = 100_000
_MAX_POINT_ID = (1 << 63) - 1
_VERSION_COLUMNS = [*CHUNKS.key_columns, "point_id"]


class ChunkSummary(NamedTuple):
    chunk_count: int
    data_bytes: int
    damaged_fids: dict[str, BitMap64]  # By pack key.

    def add_to_checkpoint(self, checkpoint: Checkpoint) -> None:
        checkpoint.chunk_count += self.chunk_count
        checkpoint.data_bytes += self.data_bytes
        for pack_key, fids in self.damaged_fids.items():
            checkpoint.damaged_fids.setdefault(pack_key, BitMap64()).update(fids)


class _ObjectTask(NamedTuple):
    url: str
    checksums: dict[str, str]  # By key.


_Version = tuple[int, int, int]  # FID, offset and point ID.


class _ChunkTask(NamedTuple):
    view: ViewHandle
    epoch: int | None  # Selects all versions of that epoch, instead of the rows of `view`.
    checked_point_id: int  # Rows up to this point are omitted.
    start: _Version
    end: _Version
    batch_bytes: int
    # A part, whose `data_bytes` are known, is never divided. With a rate limit, any other task is.
    has_rate_limit: bool
    data_bytes: int | None = None


class _ChunkResult(NamedTuple):
    parts: list[_ChunkTask]
    chunks: ChunkSummary


class Scrubber:
    def __init__(
        self,
        repository: Repository,
        writer: CheckpointWriter,
        bytes_per_second: float | None,
        report_progress: ReportProgress,
    ) -> None:
        self.checkpoint = writer.checkpoint
        self._repository = repository
        self.writer = writer
        self._bytes_per_second = bytes_per_second
        self.batch_bytes = min(BATCH_BYTES, int(bytes_per_second or BATCH_BYTES))
        self._report_progress = report_progress
        self._next_read_time = time.monotonic()

    def check_objects(
        self, checksums: dict[str, str], runs: list[Run], pool: WorkerPool
    ) -> dict[str, str]:
        """Check both copies of these objects. Return the error of each damaged copy, by its key.

        With `runs`, the check continues from `checkpoint` and updates it.
        """
        checkpoint, sizes = self.checkpoint, {run.object_key: run.size for run in runs}
        last_key = checkpoint.last_object_key if runs else ""

        def list_batches() -> Iterator[dict[str, str]]:
            batch: dict[str, str] = {}
            batch_bytes = 0
            for index, (key, checksum) in enumerate(sorted(checksums.items())):
                if key <= last_key and key not in checkpoint.damaged_object_keys:
                    continue
                self._report_progress("Checking metadata", index, len(checksums))
                self.limit_rate(2 * sizes.get(key, 0))
                batch[key] = checksum
                if (batch_bytes := batch_bytes + sizes.get(key, 0)) >= self.batch_bytes:
                    yield batch
                    batch, batch_bytes = {}, 0
            yield batch

        tasks = (_ObjectTask(self._repository.store.url, batch) for batch in list_batches())
        all_errors: dict[str, str] = {}
        for (_, batch), errors in pool.run_tasks(check_object_batch, tasks):
            all_errors |= errors
            if runs:
                checkpoint.damaged_object_keys |= {key.removeprefix(COPY_PREFIX) for key in errors}
                checkpoint.last_object_key = max([checkpoint.last_object_key, *batch])
                self.writer.save_periodically()
        return all_errors

    def check_chunks(
        self, view: View, pool: WorkerPool, checked_point_id: int, *, has_all_versions: bool
    ) -> None:
        """Check the chunks of `view`, or all that its manifest has, and update `checkpoint`.

        Those that were written up to `checked_point_id` are skipped.
        """
        checkpoint, repository = self.checkpoint, self._repository
        runs = view.list_runs(CHUNKS)
        if has_all_versions:
            runs = [
                r for r in repository.catalog.list_runs(view.manifest) if r.table == CHUNKS.name
            ]
        total_count = sum(run.row_count for run in runs)
        for epoch in sorted({run.epoch for run in runs if run.epoch >= checkpoint.next_key[0]}):
            template = _ChunkTask(
                create_handle(repository, view),
                epoch if has_all_versions else None,
                checked_point_id,
                max(checkpoint.next_key, (epoch, 0, 0, 0))[1:],
                (MAX_FID, 0, 0),
                self.batch_bytes,
                bool(self._bytes_per_second),
            )
            tasks = _split_chunk_task(template)
            for task, result in run_divisible_tasks(pool, check_chunks, tasks, self._admit_part):
                result.chunks.add_to_checkpoint(checkpoint)
                checkpoint.next_key = epoch, *task.end
                self.writer.save_periodically()
                self._report_progress("Checking data", checkpoint.chunk_count, total_count)

    def _admit_part(self, part: _ChunkTask) -> _ChunkTask:
        self.limit_rate(part.data_bytes or 0)
        return part

    def limit_rate(self, byte_count: int) -> None:
        if self._bytes_per_second:
            time.sleep(max(0, self._next_read_time - time.monotonic()))
            self._next_read_time = time.monotonic() + byte_count / self._bytes_per_second


def check_object_batch(task: _ObjectTask) -> dict[str, str]:
    store = open_cached_repository(task.url).store

    def check_object(key: str) -> dict[str, FidsyncError]:
        data, errors = read_copies(store, key, task.checksums[key])
        for error in errors.values():
            # A read error can be transient, so it never proves the loss of the last copy.
            if data is None and not isinstance(error, LOSS_ERRORS):
                raise error
        return errors

    results = store.call_concurrently(*(partial(check_object, key) for key in task.checksums))
    return {key: str(error) for errors in results for key, error in errors.items()}


def check_chunks(task: _ChunkTask) -> _ChunkResult:
    chunks = _read_chunk_rows(task)
    batches = split_by_length(chunks, task.batch_bytes)
    if task.data_bytes is None and len(batches) > (0 if task.has_rate_limit else 1):
        bounds = [batch.select(_VERSION_COLUMNS).row(0) for batch in batches[1:]]
        ranges = itertools.pairwise([task.start, *bounds, task.end])
        parts = [
            task._replace(start=start, end=end, data_bytes=int(batch["length"].sum()))
            for batch, (start, end) in zip(batches, ranges, strict=True)
        ]
        return _ChunkResult(parts, ChunkSummary(0, 0, {}))
    data = read_intact_chunks(open_cached_repository(task.view.url).store, chunks)
    return _ChunkResult([], summarize_chunks(chunks, data))


def summarize_chunks(chunks: pl.DataFrame, data: list[bytes | None]) -> ChunkSummary:
    """`data` is the result of `read_intact_chunks`."""
    damaged = chunks.filter([item is None for item in data]) if None in data else chunks.clear()
    damaged_fids = {
        str(key): to_bitmap(rows["fid"]) for (key,), rows in damaged.group_by("pack_key")
    }
    return ChunkSummary(chunks.height, int(chunks["length"].sum()), damaged_fids)


def _open_versions(task: _ChunkTask) -> View:
    view = open_task_view(task.view)
    if task.epoch is None:
        return view
    catalog = open_cached_repository(task.view.url).catalog
    return View(catalog, view.scanner, view.manifest, task.epoch, _MAX_POINT_ID)


def _split_chunk_task(task: _ChunkTask) -> Iterator[_ChunkTask]:
    view, start = _open_versions(task), task.start
    for part in split_table(task.view, view, CHUNKS, _TASK_ROW_COUNT, start[:2]):
        end = (int(part.end[0]), int(part.end[1]), 0) if part.end else task.end
        yield task._replace(start=start, end=end)
        start = end


def _read_chunk_rows(task: _ChunkTask) -> pl.DataFrame:
    view, start, end = _open_versions(task), task.start[:2], task.end[:2]
    if task.end[2]:  # The task has the first versions of that key.
        end = end[0], end[1] + 1
    if task.epoch is None:
        pages: Iterable[pl.DataFrame] = view.scan_table(CHUNKS, start, end)
    else:
        pages = view.scanner.scan_versions(
            CHUNKS,
            view.list_runs(CHUNKS),
            lambda bounds: bounds.overlaps_range(start, end),
            lambda rows: CHUNKS.slice_range(rows, start, end).remove("deleted"),
        )
    point_id = pl.col("point_id")
    rows = CHUNKS.concat_rows([page.filter(point_id > task.checked_point_id) for page in pages])
    rows = rows.remove(point_id < task.start[2], fid=task.start[0], offset=task.start[1])
    rows = rows.remove(point_id >= task.end[2], fid=task.end[0], offset=task.end[1])
    return rows.sort(_VERSION_COLUMNS)
