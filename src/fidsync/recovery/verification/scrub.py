"""Reading stored objects back and checking their checksums.

Chunks are read in key order. Unlike the names of runs and packs, a key survives compaction, so
it can be the checkpoint of a scrub that takes weeks.
"""

import time
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.errors import FidsyncError
from fidsync.recovery.points.handle import open_cached_repository
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.verification.checkpoint import CheckpointWriter
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.maintenance.copies import read_copies
from fidsync.repository.query.damaged_chunks import (
    BATCH_BYTES,
    find_damaged_chunks,
    scan_stored_chunks,
    split_by_length,
)
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import COPY_PREFIX, LOSS_ERRORS


class _ObjectTask(NamedTuple):
    url: str
    checksums: dict[str, str]  # By key.


class _ChunkTask(NamedTuple):
    url: str
    chunks: pl.DataFrame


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
        self._batch_bytes = min(BATCH_BYTES, int(bytes_per_second or BATCH_BYTES))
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
                self._limit_rate(2 * sizes.get(key, 0))
                batch[key] = checksum
                if (batch_bytes := batch_bytes + sizes.get(key, 0)) >= self._batch_bytes:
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

    def check_chunks(self, runs: list[Run], view: View | None, pool: WorkerPool) -> None:
        """Check the chunks of `view`, or all versions in `runs`, and update `checkpoint`."""
        checkpoint = self.checkpoint
        runs = [run for run in runs if run.table == CHUNKS.name]
        total_count = sum(run.row_count for run in runs)
        for epoch in sorted({run.epoch for run in runs if run.epoch >= checkpoint.next_key[0]}):
            start = max(checkpoint.next_key, (epoch, 0, 0, 0))[1:]
            batches = self._list_batches([run for run in runs if run.epoch == epoch], view, start)
            tasks = (_ChunkTask(self._repository.store.url, batch) for batch in batches)
            for (_, batch), damaged in pool.run_tasks(check_chunk_batch, tasks):
                for (pack_key,), rows in damaged.group_by("pack_key"):
                    fids = checkpoint.damaged_fids.setdefault(str(pack_key), BitMap64())
                    fids |= to_bitmap(rows["fid"])
                fid, offset, point_id = batch.select("fid", "offset", "point_id").row(-1)
                checkpoint.next_key = epoch, fid, offset, point_id + 1
                checkpoint.chunk_count += batch.height
                checkpoint.data_bytes += int(batch["length"].sum())
                self.writer.save_periodically()
                self._report_progress("Checking data", checkpoint.chunk_count, total_count)

    def _list_batches(
        self, runs: list[Run], view: View | None, first_version: tuple[int, int, int]
    ) -> Iterator[pl.DataFrame]:
        fid, offset, point_id = first_version
        start = fid, offset
        if view:
            pages = view.scan_table(CHUNKS, start)
        else:
            pages = scan_stored_chunks(self._repository.scanner, runs, start)
        for page in pages:
            unchecked = page.remove(pl.col("point_id") < point_id, fid=fid, offset=offset)
            for batch in split_by_length(unchecked, self._batch_bytes):
                self._limit_rate(int(batch["length"].sum()))
                yield batch

    def _limit_rate(self, byte_count: int) -> None:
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


def check_chunk_batch(task: _ChunkTask) -> pl.DataFrame:
    return find_damaged_chunks(open_cached_repository(task.url).store, task.chunks)
