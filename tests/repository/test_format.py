"""Every release must read the repositories of all released format versions."""

import ast
import re
import subprocess
from pathlib import Path

import duckdb
import numpy as np
import pytest

from fidsync.control.client import request_sync
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_store
from fidsync.repository.store.redundancy import get_copy_key
from fidsync.sim.client import SimulatorClient
from tests.recovery.model import Model
from tests.repository.cluster_fixture import configure_cluster
from tests.repository.format_fixture import FIXTURE_DIRECTORY
from tests.repository.test_scrub import run_scrub
from tests.support.cli import run_fidsync
from tests.support.trees import assert_trees_equal, read_source_tree


def extract_fixture(name, directory):
    """Return the expected tree of each held point."""
    subprocess.run(["tar", "xf", FIXTURE_DIRECTORY / f"{name}.tar.xz"], cwd=directory, check=True)
    return ast.literal_eval((directory / "expected-trees").read_text())


def read_objects(store):
    return {key: store.get(key) for key in store.list_keys("")}


@pytest.fixture
def expected_trees(tmp_path):
    return extract_fixture("repository-v1", tmp_path)


def test_format_version_1_is_restored_unchanged(tmp_path, expected_trees):
    store = open_store(str(tmp_path / "repository"))
    objects = read_objects(store)
    assert len(expected_trees) == 2
    for point_id, expected in expected_trees.items():
        destination = tmp_path / str(point_id)
        run_fidsync(
            "restore", "--repository", tmp_path / "repository", "--point", point_id, destination
        )
        assert_trees_equal(destination, expected, ignored_fields=["uid", "gid"])
    assert "copy" not in run_fidsync("verify", "--repository", store.url).stdout
    assert read_objects(store) == objects


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_upgrade_keeps_every_point(tmp_path, expected_trees, is_interrupted):
    url = str(tmp_path / "repository")
    repository = Repository.open(url, create=True)
    if is_interrupted:
        repository.store.delete(get_copy_key(get_manifest_key(repository.read_manifest().sequence)))
        repository = Repository.open(url, create=True)
    manifest = run_scrub(repository)
    assert manifest.format_version == 2
    keys = [get_manifest_key(manifest.sequence), *repository.catalog.list_object_keys(manifest)]
    repository.store.delete_objects(keys)
    assert_points_equal(url, expected_trees, tmp_path)


def test_format_version_1_cluster_continues_to_replicate(tmp_path):
    with configure_cluster(tmp_path / "cluster") as cluster:
        expected_trees = extract_fixture("cluster-v1", cluster.directory)
        repository = Repository.open(cluster.config.repository)
        base = repository.read_manifest()
        cluster.update_settings({"source": {"identity": base.source_identity}})
        cluster.start()
        with SimulatorClient(cluster.config) as client:
            client.write_file("/archive/log4", b"upgraded", 5)
            client.rename("/archive/log5", "/moved")
        point_id = request_sync(cluster.config, 120)
        expected_trees[point_id] = read_source_tree(cluster.config)
        manifest = repository.read_manifest()
        assert (manifest.format_version, manifest.holds) == (2, base.holds)
        points = repository.catalog.list_points(manifest)
        stats = [point.stats for point in points if point.point_id > base.last_point_id]
        assert sum(item.data_bytes for item in stats) < 1000
        assert sum(item.inode_count for item in stats) < 10  # The source has 22.
        cluster.run("verify")
    assert_points_equal(repository.store.url, expected_trees, tmp_path)


def assert_points_equal(url, expected_trees, output_directory):
    for point_id, expected in expected_trees.items():
        destination = output_directory / str(point_id)
        restore_point(Repository.open(url), destination, point_id, worker_count=1)
        assert_trees_equal(destination, expected, ignored_fields=["uid", "gid"])


def read_as_documented(directory, extracted_path, monkeypatch):
    """Return the size of each path of the newest point, and the data of `extracted_path`."""
    page = (Path(__file__).parents[2] / "docs" / "repository-format.md").read_text()
    blocks, namespace = dict(re.findall(r"```(\w+)(.*?)```", page, re.DOTALL)), {}
    exec(blocks["python"], namespace)
    monkeypatch.chdir(directory)
    output_path = directory.parent / "extracted"
    with (
        duckdb.connect(config={"autoinstall_known_extensions": False}) as connection,
        output_path.open("wb") as output,
    ):
        rows = connection.execute(blocks["sql"]).fetchall()
        [(size, fid)] = [(size, fid) for path, size, fid in rows if path == extracted_path]
        namespace["extract_file"](connection, fid, size, output)
    return {path[1:] or b".": size for path, size, _ in rows}, output_path.read_bytes()


def test_public_libraries_read_format_1(tmp_path, expected_trees, monkeypatch):
    sizes, data = read_as_documented(tmp_path / "repository", b"/hard-link", monkeypatch)
    assert sizes.keys() == expected_trees[max(expected_trees)].keys()
    assert_points_equal(str(tmp_path / "repository"), expected_trees, tmp_path)
    assert data == (tmp_path / str(max(expected_trees)) / "hard-link").read_bytes()


def test_public_libraries_read_format_2(repository, small_limits, monkeypatch):
    model = Model(repository)
    model.add_sample_tree()
    expected = bytearray(np.sin(np.arange(300_000) / 1000).tobytes())
    model.add_file("array", bytes(expected))
    model.publish()
    for offset, data in [(5000, b"header"), (len(expected), b"appended")]:
        model["array"].write_extent(offset, data)
        expected[offset : offset + len(data)] = data
        model.publish()
    paths = model.list_paths()
    model.pending = {model.add_file("pending"): 1}
    model.publish()
    sizes, data = read_as_documented(Path(repository.store.url), b"/array", monkeypatch)
    assert sizes.keys() == paths.keys()
    assert data == expected
