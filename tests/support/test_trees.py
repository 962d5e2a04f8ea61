import os
import shutil

import pytest

from tests.support.trees import assert_restored_tree_equal, assert_trees_equal, read_tree


def replace_link_by_copy(path):
    path.unlink()
    shutil.copy2(path.with_name("a"), path)


@pytest.mark.parametrize(
    ("modify_file", "expected_message"),
    [
        (lambda path: path.write_bytes(b"DATA"), "content is"),
        (lambda path: path.chmod(0o400), "mode is"),
        (lambda path: os.utime(path, ns=(0, 1)), "mtime_ns is"),
        (lambda path: os.setxattr(path, "user.name", b""), "xattrs is"),
        (lambda path: path.rename(path.with_name("c")), "missing: b'run/b'\nunexpected: b'run/c'"),
        (replace_link_by_copy, "first_link is"),
    ],
)
def test_comparison_reports_each_difference(tmp_path, modify_file, expected_message):
    (tmp_path / "run").mkdir()
    (tmp_path / "run/a").write_bytes(b"data")
    os.link(tmp_path / "run/a", tmp_path / "run/b")
    expected = read_tree(tmp_path)
    modify_file(tmp_path / "run/b")
    with pytest.raises(AssertionError, match=expected_message):
        assert_trees_equal(tmp_path, expected)


def test_owners_are_ignored_only_in_a_tree_restored_without_root(monkeypatch):
    actual = {b".": {"uid": 1000, "gid": 1000, "mode": 0o644}}
    expected = {b".": {"uid": 0, "gid": 0, "mode": 0o664}}
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    assert_restored_tree_equal(actual, expected)
    with pytest.raises(AssertionError, match="mode is"):
        assert_restored_tree_equal({b".": actual[b"."] | {"mode": 0o664}}, expected)
    with pytest.raises(AssertionError, match="uid is"):
        assert_trees_equal(actual, expected)
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    with pytest.raises(AssertionError, match="uid is"):
        assert_restored_tree_equal(actual, expected)
