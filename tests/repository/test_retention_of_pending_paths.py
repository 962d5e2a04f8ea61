"""A path's last replicated version stays until a later one is replicated or the path is deleted."""

import functools
import random
import stat

import numpy as np
import pytest

from fidsync.repository.format import history, runs
from fidsync.repository.format.tables import INODES, PENDING
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.pending import find_exact_point
from fidsync.repository.retention import policy, version_points
from fidsync.repository.retention.policy import prune_points
from tests.recovery.model import Model
from tests.repository.model import KEEP_NOTHING, Window, create_maintenance, list_runs
from tests.repository.test_mass_changes import Tree
from tests.repository.test_patches import merge_runs


@pytest.fixture
def model(repository):
    """Its points are partial from the second on, so the first is the one that the hour keeps."""
    model = Model(repository)
    model.add_directory("run")
    model.publish()
    model.pending[model.add_file("burst", b"data")] = 4
    model.publish()
    return model


def list_point_ids(repository):
    return [point.point_id for point in repository.catalog.list_points(repository.read_manifest())]


def prune_and_find_exact_id(repository, path):
    for _ in range(2):
        prune_points(repository, KEEP_NOTHING)
    return find_exact_point(repository, repository.read_manifest(), [path]).point_id


def defer_write(model, path):
    model[path].write_extent(model[path].size, b"more")
    model.pending[model.resolve_path(path)] = model[path].size


def test_version_stays_while_the_data_of_its_successor_is_pending(model):
    model.add_file("run/result", b"confirmed")
    exact_id = model.publish()
    for _ in range(2):
        defer_write(model, "run/result")
        model.publish()
    assert prune_and_find_exact_id(model.repository, b"/run/result") == exact_id


def test_version_stays_if_the_lookup_blocks_omit_its_row(model, monkeypatch):
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1)
    monkeypatch.setattr(history, "MIN_OMITTED_ROWS_PER_FID", 4)
    repository, fid = model.repository, model.add_file("run/result", b"confirmed")
    exact_id = model.publish()
    for _ in range(4):
        defer_write(model, "run/result")
        last_id = model.publish()
    [run] = merge_runs(repository, [run for run in list_runs(repository) if run.table == "inodes"])
    assert run.history_fids
    ranges = KeyRanges.from_fids(INODES, np.array([fid, fid + 1], np.uint64))
    for point_id in (last_id, last_id - 1):
        view = repository.open_view(repository.read_manifest(), point_id)
        assert view.read_versions(INODES, ranges).equals(view.list_versions(INODES, (fid,)))
    assert prune_and_find_exact_id(repository, b"/run/result") == exact_id


def test_version_stays_if_its_successor_was_pending_under_another_name_before(model):
    model.pending[model.add_file("run/next", b"next")] = 4
    model.publish()
    model.add_file("run/checkpoint", b"confirmed")
    exact_id = model.publish()
    model.rename("run/next", "run/checkpoint")
    model.publish()
    assert prune_and_find_exact_id(model.repository, b"/run/checkpoint") == exact_id


def test_version_stays_if_its_pending_file_is_renamed(model):
    model.add_file("run/old", b"confirmed")
    exact_id = model.publish()
    defer_write(model, "run/old")
    model.rename("run/old", "run/new")
    model.publish()
    prune_points(model.repository, KEEP_NOTHING)
    assert exact_id in list_point_ids(model.repository)


def test_point_with_the_row_of_a_file_but_not_its_data_is_no_version(model):
    other_fid = model.add_file("run/other", b"data")
    fid = model.add_file("run/result", b"confirmed")
    model.pending[fid] = 9
    model.publish()
    del model.pending[fid]
    model.pending[other_fid] = 0
    exact_id = model.publish()
    model.pending[fid] = 0
    model.publish()
    assert prune_and_find_exact_id(model.repository, b"/run/result") == exact_id


def test_versions_below_an_unlistable_directory_stay(model):
    model.add_file("run/first", b"data")
    model.publish()
    model.add_file("run/second", b"data")
    exact_id = model.publish()
    model.pending[model.resolve_path("run")] = 0
    model.publish()
    assert prune_and_find_exact_id(model.repository, b"/run/second") == exact_id


@pytest.mark.parametrize("is_deleted", [False, True])
def test_version_expires_when_the_path_is_replicated_or_deleted(model, is_deleted):
    fid = model.add_file("run/result", b"confirmed")
    model.publish()
    defer_write(model, "run/result")
    model.publish()
    prune_points(model.repository, KEEP_NOTHING)
    del model.pending[fid]
    if is_deleted:
        model.unlink("run/result")
    last_id = model.publish()
    prune_points(model.repository, KEEP_NOTHING)
    assert list_point_ids(model.repository) == [1, last_id]


def test_reset_ends_the_pending_ranges_of_a_file(repository):
    tree = Tree(repository, other_entry_count=0)
    other_file, file = tree.create_files(b"/run", 2)
    tree.publish()
    tree.publish(Tree.defer_overwrite, [other_file, file])
    tree._window.add_row(PENDING, (file.fid, 0, 0), deleted=True, resets_file=True)
    exact_id = tree.publish(Tree.overwrite_file, [file])
    tree.publish(Tree.mark_unread, [file])
    assert prune_and_find_exact_id(repository, b"/run/" + file.name) == exact_id


def test_limit_omits_the_shortest_versions_with_a_readable_successor(model, monkeypatch, caplog):
    monkeypatch.setattr(version_points, "MAX_VERSION_POINT_COUNT", 2)
    exact_ids = {}
    for name, point_count, length in [("a", 1, 4), ("unread", 1, 0), ("long", 3, 4), ("b", 2, 4)]:
        fid = model.add_file(name, b"data")
        for _ in range(point_count):
            exact_ids[name] = model.publish()
        model.pending[fid] = length
    last_id = model.publish()
    prune_points(model.repository, KEEP_NOTHING)
    assert list_point_ids(model.repository) == [1, exact_ids["unread"], exact_ids["long"], last_id]
    assert caplog.records[-1].needed_point_count == 4


def test_kept_points_cause_no_further_scan(model, monkeypatch):
    monkeypatch.setattr(policy, "_MIN_PARTIAL_POINT_COUNT", 3)
    for name in "abcd":
        fid = model.add_file(name, b"data")
        model.publish()
        model.pending[fid] = 4
        model.publish()
    model.publish()
    assert len(prune_points(model.repository, KEEP_NOTHING)) == 5
    model.publish()
    monkeypatch.delattr(policy, "read_pending_paths")
    assert prune_points(model.repository, KEEP_NOTHING) == []


@pytest.mark.parametrize("seed", range(4))
def test_random_history_keeps_the_last_version_of_each_pending_path(
    model, small_limits, monkeypatch, seed
):
    monkeypatch.setattr(policy, "_MIN_PARTIAL_POINT_COUNT", 0)
    generator, maintenance = random.Random(seed), create_maintenance(model.repository)
    model.add_directory("spare")
    paths = [f"{parent}/{name}" for parent in ("run", "spare") for name in "abc"]
    last_versions = {}  # By path, the content and the points that have it.
    for _ in range(30):
        for path, other_path in (generator.sample(paths, 2) for _ in range(2)):
            change_path(model, generator, path, other_path)
        model.pending = {f: n for f, n in model.pending.items() if f in model.entries.values()}
        point_id, fids = model.publish(), model.list_paths()
        last_versions = {path: item for path, item in last_versions.items() if path in fids}
        for path, fid in fids.items():
            parent_fid = model.get_key(path)[0]
            if stat.S_ISREG(model.nodes[fid].mode) and not {fid, parent_fid} & model.pending.keys():
                content = fid, model.nodes[fid].size
                if last_versions.get(path, [None])[0] != content:
                    last_versions[path] = content, set()
                last_versions[path][1].add(point_id)
        if generator.random() < 0.5:
            prune_points(model.repository, KEEP_NOTHING)
            maintenance.compact_once()
            retained_ids = set(list_point_ids(model.repository))
            assert [
                path for path, (_, ids) in last_versions.items() if not ids & retained_ids
            ] == []
            assert len(retained_ids) <= 2 + 2 * len(model.pending)


def change_path(model, generator, path, other_path):
    action = generator.choice(["write", "defer", "defer", "replace", "rename", "exchange"])
    if model.get_key(path) not in model.entries or action == "replace":
        fid = model.add_file(path, b"data")
        model.pending |= {fid: 4} if generator.random() < 0.5 else {}
    elif action == "write":
        defer_write(model, path)
        del model.pending[model.resolve_path(path)]
    elif action == "defer":
        defer_write(model, path)
    elif action == "rename":
        model.rename(path, other_path)
    else:
        for old_name, new_name in [("run", "moved"), ("spare", "run"), ("moved", "spare")]:
            model.rename(old_name, new_name)


def test_replaced_version_stays_if_an_ancestor_is_renamed(model):
    model.add_directory("run/job")
    model.add_file("run/job/checkpoint", b"confirmed")
    exact_id = model.publish()
    model.pending[model.add_file("run/job/checkpoint", b"next")] = 4
    model.publish()
    model.rename("run", "finished")
    model.publish()
    prune_points(model.repository, KEEP_NOTHING)
    assert exact_id in list_point_ids(model.repository)


def test_concurrent_prunings_do_not_remove_each_others_version_point(model):
    fid = model.add_file("run/result", b"confirmed")
    held_id = model.publish()
    model.publish()
    model.pending[fid] = 9
    model.publish()
    model.repository.add_hold("label", held_id)

    def prune_after_release(_point_id):
        """Runs between the scan and the commit of the outer pruning."""
        model.repository.release_hold("label")
        prune_points(model.repository, KEEP_NOTHING)
        return True

    prune_points(model.repository, KEEP_NOTHING, may_prune=functools.cache(prune_after_release))
    assert prune_and_find_exact_id(model.repository, b"/run/result") >= held_id


def test_last_point_with_exact_paths_stays_while_a_server_is_unchecked(model, monkeypatch):
    model.add_file("run/result", b"confirmed")
    exact_id = model.publish()
    publish = functools.partialmethod(Window.publish, unchecked_servers=["storage0"])
    monkeypatch.setattr(Window, "publish", publish)
    for _ in range(3):
        model.publish()
        assert prune_and_find_exact_id(model.repository, b"/run/result") == exact_id
