"""Runs the tasks of one plan on the senders and receivers, and saves results for a successor."""

import contextlib
import dataclasses
import logging
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future

from fidsync import telemetry
from fidsync.background import start_restarting_thread
from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import GetObject, ListKeys, ReduceTask
from fidsync.protocol.results import TaskResult, WindowId
from fidsync.protocol.tasks import (
    ChunkTask,
    InodeTask,
    LinkTask,
    ListTask,
    LocateTask,
    ResolveTask,
    ScanResult,
    ScanTask,
)
from fidsync.repository.format.manifest import get_plan_prefix
from fidsync.repository.store.base import compute_checksum
from fidsync.rpc.membership import Lane
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.protocol import ReplyT, Request, get_reply_type
from fidsync.scheduler.runner import run_tasks
from fidsync.sender.tasks.context import T
from fidsync.sender.uplink import Uplink
from fidsync.sender.window.executor import TASKS_PER_SERVER, ResultT

logger = logging.getLogger(__name__)

_MIN_SAVED_WINDOW_SECONDS = 3.0  # A shorter window is cheaper to repeat than to save.
# These depend on the clock, and are committed within seconds.
_UNSAVED_TASK_TYPES: set[type] = {ChunkTask}
_ACTIVITIES: dict[type, str] = {
    ScanTask: "reading change logs",
    ListTask: "listing directories",
    ResolveTask: "resolving resync flags",
    LocateTask: "resolving resync flags",
    ReduceTask: "updating directories",
    InodeTask: "copying attributes and small files",
    ChunkTask: "copying file data",
    LinkTask: "checking links",
}


@dataclasses.dataclass
class Progress:
    activity: str | None = None
    completion_time: float = dataclasses.field(default_factory=time.monotonic)  # Of any call.
    repeated_seconds: float = 0.0  # For which a plan has been resumed without a new saved result.
    _attempt: tuple[int, int] | None = None  # The plan's ID, and the number of those results.
    _attempt_time: float = 0.0

    def record_completion(self) -> None:
        self.completion_time = time.monotonic()

    def reset_timeout(self) -> None:
        self.completion_time, self.repeated_seconds, self._attempt = time.monotonic(), 0, None

    def record_attempt(self, plan_id: int, saved_count: int) -> None:
        """Each attempt of a plan that keeps failing completes the same calls again."""
        if self._attempt != (plan_id, saved_count):
            self._attempt, self._attempt_time = (plan_id, saved_count), time.monotonic()
        self.repeated_seconds = time.monotonic() - self._attempt_time


class Dispatcher:
    """A result is saved under the hash of its task, so repeating a plan skips finished tasks."""

    def __init__(
        self,
        senders: ServerPool,
        uplink: Uplink,
        progress: Progress,
        plan_id: int,
        is_resumed: bool,
    ) -> None:
        self._prefix = f"{get_plan_prefix(plan_id)}result."
        self._senders = senders
        self._uplink = uplink
        self._progress = progress
        self._start_time = time.monotonic()
        saved_keys = uplink.call(ListKeys(self._prefix)) if is_resumed else []
        self._saved_keys = {key.split(".")[-2]: key for key in saved_keys}
        progress.record_attempt(plan_id, len(self._saved_keys))
        self._unsaved_results: dict[str, TaskResult] = {}
        self._is_saving = False
        self._lock = threading.Lock()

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

        try:
            for task, result in run_tasks(announce_tasks(), self._load_or_execute, self):
                end_times[type(task)] = time.monotonic()
                yield task, result
        finally:
            self._progress.activity = None
            for task_type, end_time in end_times.items():  # Steps overlap.
                step = task_type.__name__.removesuffix("Task").lower()
                telemetry.add_count("step", step, seconds=end_time - start_times[task_type])

    def _load_or_execute(self, task: Request[ResultT]) -> ResultT:
        window: WindowId | None = getattr(task, "window", None)
        if type(task) in _UNSAVED_TASK_TYPES or (window and not window.is_reproducible):
            return self._execute_task(task)
        task_hash = compute_checksum(encode_msgpack(task))
        if key := self._saved_keys.get(task_hash):
            data = self.call(GetObject(key))
            if key.endswith(compute_checksum(data)):
                reply_type: type[ResultT] = get_reply_type(task.__class__)
                return decode_msgpack(data, reply_type, f"object {key}")
        result = self._execute_task(task)
        if not (isinstance(result, ScanResult) and result.weights):  # They would be sent twice.
            self._save_result(task_hash, result)
        return result

    def _execute_task(self, task: Request[ResultT]) -> ResultT:
        is_for_receiver = type(task) is ReduceTask
        result = self.call(task) if is_for_receiver else self._senders.call(task, Lane.TASK)
        self._progress.completion_time = time.monotonic()
        return result

    def _save_result(self, task_hash: str, result: TaskResult) -> None:
        with self._lock:
            # The first attempt to finish is the one that later tasks refer to.
            self._unsaved_results.setdefault(task_hash, result)
            if self._is_saving or time.monotonic() - self._start_time < _MIN_SAVED_WINDOW_SECONDS:
                return
            self._is_saving = True
        # The window does not wait: without a result, a successor merely repeats the task.
        # `submit` would inherit the task's cancellation, which follows its result.
        start_restarting_thread("saving of results", self._store_results)

    def _store_results(self) -> None:
        while results := self._take_unsaved_results():
            with contextlib.suppress(FidsyncError):
                for task_hash, result in results.items():
                    data = encode_msgpack(result)
                    self.put_object(f"{self._prefix}{task_hash}.{compute_checksum(data)}", data)

    def _take_unsaved_results(self) -> dict[str, TaskResult]:
        with self._lock:
            results, self._unsaved_results = self._unsaved_results, {}
            self._is_saving = bool(results)
            return results
