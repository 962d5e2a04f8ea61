"""All maintenance tasks together, beside publication and under crashes."""

import contextlib
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

from fidsync.repository.commits.chain import KEPT_MANIFEST_COUNT
from fidsync.repository.maintenance import levels
from fidsync.repository.maintenance import runner as maintenance
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from fidsync.repository.store.directory import DirectoryStore
from tests.repository.model import KEEP_NOTHING, History, create_maintenance, list_runs
from tests.support.waiting import wait_until


class CrashError(BaseException):
    pass


class CrashingStore(DirectoryStore):
    """Raises `CrashError` after `write_count` modifications."""

    def __init__(self, root, write_count):
        super().__init__(root)
        self.write_count = write_count

    def put(self, key, data):
        self._count_write(super().put(key, data))

    def create(self, key, data):
        return self._count_write(super().create(key, data))

    def delete(self, key):
        self._count_write(super().delete(key))

    def _count_write(self, result):
        self.write_count -= 1
        if self.write_count == 0:
            raise CrashError
        return result


@contextlib.contextmanager
def run_receivers(url, node_indexes, node_count, report_error):
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        for index in node_indexes:
            arguments = (Repository.open(url), KEEP_NOTHING, index, node_count, stop, report_error)
            is_leader = index == node_indexes[0]
            executor.submit(maintenance.run_maintenance, *arguments, lambda flag=is_leader: flag)
        try:
            yield
        finally:
            stop.set()


def test_crash_after_any_write_loses_nothing_and_leaks_nothing(repository, tmp_path):
    history = History(repository)
    history.publish_windows(3)

    def run_tasks(repository):
        tasks = create_maintenance(repository, node_index=0)
        tasks.clean_chain()
        prune_points(repository, KEEP_NOTHING)
        tasks.reclaim_space()

    object_counts = []
    for write_count in itertools.count(1):
        root = shutil.copytree(repository.store.url, tmp_path / str(write_count))
        store = CrashingStore(root, write_count)
        with contextlib.suppress(CrashError):
            run_tasks(Repository(store))
        restarted = Repository.open(str(root))
        run_tasks(restarted)
        history.check_points(restarted)
        object_counts.append(len(store.list_keys("data/")))
        if store.write_count > 0:
            break
    assert restarted.read_manifest().totals.repacked_bytes > 0
    assert len(set(object_counts)) == 1


def test_receivers_maintain_a_repository_beside_a_writer_and_a_reader(store_url, monkeypatch):
    monkeypatch.setattr(maintenance, "POLL_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(levels, "MIN_RECLAIM_INTERVAL_SECONDS", 0)
    repository = Repository.open(store_url, create=True)
    history, errors = History(repository), set()

    def count_keys(prefix):
        return len(repository.store.list_keys(prefix))

    with run_receivers(store_url, [1, 2], 3, errors.add):  # Receiver 0 is dead.
        for _ in range(10):
            history.publish_windows()
            history.check_points()
        wait_until(lambda: len(list_runs(repository)) == 3)
        wait_until(lambda: count_keys("data/") + count_keys("manifests/") < 24)
        wait_until(lambda: count_keys("copies/") == 3 + KEPT_MANIFEST_COUNT)
        wait_until(lambda: count_keys("ledger/") == 2 and count_keys("pins/") == 0)
    history.check_points(Repository.open(store_url))
    assert errors == {None}


def test_error_is_reported_until_its_cause_ends(repository, request, monkeypatch):
    History(repository).publish_windows(2)
    request.getfixturevalue("full_disk")
    errors = [None]
    with run_receivers(repository.store.url, [0], 1, errors.append):
        assert "No space left on device" in wait_until(lambda: errors[-1])
        monkeypatch.undo()
        wait_until(lambda: errors[-1] is None and len(repository.list_points()) == 1)
