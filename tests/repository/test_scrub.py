"""The loss of one copy costs nothing, and the loss of both is recorded."""

import errno
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import CorruptDataError
from fidsync.repository.commits import losses
from fidsync.repository.format import catalog
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.format.packs import read_intact_chunks
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, ENTRIES
from fidsync.repository.maintenance import runner, scrub
from fidsync.repository.maintenance import scrub as scrub_module
from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.maintenance.reports import REPORT_PREFIX
from fidsync.repository.query import damage as queries
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError, StoreError
from fidsync.repository.store.redundancy import get_copy_key, put_redundant
from tests.recovery.model import Model
from tests.repository.model import (
    History,
    Window,
    create_maintenance,
    list_runs,
    read_state,
    read_table,
)
from tests.repository.test_maintenance import run_receivers
from tests.support.waiting import wait_until


def create_scrub(repository):
    """Return the scrub of a new process, which has nothing cached."""
    return scrub.Scrub(Repository(repository.store), 1, threading.Event())


def run_scrub(repository):
    scrubber = create_scrub(repository)
    scrubber.check_metadata()
    scrubber.check_packs()
    return Repository(repository.store).read_manifest()


def delete_copies(store, key):
    store.delete_objects([key, get_copy_key(key)])


def list_pack_keys(store):
    return [key for key in store.list_keys("data/") if key.endswith(".pack")]


def increment_count(manifest):
    return replace(manifest, entry_count=manifest.entry_count + 1)


def generate_fids(seed, count=2000):
    generator = random.Random(seed)
    return BitMap64(generator.getrandbits(60) for _ in range(count))


@pytest.mark.parametrize("get_key", [str, get_copy_key])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_one_copy_of_every_object_is_enough(repository, small_limits, get_key, is_deleted):
    history, store = History(repository), repository.store
    history.publish_windows(4)
    Window(repository, unlogged_fids=generate_fids(0))
    manifest = repository.read_manifest()
    assert manifest.point_pages and manifest.run_pages and manifest.fid_sets
    keys = {get_manifest_key(manifest.sequence), *repository.catalog.list_object_keys(manifest)}
    expected = {get_key(key): store.get(key) for key in keys}
    for key, data in expected.items():
        store.delete(key) if is_deleted else store.put(key, data[:-20] + b"\xff" + data[-19:])

    history.check_points(Repository(store))
    assert run_scrub(repository) == manifest
    assert {key: store.get(key) for key in expected} == expected


@pytest.mark.parametrize("get_key", [str, get_copy_key])
def test_slow_writer_cannot_replace_a_manifest_that_lost_a_copy(repository, get_key):
    other = Repository(repository.store)

    def update(manifest):
        if manifest.sequence == 0:
            other.promote_backup()
            repository.store.delete(get_key(get_manifest_key(1)))
        return increment_count(manifest)

    repository.chain.commit(update)
    manifest = other.read_manifest()
    assert manifest.promoted and manifest.entry_count == 1


def test_racing_commits_survive_the_loss_of_one_copy_of_each(repository):
    def commit_labels(writer_index):
        chain = Repository(repository.store).chain
        for index in range(10):
            hold = {f"{writer_index}-{index}": 0}
            manifest = chain.commit(lambda base, hold=hold: replace(base, holds=base.holds | hold))
            key = get_manifest_key(manifest.sequence)
            repository.store.delete(get_copy_key(key) if manifest.sequence % 2 else key)

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(commit_labels, range(3)))
    assert len(repository.read_manifest().holds) == 30


def test_position_is_not_reported_before_it_has_two_copies(repository, monkeypatch):
    store, create = repository.store, repository.store.create

    def create_first_copy(key, data):
        if key == get_copy_key(get_manifest_key(1)):
            raise StoreError("injected")
        return create(key, data)

    with monkeypatch.context() as patch:
        patch.setattr(store, "create", create_first_copy)
        for operation in (repository.promote_backup, repository.read_manifest):
            with pytest.raises(StoreError, match="injected"):
                operation()
    assert repository.read_manifest().promoted
    assert store.get(get_copy_key(get_manifest_key(1))) == store.get(get_manifest_key(1))


def test_running_receiver_restores_a_manifest_and_a_page_from_memory(repository, small_limits):
    history = History(repository)
    history.publish_windows(4)
    history.check_points()
    manifest = repository.read_manifest()
    for key in (get_manifest_key(manifest.sequence), manifest.point_pages[0].key):
        put_redundant(repository.store, key, b"corrupt")
    with pytest.raises(CorruptDataError, match="verify --repair"):
        run_scrub(repository)
    scrub.Scrub(repository, 1, threading.Event()).check_metadata()
    assert run_scrub(repository) == manifest


@pytest.mark.parametrize("is_deleted", [False, True])
def test_loss_of_the_newest_manifest_undoes_no_confirmed_command(repository, is_deleted):
    Window(repository).publish()
    store, lock_end = repository.store, datetime.now(UTC) + timedelta(days=1)
    for run_command in (
        lambda: repository.add_hold("audit", 1),
        lambda: repository.add_hold("audit", 1, lock_end=lock_end),
        repository.promote_backup,
        lambda: repository.begin_epoch("other", "fidsync"),
    ):
        run_command()
        expected = repository.read_manifest()
        key = get_manifest_key(expected.sequence)
        delete_copies(store, key) if is_deleted else put_redundant(store, key, b"corrupt")
        Repository(store).chain.supersede_lost_manifest()
        assert replace(repository.read_manifest(), sequence=expected.sequence) == expected


def test_large_fid_sets_are_stored_once_and_survive_collection(repository, small_limits):
    fids, store = generate_fids(0, 60_000), repository.store
    assert len(fids.serialize()) > 1 << 20
    for _ in range(4):
        manifest = Window(repository, excluded_fids=fids).publish(recheck_fids=fids.copy())
    assert len(store.get(get_manifest_key(manifest.sequence))) < 8192
    Window(repository).publish(recheck_fids=generate_fids(1))
    for _ in range(3):
        assert Window(repository).publish().position.recheck_fids == BitMap64()
    create_maintenance(repository).collect_garbage()
    assert sum(key.endswith(".fids") for key in store.list_keys("data/")) == 1
    assert Repository(store).list_points()[0].excluded_fids == fids


def test_lost_fid_set_of_the_position_starts_a_comparison(repository):
    [reference] = Window(repository).publish(recheck_fids=generate_fids(0)).fid_sets
    delete_copies(repository.store, reference.key)
    reader = Repository(repository.store)
    assert len(reader.list_points()) == 1
    for operation in (reader.read_manifest, reader.promote_backup):
        with pytest.raises(ObjectMissingError, match=reference.key):
            operation()
    manifest = run_scrub(repository)
    assert [damage.table for damage in manifest.damage] == ["entries", "inodes"]
    assert [manifest.damage[0].affects_point(1, point_id) for point_id in (1, 2)] == [False, True]


@pytest.mark.parametrize("is_manifest", [False, True])
def test_plan_that_lost_its_manifest_or_fid_set_is_closed(repository, is_manifest):
    window = Window(repository, unlogged_fids=generate_fids(0))
    [reference] = repository.chain.commit(increment_count).fid_sets
    key = get_manifest_key(window.plan_id) if is_manifest else reference.key
    delete_copies(repository.store, key)
    manifest = run_scrub(repository)
    assert not (manifest.plan or manifest.fid_sets or manifest.damage)


def test_lost_pages_are_recorded(repository, small_limits):
    History(repository).publish_windows(7)
    base = repository.read_manifest()
    for page in (base.point_pages[0], base.run_pages[1]):
        delete_copies(repository.store, page.key)
    manifest = run_scrub(repository)
    assert list(manifest.lost_point_ids) == [1, 2, 3]
    assert list(catalog.get_point_ids(manifest)) == [4, 5, 6, 7]
    assert len({damage.object_key for damage in manifest.damage}) == 4
    assert all(damage.affects_point(1, 7) for damage in manifest.damage)


def test_transient_error_is_not_recorded_as_a_loss(repository, monkeypatch):
    History(repository).publish_windows()
    store, key, get = repository.store, list_runs(repository)[0].object_key, repository.store.get
    store.delete(key)

    def fail_copy(requested_key):
        if requested_key == get_copy_key(key):
            raise StoreError("injected")
        return get(requested_key)

    monkeypatch.setattr(store, "get", fail_copy)
    with pytest.raises(StoreError, match="injected"):
        run_scrub(repository)
    assert not repository.read_manifest().damage


def fail_reads(monkeypatch, key, error_number):
    def wrap_function(function):
        def call_function(path, *arguments, **options):
            if str(path).endswith(key):
                raise OSError(error_number, os.strerror(error_number))
            return function(path, *arguments, **options)

        return call_function

    monkeypatch.setattr(os, "open", wrap_function(os.open))
    monkeypatch.setattr(Path, "read_bytes", wrap_function(Path.read_bytes))


def test_media_error_on_the_second_copy_of_a_manifest_blocks_no_commit(repository, monkeypatch):
    manifest = Window(repository).publish()
    fail_reads(monkeypatch, get_copy_key(get_manifest_key(manifest.sequence)), errno.EIO)
    assert Repository(repository.store).promote_backup().last_point == manifest.last_point


def publish_chunks(repository, *fids):
    """Publish a window that also completes the rebuild of all damage."""
    cursors = {damage.object_key: None for damage in repository.read_manifest().damage}
    window = Window(repository)
    for fid in fids:
        window.set_chunk(fid, 0, random.Random(fid).randbytes(200_000))
    window.publish(rebuild_cursors=cursors)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EMFILE])
def test_pack_is_examined_again_after_a_transient_error(repository, monkeypatch, error_number):
    publish_chunks(repository, 1)
    [key], scrubber = list_pack_keys(repository.store), create_scrub(repository)
    with monkeypatch.context() as patch, pytest.raises(StoreError, match=key):
        fail_reads(patch, key, error_number)
        scrubber.check_packs()
    assert not repository.read_manifest().damage

    monkeypatch.setattr(scrubber, "_continue_pass", lambda: None)
    repository.store.delete(key)
    scrubber.check_packs()
    assert repository.read_manifest().damage


def test_pack_with_a_bad_sector_is_recorded_and_replaced(repository, monkeypatch):
    monkeypatch.setattr(scrub, "MIN_MEDIA_ERROR_SECONDS", 0)
    publish_chunks(repository, 1)
    expected = read_state(repository, repository.open_view(repository.read_manifest(), 1))
    fail_reads(monkeypatch, *list_pack_keys(repository.store), errno.EIO)
    assert run_scrub(repository).damage

    publish_chunks(repository, 1)
    manifest = run_scrub(repository)
    assert not manifest.damage
    assert read_state(repository, repository.open_view(manifest, 1)) == expected


def test_damage_that_spreads_during_its_repair_is_recorded_at_once(repository, monkeypatch):
    publish_chunks(repository, 1, 2)
    store, scrubber = repository.store, create_scrub(repository)
    [key] = list_pack_keys(store)
    store.put(key, store.get(key)[:300_000])
    assert [list(damage.fids) for damage in run_scrub(repository).damage] == [[2]]
    publish_chunks(repository, 2)
    store.delete(key)

    monkeypatch.setattr(scrubber, "_continue_pass", lambda: None)
    for _ in range(2):
        scrubber.check_packs()
    assert any(1 in d.fids and d.affects_point(1, 3) for d in repository.read_manifest().damage)


def test_record_count_is_bounded(repository, monkeypatch):
    monkeypatch.setattr(losses, "MAX_DAMAGE_RECORDS", 2)
    History(repository).publish_windows(5)
    runs = list_runs(repository)
    for run in runs:
        delete_copies(repository.store, run.object_key)
    records = {damage.table: damage for damage in run_scrub(repository).damage}
    assert len(repository.read_manifest().damage) == 3
    assert all(records[run.table].select_fids(run.fids) == run.fids for run in runs)


def test_every_result_that_a_lost_run_changes_is_marked_damaged(repository):
    model = Model(repository)
    idle_fid = model.add_file("idle", b"idle")
    model.add_directory("run")
    for name in "abcd":
        model.add_file(f"run/{name}", name.encode())
    model.publish()
    for name in "ab":
        model[f"run/{name}"].write_extent(1, b"appended")
        model.unlink("run/c" if name == "a" else "run/d")
        model["run"].mtime_ns += 1
        model.publish()
    manifest = repository.read_manifest()
    expected = read_state(repository, repository.open_view(manifest, None))
    fids = BitMap64(model.nodes)
    for run in (run for run in list_runs(repository) if run.min_point_id > 1):
        salvaged = queries.omit_failed_object(
            repository.catalog, manifest, ObjectMissingError(f"cannot read {run.object_key}.")
        )
        view = repository.open_view(salvaged, None)
        actual = read_state(repository, view)
        assert actual != expected
        wrong_fids = {fid for fid, _ in expected.inodes.items() ^ actual.inodes.items()}
        wrong_fids |= {key[0] for key, _ in expected.chunks.items() ^ actual.chunks.items()}
        damaged_fids = queries.find_damaged_files(view, fids)
        assert BitMap64(wrong_fids) & fids <= damaged_fids and idle_fid not in damaged_fids
        wrong_fids = {key[0] for key, _ in expected.entries.items() ^ actual.entries.items()}
        assert BitMap64(wrong_fids) == queries.find_damaged_directories(view, fids)
        entries = queries.drop_damaged_entries(view, read_table(view, ENTRIES))
        assert entries.select("parent_fid", "name").rows() == list(expected.entries)


@pytest.mark.parametrize(
    ("is_rebuild", "max_fid_set_bytes"), [(True, 512), (True, 0), (False, 512)]
)
def test_lost_entries_of_a_directory_with_an_unchanged_inode_are_marked_damaged(
    repository, monkeypatch, is_rebuild, max_fid_set_bytes
):
    def lose_newest_entries():
        *_, run = (run for run in list_runs(repository) if run.table == ENTRIES.name)
        delete_copies(repository.store, run.object_key)
        return run_scrub(repository)

    monkeypatch.setattr("fidsync.repository.format.runs.MAX_FID_SET_BYTES", max_fid_set_bytes)
    model = Model(repository)
    fid = model.add_file("file", b"data")
    model.publish()
    damage = lose_newest_entries().damage if is_rebuild else []
    window = Window(repository)
    window.set_entry(ROOT_FID, b"file", fid)
    window.publish(rebuild_cursors={item.object_key: None for item in damage})
    view = repository.open_view(lose_newest_entries(), window.point_id)
    assert list(queries.find_damaged_directories(view, BitMap64([ROOT_FID]))) == [ROOT_FID]


def test_older_points_are_repaired_from_the_data_that_was_sent_again(repository):
    model, store = Model(repository), repository.store
    contents = {name: model.random.randbytes(100) for name in ("kept", "sliced", "moved", "lost")}
    fids = {name: model.add_file(name, data) for name, data in contents.items()}
    first_id = model.publish()
    [pack_key] = list_pack_keys(store)
    model["sliced"].write_extent(0, b"header")
    old_id = model.publish()
    model.prune_points(first_id)
    with repository.open_point(old_id) as view:
        expected = read_state(repository, view).chunks
    store.delete(pack_key)
    Window(repository)
    manifest = run_scrub(repository)
    [damage] = manifest.damage
    assert not manifest.plan and damage.fids == BitMap64(fids.values())
    assert run_scrub(repository) == manifest

    window = Window(repository)
    window.set_chunk(fids["kept"], 0, contents["kept"])
    window.set_chunk(fids["sliced"], 0, b"header" + contents["sliced"][6:], resets_file=True)
    window.set_chunk(max(fids.values()) + 1, BLOCK_BYTES, contents["moved"])
    for name in ("moved", "lost"):
        window.set_chunk(fids[name], 0, None, resets_file=True)
    window.publish(rebuild_cursors={damage.object_key: None})
    [damage] = run_scrub(repository).damage
    assert damage.is_final and list(damage.fids) == [fids["lost"]]
    with repository.open_point(old_id) as view:
        rows = read_table(view, CHUNKS)
    actual = dict(zip(rows["fid", "offset"].rows(), read_intact_chunks(store, rows), strict=True))
    assert actual == expected | {(fids["lost"], 0): None}


def test_claim_of_a_paused_receiver_only_delays_a_repair(repository, monkeypatch):
    monkeypatch.setattr(runner, "POLL_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(runner, "CLAIM_TIMEOUT_SECONDS", 2)
    (window := Window(repository)).set_chunk(1, 0, b"data")
    [run] = window.publish(is_held=True).inline_runs
    repository.store.delete_objects(list_pack_keys(repository.store))
    [damage] = run_scrub(repository).damage
    (window := Window(repository)).set_chunk(1, 0, b"data")
    window.publish(rebuild_cursors={damage.object_key: None})
    assert CompactionJob.claim(repository, lambda *_: Merge([run], run.level), node_index=1)

    with run_receivers(repository.store.url, [0], 2, lambda _: None):
        wait_until(lambda: not repository.read_manifest().damage)
    with repository.open_point(1) as view:
        assert read_state(repository, view).chunks == {(1, 0): b"data"}


def test_pass_is_rate_limited_and_shared_but_a_report_is_examined_at_once(repository, monkeypatch):
    monkeypatch.setattr(scrub, "_CLAIMED_BYTES", 1)
    monkeypatch.setattr(scrub, "PASS_TIME_FRACTION", 1e-6)
    monkeypatch.setattr(scrub, "find_failing_samples", lambda *_: set())
    model, store = Model(repository), repository.store
    fids = []
    for name in "abcde":
        fids.append(model.add_file(name, name.encode()))
        model.publish()
    pack_keys = list_pack_keys(store)
    store.delete_objects(pack_keys)
    for scrubber in (create_scrub(repository), create_scrub(repository)):
        for _ in range(2):
            scrubber.check_packs()
    scrub.report_damage(repository, pack_keys[-1:])
    wait_until(lambda: store.list_keys(REPORT_PREFIX))
    scrubber.check_metadata()
    scrubber.check_packs()
    recorded_fids = [fid for damage in repository.read_manifest().damage for fid in damage.fids]
    assert recorded_fids == [*fids[:2], fids[-1]]


def test_one_delayed_batch_does_not_suspend_the_scrub(monkeypatch):
    limit, due_times = scrub_module._RateLimit(0.02), []
    with monkeypatch.context() as patch:
        for seconds in (0.01, 0.01, 5):
            patch.setattr(scrub_module, "time", mock.Mock(monotonic=iter([0, seconds]).__next__))
            with limit.measure_task():
                pass
            due_times.append(limit.due_time)
    assert due_times[1:] == [0.5, 0.5]
