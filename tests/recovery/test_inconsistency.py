"""Points of a source whose shards disagree: dangling entries, second links, wrong link counts."""

import json
import os
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest

from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.destination.selection import Selection
from fidsync.recovery.hosts.leader import SharedPool
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.restore.procedure import Restore
from fidsync.recovery.restore.shared import SharedRestore
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import INODES
from tests.recovery.model import delete_run
from tests.recovery.test_mirror import read_point_id, update_mirror
from tests.recovery.test_pairing import copy_to_new_epoch
from tests.support.trees import assert_trees_equal, read_tree
from tests.support.waiting import wait_until

ABSENT_FID = 9999


@pytest.fixture
def mirror(tmp_path):
    return tmp_path / "mirror"


@pytest.fixture(autouse=True)
def add_directories(model):
    for path in ["a", "b", "b/d", "b/d/e"]:
        model.add_directory(path)
        model.add_file(f"{path}/file", path.encode())


def list_lost_paths(report):
    return [problem.path.decode() for problem in report.lost_files]


@pytest.mark.parametrize("plan", ["copy", "difference", "comparison", "by_path"])
@pytest.mark.parametrize("target", ["b/d", "b", "", None], ids=["twice", "cycle", "root", "none"])
def test_mirror_names_an_invalid_link_and_converges(model, run_command, mirror, plan, target):
    base_id = model.publish()
    if plan != "copy":
        update_mirror(model, mirror)
    if plan == "by_path":
        model = copy_to_new_epoch(model)
    model.add_file("a/new", b"new")
    expected, key = model.describe_tree(), model.get_key("b/d/e/link")
    model.entries[key] = ABSENT_FID if target is None else model.resolve_path(target)
    model.publish()
    if plan == "comparison":
        model.prune_points(base_id)
    for _ in range(2):
        assert "b/d/e/link" in run_command("mirror", "--once", mirror, expected_exit_code=3).stderr
        assert_trees_equal(mirror, expected)
    del model.entries[key]
    model.publish()
    run_command("mirror", "--once", mirror)
    assert_trees_equal(mirror, expected)


@pytest.mark.parametrize("removed_path", ["a/d", "b/d", "b"])
def test_mirror_follows_the_link_that_remains(model, mirror, removed_path):
    model.publish()
    update_mirror(model, mirror)
    inode_number = (mirror / "b/d/file").stat().st_ino
    model.link("b/d", "a/d")
    model.publish()
    assert list_lost_paths(update_mirror(model, mirror)) == ["a/d"]
    model.unlink(removed_path)
    model.publish()
    assert list_lost_paths(update_mirror(model, mirror)) == []
    assert_trees_equal(mirror, model.describe_tree())
    assert [path.stat().st_ino for path in mirror.glob("*/d/file")] == [inode_number]


@pytest.mark.parametrize("removed_path", ["a/d", "b/d"])
def test_mirror_applies_the_rules_of_the_link_that_remains(model, mirror, removed_path):
    model.exclude_patterns = ["/a/d/e/one", "/b/d/e/two"]
    model.publish()
    update_mirror(model, mirror)
    model.link("b/d", "a/d")
    for name in ("one", "two"):
        model.add_file(f"b/d/e/{name}")
    model.publish()
    update_mirror(model, mirror)
    model.unlink(removed_path)
    model.publish()
    update_mirror(model, mirror)
    assert_trees_equal(mirror, model.describe_tree())


@pytest.mark.parametrize("path", ["b/file", "b/d"])
def test_mirror_omits_an_entry_while_its_inode_is_deleted(model, mirror, path):
    model.publish()
    update_mirror(model, mirror)
    fid = model.resolve_path(path)
    node = model.nodes.pop(fid)
    model.publish()
    assert list_lost_paths(update_mirror(model, mirror)) == [path]
    assert not (mirror / path).exists() and read_point_id(mirror) is None
    model.nodes[fid] = node
    point_id = model.publish()
    update_mirror(model, mirror)
    assert_trees_equal(mirror, model.describe_tree())
    assert read_point_id(mirror) == point_id


def test_mirror_updates_all_names_despite_a_low_link_count(model, mirror, small_tasks):
    model["b/file"].write_chunk(1, b"unchanged")
    model.link("b/file", "a/link")
    model.rename("a", "b/d/e/a")  # The name that is written last is the first in the index.
    model.publish_verbatim()
    update_mirror(model, mirror)
    model["b/file"].write_chunk(0, b"new")
    model.publish()
    update_mirror(model, mirror)
    assert_trees_equal(mirror, model.describe_tree())


@pytest.mark.parametrize("seed", range(int(os.environ.get("MIRROR_SEED_COUNT", 2))))
def test_mirror_converges_after_random_inconsistencies(model, mirror, crash_after, seed):
    model.random.seed(seed)
    choose = model.random.choice
    for _ in range(4):
        model.mutate_randomly(40)
        model.publish()
        entries, nodes = dict(model.entries), dict(model.nodes)
        for _ in range(3):
            fids = [fid for fid, node in model.nodes.items() if stat.S_ISDIR(node.mode)]
            for _ in range(3):
                model.entries[choose(fids), choose([b"a", b"x", b"y"])] = choose([*nodes, 9999])
            del model.entries[choose(list(model.entries))]
            if (fid := choose(list(model.nodes))) != ROOT_FID:
                del model.nodes[fid]
            model.publish_verbatim()
            with crash_after(model.random.randrange(40)):
                update_mirror(model, mirror)
            update_mirror(model, mirror)
            assert len(read_tree(mirror)) == count_restorable_entries(model) + 1
        model.entries, model.nodes = entries, nodes
        point_id = model.publish()
        update_mirror(model, mirror)
        assert_trees_equal(mirror, model.describe_tree())
        assert read_point_id(mirror) == point_id


def count_restorable_entries(model):
    directory_fids, file_count = [ROOT_FID], 0
    for directory_fid in directory_fids:
        for (parent_fid, _), fid in model.entries.items():
            if parent_fid != directory_fid or fid not in model.nodes:
                continue
            if not stat.S_ISDIR(model.nodes[fid].mode):
                file_count += 1
            elif fid not in directory_fids:
                directory_fids.append(fid)
    return len(directory_fids) - 1 + file_count


@pytest.mark.parametrize(
    ("paths", "lost_path", "restored_path"),
    [
        (["/a/d", "/b/d"], "b/d", "a/d/e/file"),
        (["/a/d/file", "/b/d/e"], "b/d", "a/d/file"),
        (["/b/d/e/cycle/file", "/b/file"], "b/d/e/cycle", "b/file"),
    ],
)
def test_restore_of_several_paths_names_a_second_link(
    model, run_command, tmp_path, paths, lost_path, restored_path
):
    model.link("b/d", "a/d")
    model.link("b", "b/d/e/cycle")
    model.publish()
    options = [f"--path={path}" for path in paths]
    result = run_command("restore", "--json", *options, tmp_path / "output", expected_exit_code=3)
    assert lost_path in [problem["path"] for problem in json.loads(result.stdout)["lost_files"]]
    assert (tmp_path / "output" / restored_path).is_file()


@pytest.mark.parametrize("excluded_path", ["a/d", "b/d"])
def test_excluded_second_link_hides_no_file(model, run_command, tmp_path, excluded_path):
    model.link("b/d", "a/d")
    model.exclude_patterns = [f"/{excluded_path}"]
    model.publish()
    run_command("restore", tmp_path / "output")
    assert_trees_equal(tmp_path / "output", model.describe_tree())


def test_ls_names_an_entry_without_an_inode(model, run_command):
    model.entries[model.get_key("a/dangling")] = ABSENT_FID
    model.publish()
    result = run_command("ls", "/a", expected_exit_code=3)
    assert "without an inode in the backup: dangling" in result.stderr and "file" in result.stdout


@pytest.mark.parametrize("is_new_epoch", [False, True])
def test_diff_names_invalid_links(model, run_command, is_new_epoch):
    old_id = model.publish()
    if is_new_epoch:
        model = copy_to_new_epoch(model)
    model.link("b", "b/d/cycle")
    model.entries[model.get_key("a/dangling")] = ABSENT_FID
    del model.nodes[model.resolve_path("a/file")]
    model.add_file("new")
    model.publish()
    result = run_command("diff", old_id, expected_exit_code=3)
    assert "added      /new\n" in result.stdout and "/b/file" not in result.stdout
    for path in ("/b/d/cycle", "/a/dangling", "/a/file"):
        assert path in result.stderr


def test_all_hosts_of_a_restore_name_the_invalid_links(model, tmp_path, small_tasks, monkeypatch):
    expected = model.describe_tree()
    model.link("b", "b/d/cycle")
    model.entries[model.get_key("a/dangling")] = ABSENT_FID
    model.publish()
    enter_pool = SharedPool.__enter__

    def wait_for_follower(pool):
        enter_pool(pool)
        wait_until(lambda: pool.count_workers() == 2)
        return pool

    monkeypatch.setattr(SharedPool, "__enter__", wait_for_follower)
    manifest = model.repository.read_manifest()
    restore = Restore(model.repository, manifest, WorkerPool(1), PointSelector(), Selection())
    shared = SharedRestore(restore, tmp_path / "output", 1)
    with ThreadPoolExecutor(2) as executor:
        for host in [executor.submit(shared.fill_directory) for _ in range(2)]:
            assert list_lost_paths(host.result()) == ["a/dangling", "b/d/cycle"]
    assert_trees_equal(tmp_path / "output", expected)


@pytest.mark.parametrize("state", ["pending", "damaged"])
def test_walks_end_on_a_cycle_of_a_partial_or_damaged_point(
    model, run_command, tmp_path, mirror, state
):
    old_id = model.publish()
    update_mirror(model, mirror)
    model.link("b", "b/d/e/cycle")
    model.unlink("b/d/file")
    for path in ("b/d", "b/d/e"):
        model[path].mtime_ns += 1
    if state == "pending":
        model.pending[model.resolve_path("b/d/e/file")] = 1
        model.publish()
        model.pending[model.resolve_path("b/d/e")] = 0
    point_id = model.publish()
    if state == "damaged":
        delete_run(model.repository, INODES, point_id)
    for index, path in enumerate(["/", "/b/d"]):
        arguments = "--partial", "--workers=1", "--path", path, tmp_path / f"output{index}"
        run_command("restore", *arguments, expected_exit_code=3)
        assert len(read_tree(tmp_path / f"output{index}")) < 12
    arguments = "promote", "--yes", "--workers=1", "--mirror", mirror, "--partial"
    run_command(*arguments, expected_exit_code=3)
    assert (mirror / "b/d/e/file").read_bytes() == b"b/d/e"
    if state == "damaged":
        result = run_command("diff", old_id, "--path=/b", expected_exit_code=3)
        assert "/b/d/e/cycle" in result.output
