"""`--deleted-since`, `diff --path` and `mount --all` agree with the trees of the points."""

import itertools
import json
import os
import stat

import pytest

from fidsync.recovery.points.history import list_versions
from fidsync.recovery.points.rules import match_path
from tests.recovery.test_selection import SINCE_START, read_files


@pytest.fixture
def restore_deleted(run_command, tmp_path):
    def restore_deleted(path, named_paths=frozenset()):
        arguments = "--workers", 1, "--path", path, SINCE_START, "--json", tmp_path / "output"
        result = run_command("restore", *arguments, expected_exit_code=3 * bool(named_paths))
        assert {file["path"] for file in json.loads(result.stdout)["lost_files"]} == named_paths
        return read_files(tmp_path / "output")

    return restore_deleted


def remove_subtree(model, path):
    fids = set(model.list_paths(model.resolve_path(path)).values())
    model.entries = {key: fid for key, fid in model.entries.items() if fid not in fids}


@pytest.mark.parametrize("moved_path", ["top", "top/in", "top/in/run", "top/in/run/file"])
@pytest.mark.parametrize("is_excluded", [False, True])
def test_file_that_was_moved_before_its_deletion(model, restore_deleted, moved_path, is_excluded):
    model.exclude_patterns = ["trash"] * is_excluded
    for path in ("top", "top/in", "top/in/run"):
        model.add_directory(path)
    model.add_file("top/in/run/file", b"data")
    model.publish()
    trash = "top/in/trash" if is_excluded and "run" in moved_path else "trash"
    model.rename(moved_path, trash)
    if "file" not in moved_path:
        model.add_directory(moved_path)
    model.publish()
    remove_subtree(model, trash)
    model.publish()
    assert restore_deleted("/top/in") == {"run/file": "data"}


def test_temporary_files_and_staging_are_not_restored(model, run_command, tmp_path):
    model.add_directory(".fidsync-staging-2")
    for index in range(3):
        model.add_file(f"checkpoint.{index}", b"data")
        model.publish()
        model.rename(f"checkpoint.{index}", "checkpoint")
    model.unlink(".fidsync-staging-2")
    model.publish()
    run_command("restore", "--workers", 1, SINCE_START, tmp_path / "output")
    assert os.listdir(tmp_path / "output") == []


def test_file_comes_from_the_point_before_its_exclusion(model, restore_deleted):
    model.add_file("file", b"data")
    model.publish()
    model["file"].data_version, model["file"].chunks = None, {}
    model.publish()
    model.unlink("file")
    model.publish()
    assert restore_deleted("/") == {"file": "data"}


def change_randomly(model):
    """A directory and a file never have the same name, and a file has one link."""
    choose, paths = model.random.choice, model.list_paths()
    directories = [path for path, fid in paths.items() if stat.S_ISDIR(model.nodes[fid].mode)]
    path, action = (
        choose(list(paths)),
        choose(["create"] * 4 + ["rename"] * 3 + ["remove", "write"]),
    )
    is_directory = model.random.random() < 0.3 if action == "create" else path in directories
    name = choose([b"in", b"in", b"out", b"trash"] if is_directory else [b"a", b"b", b"c"])
    new_path = os.path.normpath(os.path.join(choose(directories), name))
    data = b"%d" % model.random.randrange(10**9)
    is_blocked = new_path in directories or new_path.startswith(path + b"/")
    if action == "remove" and path != b".":
        remove_subtree(model, path)
    elif action == "write" and not is_directory:
        model[path].write_chunk(0, data)
        model[path].truncate(len(data))
    elif action == "create" and new_path not in directories:
        model.add_directory(new_path) if is_directory else model.add_file(new_path, data)
    elif action == "rename" and path != b"." and not is_blocked:
        model.rename(path, new_path)


def predict_restore(deletions, trees, keys_by_point):
    """Return the data by path, and the named paths.

    In `deletions`, a directory has no data, and an entry that was never selected has no path.
    """
    files, conflicts, named_paths, occupants = {}, set(), set(), dict(trees[-1])
    selected_fids = {fid for path, fid in trees[-1].items() if b"trash" not in path}
    for fid, (index, path, data) in sorted(deletions.items(), key=lambda item: -item[1][0]):
        if not path:
            continue
        tree, key, next_keys = trees[index], keys_by_point[index][fid], keys_by_point[index + 1]
        names = path.split(b"/")
        ancestors = [b"/".join(names[:count]) for count in range(len(names) - 1, 0, -1)]
        changed = itertools.takewhile(lambda p: occupants.get(p) != tree[p], ancestors)  # noqa: B023
        is_displaced = any(p in occupants and tree[p] in selected_fids for p in changed)
        has_deleted_successor = any(
            keys.get(other_fid) == key
            for other_fid, (other_index, *_) in deletions.items()
            for keys in keys_by_point[max(index + 1, other_index) :]
        )
        is_replaced = data and fid not in next_keys and key in next_keys.values()
        is_replaced = is_replaced and not has_deleted_successor
        if (key[0], path) in conflicts:
            continue
        if is_replaced or is_displaced:
            conflicts.add((key[0], path))
            named_paths |= set() if is_replaced and path in trees[-1] else {path}
            continue
        occupants = {p: tree[p] for p in ancestors} | occupants
        if data and path not in trees[-1]:
            files.setdefault(path, data)
    return files, named_paths


@pytest.mark.parametrize("seed", range(int(os.environ.get("HISTORY_SEED_COUNT", 4))))
def test_random_history_matches_the_model(model, run_command, restore_deleted, seed):
    model.random.seed(seed)
    model.exclude_patterns, trees, last_keys, versions = ["trash"], [], {}, {}
    model.add_directory("in")
    outside_keys, moved_paths, keys_by_point = {}, {}, []
    for point_index in range(8):
        for _ in range(15 * bool(point_index)):
            change_randomly(model)
        model.publish()
        paths = model.list_paths().items()
        trees.append({p: fid for p, fid in paths if (p + b"/").startswith(b"in/")})
        directories = {fid: path for path, fid in trees[-1].items()}
        for fid, (parent_fid, name) in outside_keys.items():
            if fid not in model.nodes and parent_fid in directories:
                moved_paths[fid] = os.path.join(directories[parent_fid], name)
        keys_by_point.append({fid: key for key, fid in model.entries.items()})
        last_keys |= keys_by_point[-1]
        outside_fids = {fid for p, fid in paths if p != b"." and b"trash" not in p}
        outside_keys = {fid: last_keys[fid] for fid in outside_fids - directories.keys()}
        for path, fid in trees[-1].items():
            if b"trash" not in path:
                versions[fid] = point_index, path, model.nodes[fid].chunks.get(0)
    deletions = {
        fid: versions.get(fid, (0, None, None))
        for fid, key in last_keys.items()
        if fid not in model.nodes and key not in model.entries
    }
    files, named_paths = predict_restore(deletions, trees, keys_by_point)
    named_paths |= {
        path
        for fid, path in moved_paths.items()
        if last_keys[fid] not in model.entries and path not in trees[-1]
    }
    named_paths = {path.removeprefix(b"in/").decode() for path in named_paths}
    assert restore_deleted("/in", named_paths) == {
        path.removeprefix(b"in/").decode(): data.decode() for path, data in files.items()
    }
    for old_id, (old, new) in enumerate(zip(trees, trees[2:], strict=False), 1):
        if old or new:
            output = run_command("diff", old_id, old_id + 2, "--path", "/in", "--json").stdout
            listed_paths = {change["path"].encode()[1:] for change in json.loads(output)}
            assert listed_paths <= old.keys() | new.keys()
            for tree, other in [(old, new), (new, old)]:
                assert listed_paths >= {
                    p for p in tree.keys() - other if tree[p] not in other.values()
                }


def test_diff_lists_the_files_of_a_replaced_directory(model, run_command):
    for name in ("input", "next"):
        model.add_directory(name)
        model.add_file(f"{name}/grid", name.encode())
    model.publish()
    model.rename("input", "previous")
    model.rename("next", "input")
    model.publish()
    [change] = json.loads(run_command("diff", 1, 2, "--path", "/input", "--json").stdout)
    assert (change["change"], change["path"]) == ("modified", "/input/grid")


def test_repaired_data_is_a_change(model, run_command):
    for name in ("repaired", "read"):
        model.add_file(name, b"\0\0ta")
    for point_id in range(1, 5):
        if point_id == 3:
            model["repaired"].chunks, model["read"].atime_ns = {0: b"data"}, 2
        model.publish()
    changes = json.loads(run_command("diff", 1, 4, "--json").stdout)
    assert [(change["change"], change["path"]) for change in changes] == [("modified", "/repaired")]
    for path, expected in {b"/repaired": [(1, 2), (3, 4)], b"/read": [(1, 4)]}.items():
        versions = list_versions(model.repository, path)
        assert [(v.first_point.point_id, v.last_point.point_id) for v in versions] == expected


@pytest.mark.parametrize("cause", ["exclude", "paths.exclude", None])
def test_version_from_before_an_exclusion_is_named(model, run_command, tmp_path, cause):
    model.add_file("file", b"data")
    model.publish()
    if cause:
        model["file"].data_version, model["file"].chunks = None, {}
    model.exclude_patterns = ["file"] * (cause == "paths.exclude")
    model.publish()
    model.unlink("file")
    model.publish()
    result = run_command("restore", "--workers=1", "--json", SINCE_START, tmp_path / "output")
    assert read_files(tmp_path / "output") == {"file": "data"}
    assert json.loads(result.stdout)["outdated_files"] == ["file"] * bool(cause)


def test_diff_lists_the_selected_directory(model, run_command):
    def list_changes(*arguments):
        changes = json.loads(run_command("diff", "--json", *arguments).stdout)
        return [(change["change"], change["path"]) for change in changes]

    first_id = model.publish()
    model.add_directory("selected", 0o700)
    second_id = model.publish()
    for path in ("", "selected"):
        model[path].mode ^= 0o007
    model.publish()
    assert list_changes(second_id) == [("attributes", "/"), ("attributes", "/selected")]
    assert list_changes(second_id, "--path=selected/") == [("attributes", "/selected")]
    assert list_changes(first_id, second_id, "--path=/selected") == [("added", "/selected")]
    assert list_changes(second_id, first_id, "--path=/selected") == [("deleted", "/selected")]


def test_no_pattern_marks_the_root_as_excluded():
    assert match_path(["/*"], b"/entry", True) and not match_path(["/*"], b"/", True)


@pytest.mark.parametrize("path", ["new", "new/run"])
@pytest.mark.parametrize("is_order_known", [False, True])
def test_file_that_was_deleted_beside_a_rename_is_named(
    model, run_command, tmp_path, path, is_order_known
):
    model.add_directory("old")
    model.add_file("old/result", b"data")
    if path != "new":
        model.add_directory("new")
    model.publish()
    model.unlink("old/result")
    if is_order_known:
        model.publish()
    model.rename("old", path)
    model.publish()
    arguments = "restore", SINCE_START, "--path=/new", "--json", tmp_path / "output"
    result = run_command(*arguments, expected_exit_code=0 if is_order_known else 3)
    paths = [file["path"] for file in json.loads(result.stdout)["lost_files"]]
    assert paths == ([] if is_order_known else [f"{path}/result".removeprefix("new/")])
