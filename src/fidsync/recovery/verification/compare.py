"""Comparing a recovery point with the snapshot that it was made from.

If each inode and each directory of the point equals the source's, and the point is a tree, then
the source has nothing else. The comparison trusts neither records nor data versions.

Reading 4 PB takes days, and a snapshot of that age would fill the source. So the comparison
proceeds in FID order, and continues with a new point and its snapshot every few minutes.
"""

import functools
import os
import stat
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, closing, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    INODE_SCHEMA,
    RANGE_SCHEMA,
    has_file_type,
    is_in_bitmap,
    to_bitmap,
)
from fidsync.changelog.fid import MAX_FID
from fidsync.changelog.ranges import END, split_ranges, subtract_ranges
from fidsync.config import load_config
from fidsync.recovery.points.handle import (
    ViewHandle,
    create_handle,
    open_cached_view,
)
from fidsync.recovery.points.tree import get_directory_fids, get_excluded_fids
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.verification.changes import find_change_cursor
from fidsync.recovery.verification.checkpoint import CheckpointWriter, Comparison
from fidsync.recovery.verification.file_pass import (
    BATCH_INODE_COUNT,
    FINISHED_TABLE_COUNT,
    FilePass,
)
from fidsync.recovery.verification.files import FileKey, FileSummary, FileTask, run_file_task
from fidsync.recovery.verification.rows import Problems, add_problems, select_included_fids
from fidsync.recovery.verification.tasks import run_divisible_tasks
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.query.damage import list_damage
from fidsync.repository.query.damaged_chunks import split_by_length
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.source.factory import open_source
from fidsync.source.interface import Snapshot, Source
from fidsync.source_errors import BatchTooLargeError, SnapshotMissingError, UnreadableFileError

# Each host has its own configuration file, so workers inherit its path, and tasks lack it.
CONFIG_PATH_VARIABLE = "FIDSYNC_VERIFY_CONFIG"
SNAPSHOT_SECONDS = 300.0
UNREADABLE_DESCRIPTION = "unreadable at the source, so not compared"

_MAX_SNAPSHOT_LOSS_COUNT = 3  # In a row, once the timeout has passed.
_BATCH_INODE_COUNT = BATCH_INODE_COUNT
_EXTENT_BATCH_BYTES = 64 << 30
# A read changes the access time without a record.
_COMPARED_COLUMNS = [
    name for name in INODE_SCHEMA if name not in ("fid", "atime_ns", "data_version")
]


class SnapshotHandle(NamedTuple):
    name: str

    def open_snapshot(self) -> Snapshot:
        return _open_cached_snapshot(Path(os.environ[CONFIG_PATH_VARIABLE]), self.name)


# Waits for a new point, and yields its ID while it keeps its snapshot.
HoldSnapshot = Callable[[], AbstractContextManager[tuple[int, SnapshotHandle]]]


class _CompareTask(NamedTuple):
    files: FileTask
    snapshot: SnapshotHandle

    @property
    def start(self) -> FileKey:
        return self.files.start


class _CompareResult(NamedTuple):
    parts: list[_CompareTask]
    summary: FileSummary | None


class _FileRows(NamedTuple):
    view: View
    snapshot: Snapshot
    rows: pl.DataFrame  # Of `inodes`. The first file of `chunks` can belong to an earlier task.
    chunks: pl.DataFrame  # `RANGE_SCHEMA`, and an `index` in `data`.
    data: list[bytes | None]


class SourceComparer:
    """Continues the `comparison` of a checkpoint. Data is read as a restore reads it."""

    def __init__(
        self, writer: CheckpointWriter, pool: WorkerPool, report_progress: ReportProgress
    ) -> None:
        assert writer.checkpoint.comparison is not None
        self._comparison = writer.checkpoint.comparison
        self._writer = writer
        self._pool = pool
        self._report_progress = report_progress

    def compare_backup(
        self, repository: Repository, hold_snapshot: HoldSnapshot, timeout_seconds: float = 0
    ) -> None:
        """Lost snapshots are replaced until none has permitted progress for `timeout_seconds`."""
        self._select_epoch(repository.read_manifest().epoch)
        losses = Counter[object]()
        first_loss_times: dict[object, float] = {}
        while (comparison := self._comparison).table_index < FINISHED_TABLE_COUNT:
            try:
                with hold_snapshot() as (point_id, snapshot), repository.pin_manifest() as manifest:
                    view = repository.open_view(manifest, point_id)
                    comparison = self._select_epoch(view.point.epoch)
                    comparison.point_ids.append(point_id)
                    self._compare_point(create_handle(repository, view), snapshot)
            except SnapshotMissingError:  # Another sender has become the coordinator.
                losses[position := comparison.next_file_key] += 1
                deadline = first_loss_times.setdefault(position, time.monotonic()) + timeout_seconds
                if losses[position] > _MAX_SNAPSHOT_LOSS_COUNT and time.monotonic() >= deadline:
                    raise

    def _select_epoch(self, epoch: int) -> Comparison:
        """Start again after a failback to another source."""
        if self._comparison.epoch != epoch:
            self._comparison = self._writer.checkpoint.comparison = Comparison(epoch=epoch)
        return self._comparison

    def _compare_point(self, handle: ViewHandle, snapshot: SnapshotHandle) -> None:
        """Advance for `SNAPSHOT_SECONDS`, and by at least one task."""
        deadline, pool = time.monotonic() + SNAPSHOT_SECONDS, self._pool
        file_pass = FilePass(handle, self._comparison, self._writer, pool, self._report_progress)
        with suppress(*LOSS_ERRORS):
            if not list_damage(open_cached_view(handle)):
                source_fids = self._list_source_changes(handle, snapshot)
                file_tasks = file_pass.list_tasks(_BATCH_INODE_COUNT, source_fids)
                tasks = (_CompareTask(task, snapshot) for task in file_tasks)
                with closing(run_divisible_tasks(pool, compare_files, tasks)) as results:
                    for task, result in results:
                        file_pass.add_result(task.files, result.summary)
                        if time.monotonic() >= deadline and task.files.end[0] < MAX_FID:
                            return
                file_pass.finish_pass()
                return
        file_pass.abort_pass("metadata is damaged, so the comparison with the source ended")

    def _list_source_changes(self, handle: ViewHandle, snapshot: SnapshotHandle) -> BitMap64:
        """Unlike the rows of the backup, they include a change that replication has missed."""
        scope = self._writer.checkpoint.scope
        if not scope or scope.changed_since_point_id is None:
            return BitMap64()
        cursor = find_change_cursor(handle, scope.changed_since_point_id)
        fids = snapshot.open_snapshot().list_past_changes(cursor) if cursor else None
        self._comparison.lacks_source_changes |= fids is None
        return fids or BitMap64()


@functools.lru_cache(maxsize=1)
def _open_cached_source(config_path: Path) -> Source:
    return open_source(load_config(config_path))


@functools.lru_cache(maxsize=1)
def _open_cached_snapshot(config_path: Path, name: str) -> Snapshot:
    return _open_cached_source(config_path).open_snapshot(name)


def compare_files(task: _CompareTask) -> _CompareResult:
    snapshot = task.snapshot.open_snapshot()

    def compare_rows(
        view: View, inodes: pl.DataFrame, chunks: pl.DataFrame, data: list[bytes | None]
    ) -> Problems:
        ranges = chunks.select(*RANGE_SCHEMA).with_row_index()
        return _compare_readable_files(_FileRows(view, snapshot, inodes, ranges, data))

    parts, summary = run_file_task(task.files, compare_rows)
    return _CompareResult([task._replace(files=part) for part in parts], summary)


def _compare_readable_files(task: _FileRows) -> Problems:
    """Bisect `task` after a read error, so that all its other files are compared."""
    with suppress(UnreadableFileError, BatchTooLargeError):
        differences = _compare_inode_rows(task)
        return {f"{subject} differs from the source": fids for subject, fids in differences.items()}
    if len(fids := to_bitmap(task.rows["fid"]) | to_bitmap(task.chunks["fid"])) == 1:
        return {UNREADABLE_DESCRIPTION: fids}
    problems: Problems = {}
    for part in (fids[: len(fids) // 2], fids[len(fids) // 2 :]):
        rows, chunks = (frame.filter(is_in_bitmap(part)) for frame in (task.rows, task.chunks))
        add_problems(problems, _compare_readable_files(task._replace(rows=rows, chunks=chunks)))
    return problems


def _compare_inode_rows(task: _FileRows) -> Problems:
    view, snapshot, inodes = task.view, task.snapshot, task.rows
    fids = to_bitmap(inodes["fid"])
    for fid in fids & view.point.excluded_fids:
        try:
            snapshot.read_inodes(BitMap64([fid]))
        except UnreadableFileError:  # The backup has a placeholder.
            fids.remove(fid)
    source_inodes = snapshot.read_inodes(fids | to_bitmap(task.chunks["fid"]))
    pairs = inodes.join(source_inodes, on="fid", suffix="_source")
    differences = {"existence": fids - to_bitmap(pairs["fid"])}
    for name in _COMPARED_COLUMNS:
        differences[name] = to_bitmap(
            pairs["fid"].filter(pairs[name].ne_missing(pairs[f"{name}_source"]))
        )

    directory_fids = get_directory_fids(pairs)
    digests = _digest_listings(view.list_entries(directory_fids)).items()
    source_digests = _digest_listings(snapshot.list_directories(directory_fids)).items()
    differences["listing"] = BitMap64(fid for fid, _ in digests ^ source_digests)

    readable_files = _select_readable_files(source_inodes)
    readable_fids = to_bitmap(readable_files["fid"])
    files = pairs.filter(is_in_bitmap(readable_fids - get_excluded_fids(pairs)))
    dataless_fids = (readable_fids & get_excluded_fids(pairs)) - view.point.excluded_fids
    if dataless_fids:  # No rule applies to an inode without a name.
        dataless_fids &= to_bitmap(read_links(view, dataless_fids)["fid"])
    differences["data"] = select_included_fids(view, dataless_fids)
    differences["data"] |= _compare_chunks(task, readable_files)
    for holes in _list_holes(task, files.select("fid", size="size_source")):
        data = np.frombuffer(snapshot.read_data(holes), np.uint8)
        starts = (holes["length"].cum_sum() - holes["length"]).to_numpy()
        differences["data"] |= to_bitmap(holes.filter(np.maximum.reduceat(data, starts) > 0)["fid"])
    return differences


def _select_readable_files(source_inodes: pl.DataFrame) -> pl.DataFrame:
    files = source_inodes.filter(has_file_type(stat.S_IFREG))
    return files.filter(pl.col("skip_reason").is_null()) if "skip_reason" in files else files


def _compare_chunks(task: _FileRows, source_files: pl.DataFrame) -> BitMap64:
    # The comparison of inodes reports the files that are absent or shorter at the source.
    chunks = task.chunks.join(source_files.select("fid", "size"), on="fid", maintain_order="left")
    if (chunks := chunks.filter(pl.col("size") >= END)).is_empty():
        return BitMap64()
    expected = bytes(task.snapshot.read_data(chunks.select(*RANGE_SCHEMA)))
    positions = (chunks["length"].cum_sum() - chunks["length"]).to_list()
    is_different = [
        (data := task.data[index]) is None or not expected.startswith(data, position)
        for index, position in zip(chunks["index"].to_list(), positions, strict=True)
    ]
    return to_bitmap(chunks["fid"].filter(is_different))


def _digest_listings(pages: Iterable[pl.DataFrame]) -> dict[int, int]:
    """Sum the hashes of each directory's entries, which needs neither an order nor memory."""
    digests: dict[int, int] = defaultdict(int)
    for page in pages:
        hashes = page.select("parent_fid", hash=pl.struct("name", "fid").hash().cast(pl.Int128))
        for fid, digest in hashes.group_by("parent_fid").sum().iter_rows():
            digests[fid] += digest
    return digests


def _list_holes(task: _FileRows, files: pl.DataFrame) -> Iterator[pl.DataFrame]:
    """Yield batches of the ranges that are allocated at the source but are holes in the backup."""
    stored_ranges = task.chunks.select(*RANGE_SCHEMA)
    whole_files = files.select("fid", offset=pl.lit(0, pl.Int64), length="size")
    # A file whose every byte is stored, as most are, needs no request.
    fids = to_bitmap(subtract_ranges(whole_files, stored_ranges)["fid"])
    if not fids:
        return
    extents = task.snapshot.list_extents(fids).join(files, on="fid")
    extents = extents.with_columns(
        length=pl.min_horizontal("length", pl.col("size") - pl.col("offset"))
    )
    extents = split_ranges(extents.filter(pl.col("length") > 0), _EXTENT_BATCH_BYTES)
    for batch in split_by_length(extents.select(*RANGE_SCHEMA), _EXTENT_BATCH_BYTES):
        holes = subtract_ranges(batch, task.view.read_chunks(batch))
        yield from split_by_length(split_ranges(holes, BLOCK_BYTES))
