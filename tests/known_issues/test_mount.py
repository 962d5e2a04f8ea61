"""Open bugs of `mount` and `sim mount`."""

import errno
import os

import pytest

from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.recovery.test_mount import mount_point, pytestmark  # noqa: F401
from tests.recovery.test_revocation import FIRST_TIME_NS, merge_windows, select_readable

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="an overlay requires root")


@requires_root
@mark_known_issue("the overlay limits the old path of a rename to 256 bytes")
def test_writable_mount_renames_a_long_path(model, repository_arguments, tmp_path, output):
    parent, child = "p" * 200, "c" * 100
    model.add_directory(parent)
    model.add_directory(f"{parent}/{child}")
    model.publish()
    with mount_point(output, *repository_arguments, "--writable", tmp_path / "overlay"):
        with check_promise(OSError, os.strerror(errno.EXDEV)):
            (output / parent / child).rename(output / "renamed")
        assert sorted(os.listdir(output)) == [parent, "renamed"]


@requires_root
@parametrize_trigger("is_pruned", "compaction discards the last mode of a deleted file")
def test_chmod_protects_a_deleted_file(model, repository_arguments, output, is_pruned):
    for path in (paths := ["restricted", "shared"]):
        model.add_file(path, b"data")
    model.publish(FIRST_TIME_NS)
    model["restricted"].mode &= ~0o077
    point_id = model.publish(2 * FIRST_TIME_NS)
    for path in paths:
        model.unlink(path)
    model.publish(3 * FIRST_TIME_NS)
    if is_pruned:
        model.prune_points(point_id)
        merge_windows(model)
    with mount_point(output, *repository_arguments, "--all"):
        readable_paths = select_readable(output, paths)
    assert "shared" in readable_paths
    with check_promise():
        assert "restricted" not in readable_paths
