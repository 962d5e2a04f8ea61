"""The simulator must log no more than Lustre does."""

import os
import stat
import time

import msgspec
import pytest

from fidsync.changelog.records import RecordType
from fidsync.sim import database, segments
from fidsync.sim.messages import ClientEvictedError
from fidsync.sim.metadata import service as metadata_service
from fidsync.source.interface import Consumer
from fidsync.source_errors import ConsumerMissingError
from tests.sim.file_system import CONSUMER, read_records
from tests.support.waiting import wait_until


def consume_records(source):
    """Return the shard index and the type of each uncleared record, and clear them all."""
    records = []
    for index, shard in enumerate(source.shards):
        records += [(index, RecordType(value).name) for value in read_records(shard)["type"]]
        shard.clear_records(CONSUMER, 0)
    return records


def test_each_operation_is_logged_once_on_the_shard_that_lustre_chooses(file_system):
    client = file_system.client
    for function, arguments, expected in [
        (client.mkdir, ("/one", 0o755, 1), [(1, "MKDIR")]),
        (client.mkdir, ("/two", 0o755, 2), [(2, "MKDIR")]),
        (client.write_file, ("/one/a", b"x"), [(1, "CREATE"), (1, "OPEN"), (1, "CLOSE")]),
        (client.rename, ("/one/a", "/two/a"), [(2, "RENAME")]),
        (client.link, ("/two/a", "/a"), [(0, "HARDLINK")]),
        (client.rename, ("/two/a", "/a"), []),
        (client.read_file, ("/a",), []),
        (client.truncate, ("/a", 5), [(1, "TRUNC")]),
        (client.chmod, ("/a", 0o600), [(1, "SETATTR")]),
        (client.setxattr, ("/a", "user.a", b""), [(1, "SETXATTR")]),
        (client.unlink, ("/two/a",), [(1, "UNLINK")]),
        (client.mknod, ("/two/fifo", stat.S_IFIFO), [(2, "MKNOD")]),
        (client.rename, ("/two/fifo", "/a"), [(1, "RENAME")]),
        (client.symlink, ("a", "/one/b"), [(1, "SOFTLINK")]),
        (client.rmdir, ("/two",), [(2, "RMDIR")]),
    ]:
        function(*arguments)
        assert consume_records(file_system.source) == expected, arguments


def test_writes_and_overlapping_opens_are_not_logged(file_system):
    client, source = file_system.client, file_system.source
    handle = client.open("/log", os.O_WRONLY | os.O_CREAT)
    consume_records(source)
    client.write(handle, 0, b"first")
    client.write_file("/log", b"second", offset=5)
    assert consume_records(source) == []
    assert list(source.list_open_files()) == [handle.fid]


def test_time_change_is_suppressed_until_a_clear_is_accepted(file_system):
    client, shard = file_system.client, file_system.source.shards[0]
    for name in "abc":
        client.mknod(name)
    shard.clear_records(CONSUMER, 2)
    for end_index, expected_index in [(None, 4), (None, 4), (1, 4), (2, 5)]:
        if end_index:
            shard.clear_records(CONSUMER, end_index)
        client.utime("/a", 1)
        assert shard.get_log_state(CONSUMER).current_index == expected_index


def test_close_during_barrier_succeeds_without_record(file_system):
    client, source = file_system.client, file_system.source
    handle = client.open("/log", os.O_WRONLY | os.O_CREAT)
    consume_records(source)
    barrier = source.freeze(60)
    client.close_file(handle)
    assert source.thaw(barrier)
    assert not source.list_open_files()
    assert consume_records(source) == []


def test_evicted_client_loses_close_and_cannot_write(file_system, monkeypatch):
    client, source = file_system.client, file_system.source
    handle = client.open("/log", os.O_WRONLY | os.O_CREAT)
    consume_records(source)
    monkeypatch.setattr(metadata_service, "LEASE_TIMEOUT_INTERVALS", 1)
    wait_until(lambda: not source.list_open_files())
    assert consume_records(source) == []
    with pytest.raises(ClientEvictedError):
        client.write(handle, 0, b"unlogged")


def test_records_are_purged_up_to_the_slowest_consumer(file_system):
    client, shard = file_system.client, file_system.source.shards[0]
    shard.register_consumer("other")
    client.run_tasks(client.paths.mknod("x" * length) for length in range(1, 11))
    shard.clear_records(CONSUMER, 8)
    shard.clear_records("other", 3)
    assert read_records(shard, 0, 6)["index"].to_list() == [4, 5, 6]
    shard.deregister_consumer("other")
    file_system.restart_servers()
    assert read_records(shard)["index"].to_list() == [9, 10]
    assert read_records(shard, 0, 6).is_empty()
    shard.deregister_consumer(CONSUMER)
    client.mknod("/unlogged")
    assert shard.get_log_state(CONSUMER).current_index == 10


def test_consumer_is_deregistered_above_the_emergency_limit(create_file_system):
    file_system = create_file_system(emergency_record_limit=2)
    shard = file_system.source.shards[0]
    for name in "abc":
        assert shard.get_log_state(CONSUMER).consumer.registration_id == 1
        file_system.client.mknod(name)
    with pytest.raises(ConsumerMissingError):
        shard.clear_records(CONSUMER, 1)
    shard.register_consumer(CONSUMER)
    assert shard.get_log_state(CONSUMER).consumer == Consumer(registration_id=2, position=3)


def test_purge_frees_disk_space(create_file_system, monkeypatch):
    monkeypatch.setattr(segments, "SEGMENT_BYTES", 1)
    monkeypatch.setattr(database, "MIN_CHECKPOINT_INTERVAL_ROWS", 10)
    file_system = create_file_system(shards=1)
    shard = file_system.source.shards[0]
    for _ in range(50):
        file_system.client.chmod("/", 0o755)
    assert len(read_records(shard)) == 50
    assert file_system.measure_segments("mds") > 50 * 100
    shard.clear_records(CONSUMER, 50)
    wait_until(lambda: file_system.measure_segments("mds") < 1000)


def test_record_times_follow_the_skewed_clock(file_system):
    nodes = file_system.config.source.metadata_servers
    nodes[0] = msgspec.structs.replace(nodes[0], clock_skew_seconds=-3600.0)
    file_system.restart_servers()
    file_system.client.mknod("/file")
    record = file_system.source.shards[0].read_records(0, 1)
    seconds = int.from_bytes(record[24:32], "little") >> 30
    assert seconds == pytest.approx(time.time() - 3600, abs=300)
