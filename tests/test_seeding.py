import random
import shutil

from fidsync.sim.client import SimulatorClient
from tests.support.cli import run_fidsync
from tests.support.trees import assert_restored_tree_equal, read_source_tree
from tests.test_runbook import DATA_BYTES, Runbook, create_results


def test_replication_continues_in_a_moved_repository_with_an_added_server(create_cluster, tmp_path):
    cluster = create_cluster(shards=1, storage_nodes=1)
    create_results(cluster, random.randbytes(DATA_BYTES))
    runbook, url = Runbook(tmp_path), str(tmp_path / "moved")
    runbook.select_cluster(cluster)
    runbook.run_next_block("Seeding, or moving the repository", DESTINATION=url)
    cluster.kill_node("receiver0")
    runbook.run_next_block("Seeding, or moving the repository", DESTINATION=url)
    shutil.rmtree(cluster.config.repository)

    run_fidsync("cluster", "up", cluster.directory, "--repository", url, "--shards", 2)
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/new", shard_index=1)
        client.rename("/results", "/new/results")
    runbook.run_next_block("Adding or retiring a server")
    assert cluster.get_link_counters().bytes_to_backup < DATA_BYTES / 10
    cluster.run("restore", tmp_path / "restored")
    assert_restored_tree_equal(tmp_path / "restored", read_source_tree(cluster.config))
