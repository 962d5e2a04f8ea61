"""Queries across a failback to a source with other FIDs."""

import copy
import json
import os
import stat

import pytest

from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.format.tables import BLOCK_BYTES
from tests.recovery.test_mirror import update_mirror
from tests.support.trees import assert_trees_equal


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
    [change] = run_json("diff", new_id, old_id, "--path", "/run/read-only")
    assert (change["change"], change["path"]) == ("added", "/run/read-only/data")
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
