import os
import stat

import pytest
from pyroaring import BitMap64

from fidsync.recovery import paths
from fidsync.recovery.paths import PathFinder
from fidsync.repository.format import runs
from fidsync.repository.format.runs import RunReader
from tests.repository.model import create_maintenance


@pytest.fixture(autouse=True)
def small_row_groups(monkeypatch):
    monkeypatch.setattr(runs, "ROW_GROUP_ROWS", 10)


def find_paths(model, fids, point_id=None, path=b"/", finder=None):
    with model.repository.open_point(point_id) as view:
        links = (finder or PathFinder()).find_paths(view, BitMap64(fids), path)
    return {path: fid for fid in links for path in links[fid].values()}


@pytest.mark.parametrize("walked_fraction", [0, 100])
def test_paths_match_the_model_in_every_point(model, monkeypatch, walked_fraction):
    monkeypatch.setattr(paths, "_MAX_WALKED_FRACTION", walked_fraction)
    trees, finder = {}, PathFinder()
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
            assert find_paths(model, fids, point_id, root, finder) == {
                path: fid
                for path, (fid, _) in tree.items()
                if fid in fids and path.startswith(os.path.join(root, b""))
            }


@pytest.mark.parametrize(("path", "method"), [(b"/", "decode_rows"), (b"/7", "fetch_groups")])
def test_unrelated_row_groups_are_skipped(model, monkeypatch, path, method):
    for index in range(60):
        model.add_directory(str(index))
        for name in "abcdefghij":
            model.add_file(f"{index}/{name}")
    model.publish()
    group_indexes, function = set(), getattr(RunReader, method)

    def record_groups(reader, groups, *arguments):
        group_indexes.update(group.index for group in groups)
        return function(reader, groups, *arguments)

    monkeypatch.setattr(RunReader, method, record_groups)
    fid = model.resolve_path("7/c")
    assert find_paths(model, [fid], path=path) == {b"/7/c": fid}
    assert len(group_indexes) <= 3


def test_cycle_ends_the_search(model):
    fid = model.add_directory("directory")
    model.link("directory", "directory/cycle")
    model.publish()
    assert find_paths(model, [fid]).keys() == {b"/directory", b"/directory/cycle"}
