"""Runs the tasks of one plan on the senders and receivers, and saves results for a successor."""

import dataclasses
import functools
import logging
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future

from fidsync import telemetry
from fidsync.background import start_restarting_thread
from fidsync.protocol.receiver import MergeTask, ReduceTask
from fidsync.protocol.tasks import (
    ChunkTask,
    InodeTask,
    LinkTask,
    ListTask,
    LocateTask,
    ResolveTask,
    ScanTask,
)
from fidsync.rpc.membership import Lane
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.scheduler.runner import run_tasks
from fidsync.sender.tasks.context import T
from fidsync.sender.uplink import Uplink
from fidsync.sender.window.catch_up import CatchUpTracker
from fidsync.sender.window.executor import TASKS_PER_SERVER, ResultT
from fidsync.sender.window.saved_results import SavedResults

logger = logging.getLogger(__name__)

_ACTIVITIES: dict[type, str] = {
    ScanTask: "reading change logs",
    ListTask: "listing directories",
    ResolveTask: "resolving resync flags",
    LocateTask: "resolving resync flags",
    MergeTask: "updating directories",
    ReduceTask: "updating directories",
    InodeTask: "copying attributes and small files",
    ChunkTask: "copying file data",
    LinkTask: "checking links",
}
# `submit` would inherit the task's cancellation, which follows its result.
_start_saving = functools.partial(start_restarting_thread, "saving of a result")


@dataclasses.dataclass
class Progress:
    activity: str | None = None
    catch_up: CatchUpTracker = dataclasses.field(default_factory=CatchUpTracker)
    completion_time: float = dataclasses.field(default_factory=time.monotonic)  # Of any call.
    repeated_seconds: float = 0.0  # For which a plan has been resumed without a new saved result.
    _attempt: tuple[int, int] | None = None  # The plan's ID, and the number of those results.
    _attempt_time: float = 0.0

    def record_completion(self) -> None:
        self.completion_time = time.monotonic()

    def reset_timeout(self) -> None:
        self.completion_time, self.repeated_seconds, self._attempt = time.monotonic(), 0, None
        self.catch_up = CatchUpTracker()

    def record_attempt(self, plan_id: int, saved_count: int, is_resumed: bool) -> None:
        """Each attempt of a plan that keeps failing completes the same calls again.

        An early scan has the `plan_id` of the window before or after it, and repeats neither.
        """
        if not is_resumed or self._attempt != (plan_id, saved_count):
            self._attempt, self._attempt_time = (plan_id, saved_count), time.monotonic()
        self.repeated_seconds = time.monotonic() - self._attempt_time


class Dispatcher:
    def __init__(
        self,
        senders: ServerPool,
        uplink: Uplink,
        progress: Progress,
        plan_id: int,
        is_resumed: bool,
    ) -> None:
        self._senders = senders
        self._uplink = uplink
        self._progress = progress
        self._saved_results = SavedResults(self, plan_id, is_resumed, _start_saving)
        progress.record_attempt(plan_id, self._saved_results.initial_count, is_resumed)
        progress.catch_up = CatchUpTracker()

    @property
    def pack_bytes(self) -> int:
        return self._uplink.pack_bytes

    def call(self, request: Request[ReplyT]) -> ReplyT:
        reply = self._uplink.call(request)
        self._progress.completion_time = time.monotonic()
        return reply

    def put_object(self, key: str, data: bytes) -> None:
        self._uplink.put_object(key, data)

    def submit(self, function: Callable[[], T]) -> Future[T]:
        return self._uplink.submit(function)

    def read_clock(self) -> float:
        return time.monotonic()

    def count_slots(self) -> int:
        return len(self._senders.list_clients(Lane.TASK)) * TASKS_PER_SERVER

    def run_tasks(
        self, tasks: Iterable[Request[ResultT] | None], metadata_task_count: int = 0
    ) -> Iterator[tuple[Request[ResultT], ResultT]]:
        start_times, end_times = dict[type, float](), dict[type, float]()

        def announce_tasks() -> Iterator[Request[ResultT] | None]:
            index = 0
            for task in tasks:
                if task and type(task) not in start_times:
                    start_times[type(task)] = time.monotonic()
                    logger.info("tasks started", extra={"task_type": type(task).__name__})
                if task and index >= metadata_task_count:
                    self._progress.activity = _ACTIVITIES.get(type(task))
                elif task and not isinstance(task, ChunkTask):
                    share, index = index / metadata_task_count, index + 1
                    self._progress.activity = f"{_ACTIVITIES.get(type(task))} ({share:.0%})"
                yield task

        execute_task = functools.partial(self._saved_results.load_or_execute, self._execute_task)
        record_result = self._progress.catch_up.start_step(metadata_task_count)
        try:
            for task, result in run_tasks(announce_tasks(), execute_task, self):
                record_result(task, result)
                end_times[type(task)] = time.monotonic()
                yield task, result
        finally:
            self._progress.activity = None
            for task_type, end_time in end_times.items():  # Steps overlap.
                step = task_type.__name__.removesuffix("Task").lower()
                telemetry.add_count("step", step, seconds=end_time - start_times[task_type])

    def _execute_task(self, task: Request[ResultT]) -> ResultT:
        is_for_receiver = isinstance(task, MergeTask | ReduceTask)
        result = self.call(task) if is_for_receiver else self._senders.call(task, Lane.TASK)
        self._progress.completion_time = time.monotonic()
        return result
