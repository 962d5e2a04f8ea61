"""A process pool for work that the GIL would serialize."""

import itertools
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import Self, TypeVar

from fidsync.processes import create_process_pool, reduce_garbage_collection, translate_worker_loss

TaskT = TypeVar("TaskT")
ResultT = TypeVar("ResultT")

_MAX_DEFAULT_WORKER_COUNT = 16


class WorkerPool:
    """Starts its processes on first use, so that a small job starts none."""

    def __init__(self, worker_count: int | None = None) -> None:
        self._worker_count = worker_count or min(
            len(os.sched_getaffinity(0)), _MAX_DEFAULT_WORKER_COUNT
        )
        self._executor: ProcessPoolExecutor | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        if self._executor:
            self._executor.shutdown(cancel_futures=True)
        translate_worker_loss(error)

    def run_tasks(
        self, function: Callable[[TaskT], ResultT], tasks: Iterable[TaskT]
    ) -> Iterator[tuple[TaskT, ResultT]]:
        """Yield each task with its result, in order. `tasks` is consumed lazily."""
        tasks = iter(tasks)
        first_tasks = list(itertools.islice(tasks, 2))
        tasks = itertools.chain(first_tasks, tasks)
        if len(first_tasks) < 2 or self._worker_count == 1:
            yield from ((task, function(task)) for task in tasks)
            return
        pending: deque[tuple[TaskT, Callable[[], ResultT]]] = deque()
        for task in tasks:
            pending.append((task, self.start_task(function, task)))
            if len(pending) > 2 * self._worker_count:
                task, get_result = pending.popleft()
                yield task, get_result()
        for task, get_result in pending:
            yield task, get_result()

    def start_task(
        self, function: Callable[[TaskT], ResultT], task: TaskT
    ) -> Callable[[], ResultT]:
        """Return a function that waits for the result."""
        if self._worker_count == 1:
            return lambda: function(task)
        if self._executor is None:
            self._executor = create_process_pool(self._worker_count, reduce_garbage_collection)
        return self._executor.submit(function, task).result
