"""A storage server that has lost published data is then retired or stopped."""

import os
import shutil

import pytest

from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client import SimulatorClient
from tests.regressions.test_source_rollback import write_files
from tests.support.backup import (
    MANUAL_CUTS,
    assert_backup_equals_source,
    read_manifest,
    sync_cluster,
)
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


def test_point_before_an_unchecked_retirement_is_held(create_cluster, tmp_path):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=2)
    data_directory, data = cluster.get_node("oss1").data_directory, os.urandom(4 << 20)
    cluster.kill_node("oss1")
    shutil.copytree(data_directory, tmp_path / "empty")
    cluster.start_nodes()
    with SimulatorClient(cluster.config) as client:
        client.write_file("/striped", data)
    for _ in range(3):  # The second window reads the files of the first again.
        point_id = sync_cluster(cluster)
    for name in ("sender0", "oss1"):
        cluster.kill_node(name)
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "empty", data_directory)
    cluster.start_nodes("oss1")
    cluster.configure(ClusterOptions(retired_names=("oss1",)))
    cluster.start()
    for _ in range(2):
        sync_cluster(cluster)
    assert read_manifest(cluster).holds == {f"before-retirement-{point_id}": point_id}
    cluster.run("restore", "--point", point_id, tmp_path / "output")
    assert (tmp_path / "output/striped").read_bytes() == data


@pytest.fixture
def cluster(create_cluster, tmp_path):
    """oss1 has lost its stripes, which a failback has accepted. The sender is down."""
    cluster = create_cluster(shards=1, storage_nodes=1)
    cluster.configure(ClusterOptions(storage_nodes=2))
    cluster.start()
    data_directory = cluster.get_node("oss1").data_directory
    cluster.kill_node("oss1")
    shutil.copytree(data_directory, tmp_path / "empty")
    cluster.start_nodes()
    with SimulatorClient(cluster.config) as client:
        for index in range(8):  # A retirement would replace the lost home of a striped file.
            fid = client.write_file(f"/{index}", b"data")
            if client.fids._servers.membership.list_stripe_servers(fid)[0] == ~0:
                client.write_file(f"/{index}", os.urandom(5 << 19))
    for _ in range(2):
        sync_cluster(cluster)
    cluster.kill_node("oss1")
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "empty", data_directory)
    cluster.start_nodes()
    wait_until(lambda: "oss1 was rolled back" in cluster.read_log("sender0"))
    cluster.kill_node("sender0")
    cluster.run("promote", "--yes")
    cluster.run("failback", "--no-copy")
    return cluster


def publish_one_window(cluster):
    point_id = read_manifest(cluster).last_point_id
    cluster.update_settings(
        {"replication": {"min_interval_seconds": 3600, "walk_inodes_per_window": 1}}
    )
    cluster.start_nodes("sender0")
    wait_until(lambda: read_manifest(cluster).last_point_id > point_id)
    cluster.kill_node("sender0")
    cluster.update_settings({"replication": {"walk_inodes_per_window": 1000}})


@pytest.mark.parametrize("has_comparison_begun", [False, True])
def test_lost_stripes_of_a_retired_server_are_compared(cluster, has_comparison_begun):
    if has_comparison_begun:
        publish_one_window(cluster)
        assert read_manifest(cluster).position.rollback
    cluster.configure(ClusterOptions(retired_names=("oss1",)))
    cluster.start()
    assert_backup_equals_source(cluster)


def test_acceptance_lasts_while_its_server_is_down(cluster):
    cluster.kill_node("oss1")
    publish_one_window(cluster)
    assert read_manifest(cluster).last_point.unavailable_servers == ["oss1"]
    cluster.start_nodes()
    assert_backup_equals_source(cluster)
