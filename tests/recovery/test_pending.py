import os
import stat

from fidsync.repository.commits.losses import remove_lost_objects
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.query import pending
from fidsync.repository.query.pending import ExactPointFinder, PendingTree, find_exact_point
from tests.recovery.model import delete_run


def is_exact(path, pending_paths):
    return not any(
        (other + b"/").startswith(path + b"/") or (length == 0 and path.startswith(other + b"/"))
        for other, length in pending_paths.items()
    )


def test_exact_paths_and_points_match_the_model(model):
    history, paths = {}, {b"absent"}
    model.mutate_randomly(60)
    for _ in range(12):
        model.mutate_randomly(6)
        tree = {path: fid for path, fid in model.list_paths().items() if path != b"."}
        model.pending = {
            fid: length
            for fid, length in model.pending.items()
            if fid in tree.values() and model.random.random() < 0.8
        }
        fid = model.random.choice(list(tree.values()))
        model.pending[fid] = int(stat.S_ISREG(model.nodes[fid].mode))
        history[model.publish()] = {
            path: model.pending[fid] for path, fid in tree.items() if fid in model.pending
        }
        paths |= {os.path.join(path, b"absent") for path in tree} | tree.keys()

    manifest = model.repository.read_manifest()
    finder, results = ExactPointFinder(model.repository, manifest), set()
    for point_id, pending_paths in history.items():
        tree = PendingTree(model.repository.open_view(manifest, point_id))
        for path in model.random.sample(sorted(paths), 10) + list(pending_paths):
            assert tree.is_exact(path) == is_exact(path, pending_paths)
            exact_ids = [id_ for id_ in range(1, point_id + 1) if is_exact(path, history[id_])]
            point = finder.find_point([path], max_point_id=point_id)
            assert (point and point.point_id) == max(exact_ids, default=None)
            results.add(point and point_id - point.point_id)
    assert {0, 1, 2} <= results


def test_search_skips_the_points_in_which_one_file_stays_pending(model, monkeypatch):
    model.add_directory("run")
    fid = model.add_file("run/file")
    model.pending[model.add_file("other")] = 1
    exact_id = model.publish()
    model.pending[fid] = 1
    for _ in range(10):
        last_id = model.publish()
    views, manifest = [], model.repository.read_manifest()
    monkeypatch.setattr(
        pending, "PendingTree", lambda view: views.append(view) or PendingTree(view)
    )
    assert find_exact_point(model.repository, manifest, [b"/run"]).point_id == exact_id
    assert [view.point_id for view in views] == [last_id, exact_id]
    assert find_exact_point(model.repository, manifest, [b"/run"], exact_id + 1) is None
    assert find_exact_point(model.repository, manifest, [b"/run", b"/other"]) is None
    assert find_exact_point(model.repository, manifest, [b"/"]) is None


def test_recorded_damage_is_marked_and_not_exact(model, run_command):
    for name in ("damaged", "intact"):
        model.add_directory(name)
        model.add_file(f"{name}/file", b"data")
        model.publish()
    repository, key = model.repository, delete_run(model.repository, CHUNKS, 1)
    repository.chain.commit(
        lambda manifest: remove_lost_objects(repository.catalog, manifest, {key})
    )
    with repository.open_point(model.publish()) as view:
        assert list(map(PendingTree(view).is_exact, [b"/damaged", b"/intact"])) == [False, True]
    assert run_command("points").stdout.count("damaged") == 2
    assert "file" in run_command("ls", "/damaged", expected_exit_code=3).stderr


def test_older_link_of_a_pending_file_hides_no_exact_point_of_its_new_name(model):
    model.add_file("name", b"old")
    model.publish()
    model.pending[model.add_file("other")] = 1
    model["name"].write_chunk(0, b"new")
    exact_id = model.publish()
    model.link("other", "name")
    model.publish()
    manifest = model.repository.read_manifest()
    assert find_exact_point(model.repository, manifest, [b"/name"]).point_id == exact_id
