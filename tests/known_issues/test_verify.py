"""Open bugs of `verify`, in which a repository cannot be told from an intact one."""

import shutil
from pathlib import Path
from unittest import mock

import pytest
import typer

from fidsync.cli import verify as command
from fidsync.errors import FidsyncError
from fidsync.recovery.verification import checkpoint as checkpoints
from fidsync.recovery.verification.verify import Verifier
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.store.redundancy import get_copy_key
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.recovery.model import corrupt_packs
from tests.repository.model import create_maintenance


def is_verified(url):
    try:
        command.run_command(url=url, worker_count=1)
    except (typer.Exit, FidsyncError):
        return False
    return True


def delete_manifests(store, sequences):
    for key in map(get_manifest_key, sequences):
        store.delete_objects([key, get_copy_key(key)])


@parametrize_trigger("has_marker", "a block-level clone has the marker with its change time")
def test_checkpoint_is_not_resumed_on_a_block_level_clone(model, tmp_path, monkeypatch, has_marker):
    model.add_file("file", data := model.random.randbytes(100))
    model.publish()
    root = Path(url := model.repository.store.url)
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_SECONDS", 0)
    with (
        mock.patch.object(Verifier, "report_damaged_packs", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        command.run_command(url=url, worker_count=1)
    original = root.rename(tmp_path / "original")
    shutil.copytree(original, root, ignore=shutil.ignore_patterns("verify"))
    if has_marker:  # The rename of a directory keeps the change times of its files.
        (original / "verify").rename(root / "verify")
    corrupt_packs(root, data)
    with check_promise():
        assert not is_verified(url)


@parametrize_trigger("is_unrecorded", "only garbage collection records the newest sequence number")
def test_deletion_of_the_newest_manifest_is_reported(model, is_unrecorded):
    for name in "ab":
        model.add_file(name, b"data")
        model.publish()
    repository = model.repository
    if not is_unrecorded:
        create_maintenance(repository).collect_garbage()
    assert is_verified(repository.store.url)
    delete_manifests(repository.store, [repository.read_manifest().sequence])
    with check_promise():
        assert not is_verified(repository.store.url)


@mark_known_issue("the deletion of both manifests of a hold gives the repository from before it")
def test_deletion_that_undoes_a_hold_is_reported(model):
    def read_objects():
        return {key: store.get(key) for key in store.list_keys("")}

    model.add_file("file", b"data")
    point_id, repository, store = model.publish(), model.repository, model.repository.store
    objects, sequence = read_objects(), repository.read_manifest().sequence
    repository.add_hold("audit", point_id)
    delete_manifests(store, range(sequence + 1, repository.read_manifest().sequence + 1))
    assert read_objects() == objects
    with check_promise():
        assert not is_verified(store.url)
