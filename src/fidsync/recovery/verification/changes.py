"""Finding the files of `--changed-since`.

Compaction keeps the newest row of a key with its point ID, so the base point need not be retained.
"""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import MAX_FID
from fidsync.recovery.points.handle import ViewHandle, open_cached_repository, open_cached_view
from fidsync.recovery.points.partitions import split_table
from fidsync.recovery.verification.checkpoint import FidRange
from fidsync.recovery.verification.views import open_task_view
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.runs import Bounds
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, PARENTS

_TASK_ROW_COUNT = 1_000_000
_GROUPS_PER_READ = 32


class _ChangeTask(NamedTuple):
    view: ViewHandle
    base_point_id: int
    fid_range: FidRange


def scan_changed_fids(
    handle: ViewHandle, pool: WorkerPool, base_point_id: int, start_fid: int
) -> Iterator[tuple[BitMap64, int]]:
    """Yield the FIDs that have a row after the base point in ascending parts, each with its end."""
    partitions = split_table(
        handle,
        open_cached_view(handle),
        INODES,
        _TASK_ROW_COUNT,
        (start_fid,),
        lambda bounds: bounds.max_point_id > base_point_id,
    )
    tasks = (
        _ChangeTask(handle, base_point_id, (int(start[0]), int(end[0]) if end else MAX_FID))
        for _, start, end, _ in partitions
        if start
    )
    for task, fids in pool.run_tasks(find_changed_fids, tasks):
        yield fids, task.fid_range[1]


def find_changed_fids(task: _ChangeTask) -> BitMap64:
    """Decode two columns of the row groups that have new rows. Versions need no merging."""
    view, (start_fid, end_fid) = open_task_view(task.view), task.fid_range

    def may_match(bounds: Bounds) -> bool:
        has_new_rows = task.base_point_id < bounds.max_point_id
        return has_new_rows and bounds.overlaps_range((start_fid,), (end_fid,))

    fids = BitMap64()
    for table in (INODES, CHUNKS, ENTRIES, PARENTS):
        name, runs = table.key_columns[0], list(filter(may_match, view.list_runs(table)))
        is_changed = pl.col("point_id").is_between(task.base_point_id, view.point_id, "right")
        is_changed &= pl.col(name).is_between(start_fid, pl.lit(end_fid, pl.UInt64), "left")
        view.scanner.open_small_runs(runs)
        for reader in map(view.scanner.open_run, runs):
            for (is_match, _), groups in itertools.groupby(
                reader.groups, lambda group: (may_match(group), group.index // _GROUPS_PER_READ)
            ):
                if is_match:
                    rows = reader.read_columns(list(groups), [name, "point_id"])
                    fids |= to_bitmap(rows.filter(is_changed)[name])
    return fids


def find_change_cursor(handle: ViewHandle, base_point_id: int) -> bytes | None:
    """Return the source's cursor of the base point or, if that is pruned, of an earlier one."""
    view = open_cached_view(handle)
    point_ids = get_point_ids(view.manifest)
    if not (count := point_ids.rank(base_point_id)):
        return None
    catalog = open_cached_repository(handle.url).catalog
    point = catalog.find_point(view.manifest, point_ids[count - 1])
    is_usable = point.epoch == view.point.epoch and point.change_cursor
    return is_usable or None
