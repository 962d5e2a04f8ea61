"""The former, leveled compaction policy, which `compaction_levels --leveled` runs.

Level 0 holds the runs of published windows, and level 1 the merged runs of consecutive windows.
Runs in both overlap freely. From level 2 on, a key is in at most one run per level, and each level
has a capacity; a compaction moves one key range down by one level. The versions of a key usually
get older from level to level. A backfill job adds old rows above newer ones, so only efficiency
depends on that order: rows that hide each other meet when the upper one descends.

A large table is divided into key ranges, at whose bounds all outputs are split. Merges of
different ranges then share no run, so several receivers can work on one table.
"""

import bisect
import dataclasses
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence, Set

from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS

RUN_ROWS = 1 << 20
RUN_BYTES = 64 << 20
FIRST_SORTED_LEVEL = 2
FIRST_SORTED_LEVEL_RUNS = 8  # Its capacity, in full runs.
# Between the capacities of consecutive levels; see journal/decisions/compaction.md.
LEVEL_RATIO = 4
FANOUT = 8  # Windows per merge in level 0, and runs in level 1.
MAX_OVERLAPPING_INPUTS = 256  # A merge holds one row group of each in memory.
_MAX_LEVEL_0_ROWS = 400_000  # Each process that serves lookups keeps its small runs decoded.
MAX_PARTITION_COUNT = 8
RUNS_PER_PARTITION = 8  # At least, in the sorted levels.

# After points are pruned, the runs of a table are rewritten at about this rate to free their rows.
RECLAIM_ROWS_PER_SECOND = 50_000
MIN_RECLAIM_INTERVAL_SECONDS = 3.0
# Of `keep_all_seconds`. An earlier rewrite would free less than this share of a run's history.
MIN_RECLAIMED_FRACTION = 1 / 8


@dataclasses.dataclass(frozen=True)
class Merge:
    inputs: list[Run]  # Of one table and epoch.
    output_level: int
    split_fids: Sequence[int] = ()  # Sorted. Each starts a new output run.


@dataclasses.dataclass(frozen=True)
class ReclaimGoal:
    """Selects the runs to rewrite in order to free space, whatever the size of their level."""

    prune_clock_ns: int
    prune_point_id: int
    repack_run_keys: Set[str]
    clock_ns: int | None  # The current time, or None to reclaim without a rate limit.
    deletion_run_keys: Sequence[str] = ()  # With much data of deleted files, the most first.
    keep_all_seconds: float = 0


def choose_merge(
    runs: Iterable[Run], claimed_keys: Set[str], goal: ReclaimGoal, *, level_0_only: bool = False
) -> Merge | None:
    """Return the most urgent merge that uses no claimed run."""
    tables: dict[tuple[int, str], list[Run]] = defaultdict(list)
    for run in runs:
        tables[run.epoch, run.table].append(run)
    runs_by_key = {run.object_key: run for run in itertools.chain(*tables.values())}
    trees = [_Tree(table_runs, claimed_keys, goal) for table_runs in tables.values()]
    trees.sort(key=lambda tree: len(tree.unsorted_runs), reverse=True)
    steps: list[Callable[[_Tree], Iterator[Merge]]] = [_Tree.merge_windows]
    if not level_0_only:
        for key in goal.deletion_run_keys:
            due = runs_by_key.get(key)
            if due and due.level >= FIRST_SORTED_LEVEL and key not in claimed_keys:
                return Merge([due], due.level)
        steps += [_Tree.drain_full_levels, _Tree.flush_unsorted_runs, _Tree.reclaim_sorted_runs]
    for step, tree in itertools.product(steps, trees):
        for merge in step(tree):
            if claimed_keys.isdisjoint(run.object_key for run in merge.inputs):
                return merge
    return None


def may_have_duplicates(run: Run) -> bool:
    """Whether release 0.3 can have coalesced several versions of a block in `run`."""
    is_coalesced = run.table == CHUNKS.name and run.level >= FIRST_SORTED_LEVEL
    return is_coalesced and not run.is_deduplicated and run.min_point_id < run.max_point_id


def find_overlapping(runs: Iterable[Run], sources: list[Run]) -> list[Run]:
    first_row_key = min(run.first_row_key for run in sources)
    last_row_key = max(run.last_row_key for run in sources)
    return [
        run
        for run in runs
        if run.first_row_key <= last_row_key and first_row_key <= run.last_row_key
    ]


def choose_split_fids(sorted_runs: list[Run]) -> list[int]:
    """Return FIDs that divide the runs into ranges of similar size.

    Each is the number with the most trailing zero bits near its quantile. It therefore rarely
    changes as the table grows, and all receivers agree on it without storing it.
    """
    fids = sorted(run.first_fid for run in sorted_runs if not _is_small(run))
    count = min(1 << (len(fids) // (2 * RUNS_PER_PARTITION)).bit_length(), MAX_PARTITION_COUNT)
    split_fids = set()
    for index in range(1, count):
        low, high = (fids[len(fids) * (3 * index + side) // (3 * count)] for side in (-1, 1))
        zero_bit_count = max((low ^ high).bit_length() - 1, 0)
        split_fids.add(high >> zero_bit_count << zero_bit_count)
    return sorted(split_fids)


class _Tree:
    """The runs of one table and epoch. Each public method yields candidates, the best first."""

    def __init__(self, runs: list[Run], claimed_keys: Set[str], goal: ReclaimGoal) -> None:
        self._claimed_keys = claimed_keys
        self._goal = goal
        interval = max(
            _count_rows(runs) / RECLAIM_ROWS_PER_SECOND,
            goal.keep_all_seconds * MIN_RECLAIMED_FRACTION,
            MIN_RECLAIM_INTERVAL_SECONDS,
        )
        self._reclaim_interval_ns = interval * 1e9
        self._sorted_runs = [run for run in runs if run.level >= FIRST_SORTED_LEVEL]
        self._sorted_runs.sort(key=lambda run: (run.level, run.clock_ns))
        by_level = itertools.groupby(self._sorted_runs, lambda run: run.level)
        self._levels = {level: list(level_runs) for level, level_runs in by_level}
        self.unsorted_runs = [run for run in runs if run.level < FIRST_SORTED_LEVEL]
        self.unsorted_runs.sort(
            key=lambda run: (run.min_point_id, run.max_point_id, run.first_row_key)
        )
        self._split_fids = choose_split_fids(self._sorted_runs)

    def merge_windows(self) -> Iterator[Merge]:
        for is_eligible, group in itertools.groupby(
            self.unsorted_runs, lambda run: run.level == 0 and self._is_unclaimed(run)
        ):
            runs = list(group)
            # The batches of a backfill job share a point ID.
            commit_count = len({(run.min_point_id, run.clock_ns) for run in runs})
            is_full = commit_count >= FANOUT or len(runs) >= MAX_OVERLAPPING_INPUTS // 2
            is_full |= commit_count > 1 and _count_rows(runs) >= _MAX_LEVEL_0_ROWS
            if is_eligible and (is_full or (self._split_fids and any(map(self._is_due, runs)))):
                yield Merge(_limit_inputs(runs), 1, self._split_fids)

    def drain_full_levels(self) -> Iterator[Merge]:
        for level, runs in reversed(self._levels.items()):
            if _count_rows(filter(self._is_unclaimed, runs)) > _get_capacity(level):
                oldest = itertools.islice(filter(self._is_unclaimed, runs), 2 * FANOUT)
                merges = [self._merge_into([run], level + 1) for run in oldest]
                # Prefer the range that rewrites the fewest rows per row moved.
                merges.sort(key=lambda merge: _count_rows(merge.inputs) / merge.inputs[0].row_count)
                yield from merges

    def flush_unsorted_runs(self) -> Iterator[Merge]:
        level = FIRST_SORTED_LEVEL
        if _count_rows(self._levels.get(level, [])) > 2 * _get_capacity(level):
            return
        partitions: dict[int, list[Run]] = defaultdict(list)
        for run in self.unsorted_runs:
            if run.level or not self._split_fids:  # Runs of level 0 are split first.
                partitions[self._find_partition(run)].append(run)
        for runs in partitions.values():
            if sum(run.level == 1 for run in runs) >= FANOUT or any(map(self._is_due, runs)):
                oldest = list(itertools.takewhile(self._is_unclaimed, runs))
                if oldest:
                    yield self._merge_into(_limit_inputs(oldest), level)

    def reclaim_sorted_runs(self) -> Iterator[Merge]:
        for run in filter(self._is_due, filter(self._is_unclaimed, self._sorted_runs)):
            yield self._merge_into([run], run.level + self._has_runs_below(run))

    def _merge_into(self, sources: list[Run], level: int) -> Merge:
        source_keys = {run.object_key for run in sources}
        targets = [run for run in self._levels.get(level, []) if run.object_key not in source_keys]
        inputs = sources + find_overlapping(targets, sources)
        # Absorbing a small predecessor bounds the run count when keys only grow, or ranges shrink.
        first_run = min(inputs, key=lambda run: run.first_row_key)
        predecessors = [run for run in targets if run.last_row_key < first_run.first_row_key]
        neighbor = max(predecessors, key=lambda run: run.last_row_key, default=None)
        if (
            neighbor
            and self._is_unclaimed(neighbor)
            and _is_small(neighbor)
            and self._find_partition(neighbor) == self._find_partition(first_run)
        ):
            inputs.append(neighbor)
        return Merge(inputs, level, self._split_fids)

    def _find_partition(self, run: Run) -> int:
        return bisect.bisect_right(self._split_fids, run.first_fid)

    def _is_due(self, run: Run) -> bool:
        goal = self._goal
        if run.object_key in goal.repack_run_keys or run.object_key in goal.deletion_run_keys:
            return True
        if may_have_duplicates(run):
            return True
        if goal.clock_ns is not None and goal.clock_ns - run.clock_ns < self._reclaim_interval_ns:
            return False
        # Its own rows may be unneeded, or may hide unneeded rows in lower levels.
        return run.clock_ns < goal.prune_clock_ns or (
            run.min_point_id <= goal.prune_point_id and self._has_runs_below(run)
        )

    def _has_runs_below(self, run: Run) -> bool:
        return run.level < FIRST_SORTED_LEVEL or any(
            level > run.level and find_overlapping(runs, [run])
            for level, runs in self._levels.items()
        )

    def _is_unclaimed(self, run: Run) -> bool:
        return run.object_key not in self._claimed_keys


def _limit_inputs(runs: list[Run]) -> list[Run]:
    """Return the longest prefix that one merge may take, and at least one run."""
    row_counts = itertools.accumulate(run.row_count for run in runs[:MAX_OVERLAPPING_INPUTS])
    return runs[: max(sum(count <= _get_capacity(FIRST_SORTED_LEVEL) for count in row_counts), 1)]


def _get_capacity(level: int) -> int:
    return int(FIRST_SORTED_LEVEL_RUNS * RUN_ROWS * LEVEL_RATIO ** (level - FIRST_SORTED_LEVEL))


def _is_small(run: Run) -> bool:
    return run.row_count < RUN_ROWS // 2 and run.size < RUN_BYTES // 2


def _count_rows(runs: Iterable[Run]) -> int:
    return sum(run.row_count for run in runs)
