"""What a restore or a mirror does not write as requested is named, with exit code 3."""

import errno
import json
import os
import stat
from pathlib import Path

import pytest

from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    closing_descriptor,
    remove_tree,
)
from fidsync.recovery.destination.merge import merge_directory
from tests.recovery.conftest import NOBODY_UID
from tests.recovery.model import ACL_755, create_failure
from tests.recovery.test_mirror import update_mirror
from tests.recovery.test_staging import requires_root
from tests.repository.test_format import read_as_documented
from tests.support.trees import assert_trees_equal


@pytest.fixture
def output(tmp_path):
    (tmp_path / "output").mkdir()
    return tmp_path / "output"


@pytest.fixture
def list_lost_paths(model, run_command, output):
    model.add_directory("run", 0o700)
    model.add_file("run/a", b"data")
    model.publish()

    def list_lost_paths(*options, **keywords):
        arguments = "restore", "--workers", 1, "--json", *options, output
        report = json.loads(run_command(*arguments, expected_exit_code=3, **keywords).stdout)
        return [file["path"] for file in report["lost_files"]]

    return list_lost_paths


@requires_root
@pytest.mark.parametrize(("uid", "mode"), [(NOBODY_UID, 0o700), (0, 0o755)])
def test_private_files_enter_no_directory_with_more_access(list_lost_paths, output, uid, mode):
    (output / "run").mkdir()
    (output / "run").chmod(mode)
    os.chown(output / "run", uid, 0)
    assert list_lost_paths("--skip-existing") == ["run/a"]
    assert os.listdir(output / "run") == []
    assert stat.S_IMODE((output / "run").stat().st_mode) == mode


def test_absent_path_below_a_listed_directory_is_named(list_lost_paths, output):
    paths = "/\n/run\n/run/a\n/run/b\n/run/a/c\n"
    assert list_lost_paths("--files-from", "-", input=paths) == ["run/a/c", "run/b"]
    assert list_lost_paths("--skip-existing", "--files-from", "-", input=paths[2:]) == [
        "run/a/c",
        "run/b",
    ]
    assert os.listdir(output / "run") == ["a"]


def test_listed_path_below_a_symlink_is_named(list_lost_paths, output, tmp_path):
    (output / "run").symlink_to(tmp_path)
    assert "run/a" in list_lost_paths("--skip-existing", "--files-from", "-", input="/run/a\n")
    assert not (tmp_path / "a").exists()


def test_deep_tree_is_merged_and_removed(tmp_path):
    for name in ("source", "target"):
        for depth in range(1101):
            os.mkdir(f"{tmp_path}/{name}{'/d' * depth}")
    (tmp_path / f"source{'/d' * 1100}/file").touch()
    with (
        closing_descriptor(os.open(tmp_path / "source", DIRECTORY_FLAGS)) as source,
        closing_descriptor(os.open(tmp_path / "target", DIRECTORY_FLAGS)) as target,
    ):
        try:
            assert list(merge_directory(source, target)) == []
            assert (tmp_path / f"target{'/d' * 1100}/file").exists()
        finally:
            remove_tree(source, b"d")
            remove_tree(target, b"d")
        assert os.listdir(target) == []


@requires_root
def test_mirror_removes_a_security_attribute(model, output):
    model.add_file("file", b"data", xattrs={b"security.NTACL": b"acl"})
    model.publish()
    update_mirror(model, output)
    model["file"].xattrs = {}
    model.publish()
    update_mirror(model, output)
    assert "security.NTACL" not in os.listxattr(output / "file")


def test_mirror_equals_no_point_while_it_lacks_an_acl(model, run_command, output, monkeypatch):
    model.add_file("file", b"data", 0o755, xattrs={b"system.posix_acl_access": ACL_755})
    arguments = "mirror", "--once", "--workers", 1, output
    with monkeypatch.context() as patch:
        patch.setattr(os, "setxattr", create_failure(errno.ENOTSUP))
        for name in ("first", "second"):
            model.add_file(name)
            model.publish()
            run_command(*arguments, expected_exit_code=3)
    run_command("mirror", "--status", output, expected_exit_code=3)
    run_command(*arguments)
    assert_trees_equal(output, model.describe_tree())


def test_documented_reader_refuses_a_file_without_data(model, monkeypatch):
    for name in ("included", "excluded"):
        model.add_file(name, b"data")
    model.publish()
    model["excluded"].data_version, model["excluded"].chunks = None, {}
    model.publish()
    root = Path(model.repository.store.url)
    assert read_as_documented(root, b"/included", monkeypatch)[1] == b"data"
    with pytest.raises(ValueError, match="lacks its data"):
        read_as_documented(root, b"/excluded", monkeypatch)
