"""Splitting a table into key ranges for parallel tasks, without reading its rows."""

import heapq
from collections.abc import Iterator
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.recovery.points.handle import ViewHandle
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import ENTRIES, Key, Table
from fidsync.repository.query.scanner import BoundsFilter
from fidsync.repository.query.view import View


class Partition(NamedTuple):
    """The rows of a table with `start <= key < end`."""

    view: ViewHandle
    start: Key | None
    end: Key | None
    row_count: int  # An upper estimate.


class ListingPartition(NamedTuple):
    partition: Partition
    directory_fids: BitMap64


def split_table(
    handle: ViewHandle,
    view: View,
    table: Table,
    row_limit: int,
    start: Key | None = None,
    may_match: BoundsFilter = lambda _: True,
) -> Iterator[Partition]:
    """Cover all keys from `start` on. The cost follows the partitions that the caller takes."""

    def scan_groups(run: Run) -> Iterator[tuple[Key, int]]:
        yield run.first_row_key, 0  # So that a footer is read only when the merge reaches it.
        for group in view.scanner.open_run(run).groups:
            if group.overlaps_range(start, None) and may_match(group):
                yield group.first_row_key, group.row_count

    runs = [run for run in view.list_runs(table) if run.overlaps_range(start, None)]
    view.scanner.open_small_runs(filter(may_match, runs))
    row_count = 0
    for key, group_row_count in heapq.merge(*map(scan_groups, filter(may_match, runs))):
        if row_count >= row_limit and (start is None or key > start):
            yield Partition(handle, start, key, row_count)
            start, row_count = key, 0
        row_count += group_row_count
    yield Partition(handle, start, None, row_count)


def split_listing(
    handle: ViewHandle, view: View, fids: BitMap64, row_limit: int, start_name: bytes = b""
) -> Iterator[ListingPartition]:
    """Cover the entries of the directories `fids`, from `start_name` of the first one."""
    start = fids.min(), start_name
    for part in split_table(
        handle, view, ENTRIES, row_limit, start, lambda bounds: bounds.overlaps_fids(fids)
    ):
        first_fid, last_fid = int((part.start or start)[0]), int((part.end or [fids.max()])[0])
        first_index = fids.rank(first_fid) - (first_fid in fids)
        yield ListingPartition(part, fids[first_index : fids.rank(last_fid)])
