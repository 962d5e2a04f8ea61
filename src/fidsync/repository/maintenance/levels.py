"""The compaction policy: which runs to merge next, and the level of each output. No I/O.

Level 0 holds the runs of published windows, and level 1 the small merged runs of consecutive
windows. From level 2 on, the level of a run follows from its density: its share of the table's rows
in its key range. Once `LEVEL_RATIO` runs of a level overlap at a key, they are merged with each
other, and never with the denser runs below. A row is therefore rewritten about once per level, and
merges of different key ranges share no run. See journal/decisions/tiered-compaction.md.

Only efficiency depends on levels. Rows that hide each other meet at the latest when the deeper run
is rewritten to free space, together with all runs above it.
"""

import bisect
import dataclasses
import enum
import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence, Set

from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.maintenance.key_density import estimate_layer_rows

RUN_ROWS = 1 << 20
RUN_BYTES = 64 << 20
FIRST_SORTED_LEVEL = 2
LEVEL_RATIO = 4  # Between the densities of consecutive levels.
FANOUT = 8  # Windows per merge in level 0.
INITIAL_SYNC_OVERLAP_COUNT = 6  # It looks up few files, so it merges later than at `LEVEL_RATIO`.
MAX_OVERLAPPING_INPUTS = 128  # A merge holds one row group of each in memory.
MAX_MERGED_RUNS = 16  # In full runs. A merge of level 0 takes half as many.
_MAX_LEVEL_0_ROWS = 400_000  # Each process that serves lookups keeps its small runs decoded.

# After points are pruned, the runs of a table are rewritten at about this rate to free their rows.
RECLAIM_ROWS_PER_SECOND = 50_000
MIN_RECLAIM_INTERVAL_SECONDS = 3.0
# Of `keep_all_seconds`. An earlier rewrite would free less than this share of a run's history.
MIN_RECLAIMED_FRACTION = 1 / 8


class MergeScope(enum.IntEnum):
    """The merges that a thread takes. Each includes the previous ones."""

    WINDOWS = 0  # Of level 0.
    OVERLAPS = 1  # Those that make lookups cheaper.
    ALL = 2  # Those that free space.


@dataclasses.dataclass(frozen=True)
class Merge:
    inputs: list[Run]  # Of one table and epoch.
    output_level: int  # The least. See `choose_output_levels`.
    split_fids: Sequence[int] = ()  # Sorted. Each starts a new output run, whatever its size.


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
    runs: Iterable[Run],
    claimed_keys: Set[str],
    goal: ReclaimGoal,
    scope: MergeScope = MergeScope.ALL,
    *,
    is_initial_sync: bool = False,
) -> Merge | None:
    """Return the most urgent merge that uses no claimed run."""
    tables: dict[tuple[int, str], list[Run]] = defaultdict(list)
    for run in runs:
        tables[run.epoch, run.table].append(run)
    trees = [_Tree(table_runs, claimed_keys, goal) for table_runs in tables.values()]
    trees.sort(key=lambda tree: len(tree.recent_runs), reverse=True)

    def generate_merges() -> Iterator[Merge]:
        for tree in trees:
            yield from tree.merge_windows()
        if scope >= MergeScope.ALL and goal.deletion_run_keys:
            runs_by_key = {run.object_key: run for run in itertools.chain(*tables.values())}
            for run in filter(None, map(runs_by_key.get, goal.deletion_run_keys)):
                if run.level >= FIRST_SORTED_LEVEL and run.object_key not in claimed_keys:
                    yield Merge([run], run.level)
        if scope >= MergeScope.OVERLAPS:
            for tree in trees:
                yield from tree.merge_level_1()
            min_count = INITIAL_SYNC_OVERLAP_COUNT if is_initial_sync else LEVEL_RATIO
            overlaps = [(runs, tree) for tree in trees for runs in tree.find_overlaps(min_count)]
            for runs, tree in sorted(overlaps, key=lambda item: -len(item[0])):
                yield tree.merge_overlapping(runs)
        if scope >= MergeScope.ALL:
            merges = (merge for tree in trees for merge in itertools.islice(tree.reclaim_runs(), 1))
            yield from sorted(merges, key=lambda merge: merge.inputs[0].clock_ns)

    return next(generate_merges(), None)


def choose_output_levels(merge: Merge, outputs: list[Run], other_runs: list[Run]) -> list[int]:
    """`other_runs` are the runs of the table that are no inputs of `merge`."""
    if not outputs or (merge.output_level < FIRST_SORTED_LEVEL and _count_rows(outputs) < RUN_ROWS):
        return [merge.output_level] * len(outputs)
    layer_sizes = estimate_layer_rows([*outputs, *other_runs])[: len(outputs)] / RUN_ROWS
    return [
        max(FIRST_SORTED_LEVEL + max(int(math.log(size, LEVEL_RATIO)), 0), merge.output_level)
        for size in layer_sizes
    ]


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


class _Tree:
    """The runs of one table and epoch. The methods that yield merges yield the best first."""

    def __init__(self, runs: list[Run], claimed_keys: Set[str], goal: ReclaimGoal) -> None:
        self._runs, self._claimed_keys, self._goal = runs, claimed_keys, goal
        self.recent_runs = [run for run in runs if run.level < FIRST_SORTED_LEVEL]
        self.recent_runs.sort(
            key=lambda run: (run.min_point_id, run.max_point_id, run.first_row_key)
        )

    @functools.cached_property
    def _levels(self) -> dict[int, list[Run]]:
        """The unclaimed runs of each level, in the order of their first keys."""
        runs_by_level = defaultdict(list)
        for run in sorted(filter(self._is_unclaimed, self._runs), key=lambda r: r.first_row_key):
            runs_by_level[run.level].append(run)
        return runs_by_level

    def merge_windows(self) -> Iterator[Merge]:
        for is_eligible, group in itertools.groupby(
            self.recent_runs, lambda run: run.level == 0 and self._is_unclaimed(run)
        ):
            runs = list(group)
            # The batches of a backfill job share a point ID.
            commit_count = len({(run.min_point_id, run.clock_ns) for run in runs})
            is_full = commit_count >= FANOUT or len(runs) >= MAX_OVERLAPPING_INPUTS
            is_full |= _count_rows(runs) >= (_MAX_LEVEL_0_ROWS if commit_count > 1 else RUN_ROWS)
            if is_eligible and is_full:
                yield Merge(_limit_inputs(runs, MAX_MERGED_RUNS // 2), 1)

    def merge_level_1(self) -> Iterator[Merge]:
        """A lookup searches these runs in turn, whether they overlap or not."""
        runs = [run for run in self.recent_runs if run.level == 1 and self._is_unclaimed(run)]
        if len(runs) >= min(FANOUT, LEVEL_RATIO):
            yield Merge(self._add_small_predecessor(_limit_inputs(runs)), FIRST_SORTED_LEVEL)

    def find_overlaps(self, min_count: int) -> Iterator[list[Run]]:
        """Yield for each level the most runs that enclose one key, if there are `min_count`."""
        for level, runs in self._levels.items():
            if level >= FIRST_SORTED_LEVEL and len(runs) >= min_count:
                last_keys = sorted(run.last_row_key for run in runs)
                counts = [
                    count - bisect.bisect_left(last_keys, run.first_row_key)
                    for count, run in enumerate(runs, 1)
                ]
                if (count := max(counts)) >= min_count:
                    key = runs[counts.index(count)].first_row_key
                    yield [run for run in runs if run.first_row_key <= key <= run.last_row_key]

    def merge_overlapping(self, runs: list[Run]) -> Merge:
        """Add the enclosed runs of their level, so that all outputs are about equally dense."""
        keys = {run.object_key for run in runs}
        start, end = runs[0].first_fid, max(run.last_fid for run in runs)
        enclosed_runs = [
            run
            for run in self._levels[runs[0].level]
            if start <= (run.first_fid + run.last_fid) // 2 <= end and run.object_key not in keys
        ]
        return Merge(_limit_inputs(runs + enclosed_runs), FIRST_SORTED_LEVEL)

    def reclaim_runs(self) -> Iterator[Merge]:
        """Merge due runs with those that overlap them in their level and above it."""
        upper_runs: list[Run] = []
        for level, runs in sorted(self._levels.items()):
            # The rows of later points cannot make a row unneeded.
            upper_runs += [run for run in runs if run.min_point_id <= self._goal.prune_point_id]
            flags = self._match_due_runs(runs, upper_runs)
            if indexes := list(itertools.compress(range(len(runs)), flags)):
                # In key order, a rotation slower than its rate limit would never reach the end.
                start = min((runs[index].clock_ns, index) for index in indexes)[1]
                end = [*flags, False].index(False, start)
                yield self._merge_due_runs(runs[start:end], upper_runs)
            if level == 0:  # Lookups would suffer if its runs waited for a long merge.
                upper_runs.clear()

    def _match_due_runs(self, runs: list[Run], upper_runs: list[Run]) -> list[bool]:
        goal = self._goal
        interval_seconds = max(
            _count_rows(self._runs) / RECLAIM_ROWS_PER_SECOND,
            goal.keep_all_seconds * MIN_RECLAIMED_FRACTION,
            MIN_RECLAIM_INTERVAL_SECONDS,
        )
        max_clock_ns = math.inf if goal.clock_ns is None else goal.clock_ns - interval_seconds * 1e9
        first_keys = sorted(run.first_row_key for run in upper_runs)
        last_keys = sorted(run.last_row_key for run in upper_runs)

        def may_free_rows(run: Run) -> bool:
            if run.clock_ns < goal.prune_clock_ns:
                return True
            if run.min_point_id > goal.prune_point_id:
                return False
            overlap_count = bisect.bisect_right(first_keys, run.last_row_key)
            overlap_count -= bisect.bisect_left(last_keys, run.first_row_key)  # Includes `run`.
            return overlap_count > 1 or run.level < FIRST_SORTED_LEVEL  # Those move no file data.

        return [
            self._is_requested(run) or (run.clock_ns <= max_clock_ns and may_free_rows(run))
            for run in runs
        ]

    def _merge_due_runs(self, due_runs: list[Run], upper_runs: list[Run]) -> Merge:
        """`due_runs` are consecutive in one level. The first is always an input."""
        first_run = due_runs[0]
        if first_run.level >= FIRST_SORTED_LEVEL and self._is_requested(first_run):
            return Merge([first_run], first_run.level)
        others = (run for run in upper_runs if run is not first_run)
        # Several runs share the cost of wider ones. One alone is not stored again if unchanged.
        is_alone = not _is_small(first_run) and not find_overlapping(others, [first_run])
        sources = [first_run] if is_alone else _limit_inputs(due_runs, MAX_MERGED_RUNS // 2)
        keys = {run.object_key for run in sources}
        others = (run for run in upper_runs if run.object_key not in keys)
        inputs = _limit_inputs(sources + find_overlapping(others, sources))
        # The sparse rest of a wider run must not extend a dense output over other deep runs.
        keys = {run.object_key for run in inputs}
        start, end = first_run.first_fid, max(run.last_fid for run in sources)
        neighbors = [
            run
            for run in self._runs
            if run.level >= max(first_run.level, FIRST_SORTED_LEVEL) and run.object_key not in keys
        ]
        starts = [run.last_fid + 1 for run in neighbors if run.last_fid < start]
        ends = [run.first_fid for run in neighbors if run.first_fid > end]
        split_fids = [*sorted(starts)[-1:], *sorted(ends)[:1]] if inputs != sources else []
        if first_run.level < FIRST_SORTED_LEVEL:
            inputs, split_fids = self._add_small_predecessor(inputs), []
        return Merge(inputs, FIRST_SORTED_LEVEL, split_fids)

    def _add_small_predecessor(self, inputs: list[Run]) -> list[Run]:
        """This bounds the run count when keys only grow."""
        first_row_key = min(run.first_row_key for run in inputs)
        predecessors = (
            run
            for run in self._runs
            if run.level >= FIRST_SORTED_LEVEL and run.last_row_key < first_row_key
        )
        run = max(predecessors, key=lambda run: run.last_row_key, default=None)
        return [*inputs, run] if run and self._is_unclaimed(run) and _is_small(run) else inputs

    def _is_requested(self, run: Run) -> bool:
        goal, key = self._goal, run.object_key
        is_listed = key in goal.repack_run_keys or key in goal.deletion_run_keys
        return is_listed or may_have_duplicates(run)

    def _is_unclaimed(self, run: Run) -> bool:
        return run.object_key not in self._claimed_keys


def _limit_inputs(runs: list[Run], full_run_count: int = MAX_MERGED_RUNS) -> list[Run]:
    """Return the longest prefix with the rows of `full_run_count` runs, and at least two runs."""
    row_counts = itertools.accumulate(run.row_count for run in runs[:MAX_OVERLAPPING_INPUTS])
    return runs[: max(sum(count <= full_run_count * RUN_ROWS for count in row_counts), 2)]


def _is_small(run: Run) -> bool:
    return run.row_count < RUN_ROWS // 2 and run.size < RUN_BYTES // 2


def _count_rows(runs: Iterable[Run]) -> int:
    return sum(run.row_count for run in runs)
