"""The bytes that a change sends follow the bytes that it changed."""

import os
import random

import pytest

from fidsync.sim.stats import read_stats
from tests.support.backup import (
    MANUAL_CUTS,
    assert_backup_equals_source,
    read_manifest,
    sync_cluster,
)

MIB = 1 << 20

generate_bytes = random.Random(1).randbytes


@pytest.fixture(scope="module", params=[True, False], ids=["ranges", "no-ranges"])
def cluster(create_module_cluster, request):
    settings = {"replication": MANUAL_CUTS, "source": {"report_changed_ranges": request.param}}
    cluster = create_module_cluster(settings, shards=1)
    yield cluster
    assert_backup_equals_source(cluster)
    cluster.stop()


def sync_data(cluster):
    """Return the bytes of file data that a `sync` sends."""
    point_id = read_manifest(cluster).last_point_id
    assert sync_cluster(cluster) > point_id
    return read_manifest(cluster).newest_point.stats.data_bytes


@pytest.mark.parametrize("size", [0, 3000, 50_000, 2 * MIB - 700])
def test_append_to_open_file_sends_only_its_bytes(cluster, client, size):
    handle = client.open(f"/log{size}", os.O_CREAT | os.O_WRONLY)
    client.write(handle, 0, generate_bytes(size))
    sync_cluster(cluster)
    sent_bytes = []
    for offset in range(size, size + 6 * 600, 600):
        client.write(handle, offset, generate_bytes(600))
        sent_bytes.append(sync_data(cluster))
    assert sent_bytes == [600] * 6

    # A larger size alone does not prove that the earlier bytes are unchanged.
    client.write(handle, offset + 599, generate_bytes(100))
    sync_cluster(cluster)
    client.close_file(handle)


def test_overwrite_and_truncation_send_no_other_data(cluster, client):
    client.write_file("/large", generate_bytes(3 * MIB))
    sync_cluster(cluster)
    client.write_file("/large", generate_bytes(4096), offset=MIB + 20_000)
    assert sync_data(cluster) == (4096 if cluster.config.source.report_changed_ranges else MIB)
    client.truncate("/large", MIB + 22_000)
    assert sync_data(cluster) <= 22_000
    client.truncate("/large", 4 * MIB)
    assert sync_data(cluster) <= 22_000


def test_copy_under_any_name_sends_almost_no_data(cluster, client):
    data = generate_bytes(4 * MIB + 12_345)
    for start, end in ((0, MIB + 17), (MIB + 17, len(data)), (100_000, 104_000)):
        client.write_file("/original", data[start:end], offset=start)
        sync_cluster(cluster)
    client.mkdir("/elsewhere")
    client.write_file("/elsewhere/first", data)
    client.write_file("/elsewhere/second", data + b"appended")
    assert sync_data(cluster) < 0.01 * len(data)


def test_files_open_for_reading_cost_nothing(cluster, client):
    client.mkdir("/inputs")
    paths = [f"/inputs/{index}" for index in range(50)]
    client.run_tasks(client.paths.write_file(path, b"input") for path in paths)
    sync_cluster(cluster)
    handles = [client.open(path, os.O_RDONLY) for path in paths]
    for _ in range(2):  # The second window reads the FIDs that the first one left to check.
        sync_cluster(cluster)
    inodes_read = read_stats(cluster.config).inodes_read
    sync_cluster(cluster)
    assert read_stats(cluster.config).inodes_read == inodes_read
    assert not read_manifest(cluster).newest_point.open_fids
    for handle in handles:
        client.close_file(handle)
