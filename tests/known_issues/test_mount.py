"""Open bugs of `mount` and `sim mount`."""

import errno
import os
import subprocess

import pytest

from fidsync.recovery.times import format_time
from fidsync.repository.format.tables import INODES
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.recovery.conftest import NOBODY_UID
from tests.recovery.model import delete_run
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


@requires_root
@mark_known_issue("a change in a writable mount separates a file from its hard links")
def test_writable_mount_keeps_hard_links(model, repository_arguments, tmp_path, output):
    model.add_file("file", b"old")
    model.link("file", "link")
    model.publish()
    with mount_point(output, *repository_arguments, "--writable", tmp_path / "overlay"):
        (output / "file").write_bytes(b"new")
        with check_promise():
            assert (output / "link").read_bytes() == b"new"


@requires_root
@parametrize_trigger("keeps_mode", "a move into a private directory does not protect older paths")
def test_private_file_is_unreadable_in_older_points(
    model, repository_arguments, output, keeps_mode
):
    model.add_directory("private", 0o700)
    model.add_file("file", b"secret")
    model.publish(10**18)
    if not keeps_mode:
        model["file"].mode &= ~0o077
    model.rename("file", "private/file")
    model.publish(2 * 10**18)
    with mount_point(output, *repository_arguments, "--all"):
        command = "cat", f"{format_time(10**18)}/file"
        result = subprocess.run(command, capture_output=True, user=NOBODY_UID, group=1, cwd=output)
    with check_promise():
        assert b"Permission denied" in result.stderr


@requires_root
@parametrize_trigger("is_run_lost", "a `chmod` in a lost run does not protect older points")
def test_later_mode_applies_to_older_points(model, repository_arguments, output, is_run_lost):
    model.add_file("file", b"secret")
    model.publish(10**18)
    model["file"].mode &= ~0o077
    point_id = model.publish(2 * 10**18)
    if is_run_lost:
        delete_run(model.repository, INODES, point_id)
    with mount_point(output, *repository_arguments, "--all"):
        command = "cat", f"{format_time(10**18)}/file"
        result = subprocess.run(command, capture_output=True, user=NOBODY_UID, group=1, cwd=output)
    with check_promise():
        assert not result.stdout
