"""Each host has the runs of its ranges on its own disk."""

from types import SimpleNamespace
from unittest import mock

import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import pack_fid
from fidsync.receiver import prefetch
from fidsync.receiver.peers import Peers
from fidsync.repository.format import runs
from fidsync.repository.format.fid_ranges import format_range_tag, get_range_index
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.repository import Repository
from fidsync.repository.store import cache as cache_module
from fidsync.repository.store.cache import CachedStore
from fidsync.repository.store.factory import open_backend
from tests.repository.model import Window
from tests.repository.test_encryption import open_encrypted
from tests.support.waiting import wait_until

FIDS = [pack_fid(0x200000400 + 128 * index, 1) for index in range(40)]  # One in each range.


@pytest.fixture
def hosts(monkeypatch):
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1)
    monkeypatch.setattr(cache_module, "_MIN_FREE_FRACTION", 0)
    nodes = [SimpleNamespace(name=n, address=f"{n}:1", listen_address=None) for n in "abc"]
    monkeypatch.setattr("fidsync.receiver.peers.Client", mock.Mock())
    return [Peers(SimpleNamespace(receivers=nodes, backup_tls=None), node) for node in nodes]


def store_run(repository, fids, level, table=INODES):
    writer = runs.RunWriter(table)
    rows = pl.DataFrame({"fid": fids, "parent_fid": fids, "name": b"a", "point_id": 1})
    writer.write_rows(table.conform_rows(rows))
    suffix = f"{format_range_tag(fids[0])}merged.{table.name}.parquet"
    run, data = writer.finish_run(generate_key(1, suffix))
    repository.store.put(run.object_key, data)
    return replace(run, epoch=1, level=level)


def wait_for_files(directory, run_count):
    wait_until(lambda: len(list(directory.glob("*.parquet"))) == run_count)


def test_run_is_on_the_hosts_of_its_ranges(repository, hosts):
    wide_run = store_run(repository, FIDS, 1)
    narrow_runs = [store_run(repository, [fid], 5) for fid in FIDS]
    live_runs = [*narrow_runs, wide_run, store_run(repository, FIDS, 1, ENTRIES)]
    for peers in hosts:
        own_runs = [run for run in narrow_runs if peers.select_host(run.object_key) == peers.host]
        assert prefetch.select_local_runs(live_runs, peers) == [wide_run, *own_runs]


def test_copies_are_bounded_and_prefer_the_upper_levels(repository, hosts, monkeypatch):
    live_runs = [store_run(repository, FIDS, level) for level in (3, 1, 2)]
    monkeypatch.setattr(prefetch, "MAX_COPIED_BYTES", live_runs[0].size * 2.5)
    levels = [[run.level for run in prefetch.select_local_runs(live_runs, p)] for p in hosts]
    assert sorted(levels) == [[1, 2], [1, 2], [1, 2, 3]]


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_lookups_of_an_owner_send_no_request_after_the_prefetch(hosts, tmp_path, is_encrypted):
    def open_repository(store):
        return Repository(open_encrypted(store, tmp_path / "key") if is_encrypted else store)

    repository = open_repository(store := open_backend(str(tmp_path / "repository")))
    repository.chain.initialize()
    Window(repository).publish()
    live_runs = [store_run(repository, FIDS, 1), *(store_run(repository, [f], 5) for f in FIDS)]
    repository.chain.commit(lambda base: repository.catalog.add_runs(base, live_runs, 1))
    base = Window(repository).plan_id, repository.read_manifest().clock_ns
    for peers in hosts:
        backend, directory = mock.Mock(wraps=store), tmp_path / peers.host
        backend.writer_timeout_seconds = 0
        host = open_repository(cache := CachedStore(backend, directory, remote := mock.Mock()))
        indexes = {fid: get_range_index(fid) for fid in FIDS}
        fids = [fid for fid, i in indexes.items() if peers.owns_any_range(range(i, i + 1))]
        prefetch.Prefetcher(host, cache, peers).start_prefetch(*base)
        wait_for_files(directory, len(fids) + 1)
        view = host.open_plan_view(base[0])
        backend.reset_mock()
        assert view.read_inodes(BitMap64(fids))["fid"].to_list() == fids
        assert backend.method_calls == remote.method_calls == []


def test_full_disk_causes_no_download_and_later_gets_the_copy(
    repository, hosts, tmp_path, monkeypatch
):
    key = store_run(repository, FIDS, 1).object_key
    backend = mock.Mock(wraps=repository.store)
    cache = CachedStore(backend, directory := tmp_path / "cache")
    with monkeypatch.context() as patch:
        patch.setattr(cache_module, "_MIN_FREE_FRACTION", 1)
        patch.setattr(cache_module, "_MIN_FREE_BYTES", 1 << 62)
        cache.fetch_object(key, is_urgent=True)
    assert backend.method_calls == list(directory.iterdir()) == []
    cache.fetch_object(key)
    assert [path.read_bytes() for path in directory.iterdir()] == [repository.store.get(key)]


def test_selection_follows_a_change_of_the_receivers(repository, hosts):
    live_runs = [store_run(repository, [fid], 5) for fid in FIDS]
    assert len(prefetch.select_local_runs(live_runs, hosts[0])) < len(live_runs)
    hosts[0].set_receivers([SimpleNamespace(name="a", address="a:1", listen_address=None)])
    assert prefetch.select_local_runs(live_runs, hosts[0]) == live_runs
