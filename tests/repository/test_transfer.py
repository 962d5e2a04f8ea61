import contextlib
import itertools
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest
from msgspec.structs import replace

from fidsync.config import KEY_FILE_VARIABLE
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.protocol.receiver import summarize_manifest
from fidsync.recovery.copy.transfer import _Transfer, copy_repository
from fidsync.recovery.points.point import is_damaged
from fidsync.recovery.verification.checkpoint import Checkpoint, CheckpointFile
from fidsync.repository.copy_fence import suspend_collection
from fidsync.repository.format import catalog
from fidsync.repository.format.catalog import set_last_point
from fidsync.repository.format.packs import read_chunk_data
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.maintenance.collector import Collector, _Pass
from fidsync.repository.maintenance.repair import record_damaged_packs
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from fidsync.repository.store.directory import DirectoryStore
from fidsync.repository.store.factory import open_backend
from fidsync.repository.store.keyring import KeyFile, Keyring, create_key_file
from tests.faults.wrapping import patch_function
from tests.repository.model import History, Window
from tests.support.cli import run_fidsync, run_fidsync_json


def copy_to(repository, url, report_progress=lambda *_: None):
    return copy_repository(repository, str(url), 1, report_progress)


def list_packs(repository):
    return [key for key in repository.store.list_keys("data/") if key.endswith(".pack")]


def restore_newest_tree(repository):
    with repository.open_point() as view:
        return view.point_id, [
            read_chunk_data(repository.store, rows) for rows in view.scan_table(CHUNKS)
        ]


def damage_object(store, key, kind):
    if kind == "deleted":
        store.delete(key)
    elif kind == "flipped":
        data = bytearray(store.get(key))
        data[20] ^= 1
        store.put(key, data)
    else:
        store.put(key, bytes(len(store.get(key)) if kind == "zeroed" else 0))


@pytest.fixture
def history(repository):
    history = History(repository)
    history.publish_windows(2)
    return history


def test_encrypted_repository_continues_after_two_moves(store_url, tmp_path, monkeypatch):
    create_key_file(tmp_path / "key")
    monkeypatch.setenv(KEY_FILE_VARIABLE, str(tmp_path / "key"))
    history = History(Repository.open(str(tmp_path / "first"), create=True))
    for url in (store_url, str(tmp_path / "last")):
        history.publish_windows()
        assert copy_to(history.repository, url).is_complete
        history.repository = Repository.open(url, create=True)
        history.check_points()


def test_interrupted_copy_is_either_no_repository_or_complete(history, repository, tmp_path):
    def put_object(original, store, key, data):
        original(store, key, data)
        if key not in written_keys:
            written_keys.add(key)
            raise StoreError("interrupted")

    written_keys, outcomes = set(), []
    with patch_function(DirectoryStore, "put", put_object), mock.patch("os.fsync"):
        while True:
            with contextlib.suppress(StoreError):
                assert copy_to(repository, tmp_path / "copy").is_complete
                break
            try:
                copy = Repository.open(str(tmp_path / "copy"))
            except FidsyncError:
                outcomes.append("no repository")
            else:
                history.check_points(copy)
                outcomes.append("complete")
    assert [outcome for outcome, _ in itertools.groupby(outcomes)] == ["no repository", "complete"]


def test_copy_keeps_the_marker_of_a_checkpoint_file(history, repository, tmp_path):
    copy_to(repository, tmp_path / "copy")
    file = CheckpointFile(tmp_path / "checkpoint", Repository.open(str(tmp_path / "copy")).store)
    file.write_checkpoint(checkpoint := Checkpoint(repository_id="id", point_id=None))
    copy_to(repository, tmp_path / "copy")
    assert file.is_same_storage(checkpoint)


def test_repeated_copy_transfers_only_the_changes(history, repository, tmp_path):
    old_keys, old_tree = set(repository.store.list_keys("")), restore_newest_tree(repository)
    commits = map(history.publish_windows, [1])
    assert not copy_to(repository, tmp_path / "copy", lambda *_: next(commits, None)).is_complete
    copy = Repository.open(str(tmp_path / "copy"))
    assert restore_newest_tree(copy) == old_tree

    copy.store.put("data/000000000001/collected.pack", b"")
    new_keys = [key for key in set(repository.store.list_keys("")) - old_keys if "data/" in key]
    report = run_fidsync_json("copy", "--repository", repository.store.url, tmp_path / "copy")
    assert report["is_complete"] and report["copied_object_count"] == len(new_keys)
    history.check_points(copy)
    assert copy.store.list_keys("data/") == repository.store.list_keys("data/")


def test_copy_keeps_its_points_at_each_step_of_an_update(history, repository, tmp_path):
    def check_copy(original, store, *arguments):
        result = original(store, *arguments)
        if store.url == url and not arguments[0].startswith("pins/"):
            trees.append(restore_newest_tree(Repository.open(url)))
        return result

    url, trees = str(tmp_path / "copy"), [restore_newest_tree(repository)]
    copy_to(repository, url)
    history.publish_windows(2)
    with contextlib.ExitStack() as stack:
        for name in ("put", "create", "delete"):
            stack.enter_context(patch_function(DirectoryStore, name, check_copy))
        assert copy_to(repository, url).is_complete
    distinct_trees = [tree for tree, _ in itertools.groupby(trees)]
    assert distinct_trees == [trees[0], restore_newest_tree(repository)]


@pytest.mark.parametrize("kind", ["deleted", "zeroed", "truncated"])
@pytest.mark.parametrize("location", ["repository", "copy"])
def test_update_keeps_or_restores_the_intact_objects(history, repository, tmp_path, kind, location):
    copy_to(repository, tmp_path / "copy")
    store = Repository.open(str(tmp_path / location)).store
    run_key = repository.catalog.list_runs(repository.read_manifest())[0].object_key
    for key in (list_packs(repository)[0], run_key):
        damage_object(store, key, kind)
    assert copy_to(repository, tmp_path / "copy").is_complete
    history.check_points(copy := Repository.open(str(tmp_path / "copy")))
    assert copy.store.get(run_key) == copy.store.get(f"copies/{run_key}")


@pytest.mark.parametrize("kind", ["deleted", "zeroed"])
def test_damage_is_reported_and_never_replaces_intact_points(history, repository, tmp_path, kind):
    copy_to(repository, tmp_path / "old")
    old_tree, old_keys = restore_newest_tree(repository), list_packs(repository)
    history.publish_windows()
    key = max(set(list_packs(repository)) - set(old_keys))
    damage_object(repository.store, key, kind)

    arguments = "copy", "--repository", repository.store.url, tmp_path / "old"
    assert key in run_fidsync(*arguments, expected_exit_code=3).stdout
    assert restore_newest_tree(Repository.open(str(tmp_path / "old"))) == old_tree
    for _ in range(2):  # A damaged repository can still be moved.
        report = copy_to(repository, tmp_path / "new")
        assert (report.is_complete, report.is_updated) == (False, True)
        assert report.damaged_objects == [key]


def test_copy_is_updated_after_a_test_restore(history, repository, tmp_path):
    copy_to(repository, tmp_path / "copy")
    copy = Repository.open(str(tmp_path / "copy"))
    for _ in range(5):  # The copy's sequence number passes that of the repository.
        copy.add_hold("restore", None)
        copy.release_hold("restore")
    history.publish_windows()
    assert copy_to(repository, tmp_path / "copy").is_complete
    history.check_points(copy)


def test_only_an_unused_copy_is_overwritten(history, repository, tmp_path):
    other = Repository.open(str(tmp_path / "other"), create=True)
    for name in ("used", "unused"):
        copy_to(repository, tmp_path / name)
    Repository.open(str(tmp_path / "used")).add_hold("label", None)
    shutil.copytree(repository.store.url, tmp_path / "older")
    history.publish_windows()
    assert copy_to(repository, tmp_path / "unused").is_complete
    for source, name, message in [
        (repository, "other", "is not empty"),
        (repository, "repository/inner", "overlaps"),
        (repository, "used", "has commits"),
        (Repository.open(str(tmp_path / "older")), "unused", "has commits"),
        (other, "unused", "copy of another repository"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            copy_to(source, tmp_path / name)
    (tmp_path / "second-mount").symlink_to("unused")
    with mock.patch("os.path.realpath", str), pytest.raises(ConfigurationError, match="itself"):
        copy_to(Repository.open(str(tmp_path / "unused")), tmp_path / "second-mount")
    history.check_points(Repository.open(str(tmp_path / "unused")))


def test_verify_of_the_copy_cannot_resume_from_the_original(history, repository, tmp_path):
    repository.store.put("verify/digest.json", b"{}")
    keys = (f"verify/digest/members/{index}" for index in itertools.count())
    report = copy_to(
        repository, tmp_path / "copy", lambda *_: repository.store.put(next(keys), b"")
    )
    assert report.is_complete and not (tmp_path / "copy/verify").exists()


@contextlib.contextmanager
def run_before_commit(url, function, commit_index=0):
    """Call `function` just before the manifest with this index among the new ones is created."""
    indexes = itertools.count()

    def create_object(original, store, key, data):
        if store.url == str(url) and key.startswith("manifests/") and next(indexes) == commit_index:
            function()
        return original(store, key, data)

    with patch_function(DirectoryStore, "create", create_object):
        yield


def collect_garbage(repository):
    return Collector(repository).delete_unreferenced_data(threading.Event(), lists_all=True)


@pytest.fixture
def outdated_copy(history, repository, tmp_path):
    copy_to(repository, tmp_path / "copy")
    history.publish_windows(3)
    return Repository.open(str(tmp_path / "copy"))


@pytest.mark.parametrize("is_pin_expired", [False, True])
def test_collection_at_the_destination_does_not_damage_an_update(
    history, repository, outdated_copy, is_pin_expired
):
    def run_collector():
        if is_pin_expired:
            store.delete_objects(store.list_keys("pins/"))
        assert bool(collect_garbage(outdated_copy).deleted_count) == is_pin_expired

    store = outdated_copy.store
    with run_before_commit(store.url, run_collector):
        assert copy_to(repository, store.url).is_complete
    history.check_points(outdated_copy)


def test_collector_that_is_paused_during_an_update_deletes_nothing(
    history, repository, outdated_copy
):
    def run_steps(original, *arguments):
        with mock.patch(
            "fidsync.recovery.copy.transfer.Collector"
        ):  # The update's own pass is later.
            assert copy_to(repository, outdated_copy.store.url).is_complete
        original(*arguments)

    with patch_function(_Pass, "run_steps", run_steps):
        assert not collect_garbage(outdated_copy).deleted_count
    history.check_points(outdated_copy)


def test_collector_that_starts_after_an_overlapping_copy_deletes_nothing(
    history, repository, outdated_copy
):
    def end_other_copy():
        with suspend_collection(outdated_copy.store):
            pass
        futures.append(executor.submit(collect_garbage, outdated_copy))
        assert has_roots.wait(60)

    def run_steps(original, *arguments):
        has_roots.set()
        assert may_delete.wait(60)
        original(*arguments)

    def commit_manifest(original, *arguments):
        original(*arguments)
        may_delete.set()
        futures[0].result()

    futures, has_roots, may_delete = [], threading.Event(), threading.Event()
    with (
        ThreadPoolExecutor(1) as executor,
        patch_function(_Pass, "run_steps", run_steps),
        patch_function(_Transfer, "commit_manifest", commit_manifest),
        run_before_commit(outdated_copy.store.url, end_other_copy),
    ):
        assert copy_to(repository, outdated_copy.store.url).is_complete
    history.check_points(outdated_copy)


@pytest.mark.parametrize("write_index", range(3))
def test_paused_copy_does_not_block_later_updates(history, repository, outdated_copy, write_index):
    def write_marker(original, *arguments):
        if next(indexes) == write_index:
            history.publish_windows(1)
            assert copy_to(repository, url).is_complete
        original(*arguments)

    url, indexes = outdated_copy.store.url, itertools.count()
    with (
        patch_function(_Transfer, "_write_marker", write_marker),
        contextlib.suppress(FidsyncError),
    ):
        copy_to(repository, url)
    assert copy_to(repository, url).is_complete
    history.check_points(outdated_copy)


def test_pass_commits_although_a_later_one_has_started(history, repository, outdated_copy):
    def start_later_pass(original, transfer):
        later = _Transfer(repository, outdated_copy, repository.read_manifest(), 1, lambda *_: None)
        with later.claim_destination():
            original(transfer)

    with patch_function(_Transfer, "copy_objects", start_later_pass):
        assert copy_to(repository, outdated_copy.store.url).is_complete
    history.check_points(outdated_copy)


def test_copy_with_the_marker_of_an_earlier_release_is_updated(history, repository, outdated_copy):
    store = outdated_copy.store
    [key] = store.list_keys("copy/")
    fields = json.loads(store.get(key))
    del fields["checksum"]
    store.put("copy.json", json.dumps(fields).encode())
    store.delete_objects([key, f"copies/{key}"])
    assert copy_to(repository, store.url).is_complete
    history.check_points(outdated_copy)


@pytest.mark.parametrize("commit_index", range(3))
def test_concurrent_promotion_of_the_destination_is_kept(repository, outdated_copy, commit_index):
    with (
        run_before_commit(outdated_copy.store.url, outdated_copy.promote_backup, commit_index),
        pytest.raises(ConfigurationError, match="has commits"),
    ):
        copy_to(repository, outdated_copy.store.url)
    assert outdated_copy.read_manifest().promoted


@pytest.mark.parametrize("lost_commit", ["point", "reused point", "promotion", "lock"])
def test_rolled_back_repository_does_not_replace_its_copy(
    history, repository, tmp_path, lost_commit
):
    shutil.copytree(repository.store.url, tmp_path / "older")
    older = Repository.open(str(tmp_path / "older"))
    if lost_commit == "reused point":
        point = replace(older.read_manifest().last_point, first_cut_time_ns=12345)
        older.chain.commit(lambda manifest: set_last_point(manifest, point))
    elif lost_commit == "promotion":
        repository.promote_backup()
    elif lost_commit == "lock":
        repository.add_hold("audit", None, lock_end=datetime.now(UTC) + timedelta(days=1))
    else:
        history.publish_windows()
    copy_to(repository, tmp_path / "copy")
    while older.read_manifest().sequence <= repository.read_manifest().sequence:
        older.add_hold("restore", None)
        older.release_hold("restore")
    with pytest.raises(ConfigurationError, match="was rolled back"):
        copy_to(older, tmp_path / "copy")


def test_key_rotation_at_either_location_is_kept(tmp_path, monkeypatch):
    def open_keyring(location, name):
        return Keyring(open_backend(str(tmp_path / location)), tmp_path / name)

    def rotate_key(location, old_name, new_name):
        open_keyring(location, old_name).add_key_file(tmp_path / new_name)
        open_keyring(location, new_name).remove_other_key_files()

    def update_copy():
        """Return the key files that open it afterwards."""
        assert copy_to(repository, tmp_path / "copy").is_complete
        accepted_names = []
        for name in names:
            with contextlib.suppress(ConfigurationError):
                open_keyring("copy", name).get_master_key()
                accepted_names.append(name)
        return accepted_names

    for name in (names := ["first", "second", "third", "fourth"]):
        create_key_file(tmp_path / name)
    monkeypatch.setenv(KEY_FILE_VARIABLE, str(tmp_path / "first"))
    repository = Repository.open(str(tmp_path / "original"), create=True)
    assert update_copy() == ["first"]
    rotate_key("original", "first", "second")
    assert update_copy() == ["second"]
    with run_before_commit(tmp_path / "copy", lambda: rotate_key("copy", "second", "third")):
        assert update_copy() == ["third"]
    assert update_copy() == ["third"]
    rotate_key("original", "second", "fourth")
    with pytest.raises(ConfigurationError, match="key files of both"):
        update_copy()
    rotate_key("copy", "third", "fourth")
    assert update_copy() == ["fourth"]


@pytest.mark.parametrize("lost_steps", [["add"], ["revoke"], ["add", "revoke"]])
def test_rolled_back_repository_undoes_no_key_rotation(tmp_path, monkeypatch, lost_steps):
    def rotate_key(steps):
        backend = open_backend(url)
        if "add" in steps:
            Keyring(backend, old_path).add_key_file(new_path)
        if "revoke" in steps:
            Keyring(backend, new_path).remove_other_key_files()

    url, old_path, new_path = str(tmp_path / "original"), tmp_path / "old", tmp_path / "new"
    for path in (old_path, new_path):
        create_key_file(path)
    monkeypatch.setenv(KEY_FILE_VARIABLE, str(old_path))
    repository = Repository.open(url, create=True)
    rotate_key({"add"}.difference(lost_steps))
    shutil.copytree(url, tmp_path / "older")
    rotate_key(lost_steps)
    assert copy_to(repository, tmp_path / "copy").is_complete
    shutil.rmtree(url)
    shutil.move(tmp_path / "older", url)

    repository, destination = Repository.open(url), open_backend(str(tmp_path / "copy"))
    expected_keys = destination.list_keys("encryption/")
    with pytest.raises(ConfigurationError, match="as after a rollback"):
        copy_to(repository, destination.url)
    assert destination.list_keys("encryption/") == expected_keys
    rotate_key(lost_steps)
    assert copy_to(repository, destination.url).is_complete


def test_copy_keeps_a_held_point_that_the_repository_has_lost(repository, tmp_path, monkeypatch):
    monkeypatch.setattr(catalog, "POINTS_PER_PAGE", 2)
    (history := History(repository)).publish_windows(4)
    repository.add_hold("audit", 1)
    assert copy_to(repository, tmp_path / "copy").is_complete
    key = repository.read_manifest().point_pages[0].key
    repository.store.delete_objects([key, f"copies/{key}"])
    arguments = "--repository", repository.store.url
    run_fidsync("verify", *arguments, "--repair", "--workers=1", expected_exit_code=3)

    output = run_fidsync("copy", *arguments, tmp_path / "copy", expected_exit_code=3).stdout
    assert "Lost in the repository: point 1\n" in output
    history.check_points(copy := Repository.open(str(tmp_path / "copy")))
    assert copy.list_points()[0].point_id == 1
    assert copy_to(repository, tmp_path / "new").is_complete
    repository.release_hold("audit")
    assert copy_to(repository, tmp_path / "copy").is_complete


def test_copy_that_keeps_its_earlier_points_follows_a_key_rotation(tmp_path, monkeypatch):
    old_path, new_path, url = tmp_path / "old", tmp_path / "new", str(tmp_path / "copy")
    for path in (old_path, new_path):
        create_key_file(path)
    monkeypatch.setenv(KEY_FILE_VARIABLE, str(old_path))
    history = History(repository := Repository.open(str(tmp_path / "original"), create=True))
    history.publish_windows(2)
    copy_to(repository, url)
    old_tree, old_keys = restore_newest_tree(repository), list_packs(repository)
    history.publish_windows()
    repository.store.delete(max(set(list_packs(repository)) - set(old_keys)))
    repository.store.keyring.add_key_file(new_path)
    Keyring(open_backend(repository.store.url), new_path).remove_other_key_files()
    monkeypatch.setenv(KEY_FILE_VARIABLE, str(new_path))

    assert not copy_to(Repository.open(repository.store.url), url).is_updated
    assert restore_newest_tree(Repository.open(url)) == old_tree
    with pytest.raises(ConfigurationError, match="not a key"):
        Keyring(open_backend(url), old_path).get_master_key()


@pytest.mark.parametrize("kind", ["deleted", "zeroed", "flipped"])
@pytest.mark.parametrize("indexes", list(itertools.combinations(range(4), 2)), ids=str)
def test_copy_keeps_or_restores_an_intact_key_slot(tmp_path, monkeypatch, indexes, kind):
    """Any two of the four objects with the slot of a spare key file are damaged."""
    used_path, spare_path = tmp_path / "used", tmp_path / "spare"
    for path in (used_path, spare_path):
        create_key_file(path)
    monkeypatch.setenv(KEY_FILE_VARIABLE, str(used_path))
    repository = Repository.open(str(tmp_path / "original"), create=True)
    repository.store.keyring.add_key_file(spare_path)
    copy_to(repository, tmp_path / "copy")
    source, destination = (open_backend(str(tmp_path / name)) for name in ("original", "copy"))
    key = KeyFile(spare_path).slot_key
    objects = list(itertools.product([source, destination], [key, f"copies/{key}"]))
    for index in indexes:
        damage_object(*objects[index], kind)
    for _ in range(2):
        with contextlib.suppress(ConfigurationError):  # A slot that one location lacks entirely.
            copy_to(repository, destination.url)
    expected_key = repository.store.keyring.get_master_key()
    assert Keyring(destination, spare_path).get_master_key() == expected_key


@pytest.mark.parametrize("kind", ["deleted", "zeroed", "flipped"])
@pytest.mark.parametrize("prefix", ["", "copies/"])
def test_copy_is_updated_after_damage_to_its_marker(
    history, repository, outdated_copy, prefix, kind
):
    store = outdated_copy.store
    [key] = store.list_keys("copy/")
    damage_object(store, prefix + key, kind)
    assert copy_to(repository, store.url).is_complete
    history.check_points(outdated_copy)
    [key] = store.list_keys("copy/")
    assert store.list_keys("copies/copy/") == [f"copies/{key}"]


@pytest.mark.parametrize("is_rebuilding", [False, True])
def test_intact_copy_has_no_damaged_complete_point(history, repository, tmp_path, is_rebuilding):
    copy_to(repository, tmp_path / "copy")
    expected_tree = restore_newest_tree(repository)
    repository.store.delete_objects(keys := list_packs(repository))
    record_damaged_packs(repository, keys)
    if is_rebuilding:
        assert not Window(repository).publish().last_point.is_complete
    for _ in range(2):
        assert copy_to(repository, tmp_path / "copy").is_complete
    copy = Repository.open(str(tmp_path / "copy"))
    assert restore_newest_tree(copy) == expected_tree
    manifest = copy.read_manifest()
    assert [is_damaged(manifest, point) for point in copy.list_points()] == [False, False]
    assert bool(summarize_manifest(manifest).damage) == is_rebuilding

    copy_to(repository, tmp_path / "damaged")
    manifest = Repository.open(str(tmp_path / "damaged")).read_manifest()
    assert manifest.damage == repository.read_manifest().damage
