"""Running the tasks of an update, with checkpoints."""

import itertools
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from fidsync.recovery.destination.batches import list_batch_tasks, remove_batch, write_batch
from fidsync.recovery.destination.index import (
    FIRST_KEY,
    DestinationIndex,
    DestinationState,
    ProblemKind,
)
from fidsync.recovery.destination.presence import (
    find_absent_links,
    list_presence_tasks,
    record_absent_links,
)
from fidsync.recovery.destination.report import is_expected_refusal
from fidsync.recovery.destination.result import TaskResult
from fidsync.recovery.destination.selection import CopyPlanner
from fidsync.recovery.destination.steps import RESTRICTION_STEP, Step
from fidsync.recovery.destination.tasks import UpdateContext, compute_task_cost
from fidsync.recovery.destination.update import Destination
from fidsync.recovery.points.handle import ViewHandle
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.workers import TaskT, WorkerPool, take_until

CHECKPOINT_INTERVAL_SECONDS = 30.0

# Without privileges, every file of a restore can have the same refusal.
_MAX_PATHS_PER_REFUSAL = 10_000


class UpdateRunner:
    """Continues the update of `state` from its checkpoint."""

    def __init__(
        self,
        destination: Destination,
        index: DestinationIndex,
        state: DestinationState,
        view: ViewHandle,
        pool: WorkerPool,
        report_progress: ReportProgress,
        *,
        existing: Destination | None = None,
        records_signatures: bool = False,
        add_cost: Callable[[int], None] = lambda _cost: None,
    ) -> None:
        assert state.target is not None
        self._destination = destination
        self._index = index
        self._state = state
        self._pool = pool
        self._add_cost = add_cost
        self._report_progress = report_progress
        self._update = UpdateContext(
            view,
            Path(destination.path.name) if existing else destination.path,
            destination.staging_path.name,
            index.path.absolute() if records_signatures else Path(index.path.name),
            state.base,
            state.target,
            records_signatures,
            existing.path if existing else None,
            existing.staging_path.name if existing else "",
        )
        destination.create_staging()

    def run_walk(self, planner: CopyPlanner) -> None:
        """Write the batches of each round, until all directories are listed."""
        index, state = self._index, self._state
        while state.listing:
            tasks = list_batch_tasks(self._update, index)
            for task, result in self._run_with_checkpoints(write_batch, tasks):
                lost_count = sum(problem.kind == ProblemKind.LOST for problem in result.problems)
                state.batched_count += remove_batch(index, task) - lost_count
                self._add_cost(task.cost)
                self._report_progress("Writing small files", state.batched_count, None)
            if state.listing.levels:
                planner.plan_round(self._update.view, self._pool)
                index.commit_state(state)
            else:
                state.listing = None

    def restrict_access(self) -> None:
        """Keep the old permissions of the base's directories from applying to new entries."""
        total_cost = RESTRICTION_STEP.measure_cost(self._index, FIRST_KEY)
        task_cost = compute_task_cost(total_cost, self._pool.count_workers())
        tasks = RESTRICTION_STEP.list_tasks(self._update, self._index, FIRST_KEY, task_cost)
        list(self._pool.run_tasks(RESTRICTION_STEP.run_task, tasks))

    def run_steps(self, steps: list[Step]) -> None:
        index, state = self._index, self._state
        for step in steps[state.step_index :]:
            if total_cost := step.measure_cost(index, state.resume_key):
                self._report_progress(step.description, completed_cost := 0, total_cost)
                task_cost = compute_task_cost(total_cost, self._pool.count_workers())
                tasks = step.list_tasks(self._update, index, state.resume_key, task_cost)
                for task, _ in self._run_with_checkpoints(step.run_task, tasks):
                    state.resume_key = task.end_key
                    completed_cost += task.cost
                    self._add_cost(task.cost)
                    self._report_progress(step.description, completed_cost, total_cost)
            state.step_index, state.resume_key = state.step_index + 1, FIRST_KEY

    def check_presence(self, *, may_be_merged: bool = False) -> None:
        """Record each written entry that the tree lacks as lost, without a commit."""
        index, state = self._index, self._state
        index.connection.execute("PRAGMA cache_spill = OFF")  # Workers are reading the file.
        tasks = [
            task._replace(may_be_merged=may_be_merged)
            for task in list_presence_tasks(self._update, index)
        ]
        # A small restore has one task of each kind, and must not start processes for them.
        pool = self._pool if len(tasks) > 2 else WorkerPool(1)
        for count, (task, links) in enumerate(pool.run_tasks(find_absent_links, tasks), 1):
            record_absent_links(index, state, task, links)
            self._report_progress("Checking entries", count, len(tasks))

    def _run_with_checkpoints(
        self, function: Callable[[TaskT], TaskResult], tasks: Iterable[TaskT]
    ) -> Iterator[tuple[TaskT, TaskResult]]:
        """The caller records each task in the state, which is committed while no task runs."""
        tasks, connection = iter(tasks), self._index.connection
        for first_task in tasks:
            # Changes wait in memory, because workers are reading the file.
            connection.execute("PRAGMA cache_spill = OFF")
            others = take_until(tasks, time.monotonic() + CHECKPOINT_INTERVAL_SECONDS)
            for task, result in self._pool.run_tasks(
                function, itertools.chain([first_task], others)
            ):
                self._record_result(result)
                yield task, result
            if self._update.records_signatures:
                self._destination.write_checkpoint_count(self._state.checkpoint_count + 1)
                self._state.checkpoint_count += 1
            self._destination.sync_writes()
            self._index.commit_state(self._state)
            connection.execute("PRAGMA cache_spill = ON")

    def _record_result(self, result: TaskResult) -> None:
        counts = self._state.failure_counts
        if self._update.records_signatures:
            self._index.set_signatures(result.signatures)
        for problem in result.problems:
            if problem.kind == ProblemKind.ATTRIBUTE:
                counts[problem.reason] = counts.get(problem.reason, 0) + 1
            is_retried = self._update.records_signatures and not is_expected_refusal(problem.reason)
            if is_retried or counts.get(problem.reason, 0) <= _MAX_PATHS_PER_REFUSAL:
                self._index.add_problems([problem])
