"""A process pool for work that the GIL would serialize."""

import functools
import itertools
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import closing
from typing import Generic, Self, TypeVar

from fidsync.processes import create_process_pool, reduce_garbage_collection, translate_worker_loss
from fidsync.rpc.cancellation import check_cancellation
from fidsync.scheduler import runner

TaskT = TypeVar("TaskT")
ResultT = TypeVar("ResultT")

TASKS_PER_WORKER = 2  # One runs while the other is in transit.

_MAX_DEFAULT_WORKER_COUNT = 16
_MAX_WAITING_RESULTS_PER_WORKER = 64


class WorkerPool:
    """Starts its processes on first use, so that a small job starts none."""

    is_shared = False  # Whether this process leads the hosts of a command.

    def __init__(
        self,
        worker_count: int | None = None,
        initialize: Callable[[], None] = reduce_garbage_collection,
    ) -> None:
        self.local_worker_count = worker_count or min(
            len(os.sched_getaffinity(0)), _MAX_DEFAULT_WORKER_COUNT
        )
        self._initialize = initialize
        self._executor: Executor | None = None
        self._condition = threading.Condition()
        self._running_count = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        if self._executor:
            self._executor.shutdown(cancel_futures=True)
        translate_worker_loss(error)

    def count_workers(self) -> int:
        return self.local_worker_count

    def run_tasks(
        self, function: Callable[[TaskT], ResultT], tasks: Iterable[TaskT]
    ) -> Iterator[tuple[TaskT, ResultT]]:
        """Yield each task with its result, in order. `tasks` is consumed lazily.

        No task is running when the iterator ends, also after an error.
        """
        tasks = iter(tasks)
        first_tasks = list(itertools.islice(tasks, 2))
        tasks = itertools.chain(first_tasks, tasks)
        for task in tasks:
            if len(first_tasks) < 2 or self.count_workers() == 1:
                yield task, function(task)
            else:
                yield from self._run_in_parallel(function, itertools.chain([task], tasks))

    def submit_task(self, function: Callable[[TaskT], ResultT], task: TaskT) -> Future[ResultT]:
        """Run `task` on this host."""
        with self._condition:
            self._executor = self._executor or (
                create_process_pool(self.local_worker_count, self._initialize)
                if self.local_worker_count > 1
                else ThreadPoolExecutor(1)
            )
        return self._executor.submit(function, task)

    def _execute_task(self, function: Callable[[TaskT], ResultT], task: TaskT) -> ResultT:
        return self.submit_task(function, task).result()

    def _run_in_parallel(
        self, function: Callable[[TaskT], ResultT], tasks: Iterable[TaskT]
    ) -> Iterator[tuple[TaskT, ResultT]]:
        queue = _ResultQueue[tuple[TaskT, ResultT]](self)
        execute = functools.partial(self._track_task, function)
        try:
            with closing(runner.run_tasks(enumerate(tasks), execute, queue)) as results:
                for (index, task), result in results:
                    yield from queue.add_result(index, (task, result))
        finally:
            with self._condition:
                self._condition.wait_for(lambda: self._running_count == 0)

    def _track_task(self, function: Callable[[TaskT], ResultT], item: tuple[int, TaskT]) -> ResultT:
        with self._condition:
            check_cancellation()
            self._running_count += 1
        try:
            return self._execute_task(function, item[1])
        finally:
            with self._condition:
                self._running_count -= 1
                self._condition.notify_all()


def is_remote(repository_url: str) -> bool:
    """Return whether each read of the repository can take tens of milliseconds."""
    return repository_url.startswith("s3://")


def count_reading_workers(repository_url: str) -> int:
    """A worker waits for a remote repository half of the time, so each core then gets two."""
    return WorkerPool().local_worker_count * (2 if is_remote(repository_url) else 1)


def take_until(tasks: Iterator[TaskT], deadline: float) -> Iterator[TaskT]:
    """Yield tasks until `time.monotonic` reaches `deadline`. The others remain in `tasks`."""
    while time.monotonic() < deadline and (task := next(tasks, None)) is not None:
        yield task


class _ResultQueue(Generic[ResultT]):
    """Restores the order of results, and limits how many wait for a slow task."""

    def __init__(self, pool: WorkerPool) -> None:
        self._pool = pool
        self._results: dict[int, ResultT] = {}
        self._next_index = 0

    def add_result(self, index: int, result: ResultT) -> Iterator[ResultT]:
        self._results[index] = result
        while self._next_index in self._results:
            yield self._results.pop(self._next_index)
            self._next_index += 1

    def count_slots(self) -> int:
        worker_count = self._pool.count_workers()
        is_full = len(self._results) > _MAX_WAITING_RESULTS_PER_WORKER * worker_count
        return 1 if is_full else TASKS_PER_WORKER * worker_count
