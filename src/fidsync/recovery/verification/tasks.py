"""Tasks over key ranges, which the leader plans from footers and workers divide further.

Only a worker that has read a range knows how many files and bytes it holds. If they are too many,
it returns smaller tasks, its parts, in place of a result.
"""

import heapq
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from typing import Any, Protocol, TypeVar

from fidsync.recovery.workers import WorkerPool

# Parts wait until there are this many of them, or of later results, for each worker.
_WAITING_COUNT_PER_WORKER = 32


class RangeTask(Protocol):
    @property
    def start(self) -> Any: ...


TaskT = TypeVar("TaskT", bound=RangeTask)
TaskT_co = TypeVar("TaskT_co", covariant=True)


class DivisibleResult(Protocol[TaskT_co]):
    @property
    def parts(self) -> Sequence[TaskT_co]: ...


ResultT = TypeVar("ResultT", bound=DivisibleResult[Any])


def run_divisible_tasks(
    pool: WorkerPool,
    function: Callable[[TaskT], ResultT],
    tasks: Iterable[TaskT],
    admit_part: Callable[[TaskT], TaskT] = lambda part: part,
) -> Generator[tuple[TaskT, ResultT]]:
    """Yield each undivided task with its result, by ascending `start`.

    Each part passes through `admit_part` when it can start.
    """
    remaining_tasks = iter(tasks)
    parts: list[TaskT] = []
    later_results: list[tuple[TaskT, ResultT]] = []

    def take_tasks() -> Iterator[TaskT]:
        while len(parts) + len(later_results) < _WAITING_COUNT_PER_WORKER * pool.count_workers():
            if (task := next(remaining_tasks, None)) is None:
                return
            yield task

    while True:
        for task, result in pool.run_tasks(function, take_tasks()):
            if result.parts:
                parts += result.parts
            elif parts:
                later_results.append((task, result))
            else:
                yield task, result
        if not parts:
            return
        part_tasks = map(admit_part, parts)
        with closing(run_divisible_tasks(pool, function, part_tasks, admit_part)) as results:
            yield from heapq.merge(results, later_results, key=lambda item: item[0].start)
        parts, later_results = [], []
