"""The newest point in which a path is exact, compared with a model, restores and the simulation."""

import functools
import os
import stat

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.monitoring.datasets import search
from fidsync.monitoring.datasets.search import search_paths
from fidsync.recovery.points.point import OmittedError
from fidsync.recovery.restore.procedure import restore_point
from fidsync.recovery.search import scanning
from fidsync.repository.commits.losses import remove_lost_objects
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.tables import CHUNKS, PARENTS
from fidsync.repository.query.pending import PendingTree
from tests.faults.simulation.run import choose_small_tasks, create_simulation
from tests.recovery.model import Node, delete_run
from tests.recovery.test_pending import is_exact
from tests.support.trees import assert_restored_tree_equal


def search_model(model, *paths):
    findings = search_paths(model.repository, model.repository.read_manifest(), paths)
    return [findings[path].report for path in paths]


def summarize_paths(model, *paths):
    return [(report.state, report.exact_point_id) for report in search_model(model, *paths)]


def add_projects(model):
    for name in ("ocean", "ice"):
        model.add_directory(name)
        model.add_file(f"{name}/file", b"data")
        model.publish()


def lose_run(model, table, point_id):
    repository, key = model.repository, delete_run(model.repository, table, point_id)
    repository.chain.commit(lambda base: remove_lost_objects(repository.catalog, base, {key}))


@pytest.mark.parametrize("seed", range(2))
def test_reported_point_is_the_newest_that_restores_the_path(model, tmp_path, monkeypatch, seed):
    monkeypatch.setattr(search, "_GROWTH_FACTOR", 1 + seed)
    monkeypatch.setattr(scanning, "PARTITION_ROW_COUNT", 2 if seed else 1000)
    model.random.seed(seed)
    model.mutate_randomly(80)
    history, trees, older_count = {}, {}, 0
    for index in range(11):
        model.mutate_randomly(8)
        fids = {path: fid for path, fid in model.list_paths().items() if path != b"."}
        items = model.pending.items()
        model.pending = {
            k: v for k, v in items if k in fids.values() and model.random.random() < 0.7
        }
        for fid in model.random.sample(sorted(fids.values()), 2 * bool(index)):
            model.pending[fid] = int(stat.S_ISREG(model.nodes[fid].mode))
        point_id = model.publish()
        history[point_id] = {
            p: model.pending[fid] for p, fid in fids.items() if fid in model.pending
        }
        directories = [p for p, fid in fids.items() if stat.S_ISDIR(model.nodes[fid].mode)]
        trees[point_id] = {path: model.describe_tree(path) for path in directories}
        if index == 8:
            model.prune_points(5, 6)
            del history[5], history[6]
        paths = [path for path, fid in fids.items() if not stat.S_ISLNK(model.nodes[fid].mode)]
        reports = dict(zip(paths, search_model(model, *(b"/" + p for p in paths)), strict=True))
        for path, report in reports.items():
            assert report.exact_point_id == max(i for i in history if is_exact(path, history[i]))
            below = {fids[p] for p in history[point_id] if (p + b"/").startswith(path + b"/")}
            assert report.pending_file_count == len(below)
            assert all(item.path[1:] in history[point_id] for item in report.pending_paths)
            assert bool(report.pending_paths) == (report.exact_point_id != point_id)
        point_ids = {path: reports[path].exact_point_id for path in directories}
        candidates = [path for path in directories if path in trees[point_ids[path]]]
        if path := min(candidates, key=point_ids.get, default=None):
            exact_id, destination = point_ids[path], tmp_path / str(point_id)
            restore_point(model.repository, destination, exact_id, b"/" + path, worker_count=1)
            assert_restored_tree_equal(destination, trees[exact_id][path])
            if exact_id < point_id:
                older_count += 1
                with pytest.raises(OmittedError, match="not exact"):
                    restore_point(model.repository, tmp_path / "last", point_id, b"/" + path, 1)
    assert older_count


def list_paths(view):
    paths, stack = [], [(b"/", ROOT_FID)]
    while stack:
        path, fid = stack.pop()
        paths.append(path)
        entries = (row for page in view.list_entries(BitMap64([fid])) for row in page.rows())
        stack += [(os.path.join(path, name), child_fid) for _, name, child_fid, *_ in entries]
    return paths


def compare_with_restore(repository, manifest):
    """Return the distance of each path's exact point from the last point."""
    paths = list_paths(repository.open_view(manifest, manifest.last_point_id))
    point_ids, distances = list(get_point_ids(manifest))[::-1], set()
    read_tree = functools.cache(lambda id_: PendingTree(repository.open_view(manifest, id_)))
    for path, (report, point, _) in search_paths(repository, manifest, paths).items():
        if report.state in ("ok", "inexact"):
            expected_id = next((id_ for id_ in point_ids if read_tree(id_).is_exact(path)), None)
            assert report.exact_point_id == expected_id, path
            distances.add(point and manifest.last_point_id - point.point_id)
    return distances


@pytest.mark.parametrize("seed", [2, 4])
def test_reported_point_is_that_of_restore_under_faults(seed):
    """The simulation compares each point with the source, while jobs complete older points."""
    faults = ["change_link_speed", "toggle_unreadable_files", "toggle_storage_server"]
    options = choose_small_tasks(seed) | {"fault_names": [*faults, "lose_records"]}
    distances, sequence = set(), None
    with create_simulation(seed, keep_all_seconds=3600, **options) as simulation:
        repository = simulation.open_repository()
        for _ in range(25):
            simulation.run_steps(2)
            manifest = repository.read_manifest()
            if manifest.last_point and manifest.sequence != sequence:
                distances |= compare_with_restore(repository, manifest)
            sequence = manifest.sequence
        assert not simulation.find_violations()
    assert len(distances) > 1


def test_pending_file_affects_each_of_its_links_and_no_replaced_one(model):
    add_projects(model)
    model.add_directory("land")
    model.link("ocean/file", "ice/link")
    model.link("ocean/file", "land/link")
    model.publish()
    model.add_file("land/link")  # As after a rename, the parent index keeps the former link.
    model.pending[model.resolve_path("ocean/file")] = 1
    model.publish()
    reports = search_model(model, b"/ocean", b"/ice", b"/land", b"/")
    assert [report.exact_point_id for report in reports] == [3, 3, 4, 3]
    assert [report.pending_file_count for report in reports] == [1, 1, 0, 1]
    assert [report.pending_paths[0].path for report in reports[:2]] == [
        b"/ocean/file",
        b"/ice/link",
    ]


def test_unprotected_path_has_no_exact_point(model):
    add_projects(model)
    model.add_file("ocean/abandoned", data_version=None)
    model.add_node(model.get_key("symlink"), Node(stat.S_IFLNK | 0o777, symlink_target=b"ocean"))
    model.exclude_patterns = ["/ice/"]
    model.publish()
    states = {
        b"/typo": "missing",
        b"/ocean/file/child": "missing",
        b"/ice": "excluded",
        b"/ice/file": "excluded",
        b"/ocean/abandoned": "excluded",
        b"/symlink": "symlink",
        b"/symlink/file": "symlink",
    }
    assert summarize_paths(model, *states) == [(state, None) for state in states.values()]


def test_exclusions_below_a_path_are_reported(model):
    model.exclude_patterns = ["/ice/*"]
    add_projects(model)
    assert [item.has_exclusions for item in search_model(model, b"/ice", b"/ocean")] == [
        True,
        False,
    ]


def test_files_of_fidsync_exclude_below_a_path_are_reported(model):
    add_projects(model)
    model.add_directory("ice/run")
    model.add_file("ice/run/abandoned", data_version=None)
    model.publish()
    paths = b"/", b"/ice", b"/ice/file", b"/ocean"
    expected = [True, True, False, False]
    assert [item.has_exclusions for item in search_model(model, *paths)] == expected
    model.nodes[fid := model.resolve_path("ice/run/abandoned")].data_version = 1
    model.pending[fid] = 1  # The exact point of its ancestors still lacks its data.
    model.publish()
    assert [item.has_exclusions for item in search_model(model, *paths)] == expected


def test_point_that_excluded_a_path_is_not_exact_for_it(model):
    model.exclude_patterns = ["/ice"]
    add_projects(model)
    model.exclude_patterns, model.pending = [], {model.resolve_path("ice"): 0}
    model.publish()
    assert summarize_paths(model, b"/ice", b"/ocean") == [("inexact", None), ("ok", 3)]


def test_absence_below_an_unlisted_directory_is_not_known(model):
    model.pending = {model.add_directory("projects"): 0}
    model.publish()
    [report] = search_model(model, b"/projects/ocean")
    assert (report.state, report.cause) == ("inexact", "/projects is pending with all below it")


def test_damage_makes_only_its_paths_inexact_also_in_a_complete_point(model):
    add_projects(model)
    lose_run(model, CHUNKS, 1)
    for point_id in (2, 3):
        expected = [("inexact", None), ("ok", point_id), ("inexact", None)]
        assert summarize_paths(model, b"/ocean", b"/ice", b"/") == expected
        assert search_model(model, b"/ocean")[0].cause == "the backup is damaged there"
        model.publish()


def test_damage_is_named_if_the_exact_point_precedes_the_path(model):
    add_projects(model)
    lose_run(model, CHUNKS, 2)
    [report] = search_model(model, b"/ice")
    assert report.cause == "the backup is damaged there; it did not exist yet in point 1"


def test_only_complete_points_count_without_the_parent_index(model):
    add_projects(model)
    model.pending[model.resolve_path("ocean/file")] = 1
    model.publish()
    lose_run(model, PARENTS, 1)
    for report in search_model(model, b"/ocean", b"/ice"):
        assert (report.exact_point_id, report.pending_file_count) == (2, None)
        assert report.cause == "the parent index is being rebuilt"


def test_no_path_is_exact_with_unchecked_servers(model):
    add_projects(model)
    model.unavailable_servers = ["oss0"]
    model.publish()
    assert summarize_paths(model, b"/ocean") == [("ok", 3)]
    model.repository.chain.commit(
        lambda base: replace(base, last_point=replace(base.last_point, unchecked_servers=["oss0"]))
    )
    assert summarize_paths(model, b"/ocean") == [("ok", 2)]


def test_complete_point_of_the_previous_source_counts_until_the_new_one_is_exact(model):
    add_projects(model)
    model = model.begin_epoch()
    model.add_directory("ice")
    model.pending = {model.add_directory("ocean"): 0}
    model.publish()
    assert summarize_paths(model, b"/ocean", b"/ice") == [("ok", 2), ("ok", 3)]
