"""A cache that is empty, corrupt, full or hung costs only time, and proves nothing."""

import os
import random
import stat
import threading
import time
from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.protocol.receiver import Lookup, Publish
from fidsync.protocol.results import BaseReads
from fidsync.receiver import commits
from fidsync.receiver.bases import record_lookup
from fidsync.repository.format.manifest import WindowStats
from fidsync.repository.format.pending import PendingChanges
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
    keys = [key for call in backend.check_objects.call_args_list for key in call.args[0]]
    return keys + [call.args[0] for call in backend.require_object.call_args_list]


def test_written_runs_cost_no_request(backend, directory):
    history = publish_history(CachedStore(backend, directory))
    assert count_run_reads(backend, history, CachedStore(backend, directory)) == 0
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


@pytest.mark.parametrize(
    "read_fid",
    [
        lambda view: view.lookup_entry(1, b"file"),
        lambda view: view.read_rows(ENTRIES, BitMap64(range(8)))["fid"].item(),
        lambda view: next(view.list_entries(BitMap64([1])))["fid"].item(),
    ],
    ids=["one key", "batch", "scan"],
)
@pytest.mark.parametrize("lost_object", ["run", "page"])
def test_window_that_has_read_a_lost_object_is_not_published(
    backend, directory, read_fid, lost_object, monkeypatch
):
    def publish_after_lookup(delete_copy=lambda: None):
        window, base = Window(repository), repository.read_manifest()
        lookup = Lookup(plan_id=window.plan_id, base_clock_ns=base.clock_ns)
        backend.reset_mock()
        reply = record_lookup(
            lambda recorder, _: read_fid(recorder.open_plan_view(window.plan_id)),
            repository,
            lookup,
        )
        assert reply.value == 2 and list_required_keys(backend) == []
        delete_copy()
        position = replace(base.position, point_id=window.point_id, cut=window.plan.cut)
        reads = BaseReads(base.clock_ns, reply.read_runs)
        outputs = [], WindowStats(), PendingChanges()
        commits.publish_window(repository, Publish(window.plan_id, position, *outputs, reads=reads))

    monkeypatch.setattr("fidsync.repository.format.catalog.RUNS_PER_PAGE", 1)
    repository = Repository(CachedStore(backend, directory))
    repository.chain.initialize()
    (window := Window(repository)).set_entry(1, b"file", 2)
    [page], [run] = window.publish().run_pages, window.runs
    key = run.object_key if lost_object == "run" else page.key
    publish_after_lookup()
    publish_after_lookup(lambda: backend.delete(key))
    with pytest.raises(ObjectMissingError, match=key):
        publish_after_lookup(lambda: backend.delete(get_copy_key(key)))
    assert repository.read_manifest().last_point_id == 3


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
    store.delete_unused_objects(used_key.__eq__, lambda _: True)
    assert set(directory.iterdir()) == {new_path, directory / used_key.replace("/", "+")}


def test_recent_copies_of_live_runs_are_kept_until_the_disk_is_full(backend, directory):
    history = publish_history(store := CachedStore(backend, directory))
    keys = [run.object_key for run in list_runs(history.repository)][:4]
    paths = [directory / key.replace("/", "+") for key in keys]
    for index, path in enumerate(paths):
        os.utime(path, (0, time.time() - 100 - index))
    store.delete_unused_objects(lambda _: False, keys[:3].__contains__)
    assert [path.exists() for path in paths] == [True, True, True, False]
    store.fetch_object(keys[2])
    with mock.patch.object(store, "_is_full", lambda _: paths[1].exists()):
        store.delete_unused_objects(keys.__contains__, keys.__contains__)
    assert [path.exists() for path in paths] == [True, False, True, False]


def test_new_runs_enter_the_cache_of_the_preferred_host(backend, directory):
    preferred = CachedStore(backend, directory / "preferred")
    peers = mock.Mock(send_object=preferred.add_object, read_ranges=lambda _ranges: {})
    history = publish_history(CachedStore(backend, directory / "writer", peers))
    assert count_run_reads(backend, history, preferred) == 0
