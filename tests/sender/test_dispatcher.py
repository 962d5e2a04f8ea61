import threading
from types import SimpleNamespace

import pytest

from fidsync.errors import UnreachableError
from fidsync.protocol.receiver import ListKeys
from fidsync.protocol.results import TaskResult
from fidsync.repository.format.manifest import WindowStats
from fidsync.rpc.protocol import Request
from fidsync.sender.admission import AdmissionQueue
from fidsync.sender.coordinator import dispatcher
from fidsync.sender.window import saved_results
from tests.support.waiting import wait_until


class CountTask(Request[TaskResult]):
    count: int


TASKS = [CountTask(count) for count in range(3)]


def run_tasks(objects, execute_task, put_object=None):
    def call_sender(task, _lane):
        execute_task(task.count)
        return TaskResult([], WindowStats(record_count=task.count))

    uplink = SimpleNamespace(
        call=lambda r: sorted(objects) if isinstance(r, ListKeys) else objects[r.key],
        put_object=put_object or objects.__setitem__,
        queue=AdmissionQueue(),
    )
    senders = SimpleNamespace(call=call_sender, list_clients=lambda _lane: range(2))
    executor = dispatcher.Dispatcher(senders, uplink, dispatcher.Progress(), 1, is_resumed=True)
    results = {task.count: result for task, result in executor.run_tasks(TASKS, len(TASKS))}
    return [results[task.count].stats.record_count for task in TASKS]


def test_successor_repeats_only_tasks_without_intact_result(monkeypatch):
    monkeypatch.setattr(saved_results, "_MIN_SAVED_WINDOW_SECONDS", 0)
    objects, executed = {}, []
    run_tasks(objects, lambda _: None)
    wait_until(lambda: len(objects) == len(TASKS))
    missing_key, corrupt_key, _ = objects
    del objects[missing_key]
    objects[corrupt_key] = objects[corrupt_key][:-1] + b"\x07"
    assert run_tasks(objects, executed.append) == [0, 1, 2]
    assert len(executed) == 2


def test_few_threads_save_the_results_while_the_link_stalls(monkeypatch):
    def put_object(*_arguments):
        link_is_up.wait()
        threads.append(threading.current_thread())

    monkeypatch.setattr(saved_results, "_MIN_SAVED_WINDOW_SECONDS", 0)
    monkeypatch.setattr(saved_results, "_CONCURRENT_SAVE_COUNT", 2)
    link_is_up, threads = threading.Event(), []
    run_tasks({}, lambda _: None, put_object)
    link_is_up.set()
    wait_until(lambda: len(threads) == len(TASKS))
    assert len(set(threads)) == 2


def test_task_error_ends_step():
    def raise_error(_count):
        raise UnreachableError("storage server is down")

    with pytest.raises(UnreachableError, match="storage server"):
        run_tasks({}, raise_error)
