"""A repeated restore gives the result of an uninterrupted one."""

import errno
import json
import os
import shutil
from pathlib import Path

import pytest

from fidsync.recovery import restore, selector, shared_restore
from fidsync.recovery.destination import files
from fidsync.recovery.restore import Restore
from fidsync.recovery.times import to_datetime
from fidsync.repository.store.base import StoreError
from fidsync.watchdog import Watchdog
from tests.recovery.model import create_failure
from tests.support.trees import assert_trees_equal

SECOND_NS = 10**9


@pytest.fixture
def output(tmp_path):
    return tmp_path / "output"


@pytest.fixture
def run_restore(model, run_command, output):
    model.add_directory("run", 0o2775, xattrs={b"user.project": b"ocean"})
    model.add_directory("run/deep")
    for path in ("run/a", "run/b", "run/deep/c"):
        model.add_file(path, b"first")
    model.publish(SECOND_NS)
    arguments = "restore", "--workers", 1, "--path", "/run", output
    return lambda *options, **keywords: run_command(*arguments, *options, **keywords)


@pytest.fixture
def interrupt_restore(run_restore, monkeypatch):
    def interrupt_restore(owner, function_name, *options):
        with monkeypatch.context() as patch, pytest.raises(OSError):
            patch.setattr(owner, function_name, create_failure(errno.EIO))
            run_restore(*options)

    return interrupt_restore


def test_emptied_destination_is_filled_again(model, run_restore, interrupt_restore, output):
    interrupt_restore(Restore, "_create_report")
    shutil.rmtree(output / "deep")
    for name in "ab":
        (output / name).unlink()
    run_restore()
    assert_trees_equal(output, model.describe_tree("run"))


def test_deleted_entries_are_named(run_restore, interrupt_restore, output):
    interrupt_restore(Restore, "_create_report")
    shutil.rmtree(output / "deep")
    (output / "a").unlink()
    report = json.loads(run_restore("--json", expected_exit_code=3).stdout)
    assert [file["path"] for file in report["lost_files"]] == ["a", "deep", "deep/c"]
    assert report["written_entry_count"] == 1


@pytest.mark.parametrize("function_name", ["merge_directory", "release_point"])
def test_merge_keeps_its_point_and_sets_the_root(
    model, run_restore, interrupt_restore, output, function_name
):
    interrupt_restore(restore, function_name, "--skip-existing")
    expected = model.describe_tree("run")
    model["run/a"].write_chunk(0, b"second")
    model["run"].mode ^= 0o7
    model.publish(2 * SECOND_NS)
    run_restore("--skip-existing")
    assert_trees_equal(output, expected)
    assert model.repository.read_manifest().holds == {}


def test_deleted_since_keeps_its_time(model, run_restore, interrupt_restore, output, monkeypatch):
    model.unlink("run/a")
    model.publish(2 * SECOND_NS)
    options = "--deleted-since", "1h ago"
    monkeypatch.setattr(selector, "parse_time", lambda *_: to_datetime(SECOND_NS))
    interrupt_restore(restore, "merge_directory", *options)
    monkeypatch.setattr(selector, "parse_time", lambda *_: to_datetime(3 * SECOND_NS))
    run_restore(*options)
    assert os.listdir(output) == ["a"]
    assert output.stat().st_mode == model["run"].mode
    assert model.repository.read_manifest().holds == {}


def test_paused_host_repeats_no_finished_merge(
    model, run_restore, interrupt_restore, output, monkeypatch
):
    interrupt_restore(restore, "merge_directory", "--skip-existing")
    monkeypatch.setattr(shared_restore, "get_watchdog", lambda: Watchdog(0, restart_count=1))
    assert "Restored point 1" in run_restore("--skip-existing").stdout
    (output / "a").unlink()
    assert "other hosts have finished" in run_restore("--skip-existing").stderr
    assert sorted(os.listdir(output)) == ["b", "deep"]


def test_unmounted_repository_fails_a_task_and_omits_no_file(
    model, run_restore, output, tmp_path, monkeypatch
):
    load_contents, root = files.load_contents, Path(model.repository.store.url)

    def load_while_unmounted(*arguments):
        root.rename(tmp_path / "unmounted")
        root.mkdir()
        try:
            return load_contents(*arguments)
        finally:
            (tmp_path / "unmounted").replace(root)

    with monkeypatch.context() as patch, pytest.raises(StoreError):
        patch.setattr(files, "load_contents", load_while_unmounted)
        run_restore()
    run_restore()
    assert_trees_equal(output, model.describe_tree("run"))
