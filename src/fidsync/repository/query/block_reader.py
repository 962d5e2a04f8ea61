"""Searching the lookup blocks of many runs at once."""

import dataclasses
import itertools
from collections.abc import Iterator, Sequence

import numpy as np
import polars as pl

from fidsync.repository.format.arrays import Fids, drop_duplicates, split_by_size
from fidsync.repository.format.key_filter import match_filter
from fidsync.repository.format.lookup_blocks import BlockIndex, decode_blocks, is_block_intact
from fidsync.repository.format.runs import Run, translate_decoding_errors
from fidsync.repository.format.sections import read_sections, read_verified_ranges
from fidsync.repository.format.tables import ENTRIES, Table
from fidsync.repository.query.cache import RunCache
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.store.base import Store

INDEX_CACHE_BYTES = 512 << 20  # Enough for 2.8 billion rows.
FILTER_CACHE_BYTES = 256 << 20  # Enough for 200 million FIDs.

_FILTER_BYTES_PER_MISS = 16 << 10  # Loading them costs as much as reading a block in vain.
_BATCH_RUN_COUNT = 128
_FETCH_BYTES = 8 << 20


@dataclasses.dataclass
class _CachedIndex:
    index: BlockIndex
    memory_bytes: int
    miss_count: int = 0  # Blocks read in vain since the run's filter was last loaded.


class BlockReader:
    """Thread-safe.

    The filter of a run is loaded only once it would have saved its own cost. The runs that hold
    most old files therefore need none, and a full cache at most doubles the cost of the misses.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self.indexes = RunCache[_CachedIndex](INDEX_CACHE_BYTES, lambda item: item.memory_bytes)
        self.filters = RunCache[bytes](FILTER_CACHE_BYTES, len)

    def search_runs(
        self, table: Table, spans: Sequence[tuple[Run, slice]], ranges: KeyRanges
    ) -> Iterator[pl.DataFrame]:
        """Yield at least the rows of each run in its span of `ranges`, and no row of other FIDs."""
        for start in range(0, len(spans), _BATCH_RUN_COUNT):
            yield from self._search_batch(table, spans[start : start + _BATCH_RUN_COUNT], ranges)

    def _search_batch(
        self, table: Table, spans: Sequence[tuple[Run, slice]], ranges: KeyRanges
    ) -> Iterator[pl.DataFrame]:
        searches = []
        for run, span in spans:
            if ranges.probes is None or (key_filter := self.filters.get(run)) is None:
                searches.append((run, ranges[span]))
                continue
            with translate_decoding_errors(run.object_key):
                matches = match_filter(key_filter, ranges.probes[span])
            if matches.any():
                searches.append((run, ranges[span][matches]))
        runs = [run for run, _ in searches]
        indexes = self._load_indexes(runs)

        requests: list[tuple[str, int, int]] = []
        seeds, block_counts = [], []
        for (run, run_ranges), cached in zip(searches, indexes, strict=True):
            index = cached.index
            positions = run_ranges.find_overlapping(index.keys[:-1], index.keys[1:])
            offsets = index.offsets[positions]
            lengths = index.offsets[1:][positions] - offsets
            requests += zip(itertools.repeat(run.object_key), offsets.tolist(), lengths.tolist())
            seeds += (positions + index.seed).tolist()
            block_counts.append(min(len(positions), len(run_ranges.fids)))

        found_fids = [ranges.fids[:0]]
        for rows in self._read_blocks(table, requests, seeds, ranges.fids):
            found_fids.append(rows.to_series(0).to_numpy())
            yield rows
        if ranges.probes is None:
            return
        hit_counts = _count_fids_by_run(np.concat(found_fids), runs)
        for run, cached, block_count, hit_count in zip(
            runs, indexes, block_counts, hit_counts, strict=True
        ):
            # A block of `entries` with the right directory can still lack the name.
            cached.miss_count += max(block_count - hit_count * (table is not ENTRIES), 0)
            if (
                run.key_filter
                and cached.miss_count * _FILTER_BYTES_PER_MISS >= run.key_filter.length
            ):
                cached.miss_count = 0
                if self.filters.get(run) is None:
                    [data] = read_sections(self._store, [(run.object_key, run.key_filter)])
                    self.filters.put(run, data)

    def _load_indexes(self, runs: list[Run]) -> list[_CachedIndex]:
        cached = list(map(self.indexes.get, runs))
        sections = [
            (run.object_key, run.block_index)
            for run, item in zip(runs, cached, strict=True)
            if run.block_index and not item
        ]
        contents = iter(read_sections(self._store, sections))

        def decode_index(run: Run, data: bytes) -> _CachedIndex:
            with translate_decoding_errors(run.object_key):
                return self.indexes.put(run, _CachedIndex(BlockIndex.decode(data), len(data)))

        return [
            item or decode_index(run, next(contents))
            for run, item in zip(runs, cached, strict=True)
        ]

    def _read_blocks(
        self, table: Table, requests: list[tuple[str, int, int]], seeds: list[int], fids: Fids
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


def _count_fids_by_run(fids: Fids, runs: list[Run]) -> list[int]:
    """Return how many distinct values of the unsorted `fids` are within the bounds of each run."""
    fids = drop_duplicates(np.sort(fids))
    starts = fids.searchsorted(np.array([run.first_fid for run in runs], np.uint64), "left")
    ends = fids.searchsorted(np.array([run.last_fid for run in runs], np.uint64), "right")
    return list(ends - starts)
