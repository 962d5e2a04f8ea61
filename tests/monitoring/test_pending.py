"""What `status` and the metrics show while points are partial."""

import random

import pytest

from fidsync.monitoring.reader import StatusReader
from tests.monitoring.test_service import scrape_metrics
from tests.support.backup import sync_cluster
from tests.support.waiting import wait_until

SETTINGS = {
    "replication": {"min_interval_seconds": 0.2, "max_frozen_fraction": 1},
    "monitoring": {"poll_interval_seconds": 0.5},
}
CAP = 100
UID = 54321
MIB = 1 << 20
MARKER = random.Random(3).randbytes(1000)
USAGE_TIMEOUT_SECONDS = 180  # The leader repeats a query only after 20 times its duration.


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster(SETTINGS, shards=1, storage_nodes=1, backlog_cap=CAP)
    sync_cluster(cluster)
    return cluster


def write_file(client, path, data):
    client.mkdir(path.rpartition("/")[0])
    client.run_task(client.fids.set_attributes(client.mknod(path), uid=UID))
    client.write_file(path, data)


def test_sent_data_is_attributed_to_its_first_file_even_after_deletion(cluster, client):
    data = random.Random(1).randbytes(10 * MIB)
    write_file(client, "/ocean/output", data[: 8 * MIB])
    write_file(client, "/scratch/temporary", data[8 * MIB :])
    sync_cluster(cluster)
    client.unlink("/scratch/temporary")
    cluster.run("pause")  # So that one window has the whole copy.
    write_file(client, "/copy/output", data[: 8 * MIB])
    write_file(client, "/ocean/later/marker", MARKER)  # A cached result lacks it.
    cluster.run("resume")
    sync_cluster(cluster)

    status = cluster.run_json("status")
    expected_usage = {
        "byte_count": 10 * MIB + len(MARKER),
        "directories": [
            {"path": "/ocean", "byte_count": 8 * MIB + len(MARKER)},
            {"path": "/scratch", "byte_count": 2 * MIB},
        ],
        "owners": [{"uid": UID, "byte_count": 10 * MIB + len(MARKER), "name": None}],
    }
    wait_until(
        lambda: (cluster.run_json("status")["link_usage"] or {}).get("sent") == expected_usage,
        USAGE_TIMEOUT_SECONDS,
    )
    assert (status["pending_file_count"], status["pending_bytes"]) == (0, 0)
    assert status["partial_point_age_seconds"] == status["point_age_seconds"]
    assert status["certificate_seconds_left"] > 30 * 86400
    reader = StatusReader(cluster.config, flag_timeout_seconds=1)
    wait_until(lambda: 10 * MIB < (reader.read_status().repository_bytes or 0) < 11 * MIB)


def test_unreadable_file_is_named_and_flagged_above_the_cap(cluster, client):
    path = "/ice/bad\nname"
    write_file(client, path, b"")
    client.mkdir("/home")
    sync_cluster(cluster)
    client.set_unreadable(path)
    for _ in range(2):
        client.write_file(path, random.Random(2).randbytes(MIB))
        sync_cluster(cluster, b"/home")

    text = cluster.run("status").stdout
    assert "Pending:         1.0 MB in 1 file\n" in text
    assert r"files_unreadable: the source cannot read /ice/bad\nname;" in text
    expected_text = "Most pending data:\n         1.0 MB  100%  /ice\n"
    wait_until(lambda: expected_text in cluster.run("status").stdout, USAGE_TIMEOUT_SECONDS)
    expected_metrics = {"fidsync_pending_files 1.0", 'fidsync_alert{name="files_unreadable"} 1.0'}
    wait_until(lambda: expected_metrics <= set(scrape_metrics(cluster.config.receivers[0])))

    for batch_index in range(2):  # Each is below the cap, so no record needs a flag of its own.
        for index in range(CAP // 2):
            client.mknod(f"/home/{batch_index}-{index}")
        sync_cluster(cluster, b"/home")
    reader = StatusReader(cluster.config, flag_timeout_seconds=10)
    wait_until(lambda: reader.read_status().resync_subtrees == [path.encode()])
    status = reader.read_status()
    assert (status.state, status.pending_bytes) == ("resync_required", MIB)
    assert status.partial_point_age_seconds < status.point_age_seconds

    client.set_unreadable(path, False)
    sync_cluster(cluster)
    assert cluster.run_json("status")["alerts"] == []


def test_state_after_promotion(cluster):
    cluster.run("promote", "--yes")
    assert cluster.run_json("status", expected_exit_code=3)["state"] == "promoted"
