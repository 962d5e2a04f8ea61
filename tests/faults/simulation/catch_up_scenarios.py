"""Scripts of a catch-up whose weights are merged and whose results are saved, and their bugs."""

import contextlib
from collections import Counter

from msgspec.structs import replace

from fidsync.receiver import weights
from fidsync.sender.coordinator import cycle
from fidsync.sender.window import saved_results
from fidsync.sender.window.saved_results import SavedResults
from fidsync.sender.window.steps import WindowSteps
from tests.faults.simulation.flag_scenarios import create_tree, execute_operations, fold_operations
from tests.faults.simulation.scheduler import LocalExecutor
from tests.faults.simulation.steps import Simulation
from tests.faults.wrapping import patch_function

# With these, a few records make a catch-up with several tasks in each step.
THRESHOLDS = {
    "fidsync.control.segments.SEGMENT_RECORD_COUNT": 2,
    "fidsync.sender.window.saved_results._MIN_SAVED_WINDOW_SECONDS": 0,
    "fidsync.sender.window.steps._BUFFERED_RESULTS_PER_SLOT": 1,
    "fidsync.sender.window.steps._MAX_FORWARDED_RECORD_COUNT": 0,
    "fidsync.sender.window.steps._MIN_CATCH_UP_RECORD_COUNT": 10,
    "fidsync.sender.window.steps._SCANNED_RECORDS_PER_SLOT": 6,
    "fidsync.sender.window.weights._MAX_OVERLAPPING_RUN_COUNT": 0,
    "fidsync.sender.window.weights._WEIGHTS_PER_TASK": 3,
}


class SavingExecutor(LocalExecutor):
    """Saves each result, and loads those of a resumed plan, as the dispatcher does."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.executed_tasks, self.saved_results = Counter(), None

    def _execute_task(self, task):
        return self.saved_results.load_or_execute(self._count_and_execute, task)

    def _count_and_execute(self, task):
        result = super()._execute_task(task)
        self.executed_tasks[type(task).__name__] += 1
        return result


class SavingSimulation(Simulation):
    """Only for scripts with one coordinator at a time and without a backfill job."""

    executor_class = SavingExecutor


@contextlib.contextmanager
def save_results(executor):
    def publish_window(original, coordinator, base, is_resumed, *arguments):
        executor.saved_results = SavedResults(executor, base.plan_id, is_resumed, lambda f: f())
        return original(coordinator, base, is_resumed, *arguments)

    with patch_function(cycle.Coordinator, "_publish_window", publish_window):
        yield


def create_backlog(simulation):
    """Flags name the directories a and b. Only records name c and d."""
    create_tree(simulation, "mkdir d")
    fold_operations(
        simulation,
        *("link a/x b/link", "rename b/z a/y", "unlink a/z", "create a/z", "create a/new"),
        *("create b/new", "create a/temporary", "chmod b/y"),
    )
    execute_operations(
        simulation,
        *("rename a/new a/renamed", "unlink a/temporary", "rename b/x c/moved", "unlink c/y"),
        *("create d/first", "create d/second", "rename d/first c/x", "create c/temporary"),
        *("rename c/z d/z", "unlink c/temporary", "rename d/second d/third"),
    )


def finish_a_range_early():
    """A merge task stops before the last row of its range."""

    def read_weight_runs(original, *arguments):
        *frames, last_frame = sorted(original(*arguments), key=len)
        return [*frames, last_frame[:-1]]

    return patch_function(weights, "read_weight_runs", read_weight_runs)


def finish_a_step_early():
    """A step ends while the range of its last task has no result."""

    def stream_results(original, steps, tasks, task_count):
        return iter(list(original(steps, tasks, task_count))[: max(task_count - 1, 1)])

    return patch_function(WindowSteps, "stream_results", stream_results)


def save_a_result_without_its_runs():
    """A successor then takes a range for finished whose rows the window does not have."""

    def save_result(original, results, task_hash, result):
        return original(results, task_hash, replace(result, runs=[]))

    return patch_function(saved_results.SavedResults, "_save_result", save_result)
