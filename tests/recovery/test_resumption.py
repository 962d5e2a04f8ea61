"""A repeated restore gives the result of an uninterrupted one."""

import contextlib
import errno
import itertools
import json
import os
import shutil
from pathlib import Path

import pytest

from fidsync.recovery.destination import files
from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.destination.update import Destination
from fidsync.recovery.points import selector
from fidsync.recovery.points.times import to_datetime
from fidsync.recovery.restore import procedure as restore
from fidsync.recovery.restore import shared as shared_restore
from fidsync.recovery.restore.procedure import Restore
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.store.base import StoreError
from fidsync.watchdog import Watchdog
from tests.recovery.model import create_failure
from tests.recovery.test_selection import SINCE_START
from tests.support.trees import assert_trees_equal, read_tree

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


@pytest.mark.parametrize("is_replaced", [False, True])
def test_last_step_resumes_without_extended_attributes(
    model, run_restore, interrupt_restore, output, monkeypatch, is_replaced
):
    model["run"].xattrs = {}
    model.publish()
    monkeypatch.setenv("XDG_STATE_HOME", str(state_directory := output.with_name("state")))
    monkeypatch.setattr(os, "setxattr", create_failure(errno.ENOTSUP))
    interrupt_restore(Destination, "write_root_attributes")
    if is_replaced:
        shutil.rmtree(output)
        (output / "foreign").mkdir(parents=True)
        with pytest.raises(DestinationError, match="is not empty"):
            run_restore()
    else:
        run_restore()
        assert_trees_equal(output, model.describe_tree("run"))
        assert not os.listdir(state_directory / "fidsync")


@pytest.mark.parametrize(
    "options",
    [
        ["--include=*.nc"],
        ["--path=/run/deep", "--path=/run/a.nc"],
        ["--partial"],
        ["--skip-existing"],
        [SINCE_START],
    ],
    ids=["include", "paths", "partial", "skip-existing", "deleted-since"],
)
def test_each_mode_resumes_after_a_crash(model, run_command, tmp_path, crash_after, options):
    """CRASH_CALL_STRIDE=1 crashes before every modifying call, which takes minutes."""

    def run_restore(output):
        run_command("restore", "--workers=1", *options, output, expected_exit_code=exit_code)

    def read_result(output):  # A merge does not preserve the times of existing directories.
        return {
            path: fields | {"mtime_ns": None} if is_merge and fields["size"] is None else fields
            for path, fields in read_tree(output).items()
        }

    model.add_directory("run", 0o2751)
    model.add_directory("run/deep", 0o555)
    for path in ("run/a.nc", "run/deep/b"):
        model.add_file(path, path.encode())
    if options == ["--partial"]:
        model.pending[model.add_file("pending")] = 0
    model.publish()
    for path in ("run/a.nc", "run/deep/b") if options == [SINCE_START] else ():
        model.unlink(path)
        model.publish()
    exit_code, is_merge = 3 * bool(model.pending), options in (["--skip-existing"], [SINCE_START])
    run_restore(tmp_path / "expected")
    for call_count in itertools.count(0, int(os.environ.get("CRASH_CALL_STRIDE", 9))):
        output, is_finished = tmp_path / str(call_count), False
        with crash_after(call_count), contextlib.suppress(AssertionError):
            run_restore(output)
            is_finished = True
        if is_finished:
            break
        with contextlib.suppress(DestinationError):  # Only a complete tree may be refused.
            run_restore(output)
        assert read_result(output) == read_result(tmp_path / "expected"), call_count
    assert call_count > 10


def test_paused_merge_continues_after_another_restore(
    model, run_restore, interrupt_restore, output, monkeypatch
):
    output.mkdir()
    interrupt_restore(Restore, "add_missing_entries", "--skip-existing")
    run_restore("--skip-existing", "--include=a")
    monkeypatch.setattr(shared_restore, "get_watchdog", lambda: Watchdog(0, 1))
    run_restore("--skip-existing")
    assert sorted(os.listdir(output)) == ["a", "b", "deep"]


@pytest.mark.parametrize(("restart_count", "expected_names"), [(0, "abdeep"), (1, "adeep")])
def test_finished_merge_supersedes_the_range_of_a_cancelled_one(
    model, run_restore, interrupt_restore, output, monkeypatch, restart_count, expected_names
):
    output.mkdir()
    model.unlink("run/a")
    model.publish(2 * SECOND_NS)
    interrupt_restore(Restore, "add_missing_entries", SINCE_START)
    run_restore("--skip-existing", "--include=deep")
    model.unlink("run/b")
    model.publish(3 * SECOND_NS)
    monkeypatch.setattr(shared_restore, "get_watchdog", lambda: Watchdog(0, restart_count))
    run_restore(SINCE_START)
    assert "".join(sorted(os.listdir(output))) == expected_names


def test_merge_of_a_missing_point_leaves_no_staging_directory(run_restore, output):
    output.mkdir()
    with pytest.raises(PointMissingError):
        run_restore("--skip-existing", "--point=999")
    run_restore("--skip-existing")
    assert sorted(os.listdir(output)) == ["a", "b", "deep"]


@pytest.mark.parametrize(("path", "is_owner"), [("/run", True), ("/run", False), ("/run/a", True)])
def test_deleted_staging_directory_is_no_finished_restore(
    run_command, run_restore, output, monkeypatch, path, is_owner
):
    if not is_owner:
        monkeypatch.setattr(Destination, "make_private", lambda _destination: None)
    arguments = "restore", "--workers", 1, "--path", path, output
    with monkeypatch.context() as patch, pytest.raises(DestinationError):
        patch.setattr(AttributeWriter, "write_attributes", create_failure(errno.EIO))
        run_command(*arguments)
    shutil.rmtree(*output.glob(".fidsync-staging-*"))
    monkeypatch.setattr(shared_restore, "get_watchdog", lambda: Watchdog(0, 1, was_removed=True))
    with pytest.raises(DestinationError, match="its staging directory"):
        run_command(*arguments)


@pytest.mark.parametrize("path", ["/run", "/run/a"])
def test_paused_host_accepts_a_finished_restore(
    model, run_command, run_restore, output, monkeypatch, path
):
    run_command(*(arguments := ("restore", "--workers", 1, "--path", path, output)))
    model["run/a"].mtime_ns += 5 * SECOND_NS
    model.publish(2 * SECOND_NS)
    monkeypatch.setattr(shared_restore, "get_watchdog", lambda: Watchdog(0, restart_count=1))
    assert "other hosts have finished" in run_command(*arguments).stderr


def test_merge_starts_again_if_its_staging_directory_is_deleted(run_restore, output, monkeypatch):
    run_on_hosts = shared_restore.SharedRestore._run_on_hosts

    def delete_staging(*arguments):
        monkeypatch.setattr(shared_restore.SharedRestore, "_run_on_hosts", run_on_hosts)
        shutil.rmtree(*output.glob(".fidsync-staging-*"))
        return run_on_hosts(*arguments)

    monkeypatch.setattr(shared_restore.SharedRestore, "_run_on_hosts", delete_staging)
    output.mkdir()
    run_restore("--skip-existing")
    assert sorted(os.listdir(output)) == ["a", "b", "deep"]


def test_partial_option_does_not_resume_an_older_point(model, run_restore, interrupt_restore):
    interrupt_restore(restore, "merge_directory", "--skip-existing")
    model.unlink("run/a")
    model.publish(2 * SECOND_NS)
    with pytest.raises(DestinationError, match="interrupted restore of --point 1"):
        run_restore("--skip-existing", "--partial")


def test_restarted_command_keeps_its_relative_time(model, run_restore, output, monkeypatch):
    model.unlink("run/a")
    model.publish(60 * SECOND_NS)
    monkeypatch.setattr(selector, "get_watchdog", lambda: Watchdog(70 * SECOND_NS, 1))
    run_restore("--deleted-since", "30s ago")
    assert os.listdir(output) == ["a"]
