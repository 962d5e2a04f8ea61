"""Reads the data that an update will write, before it removes files that can have no other copy."""

from collections.abc import Iterator
from typing import NamedTuple

import polars as pl

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.recovery.destination.index import DestinationIndex
from fidsync.recovery.points.handle import ViewHandle, open_cached_repository, open_cached_view
from fidsync.recovery.points.reader import read_extents
from fidsync.recovery.workers import WorkerPool

_BYTES_PER_TASK = 16 << 30
_RANGES_PER_TASK = 5000
_MAX_RANGES_PER_FILE = 1024  # A larger file is probably sparse.


class _ReadTask(NamedTuple):
    view: ViewHandle
    ranges: list[tuple[int, int, int]]


def is_planned_data_intact(index: DestinationIndex, view: ViewHandle, pool: WorkerPool) -> bool:
    query = "SELECT DISTINCT fid, size FROM pending WHERE NOT is_directory ORDER BY fid"
    tasks = (_ReadTask(view, ranges) for ranges in _group_ranges(index.connection.execute(query)))
    return False not in {is_intact for _, is_intact in pool.run_tasks(check_ranges, tasks)}


def check_ranges(task: _ReadTask) -> bool:
    """A damaged pack is reported to the scrub."""
    ranges = pl.DataFrame(task.ranges, RANGE_SCHEMA, orient="row")
    rows = open_cached_view(task.view).read_chunks(ranges)
    extents = read_extents(open_cached_repository(task.view.url).store, rows)
    return all(extent.data is not None for extent in extents)


def _group_ranges(files: Iterator[tuple[int, int]]) -> Iterator[list[tuple[int, int, int]]]:
    ranges, byte_count = [], 0
    for fid, size in files:
        step = max(_BYTES_PER_TASK, size // _MAX_RANGES_PER_FILE)
        for offset in range(0, size, step):
            ranges.append((fid, offset, min(step, size - offset)))
            byte_count += ranges[-1][2]
            if byte_count >= _BYTES_PER_TASK or len(ranges) >= _RANGES_PER_TASK:
                yield ranges
                ranges, byte_count = [], 0
    if ranges:
        yield ranges
