"""In `mount --all`, later restrictions protect the older points."""

import os
import stat
import subprocess
import sys
from pathlib import Path

import pytest

from fidsync.recovery.points.times import format_time
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.maintenance.levels import FANOUT
from tests.recovery.conftest import NOBODY_UID
from tests.recovery.model import Node, delete_run
from tests.recovery.test_mount import mount_point
from tests.recovery.test_mount import pytestmark as requires_fuse
from tests.repository.model import create_maintenance
from tests.support.cli import build_command, run_fidsync

pytestmark = [requires_fuse, pytest.mark.skipif(os.geteuid() != 0, reason="reads as another user")]

FIRST_TIME_NS = 10**18
SUPPLEMENTARY_GID = 5678
READ_METADATA_PROGRAM = """
import contextlib, os, sys
os.setgid(1234), os.setgroups([]), os.setuid(int(sys.argv[1]))
os.readlink("latest"), os.listxattr("latest", follow_symlinks=False)
os.stat(sys.argv[2] + "/file")
calls = (os.getxattr, "file", "user.note"), (os.listxattr, "file"), (os.readlink, "link")
for function, name, *arguments in calls:
    with contextlib.suppress(PermissionError):
        function(f"{sys.argv[2]}/{name}", *arguments)
        print(function.__name__)
"""


@pytest.fixture
def mountpoint(tmp_path):
    return tmp_path / "mount"


def select_readable(mountpoint, paths):
    """Return the `paths` that a user can read in the first point."""
    options = {"user": NOBODY_UID, "group": 1234, "extra_groups": [SUPPLEMENTARY_GID]}
    readable_paths = []
    for path in paths:
        command = "cat", Path(format_time(FIRST_TIME_NS), path)
        result = subprocess.run(command, capture_output=True, cwd=mountpoint, **options)
        assert result.stdout == b"data" or b"Permission denied" in result.stderr
        readable_paths += [path] if result.stdout else []
    return readable_paths


def merge_windows(model):
    """Compact the runs of the first windows, which discards the rows of pruned points."""
    for index in range(2 * FANOUT):
        model.add_file(f"later-{index}")
        model.publish(4 * FIRST_TIME_NS + index * 1000)
    create_maintenance(model.repository).reclaim_space()
    view = model.repository.open_view(model.repository.read_manifest(), None)
    assert all(view.list_runs(table)[-1].max_point_id > 3 for table in (ENTRIES, INODES))


def test_move_into_a_private_directory_protects_older_paths(
    model, repository_arguments, mountpoint
):
    denied_paths = ["moved", "deleted", "directory/file", "nested", "owned/file"]
    permitted_paths = ["published", "linked", "own", "unmoved", "removed"]
    for path in ("private", "private/open", "directory", "public", "later-private"):
        model.add_directory(path, 0o700 if path == "private" else 0o755)
    model.add_directory("owned", uid=NOBODY_UID)
    for path in denied_paths + permitted_paths:
        model.add_file(path, b"data", uid=NOBODY_UID if path == "own" else 0)
    model.publish(FIRST_TIME_NS)
    model.link("linked", "public/linked")
    for path in ("moved", "deleted", "directory", "linked", "own", "owned"):
        model.rename(path, f"private/open/{path}")
    model.rename("published", "public/published")
    model.rename("nested", "later-private/nested")
    model.publish(2 * FIRST_TIME_NS)
    for path in ("private/open/deleted", "removed", "later-private/nested"):
        model.unlink(path)
    model.publish(3 * FIRST_TIME_NS)
    model.rename("later-private", "private/later")
    model.publish(4 * FIRST_TIME_NS)
    with mount_point(mountpoint, *repository_arguments, "--all"):
        assert select_readable(mountpoint, denied_paths + permitted_paths) == permitted_paths


@pytest.mark.parametrize("state", ["retained", "pruned", "compacted"])
def test_move_protects_a_deleted_file(model, repository_arguments, mountpoint, state):
    model.add_directory("private", 0o700)
    for path in (paths := ["moved", "shared", "own"]):
        model.add_file(path, b"data", uid=NOBODY_UID if path == "own" else 0)
    model.publish(FIRST_TIME_NS)
    for path in ("moved", "own"):
        model.rename(path, f"private/{path}")
    point_id = model.publish(2 * FIRST_TIME_NS)
    for path in ("private/moved", "private/own", "shared"):
        model.unlink(path)
    model.publish(3 * FIRST_TIME_NS)
    if state != "retained":
        model.prune_points(point_id)
    if state == "compacted":
        merge_windows(model)
    with mount_point(mountpoint, *repository_arguments, "--all"):
        assert select_readable(mountpoint, paths) == ["shared", "own"]


def test_restriction_protects_the_versions_that_a_rename_replaced(
    model, repository_arguments, mountpoint
):
    def save_files(paths, time_ns):
        for path in paths:
            model.add_file(path, b"data")  # A new inode takes the name.
        model.publish(time_ns)

    denied_paths = ["moved", "deleted", "run/file", "renamed", "moved-and-replaced"]
    permitted_paths = ["public", "removed", "reused"]
    model.add_directory("private", 0o700)
    model.add_directory("run")
    for index in (1, 2, 3):
        save_files(denied_paths + permitted_paths, index * FIRST_TIME_NS)
    model.rename("renamed", "final")
    model.unlink("reused")
    model.publish(4 * FIRST_TIME_NS)
    for path in ("moved", "moved-and-replaced"):
        model.rename(path, f"private/{path}")
    save_files(["final", "reused", "moved-and-replaced"], 5 * FIRST_TIME_NS)
    for path in ("deleted", "run/file", "final", "reused"):
        model[path].mode &= ~0o077
    model.publish(6 * FIRST_TIME_NS)
    for path in ("deleted", "removed", "reused"):
        model.unlink(path)
    model.rename("run", "run.old")
    model.publish(7 * FIRST_TIME_NS)
    with mount_point(mountpoint, *repository_arguments, "--all"):
        assert select_readable(mountpoint, denied_paths + permitted_paths) == permitted_paths


def test_replacement_that_only_pruned_points_had_is_ignored(
    model, repository_arguments, mountpoint
):
    """Compaction removes its rows from each table at another time, so they must not matter."""
    model.add_file("file", b"data")
    model.publish(FIRST_TIME_NS)
    model.add_file("file", b"data", 0o600)
    pruned_id = model.publish(2 * FIRST_TIME_NS)
    model.unlink("file")
    model.publish(3 * FIRST_TIME_NS)
    model.prune_points(pruned_id)
    with mount_point(mountpoint, *repository_arguments, "--all"):
        assert select_readable(mountpoint, ["file"]) == ["file"]


@pytest.mark.parametrize(
    ("changed_path", "expected"),
    [
        (None, ["getxattr", "listxattr", "readlink"]),
        ("home/file", ["listxattr", "readlink"]),
        ("home", []),
    ],
)
def test_restriction_protects_attributes_and_symlinks(
    model, repository_arguments, mountpoint, changed_path, expected
):
    model.add_directory("home")
    model.add_file("home/file", xattrs={b"user.note": b"secret"})
    model.add_node(model.get_key("home/link"), Node(stat.S_IFLNK | 0o777, symlink_target=b"secret"))
    model.publish(FIRST_TIME_NS)
    if changed_path:
        model[changed_path].mode &= ~0o077
    model.publish(2 * FIRST_TIME_NS)
    home = Path(format_time(FIRST_TIME_NS), "home")
    with mount_point(mountpoint, *repository_arguments, "--all"):
        command = sys.executable, "-c", READ_METADATA_PROGRAM, str(NOBODY_UID), home
        output = subprocess.check_output(command, cwd=mountpoint, text=True)
    assert output.split() == expected


@pytest.mark.parametrize("is_recorded", [False, True])
@pytest.mark.parametrize("table", [INODES, ENTRIES], ids=["chmod", "move"])
def test_restriction_in_a_lost_run_protects_older_points(
    model, repository_arguments, mountpoint, table, is_recorded
):
    for path in ("changed", "other", "private"):
        model.add_directory(path, 0o700 if path == "private" else 0o755)
    for path in (paths := ["changed/file", "changed/deleted", "other/file"]):
        model.add_file(path, b"data")
    model.publish(FIRST_TIME_NS)
    for name in ("file", "deleted"):
        if table is INODES:
            model[f"changed/{name}"].mode &= ~0o077
        else:
            model.rename(f"changed/{name}", f"private/{name}")
    point_id = model.publish(2 * FIRST_TIME_NS)
    model.unlink("changed/deleted" if table is INODES else "private/deleted")
    model.publish(3 * FIRST_TIME_NS)
    delete_run(model.repository, table, point_id)
    if is_recorded:
        run_fidsync(
            "verify", "--repair", "--workers=1", *repository_arguments, expected_exit_code=3
        )
    with mount_point(mountpoint, *repository_arguments, "--all"):
        assert select_readable(mountpoint, paths) == ["other/file"]


def test_caller_in_another_pid_namespace(model, repository_arguments, mountpoint):
    model.add_file("unchanged", b"data", 0o640, gid=SUPPLEMENTARY_GID)
    model.add_file("group-denied", b"data", gid=SUPPLEMENTARY_GID)
    model.publish(FIRST_TIME_NS)
    model["group-denied"].mode &= ~0o070
    model.publish(2 * FIRST_TIME_NS)
    command = build_command("mount", *repository_arguments, "--all", mountpoint)
    command = "unshare", "--pid", "--fork", *command
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline().startswith("Mounted")
        try:
            assert select_readable(mountpoint, ["unchanged", "group-denied"]) == ["unchanged"]
        finally:
            subprocess.run(["umount", mountpoint], check=True)


@pytest.mark.parametrize("is_pruned", [False, True])
def test_chmod_protects_a_deleted_file(model, repository_arguments, mountpoint, is_pruned):
    model.add_directory("directory")
    for path in (paths := ["restricted", "directory/file", "shared"]):
        model.add_file(path, b"data")
    model.publish(FIRST_TIME_NS)
    model["restricted"].mode &= ~0o077
    model["directory"].mode &= ~0o011
    point_id = model.publish(2 * FIRST_TIME_NS)
    for path in [*paths, "directory"]:
        model.unlink(path)
    model.publish(3 * FIRST_TIME_NS)
    if is_pruned:
        model.prune_points(point_id)
        merge_windows(model)
    with mount_point(mountpoint, *repository_arguments, "--all"):
        assert select_readable(mountpoint, paths) == ["shared"]


def test_last_permissions_are_discarded_with_the_last_point_of_their_file(model):
    model.add_file("file", b"data")
    fid, first_id = model.list_paths()[b"file"], model.publish(FIRST_TIME_NS)
    model["file"].mode &= ~0o077
    second_id = model.publish(2 * FIRST_TIME_NS)
    model.unlink("file")
    model.publish(3 * FIRST_TIME_NS)
    model.prune_points(first_id, second_id)
    merge_windows(model)
    with model.repository.open_point() as view:
        assert view.list_versions(INODES, (fid,)).is_empty()
