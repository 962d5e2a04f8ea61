import contextlib
import errno
import functools
import itertools
import os
import stat
import time
from unittest.mock import Mock

import pytest

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.destination.update import Destination
from fidsync.recovery.points.tree import PathNotFoundError
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from fidsync.repository.store.directory import DirectoryStore
from tests.recovery.model import ACL_755, Model, Node, create_failure
from tests.support.cli import run_fidsync, run_fidsync_json
from tests.support.trees import assert_trees_equal, read_tree


def test_command_restores_every_kind_of_inode(model, repository_arguments, tmp_path):
    model.add_sample_tree()
    model.add_file("large", size=1 << 40)
    for index in range(0, 130_000, 1000):
        model["large"].write_chunk(index, b"%d" % index)
    point_id = model.publish()
    os.setxattr(tmp_path, "system.posix_acl_default", ACL_755)
    report = run_fidsync_json("restore", *repository_arguments, "--workers", 2, tmp_path / "output")
    assert report["point_id"] == point_id
    assert_trees_equal(tmp_path / "output", model.describe_tree())
    assert (tmp_path / "output/sparse").stat().st_blocks * 512 <= 16384
    assert (tmp_path / "output/large").stat().st_blocks * 512 <= BLOCK_BYTES


def test_command_restores_a_directory_as_it_was_at_a_time(model, repository_arguments, tmp_path):
    model.add_sample_tree()
    model.publish(time_ns=60 * 10**9)
    expected = model.describe_tree("run")
    model.unlink("run/output")
    model.publish(time_ns=120 * 10**9)
    selection = ["--at", "1970-01-01T09:01:59+09:00", "--path", "/run/"]
    run_fidsync("restore", *repository_arguments, *selection, tmp_path / "output")
    assert_trees_equal(tmp_path / "output", expected)


def test_file_is_restored_into_the_destination(model, tmp_path):
    model.add_sample_tree()
    model.publish()
    restore_point(model.repository, tmp_path / "output", path=b"/run/tool")
    tree = read_tree(tmp_path / "output")
    assert tree.keys() == {b".", b"tool"}
    assert tree[b"tool"] == model.describe_tree("run")[b"tool"]


def test_depth_exceeds_path_max_and_the_descriptor_cache(model, tmp_path):
    fid = ROOT_FID
    for _ in range(600):
        fid = model.add_node((fid, b"d" * 20), Node(stat.S_IFDIR | 0o755))
    model.entries[fid, b"link"] = model.add_file("file", b"data")
    model.publish()
    restore_point(model.repository, tmp_path / "output")
    assert_trees_equal(tmp_path / "output", model.describe_tree())


def test_interrupted_restore_resumes_its_own_point(model, tmp_path, small_tasks, crash_after):
    for index in range(40):
        model.add_file(f"file-{index}", b"%d" % index)
    point_id, expected, output = model.publish(), model.describe_tree(), tmp_path / "output"
    with crash_after(61):
        restore_point(model.repository, output, worker_count=1)
    assert not (output / "file-39").exists()
    assert list(model.repository.read_manifest().holds.values()) == [point_id]
    ctime_ns = (output / "file-0").stat().st_ctime_ns
    model.unlink("file-39")
    newer_id = model.publish()
    with pytest.raises(DestinationError, match=f"interrupted restore of --point {point_id}"):
        restore_point(model.repository, output, newer_id)
    assert restore_point(model.repository, output, worker_count=1).point_id == point_id
    assert (output / "file-0").stat().st_ctime_ns == ctime_ns
    assert model.repository.read_manifest().holds == {}
    assert_trees_equal(output, expected)


def test_restore_of_the_newest_point_does_not_resume_a_selected_one(
    model, tmp_path, small_tasks, crash_after
):
    for index in range(40):
        model.add_file(f"file-{index}", b"%d" % index)
    point_id, expected, output = model.publish(), model.describe_tree(), tmp_path / "output"
    model.unlink("file-39")
    model.publish()
    with crash_after(61):
        restore_point(model.repository, output, point_id, worker_count=1)
    with pytest.raises(DestinationError, match=f"interrupted restore of --point {point_id}"):
        restore_point(model.repository, output, worker_count=1)
    restore_point(model.repository, output, point_id, worker_count=1)
    assert_trees_equal(output, expected)


@pytest.mark.parametrize("path", [b"/", b"/directory/excluded"])
def test_restore_resumes_after_a_crash_at_each_call(
    model, tmp_path, small_tasks, crash_after, path
):
    model[""].mode, model[""].xattrs = stat.S_IFDIR | 0o2751, {b"user.a": b"1", b"user.z": b"2"}
    model.add_file("first", b"data")
    model.add_directory("directory")
    model.add_file("directory/large", b"data", size=1 << 30)
    model.link("first", "directory/link")
    model.add_node(model.get_key("directory/excluded"), Node(stat.S_IFIFO, data_version=None))
    model.publish()
    restore = functools.partial(restore_point, model.repository, path=path, worker_count=1)
    expected_report = restore(tmp_path / "expected")
    assert expected_report.excluded_files
    expected = model.describe_tree() if path == b"/" else read_tree(tmp_path / "expected")
    if path != b"/":
        del expected[b"."]["mtime_ns"]
    for call_count in itertools.count():
        output, report = tmp_path / str(call_count), None
        with crash_after(call_count):
            report = restore(output)
        with contextlib.suppress(DestinationError):  # Only a complete tree may be refused.
            assert restore(output) == expected_report
        assert_trees_equal(output, expected)
        if report:
            break


def test_emptied_destination_is_restored_despite_its_marker(model, tmp_path, monkeypatch):
    model.add_file("file", b"data")
    model.publish()
    with monkeypatch.context() as patch:
        patch.setattr(Destination, "write_root_attributes", lambda *_: None)
        restore_point(model.repository, tmp_path / "output")
    (tmp_path / "output/file").unlink()
    restore_point(model.repository, tmp_path / "output")
    assert_trees_equal(tmp_path / "output", model.describe_tree())


def test_destination_need_not_support_extended_attributes(model, tmp_path, monkeypatch):
    model.add_file("file", b"data")
    model.publish()
    with monkeypatch.context() as patch:
        for verb in ("get", "set", "list", "remove"):
            patch.setattr(os, f"{verb}xattr", create_failure(errno.ENOTSUP))
        assert restore_point(model.repository, tmp_path / "output").failure_counts == {}
    assert_trees_equal(tmp_path / "output", model.describe_tree())


def test_non_empty_destination_is_refused(model, tmp_path):
    model.publish()
    (tmp_path / "output/.hidden").mkdir(parents=True)
    expected = read_tree(tmp_path / "output")
    with pytest.raises(DestinationError, match="not empty"):
        restore_point(model.repository, tmp_path / "output")
    assert_trees_equal(tmp_path / "output", expected)


def test_new_file_system_counts_as_empty(model, run_command, tmp_path):
    model.add_file("file", b"data")
    model.publish()
    for command, *options in (["restore"], ["mirror", "--once"]):
        (tmp_path / command / "lost+found").mkdir(parents=True)
        run_command(command, *options, tmp_path / command)
        assert sorted(os.listdir(tmp_path / command)) == ["file", "lost+found"]


def test_restore_at_a_relative_time_resumes(model, run_command, tmp_path, monkeypatch):
    model.add_file("file", b"data")
    model.publish(time_ns=time.time_ns() - 60 * 10**9)
    expected, arguments = model.describe_tree(), ["restore", "--at", "1s ago", tmp_path / "output"]
    with monkeypatch.context() as patch, pytest.raises(DestinationError, match="No space"):
        patch.setattr(os, "pwrite", create_failure(errno.ENOSPC))
        run_command(*arguments)
    model.unlink("file")
    model.publish(time_ns=time.time_ns() - 30 * 10**9)
    with pytest.raises(DestinationError, match="interrupted restore"):
        run_command("restore", "--at", "2s ago", tmp_path / "output")
    with pytest.raises(DestinationError, match="incomplete files"):
        run_command(*arguments, "--skip-existing")
    run_command(*arguments)
    assert_trees_equal(tmp_path / "output", expected)


def test_repository_that_refuses_writes_is_restored(model, run_command, tmp_path, monkeypatch):
    model.add_file("file", b"data")
    model.publish()
    for method in ("put", "create", "delete"):
        monkeypatch.setattr(DirectoryStore, method, Mock(side_effect=StoreError("read-only")))
    for command, *options in (["restore"], ["mirror", "--once"]):
        assert "without a hold" in run_command(command, *options, tmp_path / command).stderr
        assert_trees_equal(tmp_path / command, model.describe_tree())


@pytest.mark.parametrize("command", ["restore", "mirror"])
def test_symlink_loop_and_nul_are_operating_errors(model, run_command, tmp_path, command):
    model.publish()
    (tmp_path / "loop").symlink_to("loop")
    with pytest.raises(FidsyncError, match="symbolic links"):
        run_command(command, tmp_path / "loop")
    with pytest.raises(FidsyncError, match="NUL"):
        run_command(command, "--path", "a\0b", tmp_path / "output")


def test_missing_path_is_an_error(model, tmp_path):
    model.add_file("file")
    model.publish()
    with pytest.raises(PathNotFoundError, match="/file/child"):
        restore_point(model.repository, tmp_path / "output", path=b"/file/child")
    assert not (tmp_path / "output").exists()


def test_excluded_file_is_reported_and_not_filled_with_zeros(model, tmp_path):
    model.add_directory("run")
    model.add_file("run/unreadable", size=100, data_version=None)
    model.publish()
    report = restore_point(model.repository, tmp_path / "output")
    assert report.excluded_files == [b"run/unreadable"]
    status = (tmp_path / "output/run/unreadable").stat()
    assert (status.st_size, status.st_mode) == (0, stat.S_IFREG)


def test_unprivileged_restore_counts_what_it_cannot_set(unprivileged_directory):
    model = Model(Repository.open(str(unprivileged_directory / "repository"), create=True))
    model.add_directory("locked", mode=0)
    model.add_file("locked/tool", b"data", 0o4755, uid=0)
    model.add_node((ROOT_FID, b"null"), Node(stat.S_IFCHR | 0o666, device=os.makedev(1, 3)))
    model.publish()
    report = restore_point(model.repository, unprivileged_directory / "output")
    assert report.failure_counts == {
        "cannot set the owner: Operation not permitted": 1,
        "cannot create a special file: Operation not permitted": 1,
    }
    assert (unprivileged_directory / "output/locked/tool").stat().st_mode == stat.S_IFREG | 0o755


@pytest.mark.parametrize("name", ["..", ".", "", "../outside", "{}/outside", "a\0b"])
def test_tampered_name_is_rejected(model, tmp_path, name):
    model.add_node((ROOT_FID, name.format(tmp_path).encode()), Node(stat.S_IFREG | 0o644))
    model.publish()
    with pytest.raises(CorruptDataError, match="invalid name"):
        restore_point(model.repository, tmp_path / "output")
    assert sorted(os.listdir(tmp_path)) == ["output", "repository"]


def test_entry_below_a_symlink_is_not_written(model, tmp_path):
    (tmp_path / "outside").mkdir()
    expected = read_tree(tmp_path / "outside")
    target = bytes(tmp_path / "outside")
    symlink = Node(stat.S_IFLNK | 0o700, symlink_target=target, xattrs={b"user.a": b"1"})
    model.add_node((ROOT_FID, b"symlink"), symlink)
    model.add_file("symlink/file")
    model.publish()
    restore_point(model.repository, tmp_path / "output")
    assert_trees_equal(tmp_path / "outside", expected)


@pytest.mark.parametrize(("fid", "message"), [(ROOT_FID, "second link"), (99, "without an inode")])
def test_cycle_and_dangling_entry_are_reported(model, run_command, tmp_path, fid, message):
    model.entries[model.add_directory("directory"), b"entry"] = fid
    model.add_file("directory/file", b"data")
    model.publish()
    result = run_command("restore", tmp_path / "output", expected_exit_code=3)
    assert message in result.stderr and "directory/entry" in result.stderr
    assert os.listdir(tmp_path / "output/directory") == ["file"]
    assert (tmp_path / "output/directory/file").read_bytes() == b"data"


@pytest.mark.parametrize(
    "node",
    [
        Node(stat.S_IFREG, uid=None),
        Node(stat.S_IFREG, size=-1),
        Node(stat.S_IFLNK, symlink_target=b"a\0b"),
        Node(stat.S_IFIFO | 0o600, size=1 << 30, chunks={0: b"data for a special file"}),
    ],
)
def test_invalid_inode_is_rejected(model, tmp_path, node):
    model.add_node((ROOT_FID, b"entry"), node)
    model.publish()
    with pytest.raises(CorruptDataError, match="invalid attributes"):
        restore_point(model.repository, tmp_path / "output")


def test_every_arrangement_of_zero_blocks_restores_exactly(model, tmp_path):
    blocks = [b"", bytes(4096), bytes(4095) + b"x"]
    tails = [b"", b"\0", b"x"]
    expected = {}
    for index, (*parts, hole) in enumerate(itertools.product(*[blocks] * 3, tails, [0, 4096])):
        data = b"".join(parts)
        model.add_file(str(index), data, size=len(data) + hole)
        expected[str(index)] = data + bytes(hole)
    model.publish()
    restore_point(model.repository, tmp_path / "output")
    assert {path.name: path.read_bytes() for path in (tmp_path / "output").iterdir()} == expected


def test_time_that_the_destination_clamps_is_reported(model, tmp_path, monkeypatch):
    set_times = os.utime

    def clamp_times(target, ns, **options):
        set_times(target, ns=tuple(max(value, 0) for value in ns), **options)

    model.add_file("old", mtime_ns=-(10**18))
    model.add_file("future", mtime_ns=(1 << 31) * 10**9)
    model.publish()
    monkeypatch.setattr(os, "utime", clamp_times)
    report = restore_point(model.repository, tmp_path / "output", worker_count=1)
    assert [problem.path for problem in report.rejected_attributes] == [b"old"]
