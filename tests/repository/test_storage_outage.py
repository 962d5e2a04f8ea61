"""A repository that is absent for a time has lost nothing."""

import contextlib
import errno
from pathlib import Path
from unittest import mock

import pytest

from fidsync.recovery.verification import scrub
from fidsync.repository import liveness, pins
from fidsync.repository.maintenance.copies import record_losses
from fidsync.repository.retention.policy import prune_points
from fidsync.repository.store.base import ObjectMissingError, StoreError
from fidsync.repository.store.redundancy import get_copy_key, put_redundant
from tests.repository.model import KEEP_NOTHING, History, Window, create_maintenance, list_runs
from tests.repository.test_scrub import (
    delete_copies,
    fail_reads,
    generate_fids,
    publish_chunks,
    run_scrub,
)


@pytest.fixture(params=["absent root", "empty mount point"])
def unmount_repository(request, repository):
    @contextlib.contextmanager
    def unmount_root():
        root = Path(repository.store.url)
        moved_root = root.rename(root.with_name("unmounted"))
        if request.param == "empty mount point":
            root.mkdir()
        try:
            yield
        finally:
            moved_root.rename(root)  # Fails if anything was written to the mount point.

    return unmount_root


def test_every_operation_fails_while_the_repository_is_unmounted(repository, unmount_repository):
    store, key = repository.store, "pins/object"
    store.put(key, b"data")
    for operation in (
        lambda: store.get(key),
        lambda: store.get_range(key, 0, 1),
        lambda: store.list_keys("pins/"),
        lambda: store.put(key, b"other"),
        lambda: store.create("data/1/object", b"other"),
        lambda: store.fsync_object(key),
        lambda: store.delete(key),
        repository.read_manifest,
    ):
        with unmount_repository(), pytest.raises(StoreError, match="mounted") as error:
            operation()
        assert not isinstance(error.value, ObjectMissingError)
    assert store.get(key) == b"data"


@pytest.mark.parametrize("suffix", [".parquet", ".runs.json", ".points.json", ".fids", ".pack"])
def test_scrub_records_no_loss_for_reads_during_an_unmount(
    repository, small_limits, unmount_repository, monkeypatch, suffix
):
    history, store = History(repository), repository.store
    history.publish_windows(4)
    Window(repository, unlogged_fids=generate_fids(0))
    expected = repository.read_manifest()

    def wrap_read(read):
        def read_unmounted(request):
            with unmount_repository() if suffix in str(request) else contextlib.nullcontext():
                return read(request)

        return read_unmounted

    with monkeypatch.context() as patch, pytest.raises(StoreError, match="mounted"):
        for name in ("get", "get_ranges", "get_clipped_ranges"):
            patch.setattr(store, name, wrap_read(getattr(store, name)))
        run_scrub(repository)
    assert run_scrub(repository) == expected


def test_intact_objects_are_not_recorded_as_lost_after_one_failed_read(repository, small_limits):
    history = History(repository)
    history.publish_windows(4)
    manifest = repository.read_manifest()
    assert record_losses(repository, repository.catalog.list_object_keys(manifest)) == manifest
    create_maintenance(repository).collect_garbage(lists_all=True)
    history.check_points()


@pytest.mark.parametrize("is_page", [False, True])
def test_object_that_reappears_is_kept_while_a_point_needs_it(repository, monkeypatch, is_page):
    monkeypatch.setattr("fidsync.repository.format.catalog.RUNS_PER_PAGE", 1 if is_page else 8)
    publish_chunks(repository, 1)
    store, maintenance = repository.store, create_maintenance(repository)
    maintenance.collect_garbage()
    keys, pages = set(store.list_keys("data/")), repository.read_manifest().run_pages
    key = pages[0].key if is_page else list_runs(repository)[0].object_key
    data = store.get(key)
    delete_copies(store, key)
    assert run_scrub(repository).damage
    put_redundant(store, key, data)

    publish_chunks(repository, 1)
    maintenance.collect_garbage(lists_all=True)
    assert keys <= set(store.list_keys("data/"))
    prune_points(repository, KEEP_NOTHING)
    maintenance.collect_garbage()
    assert keys.isdisjoint(store.list_keys("data/"))


def test_pin_does_not_age_while_the_collector_cannot_read_it(repository, monkeypatch):
    monitor, timeout_seconds = pins.PinMonitor(repository.store), int(pins.PIN_TIMEOUT_SECONDS)

    def list_pins(seconds):
        monkeypatch.setattr(liveness, "time", mock.Mock(monotonic=lambda: seconds))
        return monitor.list_pinned_sequences()

    with repository.pin_manifest() as manifest:
        assert list_pins(0) == list_pins(2 * timeout_seconds) == {manifest.sequence}
        *_, sequences = map(list_pins, range(2 * timeout_seconds, 3 * timeout_seconds, 10))
        assert sequences == set()


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EIO])
def test_verify_reports_a_read_error_as_an_error(repository, monkeypatch, error_number):
    publish_chunks(repository, 1)
    [run] = list_runs(repository)
    task = scrub._ObjectTask(repository.store.url, {run.object_key: run.checksum})
    fail_reads(monkeypatch, run.object_key, error_number)
    with pytest.raises(StoreError, match=run.object_key):
        scrub.check_object_batch(task)


def test_verify_reports_an_unreadable_copy_if_the_other_is_intact(repository, monkeypatch):
    publish_chunks(repository, 1)
    [run] = list_runs(repository)
    task = scrub._ObjectTask(repository.store.url, {run.object_key: run.checksum})
    fail_reads(monkeypatch, copy_key := get_copy_key(run.object_key), errno.EACCES)
    assert scrub.check_object_batch(task).keys() == {copy_key}
