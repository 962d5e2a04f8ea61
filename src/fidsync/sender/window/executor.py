"""All that a window or a backfill job can do to other nodes."""

from collections.abc import Iterable, Iterator
from typing import Protocol, TypeVar

from fidsync.protocol.results import TaskResult
from fidsync.rpc.protocol import Request
from fidsync.sender.tasks.context import Backup

ResultT = TypeVar("ResultT", bound=TaskResult)

TASKS_PER_SERVER = 3  # One reads, one computes and one uploads.


class Executor(Backup, Protocol):
    def count_slots(self) -> int:
        """Return how many tasks may run at once on the senders that are available."""

    def run_tasks(
        self, tasks: Iterable[Request[ResultT] | None], metadata_task_count: int = 0
    ) -> Iterator[tuple[Request[ResultT], ResultT]]:
        """Yield each task with its result, in any order. Tasks are taken only as they can start.

        None means that no task can start before the next result. The count is for progress only.
        """
