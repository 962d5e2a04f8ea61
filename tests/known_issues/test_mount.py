"""Open bugs of `mount` and `sim mount`."""

import contextlib
import errno
import os
import shutil
from pathlib import Path

import pytest

from fidsync.repository.repository import Repository
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.recovery.model import Model
from tests.recovery.test_mount import mount_point, pytestmark  # noqa: F401
from tests.support.cli import start_fidsync
from tests.support.waiting import wait_until

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="an overlay requires root")


def read_file(file_system, path):
    return file_system.read(path, 100, 0, file_system.open(path, os.O_RDONLY))


@parametrize_trigger("is_cached", "`mount --all` serves cached data of a former repository")
def test_mount_of_all_points_serves_no_replaced_repository(model, monkeypatch, is_cached):
    from fidsync.recovery import timeline  # Importing it loads libfuse.

    def read_latest():
        return read_file(file_system, f"/{file_system.readlink('/latest')}/file")

    monkeypatch.setattr(timeline.TimelineFileSystem._get_timeline, "__defaults__", (0,))
    url = model.repository.store.url
    model.add_file("file", b"old")
    model.publish()
    file_system = timeline.TimelineFileSystem(Repository.open(url), lambda: None)
    if is_cached:
        assert read_latest() == b"old"
    shutil.rmtree(url)
    model = Model(Repository.open(url, create=True))
    model.add_file("file", b"new")
    model.repository.add_hold("label", model.publish(10**18))  # Adds a manifest.
    with check_promise(), contextlib.suppress(OSError):  # The mount may refuse the repository.
        assert read_latest() == b"new"


@parametrize_trigger("has_lookup", "a mount never forgets that an object was missing")
def test_mount_is_readable_after_the_repository_returns(model, tmp_path, has_lookup):
    from fidsync.recovery.filesystem import PointFileSystem  # Importing it loads libfuse.

    model.add_file("file", b"data")
    model.publish()
    root = Path(model.repository.store.url)
    repository = Repository.open(str(root))
    with repository.open_point() as view:
        file_system = PointFileSystem(repository, view, lambda: None)
        root.rename(tmp_path / "unmounted")
        if has_lookup:
            with contextlib.suppress(OSError):
                read_file(file_system, "/file")
        (tmp_path / "unmounted").rename(root)
        with check_promise(OSError, f"[Errno {errno.EIO}]"):
            assert read_file(file_system, "/file") == b"data"


@requires_root
@mark_known_issue("the overlay limits the old path of a rename to 256 bytes")
def test_writable_mount_renames_a_long_path(model, repository_arguments, tmp_path, output):
    parent, child = "p" * 200, "c" * 100
    model.add_directory(parent)
    model.add_directory(f"{parent}/{child}")
    model.publish()
    with mount_point(output, *repository_arguments, "--writable", tmp_path / "overlay"):
        with check_promise(OSError, os.strerror(errno.EXDEV)):
            (output / parent / child).rename(output / "renamed")
        assert sorted(os.listdir(output)) == [parent, "renamed"]


@requires_root
@mark_known_issue("a change in a writable mount separates a file from its hard links")
def test_writable_mount_keeps_hard_links(model, repository_arguments, tmp_path, output):
    model.add_file("file", b"old")
    model.link("file", "link")
    model.publish()
    with mount_point(output, *repository_arguments, "--writable", tmp_path / "overlay"):
        (output / "file").write_bytes(b"new")
        with check_promise():
            assert (output / "link").read_bytes() == b"new"


@mark_known_issue("`sim mount` appends at the size that the kernel has cached for each name")
def test_appends_through_two_hard_links_are_kept(cluster, source, output):
    output.mkdir()
    with start_fidsync("sim", "mount", "-c", cluster.config_path, output):
        wait_until(output.is_mount)
        (output / "file").touch()
        os.link(output / "file", output / "link")
        with (output / "file").open("ab", 0) as first, (output / "link").open("ab", 0) as second:
            for index, file in enumerate([first, second] * 3):
                file.write(b"%d" % index)
                os.fsync(file)
        with check_promise():
            assert source.client.read_file("/file") == b"012345"
