"""A client renames a name whose inode a rolled-back shard has lost."""

from pyroaring import BitMap64

from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.regressions.test_retired_rollback import publish_one_window
from tests.regressions.test_source_rollback import lose_changes
from tests.support.backup import MANUAL_CUTS, read_manifest, sync_cluster


def test_name_that_is_renamed_during_the_comparison_is_omitted(create_cluster):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=2, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        parent_fids = [client.mkdir(path, shard_index=1) for path in ("/parent", "/other")]
        for index in range(10):  # The comparison reads these first.
            client.mkdir(f"/{index}", shard_index=0)
    with lose_changes(cluster, ["mds0"]):
        with SimulatorClient(cluster.config) as client:
            client.mkdir("/parent/lost", shard_index=0)
        cluster.start_nodes()
        for _ in range(3):
            sync_cluster(cluster)
    cluster.run("promote", "--yes")
    cluster.run("failback", "--no-copy")
    publish_one_window(cluster)
    position = read_manifest(cluster).position
    assert position.rollback and not position.dangling_fids

    with SimulatorClient(cluster.config) as client:
        client.rename("/parent/lost", "/other/renamed")
    publish_one_window(cluster)
    cluster.start_nodes()
    with Repository.open(cluster.config.repository).open_point(sync_cluster(cluster)) as view:
        assert not any(map(len, view.list_entries(BitMap64(parent_fids))))
        assert [entry[1] for entry in view.manifest.position.dangling_entries] == [b"renamed"]


def test_name_that_is_renamed_in_the_window_that_deletes_its_reused_inode(create_cluster):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=2, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        parent_fids = [client.mkdir(path, shard_index=1) for path in ("/parent", "/other")]
    sync_cluster(cluster)
    with lose_changes(cluster, ["mds0"]):
        with SimulatorClient(cluster.config) as client:
            lost_fid = client.write_file("/lost", b"data")
            client.rename("/lost", "/parent/lost")
        cluster.start_nodes()
        sync_cluster(cluster)
    cluster.run("promote", "--yes")
    cluster.run("failback", "--no-copy")
    cluster.start_nodes()
    sync_cluster(cluster)

    with SimulatorClient(cluster.config) as client:
        assert client.write_file("/new", b"new") == lost_fid
        sync_cluster(cluster)
        client.rename("/parent/lost", "/other/renamed")
        client.unlink("/new")
    with Repository.open(cluster.config.repository).open_point(sync_cluster(cluster)) as view:
        assert not any(map(len, view.list_entries(BitMap64(parent_fids))))
