"""A running cluster repairs its repository without an operator."""

import random
from pathlib import Path

import pytest
from pyroaring import BitMap64

from fidsync.control.client import request_sync
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import get_copy_key
from fidsync.sim.client import SimulatorClient
from tests.repository.model import list_runs
from tests.support.trees import assert_restored_tree_equal, read_source_tree
from tests.support.waiting import wait_until

IDLE_BYTES = 500_000


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    # Only `sync` takes a cut, so that each test knows the runs of its changes.
    settings = {"replication": {"min_interval_seconds": 3600, "max_frozen_fraction": 1}}
    settings["scrub"] = {"period_seconds": 1}
    cluster = create_module_cluster(settings, shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/idle", random.Random(0).randbytes(IDLE_BYTES))
    request_sync(cluster.config, 120)
    return cluster


@pytest.fixture
def repository(cluster):
    return Repository.open(cluster.config.repository)


def assert_point_equals(cluster, point_id, expected, tmp_path):
    repository = Repository.open(cluster.config.repository)
    restore_point(repository, tmp_path / str(point_id), point_id, worker_count=1)
    assert_restored_tree_equal(tmp_path / str(point_id), expected)


def test_corrupt_copies_are_rewritten(cluster, client, repository, tmp_path):
    root = Path(cluster.config.repository)
    originals = {}
    with repository.pin_manifest() as manifest:
        for key in repository.catalog.list_object_keys(manifest):
            data = originals[key] = (root / key).read_bytes()
            (root / key).write_bytes(data[:9] + bytes([data[9] ^ 1]) + data[10:])
        client.write_file("/written", b"data")
        point_id = request_sync(cluster.config, 120)
        assert_point_equals(cluster, point_id, read_source_tree(cluster.config), tmp_path)

        def is_repaired():
            keys = (
                repository.catalog.list_object_keys(repository.read_manifest()) & originals.keys()
            )
            return all((root / key).read_bytes() == originals[key] for key in keys)

        wait_until(is_repaired)
    assert not repository.read_manifest().damage


@pytest.mark.parametrize("table", ["entries", "inodes", "chunks"])
def test_lost_run_is_rebuilt_from_the_source(cluster, client, repository, tmp_path, table):
    client.mkdir(table)
    for name in ("deleted", "truncated", "renamed"):
        client.write_file(f"{table}/{name}", name.encode())
    old_id, old_tree = request_sync(cluster.config, 120), read_source_tree(cluster.config)
    client.unlink(f"{table}/deleted")
    client.truncate(f"{table}/truncated", 3)
    client.rename(f"{table}/renamed", f"{table}/new-name")
    client.write_file(f"{table}/created", b"created")
    point_id = request_sync(cluster.config, 120)

    cluster.kill_node("receiver0")  # It would merge the runs, or serve them from its cache.
    runs = [
        run for run in list_runs(repository) if run.table == table and run.max_point_id > old_id
    ]
    for run in runs:
        repository.store.delete_objects([run.object_key, get_copy_key(run.object_key)])
    cluster.start_nodes()
    wait_until(lambda: table in [damage.table for damage in repository.read_manifest().damage])
    client.write_file(f"{table}/later", b"later")
    new_id = request_sync(cluster.config, 120)

    assert_point_equals(cluster, new_id, read_source_tree(cluster.config), tmp_path)
    if all(run.min_point_id > old_id for run in runs):
        assert_point_equals(cluster, old_id, old_tree, tmp_path)
    points = repository.catalog.list_points(repository.read_manifest())
    data_bytes = sum(point.stats.data_bytes for point in points if point.point_id > point_id)
    has_idle_rows = table == "chunks" and any(run.min_point_id <= 2 for run in runs)
    assert data_bytes < 1000 + IDLE_BYTES * has_idle_rows
    assert "equals the source" in cluster.run("verify", "--against-source").stdout


@pytest.mark.parametrize("is_replaced", [False, True])
def test_missing_pack_is_not_reused_and_is_repaired(
    cluster, client, repository, tmp_path, is_replaced
):
    data = random.Random(1 + is_replaced).randbytes(5 << 20)
    fid = client.write_file(f"/checkpoint-{is_replaced}", data)
    old_id, old_tree = request_sync(cluster.config, 120), read_source_tree(cluster.config)
    with repository.open_point(old_id) as view:
        pack_keys = view.read_rows(CHUNKS, BitMap64([fid]))["pack_key"].unique().to_list()
    repository.store.delete_objects(pack_keys)

    def list_pack_damage():
        return [damage for damage in repository.read_manifest().damage if damage.pack_hashes]

    if is_replaced:
        client.write_file("/temporary", data + b"appended")
        client.rename("/temporary", f"/checkpoint-{is_replaced}")
    else:
        wait_until(list_pack_damage)
    new_id = request_sync(cluster.config, 120)
    assert_point_equals(cluster, new_id, read_source_tree(cluster.config), tmp_path)

    def is_repaired():
        with repository.open_point(old_id) as view:
            return not view.read_rows(CHUNKS, BitMap64([fid]))["pack_key"].is_in(pack_keys).any()

    wait_until(lambda: is_repaired() and not list_pack_damage(), interval_seconds=0.5)
    assert_point_equals(cluster, old_id, old_tree, tmp_path)
