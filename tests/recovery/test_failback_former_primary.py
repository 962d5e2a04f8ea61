"""One failback from a mirror in two passes, with unusual states at both sites."""

import inspect
import os
import shutil
import sys
from types import SimpleNamespace

import pytest

from fidsync.control.client import request_sync
from fidsync.failback.changes import MirrorChanges
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.recovery.test_failback import run_failback, run_in_process
from tests.support.trees import read_source_tree

MOVED_PREFIX = "fidsync-unreplicated-1/files/"
DEPTH = 150  # Also the number of stack frames that the first pass may use.


def emulate_inode_reuse(patch):
    """Return a dictionary for the inode numbers that the directories at some paths shall have."""
    inode_numbers, identify_inode = {}, MirrorChanges.identify_inode

    def identify_reused_inode(changes, parent_base_fid, path, status):
        fields = status.st_mode, inode_numbers.get(path, status.st_ino), *status[2:]
        return identify_inode(changes, parent_base_fid, path, os.stat_result(fields))

    patch.setattr(MirrorChanges, "identify_inode", identify_reused_inode)
    return inode_numbers


@pytest.fixture(scope="module")
def result(create_module_cluster, tmp_path_factory):
    def replace_directory(old_name, new_name):
        (live / new_name).mkdir()
        inode_numbers[new_name.encode()] = (live / old_name).stat().st_ino
        shutil.move(live / old_name, live.parent)  # No other entry can get its real number.

    settings = {"paths": {"exclude": ["*.ckpt", "scratch"]}}
    cluster = create_module_cluster(settings, shards=1, storage_nodes=1)
    live = tmp_path_factory.mktemp("backup-site") / "live"
    with SimulatorClient(cluster.config) as client, pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(live.parent))
        inode_numbers = emulate_inode_reuse(patch)
        for path in ("/early", "/late", "/renamed", "/home", "/home/scratch"):
            client.mkdir(path)
            client.write_file(f"{path}/{os.path.basename(path)}.ckpt", b"only copy")
        client.write_file("/unreadable", b"old")
        client.link("/unreadable", "/home/link")
        request_sync(cluster.config, 120)
        run_in_process(cluster, "mirror", "--once", "--workers", 1, live)
        run_in_process(cluster, "promote", "--yes", "--workers", 1, "--mirror", live)

        client.setxattr("/", "user.policy", b"unreplicated")
        client.set_unreadable("/unreadable")
        fid = client.mkdir("/d")
        for _ in range(DEPTH - 1):
            fid = client.run_task(client.fids.mkdir(fid, b"d", 0o755))
        client.run_task(client.fids.create_file(fid, b"leaf", b"data"))
        replace_directory("early", "new-early")
        (live / "renamed").rename(live / "new-name")
        (live / "home/scratch").mkdir()
        for name in ("unreadable", "future", "late/output", "home/scratch/result"):
            (live / name).write_bytes(b"new")
        os.utime(live / "future", (0, 11 * 10**9))
        recursion_limit = sys.getrecursionlimit()
        sys.setrecursionlimit(len(inspect.stack(0)) + DEPTH)
        try:
            run_failback(cluster, "--from", live, "--pre-copy")
        finally:
            sys.setrecursionlimit(recursion_limit)

        replace_directory("late", "new-late")
        (live / "home/scratch").rename(live / "scratch")
        changes = run_failback(cluster, "--from", live)["unreplicated_changes"]
        yield SimpleNamespace(client=client, changes=changes, tree=read_source_tree(cluster.config))


def find_paths(result, name):
    return [path.decode() for path in result.tree if os.path.basename(path) == name.encode()]


@pytest.mark.parametrize("name", ["early", "late"])
def test_excluded_files_do_not_follow_a_reused_inode_number(result, name):
    assert find_paths(result, f"{name}.ckpt") == [f"{MOVED_PREFIX}{name}/{name}.ckpt"]
    assert f"/{name}/{name}.ckpt" in [change["path"] for change in result.changes]


def test_excluded_files_follow_a_renamed_directory(result):
    assert find_paths(result, "renamed.ckpt") == ["new-name/renamed.ckpt"]


def test_excluded_directory_does_not_follow_the_one_that_jobs_created(result):
    assert find_paths(result, "scratch.ckpt") == ["home/scratch/scratch.ckpt"]
    assert find_paths(result, "result") == ["scratch/result"]


def test_attributes_of_the_root_are_listed(result):
    [change] = [change for change in result.changes if change["path"] == "/"]
    assert change["change"] == "attributes" and "user.policy" in change["xattrs"]


def test_unreadable_file_is_replaced_with_all_its_links(result):
    assert result.client.read_file("/unreadable") == b"new"
    assert result.client.resolve_path("/unreadable") == result.client.resolve_path("/home/link")


def test_deep_unreplicated_file_is_moved_aside(result):
    assert find_paths(result, "leaf") == [f"{MOVED_PREFIX}{'d/' * DEPTH}leaf"]


def test_time_after_2262_is_clamped(result):
    assert result.tree[b"future"]["mtime_ns"] == 2**63 - 1


def test_no_copy_needs_no_complete_point(create_cluster, tmp_path):
    Repository.open(url := str(tmp_path / "repository"), create=True).promote_backup()
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0, repository=url)
    assert run_failback(cluster, "--no-copy", "--index-directory", tmp_path)["is_complete"]
