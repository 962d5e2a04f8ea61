"""Counts the store requests that a window waits for in sequence, without threads or timing.

Everything runs in one thread, which tracks the longest sequence of requests that precedes the
current statement. A concurrent call starts with its caller's sequence, and its result brings its
own back. So every request costs one round, and all other work costs none.
"""

import contextlib
import functools
import itertools
import re
from concurrent.futures import Future, ThreadPoolExecutor
from unittest import mock

from fidsync.repository.store.base import Store
from tests.faults.simulation.leader import InlineCachedStore, LeaderRepository, LeaderSimulation
from tests.faults.simulation.scheduler import LocalExecutor


class RoundCounter:
    def __init__(self):
        self.rounds = ()

    def join_rounds(self, rounds):
        self.rounds = max(self.rounds, rounds, key=len)

    def start_call(self, function, *arguments, **options):
        future, start_rounds = CountedFuture(self), self.rounds
        try:
            future.set_result(function(*arguments, **options))
        except Exception as error:
            future.set_exception(error)
        future.rounds, self.rounds = self.rounds, start_rounds
        return future

    @contextlib.contextmanager
    def replace_threads(self):
        def submit(executor, function, *arguments, **options):
            future = self.start_call(function, *arguments, **options)
            vars(executor).setdefault("futures", []).append(future)
            return future

        def shutdown(executor, **_):
            for future in vars(executor).pop("futures", []):
                self.join_rounds(future.rounds)

        with mock.patch.multiple(ThreadPoolExecutor, submit=submit, shutdown=shutdown):
            yield


class CountedFuture(Future):
    def __init__(self, counter):
        super().__init__()
        self.rounds, self._counter = (), counter

    def result(self, timeout=None):
        self._counter.join_rounds(self.rounds)
        return super().result(timeout)


class CountedLock:
    def __init__(self, counter):
        self._release_rounds, self._counter = (), counter

    def __enter__(self):
        self._counter.join_rounds(self._release_rounds)

    def __exit__(self, *_):
        self._release_rounds = self._counter.rounds


class CountedStore(Store):
    """It sends the same calls concurrently as `S3Store`."""

    url = "counted"

    def __init__(self, store, counter):
        self._store, self._counter = store, counter

    def initialize(self):
        pass

    def fsync_object(self, key):
        pass

    def _send_request(self, name, key, *arguments):
        subject = re.sub(r"[0-9a-f]{16}|[0-9]{12}", "*", key)
        self._counter.rounds += (f"{name} {subject}",)
        return getattr(self._store, name)(key, *arguments)

    put = functools.partialmethod(_send_request, "put")
    create = functools.partialmethod(_send_request, "create")
    get = functools.partialmethod(_send_request, "get")
    require_object = functools.partialmethod(_send_request, "require_object")
    scan_keys = functools.partialmethod(_send_request, "scan_keys")
    delete = functools.partialmethod(_send_request, "delete")

    def check_objects(self, keys):
        checks = (functools.partial(Store.check_objects, self, [key]) for key in keys)
        return {key: e for errors in self.call_concurrently(*checks) for key, e in errors.items()}

    def get_clipped_ranges(self, ranges):
        reads = (functools.partial(Store.get_clipped_ranges, self, [item]) for item in ranges)
        return [data for [data] in self.call_concurrently(*reads)]

    def call_concurrently(self, *functions):
        return [call.result() for call in list(map(self._counter.start_call, functions))]


class CountedExecutor(LocalExecutor):
    """No request is repeated, and the task with the fewest rounds ends first."""

    counter = None

    def call(self, request):
        with mock.patch.object(self._random, "random", return_value=1):
            return super().call(request)

    def submit(self, function):
        return self.counter.start_call(function)

    def start_pack(self, key, data, _upload_class, _deadline):
        return self.submit(lambda: self.put_object(key, data) or True)

    def run_tasks(self, tasks, _metadata_task_count=0):
        tasks, running = iter(tasks), []
        while True:
            new_tasks = itertools.islice(tasks, self.slot_count - len(running))
            for task in itertools.takewhile(bool, new_tasks):
                running.append((task, self.counter.start_call(self._execute_task, task)))
            if not running:
                return
            running.sort(key=lambda item: len(item[1].rounds))
            task, call = running.pop(0)
            yield task, call.result()


class CountedSimulation(LeaderSimulation):
    executor_class = CountedExecutor

    def __init__(self, seed, clock, counter, **options):
        self._counter = counter
        super().__init__(seed, clock, leader_fault_names=(), **options)
        self._executor.counter = counter

    def open_leader_repository(self):
        store = InlineCachedStore(CountedStore(self._store, self._counter), self.cache_path)
        repository = LeaderRepository(store, self.clock)
        repository.chain._commit_lock = CountedLock(self._counter)
        return repository
