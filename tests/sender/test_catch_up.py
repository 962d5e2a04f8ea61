"""The parts of a catch-up that bound its cost, and the estimate of its progress."""

import functools
import itertools
import random
from types import SimpleNamespace

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import split_fids
from fidsync.changelog.indexes import IndexRange
from fidsync.changelog.merge import sum_weights
from fidsync.protocol.receiver import MergeTask, WeightsResult, select_sample_keys
from fidsync.protocol.results import TaskOutput, TaskResult, WindowId
from fidsync.protocol.tasks import InodeTask, ScanResult, ScanTask
from fidsync.receiver.weights import merge_weight_runs
from fidsync.repository.format import runs as runs_module
from fidsync.repository.format.runs import read_run
from fidsync.repository.format.tables import WEIGHTS
from fidsync.repository.repository import Repository
from fidsync.repository.store.directory import DirectoryStore
from fidsync.scheduler.runner import run_tasks
from fidsync.sender.window import catch_up, weights
from fidsync.sender.window.steps import WindowSteps

WINDOW = WindowId(1, 1, "snapshot")


@pytest.mark.parametrize("max_fid", [20_000, 1 << 24, 1 << 62])
def test_parts_of_a_fid_set_equal_those_of_its_list(max_fid):
    values = sorted(random.Random(1).sample(range(max_fid), 10_000))
    fids = BitMap64(values)
    assert list(map(list, split_fids(fids, 999))) == [
        values[start : start + 999] for start in range(0, len(values), 999)
    ]
    assert not split_fids(BitMap64(), 999)


def write_weight_runs(repository, key_ranges):
    output, generator, sample_keys = TaskOutput(WINDOW, repository.store.put), random.Random(1), []
    for keys in key_ranges:
        rows = [
            (fid, b"%d" % generator.randrange(3), 7, generator.choice([-1, 1]))
            for fid in sorted(generator.sample(keys, 64))
        ]
        output.write_rows(WEIGHTS, frame := pl.DataFrame(rows, WEIGHTS.schema, orient="row"))
        sample_keys += select_sample_keys(frame, 32)
    return WeightsResult(output.runs, sample_keys=sample_keys)


def sum_runs(repository, runs):
    return sum_weights(pl.concat(read_run(repository.store, run) for run in runs))


@pytest.fixture
def repository(tmp_path):
    return Repository(DirectoryStore(tmp_path))


def test_merge_keeps_the_sums_and_leaves_few_overlapping_runs(repository, monkeypatch):
    monkeypatch.setattr(weights, "_WEIGHTS_PER_TASK", 150)
    monkeypatch.setattr(runs_module, "ROW_GROUP_ROWS", 8)
    original = write_weight_runs(repository, [range(1, 200)] * 100)
    tasks = weights.create_merge_tasks(WINDOW, original, BitMap64([50]))
    merged = WeightsResult().merge_results(merge_weight_runs(repository, task) for task in tasks)

    expected = sum_runs(repository, original.runs).remove(parent_fid=50)
    assert sum_runs(repository, merged.runs).equals(expected)
    assert {len(task.weight_runs) for task in tasks} == {10}
    assert max(run.row_count for run in merged.runs) < 2 * 150
    assert sum(run.first_row_key <= (100, b"1") <= run.last_row_key for run in merged.runs) <= 10


def test_more_parts_than_row_groups_keep_the_sums(repository):
    runs = write_weight_runs(repository, [range(1, 65)] * 3).runs
    tasks = (MergeTask(WINDOW, runs, index, 20, BitMap64()) for index in range(20))
    merged = WeightsResult().merge_results(merge_weight_runs(repository, task) for task in tasks)
    assert sum_runs(repository, merged.runs).equals(sum_runs(repository, runs))


def test_disjoint_runs_are_not_merged(repository):
    listing = write_weight_runs(repository, [range(i, i + 64) for i in range(0, 6400, 64)])
    assert not weights.create_merge_tasks(WINDOW, listing, BitMap64())


def test_late_task_bounds_the_results_that_wait_for_it():
    def run_first_task_last(tasks, _task_count):
        first_task = next(tasks)
        yield from ((task, task) for task in itertools.takewhile(bool, tasks))
        started_counts.append(len(started_tasks))
        yield from ((task, task) for task in itertools.chain([first_task], tasks))

    def create_task(index):
        started_tasks.append(TaskResult(read_runs=BitMap64([index])))
        return started_tasks[-1]

    started_tasks, started_counts = [], []
    executor = SimpleNamespace(run_tasks=run_first_task_last, count_slots=lambda: 4)
    results = WindowSteps(1, None, executor, 0).stream_results(map(create_task, range(100)), 100)
    assert [result.read_runs.min() for result in results] == list(range(100))
    assert started_counts == [10]


def test_step_without_slots_does_not_end_as_if_it_were_finished():
    executor = SimpleNamespace(count_slots=lambda: 0)
    executor.run_tasks = lambda tasks, _: run_tasks(tasks, lambda task: task, executor)
    with pytest.raises(ValueError, match="shorter"):
        WindowSteps(1, None, executor, 0).collect_results([TaskResult()])


def scan_log(tracker, record_count, flagged_directories):
    indexes = IndexRange(0, record_count)
    task = ScanTask(WINDOW, "mds0", indexes, indexes, 0)
    tracker.start_step(1)(task, ScanResult(flagged_directories=flagged_directories))


def test_ordinary_window_is_no_catch_up():
    scan_log(tracker := catch_up.CatchUpTracker(), 9_999_999, BitMap64())
    assert tracker.estimate_progress() is None


def test_time_left_follows_the_recent_rate(monkeypatch):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(catch_up, "time", clock)
    scan_log(tracker := catch_up.CatchUpTracker(), 800_000_000, BitMap64())
    progress = tracker.estimate_progress()
    assert (progress.record_count, progress.seconds_left) == (800_000_000, None)

    task = InodeTask(**dict.fromkeys(InodeTask.__struct_fields__))
    finish_task = functools.partial(tracker.start_step(1000), task, None)
    for _ in range(200):  # A successor loads these results at once.
        finish_task()
    for clock.now in range(1, 301):
        finish_task()
    # The rest is 500 tasks of 1 s, and the publication.
    assert 500 < tracker.estimate_progress().seconds_left < 600
    clock.now += 120
    assert tracker.estimate_progress().seconds_left is None
