"""The reduce task: turns entry weights into `entries` rows.

A listed directory needs no separate rule. Its listing has the weight +1 and its entries in the
base have -1, so the same sum yields the difference.
"""

import functools
from collections.abc import Iterator

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, is_in_bitmap, to_bitmap, to_series
from fidsync.changelog.fid import union_bitmaps
from fidsync.changelog.merge import merge_weights, substitute_fids
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import ReduceResult, ReduceTask
from fidsync.protocol.results import TaskOutput
from fidsync.receiver.weights import read_weight_runs
from fidsync.repository.format.arrays import match_fids
from fidsync.repository.format.runs import MIN_LOOKUP_BLOCK_RUN_ROWS, Run
from fidsync.repository.format.tables import ENTRIES, PARENTS, WEIGHTS
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store
from fidsync.repository.store.redundancy import put_redundant

_MAX_BUFFERED_ROWS = 500_000


def reduce_weights(repository: Repository, task: ReduceTask) -> ReduceResult:
    output = TaskOutput(task.window, functools.partial(put_redundant, repository.store))
    output.counters["sent_bytes"] += len(task.weights or b"")
    replacements = []
    linked_fids, unlinked_fids = BitMap64(), BitMap64()
    frames: list[pl.DataFrame] = []
    has_old_fid, has_new_fid = pl.col("old_fid") != 0, pl.col("new_fid") != 0
    rebuilt_fids = _select_rebuilt_directories(repository, task)
    for weights in _read_weight_batches(repository, task):
        changes = merge_weights(weights)
        if rebuilt_fids:
            # A lost tombstone revives its entry, but not the link. The name may have returned.
            links = weights.filter(is_in_bitmap(rebuilt_fids, "parent_fid"), pl.col("weight") > 0)
            links = links.join(changes, ENTRIES.key_columns, "anti")
            output.write_rows(PARENTS, links.select(*ENTRY_SCHEMA))
        output.counters.update(
            changes.select(
                deleted_entry_count=has_old_fid.sum(), inserted_entry_count=has_new_fid.sum()
            ).row(0, named=True)
        )
        replacements.append(changes.select("new_fid", "old_fid").filter(has_new_fid, has_old_fid))
        if task.listed_directories:
            linked_fids |= to_bitmap(changes.filter(has_new_fid)["new_fid"])
            unlinked_fids |= to_bitmap(changes.filter(has_old_fid)["old_fid"])
        frames.append(changes)
        if sum(map(len, frames)) >= _MAX_BUFFERED_ROWS:
            _write_changes(repository.store, output, frames)
            frames.clear()
    _write_changes(repository.store, output, frames)
    return ReduceResult(
        output.runs,
        output.stats,
        [encode_frame(pl.concat(replacements))],
        linked_fids,
        unlinked_fids,
    )


def _select_rebuilt_directories(repository: Repository, task: ReduceTask) -> BitMap64:
    """Return the listed directories of which the base has lost entries."""
    if not task.listed_directories:
        return BitMap64()
    return union_bitmaps(
        damage.select_fids(task.listed_directories)
        for damage in repository.open_plan_view(task.window.plan_id).manifest.damage
        if damage.table == ENTRIES.name  # A walk can list a directory after the repair.
    )


def _select_stored_directories(base: View, directories: BitMap64) -> BitMap64:
    """Return at least those with entries in `base`.

    The directories of a walk lie between those that it has stored, so the bounds of row groups
    exclude almost none.
    """
    scanner, values = base.scanner, to_series(directories).to_numpy()

    def select_directories(run: Run) -> BitMap64:
        if run.fid_set or run.row_count >= MIN_LOOKUP_BLOCK_RUN_ROWS:
            return scanner.select_stored_fids(run, directories)
        groups = (scanner.read_group_fids(run, group) for group in scanner.open_run(run).groups)
        return union_bitmaps(BitMap64(values[match_fids(values, fids)].tolist()) for fids in groups)

    calls = (
        functools.partial(select_directories, run)
        for run in base.list_runs(ENTRIES)
        if run.overlaps_fids(directories)
    )
    return union_bitmaps(scanner.store.call_concurrently(*calls))


def _write_changes(store: Store, output: TaskOutput, frames: list[pl.DataFrame]) -> None:
    if not frames:
        return
    changes, key = pl.concat(frames), ENTRIES.key_columns
    is_removed = pl.col("new_fid") == 0
    fid = pl.when(is_removed).then("old_fid").otherwise("new_fid")
    links = (
        changes.select(*key, fid="new_fid").filter(pl.col("fid") != 0),
        changes.select(*key, fid="old_fid", deleted=True).filter(pl.col("fid") != 0),
    )
    store.call_concurrently(
        lambda: output.write_rows(ENTRIES, changes.select(*key, fid=fid, deleted=is_removed)),
        lambda: output.write_rows(PARENTS, *links),
    )


def _read_weight_batches(repository: Repository, task: ReduceTask) -> Iterator[pl.DataFrame]:
    """Yield all weights of consecutive key ranges.

    The task's range bounds the size of its runs, but not the number of entries in the base.
    """
    frames = read_weight_runs(repository, task.weight_runs, task.start, task.end)
    if task.weights:
        frames.append(WEIGHTS.conform_rows(decode_frame(task.weights)))
    weights = WEIGHTS.concat_rows(frames)
    weights = weights.filter(~is_in_bitmap(task.ignored_directories, "parent_fid"))
    weights = substitute_fids(weights, task.original_fids)
    if task.stripes:
        weights = weights.with_columns(pl.col("parent_fid").replace(task.stripes))
    if task.listed_directories:
        base = repository.open_plan_view(task.window.plan_id)
        directories = _select_stored_directories(base, task.listed_directories)
        weights = weights.sort(WEIGHTS.key_columns) if directories else weights
        for page in base.list_entries(directories, task.start, task.end):
            page_end = (page["parent_fid"][-1], page["name"][-1] + b"\0")
            removals = page.select(*ENTRY_SCHEMA, weight=pl.lit(-1, pl.Int32))
            yield pl.concat([WEIGHTS.slice_range(weights, None, page_end), removals])
            weights = WEIGHTS.slice_range(weights, page_end, None)
    yield weights
