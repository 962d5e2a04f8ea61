"""Comparing a recovery point with the snapshot that it was made from.

If each inode and each directory of the point equals the source's, and the point is a tree, then
the source has nothing else. The comparison trusts neither records nor data versions.

Reading 4 PB takes days, and a snapshot of that age would fill the source. So the comparison
proceeds in FID order, and continues with a new point and its snapshot every few minutes.
"""

import functools
import itertools
import os
import stat
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, suppress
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
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.ranges import END, split_ranges, subtract_ranges
from fidsync.config import load_config
from fidsync.recovery.points.handle import (
    ViewHandle,
    create_handle,
    open_cached_repository,
    open_cached_view,
)
from fidsync.recovery.points.reader import read_extents
from fidsync.recovery.points.tree import get_directory_fids, get_excluded_fids
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.verification.checkpoint import CheckpointWriter, Comparison
from fidsync.recovery.verification.structure import Problems, add_problems, select_included_fids
from fidsync.recovery.workers import WorkerPool, take_until
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, INODES, Table
from fidsync.repository.query.damage import list_damage
from fidsync.repository.query.damaged_chunks import split_by_length
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.source.factory import open_source
from fidsync.source.interface import Snapshot, Source
from fidsync.source_errors import SnapshotMissingError, UnreadableFileError

# Each host has its own configuration file, so workers inherit its path, and tasks lack it.
CONFIG_PATH_VARIABLE = "FIDSYNC_VERIFY_CONFIG"
SNAPSHOT_SECONDS = 300.0
UNREADABLE_DESCRIPTION = "unreadable at the source, so not compared"

_MAX_SNAPSHOT_LOSS_COUNT = 3  # In a row, once the timeout has passed.
_BATCH_INODE_COUNT = 20_000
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
    view: ViewHandle
    snapshot: SnapshotHandle
    rows: pl.DataFrame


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
        while (comparison := self._comparison).table_index < len(_TABLES):
            try:
                with hold_snapshot() as (point_id, snapshot), repository.pin_manifest() as manifest:
                    view = repository.open_view(manifest, point_id)
                    comparison = self._select_epoch(view.point.epoch)
                    comparison.point_ids.append(point_id)
                    if not self._compare_point(create_handle(repository, view), snapshot):
                        description = "metadata is damaged, so the comparison with the source ended"
                        comparison.problems[description] = BitMap64([ROOT_FID])
                        comparison.table_index = len(_TABLES)
            except SnapshotMissingError:  # Another sender has become the coordinator.
                losses[position := (comparison.table_index, comparison.next_key)] += 1
                deadline = first_loss_times.setdefault(position, time.monotonic()) + timeout_seconds
                if losses[position] > _MAX_SNAPSHOT_LOSS_COUNT and time.monotonic() >= deadline:
                    raise

    def _select_epoch(self, epoch: int) -> Comparison:
        """Start again after a failback to another source."""
        if self._comparison.epoch != epoch:
            self._comparison = self._writer.checkpoint.comparison = Comparison(epoch=epoch)
        return self._comparison

    def _compare_point(self, handle: ViewHandle, snapshot: SnapshotHandle) -> bool:
        """Advance for `SNAPSHOT_SECONDS`. Return False if the point has lost rows."""
        deadline = time.monotonic() + SNAPSHOT_SECONDS
        with suppress(*LOSS_ERRORS):
            if not list_damage(open_cached_view(handle)):
                for table, compare in _TABLES[self._comparison.table_index :]:
                    tasks = self._list_tasks(handle, snapshot, table)
                    if not self._run_tasks(table, compare, tasks, deadline):
                        break
                return True
        return False

    def _list_tasks(
        self, handle: ViewHandle, snapshot: SnapshotHandle, table: Table
    ) -> Iterator[_CompareTask]:
        start = self._comparison.next_key[: len(table.key_columns)]
        for page in open_cached_view(handle).scan_table(table, start):
            for part in page.iter_slices(_BATCH_INODE_COUNT):
                for rows in split_by_length(part) if table is CHUNKS else [part]:
                    yield _CompareTask(handle, snapshot, rows)

    def _run_tasks(
        self,
        table: Table,
        compare: Callable[[_CompareTask], Problems],
        tasks: Iterator[_CompareTask],
        deadline: float,
    ) -> bool:
        """Return whether all `tasks` have run. At least one does."""
        comparison = self._comparison
        first_tasks = itertools.chain(itertools.islice(tasks, 1), take_until(tasks, deadline))
        for (handle, _, rows), differences in self._pool.run_tasks(compare, first_tasks):
            for subject, fids in differences.items():
                suffix = "" if subject == UNREADABLE_DESCRIPTION else " differs from the source"
                add_problems(comparison.problems, {subject + suffix: fids})
            fid = rows["fid"][-1]
            comparison.next_key = (fid, rows["offset"][-1] + 1) if table is CHUNKS else (fid + 1, 0)
            comparison.row_count += rows.height
            self._writer.save_periodically()
            total_count = sum(run.row_count for run in open_cached_view(handle).list_runs(table))
            self._report_progress(f"Comparing {table.name}", comparison.row_count, total_count)
        if is_finished := next(tasks, None) is None:
            comparison.table_index += 1
            comparison.next_key, comparison.row_count = (0, 0), 0
        return is_finished


@functools.lru_cache(maxsize=1)
def _open_cached_source(config_path: Path) -> Source:
    return open_source(load_config(config_path))


@functools.lru_cache(maxsize=1)
def _open_cached_snapshot(config_path: Path, name: str) -> Snapshot:
    return _open_cached_source(config_path).open_snapshot(name)


def compare_inodes(task: _CompareTask) -> Problems:
    return _isolate_unreadable_files(_compare_inode_rows, task)


def compare_chunks(task: _CompareTask) -> Problems:
    return _isolate_unreadable_files(_compare_chunk_rows, task)


def _isolate_unreadable_files(
    compare: Callable[[_CompareTask], Problems], task: _CompareTask
) -> Problems:
    """Bisect `task` after a read error, so that all its other files are compared."""
    with suppress(UnreadableFileError):
        return compare(task)
    if len(fids := to_bitmap(task.rows["fid"])) == 1:
        return {UNREADABLE_DESCRIPTION: fids}
    problems: Problems = {}
    for part in (fids[: len(fids) // 2], fids[len(fids) // 2 :]):
        rows = task.rows.filter(is_in_bitmap(part))
        add_problems(problems, _isolate_unreadable_files(compare, task._replace(rows=rows)))
    return problems


def _compare_inode_rows(task: _CompareTask) -> Problems:
    view, snapshot, inodes = open_cached_view(task.view), task.snapshot.open_snapshot(), task.rows
    fids = to_bitmap(inodes["fid"])
    for fid in fids & view.point.excluded_fids:
        try:
            snapshot.read_inodes(BitMap64([fid]))
        except UnreadableFileError:  # The backup has a placeholder.
            fids.remove(fid)
    source_inodes = snapshot.read_inodes(fids)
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

    readable_fids = to_bitmap(_select_readable_files(source_inodes)["fid"])
    files = pairs.filter(is_in_bitmap(readable_fids - get_excluded_fids(pairs)))
    dataless_fids = (readable_fids & get_excluded_fids(pairs)) - view.point.excluded_fids
    if dataless_fids:  # No rule applies to an inode without a name.
        dataless_fids &= to_bitmap(read_links(view, dataless_fids)["fid"])
    differences["data"] = select_included_fids(view, dataless_fids)
    for holes in _list_holes(view, snapshot, files.select("fid", size="size_source")):
        data = np.frombuffer(snapshot.read_data(holes), np.uint8)
        starts = (holes["length"].cum_sum() - holes["length"]).to_numpy()
        differences["data"] |= to_bitmap(holes.filter(np.maximum.reduceat(data, starts) > 0)["fid"])
    return differences


def _select_readable_files(source_inodes: pl.DataFrame) -> pl.DataFrame:
    files = source_inodes.filter(has_file_type(stat.S_IFREG))
    return files.filter(pl.col("skip_reason").is_null()) if "skip_reason" in files else files


def _compare_chunk_rows(task: _CompareTask) -> Problems:
    handle, snapshot, chunks = task.view, task.snapshot.open_snapshot(), task.rows
    # The inode comparison reports the files that are absent or shorter at the source.
    inodes = _select_readable_files(snapshot.read_inodes(to_bitmap(chunks["fid"])))
    chunks = chunks.join(inodes.select("fid", "size"), on="fid", maintain_order="left")
    chunks = chunks.filter(pl.col("size") >= END)
    expected = bytes(snapshot.read_data(chunks.select(*RANGE_SCHEMA)))
    positions = chunks["length"].cum_sum() - chunks["length"]
    position_by_key = dict(zip(chunks.select("fid", "offset").rows(), positions, strict=True))
    fids = BitMap64(
        fid
        for fid, offset, data in read_extents(open_cached_repository(handle.url).store, chunks)
        if data is None or not expected.startswith(data, position_by_key[fid, offset])
    )
    return {"data": fids}


_TABLES = [(INODES, compare_inodes), (CHUNKS, compare_chunks)]


def _digest_listings(pages: Iterable[pl.DataFrame]) -> dict[int, int]:
    """Sum the hashes of each directory's entries, which needs neither an order nor memory."""
    digests: dict[int, int] = defaultdict(int)
    for page in pages:
        hashes = page.select("parent_fid", hash=pl.struct("name", "fid").hash().cast(pl.Int128))
        for fid, digest in hashes.group_by("parent_fid").sum().iter_rows():
            digests[fid] += digest
    return digests


def _list_holes(view: View, snapshot: Snapshot, files: pl.DataFrame) -> Iterator[pl.DataFrame]:
    """Yield batches of the ranges that are allocated at the source but are holes in `view`."""
    extents = snapshot.list_extents(to_bitmap(files["fid"])).join(files, on="fid")
    extents = extents.with_columns(
        length=pl.min_horizontal("length", pl.col("size") - pl.col("offset"))
    )
    extents = split_ranges(extents.filter(pl.col("length") > 0), _EXTENT_BATCH_BYTES)
    for batch in split_by_length(extents.select(*RANGE_SCHEMA), _EXTENT_BATCH_BYTES):
        holes = subtract_ranges(batch, view.read_chunks(batch))
        yield from split_by_length(split_ranges(holes, BLOCK_BYTES))
