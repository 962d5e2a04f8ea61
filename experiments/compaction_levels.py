"""Runs the real compaction policy on arrays of keys, at 1/256 of the size and in simulated time.

Usage: python -m experiments.compaction_levels. The results are in journal/decisions/compaction.md.
"""

import heapq
import itertools

import numpy as np
import typer

from fidsync.repository.format.runs import Run
from fidsync.repository.maintenance import levels

SCALE = 256
WINDOW_ROWS = 33_333 // SCALE
MERGED_ROWS_PER_SECOND = 1_200_000 / SCALE
WORKER_COUNT = 4
NO_RECLAIM = levels.ReclaimGoal(0, 0, set(), 0)


class Table:
    def __init__(self):
        self.runs, self.keys, self.jobs = {}, {}, []
        self.ids = itertools.count()
        self.time = self.file_count = self.published_rows = self.merged_rows = self.max_depth = 0

    def add_run(self, keys, point_ids, level):
        run = Run(
            first_row_key=(int(keys[0]),),
            last_row_key=(int(keys[-1]),),
            min_point_id=min(point_ids),
            max_point_id=max(point_ids),
            row_count=len(keys),
            table="inodes",
            object_key=str(next(self.ids)),
            size=0,
            checksum="",
            footer_length=0,
            footer_checksum="",
            level=level,
        )
        self.runs[run.object_key], self.keys[run.object_key] = run, keys

    def publish_window(self, indexes, interval_seconds):
        self.add_run(np.sort((indexes % 8 << 50) + indexes // 8), [next(self.ids)], 0)
        self.file_count = max(self.file_count, indexes.max() + 1)
        self.published_rows += len(indexes)
        self.max_depth = max(self.max_depth, sum(run.level < 2 for run in self.runs.values()))
        end_time = self.time + interval_seconds
        self.compact_until(end_time)
        self.time = end_time

    def compact_until(self, end_time):
        self.start_jobs()
        while self.jobs and self.jobs[0][0] <= end_time:
            self.time, _, merge = heapq.heappop(self.jobs)
            keys = np.sort(np.concatenate([self.keys.pop(run.object_key) for run in merge.inputs]))
            inputs = [self.runs.pop(run.object_key) for run in merge.inputs]
            point_ids = [bound for run in inputs for bound in (run.min_point_id, run.max_point_id)]
            for start in range(0, len(keys), levels.RUN_ROWS):
                self.add_run(keys[start : start + levels.RUN_ROWS], point_ids, merge.output_level)
            self.merged_rows += len(keys) * (len(inputs) > 1)
            self.start_jobs()

    def start_jobs(self):
        while merge := levels.choose_merge(
            self.runs.values(),
            {run.object_key for _, _, job in self.jobs for run in job.inputs},
            NO_RECLAIM,
            level_0_only=len(self.jobs) >= WORKER_COUNT,
        ):
            seconds = sum(run.row_count for run in merge.inputs) / MERGED_ROWS_PER_SECOND
            heapq.heappush(self.jobs, (self.time + seconds, next(self.ids), merge))

    def finish_phase(self, label):
        start_time = self.time
        self.compact_until(np.inf)
        print(
            f"{label}: write amplification {1 + self.merged_rows / self.published_rows:.1f}, "
            f"at most {self.max_depth} runs in levels 0 and 1, "
            f"done {self.time - start_time:.0f} s later"
        )
        self.published_rows = self.merged_rows = self.max_depth = 0


def run_experiment(
    files: int = 67_000_000,
    windows: int = 1000,
    level_2_runs: int = levels.FIRST_SORTED_LEVEL_RUNS,
    level_ratio: int = levels.LEVEL_RATIO,
):
    levels.RUN_ROWS //= SCALE
    levels.FIRST_SORTED_LEVEL_RUNS, levels.LEVEL_RATIO = level_2_runs, level_ratio
    table, generator = Table(), np.random.default_rng(0)
    while table.file_count < files // SCALE:
        table.publish_window(table.file_count + np.arange(levels.RUN_ROWS // 4), 1.3)
    table.finish_phase("initial sync at 200,000 files/s")
    for windows_per_second in (1, 5):
        for _ in range(windows):
            ages = (table.file_count * SCALE) ** generator.random(WINDOW_ROWS)
            old_indexes = table.file_count - 1 - (ages[ages > 5000] / SCALE).astype(np.int64)
            new_indexes = table.file_count + np.arange(WINDOW_ROWS - len(old_indexes))
            table.publish_window(np.append(old_indexes, new_indexes), 1 / windows_per_second)
        table.finish_phase(f"{windows_per_second} windows/s")


if __name__ == "__main__":
    typer.run(run_experiment)
