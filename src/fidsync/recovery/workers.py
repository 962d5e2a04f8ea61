"""A process pool for work that the GIL would serialize."""

import gc
import itertools
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from typing import Self, TypeVar

from fidsync.errors import FidsyncError
from fidsync.processes import create_process_pool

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

    def __exit__(self, *_exception: object) -> None:
        if self._executor:
            self._executor.shutdown(cancel_futures=True)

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
        if self._executor is None:
            self._executor = create_process_pool(self._worker_count, _initialize_worker)
        futures: deque[tuple[TaskT, Future[ResultT]]] = deque()
        try:
            for task in tasks:
                futures.append((task, self._executor.submit(function, task)))
                if len(futures) > 2 * self._worker_count:
                    task, future = futures.popleft()
                    yield task, future.result()
            for task, future in futures:
                yield task, future.result()
        except BrokenExecutor as error:
            raise FidsyncError("a worker process was killed; run the command again") from error


def _initialize_worker() -> None:
    gc.set_threshold(100_000)  # A task allocates many tuples, and no cycles.
