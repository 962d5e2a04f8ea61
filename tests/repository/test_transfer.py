import contextlib
import itertools
import shutil
from unittest import mock

import pytest

from fidsync.config import KEY_FILE_VARIABLE
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.recovery.transfer import copy_repository
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from fidsync.repository.store.directory import DirectoryStore
from fidsync.repository.store.keyring import create_key_file
from tests.faults.wrapping import patch_function
from tests.repository.model import History
from tests.support.cli import run_fidsync_json


def copy_to(repository, url, report_bytes=lambda _: None):
    return copy_repository(repository, str(url), 1, report_bytes)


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


def test_repeated_copy_transfers_only_the_changes(history, repository, tmp_path):
    repository.store.put("data/000000000001/collected.pack", b"")
    repository.store.put("data/000000000001/large.pack", bytes(1 << 20))
    commits = map(history.publish_windows, [1])
    assert not copy_to(repository, tmp_path / "copy", lambda _: next(commits, None)).is_complete
    with pytest.raises(FidsyncError, match="but no manifest"):
        Repository.open(str(tmp_path / "copy"), create=True)

    repository.store.delete("data/000000000001/collected.pack")
    report = run_fidsync_json("copy", "--repository", repository.store.url, tmp_path / "copy")
    assert report["is_complete"] and report["copied_bytes"] < 1 << 20
    history.check_points(copy := Repository.open(str(tmp_path / "copy")))
    assert copy.store.list_keys("data/") == repository.store.list_keys("data/")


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
    report = copy_to(repository, tmp_path / "copy", lambda _: repository.store.put(next(keys), b""))
    assert report.is_complete and not (tmp_path / "copy/verify").exists()
