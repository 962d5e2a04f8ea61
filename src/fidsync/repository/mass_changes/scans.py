"""Reading a few columns of the runs, which costs far less per row than a lookup."""

import contextlib
import dataclasses
import functools
import itertools
import operator
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap, to_series
from fidsync.errors import FidsyncError
from fidsync.repository.format.arrays import Fids, clip_fids, match_fids
from fidsync.repository.format.runs import MIN_LOOKUP_BLOCK_RUN_ROWS, Bounds, RowGroup, Run
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store

T = TypeVar("T")

FID_HASH = pl.col("fid").hash()  # Selects samples. Consecutive FIDs are correlated.

_VERSION_COLUMNS = ["fid", "point_id", "deleted", "size"]
_CONCURRENT_RUN_COUNT = 8  # A large window has hundreds. Other tasks need the store's threads too.
_GROUPS_PER_READ = 32
_MIN_SCANNED_FID_COUNT = 32  # So many lookups cost more than reading a footer or a row group.


@dataclasses.dataclass
class ScanProgress:
    """Lets a scan continue in a newer manifest, because runs can be collected while it lasts."""

    start_fid: int = 0  # All versions of the lower FIDs have been yielded.
    run_keys: set[str] = dataclasses.field(default_factory=set)  # So have those in these runs.


def scan_inode_versions(
    view: View,
    base_point_id: int,
    fids: BitMap64 | None = None,
    sampling_interval: int = 1,
    min_ctime_ns: int | None = None,
    progress: ScanProgress | None = None,
) -> Iterator[pl.DataFrame]:
    """Yield the versions after the base, of all or of the given `fids`, in any order.

    They have only `_VERSION_COLUMNS`, because decoding is most of the cost. With `min_ctime_ns`,
    the versions with an earlier change time are omitted. A continued scan can repeat versions.
    """
    progress = progress or ScanProgress()

    def may_match(bounds: Bounds) -> bool:
        return (
            bounds.max_point_id > base_point_id
            and bounds.min_point_id <= view.point_id
            and bounds.last_fid >= progress.start_fid
            and (fids is None or bounds.overlaps_fids(fids))
        )

    predicates = [
        pl.col("point_id").is_between(base_point_id + 1, view.point_id),
        FID_HASH % sampling_interval == 0 if fids is None else is_in_bitmap(fids),
    ]
    columns = _VERSION_COLUMNS
    if min_ctime_ns is not None:
        columns = [*columns, "ctime_ns"]
        predicates.append(pl.col("deleted") | (pl.col("ctime_ns") >= min_ctime_ns).fill_null(True))

    def read_versions(run: Run) -> list[pl.DataFrame]:
        reader = view.scanner.open_run(run)
        return [
            reader.read_columns(groups, columns).filter(predicates)[_VERSION_COLUMNS]
            for groups in _split_groups(filter(may_match, reader.groups))
        ]

    runs = [run for run in view.list_runs(INODES) if run.object_key not in progress.run_keys]
    runs = sorted(filter(may_match, runs), key=lambda run: run.first_fid)
    for run, frames in zip(runs, _map_runs(view.scanner.store, read_versions, runs), strict=True):
        yield from frames
        progress.start_fid = max(progress.start_fid, run.first_fid)
        progress.run_keys.add(run.object_key)


def select_possibly_old(view: View, fids: BitMap64, max_mtime_ns: int) -> BitMap64:
    """Return at least those `fids` whose modification time in `view` is at most `max_mtime_ns`.

    Most changes are of recent files, and the row groups around their FIDs have no old file.
    """

    sorted_fids = to_series(fids).to_numpy()

    def clip_to_bounds(bounds: Bounds) -> Fids:
        return clip_fids(sorted_fids, np.array([bounds.first_fid, bounds.last_fid], np.uint64))

    def select_in_groups(run: Run) -> list[Fids]:
        reader, selected, scanned_groups = view.scanner.open_run(run), [], []
        for group, min_mtime_ns in zip(reader.groups, reader.min_mtimes_ns, strict=True):
            if min_mtime_ns <= max_mtime_ns and group.min_point_id <= view.point_id:
                if len(group_fids := clip_to_bounds(group)) < _MIN_SCANNED_FID_COUNT:
                    selected.append(group_fids)
                else:
                    scanned_groups.append(group)
        for groups in _split_groups(scanned_groups):
            rows = reader.read_columns(groups, ["fid", "mtime_ns"])
            old_fids = rows.filter(pl.col("mtime_ns") <= max_mtime_ns)["fid"].to_numpy()
            selected.append(old_fids[match_fids(old_fids, sorted_fids)])
        return selected

    def select_in_run(run: Run) -> list[Fids]:
        if len(run_fids := clip_to_bounds(run)) >= _MIN_SCANNED_FID_COUNT:
            with contextlib.suppress(FidsyncError):  # The lookup may not need this run.
                return select_in_groups(run)
        return [run_fids]

    runs = [run for run in view.list_runs(INODES) if run.overlaps_fids(fids)]
    selected = BitMap64()
    for arrays in filter(None, _map_runs(view.scanner.store, select_in_run, runs)):
        selected |= to_bitmap(pl.Series(np.concat(arrays)))
    return selected


def select_possible_parents(view: View, fids: BitMap64) -> BitMap64:
    """Return at least those `fids` that have entries in `view` or in an earlier point."""

    def select_in_run(run: Run) -> BitMap64:
        try:
            if run.row_count >= MIN_LOOKUP_BLOCK_RUN_ROWS or run.fid_set:
                return view.scanner.select_stored_fids(run, fids)
            groups = view.scanner.open_run(run).groups
            parent_fids = np.concat([view.scanner.read_group_fids(run, group) for group in groups])
            return to_bitmap(pl.Series(parent_fids)) & fids
        except FidsyncError:  # The search may not need this run.
            return fids

    runs = [run for run in view.list_runs(ENTRIES) if run.overlaps_fids(fids)]
    return functools.reduce(
        operator.or_, _map_runs(view.scanner.store, select_in_run, runs), BitMap64()
    )


def _map_runs(store: Store, function: Callable[[Run], T], runs: list[Run]) -> Iterator[T]:
    for start in range(0, len(runs), _CONCURRENT_RUN_COUNT):
        batch = runs[start : start + _CONCURRENT_RUN_COUNT]
        yield from store.call_concurrently(*(functools.partial(function, run) for run in batch))


def _split_groups(groups: Iterable[RowGroup]) -> Iterator[list[RowGroup]]:
    """Yield lists of consecutive row groups, each for one request."""
    for _, items in itertools.groupby(enumerate(groups), lambda item: item[1].index - item[0]):
        while batch := [group for _, group in itertools.islice(items, _GROUPS_PER_READ)]:
            yield batch
