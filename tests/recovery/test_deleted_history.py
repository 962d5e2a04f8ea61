"""`--deleted-since` restores or names each deleted file, whatever preceded its deletion."""

import errno
import json
import os
import socket

import pytest

from fidsync.recovery.restore import procedure as restore
from fidsync.repository.retention.policy import prune_points
from tests.recovery.model import create_failure
from tests.recovery.test_change_queries import remove_subtree
from tests.recovery.test_selection import SINCE_START, output, read_files  # noqa: F401
from tests.repository.model import KEEP_NOTHING

MINUTE_NS = 60 * 10**9
SINCE_THIRD_MINUTE = "--deleted-since=1970-01-01T00:03Z"


@pytest.fixture
def run_restore(run_command, output):  # noqa: F811
    """Return the restored files, and the paths in each list of the report that has any."""

    def run_restore(*options, expected_exit_code=0):
        arguments = "restore", "--workers=1", "--json", *options, output
        report = json.loads(run_command(*arguments, expected_exit_code=expected_exit_code).stdout)
        named_paths = {
            name: [item["path"] if isinstance(item, dict) else item for item in items]
            for name, items in report.items()
            if name.endswith("_files") and items
        }
        files = read_files(output)  # An abandoned merge leaves its staging directory.
        return {path: files[path] for path in files if not path.startswith(".fidsync")}, named_paths

    return run_restore


@pytest.mark.parametrize("pending_path", ["", "project", "project/data"])
@pytest.mark.parametrize("root", ["/", "/project", "/project/data"])
def test_file_below_a_pending_directory_is_restored(model, run_restore, root, pending_path):
    model.add_directory("project")
    model.add_directory("project/data")
    model.add_file("project/data/result", b"data")
    model.publish()
    model.pending[model.resolve_path(pending_path)] = 0
    model.publish()
    model.unlink("project/data/result")
    model.pending.clear()
    model.publish()
    path = "/project/data/result".removeprefix(root).lstrip("/")
    result = run_restore(SINCE_START, "--path", root)
    assert result == ({path: "data"}, {"outdated_files": [path]})


@pytest.mark.parametrize("cause", ["pending", "exclude", "paths.exclude"])
def test_data_comes_from_a_point_before_the_time(model, run_restore, cause):
    fid = model.add_file("file", b"version 1")
    model.add_file("earlier", b"deleted before the time")
    model.publish(0)
    model["file"].write_chunk(0, b"version 2")
    model.publish(MINUTE_NS)
    if cause == "pending":
        model.pending[fid] = 1
    else:
        model["file"].data_version, model["file"].chunks = None, {}
    model.exclude_patterns = ["file"] * (cause == "paths.exclude")
    model.unlink("earlier")
    model.publish(2 * MINUTE_NS)
    model.publish(3 * MINUTE_NS)
    model.unlink("file")
    model.pending.clear()
    model.publish(4 * MINUTE_NS)
    assert run_restore(SINCE_THIRD_MINUTE) == ({"file": "version 2"}, {"outdated_files": ["file"]})


@pytest.mark.parametrize("cause", ["pending", "exclude"])
def test_version_before_an_atomic_save_without_data_is_named(model, run_restore, cause):
    model.add_file("result", b"version 1")
    model.publish()
    if cause == "pending":
        model.pending[model.add_file("result", b"version 2")] = 1
    else:
        model.add_file("result", size=9, data_version=None)
    model.publish()
    model.unlink("result")
    model.pending.clear()
    model.publish()
    assert run_restore(SINCE_START) == ({"result": "version 1"}, {"outdated_files": ["result"]})


def test_version_after_a_pending_one_is_not_outdated(model, run_restore):
    model.add_file("result", b"version 1")
    model.publish()
    model.pending[model.add_file("result", b"version 2")] = 1
    model.publish()
    model.add_file("result", b"version 3")
    model.pending.clear()
    model.publish()
    model.unlink("result")
    model.publish()
    assert run_restore(SINCE_START) == ({"result": "version 3"}, {})


@pytest.mark.parametrize("is_successor_deleted", [False, True])
def test_pending_file_whose_earlier_path_is_taken_is_named(
    model, run_restore, is_successor_deleted
):
    fid = model.add_file("log", b"first")
    model.publish()
    model.rename("log", "log.1")
    model.add_file("log", b"second")
    model.pending[fid] = 1
    model.publish()
    model.unlink("log.1")
    if is_successor_deleted:
        model.unlink("log")
    model.pending.clear()
    model.publish()
    files, named_paths = run_restore(SINCE_START, expected_exit_code=3)
    assert files == ({"log": "second"} if is_successor_deleted else {})
    assert named_paths == {"pending_files": ["log.1"]}


def test_hard_link_below_a_pending_directory_is_restored(model, run_restore):
    fid = model.add_directory("project")
    model.add_file("file", b"data")
    model.link("file", "project/link")
    model.publish()
    model.pending[fid] = 0
    model.publish()
    model.unlink("file")
    model.unlink("project/link")
    model.pending.clear()
    model.publish()
    files, named_paths = run_restore(SINCE_START)
    assert files == {"file": "data", "project/link": "data"}
    assert named_paths == {"outdated_files": ["project/link"]}


@pytest.mark.parametrize("directory", ["", "step/"])
@pytest.mark.parametrize("is_second_run_deleted", [False, True])
def test_files_of_a_rotated_directory_are_named(
    model, run_restore, directory, is_second_run_deleted
):
    def add_run(data, *names):
        model.add_directory("current")
        if directory:
            model.add_directory("current/step")
        for name in names:
            model.add_file(f"current/{directory}{name}", data)
        model.publish()

    add_run(b"run 1", "DONE", "out.nc")
    model.rename("current", "run1")
    for name in ("DONE", "out.nc"):
        model.unlink(f"run1/{directory}{name}")
    add_run(b"run 2", "out.nc")
    if is_second_run_deleted:
        remove_subtree(model, "current")
        model.publish()
    files, named_paths = run_restore(SINCE_START, expected_exit_code=3)
    assert files == ({f"current/{directory}out.nc": "run 2"} if is_second_run_deleted else {})
    assert named_paths == {"lost_files": [f"current/{directory}{n}" for n in ("DONE", "out.nc")]}


def test_directory_that_moved_to_the_new_parent_gets_its_file(model, run_restore):
    model.add_directory("current")
    model.add_directory("current/input")
    model.add_file("current/input/grid", b"data")
    model.publish()
    model.rename("current", "run1")
    model.add_directory("current")
    model.rename("run1/input", "current/input")
    model.unlink("current/input/grid")
    model.publish()
    assert run_restore(SINCE_START) == ({"current/input/grid": "data"}, {})


@pytest.mark.parametrize("is_deletion_visible", [False, True])
def test_file_that_a_renamed_one_had_replaced_is_only_named(
    model, run_restore, is_deletion_visible
):
    for version in (1, 2):
        model.add_file("draft", b"version %d" % version)
        model.publish()
    if is_deletion_visible:
        model.unlink("draft")
        model.publish()
    model.add_file("draft", b"version 3")
    model.publish()
    model.rename("draft", "final")
    model.publish()
    if is_deletion_visible:
        assert run_restore(SINCE_START) == ({"draft": "version 2"}, {})
    else:
        assert run_restore(SINCE_START, expected_exit_code=3) == ({}, {"lost_files": ["draft"]})


@pytest.fixture
def interrupt_merge(run_restore, monkeypatch):
    def interrupt_merge(*options):
        with monkeypatch.context() as patch, pytest.raises(OSError):
            patch.setattr(restore, "merge_directory", create_failure(errno.EIO))
            run_restore(*options)

    return interrupt_merge


@pytest.mark.parametrize("is_other_command", [False, True])
def test_another_host_releases_the_hold(
    model, run_restore, interrupt_merge, monkeypatch, is_other_command
):
    model.add_file("file", b"data")
    model.publish()
    model.unlink("file")
    model.publish()
    interrupt_merge("--skip-existing" if is_other_command else SINCE_START)
    assert model.repository.read_manifest().holds
    monkeypatch.setattr(socket, "gethostname", lambda: "other-host")
    assert run_restore(SINCE_START) == ({"file": "data"}, {})
    assert model.repository.read_manifest().holds == {}


def test_repeated_command_keeps_its_staged_files(model, run_restore, interrupt_merge, output):  # noqa: F811
    model.add_file("file", b"data")
    model.publish()
    model.unlink("file")
    model.publish()
    interrupt_merge(SINCE_START)
    [staged_path] = output.glob(".*/tree/file")
    with staged_path.open() as staged_file:  # Its inode number is not reused while it is open.
        assert run_restore(SINCE_START) == ({"file": "data"}, {})
        assert os.path.samestat(os.fstat(staged_file.fileno()), (output / "file").stat())


def test_recursive_restore_of_the_same_paths_is_not_resumed(model, run_restore, interrupt_merge):
    for name in ("first", "second"):
        model.add_directory(name)
    model.add_file("first/file", b"data")
    point_id = model.publish()
    model.rename("first/file", "moved")
    for name in ("first", "second"):
        model.unlink(name)
    model.publish()
    interrupt_merge("--skip-existing", f"--point={point_id}", "--path=/first", "--path=/second")
    assert run_restore(SINCE_START) == ({}, {})


def interrupt_before_second_version(model, interrupt_merge):
    """Return the only point with version 2 of `result`, which the command has not reached."""
    model.add_file("result", b"version 1")
    model.add_file("later", b"data")
    model.publish()
    model["result"].write_chunk(0, b"version 2")
    point_id = model.publish()
    for name in ("result", "later"):
        model.unlink(name)
        model.publish()
    interrupt_merge(SINCE_START)
    return point_id


def test_pruning_during_an_interruption_is_reported(model, run_restore, interrupt_merge):
    model.prune_points(interrupt_before_second_version(model, interrupt_merge))
    files, named_paths = run_restore(SINCE_START, expected_exit_code=3)
    assert (sorted(files), named_paths) == (["later", "result"], {"lost_files": ["."]})


def test_interrupted_command_holds_all_its_points(model, run_restore, interrupt_merge):
    interrupt_before_second_version(model, interrupt_merge)
    later_id, _ = model.publish(), model.publish()
    assert [point.point_id for point in prune_points(model.repository, KEEP_NOTHING)] == [later_id]
    assert run_restore(SINCE_START) == ({"later": "data", "result": "version 2"}, {})
    assert model.repository.read_manifest().holds == {}


def test_file_that_only_pruned_points_had_is_ignored(model, run_restore):
    model.publish()
    model.add_file("lock", b"data")
    point_id = model.publish()
    model.unlink("lock")
    model.publish()
    model.prune_points(point_id)
    assert run_restore(SINCE_START) == ({}, {})


def test_file_whose_later_save_was_pruned_is_restored(model, run_restore):
    model.add_file("notes", b"version 1")
    model.publish()
    model.add_file("notes", b"version 2")
    pruned_id = model.publish()
    model.unlink("notes")
    model.publish()
    model.prune_points(pruned_id)
    assert run_restore(SINCE_START) == ({"notes": "version 1"}, {})
