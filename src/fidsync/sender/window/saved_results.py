"""The checkpoints of an open plan: each result is stored under the hash of its task.

A successor derives the same tasks, and executes only those without a result. No manifest names
these objects, so they change no point, and they are collected once the plan is closed.
"""

import contextlib
import threading
from collections.abc import Callable

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import GetObject, ListKeys
from fidsync.protocol.results import TaskResult, WindowId
from fidsync.protocol.tasks import ChunkTask, ScanResult
from fidsync.repository.format.manifest import get_plan_prefix
from fidsync.repository.store.base import compute_checksum
from fidsync.rpc.cancellation import check_cancellation
from fidsync.rpc.protocol import Request, get_reply_type
from fidsync.sender.tasks.context import Backup
from fidsync.sender.window.executor import ResultT

_MIN_SAVED_WINDOW_SECONDS = 3.0  # A shorter window is cheaper to repeat than to save.
_MAX_UNSAVED_SCAN_COUNT = 128  # Each has the dirty sets of a log segment.
_CONCURRENT_SAVE_COUNT = 32
_MAX_QUEUED_RESULT_COUNT = 1024  # Further tasks wait, because the store is behind.
_POLL_INTERVAL_SECONDS = 0.1


class SavedResults:
    """Thread-safe."""

    def __init__(
        self,
        backup: Backup,
        plan_id: int,
        is_resumed: bool,
        start_thread: Callable[[Callable[[], None]], object],
    ) -> None:
        self._backup = backup
        self._prefix = f"{get_plan_prefix(plan_id)}result."
        self._start_thread = start_thread
        self._start_time = backup.read_clock()
        keys = backup.call(ListKeys(self._prefix)) if is_resumed else []
        self._keys = {key.split(".")[-2]: key for key in keys}
        self.initial_count = len(self._keys)
        self._queue: dict[str, TaskResult] = {}
        self._scan_count = self._thread_count = 0
        self._condition = threading.Condition()

    def load_or_execute(
        self, execute_task: Callable[[Request[ResultT]], ResultT], task: Request[ResultT]
    ) -> ResultT:
        window: WindowId | None = getattr(task, "window", None)
        # A chunk task depends on the clock, and is committed within seconds.
        if isinstance(task, ChunkTask) or (window and not window.is_reproducible):
            return execute_task(task)
        task_hash = compute_checksum(encode_msgpack(task))
        if key := self._keys.get(task_hash):
            data = self._backup.call(GetObject(key))
            if key.endswith(compute_checksum(data)):
                reply_type: type[ResultT] = get_reply_type(task.__class__)
                return decode_msgpack(data, reply_type, f"object {key}")
        result = execute_task(task)
        if not (isinstance(result, ScanResult) and result.weights):  # They would be sent twice.
            self._save_result(task_hash, result)
        return result

    def _save_result(self, task_hash: str, result: TaskResult) -> None:
        """The window does not wait for the store: without a result, a successor repeats a task."""
        with self._condition:
            while self._thread_count and len(self._queue) >= _MAX_QUEUED_RESULT_COUNT:
                self._condition.wait(_POLL_INTERVAL_SECONDS)
                check_cancellation()
            # The first attempt to finish is the one that later tasks refer to.
            self._queue.setdefault(task_hash, result)
            self._scan_count += isinstance(result, ScanResult)
            is_young = self._backup.read_clock() - self._start_time < _MIN_SAVED_WINDOW_SECONDS
            if is_young and self._scan_count <= _MAX_UNSAVED_SCAN_COUNT:
                return
            new_thread_count = min(len(self._queue), _CONCURRENT_SAVE_COUNT - self._thread_count)
            self._thread_count += new_thread_count
        for _ in range(new_thread_count):
            self._start_thread(self._store_results)

    def _store_results(self) -> None:
        for task_hash, result in iter(self._take_result, None):
            data = encode_msgpack(result)
            with contextlib.suppress(FidsyncError):
                self._backup.put_object(f"{self._prefix}{task_hash}.{compute_checksum(data)}", data)

    def _take_result(self) -> tuple[str, TaskResult] | None:
        """Return the oldest one, because later tasks are derived from it."""
        with self._condition:
            if not self._queue:
                self._thread_count -= 1
                return None
            self._condition.notify()
            task_hash = next(iter(self._queue))
            return task_hash, self._queue.pop(task_hash)
