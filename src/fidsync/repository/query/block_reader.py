"""Searching the lookup blocks of many runs at once."""

import dataclasses
import itertools
from collections.abc import Generator, Iterator, Sequence, Set

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fidsync.repository.format.arrays import Fids, drop_duplicates, split_by_size
from fidsync.repository.format.key_filter import match_filter
from fidsync.repository.format.lookup_blocks import BlockIndex, decode_blocks, is_block_intact
from fidsync.repository.format.runs import Run, translate_decoding_errors
from fidsync.repository.format.sections import read_sections, read_verified_ranges
from fidsync.repository.format.tables import ENTRIES, Table
from fidsync.repository.query.cache import CacheMemory, RunCache
from fidsync.repository.query.key_ranges import KeyRanges, Selection
from fidsync.repository.store.base import ObjectRange, Store

_FILTER_BYTES_PER_MISS = 16 << 10  # Loading them costs as much as reading a block in vain.
_BATCH_RUN_COUNT = 128  # Their indexes and filters are read at once.
_BATCH_BLOCK_COUNT = 16_384
_FETCH_BYTES = 8 << 20
_MIN_DEFERRED_COUNT = 256  # Reading so many blocks costs more than a second round.

DeferredSpans = list[tuple[Run, NDArray[np.intp]]]


@dataclasses.dataclass
class _CachedIndex:
    index: BlockIndex
    memory_bytes: int
    miss_count: int = 0  # Blocks read in vain since the run's filter was last loaded.


@dataclasses.dataclass
class _Search:
    run: Run
    ranges: KeyRanges
    indexes: NDArray[np.intp]  # Of `ranges`, in those of the whole lookup.
    is_sparse: bool  # The run probably lacks the keys of `ranges`.
    is_filtered: bool = False
    cached: _CachedIndex | None = None
    block_count: int = 0

    def select_ranges(self, is_selected: NDArray[np.bool_]) -> None:
        self.ranges, self.indexes = self.ranges[is_selected], self.indexes[is_selected]

    def apply_filter(self, key_filter: bytes | None) -> None:
        if key_filter is not None and self.ranges.probes is not None:
            with translate_decoding_errors(self.run.object_key):
                self.select_ranges(match_filter(key_filter, self.ranges.probes))
            self.is_filtered = True

    def needs_filter(self) -> bool:
        if self.is_filtered or self.ranges.probes is None or not self.run.key_filter:
            return False
        miss_count = self.is_sparse * len(self.ranges.fids)
        miss_count += self.cached.miss_count if self.cached else 0
        return miss_count * _FILTER_BYTES_PER_MISS >= self.run.key_filter.length


class BlockReader:
    """Thread-safe. A search takes one round of reads, and one more for what is not in `memory`.

    The filter of a run is loaded only once it saves its own cost. The runs that hold most old
    files therefore need none, and a full cache at most doubles the cost of the misses.
    """

    def __init__(self, store: Store, memory: CacheMemory) -> None:
        self._store = store
        self.indexes = RunCache[_CachedIndex](memory, "index", lambda item: item.memory_bytes)
        self.filters = RunCache[bytes](memory, "filter", len)

    def search_runs(
        self,
        table: Table,
        spans: Sequence[tuple[Run, Selection]],
        ranges: KeyRanges,
        sparse_keys: Set[str] = frozenset(),
        *,
        may_defer: bool = False,
    ) -> Generator[pl.DataFrame, None, DeferredSpans]:
        """Yield at least the rows of each run in its span of `ranges`, and no row of other FIDs.

        `sparse_keys` are those of the runs that have only a small share of their table's rows.
        With `may_defer`, a range that matches the filter of one run may be omitted in later runs.
        Those spans are returned. The caller needs them only where the earlier rows hide nothing.
        """
        indexes, deferred = np.arange(len(ranges.fids)), DeferredSpans()
        searches = [
            _Search(run, ranges[span], indexes[span], run.object_key in sparse_keys)
            for run, span in spans
        ]
        is_matched = np.zeros(len(indexes), np.bool_)
        requests: list[ObjectRange] = []
        seeds: list[int] = []
        found_fids = [ranges.fids[:0]]
        for start in range(0, len(searches), _BATCH_RUN_COUNT):
            batch = self._load_sections(searches[start : start + _BATCH_RUN_COUNT])
            if may_defer:
                deferred += _defer_matched_ranges([search for search, _ in batch], is_matched)
            for search, index in batch:
                positions = search.ranges.find_overlapping(index.keys[:-1], index.keys[1:])
                offsets = index.offsets[positions]
                lengths = index.offsets[1:][positions] - offsets
                key = search.run.object_key
                requests += zip(itertools.repeat(key), offsets.tolist(), lengths.tolist())
                seeds += (positions + index.seed).tolist()
                search.block_count = min(len(positions), len(search.ranges.fids))
                search.cached = None  # An evicted index must be freed.
            if len(requests) >= _BATCH_BLOCK_COUNT or start + _BATCH_RUN_COUNT >= len(searches):
                for rows in self._read_blocks(table, requests, seeds, ranges.fids):
                    found_fids.append(rows.to_series(0).to_numpy())
                    yield rows
                requests, seeds = [], []
        if ranges.probes is not None:
            self._count_misses(table, searches, np.concat(found_fids))
        return deferred

    def _load_sections(self, searches: list[_Search]) -> list[tuple[_Search, BlockIndex]]:
        """Apply the filters. Return the searches that have ranges left, with their indexes."""
        for search in searches:
            search.apply_filter(self.filters.get(search.run))
        searches = [search for search in searches if len(search.ranges.fids)]
        for search in searches:
            search.cached = self.indexes.get(search.run)
        unindexed = [search for search in searches if not search.cached]
        unfiltered = [search for search in searches if search.needs_filter()]
        sections = [(item.run.object_key, item.run.block_index) for item in unindexed]
        sections += [(item.run.object_key, item.run.key_filter) for item in unfiltered]
        contents = read_sections(self._store, [(key, item) for key, item in sections if item])
        for search, data in zip(unindexed, contents, strict=False):
            with translate_decoding_errors(search.run.object_key):
                cached = _CachedIndex(BlockIndex.decode(data), len(data))
            search.cached = self.indexes.put(search.run, cached)
        for search, data in zip(unfiltered, contents[len(unindexed) :], strict=True):
            search.apply_filter(self.filters.put(search.run, data))
        return [(search, search.cached.index) for search in searches if search.cached]

    def _count_misses(self, table: Table, searches: list[_Search], found_fids: Fids) -> None:
        hit_counts = _count_fids_by_run(found_fids, [search.run for search in searches])
        for search, hit_count in zip(searches, hit_counts, strict=True):
            if not (search.block_count and (cached := self.indexes.get(search.run))):
                continue
            if search.is_filtered:
                cached.miss_count = 0
            elif search.is_sparse:
                cached.miss_count += search.block_count
            elif table is not ENTRIES:  # Its filters are the largest, and save least.
                cached.miss_count += max(search.block_count - hit_count, 0)

    def _read_blocks(
        self, table: Table, requests: list[ObjectRange], seeds: list[int], fids: Fids
    ) -> Iterator[pl.DataFrame]:
        def fetch_blocks(batch: slice) -> list[bytes]:
            return read_verified_ranges(
                self._store,
                requests[batch],
                lambda index, block: is_block_intact(block, seeds[batch.start + index]),
            )

        lengths = np.array([length for _, _, length in requests], np.int64)
        for batch in split_by_size(lengths, _FETCH_BYTES):
            blocks = fetch_blocks(batch)
            with translate_decoding_errors(f"{requests[batch.start][0]} or one after it"):
                rows = decode_blocks(table, blocks, fids)
            if rows.height:
                yield rows


def _defer_matched_ranges(searches: list[_Search], is_matched: NDArray[np.bool_]) -> DeferredSpans:
    """A file that changes often is in every tier, and usually only its newest row is needed."""
    masks = []
    for search in searches:
        masks.append(is_matched[search.indexes])
        if search.is_filtered:
            is_matched[search.indexes] = True
    if sum(map(np.count_nonzero, masks)) < _MIN_DEFERRED_COUNT:
        return []
    deferred = []
    for search, is_deferred in zip(searches, masks, strict=True):
        deferred.append((search.run, search.indexes[is_deferred]))
        search.select_ranges(~is_deferred)
    return deferred


def _count_fids_by_run(fids: Fids, runs: list[Run]) -> list[int]:
    """Return how many distinct values of the unsorted `fids` are within the bounds of each run."""
    fids = drop_duplicates(np.sort(fids))
    starts = fids.searchsorted(np.array([run.first_fid for run in runs], np.uint64), "left")
    ends = fids.searchsorted(np.array([run.last_fid for run in runs], np.uint64), "right")
    return list(ends - starts)
