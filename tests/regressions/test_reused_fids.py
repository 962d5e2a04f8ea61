"""`fidsync exclude` names FIDs, which a restored or a new source gives to other files."""

import shutil

import pytest
from msgspec.structs import asdict

from fidsync.changelog.fid import format_fid
from fidsync.cli.source_access import open_source_state
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client import SimulatorClient
from tests.regressions.test_source_rollback import accept_rollback, lose_changes
from tests.support.backup import (
    MANUAL_CUTS,
    assert_backup_equals_source,
    read_manifest,
    sync_cluster,
)


def create_file(cluster, path):
    with SimulatorClient(cluster.config) as client:
        client.write_file(path, b"data")
        return client.resolve_path(path)


@pytest.mark.parametrize("is_published", [True, False])
def test_exclusion_ends_if_its_shard_is_restored(create_cluster, tmp_path, is_published):
    cluster = create_cluster({"replication": MANUAL_CUTS}, storage_nodes=1)
    data_directory = cluster.get_node("mds1").data_directory
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/run", shard_index=1)  # The controls are on shard 0.
    other_fid = create_file(cluster, "/other")
    cluster.run("exclude", "/other")
    sync_cluster(cluster)
    for name in ("sender0", "mds1"):
        cluster.kill_node(name)
    shutil.copytree(data_directory, tmp_path / "older")
    cluster.start_nodes("mds1")

    fid = create_file(cluster, "/run/lost")
    cluster.run("exclude", "/run/lost")
    if is_published:
        cluster.start_nodes()
        sync_cluster(cluster)
        assert set(read_manifest(cluster).last_point.excluded_fids) == {fid, other_fid}
        cluster.kill_node("sender0")
    cluster.kill_node("mds1")
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "older", data_directory)
    cluster.start_nodes("mds1")
    assert create_file(cluster, "/run/new") == fid
    if is_published:
        accept_rollback(cluster)
    cluster.start_nodes()
    sync_cluster(cluster)

    assert list(read_manifest(cluster).last_point.excluded_fids) == [other_fid]
    assert "Excluded files: 1" in cluster.run("exclude").stdout
    cluster.run("restore", tmp_path / "restored", expected_exit_code=None)
    assert (tmp_path / "restored/run/new").read_bytes() == b"data"


def test_exclusions_end_if_shard_0_is_restored(create_cluster, tmp_path):
    """Its state store then has an exclusion that had ended."""
    cluster = create_cluster({"replication": MANUAL_CUTS}, storage_nodes=1)
    create_file(cluster, "/file")
    cluster.run("exclude", "/file")
    sync_cluster(cluster)
    with lose_changes(cluster, ["mds0"]):
        cluster.start_nodes()
        cluster.run("exclude", "--remove", "/file")
        sync_cluster(cluster)
    accept_rollback(cluster)
    cluster.start_nodes()
    sync_cluster(cluster)
    assert not read_manifest(cluster).last_point.excluded_fids
    cluster.run("restore", tmp_path / "restored")
    assert (tmp_path / "restored/file").read_bytes() == b"data"


def test_exclusion_survives_an_added_shard(create_cluster):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=1)
    sync_cluster(cluster)
    cluster.kill_node("sender0")
    create_file(cluster, "/file")
    assert "/file" in cluster.run("exclude", "/file").stdout
    cluster.configure(ClusterOptions(shards=2))
    cluster.start()
    sync_cluster(cluster)
    assert "/file" in cluster.run("exclude").stdout


def test_exclusion_ends_if_a_new_source_inherits_the_state_store(create_cluster):
    """On Lustre, the state store is a dataset that survives the formatting of its MDT."""
    old_cluster, cluster = (create_cluster(shards=1, storage_nodes=1) for _ in range(2))
    cluster.kill_node("sender0")
    assert create_file(old_cluster, "/old") == create_file(cluster, "/new")
    old_cluster.run("exclude", "/old")
    with open_source_state(old_cluster.config) as (_, state):
        controls = state.read_controls()
    with open_source_state(cluster.config) as (_, state):
        state.update_controls(lambda _: asdict(controls))
    cluster.start_nodes()
    sync_cluster(cluster)
    assert_backup_equals_source(cluster)


def test_unallocated_fid_is_refused(create_cluster):
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0)
    fid = create_file(cluster, "/file")
    error = cluster.run("exclude", format_fid(fid + 1), expected_exit_code=2).stderr
    assert "has no path" in error
    assert "Excluded files: 1" in cluster.run("exclude", format_fid(fid)).stdout
