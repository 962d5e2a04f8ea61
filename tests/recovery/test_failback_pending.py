"""A failback to the former primary, from a tree that lacks what a partial point has pending."""

import pytest

from fidsync.control.client import request_sync
from fidsync.sim.client import SimulatorClient
from tests.recovery.test_failback import isolate_index  # noqa: F401
from tests.recovery.test_failback_damage import MOVED_PREFIX
from tests.support.backup import MANUAL_CUTS


@pytest.mark.parametrize("is_mirror", [True, False])
def test_files_below_a_pending_directory_are_not_deleted(create_cluster, tmp_path, is_mirror):
    settings = {"replication": MANUAL_CUTS, "paths": {"exclude": ["/run/*/tmp"]}}
    cluster, live = create_cluster(settings, shards=1, storage_nodes=1), tmp_path / "live"
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/output")
        for parent in ("/run", "/current"):
            for path in (parent, *(f"{parent}/{index}" for index in range(8))):
                client.mkdir(path)
        client.write_file("/run/7/old", b"old")
        request_sync(cluster.config, 120)
        if is_mirror:
            cluster.run("mirror", "--once", "--workers=1", live)
        cluster.kill_node("sender0")
        cluster.update_settings({"replication": {"walk_inodes_per_window": 1}})
        client.rename("/current", "/previous")
        client.rename("/run", "/current")
        client.write_file("/current/7/new", b"new")
        cluster.start_nodes()
        cluster.run("sync", "--path", "/output")
        cluster.kill_node("sender0")
        if is_mirror:
            cluster.run("promote", "--yes", "--partial", "--mirror", live, expected_exit_code=3)
        else:
            cluster.run("promote", "--yes")
            cluster.run("restore", "--partial", "--workers=1", live, expected_exit_code=3)
        report = cluster.run_json("failback", "--from", live, "--allow-smaller")
        changes = {item["path"]: item["change"] for item in report["unreplicated_changes"]}
        assert changes["/current/7/old"] == "pending"
        for name in ("old", "new"):
            assert client.read_file(f"{MOVED_PREFIX}/current/7/{name}") == name.encode()


def test_files_that_only_the_last_point_excludes_are_not_deleted(create_cluster, tmp_path):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=2)
    names, live = ("file.tmp", "abandoned"), tmp_path / "live"
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/output")
        for name in names:
            client.write_file(name, name.encode())
        request_sync(cluster.config, 120)
        cluster.run("exclude", "/abandoned")
        for name in ("sender0", "oss1"):
            cluster.kill_node(name)
        cluster.update_settings({"paths": {"exclude": ["*.tmp"]}})
        cluster.start_nodes("sender0")
        cluster.run("sync", "--path", "/output")
        cluster.run("promote", "--yes")
        cluster.run("restore", "--partial", "--workers=1", live, expected_exit_code=3)
        cluster.start_nodes()
        cluster.run("failback", "--from", live, "--allow-smaller")
        for name in names:
            assert client.read_file(f"{MOVED_PREFIX}/{name}") == name.encode()


def test_pending_file_is_reported_neither_as_foreign_nor_as_inconsistent(create_cluster, tmp_path):
    settings = {"replication": MANUAL_CUTS, "paths": {"exclude": ["*.tmp"]}}
    cluster, live = create_cluster(settings, shards=1, storage_nodes=2), tmp_path / "live"
    with SimulatorClient(cluster.config) as client:
        for path in ("/idle", "/run", "/links"):
            client.mkdir(path)
        for path in ("/run/input", "/linked"):
            client.write_file(path, b"x" * (3 << 20))  # It has stripes on both storage servers.
        request_sync(cluster.config, 120)
        cluster.run("mirror", "--once", "--workers=1", live)
        cluster.kill_node("oss1")
        client.chmod("/run/input", 0o600)
        client.rename("/run", "/done")
        client.link("/linked", "/links/linked.tmp")
    cluster.run("sync", "--path", "/idle")
    result = cluster.run("promote", "--yes", "--partial", "--mirror", live, expected_exit_code=3)
    assert (live / "done/input").exists()
    (live / "links").rmdir()
    cluster.start_nodes()
    assert not cluster.run_json("failback", "--from", live)["inconsistent_paths"]
    assert "not in the backup" not in result.stderr
