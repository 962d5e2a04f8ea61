"""Finding the versions of a batch of keys in all runs of a table."""

import array
import dataclasses
import functools
import itertools
from collections.abc import Iterator

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.repository.format.arrays import clip_fids, drop_duplicates, match_fids
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import ENTRIES, Table
from fidsync.repository.query.cache import RunCheck
from fidsync.repository.query.key_ranges import KeyRanges, select_fids
from fidsync.repository.query.run_set import Tier, is_small
from fidsync.repository.query.scanner import Scanner

MIN_MERGING_RANGE_COUNT = 4  # Fewer lookups, as of a path, decode only the row groups they need.
_CONCURRENT_SEARCH_COUNT = 8  # Other requests need the store's threads too.


def lookup_versions(
    scanner: Scanner,
    table: Table,
    tiers: list[Tier],
    ranges: KeyRanges,
    point_id: int,
    check_runs: RunCheck,
    *,
    includes_history: bool = False,
) -> Iterator[pl.DataFrame]:
    """Yield, in any order, at least the versions that decide the keys in `ranges` at `point_id`.

    The result has only the FIDs of `ranges`, but can have some versions of their other keys. A row
    can occur twice. With `includes_history`, it has all versions up to `point_id`.
    """
    # For the FID of each range, the point ID of the newest row found that hides all older ones.
    final_ids = np.full(len(ranges.fids), -1)
    first_indexes = ranges.fids.searchsorted(ranges.fids)
    open_ranges = ranges
    is_open = np.ones(len(ranges.fids), np.bool_)
    for tier in tiers:
        if tier.min_point_id > point_id:
            continue
        was_open, is_open = is_open, final_ids[first_indexes] <= tier.max_point_id
        if (is_open != was_open).any():
            open_ranges = ranges[is_open]
        open_ids = final_ids[first_indexes[is_open]]
        spans = [
            (run, span)
            for run, span in tier.find_runs(open_ranges)
            if run.min_point_id <= point_id and open_ids[span].min() <= run.max_point_id
        ]
        check_runs(run for run, _ in spans)
        if table is ENTRIES and tier is tiers[-1]:  # Its filters are the largest, and save least.
            open_ranges = dataclasses.replace(open_ranges, probes=None)
        for rows in _search_runs(
            scanner, table, tier, spans, open_ranges, point_id, includes_history
        ):
            yield rows
            if not includes_history and (table.has_resets or len(table.key_columns) == 1):
                point_ids = rows["point_id"].to_numpy()
                is_final = point_ids <= point_id
                if table.has_resets:
                    is_final &= rows["resets_file"].to_numpy()
                indexes = ranges.fids.searchsorted(rows["fid"].to_numpy()[is_final])
                np.maximum.at(final_ids, indexes, point_ids[is_final])


def _search_runs(
    scanner: Scanner,
    table: Table,
    tier: Tier,
    spans: list[tuple[Run, slice]],
    ranges: KeyRanges,
    point_id: int,
    includes_history: bool,
) -> Iterator[pl.DataFrame]:
    other_spans = [(run, span) for run, span in spans if not is_small(run)]
    is_worth_merging = len(other_spans) < len(spans) and len(ranges.fids) >= MIN_MERGING_RANGE_COUNT
    # If a run is damaged, searching them singly fails only the lookups that need it.
    if (
        is_worth_merging
        and tier.small_runs
        and (merged := scanner.small_runs.merge_runs(table, tier.small_runs)) is not None
    ):
        spans = other_spans
        if (rows := select_fids(merged, drop_duplicates(ranges.fids))).height:
            yield rows
    yield from scanner.blocks.search_runs(
        table, [item for item in spans if item[0].block_index], ranges
    )
    # A large window has hundreds of these, and each can cost two reads from another host.
    searches = (
        functools.partial(_search_row_groups, scanner, run, ranges[span], point_id)
        for run, span in spans
        if not run.block_index
        or (run.history_fids and (includes_history or point_id < run.max_point_id))
    )
    while batch := list(itertools.islice(searches, _CONCURRENT_SEARCH_COUNT)):
        yield from itertools.chain(*scanner.store.call_concurrently(*batch))


def _search_row_groups(
    scanner: Scanner, run: Run, ranges: KeyRanges, point_id: int
) -> list[pl.DataFrame]:
    if run.history_fids:  # The lookup blocks have all rows of the other FIDs.
        ranges = ranges[match_fids(ranges.fids, scanner.read_history_fids(run, run.history_fids))]
    if not len(fids := drop_duplicates(ranges.fids)):
        return []
    if not scanner.select_stored_fids(run, BitMap64(array.array("Q", fids.tobytes()))):
        return []
    reader, frames = scanner.open_run(run), []
    for index in ranges.find_overlapping(reader.first_keys, reader.last_keys).tolist():
        if (group := reader.groups[index]).min_point_id <= point_id:
            group_fids = scanner.read_group_fids(run, group)
            if match_fids(clip_fids(fids, group_fids), group_fids).any():
                frames.append(select_fids(scanner.read_group(run, group).decode_rows(), fids))
    return frames
