"""Finding the versions of a batch of keys in all runs of a table."""

import array
import functools
import itertools
from collections.abc import Iterable, Iterator

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.errors import CorruptDataError
from fidsync.repository.format.arrays import clip_fids, drop_duplicates, match_fids
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import Table
from fidsync.repository.query.cache import RunCheck
from fidsync.repository.query.key_ranges import IndexedRows, KeyRanges, Selection, select_fids
from fidsync.repository.query.run_set import Overlaps, Tier, is_small
from fidsync.repository.query.scanner import Scanner
from fidsync.repository.store.base import MediaError, ObjectMissingError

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
    merges_small_runs: bool = True,
) -> Iterator[pl.DataFrame]:
    """Yield, in any order, at least the versions that decide the keys in `ranges` at `point_id`.

    The result has only the FIDs of `ranges`, but can have some versions of their other keys. A row
    can occur twice. With `includes_history`, it has all versions up to `point_id`.
    After the last rows, `check_runs` receives the runs on which the result depends.
    """
    lookup = _Lookup(scanner, table, ranges, point_id, includes_history)
    lookup.may_merge = merges_small_runs and len(ranges.fids) >= MIN_MERGING_RANGE_COUNT
    overlaps = {tier: tier.find_overlaps(ranges, point_id) for tier in tiers}
    overlaps = {tier: item for tier, item in overlaps.items() if len(item.runs)}
    dense_tiers = [tier for tier in tiers[-1:] if tier.is_disjoint]  # They have most keys.
    try:
        yield from lookup.search_tiers(overlaps, dense_tiers)
    except (CorruptDataError, MediaError, ObjectMissingError):
        if len(overlaps) == 1:
            raise
        for tier, item in overlaps.items():  # Newer rows may hide all those of the damaged run.
            yield from lookup.search_tiers({tier: item}, dense_tiers)
    for item in overlaps.values():
        check_runs(item.select_needed(lookup.final_ids).runs.tolist())


class _Lookup:
    """Searches what is in memory first, and then reads the blocks of all tiers at once."""

    def __init__(
        self,
        scanner: Scanner,
        table: Table,
        ranges: KeyRanges,
        point_id: int,
        includes_history: bool,
    ) -> None:
        self.may_merge = False
        # For the FID of each range, the point ID of the newest row found that hides all older ones.
        self.final_ids = np.full(len(ranges.fids), -1, np.int64)
        self._first_indexes = ranges.fids.searchsorted(ranges.fids)
        self._scanner = scanner
        self._table = table
        self._ranges = ranges
        self._point_id = point_id
        self._includes_history = includes_history
        self._hides_rows = not includes_history and (
            table.has_resets or len(table.key_columns) == 1
        )
        self._indexes = np.arange(len(ranges.fids))

    def search_tiers(
        self, overlaps: dict[Tier, Overlaps], dense_tiers: list[Tier]
    ) -> Iterator[pl.DataFrame]:
        return map(self._record_rows, self._read_tiers(overlaps, dense_tiers))

    def _read_tiers(
        self, overlaps: dict[Tier, Overlaps], dense_tiers: list[Tier]
    ) -> Iterator[pl.DataFrame]:
        spans: list[tuple[Run, slice]] = []
        sparse_keys: set[str] = set()
        for tier, item in overlaps.items():
            item = item.select_needed(self.final_ids)
            if (merged := self._merge_small_runs(tier, item)) is not None:
                fids = self._ranges.fids[self.final_ids <= item.max_point_ids.max()]
                if (rows := merged.select_fids(drop_duplicates(fids))) is not None:
                    yield rows
                if not tier.has_large_runs:
                    continue
            tier_spans = [s for s in item.list_spans() if merged is None or not is_small(s[0])]
            spans += tier_spans
            if tier not in dense_tiers:
                sparse_keys.update(run.object_key for run, _ in tier_spans)
        yield from self._read_row_groups(item for item in spans if not item[0].block_index)
        search_blocks = functools.partial(
            self._scanner.blocks.search_runs,
            self._table,
            ranges=self._ranges,
            sparse_keys=sparse_keys,
        )
        block_spans = list(self._narrow_spans(item for item in spans if item[0].block_index))
        deferred = yield from search_blocks(block_spans, may_defer=self._hides_rows)
        if block_spans := list(self._narrow_spans(deferred)):
            yield from search_blocks(block_spans)
        yield from self._read_row_groups(
            (run, span)
            for run, span in spans
            if run.history_fids and (self._includes_history or self._point_id < run.max_point_id)
        )

    def _merge_small_runs(self, tier: Tier, overlaps: Overlaps) -> IndexedRows | None:
        """If a run is damaged, searching them singly fails only the lookups that need it."""
        if not (tier.small_runs and any(map(is_small, overlaps.runs))):
            return None
        if self.may_merge:
            return self._scanner.small_runs.merge_runs(self._table, tier.small_runs)
        return self._scanner.small_runs.get_cached_rows(tier.small_runs)

    def _narrow_spans(
        self, spans: Iterable[tuple[Run, Selection]]
    ) -> Iterator[tuple[Run, Selection]]:
        """Omit the ranges for which the rows that were found so far hide those of the run."""
        for run, span in spans:
            if (is_open := self.final_ids[span] <= run.max_point_id).any():
                yield run, span if is_open.all() else self._indexes[span][is_open]

    def _read_row_groups(self, spans: Iterable[tuple[Run, slice]]) -> Iterator[pl.DataFrame]:
        # A large window has hundreds of these, and each can cost two reads from another host.
        scanner, point_id = self._scanner, self._point_id
        searches = (
            functools.partial(_search_row_groups, scanner, run, self._ranges[selection], point_id)
            for run, selection in self._narrow_spans(spans)
        )
        while batch := list(itertools.islice(searches, _CONCURRENT_SEARCH_COUNT)):
            yield from itertools.chain(*scanner.store.call_concurrently(*batch))

    def _record_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        table = self._table
        if self._hides_rows:
            point_ids = rows["point_id"].to_numpy()
            is_final = point_ids <= self._point_id
            if table.has_resets:
                is_final &= rows["resets_file"].to_numpy()
            indexes = self._ranges.fids.searchsorted(rows["fid"].to_numpy()[is_final])
            np.maximum.at(self.final_ids, indexes, point_ids[is_final])
            self.final_ids = self.final_ids[self._first_indexes]
        return rows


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
