"""Deterministic concurrency: a virtual clock, and coroutines of which only one runs at a time."""

import itertools
import threading

from fidsync.receiver.handlers import HANDLERS as RECEIVER_HANDLERS
from fidsync.receiver.messages import PutObject
from fidsync.repository.store.base import compute_checksum
from fidsync.sender.tasks.context import TaskContext, call_inline
from fidsync.sender.tasks.handlers import HANDLERS as SENDER_HANDLERS

RUNNING_TASK_COUNT = 3
SLOW_PACK_SECONDS = 0.5


class VirtualClock:
    def __init__(self):
        self._time_ns = 10**12

    def read_ns(self):
        self._time_ns += 1  # The history orders its events by time.
        return self._time_ns

    def read_seconds(self):
        return self._time_ns // 10**6 / 1e3

    def advance_time(self, seconds):
        self._time_ns += int(seconds * 1e3) * 10**6 + -self._time_ns % 10**6


class ProcessKilled(BaseException):
    """Unwinds a coroutine."""


class Coroutine(threading.Thread):
    """A thread that runs only while the caller of `run_steps` waits for it."""

    def __init__(self, function):
        super().__init__(daemon=True)
        self.is_finished = False
        self._function, self._error, self._is_killed = function, None, False
        self._resumed, self._suspended = threading.Semaphore(0), threading.Semaphore(0)
        self.start()

    def run(self):
        try:
            self._wait_for_turn()
            self._function()
        except ProcessKilled:
            pass
        except Exception as error:
            self._error = error
        self.is_finished = True
        self._suspended.release()

    def run_steps(self, step_count):
        """Run until `yield_control` has been called `step_count` times, or to the end."""
        if not self.is_finished:
            self._step_count = step_count
            self._resumed.release()
            self._suspended.acquire()
            if self._error:
                raise self._error

    def kill_coroutine(self):
        self._is_killed = True
        self.run_steps(0)

    def end_step(self):
        self._step_count -= 1
        if self._is_killed:
            raise ProcessKilled
        if self._step_count <= 0:
            self._suspended.release()
            self._wait_for_turn()

    def _wait_for_turn(self):
        self._resumed.acquire()
        if self._is_killed:
            raise ProcessKilled


def yield_control():
    if isinstance(thread := threading.current_thread(), Coroutine):
        thread.end_step()


class LocalExecutor:
    """Executes requests and tasks in this process. Other coroutines can run before each."""

    def __init__(self, source, repository, clock, generator):
        self.pack_bytes = 12 << 20
        self.last_request = None
        self.seconds_per_pack = SLOW_PACK_SECONDS
        self._source, self._repository = source, repository
        self._clock, self._random = clock, generator

    def call(self, request):
        self.last_request = request
        yield_control()
        handler = RECEIVER_HANDLERS[type(request)]
        if self._random.random() < 0.03:  # The reply is lost, and the request is repeated.
            handler(self._repository, request)
            yield_control()
        return handler(self._repository, request)

    def put_object(self, key, data):
        self.call(PutObject(key, compute_checksum(data), memoryview(data)))
        self._clock.advance_time(self.seconds_per_pack if key.endswith(".pack") else 0.01)

    def put_pack(self, key, data, _upload_class, deadline):
        if self.seconds_per_pack > SLOW_PACK_SECONDS and self._random.random() < 0.3:
            self._clock.advance_time(self.seconds_per_pack)  # Other uploads fill the link.
            if self.read_clock() > deadline:
                return False
        self.put_object(key, data)
        return True

    def read_clock(self):
        return self._clock.read_seconds()

    def submit(self, function):
        return call_inline(function)

    def run_tasks(self, tasks, _metadata_task_count=0):
        tasks, running = iter(tasks), []
        while True:
            running += itertools.takewhile(
                bool, itertools.islice(tasks, RUNNING_TASK_COUNT - len(running))
            )
            if not running:
                return
            task = running.pop(self._random.randrange(len(running)))
            if handler := SENDER_HANDLERS.get(type(task)):
                yield task, handler(TaskContext(task.window, self._source, "fidsync", self), task)
            else:
                yield task, self.call(task)
