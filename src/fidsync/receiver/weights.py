"""Reads runs of entry weights, and merges groups of them before the reduce step of a catch-up."""

import bisect
import itertools
from concurrent.futures import ThreadPoolExecutor

import polars as pl

from fidsync.changelog.columns import is_in_bitmap
from fidsync.changelog.merge import sum_weights
from fidsync.protocol.frames import decode_frame
from fidsync.protocol.receiver import MergeTask, WeightsResult, select_sample_keys
from fidsync.protocol.results import TaskOutput
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import WEIGHTS, Key
from fidsync.repository.repository import Repository

_CONCURRENT_READ_COUNT = 16


def merge_weight_runs(repository: Repository, task: MergeTask) -> WeightsResult:
    """The sums stay partial, so only the reduce step can find them invalid."""
    output = TaskOutput(task.window, repository.store.put)
    frames = read_weight_runs(repository, task.weight_runs, *_select_range(repository, task))
    is_ignored = is_in_bitmap(task.ignored_directories, "parent_fid")
    weights = sum_weights(WEIGHTS.concat_rows(frames).remove(is_ignored))
    output.write_rows(WEIGHTS, weights)
    return WeightsResult(output.runs, sample_keys=select_sample_keys(weights))


def read_weight_runs(
    repository: Repository, runs: list[Run], start: Key | None, end: Key | None
) -> list[pl.DataFrame]:
    """Return the rows with `start <= key < end`."""

    def read_weights(run: Run) -> pl.DataFrame:
        """Return a copy, because a slice would retain a whole row group of each run."""
        rows = repository.scanner.open_run(run).read_range(start, end)
        # The oldest format has no binary views, which share the buffer of all names.
        stream = rows.write_ipc_stream(None, compat_level=pl.CompatLevel.oldest())
        return decode_frame(stream.getvalue())

    with ThreadPoolExecutor(_CONCURRENT_READ_COUNT) as executor:
        return list(executor.map(read_weights, runs))


def _select_range(repository: Repository, task: MergeTask) -> tuple[Key | None, Key | None]:
    """Divide the runs at the first keys of their row groups, into parts of about equal size.

    The parts of one group run on different receivers. If their ranges had a gap, weights would
    be lost, so a change of this rule needs a new request type.
    """
    with ThreadPoolExecutor(_CONCURRENT_READ_COUNT) as executor:
        readers = list(executor.map(repository.scanner.open_run, task.weight_runs))
    groups = sorted((g.first_row_key, g.row_count) for reader in readers for g in reader.groups)
    row_counts = list(itertools.accumulate(row_count for _, row_count in groups))

    def find_bound(part_index: int) -> Key | None:
        if part_index in (0, task.part_count):
            return None
        return groups[bisect.bisect(row_counts, row_counts[-1] * part_index // task.part_count)][0]

    return find_bound(task.part_index), find_bound(task.part_index + 1)
