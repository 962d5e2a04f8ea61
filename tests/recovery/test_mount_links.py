"""Hard links and file handles, which need the same inode numbers in every mount of a point."""

import contextlib
import ctypes
import errno
import json
import os
import shutil
import stat
import subprocess

import pytest

from fidsync.failback.changes import OverlayChanges
from fidsync.failback.index import FailbackError
from fidsync.recovery.points.times import format_time
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.store.redundancy import get_copy_key
from fidsync.sim.client import SimulatorClient
from tests.recovery.test_failback import isolate_index, run_failback  # noqa: F401
from tests.recovery.test_mount import mount_point
from tests.recovery.test_mount import pytestmark as requires_fuse
from tests.recovery.test_revocation import FIRST_TIME_NS, select_readable
from tests.support.cli import run_fidsync

pytestmark = [requires_fuse, pytest.mark.skipif(os.geteuid() != 0, reason="requires root")]

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
MAX_HANDLE_BYTES = 128


def encode_handle(path):
    """The kernel's NFS server uses the same operations of the file system."""
    handle = ctypes.create_string_buffer(
        bytes(ctypes.c_uint(MAX_HANDLE_BYTES)), 8 + MAX_HANDLE_BYTES
    )
    mount_id = ctypes.byref(ctypes.c_int())
    assert LIBC.name_to_handle_at(AT_FDCWD, bytes(path), handle, mount_id, 0) == 0
    return handle


@contextlib.contextmanager
def open_handle(mountpoint, handle):
    root = os.open(mountpoint, os.O_RDONLY)
    descriptor = LIBC.open_by_handle_at(root, handle, os.O_RDONLY)
    os.close(root)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("options", [[], ["--all"]])
def test_file_handle_outlasts_its_mount(model, repository_arguments, tmp_path, options):
    for path in ("home", "home/kim"):
        model.add_directory(path)
    model.add_file("home/kim/file", b"data")
    model.publish(FIRST_TIME_NS)
    mountpoint = tmp_path / "mount"
    directory = mountpoint / (format_time(FIRST_TIME_NS) if options else "") / "home/kim"
    with mount_point(mountpoint, *repository_arguments, *options):
        file_handle, directory_handle = encode_handle(directory / "file"), encode_handle(directory)
        number = (directory / "file").stat().st_ino
    with mount_point(mountpoint, *repository_arguments, *options):
        with open_handle(mountpoint, file_handle) as descriptor:
            assert (os.read(descriptor, 100), os.fstat(descriptor).st_ino) == (b"data", number)
        with open_handle(mountpoint, directory_handle) as descriptor:
            assert os.readlink(f"/proc/self/fd/{descriptor}") == str(directory)
            assert os.listdir(descriptor) == ["file"]


def test_file_handle_of_an_absent_file_is_stale(model, repository_arguments, tmp_path):
    for name in (names := ["deleted", "excluded"]):
        model.add_file(name, b"data")
    model.publish()
    with mount_point(mountpoint := tmp_path / "mount", *repository_arguments):
        handles = [encode_handle(mountpoint / name) for name in names]
    model.unlink("deleted")
    model.exclude_patterns = ["/excluded"]
    model.publish()
    with mount_point(mountpoint, *repository_arguments):
        for handle in handles:
            message = os.strerror(errno.ESTALE)
            with pytest.raises(OSError, match=message), open_handle(mountpoint, handle):
                pass


def test_link_that_another_user_has_looked_up_grants_no_access(
    model, repository_arguments, tmp_path
):
    """The user could reach one link only in the old point, and the other only in the new one."""
    model.add_directory("closed-later")
    model.add_directory("opened-later", 0o700)
    model.add_directory("public")
    for name, directory in {"secret": "opened-later", "shared": "public"}.items():
        model.add_file(f"closed-later/{name}", b"data")
        model.link(f"closed-later/{name}", f"{directory}/{name}")
    model.publish(FIRST_TIME_NS)
    model["closed-later"].mode, model["opened-later"].mode = (
        stat.S_IFDIR | mode for mode in (0o700, 0o755)
    )
    model.publish(2 * FIRST_TIME_NS)
    with mount_point(mountpoint := tmp_path / "mount", *repository_arguments, "--all"):
        subprocess.run(["ls", "-lR", mountpoint], check=True, stdout=subprocess.DEVNULL)
        paths = ["closed-later/secret", "opened-later/secret", "public/shared"]
        assert select_readable(mountpoint, paths) == ["public/shared"]


@pytest.mark.parametrize("first_name", ["file", "run/link"])
def test_writable_mount_keeps_hard_links(model, repository_arguments, tmp_path, first_name):
    model.add_directory("run")
    for suffix in ("", "-chmod"):
        model.add_file(f"file{suffix}", b"old")
        model.link(f"file{suffix}", f"run/link{suffix}")
    model.publish()
    live, arguments = tmp_path / "live", [*repository_arguments, "--writable", tmp_path / "overlay"]
    with mount_point(live, *arguments):
        (live / "file").write_bytes(b"new")
        (live / "file-chmod").chmod(0o600)
        assert (live / "run/link").read_bytes() == b"new"
    with mount_point(live, *arguments):
        for suffix, content in {"": b"new", "-chmod": b"old"}.items():
            assert (live / f"{first_name}{suffix}").stat().st_nlink == 2
            paths = [live / f"file{suffix}", live / f"run/link{suffix}"]
            assert os.path.samefile(*paths)
            for path in paths:
                with path.open("ab") as file:
                    file.write(b"+")
            assert [path.read_bytes() for path in paths] == [content + b"++"] * 2


def test_copy_of_an_overlay_directory_is_mountable(model, repository_arguments, tmp_path):
    model.add_file("file", b"old")
    model.link("file", "link")
    model.publish()
    with mount_point(
        live := tmp_path / "live", *repository_arguments, "--writable", tmp_path / "old"
    ):
        (live / "file").write_bytes(b"new")
    subprocess.run(["cp", "-a", tmp_path / "old", tmp_path / "copy"], check=True)
    with mount_point(live, *repository_arguments, "--writable", tmp_path / "copy"):
        assert [(live / name).read_bytes() for name in ("file", "link")] == [b"new", b"new"]


def test_overlay_without_an_index_keeps_its_options(model, repository_arguments, tmp_path):
    model.add_file("file", b"old")
    model.link("file", "link")
    model.publish()
    live, base_path = tmp_path / "live", tmp_path / "overlay/base.json"
    arguments = [*repository_arguments, "--writable", base_path.parent]
    with mount_point(live, *arguments):
        pass
    base = json.loads(base_path.read_text())
    del base["is_indexed"]
    base_path.write_text(json.dumps(base))
    for content in (b"old", b"new"):
        with mount_point(live, *arguments):
            assert [(live / name).read_bytes() for name in ("file", "link")] == [content, b"old"]
            (live / "file").write_bytes(b"new")


def test_failback_copies_a_change_to_every_link(
    create_cluster, model, repository_arguments, tmp_path
):
    for path in ("run", "run/step", "other", "other/step"):
        model.add_directory(path)
    model.add_file("file", b"old")
    for path in ("run/step/link", "other/step/link", "other/removed"):
        model.link("file", path)
    model.add_file("unlinked", b"old")
    model.link("unlinked", "other/survivor")
    model.publish()
    model.repository.promote_backup()
    cluster = create_cluster(shards=1, storage_nodes=1, repository=model.repository.store.url)
    live = tmp_path / "live"
    with mount_point(live, *repository_arguments, "--writable", tmp_path / "overlay"):
        run_failback(cluster, "--from", live, "--pre-copy")
        (live / "run/step").rename(live / "moved")
        (live / "other").rename(live / "renamed")
        for name in ("file", "unlinked"):
            (live / name).write_bytes(b"new")
        for name in ("renamed/removed", "unlinked"):
            (live / name).unlink()
        assert run_failback(cluster, "--from", live)["is_complete"]
    paths = ["/file", "/moved/link", "/renamed/step/link", "/renamed/survivor"]
    with SimulatorClient(cluster.config) as client:
        assert list(map(client.read_file, paths)) == [b"new"] * len(paths)
        assert len({client.resolve_path(path) for path in paths}) == 2


@contextlib.contextmanager
def hide_runs(model, table):
    """Make both copies of each run of `table` unreadable until the block ends."""
    repository = model.repository
    runs = repository.catalog.list_runs(repository.read_manifest())
    keys = [run.object_key for run in runs if run.table == table.name]
    objects = {key: repository.store.get(key) for key in [*keys, *map(get_copy_key, keys)]}
    for key in objects:
        repository.store.delete(key)
    yield
    for key, data in objects.items():
        repository.store.put(key, data)


def test_unresolved_handle_does_not_separate_links(model, repository_arguments, tmp_path):
    """Each of two overlay inodes would copy the original data, the second over a write."""
    for name in ("a", "b"):
        model.add_directory(name)
    model.add_file("a/file", b"old")
    model.link("a/file", "b/link")
    model.add_file("single", b"old")
    model.publish()
    live, arguments = tmp_path / "live", [*repository_arguments, "--writable", tmp_path / "overlay"]
    paths = [live / "a/file", live / "b/link"]
    with mount_point(live, *arguments):
        paths[0].chmod(0o600)
        (live / "single").write_bytes(b"new")
    (commands := tmp_path / "commands").mkdir()
    for name in ("mount", "umount", "fusermount3"):
        (commands / name).symlink_to(shutil.which(name))
    with mount_point(live, *arguments, env=os.environ | {"PATH": str(commands)}):
        assert (live / "single").read_bytes() == b"new"
        for path in paths:  # The server cannot start `stat`.
            with contextlib.suppress(OSError):
                path.stat()
        (commands / "stat").symlink_to(shutil.which("stat"))
        with paths[0].open("r+b") as file:
            file.write(b"new")
        with contextlib.suppress(OSError):
            paths[1].open("r+b").close()
        assert [path.read_bytes() for path in paths] == [b"new"] * 2


def test_unresolved_handle_does_not_delete_a_copy(model, repository_arguments, tmp_path):
    """Only the overlay's index has the new data, and the kernel verifies that at each mount."""
    model.add_directory("run")
    model.add_file("run/file", b"old")
    model.link("run/file", "run/link")
    model.publish()
    live, arguments = tmp_path / "live", [*repository_arguments, "--writable", tmp_path / "overlay"]
    with mount_point(live, *arguments):
        (live / "run/file").write_bytes(b"new")
        (live / "run/file").unlink()
    with hide_runs(model, ENTRIES), mount_point(live, *arguments):
        pass
    with mount_point(live, *arguments):
        assert (live / "run/link").read_bytes() == b"new"
        assert (live / "run/link").stat().st_nlink == 1


def test_overlay_directory_is_mounted_once(model, repository_arguments, tmp_path):
    model.publish()
    arguments = [*repository_arguments, "--writable", tmp_path / "overlay"]
    with mount_point(live := tmp_path / "live", *arguments):
        result = run_fidsync("mount", *arguments, tmp_path / "second", expected_exit_code=1)
        assert "is in use by another `fidsync mount`" in result.stderr
        (live / "file").write_bytes(b"data")


def test_failback_notices_a_write_to_a_link_before_its_scan(
    create_cluster, model, repository_arguments, tmp_path, monkeypatch
):
    def write_and_find_changes(changes, find_changes=OverlayChanges.find_changes):
        (live / "file").write_bytes(b"new")
        return find_changes(changes)

    model.add_directory("run")
    model.add_file("file", b"old")
    model.link("file", "run/link")
    model.publish()
    model.repository.promote_backup()
    cluster = create_cluster(shards=1, storage_nodes=1, repository=model.repository.store.url)
    live = tmp_path / "live"
    with mount_point(live, *repository_arguments, "--writable", tmp_path / "overlay"):
        with monkeypatch.context() as patch:
            patch.setattr(OverlayChanges, "find_changes", write_and_find_changes)
            with pytest.raises(FailbackError, match="the tree changed while it was read"):
                run_failback(cluster, "--from", live)
        assert run_failback(cluster, "--from", live)["is_complete"]
    with SimulatorClient(cluster.config) as client:
        assert list(map(client.read_file, ["/file", "/run/link"])) == [b"new"] * 2


def test_changed_link_below_a_long_path_is_readable(model, repository_arguments, tmp_path):
    def run_in_directory(command):
        script = "".join(f"cd {name}; " for name in names) + command
        return subprocess.check_output(["bash", "-ec", script], cwd=live)

    names = ["d" * 255] * 32
    for count in range(1, len(names) + 1):
        model.add_directory(path := "/".join(names[:count]))
    model.add_file(f"{path}/file", b"old")
    model.link(f"{path}/file", f"{path}/link")
    model.publish()
    live, arguments = tmp_path / "live", [*repository_arguments, "--writable", tmp_path / "overlay"]
    with mount_point(live, *arguments):
        run_in_directory("printf new > file")
    with mount_point(live, *arguments):
        assert run_in_directory("cat file file link file") == b"new" * 4
