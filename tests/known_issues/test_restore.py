"""Open bugs of `restore`, `mirror` and `diff`."""

import errno
import json
import os
from unittest import mock

import pytest

from fidsync.recovery.destination import update
from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.destination.properties import open_inode
from fidsync.recovery.restore import restore_point
from fidsync.source.lustre.properties import (
    IMMUTABLE_FLAG,
    PROPERTIES_XATTR,
    Properties,
    encode_properties,
    read_flags,
)
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.model import create_failure
from tests.recovery.test_selection import SINCE_START, read_files
from tests.support.cli import run_fidsync
from tests.support.trees import assert_trees_equal


@pytest.fixture(autouse=True)
def add_project(model):
    for path in ("projects", "projects/ocean", "trash"):
        model.add_directory(path)
    model.add_file("projects/ocean/a.nc", b"result")


def publish_deletions(model, *paths):
    """Publish the last point that has `paths`, and the first that lacks them."""
    model.publish()
    for path in paths:
        model.unlink(path)
    model.publish()


@parametrize_trigger("is_name_reused", "--deleted-since skips a directory whose name is reused")
def test_deleted_since_finds_files_of_a_moved_directory(model, run_command, output, is_name_reused):
    model.publish()
    model.rename("projects/ocean", "trash/ocean")
    if is_name_reused:
        model.add_directory("projects/ocean")
    publish_deletions(model, "trash/ocean/a.nc", "trash/ocean")
    run_command("restore", "--path=/projects", SINCE_START, output)
    with check_promise():
        assert read_files(output) == {"ocean/a.nc": "result"}


@parametrize_trigger("moves_ancestor", "--deleted-since misses the rename of an ancestor of --path")
def test_deleted_since_finds_files_of_a_moved_path(model, run_command, output, moves_ancestor):
    model.publish()
    if moves_ancestor:
        model.rename("projects", "old")
    else:
        model.add_directory("old")
        model.rename("projects/ocean", "old/ocean")
    publish_deletions(model, "old/ocean/a.nc", "old/ocean", "old")
    run_command("restore", "--path=/projects/ocean", SINCE_START, output)
    with check_promise():
        assert read_files(output) == {"a.nc": "result"}


@parametrize_trigger("is_excluded", "--deleted-since stops at a last name that is excluded")
def test_deleted_since_finds_a_file_deleted_from_the_trash(model, run_command, output, is_excluded):
    model.exclude_patterns = ["/trash"] if is_excluded else []
    model.publish()
    model.rename("projects/ocean/a.nc", "trash/a.nc")
    publish_deletions(model, "trash/a.nc")
    run_command("restore", SINCE_START, output)
    with check_promise():
        assert list(read_files(output).values()) == ["result"]


@parametrize_trigger("is_replaced", "--deleted-since restores the temporary file of an atomic save")
def test_deleted_since_ignores_a_renamed_file(model, run_command, output, is_replaced):
    model.add_file("checkpoint.tmp", b"first half")
    model.publish()
    model.rename("checkpoint.tmp", "checkpoint")
    model.publish()
    if is_replaced:
        model.add_file("checkpoint", b"next version")
        model.publish()
    run_command("restore", SINCE_START, output)
    with check_promise():
        assert read_files(output) == {}


@parametrize_trigger("is_excluded", "--deleted-since restores a file of `fidsync exclude` empty")
def test_deleted_since_uses_the_last_point_with_data(
    model, repository_arguments, output, is_excluded
):
    model.publish()
    if is_excluded:
        node = model["projects/ocean/a.nc"]
        node.data_version, node.chunks = None, {}
    publish_deletions(model, "projects/ocean/a.nc")
    result = run_fidsync(
        "restore", *repository_arguments, SINCE_START, output, expected_exit_code=None
    )
    assert result.returncode in (0, 3), result.stderr
    with check_promise():
        assert (output / "projects/ocean/a.nc").stat().st_size  # The empty file has mode 000.
        assert read_files(output) == {"projects/ocean/a.nc": "result"}


@parametrize_trigger("has_cut", "--deleted-since restores the staging files of an earlier restore")
def test_repeated_restore_into_the_source_writes_nothing(model, run_command, output, has_cut):
    """`output` stands for the source. With `has_cut`, a point is cut during the first restore."""
    arguments = "restore", "--path=/projects/ocean", SINCE_START, "--json", output
    is_directory = {}

    def record_entries(_descriptor):
        is_directory.update({path: path.is_dir() for path in output.rglob("*")})

    publish_deletions(model, "projects/ocean/a.nc")
    with mock.patch.object(update, "sync_file_system", record_entries):
        run_command(*arguments)
    staged_paths = {
        path: f"projects/ocean/{path.relative_to(output)}"
        for path in sorted(is_directory)
        if not path.exists()
    }
    assert staged_paths
    model.add_file("projects/ocean/a.nc", b"result")
    if has_cut:
        for path, source_path in staged_paths.items():
            (model.add_directory if is_directory[path] else model.add_file)(source_path)
        publish_deletions(model, *reversed(staged_paths.values()))
    else:
        model.publish()
    report = json.loads(run_command(*arguments).stdout)
    with check_promise():
        assert report["written_entry_count"] == 0


@parametrize_trigger("skips_existing", "--skip-existing omits the immutable and append flags")
def test_restore_sets_inode_flags(model, run_command, destination, skips_existing):
    xattrs = {PROPERTIES_XATTR: encode_properties(Properties(IMMUTABLE_FLAG))}
    model.add_file("input", b"data", xattrs=xattrs)
    model.publish()
    run_command("restore", *["--skip-existing"] * skips_existing, destination)
    with open_inode(bytes(destination / "input")) as descriptor, check_promise():
        assert read_flags(descriptor) & IMMUTABLE_FLAG


@parametrize_trigger("lacks_xattrs", "the last step of a restore needs `user.` xattrs to resume")
def test_restore_resumes_in_its_last_step(model, output, monkeypatch, lacks_xattrs):
    model.publish()
    if lacks_xattrs:
        monkeypatch.setattr(os, "setxattr", create_failure(errno.ENOTSUP))
    crash = mock.Mock(side_effect=KeyboardInterrupt)
    with (
        mock.patch.object(update.Destination, "write_root_attributes", crash),
        pytest.raises(KeyboardInterrupt),
    ):
        restore_point(model.repository, output, worker_count=1)
    with check_promise(DestinationError, "is not empty"):
        restore_point(model.repository, output, worker_count=1)
    assert_trees_equal(output, model.describe_tree())


@parametrize_trigger("is_modified", "`mirror --status` misses the writes of another program")
def test_mirror_that_reports_a_point_equals_it(model, run_command, output, is_modified):
    model.publish()
    run_command("mirror", "--once", "--workers=1", output)
    if is_modified:
        (output / "projects/ocean/a.nc").write_text("modified")
    model.add_file("new", b"new")
    model.publish()
    run_command("mirror", "--once", "--workers=1", output)
    result = run_fidsync("mirror", "--status", output, expected_exit_code=None)
    assert result.returncode in (0, 3), result.stderr
    expected = {"projects/ocean/a.nc": "result", "new": "new"}
    with check_promise():
        assert result.returncode == 3 or read_files(output) == expected


@pytest.mark.parametrize("is_replaced", [False, True], ids=["absent", "replaced"])
@parametrize_trigger("is_renamed", "`diff --path` lists nothing if that directory was renamed")
def test_diff_lists_the_changes_of_its_path(model, run_command, is_renamed, is_replaced):
    model.add_file("trash/b.nc")
    old_id = model.publish()
    if is_renamed:
        model.rename("projects/ocean", "old")
    else:
        model.unlink("projects/ocean/a.nc")
        model.unlink("projects/ocean")
    if is_replaced:
        model.rename("trash", "projects/ocean")
    new_id = model.publish()
    result = run_command("diff", old_id, new_id, "--path=/projects/ocean", "--json")
    with check_promise():
        assert json.loads(result.stdout) != []
