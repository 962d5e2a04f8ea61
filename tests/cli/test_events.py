import getpass
import socket
import tarfile
import threading
from datetime import date, timedelta
from unittest import mock

import pytest

from fidsync.config import KEY_FILE_VARIABLE
from fidsync.recovery.copy.transfer import copy_repository
from fidsync.recovery.progress import ignore_progress
from fidsync.repository.events import EVENT_PREFIX, list_event_keys, scan_events
from fidsync.repository.maintenance.runner import Maintenance
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from fidsync.repository.store.directory import DirectoryStore
from fidsync.repository.store.keyring import create_key_file
from tests.recovery.conftest import model, repository_arguments, run_command  # noqa: F401
from tests.recovery.model import Model
from tests.repository.format_fixture import FIXTURE_DIRECTORY
from tests.support.cli import run_fidsync, run_fidsync_json


def summarize_events(store):
    return [(event.action, event.label, event.outcome) for event in scan_events(store)]


def test_each_command_is_listed_with_its_user(create_cluster, monkeypatch):
    retention = dict.fromkeys(["keep_all_seconds", "keep_hourly_seconds", "keep_daily_seconds"], 0)
    cluster = create_cluster(shards=1, storage_nodes=1)
    monkeypatch.setenv("SUDO_USER", "ana\x1b[2J")
    point_id = cluster.run_json("sync", "--hold", "paper")["point_id"]
    monkeypatch.delenv("SUDO_USER")
    cluster.run(
        "hold", "audit", "--point", point_id, "--lock-until", date.today() + timedelta(days=2)
    )
    cluster.run("release", "audit", expected_exit_code=2)
    cluster.run("release", "paper")
    cluster.update_settings({"retention": retention})
    cluster.run("prune", "--dry-run")
    pruned_ids = cluster.run_json("prune", "--yes", "--save-retention")["point_ids"]
    last_id = cluster.run_json("promote", "--yes")["point_id"]
    cluster.run("failback", "--no-copy")

    events = cluster.run_json("events")
    assert [(e["action"], e["outcome"], e["label"], e["point_ids"]) for e in events] == [
        ("hold", "done", "paper", [point_id]),
        ("hold", "done", "audit", [point_id]),
        ("release", "failed", "audit", [point_id]),
        ("release", "done", "paper", [point_id]),
        ("prune", "done", None, pruned_ids),
        ("promote", "done", None, [last_id]),
        ("failback", "done", None, []),
    ]
    assert {(e["user"], e["host"]) for e in events} == {(getpass.getuser(), socket.gethostname())}
    assert "locked" in events[2]["detail"]
    assert rf"ana\x1b[2J as {getpass.getuser()}" in cluster.run("events").stdout.splitlines()[1]
    assert cluster.run_json("events", "--since", events[5]["time"]) == events[5:]


def test_events_are_encrypted_and_outlast_collection_and_copies(tmp_path, monkeypatch):
    create_key_file(tmp_path / "key")
    monkeypatch.setenv(KEY_FILE_VARIABLE, str(tmp_path / "key"))
    source_url, copy_url = str(tmp_path / "source"), str(tmp_path / "copy")
    Model(source := Repository.open(source_url, create=True)).publish()
    run_fidsync("hold", "secret-label", "--repository", source_url)
    copy_repository(source, copy_url, 2, ignore_progress)
    for action in ("hold", "release"):
        run_fidsync(action, "drill", "--repository", copy_url)
    run_fidsync("release", "secret-label", "--repository", source_url)
    Maintenance(source, None, threading.Event()).reclaim_space()
    assert copy_repository(source, copy_url, 2, ignore_progress).is_complete

    labels = [event["label"] for event in run_fidsync_json("events", "--repository", copy_url)]
    assert labels == ["secret-label", "drill", "drill", "secret-label"]
    assert len(summarize_events(source.store)) == 2
    paths = list(tmp_path.glob(f"*/**/{EVENT_PREFIX}*"))
    assert len(paths) == 6 * 4 and not any(b"secret" in path.read_bytes() for path in paths)


def test_repository_of_an_earlier_release_has_only_later_events(tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "repository-v1.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    url = str(next(tmp_path.rglob("manifests")).parent)
    assert run_fidsync_json("events", "--repository", url) == []
    assert Repository.open(url).read_manifest().format_version == 1
    run_fidsync("hold", "label", "--repository", url)
    assert summarize_events(Repository.open(url).store) == [("hold", "label", "done")]


def test_interrupted_command_is_listed(model, run_command):  # noqa: F811
    model.publish()
    run_command("hold", "label")
    with mock.patch.object(Repository, "release_hold", side_effect=KeyboardInterrupt):
        run_command("release", "label", expected_exit_code=130)
    assert summarize_events(model.repository.store)[1:] == [("release", "label", "unknown")]


def test_command_works_if_its_event_cannot_be_stored(model, run_command, monkeypatch):  # noqa: F811
    def put_object(store, key, data, original=DirectoryStore.put):
        if EVENT_PREFIX in key:
            raise StoreError("no space left")
        original(store, key, data)

    model.publish()
    monkeypatch.setattr(DirectoryStore, "put", put_object)
    assert "may lack this hold: no space left" in run_command("hold", "label").stderr
    assert model.repository.read_manifest().holds == {"label": 1}


@pytest.mark.parametrize(("damaged_count", "expected"), [(1, "done"), (2, "unknown"), (4, None)])
def test_damaged_record_is_never_shown(model, run_command, damaged_count, expected):  # noqa: F811
    model.publish()
    run_command("hold", "label")
    store = model.repository.store
    keys = sorted(list_event_keys(store), key=lambda key: (key[-6:], key), reverse=True)
    for key in keys[:damaged_count]:
        store.put(key, store.get(key).replace(b'"hold"', b'"hole"'))
    result = run_command("events", expected_exit_code=0 if expected else 3)
    assert "hole" not in result.stdout
    assert expected in result.stdout if expected else "an event is omitted" in result.stderr
