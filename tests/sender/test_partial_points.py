"""Neither a large file nor a failed one delays the protection of other subtrees."""

import math
import random
import time
from unittest.mock import Mock

import pytest

from fidsync.config import MonitoringConfig, ReplicationConfig
from fidsync.protocol.receiver import PendingData
from fidsync.sender.backfill.supervisor import JobSupervisor
from fidsync.sender.window.budget import Budget, compute_link_share
from fidsync.sim.client import SimulatorClient
from fidsync.sim.stats import read_stats
from tests.support.backup import (
    assert_backup_equals_source,
    count_sent_bytes,
    read_manifest,
    sync_cluster,
)
from tests.support.waiting import wait_until

SETTINGS = {"min_interval_seconds": 0.2, "max_frozen_fraction": 1, "window_budget_seconds": 0.05}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster({"replication": SETTINGS}, shards=1)
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/home")
        client.mkdir("/output")
    sync_cluster(cluster)
    return cluster


def test_small_file_overtakes_a_burst(cluster, client, tmp_path):
    burst_bytes, initial_bytes = 96 << 20, count_sent_bytes(cluster)
    original_rate = cluster.get_link_settings().bytes_per_second
    cluster.set_link(bytes_per_second=4 << 20)
    client.write_file("/output/burst", random.Random(1).randbytes(burst_bytes))
    wait_until(lambda: read_manifest(cluster).backfill)

    end_index = read_stats(cluster.config).shards[0].current_index
    client.write_file("/home/note", b"7 bytes")
    point_id = cluster.run_json("sync", "--path", "/home")["point_id"]
    assert read_manifest(cluster).newest_point.point_id < point_id
    assert read_stats(cluster.config).shards[0].cleared_index < end_index
    cluster.run("restore", "--path", "/home", tmp_path / "home")
    assert (tmp_path / "home/note").read_bytes() == b"7 bytes"

    cluster.set_link(bytes_per_second=original_rate)
    assert_backup_equals_source(cluster)
    assert burst_bytes < count_sent_bytes(cluster) - initial_bytes < 1.01 * burst_bytes
    client.unlink("/output/burst")
    wait_until(lambda: read_stats(cluster.config).snapshot_count == 0)


def test_window_ends_if_the_link_slows_down_during_a_pack(cluster, client):
    original_rate = cluster.get_link_settings().bytes_per_second
    cluster.set_link(bytes_per_second=25_000)  # Three packs of 1 MiB take longer than `sync` waits.
    try:
        client.write_file("/output/slow", random.Random(2).randbytes(24 << 20))
        sync_cluster(cluster, b"/home")
        assert not read_manifest(cluster).last_point.is_complete
    finally:
        cluster.set_link(bytes_per_second=original_rate)
    client.unlink("/output/slow")
    sync_cluster(cluster)


def test_unreadable_file_stays_pending_until_it_is_repaired(cluster, client):
    fid = client.mknod("/output/unreadable")
    client.set_unreadable("/output/unreadable")
    client.write_file("/output/unreadable", b"data")
    client.write_file("/home/readable", b"data")
    sync_cluster(cluster, b"/home")
    manifest = read_manifest(cluster)
    assert (list(manifest.pending.unreadable_fids), manifest.last_point.pending_file_count) == (
        [fid],
        1,
    )
    client.set_unreadable("/output/unreadable", False)
    assert_backup_equals_source(cluster)


def test_stopped_storage_server_leaves_only_its_files_pending(cluster, client):
    paths = {}
    while len(paths) < 2:  # By the index of the storage server.
        path = f"/output/{len(client.listdir('/output'))}"
        paths[client.write_file(path, b"before") % 2] = path
    sync_cluster(cluster)
    cluster.kill_node("oss1")
    client.write_file(paths[0], b"during", offset=0)
    sync_cluster(cluster, paths[0].encode())
    manifest = read_manifest(cluster)
    assert manifest.last_point.unavailable_servers == ["oss1"]
    assert client.resolve_path(paths[1]) in manifest.position.unread_fids
    cluster.start_nodes()
    assert_backup_equals_source(cluster)


@pytest.mark.parametrize(
    ("remaining_bytes", "window_bytes", "expected"),
    [
        (5000, 100, 400),  # The rest of a quarter, and 2 s.
        (5000, 500, 5),
        (11_120, 100, 100),  # What the job can spare.
        (13_000, 100, 5),
        (20_000, 100, 400),
        (30_000, 100, math.inf),  # The job misses the objective even with the whole link.
    ],
)
def test_link_share_of_a_window(remaining_bytes, window_bytes, expected):
    job_bytes = 1000 - window_bytes
    assert compute_link_share(remaining_bytes, job_bytes, window_bytes, 10, 300) == expected


@pytest.mark.parametrize(("elapsed_seconds", "expected"), [(1, 3), (30, 15), (21_600, 60)])
def test_late_window_has_more_time_for_small_files(elapsed_seconds, expected):
    budget = Budget(ReplicationConfig(), 1, True, max_span_bytes=0, elapsed_seconds=elapsed_seconds)
    assert budget.small_file_seconds == expected


def test_commit_between_two_measurements_does_not_replace_a_job():
    remaining_bytes = iter([100, 50])

    def measure_data(request):
        byte_count = next(remaining_bytes)
        return PendingData(byte_count, open_bytes=byte_count * (request.point_id == 1))

    config = Mock(monitoring=MonitoringConfig())
    supervisor = JobSupervisor(config, None, Mock(call=measure_data), None, None, lambda: 1)
    running = Mock(start_time=time.monotonic(), may_advance=True)
    assert not supervisor._is_cheaper(running, Mock(point_id=1), point_id=2)


@pytest.mark.parametrize(
    ("interval_seconds", "elapsed_seconds", "has_job", "expected"),
    [
        (1, 1, False, 3),
        (1, 11, False, 11),
        (13, 13, False, 13),
        (1, 900, False, 60),
        (1, 11, True, 3),
    ],
)
def test_window_may_send_for_the_time_that_it_covers(
    interval_seconds, elapsed_seconds, has_job, expected
):
    budget = Budget(ReplicationConfig(), interval_seconds, has_job, elapsed_seconds=elapsed_seconds)
    assert budget.data_seconds + budget.extension_seconds == expected
