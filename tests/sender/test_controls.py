"""The commands that control running replication."""

import random
import re
import time

import pytest

from fidsync.control.client import hold_snapshot, request_sync
from fidsync.sim.stats import read_stats
from fidsync.source.factory import open_source
from tests.support.waiting import wait_until

BACKLOG_CAP = 100
DAY_NAMES = ("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun")


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(senders=2, backlog_cap=BACKLOG_CAP)


def list_backlogs(cluster):
    return [
        shard.current_index - shard.cleared_index for shard in read_stats(cluster.config).shards
    ]


def test_pause_survives_restart_and_keeps_backlog_cap(cluster, client):
    point_id = request_sync(cluster.config, timeout_seconds=60)
    cluster.run("pause")
    for name in ("sender0", "sender1"):
        cluster.kill_node(name)
    cluster.start_nodes()
    assert cluster.get_status()["state"] == "paused"
    client.run_tasks(client.paths.write_file(f"/paused{index}", b"x") for index in range(300))
    wait_until(lambda: max(list_backlogs(cluster)) <= BACKLOG_CAP)
    assert "paused" in cluster.run("sync", expected_exit_code=1).stderr
    status = cluster.get_status()
    assert (status["state"], status["point_id"]) == ("resync_required", point_id)
    cluster.run("resume")
    cluster.run("verify", "--against-source")


def test_bandwidth_limit_can_be_lifted_during_window(cluster, client):
    assert "0.001 Mbit/s" in cluster.run("limit", "1kbit").stdout
    client.write_file("/limited", random.Random(1).randbytes(1 << 20))
    assert "no recovery point" in cluster.run("sync", "--timeout", 2, expected_exit_code=1).stderr
    cluster.run("limit", "off")
    cluster.run("sync", "--timeout", 60)


def test_scheduled_limit_applies_only_during_its_period(cluster, client):
    today, other_day = (DAY_NAMES[(time.gmtime().tm_wday + days) % 7] for days in (0, 3))
    assert (
        "is off" in cluster.run("limit", "1kbit", "--during", f"{other_day} 0:00-24:00 UTC").stdout
    )
    client.write_file("/unlimited", random.Random(2).randbytes(1 << 20))
    cluster.run("sync", "--timeout", 60)

    period = f"{today}-{other_day} 00:00-24:00 UTC"
    cluster.run("limit", "2kbit", "--during", period)
    assert "is 0.002 Mbit/s" in cluster.run("limit", "off").stdout
    assert cluster.get_status()["max_bytes_per_second"] == 250
    client.write_file("/scheduled", random.Random(3).randbytes(1 << 20))
    assert "no recovery point" in cluster.run("sync", "--timeout", 2, expected_exit_code=1).stderr
    cluster.run("limit", "off", "--during", period)
    cluster.run("sync", "--timeout", 60)
    assert (
        "no limit" in cluster.run("limit", "off", "--during", period, expected_exit_code=2).stderr
    )


def test_unreadable_file_prevents_complete_points_until_excluded(cluster, client, tmp_path):
    cluster.run("pause")
    client.write_file("/damaged", b"data")
    client.set_unreadable("/damaged")
    cluster.run("resume")
    wait_until(lambda: "/damaged" in str(cluster.get_status()))
    cluster.run("exclude", "/damaged")
    request_sync(cluster.config, timeout_seconds=60)
    result = cluster.run("restore", tmp_path / "excluded", expected_exit_code=3)
    assert re.search("excluded .*damaged", result.stderr)

    client.set_unreadable("/damaged", False)
    assert "Excluded files: 0" in cluster.run("exclude", "--remove", "/damaged").stdout
    request_sync(cluster.config, timeout_seconds=60)
    cluster.run("restore", tmp_path / "included")
    assert (tmp_path / "included" / "damaged").read_bytes() == b"data"


def test_resync_reads_only_its_subtree(cluster, client):
    for name in ("selected", "idle"):
        client.mkdir(f"/{name}")
        client.run_tasks(client.paths.write_file(f"/{name}/{index}", b"x") for index in range(50))
    for _ in range(2):  # The second window reads the FIDs that the first one carried over.
        request_sync(cluster.config, timeout_seconds=60)
    before = read_stats(cluster.config)
    cluster.run("resync", "/selected")
    request_sync(cluster.config, timeout_seconds=60)
    after = read_stats(cluster.config)
    assert 50 < after.inodes_read - before.inodes_read < 60
    assert after.bytes_read == before.bytes_read
    assert "does not exist" in cluster.run("resync", "/absent", expected_exit_code=2).stderr
    assert "not of the form" in cluster.run("resync", "0xzz", expected_exit_code=2).stderr


def test_deregister_releases_source_and_resume_sends_only_differences(cluster, client):
    client.write_file("/unchanged", bytes(50_000))
    request_sync(cluster.config, timeout_seconds=60)
    cluster.run("deregister", "--yes")
    client.write_file("/unlogged", b"data")
    source = open_source(cluster.config)
    consumer = cluster.config.replication.consumer
    assert [shard.get_log_state(consumer).consumer for shard in source.shards] == [None, None]
    assert source.list_snapshots() == []

    bytes_read = read_stats(cluster.config).bytes_read
    cluster.run("resume")
    request_sync(cluster.config, timeout_seconds=60)
    assert read_stats(cluster.config).bytes_read - bytes_read == len(b"data")
    cluster.run("verify", "--against-source")


def test_deregister_names_a_stopped_server_that_keeps_its_snapshots(create_cluster):
    cluster = create_cluster(shards=1, storage_nodes=1)
    with hold_snapshot(cluster.config, 120):
        cluster.kill_node("sender0")
    cluster.kill_node("oss0")
    assert "remain on oss0" in cluster.run("deregister", "--yes", expected_exit_code=1).stderr
    cluster.start_nodes("oss0")
    cluster.run("deregister", "--yes")
    assert read_stats(cluster.config).snapshot_count == 0
