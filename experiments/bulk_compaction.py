"""Replays the compaction policy on the level-1 runs that a large initial sync leaves.

python -m experiments.bulk_compaction --windows 7 --window-runs 30

Each window has keys from the whole key space, in disjoint full runs. A row stands for 1,024. The
result is the number of times that a row is merged, and moved without a merge, until all is sorted.
"""

import argparse
import itertools
from collections import Counter

import numpy as np

from fidsync.repository.format.runs import Run
from fidsync.repository.maintenance import levels

ROWS_PER_KEY = 1024
KEYS_PER_RUN = levels.RUN_ROWS // ROWS_PER_KEY
GOAL = levels.ReclaimGoal(0, 0, frozenset(), clock_ns=0)


def create_runs(keys, split_fids, level, point_id, counter):
    for partition in np.split(keys, keys.searchsorted(split_fids)):
        for start in range(0, len(partition), KEYS_PER_RUN):
            part, index = partition[start : start + KEYS_PER_RUN], next(counter)
            run = Run(
                first_row_key=(int(part[0]),),
                last_row_key=(int(part[-1]),),
                min_point_id=point_id,
                max_point_id=point_id,
                row_count=len(part) * ROWS_PER_KEY,
                table="inodes",
                object_key=str(index),
                size=0,
                checksum="",
                footer_length=0,
                footer_checksum="",
                level=level,
                clock_ns=index,
            )
            yield run, part


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--windows", type=int, default=7)
    parser.add_argument("--window-runs", type=int, default=30)
    arguments = parser.parse_args()
    generator, counter, runs, counts = np.random.default_rng(1), itertools.count(), {}, Counter()
    for point_id in range(1, arguments.windows + 1):
        keys = np.sort(generator.integers(1 << 40, size=arguments.window_runs * KEYS_PER_RUN))
        runs.update(create_runs(keys, [], 1, point_id, counter))
    key_count = sum(map(len, runs.values()))
    while merge := levels.choose_merge(runs, frozenset(), GOAL):
        keys = np.sort(np.concat([runs.pop(run) for run in merge.inputs]))
        point_id = max(run.max_point_id for run in merge.inputs)
        outputs = dict(create_runs(keys, merge.split_fids, merge.output_level, point_id, counter))
        counts["moved" if len(merge.inputs) == len(outputs) == 1 else "merged"] += len(keys)
        runs |= outputs
    print({name: round(count / key_count, 2) for name, count in counts.items()})
    print("runs by level:", sorted(Counter(run.level for run in runs).items()))


if __name__ == "__main__":
    main()
