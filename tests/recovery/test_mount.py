import contextlib
import errno
import os
import shutil
import subprocess

import pytest

from tests.recovery.model import corrupt_packs
from tests.support.cli import run_fidsync, start_fidsync
from tests.support.trees import assert_trees_equal, read_tree

pytestmark = pytest.mark.skipif(
    not (os.access("/dev/fuse", os.W_OK) and shutil.which("fusermount3")), reason="requires FUSE"
)


@contextlib.contextmanager
def mount_point(mountpoint, *arguments):
    with start_fidsync("mount", *arguments, mountpoint, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline().startswith("Mounted point")
        yield process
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


def test_damaged_and_excluded_data_is_an_io_error(model, repository_arguments, tmp_path):
    model.add_file("damaged", model.random.randbytes(100))
    model.add_file("neighbor", model.random.randbytes(100))
    model.add_file("excluded", size=100, data_version=None)
    model.publish()
    corrupt_packs(tmp_path, model["damaged"].chunks[0])
    with mount_point(tmp_path / "mount", *repository_arguments):
        assert (tmp_path / "mount/neighbor").read_bytes() == model["neighbor"].chunks[0]
        for name in ("damaged", "excluded"):
            with pytest.raises(OSError, match=os.strerror(errno.EIO)):
                (tmp_path / "mount" / name).read_bytes()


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
