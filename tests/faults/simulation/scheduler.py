"""Deterministic concurrency: a virtual clock, and coroutines of which only one runs at a time."""

import contextlib
import itertools
import threading
from collections import Counter, defaultdict
from concurrent.futures import Future

from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import PutObject
from fidsync.protocol.tasks import ChunkTask, InodeTask, LocateTask, ResolveTask
from fidsync.receiver.handlers import HANDLERS as RECEIVER_HANDLERS
from fidsync.repository.store.base import compute_checksum
from fidsync.sender.tasks.context import TaskContext, call_inline
from fidsync.sender.tasks.handlers import HANDLERS as SENDER_HANDLERS
from fidsync.sender.tasks.handlers import execute_task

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
        self.is_finished = self.defers_kill = False
        self.read_run_keys = defaultdict(set)  # By the clock of their base.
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
        if self._is_killed and not self.defers_kill:
            raise ProcessKilled
        if self._step_count <= 0 and not self._is_killed:
            self._suspended.release()
            self._wait_for_turn()

    def _wait_for_turn(self):
        self._resumed.acquire()
        if self._is_killed and not self.defers_kill:
            raise ProcessKilled


def yield_control():
    if isinstance(thread := threading.current_thread(), Coroutine):
        thread.end_step()


class BackgroundCall:
    """A future whose function is a coroutine, which can outlive its caller."""

    def __init__(self, function, start_coroutine, generator):
        self._future, self._random = Future(), generator
        self.coroutine = start_coroutine(lambda: self._call_function(function))

    def done(self):
        if self._random.random() < 0.7:
            self.coroutine.run_steps(self._random.choice([1, 2, 10]))
        return self._future.done()

    def result(self):
        while not self._future.done():
            self.coroutine.run_steps(1)
            yield_control()
        return self._future.result()

    def exception(self):
        return self._future.exception(timeout=0)

    def _call_function(self, function):
        try:
            self._future.set_result(function())
        except Exception as error:
            self._future.set_exception(error)


class JobExecutor:
    """Like `executor`, but the commits of one backfill job run beside its tasks."""

    def __init__(self, executor, start_coroutine, generator):
        self._executor, self._start_coroutine, self._random = executor, start_coroutine, generator
        self._commit = None

    def __getattr__(self, name):
        return getattr(self._executor, name)

    def submit(self, function):
        self._commit = BackgroundCall(function, self._start_coroutine, self._random)
        return self._commit

    def run_tasks(self, tasks):
        for task, result in self._executor.run_tasks(tasks):
            if self._commit and not self._commit.coroutine.is_finished:
                self._executor.coverage["tasks beside a job commit"] += 1
            yield task, result


class CycleExecutor:
    """Like `executor`, but what the coordinator submits is interleaved with its other work."""

    def __init__(self, executor, start_coroutine, generator):
        self._executor, self._start_coroutine, self._random = executor, start_coroutine, generator
        self._calls = []

    def __getattr__(self, name):
        return getattr(self._executor, name)

    def submit(self, function):
        self._calls.append(BackgroundCall(function, self._start_coroutine, self._random))
        return self._calls[-1]

    def run_tasks(self, tasks, _metadata_task_count=0):
        for task, result in self._executor.run_tasks(tasks):
            if not any(call.coroutine is threading.current_thread() for call in self._calls):
                self._calls = [call for call in self._calls if not call.done()]
                self._executor.coverage["tasks beside the opening of a plan"] += bool(self._calls)
            yield task, result


class LocalExecutor:
    """Executes requests and tasks in this process. Other coroutines can run before each."""

    def __init__(self, source, repository, clock, generator):
        self.pack_bytes = 12 << 20
        self.has_bandwidth_limit = False
        self.last_request = None
        self.seconds_per_pack = SLOW_PACK_SECONDS
        self.slot_count = RUNNING_TASK_COUNT
        self.fills_slots_early = False  # Before the caller sees a result, as the dispatcher does.
        self.coverage = Counter()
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

    def start_pack(self, key, data, _upload_class, deadline):
        if self.seconds_per_pack > SLOW_PACK_SECONDS and self._random.random() < 0.3:
            self._clock.advance_time(self.seconds_per_pack)  # Other uploads fill the link.
            if self.read_clock() > deadline:
                is_admitted = self._random.random() < 0.5  # It is then given up during the upload.
                self.coverage["packs given up"] += is_admitted
                return call_inline(lambda: False) if is_admitted else None
        self.put_object(key, data)
        return call_inline(lambda: True)

    def find_owner(self, range_index):
        return range_index % 2

    def broadcast_hint(self, request):
        with contextlib.suppress(FidsyncError):
            self.call(request)

    def read_clock(self):
        return self._clock.read_seconds()

    def submit(self, function):
        return call_inline(function)

    def count_slots(self):
        return self.slot_count

    def run_tasks(self, tasks, _metadata_task_count=0):
        tasks, running = iter(tasks), []

        def fill_slots():
            new_tasks = itertools.islice(tasks, self.slot_count - len(running))
            running.extend(itertools.takewhile(bool, new_tasks))

        fill_slots()
        while running:
            task = running.pop(self._random.randrange(len(running)))
            if isinstance(task, ChunkTask) and InodeTask in map(type, running):
                self.coverage["chunk tasks beside an inode task"] += 1
            self.coverage["resolve tasks"] += isinstance(task, ResolveTask)
            self.coverage["locate tasks"] += isinstance(task, LocateTask)
            result = self._execute_task(task)
            if self.fills_slots_early:
                fill_slots()
            yield task, result
            fill_slots()

    def _execute_task(self, task):
        if type(task) in SENDER_HANDLERS:
            return execute_task(TaskContext(task.window, self._source, "fidsync", self), task)
        return self.call(task)
