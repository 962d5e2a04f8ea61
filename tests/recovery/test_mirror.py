import errno
import os
import shutil
from pathlib import Path
from subprocess import PIPE

import pytest
from msgspec.structs import replace

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import CorruptDataError
from fidsync.recovery.destination import content, runner
from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.mirror.procedure import (
    get_default_index_path,
    open_mirror,
    read_mirror_status,
)
from fidsync.recovery.mirror.shared import release_mirror
from fidsync.recovery.points.tree import PathNotFoundError
from fidsync.repository.commits.losses import remove_lost_objects
from fidsync.repository.format.tables import CHUNKS, ENTRIES
from fidsync.repository.repository import Repository
from tests.recovery.model import Model, create_failure, delete_run
from tests.support.cli import run_fidsync, run_fidsync_json, start_fidsync
from tests.support.trees import assert_trees_equal
from tests.support.waiting import wait_until

PATTERNS = ["/a", "b/", "**/a/c", "/top/*/b", "/*/c/**", "!/top/a/b"]


def update_mirror(model, destination, path=b"/"):
    index_path = get_default_index_path(destination)
    with open_mirror(model.repository, destination, index_path, path, worker_count=1) as mirror:
        return None if mirror.is_current() else mirror.update_tree()


def read_point_id(destination):
    try:
        return read_mirror_status(get_default_index_path(destination)).point_id
    except DestinationError:
        return None


def record_calls(monkeypatch, name):
    calls, function = [], getattr(os, name)

    def call(*arguments, **options):
        calls.append(arguments)
        return function(*arguments, **options)

    monkeypatch.setattr(os, name, call)
    return calls


@pytest.mark.parametrize("seed", range(int(os.environ.get("MIRROR_SEED_COUNT", 2))))
@pytest.mark.parametrize("subtree", ["", "top"])
def test_random_history_with_crashes_and_pruning(
    unprivileged_directory, small_tasks, crash_after, seed, subtree
):
    model = Model(Repository.open(str(unprivileged_directory / "repository"), create=True), seed)
    destination, trees = unprivileged_directory / "mirror", {}
    for _ in range(12):
        if (ROOT_FID, b"top") not in model.entries:
            model.add_directory("top")
        model.mutate_randomly(model.random.choice([3, 20, 60]))
        if model.random.random() < 0.3:
            model.exclude_patterns = model.random.sample(PATTERNS, model.random.randrange(3))
        point_id = model.publish()
        if (ROOT_FID, b"top") not in model.entries or model["top"].mode & 0o100000:
            continue
        if model.random.random() < 0.3:
            model.prune_points(*trees)
        trees[point_id] = model.describe_tree(subtree)
        for _ in range(model.random.choice([0, 1, 3])):
            with crash_after(model.random.randrange(40)):
                update_mirror(model, destination, subtree.encode())
        if model.random.random() < 0.6:
            update_mirror(model, destination, subtree.encode())
            assert read_point_id(destination) == point_id
        if mirrored_id := read_point_id(destination):
            assert_trees_equal(destination, trees[mirrored_id])


def test_parallel_workers_apply_random_renames(model, tmp_path, small_tasks, monkeypatch):
    monkeypatch.setattr(runner, "CHECKPOINT_INTERVAL_SECONDS", 30)
    with open_mirror(model.repository, tmp_path / "mirror", tmp_path / "index", b"/", 2) as mirror:
        for _ in range(8):
            model.mutate_randomly(150)
            model.publish()
            mirror.update_tree()
            assert_trees_equal(tmp_path / "mirror", model.describe_tree())


def test_directory_rename_is_one_rename(model, tmp_path, monkeypatch):
    model.add_sample_tree()
    model.add_directory("archive")
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    model.rename("run", "archive/old")
    model.publish()
    renames, writes = record_calls(monkeypatch, "rename"), record_calls(monkeypatch, "pwrite")
    report = update_mirror(model, tmp_path / "mirror")
    assert (renames, writes, report.written_entry_count) == ([(b"run", b"old")], [], 2)
    assert_trees_equal(tmp_path / "mirror", model.describe_tree())


@pytest.mark.parametrize("is_base_pruned", [False, True])
def test_swap_and_inversion_rewrite_no_data(model, tmp_path, monkeypatch, is_base_pruned):
    for path in ["a", "b", "parent", "parent/child"]:
        model.add_directory(path)
        model.add_file(f"{path}/file", path.encode())
    base_id = model.publish()
    update_mirror(model, tmp_path / "mirror")
    for paths in ["a t", "b a", "t b", "parent/child t", "parent t/child", "t parent"]:
        model.rename(*paths.split())
    model.publish()
    if is_base_pruned:
        model.prune_points(base_id)
    writes = record_calls(monkeypatch, "pwrite")
    update_mirror(model, tmp_path / "mirror")
    assert writes == []
    assert (tmp_path / "mirror/parent/child/file").read_text() == "parent"
    assert_trees_equal(tmp_path / "mirror", model.describe_tree())


@pytest.mark.parametrize("last_index", [2, 1000])
def test_only_changed_chunks_are_written(model, tmp_path, monkeypatch, last_index):
    model.add_file("file")
    for index in (0, 1, last_index):
        model["file"].write_chunk(index, b"old data")
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    model["file"].write_chunk(1, b"new")
    model.rename("file", "renamed")
    model.publish()
    writes = record_calls(monkeypatch, "pwrite")
    update_mirror(model, tmp_path / "mirror")
    assert [data for _, data, _ in writes] == [b"new"]
    assert_trees_equal(tmp_path / "mirror", model.describe_tree())


@pytest.mark.parametrize("start", [0, 100 << 20])
@pytest.mark.parametrize("can_punch_holes", [True, False])
def test_extents_are_updated_in_place(model, tmp_path, monkeypatch, start, can_punch_holes):
    if not can_punch_holes:
        monkeypatch.setattr(content, "punch_hole", create_failure(errno.ENOTSUP))
    model.add_file("file", b"first")
    file, writes = model["file"], record_calls(monkeypatch, "pwrite")
    for method, offset, *arguments in [
        (file.write_extent, 100, b"x" * 10_000),
        (file.write_extent, 10_100, b"appended"),
        (file.write_extent, 5000, b"split"),
        (file.punch_hole, 4000, 1002),
        (file.punch_hole, 10_100, 8),
        (file.truncate, 9000),
        (file.write_extent, 20_000, b"after a hole"),
    ]:
        method(start + offset, *arguments)
        model.publish()
        writes.clear()
        update_mirror(model, tmp_path / "mirror")
        assert_trees_equal(tmp_path / "mirror", model.describe_tree())
        assert any(data == b"first" for _, data, _ in writes) == (offset == 100)
        if arguments == [b"appended"]:
            assert [data for _, data, _ in writes] == arguments


def test_renames_across_the_boundary_and_rule_changes(model, tmp_path, monkeypatch):
    for path in ["home", "home/run", "home/run/deep", "scratch", "scratch/job", "work"]:
        model.add_directory(path)
        model.add_file(f"{path}/data", path.encode())
        model.add_file(f"{path}/data.tmp", path.upper().encode())
    model.link("scratch/data", "linked")
    writes = record_calls(monkeypatch, "pwrite")

    def check_update(*expected_writes):
        model.publish()
        writes.clear()
        update_mirror(model, tmp_path / "mirror")
        assert_trees_equal(tmp_path / "mirror", model.describe_tree())
        assert sorted(data.decode() for _, data, _ in writes) == sorted(expected_writes)

    model.exclude_patterns = ["/scratch", "/home/**/*.tmp"]
    check_update("home", "home/run", "home/run/deep", "scratch", "work", "WORK")
    assert sorted(os.listdir(tmp_path / "mirror")) == ["home", "linked", "work"]
    model.rename("home/run", "work/run")
    model.rename("scratch/job", "home/job")
    check_update("HOME/RUN", "HOME/RUN/DEEP", "scratch/job")
    model.rename("work/run/deep", "scratch/deep")
    model.rename("work", "home/work")
    check_update()
    model.exclude_patterns = ["/home/work/run", "deep/"]
    check_update("HOME", "SCRATCH", "SCRATCH/JOB", "WORK")


@pytest.mark.parametrize("offset", [0, 100 << 20])
def test_update_repairs_whatever_it_touches(model, tmp_path, offset):
    for path in ["source", "deleted", "deleted/deep", "replaced", "kept", "moved"]:
        model.add_directory(path)
        model.add_file(f"{path}/file", path.encode())
    names = ["appended", "renamed", "chmod", "unlinked", "now-directory"]
    for name in names:
        model.add_file(f"kept/{name}", b"original", size=offset)
    model.publish()
    update_mirror(model, mirror := tmp_path / "mirror")

    def overwrite_file(name):
        with (mirror / "kept" / name).open("r+b") as file:
            file.write(b"modified")
        os.utime(mirror / "kept" / name, ns=(0, model[f"kept/{name}"].mtime_ns))

    for name in names[:3]:
        overwrite_file(name)
    model["kept/appended"].write_extent(offset + 8, b"more")
    model.rename("kept/renamed", "kept/new-name")
    model["kept/chmod"].mode ^= 0o100
    point_id = model.publish()
    update_mirror(model, mirror)
    assert_trees_equal(mirror, model.describe_tree())
    assert list(model.repository.read_manifest().holds.values()) == [point_id]

    for name in names[3:]:
        (mirror / "kept" / name).unlink()
    for path in ["target/foreign", "kept/now-directory/foreign", "new-file"]:
        (mirror / path).mkdir(parents=True)
    for path in ["deleted", "replaced", "moved"]:
        shutil.rmtree(mirror / path)
    (mirror / "replaced").mkdir()
    model.rename("source", "target")
    model.rename("moved", "kept/moved")
    for path in ["deleted/deep/new", "replaced/new", "new-file"]:
        model.add_file(path, b"new")
    point_id = model.publish()
    report = update_mirror(model, mirror)
    assert report.unexpected_files == [b"kept/now-directory", b"new-file", b"target"]
    assert_trees_equal(mirror, model.describe_tree())
    assert list(model.repository.read_manifest().holds.values()) == [point_id]


def test_new_entries_do_not_inherit_an_acl(model, tmp_path):
    model.add_sample_tree()
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    model.add_file("run/new", b"data")
    model.add_directory("run/new-directory")
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    assert_trees_equal(tmp_path / "mirror", model.describe_tree())


def test_new_epoch_reuses_no_fid(model, tmp_path):
    model.mutate_randomly(80)
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    model = model.begin_epoch()
    model.mutate_randomly(80)
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    assert_trees_equal(tmp_path / "mirror", model.describe_tree())


def test_deleted_subtree_leaves_the_mirror_intact(model, tmp_path):
    model.add_sample_tree()
    model.publish()
    update_mirror(model, tmp_path / "mirror", b"/run")
    model.rename("run", "moved")
    model.publish()
    with pytest.raises(PathNotFoundError):
        update_mirror(model, tmp_path / "mirror", b"/run")
    with pytest.raises(DestinationError, match="--path /run"):
        update_mirror(model, tmp_path / "mirror", b"/moved")
    assert_trees_equal(tmp_path / "mirror", model.describe_tree("moved"))


def test_deleted_destination_is_copied_again(model, tmp_path):
    model.add_file("file", b"data")
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    shutil.rmtree(tmp_path / "mirror")
    update_mirror(model, tmp_path / "mirror")
    assert_trees_equal(tmp_path / "mirror", model.describe_tree())


def test_index_of_another_tree_is_refused_and_the_right_one_is_kept(model, tmp_path):
    destination = tmp_path / "mirror"
    model.add_file("old")
    model.publish()
    update_mirror(model, destination)
    destination.rename(tmp_path / "unmounted")
    model.add_file("new")
    model.publish()
    update_mirror(model, destination)
    destination.rename(tmp_path / "hidden")
    (tmp_path / "unmounted").rename(destination)
    with pytest.raises(DestinationError, match="describes another directory"):
        update_mirror(model, destination)
    index_path = get_default_index_path(destination)
    os.replace(f"{index_path}.{destination.stat().st_ino}", index_path)
    update_mirror(model, destination)
    assert_trees_equal(destination, model.describe_tree())


def test_symlink_in_place_of_a_directory_is_not_followed(model, tmp_path):
    model.add_directory("directory")
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    (tmp_path / "mirror/directory").rename(tmp_path / "outside")
    (tmp_path / "mirror/directory").symlink_to(tmp_path / "outside")
    model.add_file("directory/file")
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    assert_trees_equal(tmp_path / "mirror", model.describe_tree())
    assert not any((tmp_path / "outside").iterdir())


def test_tampered_changes_are_rejected_before_any_write(model, tmp_path):
    fid = model.add_directory("directory")
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    expected = model.describe_tree()
    model.entries[fid, b"../outside"] = fid
    model.publish()
    with pytest.raises(CorruptDataError):
        update_mirror(model, tmp_path / "mirror")
    assert_trees_equal(tmp_path / "mirror", expected)


def test_command_follows_new_points(model, repository_arguments, tmp_path):
    destination = tmp_path / "mirror"
    model.add_sample_tree()
    point_id = model.publish()
    arguments = ["mirror", *repository_arguments, destination]
    assert run_fidsync_json(*arguments, "--once")["point_id"] == point_id
    with start_fidsync(*arguments):
        model.unlink("sparse")
        point_id = model.publish()
        wait_until(lambda: read_point_id(destination) == point_id)
        assert (
            "another restore or mirror"
            in run_fidsync(*arguments, "--once", expected_exit_code=1).stderr
        )
        assert f"equals point {point_id}" in run_fidsync("mirror", "--status", destination).stdout
    assert_trees_equal(destination, model.describe_tree())


@pytest.mark.parametrize("is_promoted", [False, True])
def test_running_mirror_waits_for_an_unmounted_repository(
    model, repository_arguments, tmp_path, is_promoted
):
    root, destination = Path(model.repository.store.url), tmp_path / "mirror"
    model.add_file("before", b"before")
    point_id = model.publish()
    with start_fidsync("mirror", *repository_arguments, destination, stderr=PIPE) as process:
        wait_until(lambda: read_point_id(destination) == point_id)
        root.rename(tmp_path / "unmounted")
        lines = (line for line in process.stderr if "inspection failed: " not in line)
        assert "waits for the repository" in next(lines)
        (tmp_path / "unmounted").rename(root)
        model.add_file("after", b"after")
        point_id = model.publish()
        if is_promoted:
            release_mirror(model.repository, destination, get_default_index_path(destination), 1)
            assert process.wait(60) == 0
        wait_until(lambda: read_point_id(destination) == point_id)
    assert_trees_equal(destination, model.describe_tree())


@pytest.mark.parametrize("table", [ENTRIES, CHUNKS], ids=lambda table: table.name)
def test_change_that_reverts_a_lost_row_of_the_base_is_applied(model, tmp_path, table):
    repository, destination = model.repository, tmp_path / "mirror"
    model.add_file("file", b"old")
    model.publish()
    model.link("file", "link")
    model["file"].write_chunk(0, b"new")
    base_id = model.publish()
    update_mirror(model, destination)
    model.unlink("link")
    model["file"].write_chunk(0, b"old")
    rebuilt_id = model.publish()
    # The source equals the remaining rows of `table`, so a rebuild writes none.
    keys = {delete_run(repository, table, point_id) for point_id in (base_id, rebuilt_id)}

    def record_repair(manifest):
        manifest = remove_lost_objects(repository.catalog, manifest, keys)
        [damage] = [damage for damage in manifest.damage if damage.min_point_id == base_id]
        return replace(manifest, damage=[replace(damage, repaired_point_id=rebuilt_id)])

    repository.chain.commit(record_repair)
    update_mirror(model, destination)
    assert_trees_equal(destination, model.describe_tree())
