"""Restores that add entries to existing directories."""

import json
import os
import shutil
import stat
from unittest import mock

import pytest

from fidsync.errors import ConfigurationError
from fidsync.recovery.access import ACCESS_ACL, Permissions, grants_more_access
from fidsync.recovery.destination import sqlite_paths, update
from tests.recovery.model import encode_acl
from tests.recovery.test_selection import SINCE_START, mountpoint, read_files  # noqa: F401


@pytest.fixture
def output(tmp_path):
    return tmp_path / "parent/output"


@pytest.fixture(autouse=True)
def add_private_directory(model):
    model.add_directory("ocean", 0o700)
    model.add_file("ocean/a.nc", b"first")


@pytest.fixture
def run_restore(run_command, output):
    return lambda option, **keywords: run_command(
        "restore", "--workers=1", option, output, **keywords
    )


@pytest.mark.parametrize("is_emptied", [True, False])
def test_resumed_merge_omits_nothing_silently(model, run_command, run_restore, output, is_emptied):
    def crash_after_merge(_descriptor):
        if (output / "ocean").exists():
            raise KeyboardInterrupt

    model.publish()
    with mock.patch.object(update, "sync_file_system", crash_after_merge):
        run_command("restore", "--skip-existing", output, expected_exit_code=130)
    if is_emptied:
        shutil.rmtree(output / "ocean")
    run_restore("--skip-existing")
    assert read_files(output) == {"ocean/a.nc": "first"}


def test_existing_directories_do_not_count_as_written(model, run_restore, output):
    model.add_directory("ocean/run")
    model.add_file("ocean/run/b.nc", b"second")
    model.publish()
    assert "(entries: 4)" in run_restore("--skip-existing").stdout
    (output / "ocean/run/b.nc").unlink()
    assert "(entries: 1)" in run_restore("--skip-existing").stdout
    shutil.rmtree(output / "ocean/run")
    assert "(entries: 2)" in run_restore("--skip-existing").stdout


def test_repeated_partial_merge_counts_no_entry(model, run_command, output):
    model.publish()
    model.pending = {model.add_file("ocean/burst"): 1}
    model.publish()
    arguments = "restore", "--workers=1", "--skip-existing", "--partial", output
    assert "(entries: 2, omitted: 1)" in run_command(*arguments, expected_exit_code=3).stdout
    assert "(entries: 0, omitted: 1)" in run_command(*arguments, expected_exit_code=3).stdout


def test_pending_directory_is_named_although_it_exists(model, run_command, output):
    model.publish()
    model.pending = {model.add_directory("ocean/run"): 0, model.add_file("ocean/kept"): 1}
    model.add_file("ocean/run/b.nc", b"second")
    model.publish()
    for path, mode in {output: 0o755, output / "ocean": 0o700, output / "ocean/run": 0o755}.items():
        path.mkdir(mode, parents=True)
    (output / "ocean/kept").touch()
    arguments = "restore", "--workers=1", "--skip-existing", "--partial", "--json", output
    report = json.loads(run_command(*arguments, expected_exit_code=3).stdout)
    assert [file["path"] for file in report["pending_files"]] == ["ocean/run"]
    assert report["written_entry_count"] == 1


@pytest.mark.parametrize("has_chmod", [True, False])
def test_partial_promotion_keeps_a_confirmed_file(model, run_command, output, has_chmod):
    model.publish()
    output.mkdir(parents=True)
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
    assert read_files(output) == {"ocean/a.nc": "confirmed"}


@pytest.mark.parametrize("has_chmod", [True, False])
def test_deleted_since_spans_a_change_of_mode(model, run_restore, output, has_chmod):
    model.add_file("ocean/b.nc", b"second")
    model.publish()
    if has_chmod:
        model["ocean"].mode |= 0o050
    for path in ("ocean/a.nc", "ocean/b.nc"):
        model.unlink(path)
        model.publish()
    run_restore(SINCE_START)
    assert read_files(output) == {"ocean/a.nc": "first", "ocean/b.nc": "second"}


@pytest.mark.parametrize("is_stricter", [True, False])
def test_entries_are_added_to_a_directory_with_an_acl(model, run_restore, output, is_stricter):
    acl, stricter_acl = (encode_acl(f"u::7 {u} g::0 m::7 o::0") for u in ("u:1:7 u:2:7", "u:1:7"))
    model["ocean"].mode |= 0o070
    model["ocean"].xattrs = {ACCESS_ACL: acl}
    model.publish()
    (output / "ocean").mkdir(parents=True)
    os.setxattr(output / "ocean", ACCESS_ACL, stricter_acl if is_stricter else acl)
    run_restore("--skip-existing")
    assert read_files(output) == {"ocean/a.nc": "first"}


def test_private_file_is_not_added_to_a_public_mountpoint(model, run_restore, mountpoint):  # noqa: F811
    model.publish()
    mountpoint.chmod(0o755)
    run_restore("--skip-existing", expected_exit_code=3)
    assert read_files(mountpoint) == {}


def test_ancestors_of_a_mountpoint_are_compared(model, run_command, output, mountpoint):  # noqa: F811
    model.add_directory("output", 0o700)
    model.add_directory("output/ocean", 0o755)
    model.add_file("output/ocean/private", b"data")
    model.publish()
    for mode, exit_code, expected in [(0o755, 3, {}), (0o700, 0, {"private": "data"})]:
        output.chmod(mode)
        arguments = "restore", "--workers=1", "--skip-existing", output.parent
        run_command(*arguments, expected_exit_code=exit_code)
        assert read_files(mountpoint) == expected


@pytest.mark.parametrize(
    ("actual", "expected", "is_wider"),
    [
        ("u:1:7 u:2:7 g::0", "u:1:7 g::0", True),
        ("g::7", "u:1:0 g::7", True),
        ("g::0 g:5:7", "g::7", True),
        ("g::7", "g::7 g:5:7", False),
        ("u:1:0 g::7", "g::7", False),
    ],
)
def test_acls_are_compared_by_entry(actual, expected, is_wider):
    permissions = [
        Permissions(0, 0, 0o770, {ACCESS_ACL: encode_acl(f"u::7 {entries} m::7 o::0")})
        for entries in (actual, expected)
    ]
    assert grants_more_access(*permissions) == is_wider


@pytest.mark.parametrize(("mode", "expected_exit_code"), [(0o711, 0), (0o700, 3)])
def test_existing_directory_that_others_can_only_search(
    model, run_restore, output, mode, expected_exit_code
):
    model["ocean"].mode = stat.S_IFDIR | mode
    model.publish()
    (output / "ocean").mkdir(parents=True)
    (output / "ocean").chmod(0o711)
    run_restore("--skip-existing", expected_exit_code=expected_exit_code)
    assert read_files(output) == ({} if expected_exit_code else {"ocean/a.nc": "first"})
    assert stat.S_IMODE((output / "ocean").stat().st_mode) == 0o711


def test_static_sqlite_is_refused_where_others_can_rename(model, run_restore, output, monkeypatch):
    model.publish()
    monkeypatch.setattr(sqlite_paths, "_VFS", None)
    output.mkdir(parents=True)
    output.chmod(0o777)
    with pytest.raises(ConfigurationError, match="static SQLite"):
        run_restore("--skip-existing")
    output.chmod(0o1777)
    run_restore("--skip-existing")
    assert read_files(output) == {"ocean/a.nc": "first"}
