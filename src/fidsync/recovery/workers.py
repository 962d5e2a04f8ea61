"""A process pool for work that the GIL would serialize."""

import itertools
import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from typing import Self, TypeVar

from fidsync.errors import FidsyncError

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
            # The thread pool of Polars does not survive a fork.
            context = multiprocessing.get_context("spawn")
            self._executor = ProcessPoolExecutor(self._worker_count, context, _initialize_worker)
        futures: deque[tuple[TaskT, Future[ResultT]]] = deque()
        try:
            for task in tasks:
                futures.append((task, self._executor.submit(function, task)))
                if len(futures) > 2 * self._worker_count:
                    yield futures[0][0], futures.popleft()[1].result()
            while futures:
                yield futures[0][0], futures.popleft()[1].result()
        except BrokenExecutor as error:
            raise FidsyncError("a worker process was killed; run the command again") from error


def _initialize_worker() -> None:
    os.environ["POLARS_MAX_THREADS"] = "1"
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    """An orphaned worker would race with the command that resumes its work."""
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)
