"""Open bugs of the restores that add entries to existing directories."""

import os
import shutil
from unittest import mock

import pytest

from fidsync.recovery.access import ACCESS_ACL
from fidsync.recovery.destination import update
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.recovery.model import encode_acl
from tests.recovery.test_selection import SINCE_START, read_files
from tests.support.cli import run_fidsync


@pytest.fixture(autouse=True)
def add_private_directory(model):
    model.add_directory("ocean", 0o700)
    model.add_file("ocean/a.nc", b"first")


@pytest.fixture
def run_restore(repository_arguments, output):
    """Return a function that runs a restore, and returns whether it has reported an omission."""

    def run_restore(option):
        arguments = *repository_arguments, "--workers=1", option, output
        result = run_fidsync("restore", *arguments, expected_exit_code=None)
        assert result.returncode in (0, 3), result.stderr
        return result.returncode == 3

    return run_restore


@parametrize_trigger("is_emptied", "a resumed --skip-existing omits what was deleted meanwhile")
def test_resumed_merge_omits_nothing_silently(model, run_command, run_restore, output, is_emptied):
    def crash_after_merge(_descriptor):
        if (output / "ocean").exists():
            raise KeyboardInterrupt

    model.publish()
    with mock.patch.object(update, "sync_file_system", crash_after_merge):
        run_command("restore", "--skip-existing", output, expected_exit_code=130)
    if is_emptied:
        shutil.rmtree(output / "ocean")
    has_omission = run_restore("--skip-existing")
    with check_promise():
        assert has_omission or read_files(output) == {"ocean/a.nc": "first"}


@parametrize_trigger("has_chmod", "a partial promotion refuses a directory that has a wider mode")
def test_partial_promotion_keeps_a_confirmed_file(model, run_command, output, has_chmod):
    model.publish()
    run_command("mirror", "--once", "--workers=1", output)
    model.pending = {model.add_file("burst"): 1}
    model["ocean/a.nc"].write_chunk(0, b"confirmed")
    model.publish()
    if has_chmod:
        model["ocean"].mode |= 0o050
    model.pending[model.resolve_path("ocean/a.nc")] = 1
    model.publish()
    options = "--yes", "--partial", "--workers=1", "--mirror", output
    run_command("promote", *options, expected_exit_code=3)
    with check_promise():
        assert read_files(output) == {"ocean/a.nc": "confirmed"}


@parametrize_trigger("has_chmod", "--deleted-since refuses a directory that it has created itself")
def test_deleted_since_spans_a_change_of_mode(model, run_restore, output, has_chmod):
    model.add_file("ocean/b.nc", b"second")
    model.publish()
    if has_chmod:
        model["ocean"].mode |= 0o050
    for path in ("ocean/a.nc", "ocean/b.nc"):
        model.unlink(path)
        model.publish()
    run_restore(SINCE_START)
    with check_promise():
        assert read_files(output) == {"ocean/a.nc": "first", "ocean/b.nc": "second"}


@parametrize_trigger("is_stricter", "--skip-existing takes any other ACL for a wider one")
def test_entries_are_added_to_a_directory_with_an_acl(model, run_restore, output, is_stricter):
    acl, stricter_acl = (encode_acl(f"u::7 {u} g::0 m::7 o::0") for u in ("u:1:7 u:2:7", "u:1:7"))
    model["ocean"].mode |= 0o070
    model["ocean"].xattrs = {ACCESS_ACL: acl}
    model.publish()
    (output / "ocean").mkdir(parents=True)
    os.setxattr(output / "ocean", ACCESS_ACL, stricter_acl if is_stricter else acl)
    run_restore("--skip-existing")
    with check_promise():
        assert read_files(output) == {"ocean/a.nc": "first"}


@mark_known_issue("--skip-existing does not compare the permissions of a mountpoint")
def test_private_file_is_not_added_to_a_public_mountpoint(model, run_restore, mountpoint):
    model.publish()
    mountpoint.chmod(0o755)
    run_restore("--skip-existing")
    with check_promise():
        assert read_files(mountpoint) == {}
