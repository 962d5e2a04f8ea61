"""A server that has lost published data is retired before an operator accepts that."""

import shutil

from tests.regressions.test_source_rollback import write_files
from tests.support.backup import assert_backup_equals_source, sync_cluster
from tests.support.cli import run_fidsync
from tests.support.waiting import wait_until


def test_retirement_does_not_accept_a_rollback(create_cluster, tmp_path):
    def wait_for_refusal():
        cluster.kill_node("sender0")
        log_length = len(cluster.read_log("sender0"))
        cluster.start_nodes()
        wait_until(lambda: "oss1 was rolled back" in cluster.read_log("sender0")[log_length:])

    cluster = create_cluster(shards=1, storage_nodes=1)
    sync_cluster(cluster)
    run_fidsync("cluster", "up", cluster.directory, "--storage-nodes", 2)
    data_directory = cluster.get_node("oss1").data_directory
    cluster.kill_node("oss1")
    shutil.copytree(data_directory, tmp_path / "empty")
    cluster.start_nodes()
    write_files(cluster, [f"/{index}" for index in range(20)], length=100)
    for _ in range(3):
        sync_cluster(cluster)
    cluster.kill_node("oss1")
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "empty", data_directory)
    wait_for_refusal()
    run_fidsync("cluster", "up", cluster.directory, "--retire", "oss1")
    wait_for_refusal()
    cluster.run("promote", "--yes")
    cluster.run("failback", "--no-copy")
    assert_backup_equals_source(cluster)
