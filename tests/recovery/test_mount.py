import asyncio
import contextlib
import errno
import os
import shutil
import subprocess
from pathlib import Path
from subprocess import PIPE
from unittest.mock import Mock

import pytest
from pyfuse3 import FUSEError

from fidsync.errors import ConfigurationError
from fidsync.recovery.mount.filesystem import PointFileSystem
from fidsync.recovery.points.times import format_time
from fidsync.repository.format.tables import CHUNKS, INODES
from fidsync.repository.repository import Repository
from tests.recovery.conftest import NOBODY_UID
from tests.recovery.model import corrupt_packs, delete_run, encode_acl
from tests.recovery.mount_requests import lookup_path, read_path
from tests.repository.model import create_maintenance
from tests.support.cli import run_fidsync, start_fidsync
from tests.support.trees import assert_trees_equal, read_tree
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(
    not (os.access("/dev/fuse", os.W_OK) and shutil.which("fusermount3")), reason="requires FUSE"
)


@contextlib.contextmanager
def mount_point(mountpoint, *arguments, **options):
    options |= {"stdout": PIPE, "stderr": PIPE}
    with start_fidsync("mount", *arguments, mountpoint, **options) as process:
        assert process.stdout.readline().startswith("Mounted")
        yield process
        process.terminate()
        assert "threads" not in process.stderr.read()  # A warning of libfuse.
    assert process.returncode == 0
    assert os.listdir(mountpoint) == []


def test_read_only_mount(model, repository_arguments, tmp_path):
    model.add_sample_tree()
    for index in range(300):  # The listing spans several replies.
        model.add_file(f"run/{index:0250d}")
    point_id, expected, mountpoint = model.publish(), model.describe_tree(), tmp_path / "mount"
    model.unlink("sparse")
    model.publish()
    with mount_point(mountpoint, *repository_arguments, "--point", point_id):
        assert_trees_equal(mountpoint, expected)
        assert len(os.listdir(mountpoint / "run")) == 304
        with pytest.raises(OSError, match=os.strerror(errno.EROFS)):
            (mountpoint / "new").touch()
    assert model.repository.store.list_keys("pins/") == []


def test_unmount_ends_the_command(model, repository_arguments, tmp_path):
    model.add_sample_tree()
    model.publish()
    with mount_point(mountpoint := tmp_path / "mount", *repository_arguments) as process:
        assert_trees_equal(mountpoint, model.describe_tree())
        subprocess.run(["fusermount3", "-u", mountpoint], check=True)
        process.wait(timeout=60)


def test_inconsistent_entries_are_io_errors(model, repository_arguments, tmp_path):
    model.add_directory("run")
    model.add_file("run/file", b"data", link_count=0)
    model.link("run", "run/cycle")
    model.link("run", "second-link")
    model.entries[model.get_key("run/dangling")] = 9999
    model.publish_verbatim()
    with mount_point(mountpoint := tmp_path / "mount", *repository_arguments):
        for directory in (mountpoint / "run", mountpoint / "second-link"):
            assert sorted(os.listdir(directory)) == ["cycle", "dangling", "file"]
            assert (directory / "file").read_bytes() == b"data"
            for name in ("cycle", "dangling"):
                with pytest.raises(OSError, match=os.strerror(errno.EIO)):
                    (directory / name).stat()


def test_content_that_the_point_lacks_is_an_io_error(model, repository_arguments, tmp_path):
    model.add_file("damaged", model.random.randbytes(100))
    model.add_file("neighbor", model.random.randbytes(100))
    model.add_file("excluded", size=100, data_version=None)
    model.add_file("matched.tmp", b"data")
    model.pending = {model.add_file("pending", b"old"): 3, model.add_directory("unlisted"): 0}
    model.add_file("unlisted/stale")
    model.exclude_patterns = ["*.tmp"]
    model.publish()
    model.add_file("lost-rows", b"data")
    delete_run(model.repository, CHUNKS, model.publish())
    corrupt_packs(tmp_path, model["damaged"].chunks[0])
    names = ["damaged", "excluded", "lost-rows", "pending", "unlisted"]
    with mount_point(mountpoint := tmp_path / "mount", *repository_arguments, "--partial"):
        assert set(os.listdir(mountpoint)) == {*names, "neighbor"}
        assert (mountpoint / "neighbor").read_bytes() == model["neighbor"].chunks[0]
        assert not (mountpoint / "matched.tmp").exists()
        for name in [*names, "unlisted/stale", "unlisted/absent"]:
            with pytest.raises(OSError, match=os.strerror(errno.EIO)):
                (mountpoint / name).read_bytes()


@pytest.mark.skipif(os.geteuid() != 0, reason="reads as another user")
def test_mount_of_all_points_follows_the_repository(model, repository_arguments, tmp_path):
    def read_as_user(path):
        options = {"user": NOBODY_UID, "group": 1234, "extra_groups": [], "cwd": mountpoint}
        return subprocess.run(["cat", path], capture_output=True, **options).stdout

    model.add_file("own", b"yesterday", 0o600, uid=NOBODY_UID)
    model.add_file("private", b"secret", 0o600)
    acl = {b"system.posix_acl_access": encode_acl("u::6 u:1:6 g::0 m::6 o::0")}
    model.add_file("denied", b"secret", 0o660, gid=1234, xattrs=acl)
    old_id, (old, new) = model.publish(10**18), map(format_time, [10**18, 2 * 10**18])
    with mount_point(mountpoint := tmp_path / "mount", *repository_arguments, "--all"):
        assert os.listdir(mountpoint) == [old, "daily", "latest"]
        model["own"].write_chunk(0, b"new data!")
        model.publish(2 * 10**18)
        wait_until(lambda: os.listdir(mountpoint) == [old, new, "daily", "latest"])
        paths = [f"{old}/own", "latest/own", f"{old}/private", f"{old}/denied"]
        assert list(map(read_as_user, paths)) == [b"yesterday", b"new data!", b"", b""]
        assert not (mountpoint / old / "own").samefile(mountpoint / new / "own")
        assert model.repository.store.list_keys("pins/") == []
        model.prune_points(old_id)
        create_maintenance(model.repository).reclaim_space()
        assert_trees_equal(mountpoint / new, model.describe_tree())
        wait_until(lambda: not (mountpoint / old).exists())


def test_mount_without_acl_support_grants_no_more_access(model, monkeypatch):
    acl = {b"system.posix_acl_access": encode_acl("u::6 u:1:6 g::0 m::6 o::0")}
    model.add_file("file", mode=0o660, xattrs=acl)
    with model.repository.open_point(model.publish()) as view:
        monkeypatch.setattr(os, "uname", lambda: Mock(release="3.10.0-1160.el7.x86_64"))
        file_system = PointFileSystem(model.repository, view, lambda: None)
        assert asyncio.run(lookup_path(file_system, "/file")).st_mode & 0o777 == 0o600


def test_mountpoint_must_not_overlap_the_repository(model, repository_arguments, tmp_path):
    from fidsync.recovery.mount.procedure import prepare_mountpoint

    model.publish()
    result = run_fidsync("mount", *repository_arguments, tmp_path, expected_exit_code=2, timeout=60)
    assert "would hide repository" in result.stderr
    (tmp_path / "alias").symlink_to("repository")
    for name in ["alias", "repository/data", "work"]:
        with pytest.raises(ConfigurationError, match="mountpoint"):
            prepare_mountpoint(tmp_path / name, model.repository, tmp_path / "work/overlay")


@pytest.mark.skipif(os.geteuid() != 0, reason="an overlay requires root")
def test_overlay_keeps_writes_and_its_point(model, repository_arguments, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    model.add_sample_tree()
    names = [f"file-{index}" for index in range(20)]
    for name in names:
        model.add_file(name, name.encode())
    point_id, mountpoint = model.publish(), tmp_path / "mount"
    arguments = [*repository_arguments, "--writable", "over,lay:1"]
    with mount_point(mountpoint, *arguments) as process:
        for name in names[:10]:
            (mountpoint / name).write_text(name)
            os.utime(mountpoint / name, ns=(0, model[name].mtime_ns))
        assert_trees_equal(mountpoint, model.describe_tree())
        (mountpoint / "run/tool").rename(mountpoint / "tool")
        (mountpoint / "run").rename(mountpoint / "renamed")
        with (mountpoint / "renamed/output").open("ab") as file:
            file.write(b"appended")
        (mountpoint / "sparse").unlink()
        expected = read_tree(mountpoint)
        subprocess.run(["umount", mountpoint], check=True)
        process.wait(timeout=60)
    newer_id = model.publish()
    assert list(model.repository.read_manifest().holds.values()) == [point_id]
    with mount_point(mountpoint, *arguments):
        # In this order, the FUSE node IDs of the modified files go to the other files.
        assert len({(mountpoint / name).stat().st_ino for name in reversed(names)}) == len(names)
        assert_trees_equal(mountpoint, expected)
    result = run_fidsync("mount", *arguments, "--point", newer_id, mountpoint, expected_exit_code=2)
    assert f"holds changes to point {point_id}" in result.stderr


def read_file(file_system, path):
    return asyncio.run(read_path(file_system, path))


def test_mount_is_readable_after_the_repository_returns(model, tmp_path):
    model.add_file("file", b"data")
    model.publish()
    root = Path(model.repository.store.url)
    repository = Repository.open(str(root))
    with repository.open_point() as view:
        file_system = PointFileSystem(repository, view, lambda: None)
        root.rename(tmp_path / "unmounted")
        with pytest.raises(FUSEError, match=os.strerror(errno.EIO)):
            read_file(file_system, "/file")
        (tmp_path / "unmounted").rename(root)
        assert read_file(file_system, "/file") == b"data"


@pytest.mark.skipif(os.geteuid() != 0, reason="reads as another user")
def test_later_permissions_protect_older_points(model, repository_arguments, tmp_path):
    def run_as_user(*command):
        options = {"user": NOBODY_UID, "group": 1234, "extra_groups": [5678], "cwd": mountpoint}
        return subprocess.run(command, capture_output=True, **options).stdout

    denied_paths = ["private/file", "restricted", "deleted", "replaced"]
    permitted_paths = ["public", "group", "own", "removed"]
    model.add_directory("private")
    for path in denied_paths + permitted_paths:
        model.add_file(path, b"data", uid=NOBODY_UID if path == "own" else 0)
    model.publish(10**18)
    model["private"].mode &= ~0o077
    for path in ("restricted", "deleted", "own"):
        model[path].mode &= ~0o777
    model["group"].gid, model["group"].mode = 5678, model["group"].mode & ~0o007
    model.add_file("replaced", mode=0o600)
    model.publish(2 * 10**18)
    for path in ("deleted", "removed"):
        model.unlink(path)
    model.publish(3 * 10**18)
    with mount_point(mountpoint := tmp_path / "mount", *repository_arguments, "--all"):
        old = Path(format_time(10**18))
        assert (mountpoint / old / "restricted").read_bytes() == b"data"
        paths = denied_paths + permitted_paths
        assert [path for path in paths if run_as_user("cat", old / path)] == permitted_paths
        assert run_as_user("ls", old) and not run_as_user("ls", old / "private")


@pytest.mark.skipif(os.geteuid() != 0, reason="reads as another user")
@pytest.mark.parametrize("is_newest_run_lost", [False, True])
def test_user_reads_and_executes_files_of_an_older_point(
    model, repository_arguments, tmp_path, is_newest_run_lost
):
    def run_as_user(program, name):
        command = program, Path(format_time(10**18), name)
        return subprocess.run(command, user=NOBODY_UID, group=1234, cwd=mountpoint).returncode

    for name in ("program", "revoked"):
        model.add_file(name, Path(shutil.which("true")).read_bytes(), mode=0o711)
    model.add_file("file", b"data")
    model.publish(10**18)
    model["revoked"].mode &= ~0o011
    model.publish(2 * 10**18)
    model.add_file("new")
    point_id = model.publish(3 * 10**18)
    if is_newest_run_lost:
        delete_run(model.repository, INODES, point_id)
    with mount_point(mountpoint := tmp_path / "mount", *repository_arguments, "--all"):
        assert [run_as_user("cat", name) for name in ("file", "program")] == [0, 1]
        assert [run_as_user("env", name) for name in ("program", "revoked")] == [0, 126]
