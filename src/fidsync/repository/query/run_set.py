"""The live runs of one manifest, arranged for searching."""

import collections
import functools
from collections.abc import Sequence

from fidsync.repository.format.runs import Run
from fidsync.repository.format.search_keys import encode_row_keys
from fidsync.repository.format.tables import Table
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.small_runs import MAX_MERGED_BYTES

LAST_UNSORTED_LEVEL = 1


def is_small(run: Run) -> bool:
    return run.memory_bytes > 0 and not run.block_index


class Tier:
    """Runs of about the same age, which a lookup searches at once: a window, or a sorted level."""

    def __init__(self, runs: list[Run]) -> None:
        self._runs = sorted(runs, key=lambda run: run.first_row_key)
        self._first_keys = encode_row_keys([run.first_row_key for run in self._runs])
        self._last_keys = encode_row_keys([run.last_row_key for run in self._runs])
        self.min_point_id = min(run.min_point_id for run in runs)
        self.max_point_id = max(run.max_point_id for run in runs)
        small_runs = [run for run in self._runs if is_small(run)]
        fits_in_memory = sum(run.memory_bytes for run in small_runs) <= MAX_MERGED_BYTES
        self.small_runs = small_runs if fits_in_memory else []

    def find_runs(self, ranges: KeyRanges) -> list[tuple[Run, slice]]:
        """Return each run that overlaps some of `ranges`, with the span of those."""
        spans = ranges.find_spans(self._first_keys, self._last_keys)
        return [(self._runs[index], span) for index, span in spans]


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
