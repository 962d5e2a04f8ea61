"""Choosing the files of `--sample`: ranges of FIDs, whose rows and data are cheap to read.

A cycle divides all FIDs at random. Each sample takes the first files of some of those ranges, and
the repository keeps what remains, so no file is chosen again before all others were.
"""

import functools
import itertools
import math
import random
from contextlib import suppress
from typing import NamedTuple

import polars as pl

from fidsync.changelog.fid import MAX_FID
from fidsync.encoding import decode_json, encode_json
from fidsync.recovery.points.handle import ViewHandle, open_cached_view
from fidsync.recovery.verification.checkpoint import FidRange, write_state
from fidsync.recovery.verification.views import open_task_view
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import INODES
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store, StoreError
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.repository.store.rotation import read_rotated

RANGE_INODE_COUNT = 50_000  # The most in one range of a sample.

_ENTRIES_PER_CYCLE_RANGE = 250_000
_MAX_CYCLE_RANGE_COUNT = 512


class _RangeTask(NamedTuple):
    view: ViewHandle
    fid_range: FidRange
    changed_since_point_id: int  # Newer inodes are covered anyway, so they do not count.
    inode_count: int


class SampleCycle(NamedTuple):
    """The ranges that the present cycle has not covered. Losing them only starts another cycle."""

    store: Store
    key: str

    def read_ranges(self) -> list[FidRange]:
        """Return none from a read-only repository, where each sample would take the same files."""
        with suppress(*LOSS_ERRORS, StoreError):
            ranges = decode_json(
                data := read_rotated(self.store, self.key), list[FidRange], self.key
            )
            write_state(self.store, self.key, data)
            return ranges
        return []

    def write_ranges(self, ranges: list[FidRange]) -> None:
        with suppress(StoreError):
            write_state(self.store, self.key, encode_json(ranges))


def choose_sample(
    handle: ViewHandle,
    pool: WorkerPool,
    fraction: float,
    changed_since_point_id: int | None,
    unsampled_ranges: list[FidRange],
) -> tuple[list[FidRange], list[FidRange]]:
    """Return the sorted ranges of the sample, and those that remain for the next one."""
    if fraction == 1:
        return [(0, MAX_FID)], []
    view, sample, remaining = open_cached_view(handle), list[FidRange](), list(unsampled_ranges)
    base_id = view.point_id if changed_since_point_id is None else changed_since_point_id
    missing_count = math.ceil(fraction * (view.point.entry_count + 1))  # The root has no entry.
    has_new_cycle = False
    while missing_count > 0 and (remaining or not has_new_cycle):
        if not remaining:
            remaining, has_new_cycle = _subtract_ranges(_start_cycle(view), sample), True
            continue
        task_count = min(len(remaining), math.ceil(missing_count / RANGE_INODE_COUNT))
        inode_count = min(math.ceil(missing_count / task_count), RANGE_INODE_COUNT)
        tasks = [_RangeTask(handle, item, base_id, inode_count) for item in remaining[:task_count]]
        del remaining[:task_count]
        for task, (next_fid, taken_count) in pool.run_tasks(take_first_inodes, tasks):
            start_fid, end_fid = task.fid_range
            sample.append((start_fid, next_fid))
            missing_count -= taken_count
            if next_fid < end_fid:
                remaining.append((next_fid, end_fid))
    return sorted(sample), remaining


def take_first_inodes(task: _RangeTask) -> tuple[int, int]:
    """Return the FID after the range's first inodes, and how many of those are unchanged."""
    (start_fid, end_fid), row_count, taken_count = task.fid_range, 0, 0
    for page in open_task_view(task.view).scan_table(INODES, (start_fid,), (end_fid,)):
        is_unchanged = pl.col("point_id") <= task.changed_since_point_id
        counts = page.select(is_unchanged.cum_sum()).to_series().to_numpy()
        needed_count = int(counts.searchsorted(task.inode_count - taken_count)) + 1
        count = min(needed_count, RANGE_INODE_COUNT - row_count)
        if count <= page.height:
            return page["fid"][count - 1] + 1, taken_count + int(counts[count - 1])
        row_count, taken_count = row_count + page.height, taken_count + int(counts[-1])
    return end_fid, taken_count


def _start_cycle(view: View) -> list[FidRange]:
    """Divide all FIDs at random stored rows, and return the ranges in random order."""

    def choose_fid(run: Run) -> int:
        group = random.choice(view.scanner.open_run(run).groups)
        return int(random.choice(view.scanner.read_group_fids(run, group)))

    count = min(view.point.entry_count // _ENTRIES_PER_CYCLE_RANGE + 1, _MAX_CYCLE_RANGE_COUNT)
    runs = view.list_runs(INODES)
    runs = runs and random.choices(runs, [run.row_count for run in runs], k=count)
    fids = view.scanner.store.call_concurrently(*(functools.partial(choose_fid, r) for r in runs))
    ranges = list(itertools.pairwise(sorted({0, *fids, MAX_FID})))
    # The first range is the only one whose start is not random.
    return [*random.sample(ranges[1:], len(ranges) - 1), ranges[0]]


def _subtract_ranges(ranges: list[FidRange], removed: list[FidRange]) -> list[FidRange]:
    removed, result = sorted(removed), []
    for start, end in ranges:
        overlaps = [item for item in removed if item[0] < end and start < item[1]]
        bounds = [start, *itertools.chain(*overlaps), end]
        result += [
            item for item in zip(bounds[::2], bounds[1::2], strict=True) if item[0] < item[1]
        ]
    return result
