"""Open bugs of `restore` and `mirror`."""

import errno
import json
import os
import time
from unittest import mock

import pytest

from fidsync.recovery.destination.index import DestinationError
from tests.faults.simulation.run import patch_for_new_threads
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.test_selection import read_files


@pytest.fixture(autouse=True)
def add_project(model):
    for path in ("projects", "projects/ocean"):
        model.add_directory(path)
    model.add_file("projects/ocean/a.nc", b"result")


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


@parametrize_trigger("is_pruned", "pruning discards the time of a deletion")
def test_deleted_since_omits_an_earlier_deletion(model, run_command, output, is_pruned):
    model.add_file("earlier", b"1")
    model.add_file("later", b"2")
    model.publish(time_ns=60 * 10**9)
    model.unlink("earlier")
    point_id = model.publish(time_ns=120 * 10**9)
    model.unlink("later")
    model.publish(time_ns=240 * 10**9)
    if is_pruned:
        model.prune_points(point_id)
    result = run_command("restore", "--deleted-since=1970-01-01T00:03:00Z", output)
    assert ("were pruned" in result.stderr) == is_pruned
    with check_promise():
        assert read_files(output) == {"later": "2"}


@parametrize_trigger("lacks_xattrs", "without `user.` attributes, the mode 1700 is the only marker")
def test_destination_below_mode_1700_is_accepted(
    model, run_command, tmp_path, monkeypatch, lacks_xattrs
):
    model.publish()
    (parent := tmp_path / "private").mkdir()
    parent.chmod(0o1700)
    if lacks_xattrs:
        monkeypatch.setattr(os, "getxattr", mock.Mock(side_effect=OSError(errno.ENOTSUP, "")))
    with check_promise(DestinationError, "interrupted restore"):
        run_command("restore", "--workers=1", parent / "output")
    assert read_files(parent / "output") == {"projects/ocean/a.nc": "result"}


@parametrize_trigger("is_less_private", "a merge adds nothing to a directory with more access")
def test_merge_restores_a_file_after_a_chmod(model, run_command, output, is_less_private):
    model["projects/ocean"].mode &= ~0o077
    model.publish()
    run_command("restore", output)
    (path := output / "projects/ocean/a.nc").unlink()
    path.parent.chmod(0o710 if is_less_private else 0o700)
    run_command("restore", "--skip-existing", output, expected_exit_code=3 * is_less_private)
    with check_promise():
        assert path.exists()
