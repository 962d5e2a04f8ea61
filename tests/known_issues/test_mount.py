"""Open bugs of `mount` and `sim mount`."""

import errno
import os

import pytest

from tests.known_issues.support import check_promise, mark_known_issue
from tests.recovery.test_mount import mount_point, pytestmark  # noqa: F401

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
