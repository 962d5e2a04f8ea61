"""Windows whose records are incomplete neither publish a wrong point nor rescan."""

import shutil

import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.control.state import SourceState
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.sim.stats import read_stats
from fidsync.source.factory import open_source
from tests.support.backup import MANUAL_CUTS, assert_backup_equals_source, sync_cluster


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster({"replication": MANUAL_CUTS}, storage_nodes=1)


def test_deregistered_consumer_causes_no_rescan(cluster):
    with SimulatorClient(cluster.config) as client:
        for path in ("/idle", "/deleted", "/deleted/nested"):
            client.mkdir(path)
        client.run_tasks(client.paths.write_file(f"/idle/{index}", b"x") for index in range(500))
        client.write_file("/deleted/nested/file", b"x")
        for _ in range(2):
            sync_cluster(cluster)
        cluster.kill_node("sender0")
        for shard in open_source(cluster.config).shards:
            shard.deregister_consumer(cluster.config.replication.consumer)
        client.write_file("/idle/7", b"changed")
        client.unlink("/deleted/nested/file")
        client.rmdir("/deleted/nested")
        client.rename("/deleted", "/renamed")
    inodes_read = read_stats(cluster.config).inodes_read
    cluster.start_nodes()
    sync_cluster(cluster)
    assert read_stats(cluster.config).inodes_read - inodes_read < 100
    assert_backup_equals_source(cluster)


def test_resync_runs_once_if_its_request_outlives_its_commit(cluster):
    state = SourceState(open_source(cluster.config), cluster.config.replication.consumer)
    state.request_resync(ROOT_FID)
    requests = state.read_controls().resync_requests
    sync_cluster(cluster)
    # This is the state after a coordinator has died between the commit and the removal.
    cluster.kill_node("sender0")
    state.update_controls(lambda _: {"resync_requests": requests})
    inodes_read = read_stats(cluster.config).inodes_read
    cluster.start_nodes()
    sync_cluster(cluster)
    assert read_stats(cluster.config).inodes_read == inodes_read
    assert not state.read_controls().resync_requests


def test_large_xattrs_do_not_exceed_a_message(cluster):
    value = bytes(range(256)) * 255
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/attributes")
        paths = [f"/attributes/{index}" for index in range(2200)]
        fids = client.run_tasks(map(client.paths.mknod, paths))
        for name in ("user.first", "user.second"):
            client.run_tasks(client.paths.setxattr(path, name, value) for path in paths)
        point_id = sync_cluster(cluster)
        with Repository.open(cluster.config.repository).open_point(point_id) as view:
            lengths = view.read_inodes(BitMap64(fids))["xattrs"].bin.size()
        assert (lengths > 2 * len(value)).sum() == len(paths)


def test_shard_restored_from_a_copy_taken_after_the_cut(create_cluster, tmp_path):
    cluster = create_cluster({"replication": MANUAL_CUTS}, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        for index in range(2):
            client.mkdir(f"/{index}", shard_index=index)
        for index in range(2):
            client.write_file(f"/{index}/new", b"x")
            client.rename(f"/{index}/new", f"/{1 - index}/deleted")
        sync_cluster(cluster)
        directory = cluster.get_node("mds1").data_directory
        cluster.kill_node("mds1")
        shutil.copytree(directory, tmp_path / "copy")
        cluster.start_nodes()
        client.unlink("/0/deleted")
        client.unlink("/1/deleted")
        client.write_file("/1/new", b"x")
        client.rename("/1/new", "/0/without-inode")
    cluster.kill_node("mds1")
    shutil.rmtree(directory)
    shutil.move(tmp_path / "copy", directory)
    cluster.start_nodes()
    sync_cluster(cluster)
    cluster.run("restore", tmp_path / "restored")
    assert [path.name for path in sorted((tmp_path / "restored").rglob("*"))] == ["0", "1"]
