"""Open bugs of `restore` and `mirror`."""

import errno
import json
import os
import shutil
import time
from unittest import mock

import pytest

from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.mirror import Mirror
from tests.faults.simulation.run import patch_for_new_threads
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.model import create_failure
from tests.recovery.test_identity import modify_state
from tests.recovery.test_mirror import update_mirror
from tests.recovery.test_selection import read_files
from tests.support.cli import run_fidsync
from tests.support.trees import assert_trees_equal


@pytest.fixture(autouse=True)
def add_project(model):
    for path in ("projects", "projects/ocean"):
        model.add_directory(path)
    model.add_file("projects/ocean/a.nc", b"result")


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


@parametrize_trigger("is_clock_behind", "a mirror's root with an earlier change time is refused")
def test_mirror_continues_after_its_root_is_modified(model, output, is_clock_behind):
    model.publish()
    update_mirror(model, output)
    if is_clock_behind:  # As if the last update had run before the clock was set back.
        modify_state(output, change_time_ns=time.time_ns() + 3600 * 10**9)
    os.utime(output)
    model.add_file("new")
    model.publish()
    with check_promise(DestinationError, "another directory"):
        update_mirror(model, output)
    assert_trees_equal(output, model.describe_tree())


@parametrize_trigger("is_staging_removed", "a mirror without its checkpoint count is refused")
def test_mirror_continues_an_interrupted_update(model, output, is_staging_removed):
    model.publish()
    update_mirror(model, output)
    model.add_file("new", b"new")
    model.publish()
    interruption = mock.patch.object(Mirror, "_remove_staging", create_failure(errno.EIO))
    with interruption, pytest.raises(OSError):
        update_mirror(model, output)
    [staging_path] = output.glob(".fidsync-*")
    if is_staging_removed:
        shutil.rmtree(staging_path)
    with check_promise(DestinationError, "staging directory was removed"):
        update_mirror(model, output)
    assert_trees_equal(output, model.describe_tree())
