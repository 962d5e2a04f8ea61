"""Reading many runs of one table as a single sorted sequence of row versions."""

import contextlib
import functools
import heapq
import itertools
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator

import cachetools
import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.errors import FidsyncError
from fidsync.repository.format.arrays import Fids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.runs import (
    Bounds,
    RowGroup,
    Run,
    RunReader,
    translate_decoding_errors,
)
from fidsync.repository.format.sections import Section, read_sections
from fidsync.repository.format.tables import CHUNKS, PENDING, Key, Table, get_block_start
from fidsync.repository.query.block_reader import BlockReader
from fidsync.repository.query.cache import (
    CacheMemory,
    RunCache,
    RunCheck,
    estimate_cached_bytes,
    skip_run_check,
)
from fidsync.repository.query.run_set import LAST_UNSORTED_LEVEL, RunSet
from fidsync.repository.query.small_runs import SmallRunMerger
from fidsync.repository.store.base import Store

BATCH_MEMORY_BYTES = 16 << 20

# Its lookups in compacted runs bypass that cache, and its sampling queries would only fill it.
RECEIVER_ROW_CACHE_BYTES = 48 << 20

CACHE_BYTES = 768 << 20  # For indexes, filters, footers, FID sets and level 0 together.
_ROW_CACHE_BYTES = 256 << 20  # Row groups have their own bound, so that a scan evicts no index.
_PARSED_FOOTER_FACTOR = 10  # Its size in memory, relative to the stored one.
_CACHED_RUN_SET_COUNT = 4
_MAX_OPENED_RUN_COUNT = 512
_HISTORY_FIDS_INDEX = -1  # In the cache of the FIDs of row groups.
_FID_SET_INDEX = -1  # In the cache of child FIDs.

BoundsFilter = Callable[[Bounds], bool]
RowFilter = Callable[[pl.DataFrame], pl.DataFrame]


class CachedGroup:
    """A row group that is decoded on demand. Its FIDs cost a twentieth of its rows."""

    def __init__(self, open_run: Callable[[], RunReader], group: RowGroup) -> None:
        reader = open_run()  # Not retained, so that the footer cache can evict it.
        data = reader.fetch_groups([group])
        self.fids = reader.decode_fids([group], data)
        self.decode_rows = functools.cache(lambda: open_run().decode_rows([group], data))
        self.memory_bytes = len(data) + estimate_cached_bytes(group)


class Scanner:
    """Reads runs through LRU caches of footers and decoded row groups. Thread-safe."""

    def __init__(self, store: Store, cache_bytes: int = CACHE_BYTES) -> None:
        self.memory = memory = CacheMemory(cache_bytes)
        self.blocks = BlockReader(store, memory)
        self.small_runs = SmallRunMerger(store, memory)
        self.store = store
        # Small lookups read all tiers at once, which saves about 20 requests in sequence each. It
        # is off because a lookup then cannot stop at the newest version. Turn it on in a process
        # that makes a few lookups on S3. See journal/decisions/large-repository.md.
        self.overlaps_tiers = False
        self._readers = RunCache[RunReader](
            memory, "footer", lambda reader: _PARSED_FOOTER_FACTOR * reader.run.footer_length
        )
        self.resize_row_cache(_ROW_CACHE_BYTES)
        self._child_fids = RunCache[BitMap64](memory, "child FIDs", _measure_bitmap)
        self._group_fids = RunCache[Fids](memory, "group FIDs", lambda fids: fids.nbytes + 512)
        self._run_sets = cachetools.LRUCache[object, RunSet](_CACHED_RUN_SET_COUNT)
        self._used_run_sets = weakref.WeakSet[RunSet]()  # Cached, or held by a view.
        self._lock = threading.Lock()

    def resize_row_cache(self, max_bytes: int) -> None:
        self._groups = RunCache[CachedGroup](
            CacheMemory(max_bytes), "row group", lambda group: group.memory_bytes
        )

    def load_run_set(
        self, manifest: Manifest, list_runs: Callable[[Manifest], list[Run]]
    ) -> RunSet:
        """Return the runs of `manifest`, and evict those that are no longer in use."""
        key = (*manifest.run_pages, *manifest.inline_runs)
        with self._lock:
            run_set = self._run_sets.get(key)
        if run_set is None:
            run_set = RunSet(list_runs(manifest))
            with self._lock:
                self._run_sets[key] = run_set
                self._used_run_sets.add(run_set)
                checksums = set[str]().union(*(item.checksums for item in self._used_run_sets))
            for memory in (self.memory, self._groups.memory):
                memory.retain_runs(checksums)
        return run_set

    def open_run(self, run: Run) -> RunReader:
        return self._readers.get(run) or self._readers.put(run, RunReader(self.store, run))

    def open_small_runs(self, runs: Iterable[Run]) -> None:
        """Read their footers at once. A scan otherwise waits for hundreds of them in turn."""

        def open_run(run: Run) -> None:
            with contextlib.suppress(FidsyncError):  # The scan may end before it needs this run.
                self.open_run(run)

        runs = (
            run for run in runs if run.level <= LAST_UNSORTED_LEVEL and not self._readers.get(run)
        )
        calls = (functools.partial(open_run, run) for run in runs)
        self.store.call_concurrently(*itertools.islice(calls, _MAX_OPENED_RUN_COUNT))

    def read_group(self, run: Run, group: RowGroup) -> CachedGroup:
        return self._groups.get(run, group.index) or self._groups.put(
            run, CachedGroup(lambda: self.open_run(run), group), group.index
        )

    def read_group_fids(self, run: Run, group: RowGroup) -> Fids:
        """These outlive the cached rows, so a lookup fetches a group in vain at most once."""
        if (fids := self._group_fids.get(run, group.index)) is None:
            fids = self._group_fids.put(run, self.read_group(run, group).fids, group.index)
        return fids

    def read_history_fids(self, run: Run, section: Section) -> Fids:
        if (fids := self._group_fids.get(run, _HISTORY_FIDS_INDEX)) is None:
            [data] = read_sections(self.store, [(run.object_key, section)])
            with translate_decoding_errors(run.object_key):
                fids = self._group_fids.put(run, np.frombuffer(data, "<u8"), _HISTORY_FIDS_INDEX)
        return fids

    def read_child_fids(self, run: Run, group: RowGroup) -> BitMap64:
        """Return the `fid` column of a row group of `entries`."""
        if (fids := self._child_fids.get(run, group.index)) is None:
            reader = self.open_run(run)
            column = reader.decode_fids([group], reader.fetch_groups([group]), "fid")
            fids = self._child_fids.put(run, to_bitmap(pl.Series(column)), group.index)
        return fids

    def select_stored_fids(self, run: Run, fids: BitMap64) -> BitMap64:
        """Return at least those of `fids` that the first key column of `run` has."""
        if (stored_fids := run.fids or self._child_fids.get(run, _FID_SET_INDEX)) is None:
            if (stored_fids := self.open_run(run).read_fid_set()) is None:
                return fids
            self._child_fids.put(run, stored_fids, _FID_SET_INDEX)
        return fids & stored_fids

    def scan_versions(
        self,
        table: Table,
        runs: Iterable[Run],
        may_match: BoundsFilter = lambda _: True,
        filter_rows: RowFilter = lambda rows: rows,
        *,
        use_cache: bool = True,
        check_runs: RunCheck = skip_run_check,
    ) -> Iterator[pl.DataFrame]:
        """Yield non-empty batches in the order of `sort_versions`.

        No key spans two batches, and neither does a block of `chunks`.
        `may_match` selects the runs and row groups to read. `filter_rows` receives sorted rows.
        """
        frames: list[pl.DataFrame] = []
        for groups_by_run, next_key in self._plan_batches(filter(may_match, runs), may_match):
            end = get_block_start(next_key) if next_key and table is CHUNKS else next_key
            check_runs(groups_by_run)
            reads = (
                functools.partial(self._read_groups, *item, use_cache)
                for item in groups_by_run.items()
            )
            frames += map(filter_rows, itertools.chain(*self.store.call_concurrently(*reads)))
            heads = [table.slice_range(frame, None, end) for frame in frames]
            frames = [
                frame.slice(head.height)
                for frame, head in zip(frames, heads, strict=True)
                if head.height < frame.height
            ]
            rows = table.concat_rows(heads)
            if rows.height:
                yield sort_versions(table, rows)

    def _plan_batches(
        self, runs: Iterable[Run], may_match: BoundsFilter
    ) -> Iterator[tuple[dict[Run, list[RowGroup]], Key | None]]:
        """Yield row groups by ascending first key, with the first key of those that remain."""
        tiebreakers = itertools.count()
        heap: list[tuple[Key, int, Run, RowGroup | None]]
        heap = sorted((run.first_row_key, next(tiebreakers), run, None) for run in runs)
        self.open_small_runs(run for _, _, run, _ in heap)
        batch: dict[Run, list[RowGroup]] = {}
        memory_bytes = 0
        while heap:
            first_row_key, _, run, group = heapq.heappop(heap)
            if memory_bytes >= BATCH_MEMORY_BYTES:
                yield batch, first_row_key
                batch, memory_bytes = {}, 0
            if group is None:  # A footer is read only when the scan reaches its run.
                for group in filter(may_match, self.open_run(run).groups):
                    heapq.heappush(heap, (group.first_row_key, next(tiebreakers), run, group))
            else:
                batch.setdefault(run, []).append(group)
                memory_bytes += group.memory_bytes
        yield batch, None

    def _read_groups(self, run: Run, groups: list[RowGroup], use_cache: bool) -> list[pl.DataFrame]:
        # A sequential read takes one request, and does not evict the row groups of lookups.
        is_consecutive = groups[-1].index - groups[0].index == len(groups) - 1
        if is_consecutive and (len(groups) > 2 or not use_cache):
            return [self.open_run(run).read_groups(groups)]
        return [self.read_group(run, group).decode_rows() for group in groups]


def _measure_bitmap(fids: BitMap64) -> int:
    return 2 * len(fids.serialize()) + 512


def sort_versions(table: Table, rows: pl.DataFrame) -> pl.DataFrame:
    """Sort by key and point ID. The patches with a key follow its versions."""
    orders = {CHUNKS: ["is_patch", "point_id"], PENDING: ["point_id", "deleted"]}
    columns = table.key_columns + orders.get(table, ["point_id"])
    return rows.sort(columns) if rows.height > 1 else rows
