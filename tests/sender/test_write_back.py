"""A point lists the files whose cached writes it can lack, and `sync` waits for those writes."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pyroaring import BitMap64

from fidsync.control.client import hold_snapshot
from fidsync.repository.format.write_back import WriteBack
from fidsync.sim.client import SimulatorClient, fid_api
from tests.support.backup import MANUAL_CUTS, read_manifest, sync_cluster


def cut_at_once(cluster):
    with hold_snapshot(cluster.config, timeout_seconds=90):
        return read_manifest(cluster).last_point


def start_cluster(create_cluster, write_back_seconds, **replication):
    settings = {
        "replication": MANUAL_CUTS | replication,
        "source": {"write_back_seconds": write_back_seconds},
    }
    return create_cluster(settings, shards=1, storage_nodes=1)


def close_with_cached_data(client, path):
    """The data is written only while the client is polled."""
    fid = client.mknod(path)
    client.submit_task(client.paths.write_file(path, b"data"))
    deadline = time.monotonic() + 0.3
    while time.monotonic() < deadline:
        client.poll_tasks(0.01)
    return fid


@pytest.fixture
def output(tmp_path):
    return tmp_path / "output"


@pytest.fixture(autouse=True)
def write_back_late(monkeypatch):
    monkeypatch.setattr(fid_api.random, "uniform", max)


@pytest.mark.parametrize("backlog_cap_records", [1, 10**6])
def test_restore_names_closed_and_open_files_with_cached_writes(
    create_cluster, output, backlog_cap_records
):
    cluster = start_cluster(create_cluster, 600, backlog_cap_records=backlog_cap_records)
    cut_at_once(cluster)
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/directory")
        closed_fid = close_with_cached_data(client, "/closed")
        client.mknod("/deleted")
        client.unlink("/deleted")
        assert cut_at_once(cluster).unflushed_fids == BitMap64([closed_fid])
        client.open("/open", os.O_WRONLY | os.O_CREAT)
        cut_at_once(cluster)  # Its window lacks the CLOSE record.
    result = cluster.run("restore", "--json", output)
    report = json.loads(result.stdout)
    assert (output / "closed").read_bytes() == b""
    assert "can lack writes that a client had cached" in result.stderr
    assert len(report["unflushed_files"]) + len(report["open_files"]) == 2
    assert "closed" in report["unflushed_files"]


def test_sync_waits_for_the_write_back(create_cluster, output):
    cluster = start_cluster(create_cluster, 2)
    cut_at_once(cluster)
    with SimulatorClient(cluster.config) as client, ThreadPoolExecutor() as executor:
        idle_fid = client.mknod("/idle")
        close_with_cached_data(client, "/closed")
        client.open("/idle", os.O_WRONLY)
        sync = executor.submit(sync_cluster, cluster)
        while client.task_count:
            client.poll_tasks()
        sync.result()
        assert read_manifest(cluster).last_point.unflushed_fids == BitMap64([idle_fid])
    cluster.run("restore", output)
    assert (output / "closed").read_bytes() == b"data"


def test_recent_writes_last_for_the_write_back_time_in_few_sets():
    write_back, recent_writes = WriteBack(duration_ns=100, indexes={}), {}
    for time_ns in range(1000):
        added_fids = BitMap64([time_ns] * (time_ns < 800))
        recent_writes = write_back.update_recent_writes(
            recent_writes, time_ns, added_fids, BitMap64()
        )
        fids = BitMap64().union(*recent_writes.values())
        assert fids >= BitMap64(range(max(time_ns - 99, 0), min(time_ns + 1, 800)))
        assert all(fid > time_ns - 126 for fid in fids)
        assert len(recent_writes) <= 5
    assert not recent_writes


def test_recent_writes_expire_after_the_clock_is_set_back():
    write_back, fids = WriteBack(duration_ns=100, indexes={}), BitMap64([1])
    recent_writes = write_back.update_recent_writes({}, 10**6, fids, BitMap64())
    for time_ns, expected in [(1000, [fids]), (1099, [fids]), (1100, [])]:
        recent_writes = write_back.update_recent_writes(
            recent_writes, time_ns, BitMap64(), BitMap64()
        )
        assert list(recent_writes.values()) == expected


def test_timeout_of_sync_names_the_write_back_time(create_cluster):
    cluster = start_cluster(create_cluster, 600)
    cut_at_once(cluster)
    result = cluster.run("sync", "--timeout", 0.5, expected_exit_code=1)
    assert "source.write_back_seconds = 600" in result.stderr
