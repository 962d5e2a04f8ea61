"""Runs a compaction policy on the keys of one table, in simulated time. A key stands for many rows.

python -m experiments.compaction_levels --files 2000000000 [--leveled]

An initial sync is followed by ordinary windows and a prune. `--leveled` selects the former policy.
The results are in journal/decisions/tiered-compaction.md.
"""

import heapq
import itertools
from collections import Counter
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from experiments import leveled_compaction
from fidsync.repository.format.fid_ranges import get_range_index
from fidsync.repository.format.runs import ROW_GROUP_ROWS, Bounds, Run
from fidsync.repository.maintenance import levels
from fidsync.repository.maintenance.key_density import choose_split_fids

ROWS_PER_KEY = 1024
KEYS_PER_RUN = levels.RUN_ROWS // ROWS_PER_KEY
MERGED_ROWS_PER_SECOND = 280_000  # Of one thread, as measured on separate machines.
MERGE_DELAY_SECONDS = 1.0  # The claim, the first read, the last write and the commit.
WALK_WINDOW_SECONDS = 30
WALK_TASK_KEYS = 100_000 // ROWS_PER_KEY
WALK_QUEUE_TASKS = 64
TASKS_PER_RANGE = 8
SHARD_COUNT = 8
CLIENT_COUNT = 256  # Each creates files in its own sequence.
OLD_KEY_FRACTION = 0.15
NO_RECLAIM = levels.ReclaimGoal(0, -1, set(), 0)


def compute_fids(indexes):
    """Like the simulator's base: every fourth sequence of each shard has 2^17 files."""
    sequences, object_ids = np.divmod(indexes // SHARD_COUNT, 1 << 17)
    return ((indexes % SHARD_COUNT + 1) << 50) + (sequences << 22) + object_ids


def create_bounds(keys, point_ids=(0,)):
    return {
        "first_row_key": (int(keys[0]),),
        "last_row_key": (int(keys[-1]),),
        "min_point_id": min(point_ids),
        "max_point_id": max(point_ids),
        "row_count": len(keys) * ROWS_PER_KEY,
    }


class Table:
    def __init__(self, is_leveled, slot_count):
        self.is_leveled, self.slot_count, self.is_initial_sync = is_leveled, slot_count, True
        self.runs, self.keys, self.jobs = {}, {}, []
        self.ids, self.counts = itertools.count(), Counter()
        self.time = self.point_id = 0
        self.goal = NO_RECLAIM
        self.generator = np.random.default_rng(0)

    def create_run(self, keys, point_ids):
        key = str(next(self.ids))
        self.keys[key] = keys
        fields = {"size": 0, "checksum": "", "footer_length": 0, "footer_checksum": ""}
        return Run(**create_bounds(keys, point_ids), **fields, table="inodes", object_key=key)

    def publish_window(self, key_arrays, interval_seconds):
        self.compact_until(self.time + interval_seconds)
        self.point_id += 1
        for keys in key_arrays:
            run = self.create_run(np.sort(keys), [self.point_id])
            self.runs[run.object_key] = run
            self.counts["published"] += run.row_count

    def compact_until(self, end_time):
        self.start_jobs()
        while self.jobs and self.jobs[0][0] <= end_time:
            self.time, _, merge = heapq.heappop(self.jobs)
            self.finish_merge(merge)
            self.start_jobs()
        if end_time < np.inf:
            self.time = end_time

    def start_jobs(self):
        while len(self.jobs) < self.slot_count and (merge := self.choose_merge()):
            seconds = sum(run.row_count for run in merge.inputs) / MERGED_ROWS_PER_SECOND
            end_time = self.time + seconds + MERGE_DELAY_SECONDS
            heapq.heappush(self.jobs, (end_time, next(self.ids), merge))

    def choose_merge(self):
        claimed_keys = {run.object_key for _, _, job in self.jobs for run in job.inputs}
        arguments = self.runs.values(), claimed_keys, self.goal
        if self.is_leveled:
            return leveled_compaction.choose_merge(*arguments)
        return levels.choose_merge(*arguments, is_initial_sync=self.is_initial_sync)

    def split_keys(self, merge, arrays):
        keys = np.sort(np.concat(arrays))
        if self.is_leveled:
            parts = np.split(keys, keys.searchsorted(merge.split_fids))
            steps = ((part, range(0, len(part), KEYS_PER_RUN)) for part in parts)
            return [part[start:][:KEYS_PER_RUN] for part, starts in steps for start in starts]
        step = ROW_GROUP_ROWS // ROWS_PER_KEY
        groups = [
            Bounds(**create_bounds(array[start : start + step]))
            for array in arrays
            for start in range(0, len(array), step)
        ]
        fids = choose_split_fids(groups, [group.row_count / levels.RUN_ROWS for group in groups])
        return list(
            filter(len, np.split(keys, keys.searchsorted(sorted([*fids, *merge.split_fids]))))
        )

    def finish_merge(self, merge):
        arrays = [self.keys.pop(self.runs.pop(run.object_key).object_key) for run in merge.inputs]
        point_ids = [i for run in merge.inputs for i in (run.min_point_id, run.max_point_id)]
        outputs = [self.create_run(keys, point_ids) for keys in self.split_keys(merge, arrays)]
        output_levels = [merge.output_level] * len(outputs)
        if not self.is_leveled:
            output_levels = levels.choose_output_levels(merge, outputs, list(self.runs.values()))
        for run, level in zip(outputs, output_levels, strict=True):
            self.runs[run.object_key] = replace(run, level=level, clock_ns=next(self.ids))
        self.counts["merges"] += 1
        self.counts["merged"] += sum(run.row_count for run in outputs)

    def measure_lookups(self, fids):
        """Return the runs that enclose each FID, and the tiers in which a lookup finds those."""
        run_counts, tiers = np.zeros(len(fids)), {}
        for run in self.runs.values():
            span = slice(fids.searchsorted(run.first_fid), fids.searchsorted(run.last_fid, "right"))
            run_counts[span] += 1
            tier = run.level, run.max_point_id * (run.level < levels.FIRST_SORTED_LEVEL)
            tiers.setdefault(tier, np.zeros(len(fids)))[span] = 1
        return run_counts, sum(tiers.values())

    def print_state(self, label, samples):
        run_counts, tier_counts = np.concat(samples, axis=1)
        runs, amplification = (
            self.runs.values(),
            1 + self.counts["merged"] / self.counts["published"],
        )
        whole_runs = (
            r for r in runs if get_range_index(r.first_fid) == get_range_index(r.last_fid)
        )
        whole_share = sum(run.row_count for run in whole_runs) / sum(run.row_count for run in runs)
        print(
            f"{label}: write amplification {amplification:.1f}"
            f" in {self.counts['merges']} merges; runs per lookup {run_counts.mean():.1f}, at most"
            f" {run_counts.max():.0f}, in {tier_counts.mean():.1f} tiers; {whole_share:.0%} of the"
            f" rows in runs of one range; {sorted(Counter(run.level for run in runs).items())}",
            flush=True,
        )


def run_experiment(
    files: int = 2_000_000_000,
    files_per_second: int = 1_000_000,
    seconds: Annotated[int, typer.Option(help="Of each load after the initial sync.")] = 1200,
    slots: Annotated[int, typer.Option(help="Concurrent merges of this table.")] = 24,
    settles: Annotated[bool, typer.Option(help="Wait for compaction before each load.")] = False,
    leveled: bool = False,
):
    table = Table(leveled, slots)
    generator = table.generator
    fids = np.sort(compute_fids(generator.integers(files, size=2000)))
    # The order of a walk is unrelated to that of FIDs. Its tasks take ranges of a short queue.
    window_key_count = min(files_per_second * WALK_WINDOW_SECONDS, files) // ROWS_PER_KEY
    for _ in range(round(files / ROWS_PER_KEY / window_key_count)):
        keys = compute_fids(generator.integers(files, size=window_key_count))
        queues = np.array_split(keys, -(-len(keys) // (WALK_TASK_KEYS * WALK_QUEUE_TASKS)))
        size = WALK_TASK_KEYS * TASKS_PER_RANGE
        ranges = (r for q in queues for r in np.array_split(np.sort(q), -(-len(q) // size)))
        tasks = [
            keys[index::TASKS_PER_RANGE] for keys in ranges for index in range(TASKS_PER_RANGE)
        ]
        table.publish_window(tasks, WALK_WINDOW_SECONDS)
    table.is_initial_sync, end_time = False, table.time
    for delay_seconds in (0, 60, 180):
        table.compact_until(end_time + delay_seconds)
        table.print_state(f"{delay_seconds} s after the sync", [table.measure_lookups(fids)])
    file_count = files
    for changes_per_second in (40_000, 400_000):
        if settles:
            start_time = table.time
            table.compact_until(np.inf)
            label = f"idle {table.time - start_time:.0f} s later"
            table.print_state(label, [table.measure_lookups(fids)])
        table.counts.clear()
        samples, interval_seconds = [], 5
        key_count = changes_per_second * interval_seconds * 5 // 6 // ROWS_PER_KEY
        for _ in range(seconds // interval_seconds):
            old_indexes = generator.integers(files, size=int(OLD_KEY_FRACTION * key_count))
            numbers = file_count - files + np.arange(key_count - len(old_indexes)) * ROWS_PER_KEY
            rounds, offsets = np.divmod(numbers // CLIENT_COUNT, 1 << 17)
            clients = generator.integers(CLIENT_COUNT, size=len(numbers))
            sequences = (files >> 20) + 1 + (rounds * CLIENT_COUNT + clients) // SHARD_COUNT
            new_indexes = ((sequences << 17) + offsets) * SHARD_COUNT + clients % SHARD_COUNT
            file_count += len(numbers) * ROWS_PER_KEY
            keys = compute_fids(np.append(old_indexes, new_indexes))
            table.publish_window([keys], interval_seconds)
            samples.append(table.measure_lookups(fids))
        table.print_state(f"{changes_per_second} changes/s", samples)
    table.compact_until(np.inf)
    table.counts = Counter(published=sum(run.row_count for run in table.runs.values()))
    table.goal = levels.ReclaimGoal(next(table.ids), table.point_id, set(), clock_ns=None)
    table.compact_until(np.inf)
    table.print_state("after a prune", [table.measure_lookups(fids)])


if __name__ == "__main__":
    typer.run(run_experiment)
