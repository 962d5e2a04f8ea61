"""A repository that has lost its newest commits is valid, but the senders have recorded them."""

import shutil

from fidsync.sim.client import SimulatorClient
from tests.support.backup import MANUAL_CUTS, sync_cluster


def test_verify_compares_the_senders_last_publication(create_cluster, tmp_path):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=1)
    sync_cluster(cluster)
    cluster.kill_node("receiver0")
    shutil.copytree(cluster.config.repository, tmp_path / "older")
    cluster.start_nodes()
    with SimulatorClient(cluster.config) as client:
        client.write_file("/file", b"data")
    sync_cluster(cluster)
    for name in ("sender0", "receiver0"):
        cluster.kill_node(name)
    cluster.run("verify", "--workers=1")

    shutil.rmtree(cluster.config.repository)
    shutil.move(tmp_path / "older", cluster.config.repository)
    assert "was rolled back" in cluster.run("verify", "--workers=1", expected_exit_code=1).stderr
    cluster.kill_node("mds0")
    assert "was not compared" in cluster.run("verify", "--workers=1").stderr
