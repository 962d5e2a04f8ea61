"""A repository that is absent for a time has lost nothing."""

import contextlib
from pathlib import Path

import pytest

from fidsync.repository.maintenance.copies import record_losses
from fidsync.repository.store.base import ObjectMissingError, StoreError
from tests.repository.model import History, Window, create_maintenance
from tests.repository.test_scrub import generate_fids, run_scrub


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
