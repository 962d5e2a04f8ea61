import os
import signal
import threading

import psutil

from fidsync.repository.maintenance import levels, runner
from fidsync.repository.maintenance.compaction import LocalCommitter
from fidsync.repository.maintenance.reports import REPORT_PREFIX
from fidsync.repository.repository import Repository
from tests.repository.model import History, list_runs
from tests.support.waiting import wait_until


def test_maintenance_process_is_restarted_and_ends_with_its_receiver(create_cluster):
    cluster = create_cluster(start=False)
    name = cluster.config.receivers[0].name
    cluster.start_nodes(name)
    receiver = psutil.Process(cluster.get_node(name).get_pid())

    def list_background_processes():
        return [child for child in receiver.children() if child.nice() > receiver.nice()]

    [first_process] = wait_until(list_background_processes)
    first_process.kill()
    wait_until(lambda: "maintenance process ended with exit code -9" in cluster.read_log(name))
    [second_process] = wait_until(list_background_processes)
    os.kill(receiver.pid, signal.SIGKILL)
    wait_until(lambda: not second_process.is_running() or second_process.status() == "zombie")


def test_merge_process_compacts_beside_a_stopped_maintenance_process(create_cluster):
    cluster = create_cluster(start=False, workers=4)
    name = cluster.config.receivers[0].name
    repository = Repository.open(cluster.config.repository, create=True)
    cluster.start_nodes(name)
    receiver = psutil.Process(cluster.get_node(name).get_pid())

    def list_background_processes():
        children = [child for child in receiver.children() if child.nice() > receiver.nice()]
        return len(children) == 2 and sorted(children, key=lambda c: (c.create_time(), c.pid))

    maintenance_process, merge_process = wait_until(list_background_processes)
    maintenance_process.suspend()
    history = History(repository)
    history.publish_windows(levels.FANOUT)
    wait_until(lambda: all(run.level for run in list_runs(repository)))
    history.check_points()
    merge_process.kill()
    wait_until(lambda: "merge process ended with exit code -9" in cluster.read_log(name))
    maintenance_process.resume()


def test_merge_process_directs_the_scrub_to_an_object_that_it_failed_to_read(
    repository, monkeypatch
):
    monkeypatch.setattr(runner, "POLL_INTERVAL_SECONDS", 0.01)
    History(repository).publish_windows(levels.FANOUT)
    store, stop = repository.store, threading.Event()
    store.delete(key := list_runs(repository)[0].object_key)
    arguments = Repository.open(store.url), stop, lambda _: None, LocalCommitter(repository)
    (thread := threading.Thread(target=runner.run_merges, args=arguments)).start()
    try:
        wait_until(
            lambda: any(key.encode() in store.get(k) for k in store.list_keys(REPORT_PREFIX))
        )
    finally:
        stop.set()
        thread.join()
