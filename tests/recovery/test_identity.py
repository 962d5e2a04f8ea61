"""Saved state applies only to its own tree, and to its own history of the repository."""

import itertools
import os
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from fidsync.recovery.destination.identity import is_indexed_tree
from fidsync.recovery.destination.index import DestinationError, open_index, read_saved_state
from fidsync.recovery.destination.update import open_root
from fidsync.recovery.mirror.procedure import get_default_index_path, open_mirror
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.repository import Repository
from tests.recovery.model import Model
from tests.recovery.test_mirror import update_mirror
from tests.support.trees import assert_trees_equal


@pytest.fixture
def mount_tmpfs():
    if os.geteuid():
        pytest.skip("requires root")
    with ExitStack() as stack:

        def mount_tmpfs(path):
            path.mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "test", path], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)

        yield mount_tmpfs


def modify_state(mirror, **fields):
    with open_index(get_default_index_path(mirror)) as index:
        index.commit_state(replace(index.read_state(), **fields))


@pytest.mark.parametrize("has_directory_id", [True, False])
def test_root_of_another_file_system_is_refused(
    model, run_command, tmp_path, mount_tmpfs, has_directory_id
):
    mount_tmpfs(mirror := tmp_path / "mirror")
    model.add_file("replicated")
    model.publish()
    update_mirror(model, mirror)
    if not has_directory_id:
        modify_state(mirror, directory_id=None, change_time_ns=0)
    model.add_file("later")
    model.publish()
    with open_mirror(model.repository, mirror, get_default_index_path(mirror), b"/", 1) as running:
        mount_tmpfs(mirror)
        (mirror / "unrelated").touch()
        with pytest.raises(DestinationError, match="another directory"):
            running.update_tree()
    for command in ["mirror --once", "mirror --status", "promote --yes --mirror"]:
        with pytest.raises(DestinationError, match="another directory"):
            run_command(*command.split(), mirror)
    assert os.listdir(mirror) == ["unrelated"]


def test_released_mirror_of_release_0_2_is_not_found_below_another_file_system(
    model, tmp_path, mount_tmpfs
):
    model.add_file("file", b"data")
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")
    modify_state(mirror, directory_id=None, change_time_ns=0, is_released=True)
    mount_tmpfs(other := tmp_path / "other")
    (other / "below").mkdir()
    subprocess.run(["mount", "--bind", mirror, other / "below"], check=True)
    with open_root(other) as root, open_index(get_default_index_path(mirror)) as index:
        state = replace(index.read_state(), inode_number=root.inode_number)
        assert not is_indexed_tree(root, index, state)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_released_mirror_of_release_0_2_is_recognized_after_renames(model, tmp_path, is_replaced):
    model.add_directory("run")
    model.add_file("run/file", b"data")
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")
    modify_state(mirror, directory_id=None, change_time_ns=0, is_released=True)
    if is_replaced:
        shutil.copytree(mirror / "run", mirror / "moved")
        shutil.rmtree(mirror / "run")
    else:
        (mirror / "run").rename(mirror / "moved")
    with open_root(mirror) as root, open_index(get_default_index_path(mirror)) as index:
        assert is_indexed_tree(root, index, index.read_state()) != is_replaced


def test_each_replaced_index_is_kept(model, tmp_path, mount_tmpfs):
    model.add_file("file")
    model.publish()
    for _ in range(3):
        mount_tmpfs(tmp_path / "mirror")
        update_mirror(model, tmp_path / "mirror")
    assert len(list(tmp_path.glob("mirror.fidsync-index.[0-9]*"))) == 2


def test_new_file_system_id_is_accepted_but_an_older_image_is_not(model, tmp_path):
    model.add_file("file")
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")
    modify_state(mirror, directory_id=(1, 1))
    (mirror / "foreign").touch()
    model.add_file("later")
    model.publish()
    update_mirror(model, mirror)
    assert_trees_equal(mirror, model.describe_tree())
    (mirror / "later").unlink()
    modify_state(mirror, change_time_ns=mirror.stat().st_ctime_ns + 1)
    with pytest.raises(DestinationError, match="another directory"):
        update_mirror(model, mirror)


@pytest.mark.parametrize("outdated_path", [None, "run", "run/file", "deleted"])
def test_root_is_modified_while_the_clock_is_behind(model, run_command, tmp_path, outdated_path):
    model.add_directory("run")
    model.add_file("run/file")
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")
    modify_state(mirror, change_time_ns=time.time_ns() + 3600 * 10**9)
    mirror.chmod(0o700)
    with pytest.raises(DestinationError, match="another directory"):
        run_command("mirror", "--status", mirror)
    if outdated_path:
        (mirror / outdated_path).touch()
        with pytest.raises(DestinationError, match="another directory"):
            update_mirror(model, mirror)
    else:
        run_command("mirror", "--once", "--workers=1", mirror)
        assert_trees_equal(mirror, model.describe_tree())
        run_command("mirror", "--status", mirror)


def test_update_continues_without_its_staging_directory(model, tmp_path, crash_after, small_tasks):
    for path in ("a", "b"):
        model.add_directory(path)
        model.add_file(f"{path}/file", path.encode())
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")
    checkpoint_counts = set()
    for call_count in itertools.count(step=3):
        for old_path, path in [("a", "c"), ("b", "a"), ("c", "b")]:  # They pass through staging.
            model.rename(old_path, path)
        model.add_file("a/new", b"%d" % call_count)
        model.publish()
        with crash_after(call_count):
            update_mirror(model, mirror)
            break
        checkpoint_counts.add(read_saved_state(get_default_index_path(mirror)).checkpoint_count)
        for path in mirror.glob(".fidsync-staging-*"):
            shutil.rmtree(path)
        if (report := update_mirror(model, mirror)) and report.lost_files:  # They were staged.
            assert not update_mirror(model, mirror).lost_files
        assert_trees_equal(mirror, model.describe_tree())
    assert max(checkpoint_counts) > 1


@pytest.fixture
def diverged_model(model, tmp_path):
    """A copy of the repository of `model`, with another point 1."""
    shutil.copytree(Path(model.repository.store.url), tmp_path / "copy")
    diverged = Model(Repository.open(str(tmp_path / "copy")))
    for history, data, time_ns in [(model, b"lost", 10), (diverged, b"kept", 20)]:
        history.add_file("file", data, ctime_ns=time_ns - 1)
        history.publish(time_ns)
    return diverged


def test_mirror_refuses_a_reused_point_id(model, diverged_model, tmp_path):
    update_mirror(model, mirror := tmp_path / "mirror")
    for index in range(2):
        with pytest.raises(DestinationError, match="rolled back"):
            update_mirror(diverged_model, mirror)
        diverged_model.add_file(f"later{index}")
        diverged_model.publish(30 + index)


def test_mirror_is_correct_after_a_reused_point_id_is_pruned(model, diverged_model, tmp_path):
    update_mirror(model, mirror := tmp_path / "mirror")
    diverged_model.add_file("later")
    diverged_model.publish(30)
    diverged_model.prune_points(1)
    update_mirror(diverged_model, mirror)
    assert_trees_equal(mirror, diverged_model.describe_tree())


def test_restore_does_not_resume_with_a_reused_point_id(model, diverged_model, tmp_path):
    def interrupt_restore(description, *_):
        if description == "Writing small files":
            raise KeyboardInterrupt

    output = tmp_path / "output"
    with pytest.raises(KeyboardInterrupt):
        restore_point(model.repository, output, worker_count=1, report_progress=interrupt_restore)
    with pytest.raises(DestinationError, match="rolled back"):
        restore_point(diverged_model.repository, output, worker_count=1)


@pytest.mark.parametrize("was_released", [True, False])
def test_older_image_is_refused_during_an_update_or_after_a_release(model, tmp_path, was_released):
    model.add_file("file")
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")
    with open_index(get_default_index_path(mirror)) as index:
        fields = {"was_released": True} if was_released else {"target": index.read_state().base}
    modify_state(mirror, change_time_ns=mirror.stat().st_ctime_ns + 1, **fields)
    with pytest.raises(DestinationError, match="another directory"):
        update_mirror(model, mirror)


@pytest.mark.parametrize("image_time", ["before", "during", "after"])
def test_image_from_before_the_last_checkpoint_is_refused(model, tmp_path, small_tasks, image_time):
    def interrupt_update(*_):
        if read_saved_state(index_path).checkpoint_count == 2:
            raise KeyboardInterrupt

    model.add_directory("run")
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")
    index_path = get_default_index_path(mirror)
    for index in range(20):
        model.add_file(f"run/{index}", b"data")
    model.publish()
    with (
        open_mirror(model.repository, mirror, index_path, worker_count=1) as running,
        pytest.raises(KeyboardInterrupt),
    ):
        running.update_tree(interrupt_update)
    [staging_path] = mirror.glob(".fidsync-staging-*")
    if image_time == "after":  # The clock has also been set back.
        modify_state(mirror, change_time_ns=mirror.stat().st_ctime_ns + 10**12)
        update_mirror(model, mirror)
        assert_trees_equal(mirror, model.describe_tree())
        return
    for path in (mirror / "run").iterdir():
        path.unlink()
    if image_time == "before":
        shutil.rmtree(staging_path)
        os.removexattr(mirror, "user.fidsync.checkpoints")
    else:
        with open_root(mirror, staging_path.name) as destination:
            destination.write_checkpoint_count(1)
    with pytest.raises(DestinationError, match="another directory"):
        update_mirror(model, mirror)


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
@pytest.mark.parametrize("has_hosts_directory", [True, False])
def test_mirror_of_another_user_is_refused_before_the_fence(
    model, run_command, tmp_path, has_hosts_directory
):
    model.add_file("file")
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")
    hosts_path = Path(f"{get_default_index_path(mirror)}.hosts")
    for path in (get_default_index_path(mirror), hosts_path):
        os.chown(path, 65534, 65534)
    if not has_hosts_directory:
        hosts_path.rmdir()
    with pytest.raises(DestinationError, match="belongs to UID 65534"):
        run_command("promote", "--yes", "--workers=1", "--mirror", mirror)
    assert not model.repository.read_manifest().promoted
    assert hosts_path.exists() == has_hosts_directory
