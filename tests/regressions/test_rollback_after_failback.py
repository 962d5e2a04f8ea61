"""A server returns to a state between the last published cut and the end of a failback."""

import shutil

import pytest

from fidsync.sim.client import SimulatorClient
from tests.recovery.test_failback import run_failback, run_in_process
from tests.support.backup import (
    MANUAL_CUTS,
    assert_backup_equals_source,
    read_manifest,
    sync_cluster,
)
from tests.support.waiting import wait_until


@pytest.mark.parametrize("name", ["mds0", "oss0"])
def test_publication_stops_until_the_rollback_is_accepted(create_cluster, tmp_path, name):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/input", b"input")
    sync_cluster(cluster)
    cluster.kill_node("sender0")
    run_in_process(cluster, "mirror", "--once", "--workers", 1, live := tmp_path / "live")
    run_in_process(cluster, "promote", "--yes", "--workers", 1, "--mirror", live)
    (live / "output").write_bytes(b"only copy")

    directory = cluster.get_node(name).data_directory
    cluster.kill_node(name)
    shutil.copytree(directory, tmp_path / "image")
    cluster.start_nodes(name)
    run_failback(cluster, "--from", live, "--index-directory", tmp_path)
    cluster.kill_node(name)
    shutil.rmtree(directory)
    shutil.move(tmp_path / "image", directory)
    point_id, message = read_manifest(cluster).last_point_id, f"{name} was rolled back to before"
    message = message.replace("mds0", "MDT0000")
    cluster.start()
    wait_until(
        lambda: (
            message in cluster.read_log("sender0")
            or read_manifest(cluster).last_point_id > point_id
        )
    )
    assert read_manifest(cluster).last_point_id == point_id

    run_in_process(cluster, "promote", "--yes")
    run_failback(cluster, "--no-copy", "--index-directory", tmp_path)
    assert_backup_equals_source(cluster)
