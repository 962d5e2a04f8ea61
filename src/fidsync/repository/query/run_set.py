"""The live runs of one manifest, arranged for searching."""

import collections
import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fidsync.repository.format.runs import Run
from fidsync.repository.format.search_keys import encode_row_keys
from fidsync.repository.format.tables import Table
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.small_runs import MAX_MERGED_BYTES

LAST_UNSORTED_LEVEL = 1


def is_small(run: Run) -> bool:
    return run.memory_bytes > 0 and not run.block_index


class Overlaps(NamedTuple):
    """The runs of a tier that overlap some key ranges, each with the span of those."""

    runs: NDArray[np.object_]
    max_point_ids: NDArray[np.int64]
    bounds: NDArray[np.intp]  # Each row has the start and the end of a span.

    def list_spans(self) -> list[tuple[Run, slice]]:
        return list(zip(self.runs.tolist(), map(slice, *self.bounds.T.tolist()), strict=True))

    def select_needed(self, final_ids: NDArray[np.int64]) -> "Overlaps":
        """Omit each run whose rows are all older than the `final_ids` of all its ranges."""
        if not len(self.runs):
            return self
        min_ids = np.minimum.reduceat(np.append(final_ids, 0), self.bounds.ravel())[::2]
        is_needed = min_ids <= self.max_point_ids
        return Overlaps(self.runs[is_needed], self.max_point_ids[is_needed], self.bounds[is_needed])


class Tier:
    """Runs of about the same age, which a lookup searches at once: a window, or a sorted level."""

    def __init__(self, runs: list[Run]) -> None:
        runs = sorted(runs, key=lambda run: run.first_row_key)
        self._runs = np.fromiter(runs, np.object_)
        self._min_point_ids = np.array([run.min_point_id for run in runs], np.int64)
        self._max_point_ids = np.array([run.max_point_id for run in runs], np.int64)
        self._first_keys = encode_row_keys([run.first_row_key for run in runs])
        self._last_keys = encode_row_keys([run.last_row_key for run in runs])
        self.is_disjoint = bool((self._last_keys[:-1] <= self._first_keys[1:]).all())
        self.has_large_runs = not all(map(is_small, runs))
        small_runs = [run for run in runs if is_small(run)]
        fits_in_memory = sum(run.memory_bytes for run in small_runs) <= MAX_MERGED_BYTES
        self.small_runs = small_runs if fits_in_memory else []

    def find_runs(self, ranges: KeyRanges) -> list[tuple[Run, slice]]:
        """Return each run that overlaps some of `ranges`, with the span of those."""
        return self.find_overlaps(ranges, np.iinfo(np.int64).max).list_spans()

    def find_overlaps(self, ranges: KeyRanges, point_id: int) -> Overlaps:
        """Omit the runs that have only rows after `point_id`."""
        starts = ranges.last_keys.searchsorted(self._first_keys, "left")
        ends = ranges.first_keys.searchsorted(self._last_keys, "right")
        indexes = ((starts < ends) & (self._min_point_ids <= point_id)).nonzero()[0]
        bounds = np.array([starts[indexes], ends[indexes]]).T
        return Overlaps(self._runs[indexes], self._max_point_ids[indexes], bounds)


class TableRuns:
    """The runs of one table and epoch."""

    def __init__(self) -> None:
        self.runs: list[Run] = []  # Newest first.

    @functools.cached_property
    def tiers(self) -> list[Tier]:
        """Usually newest first. Only the speed of a lookup depends on that."""
        runs_by_age = collections.defaultdict(list)
        for run in self.runs:
            is_unsorted = run.level <= LAST_UNSORTED_LEVEL
            runs_by_age[run.level, -run.max_point_id * is_unsorted].append(run)
        return [Tier(runs_by_age[age]) for age in sorted(runs_by_age)]


class RunSet:
    def __init__(self, runs: Sequence[Run]) -> None:
        self.checksums = {run.checksum for run in runs}
        self._tables: dict[tuple[int, str], TableRuns] = collections.defaultdict(TableRuns)
        for run in sorted(runs, key=lambda run: run.max_point_id, reverse=True):
            self._tables[run.epoch, run.table].runs.append(run)

    def get_table(self, epoch: int, table: Table) -> TableRuns:
        return self._tables[epoch, table.name]
