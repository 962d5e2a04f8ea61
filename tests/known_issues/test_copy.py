"""Open bugs of `fidsync copy`."""

import shutil

import pytest

from fidsync.errors import CorruptDataError
from fidsync.recovery.point import is_damaged
from fidsync.recovery.verification.checkpoint import Checkpoint, CheckpointFile
from fidsync.repository.maintenance.repair import record_damaged_packs
from fidsync.repository.repository import Repository
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.repository.model import History
from tests.repository.test_transfer import copy_to, list_packs


@pytest.fixture
def history(tmp_path):
    history = History(Repository.open(str(tmp_path / "repository"), create=True))
    history.publish_windows(2)
    copy_to(history.repository, tmp_path / "copy")
    return history


@parametrize_trigger("is_recorded", "an intact copy inherits the record of a lost pack")
def test_intact_copy_has_no_damaged_point(history, tmp_path, is_recorded):
    repository = history.repository
    repository.store.delete_objects(keys := list_packs(repository))
    if is_recorded:
        record_damaged_packs(repository, keys)
    assert copy_to(repository, tmp_path / "copy").is_complete
    history.check_points(copy := Repository.open(str(tmp_path / "copy")))
    manifest = copy.read_manifest()
    with check_promise():
        assert not is_damaged(manifest, manifest.newest_point)


@parametrize_trigger("is_corrupt", "the marker at the destination has one copy")
def test_copy_is_updated_after_damage_to_its_marker(history, tmp_path, is_corrupt):
    [path] = (tmp_path / "copy/copy").iterdir()
    if is_corrupt:
        path.write_bytes(b"corrupt")
    with check_promise(CorruptDataError, path.name):
        assert copy_to(history.repository, tmp_path / "copy").is_complete


@parametrize_trigger("is_cloned_late", "a clone has the marker of a running `verify`")
def test_checkpoint_of_verify_does_not_apply_to_a_clone(history, tmp_path, is_cloned_late):
    def clone_repository():
        shutil.copytree(tmp_path / "repository", tmp_path / "clone", dirs_exist_ok=True)

    clone_repository()
    checkpoint = Checkpoint(repository_id="id", point_id=None)
    CheckpointFile(tmp_path / "file", history.repository.store).write_checkpoint(checkpoint)
    if is_cloned_late:
        clone_repository()
    file = CheckpointFile(tmp_path / "file", Repository.open(str(tmp_path / "clone")).store)
    with check_promise():
        assert not file.is_same_storage(checkpoint)
