"""Garbage collection, repacking and repair."""

import functools
import os
import random
import threading
from pathlib import Path
from unittest import mock

import pytest

from fidsync.errors import CorruptDataError
from fidsync.repository import pins
from fidsync.repository.format.manifest import close_writers, get_plan_prefix
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.maintenance import collector, ledger, listing
from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from fidsync.repository.store.base import ObjectMissingError, Store, StoreError
from fidsync.repository.store.redundancy import failed_keys, put_redundant
from tests.repository.model import (
    KEEP_NOTHING,
    History,
    Window,
    create_maintenance,
    list_runs,
    read_state,
    read_table,
)

FILE_BYTES = 200_000


def reclaim_space(repository):
    other = Repository.open(repository.store.url)
    prune_points(other, KEEP_NOTHING)
    return create_maintenance(other).reclaim_space()


def publish_files(repository, fids):
    window = Window(repository)
    for fid in fids:
        window.set_chunk(fid, 0, random.Random(fid).randbytes(FILE_BYTES), resets_file=True)
    window.publish()
    return window.state


def delete_files(repository, state, fids):
    window = Window(repository, state)
    for fid in fids:
        window.set_chunk(fid, 0, None, resets_file=True)
    window.publish()
    return window.state


def read_newest_state(repository):
    reader = Repository.open(repository.store.url)
    with reader.open_point() as view:
        return read_state(reader, view)


def list_packs(repository):
    return sorted(Path(repository.store.url).rglob("*.pack"))


def test_sparse_pack_is_rewritten_and_a_nearly_full_one_is_not(repository):
    state = publish_files(repository, range(20))
    original_packs = list_packs(repository)
    state = delete_files(repository, state, [0])
    reclaim_space(repository)
    assert list_packs(repository) == original_packs
    state = delete_files(repository, state, range(15))
    reclaim_space(repository)
    assert sum(path.stat().st_size for path in list_packs(repository)) < 5.01 * FILE_BYTES
    assert read_newest_state(repository) == state


def test_small_packs_are_merged_in_batched_collections(repository, monkeypatch):
    monkeypatch.setattr(collector, "KEYS_PER_BATCH", 3)
    monkeypatch.setattr(ledger, "SEGMENT_ROWS", 3)
    history = History(repository)
    history.publish_windows(1)
    history.publish_windows(14, hold_probability=1)
    reclaim_space(repository)
    assert len(list_packs(repository)) == 1
    history.check_points()


def test_pin_keeps_a_pruned_point_until_it_expires(repository, monkeypatch):
    state = publish_files(repository, [1])
    with repository.open_point() as view:
        for _ in range(6):
            delete_files(repository, state, [1])
        reclaim_space(repository)
        assert read_state(repository, view) == state
        monkeypatch.setattr(pins, "PIN_TIMEOUT_SECONDS", -1)
        reclaim_space(repository)
        with pytest.raises(ObjectMissingError):
            read_state(repository, view)


def test_collection_waits_for_a_reader_that_has_not_completed_its_pin(repository, monkeypatch):
    state = publish_files(repository, [1])
    reader = Repository.open(repository.store.url)

    def read_before_collection():
        manifest = repository.read_manifest()
        delete_files(repository, state, [1])
        reclaim_space(repository)
        return manifest

    monkeypatch.setattr(reader.chain, "read_newest", read_before_collection)
    with reader.open_point() as view:
        assert read_state(reader, view) == state


def test_full_repository_is_read_without_a_pin(repository, request):
    state = publish_files(repository, [1])
    request.getfixturevalue("full_disk")
    assert read_newest_state(repository) == state


def test_open_plan_keeps_its_outputs_and_the_chunks_that_it_reuses(repository):
    state = delete_files(repository, publish_files(repository, range(5)), range(4))
    window = Window(repository, state)
    [location] = read_table(repository.open_plan_view(window.plan_id), CHUNKS).to_dicts()
    window.set_chunk(9, 0, state.chunks[4, 0], location=location)
    window.set_chunk(9, 1, b"new")
    window.write_outputs()
    reclaim_space(repository)
    assert repository.read_manifest().totals.repacked_bytes > 0
    window.publish()
    reclaim_space(repository)
    assert read_newest_state(repository) == window.state


def test_open_compaction_keeps_its_outputs(repository, monkeypatch):
    state = delete_files(repository, publish_files(repository, [1, 2]), [1])
    job = CompactionJob.claim(repository, lambda _, runs, __: Merge(runs, 1), None)
    put = repository.store.put
    monkeypatch.setattr(
        repository.store, "put", lambda *item: (put(*item), reclaim_space(repository))
    )
    job.execute(lambda rows, _: (rows, 0), threading.Event())
    assert len(list_runs(repository)) == 1
    assert read_newest_state(repository) == state


def test_abandoned_outputs_are_deleted_and_foreign_objects_are_not(repository):
    window = Window(repository)
    window.set_chunk(1, 0, b"data")
    window.write_outputs()
    repository.store.put(get_plan_prefix(window.plan_id) + "results/interrupted.tmp", b"")
    repository.store.put("data/README", b"")
    Window(repository).publish()
    assert reclaim_space(repository) == 3
    assert [path.name for path in Path(repository.store.url, "data").iterdir()] == ["README"]


def test_outputs_of_a_plan_that_the_collector_has_not_seen_are_kept(repository):
    repository.store.put(get_plan_prefix(repository.read_manifest().sequence + 1) + "output", b"")
    assert reclaim_space(repository) == 0


def test_foreign_files_delay_no_collection(repository):
    delete_files(repository, publish_files(repository, [1]), [1])
    root = Path(repository.store.url)
    for name in ("pins", "ledger", "reserve"):
        (root / name).mkdir(exist_ok=True)
    for directory in [root, *filter(Path.is_dir, root.rglob("*"))]:
        for name in (".DS_Store", "Thumbs.db", os.fsdecode(b"\xff.pack")):
            (directory / name).write_bytes(b"\0\1")
        (directory / "loop").symlink_to("loop")
    reclaim_space(repository)
    assert [path for path in list_packs(repository) if path.name.isascii()] == []
    assert (root / "pins/Thumbs.db").exists()


def test_pass_reads_only_what_has_changed(repository, monkeypatch):
    for fid in range(6):
        publish_files(repository, [fid])
    create_maintenance(repository).collect_garbage()
    old_sequence = repository.read_manifest().sequence
    window = Window(repository)
    window.set_chunk(9, 0, b"abandoned")
    window.write_outputs()
    repository.chain.commit(close_writers)

    restarted = Repository.open(repository.store.url)
    store = mock.Mock(wraps=restarted.store)
    store.scan_prefixes = functools.partial(Store.scan_prefixes, store)
    assert create_maintenance(Repository(store)).collect_garbage().deleted_count == 2
    keys = [
        key
        for _, arguments, _ in store.method_calls
        for key in arguments[:1]
        if isinstance(key, str) and "data/" in key
    ]
    assert min(key.removeprefix("copies/") for key in keys) > get_plan_prefix(old_sequence)


@pytest.mark.parametrize("delay_count", [0, 3])
def test_late_upload_is_found_by_the_second_listing_or_the_audit(
    repository, monkeypatch, delay_count
):
    monkeypatch.setattr(listing, "INTERVAL_NS", 0)
    monkeypatch.setattr(listing, "AUDIT_PREFIXES_PER_INTERVAL", 1 if delay_count else 0)
    key = get_plan_prefix(Window(repository).plan_id) + "late.pack"
    for fid in range(3):
        publish_files(repository, [fid])
    for _ in range(1 + delay_count):
        create_maintenance(repository).collect_garbage()
    repository.store.put(key, b"")
    passes = [create_maintenance(repository).collect_garbage() for _ in range(6)]
    assert sum(stats.deleted_count for stats in passes) == 1
    assert len(list_packs(repository)) == 3


@pytest.mark.parametrize("seed", range(2))
def test_damaged_ledger_loses_and_leaks_no_pack(repository, monkeypatch, seed):
    monkeypatch.setattr(collector, "KEYS_PER_BATCH", 6)
    monkeypatch.setattr(ledger, "SEGMENT_ROWS", 2)
    history = History(repository, seed)
    for _ in range(6):
        history.publish_windows(2, hold_probability=0.2)
        prune_points(repository, KEEP_NOTHING)
        tasks = create_maintenance(repository)
        while tasks.compact_once(pruned=repository.read_manifest()):
            pass
        tasks.collect_garbage()
        history.check_points()
        paths = sorted(Path(repository.store.url, "ledger").iterdir(), key=os.path.getmtime)
        path = history.random.choice(paths)
        path.unlink() if seed else path.write_bytes(path.read_bytes()[::-1])
    reclaim_space(repository)
    history.check_points()
    runs = [run for run in list_runs(repository) if run.pack_key_range]
    usage = [repository.scanner.open_run(run).read_pack_usage() for run in runs]
    assert len(list_packs(repository)) == len({key for rows in usage for key in rows["pack_key"]})


def test_long_pin_delays_only_the_objects_of_its_manifest(repository):
    state = publish_files(repository, [1])
    pinned_packs = list_packs(repository)
    with repository.pin_manifest():
        publish_files(repository, [2])
        reclaim_space(repository)
        delete_files(repository, state, [1, 2])
        reclaim_space(repository)
        assert list_packs(repository) == pinned_packs
    create_maintenance(repository).collect_garbage()
    assert list_packs(repository) == []


def test_files_in_different_runs_still_share_a_repacked_chunk(repository, small_limits):
    state = delete_files(repository, publish_files(repository, range(5)), range(1, 5))
    window = Window(repository, state)
    [location] = read_table(repository.open_plan_view(window.plan_id), CHUNKS).to_dicts()
    window.set_chunk(99, 0, state.chunks[0, 0], location=location)
    for fid in range(10, 30):
        window.set_chunk(fid, 0, b"between")
    window.publish()
    reclaim_space(repository)
    assert len(list_runs(repository)) > 1
    assert sum(path.stat().st_size for path in list_packs(repository)) < 1.1 * FILE_BYTES
    assert read_newest_state(repository) == window.state


def test_packs_of_a_damaged_run_are_kept_and_the_damage_is_reported(repository):
    delete_files(repository, publish_files(repository, [1, 2]), [1])
    damaged_key = list_runs(repository)[0].object_key
    put_redundant(repository.store, damaged_key, b"damaged")
    prune_points(repository, KEEP_NOTHING)
    tasks = create_maintenance(repository)
    for step in (tasks.reclaim_space, tasks.check_integrity):
        with pytest.raises(CorruptDataError, match=damaged_key):
            step()
    assert tasks.collect_garbage().deleted_count == 0


def test_damaged_chunk_stays_in_its_pack_and_is_reported(repository):
    delete_files(repository, publish_files(repository, range(6)), range(3))
    [path] = list_packs(repository)
    os.truncate(path, path.stat().st_size - FILE_BYTES // 2)
    pack_key = str(path.relative_to(repository.store.url))
    reclaim_space(repository)
    assert path.exists()
    assert pack_key in failed_keys
    with pytest.raises(CorruptDataError, match=pack_key):
        read_newest_state(repository)


def test_failed_listing_does_not_restart_at_the_oldest_key(repository):
    publish_files(repository, [1])
    create_maintenance(repository).collect_garbage()
    old_prefix = get_plan_prefix(repository.read_manifest().sequence)
    repository.store.put(get_plan_prefix(Window(repository).plan_id) + "abandoned.pack", b"")
    repository.chain.commit(close_writers)

    def fail_data_listing(prefix, *arguments):
        if "data/" in prefix:
            raise StoreError("SlowDown")
        return repository.store.scan_keys(prefix, *arguments)

    store = mock.Mock(wraps=repository.store)
    store.scan_prefixes = functools.partial(Store.scan_prefixes, store)
    with mock.patch.object(store, "scan_keys", fail_data_listing), pytest.raises(StoreError):
        create_maintenance(Repository(store)).collect_garbage()
    assert create_maintenance(Repository(store)).collect_garbage().deleted_count == 1
    prefixes = [call.args[0] for call in store.scan_keys.call_args_list]
    assert min(prefix for prefix in prefixes if prefix.startswith("data/")) > old_prefix
