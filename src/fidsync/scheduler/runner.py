"""Streams tasks through a pool of workers."""

import queue
import threading
from collections.abc import Callable, Generator, Iterable
from typing import Protocol, TypeVar

from fidsync.rpc.cancellation import CancellationToken, cancellation_scope, check_cancellation

TaskT = TypeVar("TaskT")
ResultT = TypeVar("ResultT")

_POLL_INTERVAL_SECONDS = 0.1


class Workers(Protocol):
    def count_slots(self) -> int:
        """Return how many tasks may run at once."""


def run_tasks(
    tasks: Iterable[TaskT | None], execute_task: Callable[[TaskT], ResultT], workers: Workers
) -> Generator[tuple[TaskT, ResultT]]:
    """Yield each task with its result, in the order of completion.

    A task is taken from `tasks` only when it can start. None means that there is none until the
    next result, or ends the run if no task is running. The first error is raised, and cancels the
    other tasks.
    """
    remaining_tasks, token, running_count = iter(tasks), CancellationToken(), 0
    outcomes = queue.SimpleQueue[tuple[TaskT, ResultT | Exception]]()

    def run_task(task: TaskT) -> None:
        try:
            with cancellation_scope(token):
                outcomes.put((task, execute_task(task)))
        except Exception as error:
            outcomes.put((task, error))

    def fill_slots() -> None:
        nonlocal running_count
        while running_count < workers.count_slots():
            if (task := next(remaining_tasks, None)) is None:
                return
            threading.Thread(target=run_task, args=[task], daemon=True).start()
            running_count += 1

    try:
        fill_slots()
        while running_count:
            check_cancellation()
            try:
                task, outcome = outcomes.get(timeout=_POLL_INTERVAL_SECONDS)
            except queue.Empty:
                fill_slots()
                continue
            if isinstance(outcome, Exception):
                raise outcome
            running_count -= 1
            fill_slots()
            yield task, outcome
            fill_slots()
    finally:
        token.cancel()
