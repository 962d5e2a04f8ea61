"""A repository on a file system that uploads have filled, and one on NFS."""

import contextlib
import errno
import itertools
import os
import shutil
import subprocess
from pathlib import Path

import msgspec
import pytest

from fidsync.repository.format.tables import INODES
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from fidsync.repository.store import nfs
from fidsync.repository.store.base import ObjectMissingError, StoreError
from tests.repository.model import KEEP_NOTHING, Window, create_maintenance, list_runs
from tests.repository.test_maintenance import run_receivers
from tests.support.waiting import wait_until


@contextlib.contextmanager
def mount_small_volume(path, size="8m"):
    Path(path).mkdir(parents=True, exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path]).returncode:
        pytest.skip("mounting a tmpfs requires root")
    try:
        yield Repository.open(str(path), create=True)
    finally:
        subprocess.run(["umount", path], check=True)


def replace_file(url):
    """Publish a window that uploads as a receiver does."""
    repository = Repository.open(url)
    window, put = Window(repository), repository.store.put
    repository.store.put = lambda key, data: (repository.store.create if "data/" in key else put)(
        key, data
    )
    window.set_chunk(1, 0, os.urandom(1 << 20), resets_file=True)
    window.publish()


def fill_repository(repository):
    replace_file(repository.store.url)
    repository.add_hold("audit", None)
    with pytest.raises(StoreError, match="backup disk full"):
        for _ in range(9):
            replace_file(repository.store.url)
    fill_free_space(repository.store.url)


def fill_free_space(root):
    with contextlib.suppress(OSError), open(f"{root}/filler", "ab", buffering=0) as file:
        for _ in itertools.count():
            file.write(bytes(4096))
    assert shutil.disk_usage(root).free == 0


def test_commands_work_without_a_free_byte(create_cluster):
    cluster = create_cluster(settings={"retention": msgspec.to_builtins(KEEP_NOTHING)}, start=False)
    url = cluster.config.repository
    with mount_small_volume(url) as repository:
        fill_repository(repository)
        cluster.run("release", "audit")
        fill_free_space(url)
        assert cluster.run_json("prune")["deleted_object_count"] > 0
        assert len(list(Path(url).rglob("*.pack"))) == 1
        replace_file(url)
        fill_free_space(url)
        cluster.run("promote", "--yes")


def test_pruning_works_after_another_program_fills_an_empty_volume(tmp_path):
    with mount_small_volume(path := tmp_path / "volume", size="8g") as repository:
        for _ in range(3):
            replace_file(str(path))
        repository.add_hold("audit", 1)
        maintenance = create_maintenance(repository)
        maintenance.maintain_space()
        subprocess.run(["mount", "-o", "remount,size=8m", path], check=True)
        for operation in (
            lambda: repository.release_hold("audit"),
            lambda: prune_points(repository, KEEP_NOTHING),
            maintenance.reclaim_space,
            repository.promote_backup,
        ):
            fill_free_space(path)
            operation()
        assert len(list(path.rglob("*.pack"))) == 1


def test_pruning_works_if_a_full_repository_has_only_metadata(tmp_path):
    with mount_small_volume(path := tmp_path / "volume", size="8g") as repository:
        for _ in range(2):
            window = Window(repository)
            for fid in range(1, 601):
                window.add_row(INODES, (fid,), xattrs=os.urandom(1000), deleted=False)
            window.publish()
        maintenance = create_maintenance(repository)
        maintenance.maintain_space()
        subprocess.run(["mount", "-o", "remount,size=16m", path], check=True)
        fill_free_space(path)
        prune_points(repository, KEEP_NOTHING)
        maintenance.reclaim_space()
        assert sum(run.row_count for run in list_runs(repository)) == 600


def test_receivers_free_a_full_repository_before_the_next_rotation(tmp_path, monkeypatch):
    monkeypatch.setattr("fidsync.repository.maintenance.runner.POLL_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr("fidsync.repository.maintenance.levels.MIN_RECLAIM_INTERVAL_SECONDS", 1e6)
    with mount_small_volume(tmp_path / "volume") as repository:
        fill_repository(repository)
        with run_receivers(repository.store.url, [0], 1, lambda _: None):
            wait_until(lambda: shutil.disk_usage(repository.store.url).free > 3 << 20)
        replace_file(repository.store.url)


@pytest.mark.parametrize(
    ("options", "is_coherent"),
    [
        ("rw,vers=4.2", False),
        ("rw,acdirmax=0", False),
        ("rw,acdirmax=0,lookupcache=pos,nocto", False),
        ("rw,acdirmin=0,acdirmax=0,lookupcache=pos", True),
    ],
)
def test_incoherent_nfs_mount_is_refused(repository, tmp_path, monkeypatch, options, is_coherent):
    device = tmp_path.stat().st_dev
    line = f"36 35 {os.major(device)}:{os.minor(device)} / /mnt rw shared:1 - nfs4 host:/ {options}"
    monkeypatch.setattr(nfs, "MOUNT_TABLE_PATH", tmp_path / "mountinfo")
    nfs.MOUNT_TABLE_PATH.write_text(f"{line}\n")
    with contextlib.nullcontext() if is_coherent else pytest.raises(StoreError, match="acdirmax"):
        repository.store.initialize()


@pytest.mark.parametrize(
    ("key", "error_class"), [("pins/deleted", ObjectMissingError), ("pins/replaced", StoreError)]
)
def test_stale_file_handle_means_missing_only_if_deleted(repository, monkeypatch, key, error_class):
    def read_bytes(_):
        raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))

    repository.store.put("pins/replaced", b"")
    monkeypatch.setattr(Path, "read_bytes", read_bytes)
    with pytest.raises(StoreError) as raised:
        repository.store.get(key)
    assert raised.type is error_class
