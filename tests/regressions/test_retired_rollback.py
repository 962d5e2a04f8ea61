"""A server that has lost published data is retired before an operator accepts that."""

import shutil

import pytest

from tests.regressions.test_source_rollback import write_files
from tests.support.backup import assert_backup_equals_source, sync_cluster
from tests.support.cli import run_fidsync
from tests.support.waiting import wait_until


@pytest.mark.parametrize("has_newer_disk", [False, True])
def test_newer_disk_ends_a_rollback_but_retirement_does_not(
    create_cluster, tmp_path, has_newer_disk
):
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
    shutil.move(data_directory, tmp_path / "newer")
    shutil.copytree(tmp_path / "empty", data_directory)
    wait_for_refusal()
    if has_newer_disk:
        cluster.kill_node("oss1")
        shutil.rmtree(data_directory)
        shutil.move(tmp_path / "newer", data_directory)
        cluster.start_nodes()
        assert_backup_equals_source(cluster)
        return
    run_fidsync("cluster", "up", cluster.directory, "--retire", "oss1")
    wait_for_refusal()
    cluster.run("promote", "--yes")
    result = cluster.run("failback", "--index-directory", tmp_path, expected_exit_code=None)
    assert result.returncode and "oss1 was rolled back" in result.stderr
    cluster.run("failback", "--no-copy")
    assert_backup_equals_source(cluster)
