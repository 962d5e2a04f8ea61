import os
import time

from fidsync.changelog.records import RecordType
from fidsync.sim.client import fid_api
from tests.sim.file_system import read_content, read_records, take_snapshot


def test_data_is_written_back_after_the_close_record(create_file_system, monkeypatch):
    monkeypatch.setattr(fid_api.random, "uniform", max)
    file_system = create_file_system(shards=1, storage_nodes=1, write_back_seconds=0.2)
    client, source = file_system.client, file_system.source
    fid = client.mknod("/file")
    client.submit_task(client.paths.write_file("/file", b"data"))
    while RecordType.CLOSE not in read_records(source.shards[0])["type"]:
        client.poll_tasks(0.01)
    assert not source.list_open_files()
    assert read_content(take_snapshot(source), fid) == b""
    while client.task_count:
        client.poll_tasks()
    assert read_content(take_snapshot(source), fid) == b"data"


def test_barrier_can_leave_storage_servers_running(create_file_system):
    file_system = create_file_system(shards=1, storage_nodes=1, barrier_stops_storage=False)
    handle = file_system.client.open("/file", os.O_WRONLY | os.O_CREAT)
    barrier = file_system.source.freeze(30)
    file_system.source.create_snapshot("name", barrier)
    file_system.client.write(handle, 0, b"data")
    assert file_system.source.thaw(barrier)


def test_storage_snapshots_follow_the_freeze_of_all_metadata_servers(create_file_system):
    """A snapshot could otherwise have the name of a checkpoint without its data."""
    file_system = create_file_system(shards=2, storage_nodes=1, barrier_stops_storage=False)
    handle = file_system.client.open("/file", os.O_WRONLY | os.O_CREAT)
    barrier = file_system.source.freeze(30, "name")
    file_system.client.write(handle, 0, b"data")
    file_system.source.create_snapshot("name", barrier)
    assert file_system.source.thaw(barrier)
    assert read_content(file_system.source.open_snapshot("name"), handle.fid) == b"data"


def test_barrier_and_mount_take_the_configured_time(create_file_system):
    file_system = create_file_system(1, 1, barrier_seconds=0.1, snapshot_mount_seconds=0.2)
    fid, source = file_system.client.write_file("/file", b"data"), file_system.source
    assert source.thaw(source.freeze(30)) >= 0.09
    start_time = time.monotonic()
    assert read_content(take_snapshot(source), fid) == b"data"
    assert time.monotonic() - start_time >= 0.29
