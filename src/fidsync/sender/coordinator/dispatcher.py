"""Runs the tasks of one plan on a pool of servers, and saves their results for a successor."""

import dataclasses
import logging
import queue
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.receiver.messages import GetObject, ListKeys
from fidsync.receiver.tasks import TaskResult
from fidsync.repository.format.manifest import get_plan_prefix
from fidsync.repository.store.base import compute_checksum
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.protocol import Request, get_reply_type
from fidsync.sender.uplink import Uplink

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT", bound=TaskResult)

TASKS_PER_SERVER = 3  # One reads, one computes and one uploads.

_MIN_SLOW_TASK_SECONDS = 15.0
_SLOW_TASK_FACTOR = 4
_MIN_SAVED_WINDOW_SECONDS = 1.0  # A shorter window is cheaper to repeat than to save.


@dataclasses.dataclass
class Progress:
    task_type: str | None = None
    completed_task_count: int = 0
    task_count: int = 0
    completion_time: float = dataclasses.field(default_factory=time.monotonic)  # Of any task.


class Dispatcher:
    """A result is saved under the hash of its task, so repeating a plan skips finished tasks."""

    def __init__(
        self,
        plan_id: int,
        is_resumed: bool,
        senders: ServerPool,
        uplink: Uplink,
        progress: Progress,
        check_cancellation: Callable[[], None],
    ) -> None:
        self._prefix = f"{get_plan_prefix(plan_id)}result."
        self._senders = senders
        self.uplink = uplink
        self._progress = progress
        self._check_cancellation = check_cancellation
        self._start_time = time.monotonic()
        saved_keys = uplink.call(ListKeys(self._prefix)) if is_resumed else []
        self._saved_keys = {key.split(".")[-2]: key for key in saved_keys}
        self._unsaved_results: dict[str, TaskResult] = {}
        self._lock = threading.Lock()

    def run_on_senders(self, tasks: Sequence[Request[ResultT]]) -> list[ResultT]:
        return self._run_tasks(tasks, self._senders, self._senders.call)

    def run_on_receivers(self, tasks: Sequence[Request[ResultT]]) -> list[ResultT]:
        return self._run_tasks(tasks, self.uplink.receivers, self.uplink.call)

    def _run_tasks(
        self, tasks: Sequence[Request[ResultT]], pool: ServerPool, call: Callable[[Any], Any]
    ) -> list[ResultT]:
        """Return the results in task order. Running attempts are abandoned on an error."""
        if not tasks:
            return []
        progress, task_type = self._progress, type(tasks[0]).__name__
        logger.info("tasks started", extra={"task_type": task_type, "count": len(tasks)})
        outcomes: queue.SimpleQueue[tuple[int, ResultT | Exception]] = queue.SimpleQueue()

        def run_attempt(index: int) -> None:
            try:
                outcomes.put((index, self._load_or_execute(tasks[index], call)))
            except Exception as error:
                outcomes.put((index, error))

        results: dict[int, ResultT] = {}
        queued_indexes = deque(range(len(tasks)))
        start_times: dict[int, float] = {}
        duplicated_indexes: set[int] = set()
        slow_seconds = _MIN_SLOW_TASK_SECONDS
        while len(results) < len(tasks):
            progress.task_type, progress.task_count = task_type, len(tasks)  # Steps can overlap.
            progress.completed_task_count = len(results)
            self._check_cancellation()
            now, server_count = time.monotonic(), pool.count_available_servers()
            started_indexes = set()
            while queued_indexes and len(start_times) < max(server_count, 1) * TASKS_PER_SERVER:
                start_times[queued_indexes[0]] = now
                started_indexes.add(queued_indexes.popleft())
            # Duplicates would only add load unless a server is idle.
            if pool.has_idle_server() and not (started_indexes or self.uplink.max_bytes_per_second):
                slow_indexes = {i for i, start in start_times.items() if now > start + slow_seconds}
                started_indexes |= slow_indexes - duplicated_indexes
                duplicated_indexes |= slow_indexes
            for index in sorted(started_indexes):
                threading.Thread(target=run_attempt, args=[index], daemon=True).start()
            try:
                index, outcome = outcomes.get(timeout=0.2)
            except queue.Empty:
                continue
            if index not in results:
                if isinstance(outcome, Exception):
                    raise outcome
                results[index] = outcome
                duration = time.monotonic() - start_times.pop(index)
                slow_seconds = max(slow_seconds, _SLOW_TASK_FACTOR * duration)
        progress.task_type = None
        return [results[index] for index in range(len(tasks))]

    def _load_or_execute(self, task: Request[ResultT], call: Callable[[Any], ResultT]) -> ResultT:
        task_hash = compute_checksum(encode_msgpack(task))
        if key := self._saved_keys.get(task_hash):
            data = self.uplink.call(GetObject(key))
            if key.endswith(compute_checksum(data)):
                reply_type: type[ResultT] = get_reply_type(task.__class__)
                return decode_msgpack(data, reply_type, f"object {key}")
        result = call(task)
        self._progress.completion_time = time.monotonic()
        self._save_result(task_hash, result)
        return result

    def _save_result(self, task_hash: str, result: TaskResult) -> None:
        with self._lock:
            # The first attempt to finish is the one that later tasks refer to.
            self._unsaved_results.setdefault(task_hash, result)
            if time.monotonic() - self._start_time < _MIN_SAVED_WINDOW_SECONDS:
                return
            results, self._unsaved_results = self._unsaved_results, {}
        for unsaved_hash, unsaved_result in results.items():
            data = encode_msgpack(unsaved_result)
            self.uplink.put_object(f"{self._prefix}{unsaved_hash}.{compute_checksum(data)}", data)
