"""Replication and failback of a source with a base, through real processes."""

import shutil

from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.tree import read_all_files
from tests.recovery.test_failback import run_failback, run_in_process
from tests.support.backup import assert_backup_equals_source, sync_cluster
from tests.support.failback import check_failback
from tests.support.trees import read_source_tree, read_tree
from tests.support.waiting import wait_until


def list_regular_paths(client):
    return [path for path, _, data in read_all_files(client) if data]


def test_storage_server_that_misses_the_first_cut_and_killed_servers(create_cluster):
    """A server's first list of changes lacks its base files, so the walk must find them."""
    cluster = create_cluster(start=False, base_files=600)
    cluster.start([node for node in cluster.list_nodes() if node.name != "oss1"])
    wait_until(lambda: cluster.read_log("sender0").count("window published") >= 2)
    cluster.start_nodes()
    assert_backup_equals_source(cluster)

    with SimulatorClient(cluster.config) as client:
        paths = list_regular_paths(client)
        client.write_file(paths[0], b"new", offset=10)
        client.rename(paths[1], paths[2])
        client.unlink(paths[3])
    expected = read_source_tree(cluster.config)
    for node in cluster.config.list_source_nodes():
        cluster.kill_node(node.name)
    cluster.start_nodes()
    assert read_source_tree(cluster.config) == expected
    assert_backup_equals_source(cluster)


def test_failback_changes_base_files(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster, live = create_cluster(base_files=600), tmp_path / "live"
    sync_cluster(cluster)
    run_in_process(cluster, "mirror", "--once", "--workers", 1, live)
    run_in_process(cluster, "promote", "--yes", "--workers", 1, "--mirror", live)
    shutil.rmtree(live / "base/run04")
    (live / "base/run03").rename(live / "moved")
    paths = sorted(path for path in live.rglob("*") if path.is_file())
    paths[0].write_bytes(paths[0].read_bytes() + b"appended")
    paths[1].replace(paths[2])
    (live / "link").hardlink_to(paths[3])
    run_failback(cluster, "--from", live)
    check_failback(cluster.config, read_tree(live), [])
    assert_backup_equals_source(cluster)
