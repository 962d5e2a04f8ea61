"""Decides whether weight runs are merged before the reduce step, and in which groups. No I/O.

The run of a scan or resolve task can span all keys, so each reduce task would read a row group of
every run. A merge of R runs in groups of sqrt(R) leaves each task of both steps about sqrt(R) runs.
"""

import itertools
import math
import statistics
from collections.abc import Sequence

from pyroaring import BitMap64

from fidsync.protocol.receiver import MergeTask, WeightsResult
from fidsync.protocol.results import WindowId
from fidsync.repository.format.tables import Key

_MAX_OVERLAPPING_RUN_COUNT = 96  # With fewer, the reads cost less than storing the weights again.
_PROBED_KEY_COUNT = 16
_WEIGHTS_PER_TASK = 500_000


def create_merge_tasks(
    window: WindowId, weights: WeightsResult, ignored_directories: BitMap64
) -> list[MergeTask]:
    """Return no task if few runs overlap, as those of listings do."""
    runs = weights.runs
    if len(runs) <= _MAX_OVERLAPPING_RUN_COUNT:
        return []
    keys: Sequence[Key] = weights.sample_keys or [run.first_row_key for run in runs]
    overlap_count = statistics.mean(
        sum(run.first_row_key <= key <= run.last_row_key for run in runs)
        for key in keys[:: len(keys) // _PROBED_KEY_COUNT + 1]
    )
    if overlap_count <= _MAX_OVERLAPPING_RUN_COUNT:
        return []
    group_count, tasks = math.isqrt(len(runs)), []
    bounds = (len(runs) * index // group_count for index in range(group_count + 1))
    for group in (runs[start:end] for start, end in itertools.pairwise(bounds)):
        part_count = -(-sum(run.row_count for run in group) // _WEIGHTS_PER_TASK)
        tasks += [
            MergeTask(window, group, part_index, part_count, ignored_directories)
            for part_index in range(part_count)
        ]
    return tasks
