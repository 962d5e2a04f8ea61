"""Open bugs of `restore` and `mirror`."""

import errno
import json
import os
import time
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
from tests.faults.simulation.run import patch_for_new_threads
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.model import create_failure
from tests.recovery.test_selection import read_files
from tests.support.cli import run_fidsync
from tests.support.trees import assert_trees_equal


@pytest.fixture(autouse=True)
def add_project(model):
    for path in ("projects", "projects/ocean"):
        model.add_directory(path)
    model.add_file("projects/ocean/a.nc", b"result")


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


@parametrize_trigger("is_clock_behind", "`--at` trusts the clock of the coordinator")
def test_at_selects_no_later_point(model, run_command, output, is_clock_behind):
    hour_ns, now_ns = 3600 * 10**9, time.time_ns()
    with patch_for_new_threads("time.time_ns", lambda: now_ns - 3 * hour_ns):
        point_id = model.publish(time.time_ns())
    model.add_file("new")
    model.publish(now_ns - 2 * hour_ns * is_clock_behind)
    report = json.loads(run_command("restore", "--at=1h ago", "--json", output).stdout)
    with check_promise():
        assert report["point_id"] == point_id
