import os
import stat
from unittest.mock import Mock

import pytest
from pyroaring import BitMap64

from fidsync.recovery.points import paths
from fidsync.repository.format import runs
from tests.repository.model import create_maintenance


@pytest.fixture(autouse=True)
def small_row_groups(monkeypatch):
    monkeypatch.setattr(runs, "ROW_GROUP_ROWS", 10)


def find_paths(model, fids, point_id=None, path=b"/"):
    with model.repository.open_point(point_id) as view:
        links = paths.find_paths(view, BitMap64(fids), path)
    return {path: fid for fid in links for path in links[fid].values()}


def test_paths_match_the_model_in_every_point(model):
    trees = {}
    for index in range(5):
        model.mutate_randomly(80)
        trees[model.publish()] = {
            os.path.normpath(b"/" + path): (fid, model.nodes[fid].mode)
            for path, fid in model.list_paths().items()
        }
        if index == 2:
            create_maintenance(model.repository).reclaim_space()
    fids = sorted({fid for tree in trees.values() for fid, _ in tree.values()})[1::2]
    for point_id, tree in trees.items():
        for root in [path for path, (_, mode) in tree.items() if stat.S_ISDIR(mode)][:4]:
            assert find_paths(model, fids, point_id, root) == {
                path: fid
                for path, (fid, _) in tree.items()
                if fid in fids and path.startswith(os.path.join(root, b""))
            }


def test_unrelated_row_groups_are_skipped(model, monkeypatch):
    for index in range(60):
        model.add_directory(str(index))
        for name in "abcdefghij":
            model.add_file(f"{index}/{name}")
    model.publish()
    store, fid = model.repository.store, model.resolve_path("7/c")
    monkeypatch.setattr(store, "get_range", Mock(wraps=store.get_range))
    assert find_paths(model, [fid]) == {b"/7/c": fid}
    assert 0 < store.get_range.call_count <= 8  # Two footers, and few of the 132 row groups.


def test_cycle_ends_the_search(model):
    fid = model.add_directory("directory")
    model.link("directory", "directory/cycle")
    model.publish()
    assert find_paths(model, [fid]).keys() == {b"/directory", b"/directory/cycle"}
