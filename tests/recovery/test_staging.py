"""No other user, at either site, controls the state or the lock of a command."""

import errno
import fcntl
import os

import pytest

from fidsync.recovery.destination.directories import DIRECTORY_FLAGS, closing_descriptor
from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.mirror import procedure as mirror_module
from fidsync.recovery.mirror.procedure import get_default_index_path, open_mirror
from fidsync.recovery.restore.procedure import restore_point
from tests.recovery.conftest import NOBODY_UID
from tests.recovery.model import create_failure
from tests.recovery.test_identity import modify_state
from tests.recovery.test_mirror import update_mirror
from tests.support.trees import assert_trees_equal

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")


def get_staging_path(destination):
    return destination / f".fidsync-staging-{destination.stat().st_ino}"


@pytest.fixture
def destination(model, tmp_path):
    model.add_file("file", b"data")
    model.publish()
    (tmp_path / "outside").mkdir(0o700)
    (tmp_path / "destination").mkdir()
    return tmp_path / "destination"


@requires_root
@pytest.mark.parametrize("name", ["index.sqlite", "hosts"])
def test_restore_refuses_the_staging_directory_of_another_user(
    run_command, destination, tmp_path, name
):
    (staging := get_staging_path(destination)).mkdir(0o700)
    (staging / name).symlink_to(tmp_path / "outside" / name.removesuffix("hosts"))
    os.chown(staging, NOBODY_UID, NOBODY_UID)
    with pytest.raises(DestinationError, match="other users can modify"):
        run_command("restore", "--workers", 1, destination)
    assert os.listdir(tmp_path / "outside") == []


def test_renamed_private_directory_is_not_emptied(run_command, destination):
    (staging := get_staging_path(destination)).mkdir(0o700)
    (staging / "only-copy").touch()
    with pytest.raises(DestinationError, match="did not create"):
        run_command("restore", "--workers", 1, destination)
    assert os.listdir(staging) == ["only-copy"]


def test_running_restore_is_not_redirected(model, destination, tmp_path):
    def replace_staging(description, *_):
        if description == "Listing files":
            (staging := get_staging_path(destination)).rename(tmp_path / "moved")
            staging.symlink_to(tmp_path / "outside")

    os.utime(tmp_path / "outside", ns=(0, 0))
    with pytest.raises(DestinationError, match="other users can modify"):
        restore_point(model.repository, destination, None, b"/", 1, replace_staging)
    assert (tmp_path / "outside").stat().st_mtime_ns == 0


@requires_root
def test_former_owner_has_no_access_during_a_restore(model, destination):
    os.chown(destination, NOBODY_UID, NOBODY_UID)
    owners = {}

    def record_owner(description, *_):
        owners[description] = destination.stat().st_uid

    restore_point(model.repository, destination, None, b"/", 1, record_owner)
    assert owners["Writing small files"] == 0


@requires_root
@pytest.mark.parametrize("suffix", ["", ".hosts"])
def test_mirror_refuses_the_state_of_another_user(run_command, destination, tmp_path, suffix):
    path = f"{get_default_index_path(destination)}{suffix}"
    os.symlink(tmp_path / ("outside" if suffix else "outside/index"), path)
    os.lchown(path, NOBODY_UID, NOBODY_UID)
    with pytest.raises(DestinationError, match="other users can modify"):
        run_command("mirror", "--once", "--workers", 1, destination)
    assert os.listdir(tmp_path / "outside") == []


def test_lock_on_the_destination_blocks_no_command(run_command, destination, monkeypatch):
    flock = fcntl.flock
    monkeypatch.setattr(fcntl, "flock", lambda file, mode: flock(file, mode | fcntl.LOCK_NB))
    with closing_descriptor(os.open(destination, DIRECTORY_FLAGS)) as descriptor:
        flock(descriptor, fcntl.LOCK_SH)
        for command in ["mirror --once", "restore --skip-existing", "promote --yes --mirror"]:
            run_command(*command.split(), destination, "--workers", 1)
    assert os.listdir(destination) == ["file"]


def test_one_of_two_new_mirrors_gets_the_destination(model, destination, tmp_path):
    with open_mirror(model.repository, destination, tmp_path / "index", b"/", 1) as second:
        update_mirror(model, destination)
        with pytest.raises(DestinationError, match="not empty"):
            second.update_tree()
    assert not (tmp_path / "index").exists()
    assert os.listdir(destination) == ["file"]


@pytest.mark.parametrize("options", [[], ["--skip-existing"]])
def test_restore_reports_an_entry_with_its_staging_name(model, run_command, destination, options):
    model.add_directory(name := get_staging_path(destination).name)
    model.add_file(f"{name}/index.sqlite", b"data")
    model.publish()
    result = run_command("restore", "--workers", 1, *options, destination, expected_exit_code=3)
    assert name in result.stderr
    assert os.listdir(destination) == ["file"]


def test_mirror_copies_an_entry_with_a_staging_name(model, run_command, destination):
    update_mirror(model, destination)
    for change_tree in (model.add_directory, model.unlink, model.add_directory):
        change_tree(get_staging_path(destination).name)
        model.publish()
        update_mirror(model, destination)
        assert_trees_equal(destination, model.describe_tree())
    fid = model.add_file("pending", b"data")
    model.publish()
    model.pending[model.add_file("omitted", b"data")] = 1
    model["pending"].write_chunk(0, b"last exact version")
    model.publish()
    model.pending[fid] = 1
    model.publish()
    arguments = "promote", "--yes", "--partial", "--workers", 1, "--mirror", destination
    run_command(*arguments, expected_exit_code=3)
    assert (destination / "pending").read_bytes() == b"last exact version"


@pytest.mark.parametrize("is_removed", [False, True])
def test_mirror_recovers_from_a_fixed_staging_name(model, destination, monkeypatch, is_removed):
    name = get_staging_path(destination).name
    with monkeypatch.context() as patch:
        patch.setattr(mirror_module, "generate_staging_name", lambda: name)
        model.add_directory(name, 0o700)
        model.publish()
        update_mirror(model, destination)
        (model.unlink if is_removed else model.add_file)(name if is_removed else "later")
        model.publish()
        if is_removed:
            patch.setattr(mirror_module.Mirror, "_run_update", create_failure(errno.EINVAL))
            with pytest.raises(OSError):
                update_mirror(model, destination)
    modify_state(destination, staging_name="")
    update_mirror(model, destination)
    assert_trees_equal(destination, model.describe_tree())
