"""Streams tasks through a pool of workers, and repeats the slow ones on idle workers."""

import dataclasses
import queue
import threading
import time
from collections.abc import Callable, Generator, Iterable
from typing import Generic, Protocol, TypeVar

from fidsync.rpc.cancellation import CancellationToken, cancellation_scope, check_cancellation

TaskT = TypeVar("TaskT")
ResultT = TypeVar("ResultT")

_MIN_SLOW_TASK_SECONDS = 2.0
_SLOW_TASK_FACTOR = 4
_POLL_INTERVAL_SECONDS = 0.1


class Workers(Protocol):
    def count_slots(self) -> int:
        """Return how many tasks may run at once."""

    def may_repeat(self, task: object, elapsed_seconds: float) -> bool:
        """Return whether a second attempt of a slow task would delay no other task."""


@dataclasses.dataclass(eq=False)
class _RunningTask(Generic[TaskT]):
    task: TaskT
    start_time: float = dataclasses.field(default_factory=time.monotonic)
    token: CancellationToken = dataclasses.field(default_factory=CancellationToken)
    attempt_count: int = 0


def run_tasks(
    tasks: Iterable[TaskT | None], execute_task: Callable[[TaskT], ResultT], workers: Workers
) -> Generator[tuple[TaskT, ResultT]]:
    """Yield each task with its result, in the order of completion.

    A task is taken from `tasks` only when it can start. None means that there is none until the
    next result, or ends the run if no task is running. The first error is raised. Attempts whose
    result is no longer needed are cancelled.
    """
    remaining_tasks, slow_seconds = iter(tasks), _MIN_SLOW_TASK_SECONDS
    running: list[_RunningTask[TaskT]] = []
    outcomes = queue.SimpleQueue[tuple[_RunningTask[TaskT], ResultT | Exception]]()

    def run_attempt(entry: _RunningTask[TaskT]) -> None:
        try:
            with cancellation_scope(entry.token):
                outcomes.put((entry, execute_task(entry.task)))
        except Exception as error:
            outcomes.put((entry, error))

    def start_attempt(entry: _RunningTask[TaskT]) -> None:
        entry.attempt_count += 1
        threading.Thread(target=run_attempt, args=[entry], daemon=True).start()

    def fill_slots() -> None:
        while len(running) < workers.count_slots():
            if (task := next(remaining_tasks, None)) is None:
                return
            running.append(_RunningTask(task))
            start_attempt(running[-1])

    try:
        fill_slots()
        while running:
            check_cancellation()
            try:
                entry, outcome = outcomes.get(timeout=_POLL_INTERVAL_SECONDS)
            except queue.Empty:
                oldest = min(running, key=lambda entry: (entry.attempt_count, entry.start_time))
                seconds = time.monotonic() - oldest.start_time
                is_slow = seconds > slow_seconds and oldest.attempt_count == 1
                if is_slow and workers.may_repeat(oldest.task, seconds):
                    start_attempt(oldest)
                fill_slots()
                continue
            if entry in running:
                if isinstance(outcome, Exception):
                    raise outcome
                running.remove(entry)
                entry.token.cancel()
                duration = time.monotonic() - entry.start_time
                slow_seconds = max(slow_seconds, _SLOW_TASK_FACTOR * duration)
                fill_slots()
                yield entry.task, outcome
                fill_slots()
    finally:
        for entry in running:
            entry.token.cancel()
