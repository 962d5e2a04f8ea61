"""Rollbacks of a storage server that no cut detects."""

import os
import shutil

from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client import SimulatorClient
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.recovery.test_failback import run_failback, run_in_process
from tests.support.backup import MANUAL_CUTS, read_manifest, sync_cluster
from tests.support.waiting import wait_until


def save_image(cluster, name, image):
    cluster.kill_node(name)
    shutil.copytree(cluster.get_node(name).data_directory, image)
    cluster.start_nodes(name)


def restore_image(cluster, name, image):
    """The server stays stopped."""
    cluster.kill_node(name)
    shutil.rmtree(directory := cluster.get_node(name).data_directory)
    shutil.move(image, directory)


@mark_known_issue("no cut sees the server between its rollback and retirement")
def test_point_after_a_retirement_equals_the_source(create_cluster, tmp_path):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=2)
    save_image(cluster, "oss1", tmp_path / "image")
    with SimulatorClient(cluster.config) as client:
        client.write_file("/striped", os.urandom(4 << 20))
    for _ in range(3):  # The second window reads the files of the first again.
        sync_cluster(cluster)
    cluster.kill_node("sender0")
    restore_image(cluster, "oss1", tmp_path / "image")
    cluster.start_nodes("oss1")
    cluster.configure(ClusterOptions(retired_names=("oss1",)))
    cluster.start()
    sync_cluster(cluster)
    cluster.run("restore", tmp_path / "output")
    with SimulatorClient(cluster.config) as client:
        is_equal = client.read_file("/striped") == (tmp_path / "output/striped").read_bytes()
    with check_promise():
        assert is_equal


@parametrize_trigger("is_omitted", "the first cut ends the check of the failback's cursor")
def test_rollback_into_a_failback_stops_publication(create_cluster, tmp_path, is_omitted):
    def is_reported():
        return "oss1 was rolled back" in cluster.read_log("sender0")

    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=2)
    sync_cluster(cluster)
    cluster.kill_node("sender0")
    run_in_process(cluster, "mirror", "--once", "--workers", 1, live := tmp_path / "live")
    run_in_process(cluster, "promote", "--yes", "--workers", 1, "--mirror", live)
    (live / "output").write_bytes(os.urandom(4 << 20))
    save_image(cluster, "oss1", tmp_path / "image")
    run_failback(cluster, "--from", live, "--index-directory", tmp_path)
    restore_image(cluster, "oss1", tmp_path / "image")
    point_id = read_manifest(cluster).last_point_id
    if is_omitted:
        cluster.start_nodes("sender0")
        wait_until(lambda: read_manifest(cluster).last_point_id > point_id)
        cluster.kill_node("sender0")  # Each start takes one cut.
        point = read_manifest(cluster).last_point
        assert point.unavailable_servers == ["oss1"]
        point_id = point.point_id
    cluster.start_nodes("oss1")
    cluster.start_nodes("sender0")
    wait_until(lambda: is_reported() or read_manifest(cluster).newest_point.point_id > point_id)
    with check_promise():
        assert is_reported()
