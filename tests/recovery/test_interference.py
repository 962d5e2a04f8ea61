"""A restore does not succeed over what another restore left unfinished, or a program deleted."""

# ruff: noqa: F811

import errno
import json
import os
import shutil

import pytest

from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.destination.runner import UpdateRunner
from fidsync.recovery.restore import procedure
from fidsync.recovery.restore import shared as shared_restore
from fidsync.recovery.restore.procedure import Restore
from fidsync.watchdog import Watchdog
from tests.recovery.model import create_failure
from tests.recovery.test_resumption import interrupt_restore, output, run_restore  # noqa: F401
from tests.recovery.test_selection import SINCE_START


def list_lost_paths(result):
    return [file["path"] for file in json.loads(result.stdout)["lost_files"]]


@pytest.fixture(params=["index", "mode"])
def interrupted_output(request, interrupt_restore, output):
    """The destination of an interrupted restore of /run, which only one sign reveals."""
    interrupt_restore(Restore, "_create_report")
    if request.param == "mode":
        shutil.rmtree(*output.glob(".fidsync-staging-*"))
    else:
        output.chmod(0o700)
    return output


@pytest.mark.parametrize("option", ["--skip-existing", SINCE_START])
def test_merge_names_an_interrupted_restore_below_it(
    model, run_command, interrupted_output, tmp_path, option
):
    model.unlink("run/a")
    model.publish(2 * 10**9)
    (parent := tmp_path / "parent").mkdir()
    interrupted_output.rename(parent / "run")
    result = run_command("restore", "--workers=1", "--json", option, parent, expected_exit_code=3)
    assert list_lost_paths(result)[0] == "run" and "interrupted restore" in result.stderr


@pytest.mark.parametrize(
    ("name", "options"), [("", ["--skip-existing"]), ("deep", ["--skip-existing"]), ("a1/b1", [])]
)
def test_destination_within_an_interrupted_restore_is_refused(
    run_command, interrupted_output, name, options
):
    with pytest.raises(DestinationError, match="incomplete files of an interrupted restore"):
        run_command("restore", "--path=/run/deep", *options, interrupted_output / name)
    assert not (interrupted_output / "a1").exists()


def test_mode_1700_of_the_backup_is_no_interruption(model, run_restore, output):
    for path in ("run", "run/deep"):
        model[path].mode = model[path].mode & ~0o7777 | 0o1700
    model.publish()
    run_restore()
    (output / "deep/c").unlink()
    run_restore("--skip-existing")
    assert (output / "deep/c").exists()


@pytest.mark.parametrize("options", [[], ["--skip-existing"]])
def test_entries_deleted_during_a_restore_are_named(
    model, run_restore, output, monkeypatch, options
):
    def delete_entries(runner, steps, run_steps=UpdateRunner.run_steps):
        run_steps(runner, steps)
        [root] = output.glob(".*/tree") if options else [output]
        shutil.rmtree(root / "deep")
        for name in ("a", "link"):
            (root / name).unlink()

    model.link("run/b", "run/link")
    model.publish()
    monkeypatch.setattr(UpdateRunner, "run_steps", delete_entries)
    result = run_restore("--json", *options, expected_exit_code=3)
    assert list_lost_paths(result) == ["a", "deep", "deep/c", "link"]
    assert json.loads(result.stdout)["written_entry_count"] == 1


def test_refused_special_file_is_not_named_as_deleted(model, run_command, output, monkeypatch):
    model.add_sample_tree()
    model.publish()
    monkeypatch.setattr(os, "mknod", create_failure(errno.EPERM))
    result = run_command("restore", "--workers=1", "--json", output, expected_exit_code=3)
    assert list_lost_paths(result) == []


def test_paused_merge_fails_if_its_staged_files_were_deleted(
    run_restore, interrupt_restore, output, monkeypatch
):
    output.mkdir()
    interrupt_restore(procedure, "merge_directory", "--skip-existing")
    shutil.rmtree(*output.glob(".fidsync-staging-*"))
    monkeypatch.setattr(shared_restore, "get_watchdog", lambda: Watchdog(0, restart_count=1))
    with pytest.raises(DestinationError, match="is unfinished"):
        run_restore("--skip-existing")
