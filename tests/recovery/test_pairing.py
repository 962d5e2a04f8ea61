"""Queries across a failback to a source with other FIDs."""

import copy
import json
import os
import stat
from contextlib import suppress

import pytest

from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.mirror.procedure import get_default_index_path
from fidsync.recovery.mirror.shared import release_mirror, resume_mirror
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.sim.client import SimulatorClient
from tests.recovery.test_mirror import record_calls, update_mirror
from tests.support.trees import assert_restored_tree_equal, assert_trees_equal, read_source_tree


def copy_to_new_epoch(old):
    """Return an unpublished model with the same tree, in which the FIDs are permuted."""
    new, old_fids = old.begin_epoch(), sorted(old.nodes.keys() - {ROOT_FID})
    fids = dict(zip(old_fids, reversed(old_fids), strict=True)) | {ROOT_FID: ROOT_FID}
    new.nodes = {fids[fid]: copy.deepcopy(node) for fid, node in old.nodes.items()}
    new.entries = {(fids[parent], name): fids[fid] for (parent, name), fid in old.entries.items()}
    new._last_fid = max(fids)
    for node in new.nodes.values():
        node.ctime_ns += 1
    return new


@pytest.fixture
def run_json(run_command):
    return lambda *arguments: json.loads(run_command(*arguments, "--json").stdout)


def test_diff_and_history_show_only_what_differs(model, run_json):
    model.add_sample_tree()
    old_id = model.publish()
    model = copy_to_new_epoch(model)
    output = model["run/output"]  # Its first block is stored as one chunk in place of three.
    parts = [data for offset, data in sorted(output.chunks.items()) if offset < BLOCK_BYTES]
    output.write_chunk(0, b"".join(parts))
    model["sparse"].write_extent(3 * BLOCK_BYTES, b"1")
    model["run/tool"].write_chunk(0, b"#!/bin/ed")
    model["fifo"].mode ^= 0o100
    model.unlink("run/read-only/data")
    model.add_file("run/read-only")
    new_id = model.publish()

    assert [(row["change"], row["path"]) for row in run_json("diff", old_id)] == [
        ("attributes", "/fifo"),
        ("deleted", "/run/read-only"),
        ("added", "/run/read-only"),
        ("deleted", "/run/read-only/data"),
        ("modified", "/run/tool"),
        ("modified", "/sparse"),
    ]
    changes = run_json("diff", new_id, old_id, "--path", "/run/read-only")
    assert [(change["change"], change["path"]) for change in changes] == [
        ("added", "/run/read-only"),
        ("added", "/run/read-only/data"),
    ]
    for path, expected in [("/run/output", [new_id]), ("/run/tool", [old_id, new_id])]:
        versions = run_json("history", path)
        assert [version["last_point_id"] for version in versions] == expected
        assert versions[0]["first_point_id"] == old_id


@pytest.mark.parametrize("seed", range(3))
def test_diff_equals_a_comparison_of_the_trees(model, run_json, seed):
    def describe_entry(entry):
        ignored = {"first_link", *(["mtime_ns"] if stat.S_ISDIR(entry.get("mode", 0)) else [])}
        return {name: value for name, value in entry.items() if name not in ignored}

    model.random.seed(seed)
    model.mutate_randomly(150)
    old_id, old = model.publish(), model.describe_tree()
    model = copy_to_new_epoch(model)
    model.mutate_randomly(25)
    model.publish()
    new = model.describe_tree()
    assert {os.fsencode(row["path"][1:]) for row in run_json("diff", old_id)} == {
        path
        for path in (old.keys() | new.keys()) - {b"."}
        if describe_entry(old.get(path, {})) != describe_entry(new.get(path, {}))
    }


def test_files_deleted_before_and_during_a_failback_are_restored(model, run_command, tmp_path):
    for name in ("kept", "before", "recreated", "during", "after"):
        model.add_file(name, name.encode())
    model.publish()
    for name in ("before", "recreated"):
        model.unlink(name)
    model.publish()
    model = copy_to_new_epoch(model)
    model.unlink("during")
    model.add_file("recreated")
    model.publish()
    model.unlink("after")
    model.rename("kept", "renamed")
    model.publish()
    run_command("restore", "--deleted-since=1969-12-31T00:00Z", tmp_path / "output")
    restored = {path.name: path.read_text() for path in (tmp_path / "output").iterdir()}
    assert restored == {name: name for name in ("before", "during", "after")}


@pytest.mark.parametrize("seed", range(int(os.environ.get("MIRROR_SEED_COUNT", 1))))
@pytest.mark.parametrize("subtree", ["", "run"])
def test_mirror_keeps_the_equal_files(model, tmp_path, crash_after, seed, subtree):
    destination = tmp_path / "mirror"
    model.random.seed(seed)
    model.mutate_randomly(150)
    model.add_sample_tree()
    for name in (b"fifo", b"null"):  # The mutations would give them xattrs.
        model.entries.pop((ROOT_FID, name), None)
    model.publish()
    update_mirror(model, destination, subtree.encode())
    kept_path = destination / os.path.relpath("run/read-only/data", subtree or ".")
    status = kept_path.stat()
    (kept_path.parent.parent / "tool").write_bytes(b"modified in the mirror")
    (kept_path.parent.parent / "unexpected").touch()

    model = copy_to_new_epoch(model)
    run_fid = model.entries.pop(model.get_key("run"))
    kept_fids = set(model.list_paths(run_fid).values())
    kept_entries = {key: fid for key, fid in model.entries.items() if key[0] in kept_fids}
    model.entries = dict(sorted(model.entries.items() - kept_entries.items()))
    model.mutate_randomly(30)
    model.entries |= kept_entries | {model.get_key("run"): run_fid}
    model["run/output"].mode ^= 0o100
    model.publish()
    for _ in range(3):
        with crash_after(model.random.randrange(40)):
            update_mirror(model, destination, subtree.encode())
    update_mirror(model, destination, subtree.encode())
    assert kept_path.stat().st_ctime_ns == status.st_ctime_ns
    assert_trees_equal(destination, model.describe_tree(subtree))

    model.rename("run/read-only", "run/renamed")
    model.publish()
    update_mirror(model, destination, subtree.encode())
    assert_trees_equal(destination, model.describe_tree(subtree))


def emulate_promotion(model, mirror, is_new_epoch):
    """Return the model of the source that the failback writes."""
    release_mirror(model.repository, mirror, get_default_index_path(mirror), 1)
    successor = copy_to_new_epoch(model) if is_new_epoch else model
    resume_mirror(get_default_index_path(mirror), model.repository.read_manifest())
    successor.exclude_patterns = model.exclude_patterns
    return successor


@pytest.mark.parametrize("is_new_epoch", [False, True])
@pytest.mark.parametrize("crash_call_count", [None, 5])
def test_mirror_keeps_the_directories_that_jobs_renamed(
    model, tmp_path, monkeypatch, crash_after, crash_call_count, is_new_epoch
):
    model.exclude_patterns = ["*.tmp"]
    for path in ["run", "run/deep", "run/other", "left", "right", "parent", "parent/child"]:
        model.add_directory(path)
        model.add_file(f"{path}/data", path.encode())
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")

    model = emulate_promotion(model, mirror, is_new_epoch)
    for step in [
        *("archive", "run archive/old", "archive/old/deep deep", "run"),
        *("left t", "right left", "t right", "parent/child t", "parent t/child", "t parent"),
    ]:
        paths = step.split()
        (model.rename if paths[1:] else model.add_directory)(*paths)
        (os.rename if paths[1:] else os.mkdir)(*(mirror / path for path in paths))
    for path in ["archive/old/checkpoint", "run/new"]:
        model.add_file(path, b"job")
        (mirror / path).write_bytes(b"job")
    (mirror / "archive/old/scratch.tmp").touch()
    (mirror / "foreign/deep").mkdir(parents=True)
    model["deep"].mtime_ns += 1
    model[""].mtime_ns += 1
    (mirror / "deep/data").write_bytes(b"not failed back")
    model.publish()

    writes = record_calls(monkeypatch, "pwrite")
    if crash_call_count:
        with crash_after(crash_call_count):
            update_mirror(model, mirror)
    report = update_mirror(model, mirror)
    assert_trees_equal(mirror, model.describe_tree())
    assert {data for _, data, _ in writes} == {b"job", b"run/deep"}
    assert report.unexpected_files == [b"archive/old/scratch.tmp", b"foreign"]
    assert report.removed_entry_count == 2


@pytest.mark.parametrize("seed", range(int(os.environ.get("MIRROR_SEED_COUNT", 2))))
@pytest.mark.parametrize("is_new_epoch", [False, True])
def test_mirror_converges_after_random_renames_by_jobs(model, tmp_path, seed, is_new_epoch):
    """The source can receive a rename, a copy of it, or nothing."""
    model.random.seed(seed)
    model.exclude_patterns = ["/a/b", "/*/c/a"]
    model.mutate_randomly(150)
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")
    model, root = emulate_promotion(model, mirror, is_new_epoch), os.fsencode(mirror)
    for _ in range(12):
        paths = [os.path.relpath(path, root) for path, _, _ in os.walk(root)]
        old_path, parent_path = model.random.choice(paths), model.random.choice(paths)
        path = os.path.normpath(os.path.join(parent_path, model.random.choice([b"a", b"c", b"x"])))
        is_creation, is_rename = model.random.random() < 0.3, model.random.random() < 0.8
        with suppress(OSError, KeyError):
            if is_creation:
                os.mkdir(os.path.join(root, path))
            else:
                os.rename(os.path.join(root, old_path), os.path.join(root, path))
            if (
                model.get_key(path) in model.entries
                or not model[parent_path.strip(b".")].mode & stat.S_IFDIR
            ):
                continue
            if is_rename and not is_creation:
                model.rename(old_path, path)
            else:
                model.add_directory(path)
    model.mutate_randomly(5)
    for node in model.nodes.values():  # A failback also copies the times of directories.
        node.mtime_ns += stat.S_ISDIR(node.mode)
    model.publish()
    update_mirror(model, mirror)
    assert_trees_equal(mirror, model.describe_tree())


def test_mirror_follows_its_own_failback(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster, mirror = create_cluster({"paths": {"exclude": ["*.tmp"]}}), tmp_path / "mirror"
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/run")
        client.write_file("/run/data", b"primary")
    cluster.run("sync")
    cluster.run("mirror", "--once", "--workers", 1, mirror)
    cluster.run("promote", "--yes", "--workers", 1, "--mirror", mirror)
    (mirror / "run").rename(mirror / "renamed")
    (mirror / "renamed/checkpoint.tmp").write_bytes(b"job")
    (mirror / "renamed/checkpoint.tmp").rename(mirror / "renamed/checkpoint")
    change_time_ns = (mirror / "renamed/data").stat().st_ctime_ns
    cluster.run("failback", "--from", mirror)
    cluster.run("sync")
    result = cluster.run("mirror", "--once", "--workers", 1, mirror)
    assert "removed: 0" in result.stdout and "removed" not in result.stderr
    assert (mirror / "renamed/data").stat().st_ctime_ns == change_time_ns
    assert_restored_tree_equal(mirror, read_source_tree(cluster.config))
