"""Runs the real compaction policy on run descriptors alone, to compare its constants at any size.

One table receives windows of uniformly random new keys, the worst case for write amplification.
See journal/compaction.md.
"""

import itertools

import numpy as np

from fidsync.repository import levels
from fidsync.repository.runs import Run

KEY_COUNT = 1 << 50
WINDOW_ROWS = 33_000
NO_RECLAIM = levels.ReclaimGoal(
    prune_clock_ns=0, prune_point_id=0, repack_run_keys=set(), clock_ns=0
)

run_ids = itertools.count()


def create_run(first_fid, last_fid, row_count, point_ids, level):
    return Run(
        first_key=(int(first_fid),),
        last_key=(int(last_fid),),
        min_point_id=min(point_ids),
        max_point_id=max(point_ids),
        row_count=int(row_count),
        table="inodes",
        key=str(next(run_ids)),
        size=0,
        checksum="",
        footer_length=0,
        footer_checksum="",
        level=level,
    )


def merge_runs(merge):
    """Split the union of the inputs, each uniform within its bounds, into full runs."""
    fids = sorted({fid for run in merge.inputs for fid in (run.first_fid, run.last_fid + 1)})
    ranks = sum(
        np.interp(fids, [run.first_fid, run.last_fid + 1], [0, run.row_count])
        for run in merge.inputs
    )
    splits = [*range(0, round(ranks[-1]), levels.RUN_ROWS), round(ranks[-1])]
    bounds = itertools.pairwise(np.interp(splits, ranks, fids))
    point_ids = [bound for run in merge.inputs for bound in (run.min_point_id, run.max_point_id)]
    return [
        create_run(start, end - 1, row_count, point_ids, merge.output_level)
        for (start, end), row_count in zip(bounds, np.diff(splits), strict=True)
    ]


def simulate_table(row_counts):
    runs, point_id, written_rows, max_input_rows = [], 0, 0, 0
    for row_count in row_counts:
        while point_id * WINDOW_ROWS < row_count:
            for _ in range(levels.FANOUT):
                point_id += 1
                runs.append(create_run(0, KEY_COUNT, WINDOW_ROWS, [point_id], 0))
            while merge := levels.choose_merge(runs, set(), NO_RECLAIM):
                input_keys = {run.key for run in merge.inputs}
                runs = [run for run in runs if run.key not in input_keys] + merge_runs(merge)
                input_rows = sum(run.row_count for run in merge.inputs)
                written_rows += input_rows
                max_input_rows = max(max_input_rows, input_rows)
        depth = 2 * (levels.FANOUT - 1) + max(run.level for run in runs) - 1
        print(
            f"fanout {levels.FANOUT}, {row_count:,} rows: "
            f"write amplification {1 + written_rows / row_count:.1f}, {len(runs)} runs, "
            f"at most {depth} runs per key, largest merge {max_input_rows:,} rows"
        )


if __name__ == "__main__":
    for fanout in (4, 8, 16):
        levels.FANOUT = fanout
        simulate_table([20_000_000, 200_000_000, 2_000_000_000])
