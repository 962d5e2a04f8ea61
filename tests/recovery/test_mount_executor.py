"""The failback writer and the commit of a destination, on a local directory that mocks Lustre."""

import errno
import os
import struct
from types import SimpleNamespace
from unittest import mock

import pytest

from fidsync.changelog.fid import format_fid
from fidsync.errors import FidsyncError
from fidsync.failback import posix
from fidsync.recovery import durability
from fidsync.recovery.destination import update
from fidsync.recovery.destination.directories import closing_descriptor
from fidsync.recovery.destination.properties import TargetCounts
from fidsync.recovery.destination.update import Destination
from fidsync.source.operations import Remove, Rename

FIRST_FID = 1 << 40


@pytest.fixture
def root(tmp_path, monkeypatch):
    monkeypatch.setattr(posix, "convert_inode_number", lambda number: FIRST_FID + number)
    monkeypatch.setattr(posix, "sync_file_system", lambda _descriptor: None)
    with closing_descriptor(os.open(tmp_path, os.O_DIRECTORY)) as descriptor:
        yield descriptor


def get_fid(path):
    return FIRST_FID + path.lstat().st_ino


def execute_operation(root, paths, operation):
    posix.MountExecutor(mock.Mock(resolve_fids=lambda _: paths), root).execute_operations(
        [operation]
    )


def test_moved_symlink_keeps_its_fid(tmp_path, root, monkeypatch):
    def rename_to_other_mdt(path, new_path):
        os.symlink(os.readlink(path), new_path)
        os.unlink(path)

    monkeypatch.setattr(os, "rename", rename_to_other_mdt)
    (tmp_path / "old").symlink_to("target")
    fid, root_fid = get_fid(tmp_path / "old"), get_fid(tmp_path)
    execute_operation(root, {root_fid: b"/"}, Rename(root_fid, b"old", fid, root_fid, b"new"))
    assert (os.listdir(tmp_path), get_fid(tmp_path / "new")) == (["new"], fid)


def test_directory_without_a_path_is_opened_by_its_fid(tmp_path, root):
    (directory := tmp_path / ".lustre/fid/directory").mkdir(parents=True)
    (directory / "file").touch()
    operation = Remove(get_fid(directory), b"file", get_fid(directory / "file"), None)
    with pytest.raises(FidsyncError, match="another client"):
        execute_operation(root, {}, operation)
    directory = directory.rename(directory.with_name(f"[{format_fid(operation.parent_fid)}]"))
    execute_operation(root, {}, operation)
    assert not os.listdir(directory)


@pytest.fixture
def lustre(monkeypatch):
    """OST0001 is unused. A file for one of `refusing_indexes` is created on OST0000."""
    lustre = SimpleNamespace(committed_targets=[], refusing_indexes=set())

    def set_layout(descriptor, _request, layout):
        if (index := struct.unpack_from("=H", layout, 30)[0]) == 1:
            raise OSError(errno.EINVAL, "the index is unused")
        index *= index not in lustre.refusing_indexes
        layouts[os.fstat(descriptor).st_ino] = layout + struct.pack("<QQ4xI", 1, 0, index)

    def get_layout(descriptor, _name="lustre.lov"):
        return layouts[os.fstat(descriptor).st_ino]

    def commit_storage_target(descriptor):
        assert os.fstat(descriptor).st_size
        lustre.committed_targets.append(f"OST{get_layout(descriptor)[-4]:04x}")

    def commit_metadata_target(descriptor):
        name = os.readlink(f"/proc/self/fd/{descriptor}")
        lustre.committed_targets.append("MDT" + name.split(":")[-2])

    layouts = {}
    monkeypatch.setattr(durability, "count_targets", lambda _: TargetCounts(storage=3, metadata=2))
    monkeypatch.setattr(durability, "fcntl", mock.Mock(ioctl=set_layout))
    monkeypatch.setattr(durability, "_kept_files", kept_files := {}, raising=False)
    monkeypatch.setattr(os, "getxattr", get_layout)
    monkeypatch.setattr(os, "fdatasync", commit_storage_target)
    monkeypatch.setattr(os, "fsync", commit_metadata_target)
    yield lustre
    for descriptor in kept_files.values():
        os.close(descriptor)


def test_every_target_of_lustre_is_committed(root, lustre):
    durability.commit_targets(root)
    assert sorted(lustre.committed_targets) == ["MDT0000", "MDT0001", "OST0000", "OST0002"]


def test_ost_that_stops_accepting_objects_is_still_committed(root, lustre):
    durability.commit_targets(root)
    descriptor_count = len(os.listdir("/proc/self/fd"))
    lustre.refusing_indexes.add(2)
    for _ in range(2):
        durability.commit_targets(root)
    assert lustre.committed_targets.count("OST0002") == 3
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count


@pytest.mark.parametrize("is_refusing", [False, True])
def test_concurrent_commit_closes_no_descriptor_in_use(root, lustre, monkeypatch, is_refusing):
    """The threads of a shared restore commit concurrently. Any `open` can reuse the number."""

    def write_after_other_commit(descriptor, data, offset):
        monkeypatch.setattr(os, "pwrite", pwrite)
        inode_number = os.fstat(descriptor).st_ino
        lustre.refusing_indexes.clear()
        durability._commit_storage_target(root, 2)
        assert os.fstat(descriptor).st_ino == inode_number
        return pwrite(descriptor, data, offset)

    pwrite = os.pwrite
    durability.commit_targets(root)
    lustre.refusing_indexes.update([2] * is_refusing)
    monkeypatch.setattr(os, "pwrite", write_after_other_commit)
    durability._commit_storage_target(root, 2)
    assert lustre.committed_targets.count("OST0002") == 3


def test_read_only_root_is_committed_through_its_staging_directory(tmp_path, root, monkeypatch):
    def commit_each_target(directory, *_counts):
        if directory == root:
            raise OSError(errno.EACCES, os.strerror(errno.EACCES))
        committed_paths.append(os.readlink(f"/proc/self/fd/{directory}"))

    committed_paths, destination = [], Destination(tmp_path, root)
    monkeypatch.setattr(update, "sync_file_system", lambda _descriptor: None)
    monkeypatch.setattr(durability, "count_targets", lambda _: TargetCounts(storage=1, metadata=1))
    monkeypatch.setattr(durability, "_commit_each_target", commit_each_target)
    destination.create_staging()
    destination.sync_writes()
    assert committed_paths == [str(destination.staging_path)]
    with pytest.raises(PermissionError):
        durability.commit_targets(root)
