"""A cache that is empty, corrupt, full or hung costs only time, and proves nothing."""

import os
import random
import stat
import threading
from unittest import mock

import pytest
from pyroaring import BitMap64

from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.repository import Repository
from fidsync.repository.store import cache as cache_module
from fidsync.repository.store.base import ObjectMissingError
from fidsync.repository.store.cache import CachedStore
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.factory import open_backend
from fidsync.repository.store.keyring import create_key_file
from fidsync.repository.store.redundancy import get_copy_key
from tests.faults.damage import damage_cached_file
from tests.repository.model import History, Window, create_maintenance, list_runs
from tests.support.waiting import wait_until


@pytest.fixture
def backend(store_url):
    return mock.Mock(wraps=open_backend(store_url), url=store_url, writer_timeout_seconds=60)


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.setattr(cache_module, "_MIN_FREE_FRACTION", 0)
    return tmp_path / "cache"


def publish_history(store):
    repository = Repository(store)
    repository.chain.initialize()
    history = History(repository)
    history.publish_windows(4)
    return history


def count_run_reads(backend, history, store):
    """Check all points in a new process, which has no rows in memory."""
    backend.reset_mock()
    history.check_points(Repository(store))
    return sum(".parquet" in str(call) for call in backend.method_calls if call[0][:3] == "get")


def list_required_keys(backend):
    return [call.args[0] for call in backend.require_object.call_args_list]


def test_written_runs_cost_only_one_existence_request(backend, directory, monkeypatch):
    monkeypatch.setattr(cache_module, "_CONFIRMATION_SECONDS", 3600)
    history = publish_history(CachedStore(backend, directory))
    store = CachedStore(backend, directory)
    assert count_run_reads(backend, history, store) == 0
    run_keys = sorted(run.object_key for run in list_runs(history.repository))
    assert sorted(list_required_keys(backend)) == run_keys
    assert count_run_reads(backend, history, store) == 0
    assert list_required_keys(backend) == []
    assert count_run_reads(backend, history, backend) > 0
    assert {stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()} == {0o600}


def test_empty_cache_reads_each_small_run_once(backend, directory):
    history, store = publish_history(backend), CachedStore(backend, directory)
    assert 0 < count_run_reads(backend, history, store) <= len(list_runs(history.repository))
    assert count_run_reads(backend, history, store) == 0


def test_large_run_is_fetched_after_a_few_misses(backend, directory, monkeypatch):
    monkeypatch.setattr(cache_module, "_REQUEST_COST_BYTES", 10)
    history, store = publish_history(backend), CachedStore(backend, directory)
    wait_until(lambda: count_run_reads(backend, history, store) == 0)


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_damaged_files_are_replaced(backend, directory, tmp_path, is_encrypted):
    store, generator = CachedStore(backend, directory), random.Random(1)
    if is_encrypted:
        create_key_file(tmp_path / "key")
        store = EncryptedStore(store, tmp_path / "key")
    history = publish_history(store)
    assert any(b"PAR1" in path.read_bytes() for path in directory.iterdir()) != is_encrypted
    for index in range(3):
        paths = sorted(directory.iterdir())
        for path in paths[:-1]:
            damage_cached_file(path, paths[-1], generator)
        if index == 2:
            create_maintenance(Repository(store)).reclaim_space()
        history.check_points(Repository(store))
    assert count_run_reads(backend, history, store) == 0


def test_cache_does_not_hide_a_lost_object(backend, directory):
    history = publish_history(store := CachedStore(backend, directory))
    backend.delete(key := list_runs(history.repository)[0].object_key)
    for read_object in (store.get, store.require_object):
        with pytest.raises(ObjectMissingError):
            read_object(key)


def test_lookup_fails_if_only_the_cache_has_a_run(backend, directory):
    history = publish_history(store := CachedStore(backend, directory))
    backend.delete(key := list_runs(history.repository)[0].object_key)
    history.check_points(Repository(store))
    backend.delete(get_copy_key(key))
    with pytest.raises(ObjectMissingError, match=key):
        history.check_points(Repository(store))


@pytest.mark.parametrize(
    "read_fid",
    [
        lambda view: view.lookup_entry(1, b"file"),
        lambda view: view.read_rows(ENTRIES, BitMap64(range(8)))["fid"].item(),
        lambda view: next(view.list_entries(BitMap64([1])))["fid"].item(),
    ],
    ids=["one key", "batch", "scan"],
)
def test_window_uses_no_cached_rows_of_a_lost_run(backend, directory, read_fid):
    def open_window():
        return repository.open_plan_view(Window(repository).plan_id)

    repository = Repository(CachedStore(backend, directory))
    repository.chain.initialize()
    (window := Window(repository)).set_entry(1, b"file", 2)
    [run] = window.publish().inline_runs
    assert read_fid(view := open_window()) == 2
    backend.reset_mock()
    assert read_fid(repository.open_plan_view(view.manifest.plan_id)) == 2
    assert list_required_keys(backend) == []

    backend.delete(run.object_key)
    assert read_fid(open_window()) == 2
    backend.delete(get_copy_key(run.object_key))
    with pytest.raises(ObjectMissingError, match=run.object_key):
        read_fid(open_window())


def test_hung_disk_delays_one_read(backend, directory, monkeypatch):
    history, resume = publish_history(store := CachedStore(backend, directory)), threading.Event()
    monkeypatch.setattr(cache_module, "_DISK_TIMEOUT_SECONDS", 0.05)
    with mock.patch.object(store, "_read_files", side_effect=lambda _: resume.wait()) as read_files:
        try:
            assert count_run_reads(backend, history, store) > 0
            call_count = read_files.call_count
            Window(history.repository, history.states[4]).publish()
            assert read_files.call_count == call_count
        finally:
            resume.set()


def test_unusable_directory_is_bypassed(backend, directory):
    directory.touch()
    history = publish_history(store := CachedStore(backend, directory / "child"))
    assert count_run_reads(backend, history, store) > 0


def test_only_old_unused_files_are_deleted(backend, directory):
    history = publish_history(store := CachedStore(backend, directory))
    used_key, new_path = list_runs(history.repository)[0].object_key, directory / "new"
    for path in directory.iterdir():
        os.utime(path, (0, 0))
    new_path.touch()
    store.delete_unused_objects(used_key.__eq__)
    assert set(directory.iterdir()) == {new_path, directory / used_key.replace("/", "+")}


def test_new_runs_enter_the_cache_of_the_preferred_host(backend, directory):
    preferred = CachedStore(backend, directory / "preferred")
    peers = mock.Mock(send_object=preferred.add_object, read_ranges=lambda _ranges: {})
    history = publish_history(CachedStore(backend, directory / "writer", peers))
    assert count_run_reads(backend, history, preferred) == 0
