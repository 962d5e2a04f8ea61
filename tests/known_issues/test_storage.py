"""Open bugs of automatic holds, keys, conditional writes and mounts."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from fidsync.receiver.node import Receiver
from fidsync.repository.mass_changes.detector import detect_mass_changes
from fidsync.repository.repository import Repository
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.factory import open_backend
from fidsync.repository.store.keyring import Keyring, create_key_file
from fidsync.rpc.workers import WorkerGroup
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.repository.model import Window
from tests.repository.test_commit_requests import confirm_window
from tests.repository.test_mass_changes import (
    Tree,
    create_project,
    overwrite_files_added_after_losses,
)


@pytest.fixture
def repository(tmp_path):
    return Repository.open(str(tmp_path / "repository"), create=True)


@parametrize_trigger("has_pauses", "the count of a subtree's changes expires after an hour")
def test_overwrite_in_small_batches_holds_the_clean_point(repository, has_pauses):
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = tree.publish()
    for start in range(0, 1000, 200):
        tree.publish(Tree.overwrite_file, files[start : start + 200])
        detect_mass_changes(repository)
        tree.advance_clock(4000 * has_pauses)
        tree.publish()
        detect_mass_changes(repository)
    with check_promise():
        assert clean_id in repository.read_manifest().holds.values()


@parametrize_trigger("has_no_pause", "every compared base precedes the overwritten files")
def test_overwrite_soon_after_losses_and_new_files_is_held(repository, has_no_pause):
    clean_id = overwrite_files_added_after_losses(repository, 0 if has_no_pause else 1300, 300)
    with check_promise():
        assert clean_id in repository.read_manifest().holds.values()


@parametrize_trigger("ignores_condition", "a commit that overwrites an older manifest is lost")
def test_late_commit_is_kept(repository, monkeypatch, ignores_condition):
    """A MinIO server whose drive fails a read ignores `If-None-Match`."""

    def update(manifest):
        if not states:
            states.append(confirm_window(Repository.open(store.url)))
        return replace(manifest, holds={"late": 1})

    states, store = [], repository.store
    if ignores_condition:
        monkeypatch.setattr(store, "create", lambda key, data: store.put(key, data) or True)
    repository.chain.commit(update)
    manifest = Repository.open(store.url).read_manifest()
    assert manifest.position == states[0].position
    with check_promise():
        assert manifest.holds


@mark_known_issue("a revocation does not change the master key")
def test_revoked_key_file_does_not_yield_the_key_of_new_objects(tmp_path):
    backend, old_path, new_path = (
        open_backend(str(tmp_path / "store")),
        *map(tmp_path.joinpath, "ab"),
    )
    create_key_file(old_path)
    (store := EncryptedStore(backend, old_path)).initialize()
    old_master_key = store.keyring.get_master_key()
    create_key_file(new_path)
    store.keyring.add_key_file(new_path)
    assert Keyring(backend, new_path).remove_other_key_files() == 1
    new_master_key = Keyring(backend, new_path).get_master_key()
    with check_promise():
        assert new_master_key != old_master_key


@parametrize_trigger("is_unmounted", "a host's first start takes a mount point for a new location")
def test_lone_receiver_creates_no_second_repository(create_cluster, tmp_path, is_unmounted):
    config = create_cluster(receivers=2, start=False).config
    expected_id = Window(Repository.open(config.repository, create=True)).publish().repository_id
    if is_unmounted:
        Path(config.repository).rename(tmp_path / "unmounted")
        Path(config.repository).mkdir()
    receiver = Receiver(config, config.receivers[0], WorkerGroup([], None))
    is_serving = receiver._initialize_repository()
    with check_promise():
        assert not is_serving or receiver.repository.read_manifest().repository_id == expected_id
