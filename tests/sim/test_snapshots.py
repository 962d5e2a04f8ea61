import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID, format_fid
from fidsync.errors import UnreachableError
from fidsync.sim import database, segments
from fidsync.sim.client import SimulatorClient
from fidsync.sim.layout import STRIPE_BYTES
from fidsync.sim.metadata import reader as shard_reader
from fidsync.sim.stats import read_stats
from fidsync.source_errors import BarrierError, SnapshotMissingError, UnreadableFileError
from tests.sim.file_system import read_content, read_entries, read_inode, take_cut, take_snapshot
from tests.support.waiting import wait_until


def list_changed_ranges(old_snapshot, snapshot, fid):
    versions = old_snapshot.read_inodes(BitMap64([fid])).select("fid", "data_version")
    return snapshot.list_changed_ranges(versions).select("offset", "length").rows()


@pytest.mark.parametrize("storage_nodes", [1, 3, 10])
def test_snapshots_keep_content_and_report_changed_ranges(
    create_file_system, monkeypatch, storage_nodes
):
    monkeypatch.setattr(segments, "SEGMENT_BYTES", 4096)
    monkeypatch.setattr(database, "MIN_CHECKPOINT_INTERVAL_ROWS", 10)
    file_system = create_file_system(shards=1, storage_nodes=storage_nodes)
    client, generator = file_system.client, random.Random(storage_nodes)
    fid, content = client.mknod("/file"), b""
    history = [(take_snapshot(file_system.source), content)]
    for _ in range(12):
        for _ in range(4):
            offset = max(0, generator.randrange(10) * STRIPE_BYTES + generator.randint(-900, 900))
            if generator.random() < 0.2:
                client.truncate("/file", offset)
                content = content[:offset].ljust(offset, b"\0")
            else:
                data = generator.randbytes(generator.randint(1, 1500))
                client.write_file("/file", data, offset)
                content = (
                    content[:offset].ljust(offset, b"\0") + data + content[offset + len(data) :]
                )
        history.append((take_snapshot(file_system.source), content))

    file_system.restart_servers()
    assert client.read_file("/file") == content
    for index, (snapshot, expected) in enumerate(history):
        assert read_content(snapshot, fid) == expected
        old_snapshot, old_content = generator.choice(history[: index + 1])
        patched = bytearray(old_content[: len(expected)].ljust(len(expected), b"\0"))
        for offset, length in list_changed_ranges(old_snapshot, snapshot, fid):
            patched[offset : offset + length] = expected[offset : offset + length]
        assert patched == expected


def test_sparse_file_costs_only_its_data(file_system):
    client, source = file_system.client, file_system.source
    fid = client.write_file("/sparse", b"end", offset=256 << 40)
    old_snapshot = take_snapshot(source)
    client.chmod("/sparse", 0o600)
    client.rename("/sparse", "/renamed")
    old_version = read_inode(old_snapshot, fid)["data_version"]
    assert read_inode(take_snapshot(source), fid)["data_version"] == old_version
    client.write_file("/renamed", b"start", offset=10)
    snapshot = take_snapshot(source)
    assert snapshot.list_extents(BitMap64([fid])).rows() == [(fid, 10, 5), (fid, 256 << 40, 3)]
    assert list_changed_ranges(old_snapshot, snapshot, fid) == [(10, 5)]


def test_small_appends_are_merged_into_few_extents(file_system):
    client, content = file_system.client, random.Random(0).randbytes(200_000)
    handle = client.open("/log", os.O_WRONLY | os.O_CREAT)
    for offset in range(0, len(content), 1000):
        client.write(handle, offset, content[offset : offset + 1000])
    snapshot = take_snapshot(file_system.source)
    assert read_content(snapshot, handle.fid) == content
    assert len(snapshot.list_extents(BitMap64([handle.fid]))) < 10


def test_deleted_data_is_freed_after_its_snapshot(create_file_system, monkeypatch):
    monkeypatch.setattr(segments, "SEGMENT_BYTES", 1)
    monkeypatch.setattr(database, "MIN_CHECKPOINT_INTERVAL_ROWS", 10)
    file_system = create_file_system(shards=1, storage_nodes=2)
    client, source, content = file_system.client, file_system.source, b"x" * 2 * STRIPE_BYTES
    for index in range(10):
        fid, _ = client.run_tasks(
            client.paths.write_file(f"/{name}{index}", data)
            for name, data in [("large", content), ("small", b"%d" % index)]
        )
    name, _ = take_cut(source)
    client.run_tasks(client.paths.unlink(f"/large{index}") for index in range(10))
    cleaners = [file_system.servers[name].service._cleaner for name in ("oss0", "oss1")]
    wait_until(lambda: all(len(each._dead_segments) >= 10 for each in cleaners))
    file_system.restart_servers()
    assert read_content(source.open_snapshot(name), fid) == content

    source.destroy_snapshot(name)
    wait_until(lambda: file_system.measure_segments("oss") < STRIPE_BYTES)
    assert b"".join(client.read_file(f"/small{index}") for index in range(10)) == b"0123456789"


def test_overwritten_data_is_freed_without_checkpoint(create_file_system, monkeypatch):
    monkeypatch.setattr(segments, "SEGMENT_BYTES", 2 * STRIPE_BYTES)
    file_system = create_file_system(shards=1, storage_nodes=1)
    client, generator = file_system.client, random.Random(0)
    old_content = generator.randbytes(STRIPE_BYTES)
    fid = client.write_file("/checkpoint", old_content)
    snapshot = take_snapshot(file_system.source)
    content = bytearray(old_content)
    for margin in range(0, 150_000, 5_000):  # Each write leaves both ends of the previous one.
        data = generator.randbytes(STRIPE_BYTES - 2 * margin)
        client.write_file("/checkpoint", data, offset=margin)
        content[margin : margin + len(data)] = data
    wait_until(lambda: file_system.measure_segments("oss") < 5 * STRIPE_BYTES)
    file_system.restart_servers()
    assert read_content(snapshot, fid) == old_content
    assert client.read_file("/checkpoint") == content


def test_listing_is_paged_and_isolated_from_later_changes(file_system, monkeypatch):
    monkeypatch.setattr(shard_reader, "ENTRIES_PER_PAGE", 4)
    client, source = file_system.client, file_system.source
    expected = {(ROOT_FID, b"%d" % index, client.mknod(str(index))) for index in range(10)}
    name, _ = take_cut(source)
    snapshot = source.open_snapshot(name)
    client.rename("/0", "/new")
    pages = snapshot.list_directories(BitMap64([ROOT_FID]))
    first_page = next(pages)
    client.rename("/8", "/9")
    assert len(first_page) == 4
    assert sorted(pl.concat([first_page, *pages]).rows()) == sorted(expected)

    pages = snapshot.list_directories(BitMap64([ROOT_FID]))
    next(pages)
    file_system.restart_servers()
    with pytest.raises(UnreachableError):
        list(pages)
    assert read_entries(snapshot) == expected
    source.destroy_snapshot(name)
    with pytest.raises(SnapshotMissingError):
        read_entries(snapshot)


def test_barrier_blocks_metadata_and_data_until_thaw(file_system):
    client, source = file_system.client, file_system.source
    handle = client.open("/file", os.O_WRONLY | os.O_CREAT)
    barrier = source.freeze(60)
    with pytest.raises(BarrierError):
        source.freeze(60)
    source.create_snapshot("name", barrier)
    tasks = [client.fids.write(handle, 0, b"data"), client.paths.mknod("/other")]
    with ThreadPoolExecutor() as executor, SimulatorClient(file_system.config) as reader:
        executor.submit(client.run_tasks, tasks)
        time.sleep(0.3)
        assert (reader.read(handle.fid), len(reader.listdir("/"))) == (b"", 1)
        assert source.thaw(barrier)
    assert (client.read(handle.fid), len(client.listdir("/"))) == (b"data", 2)
    assert read_stats(file_system.config).frozen_seconds >= 0.3


def test_barrier_does_not_hold_after_timeout_or_restart(file_system):
    barrier = file_system.source.freeze(0.2)
    file_system.client.mknod("/file")
    assert not file_system.source.thaw(barrier)
    barrier = file_system.source.freeze(60)
    file_system.source.create_snapshot("name", barrier)
    file_system.stop_servers("oss1")
    file_system.start_servers()
    assert not file_system.source.thaw(barrier)


def test_unreachable_server_is_an_error_and_ends_the_barrier(create_file_system):
    file_system = create_file_system(storage_nodes=1)
    fid = file_system.client.write_file("/file", b"data")
    snapshot = take_snapshot(file_system.source)
    file_system.stop_servers("oss0")
    barrier = file_system.source.freeze(60)
    with pytest.raises(UnreachableError):
        file_system.source.create_snapshot("name", barrier)
    with pytest.raises(UnreachableError):
        read_inode(snapshot, fid)
    file_system.start_servers()
    assert read_content(take_snapshot(file_system.source), fid) == b"data"


def test_unreadable_file_is_reported_by_fid(file_system):
    fid = file_system.client.write_file("/file", b"data")
    snapshot = take_snapshot(file_system.source)
    file_system.client.set_unreadable("/file")
    with pytest.raises(UnreadableFileError, match=format_fid(fid)):
        read_content(snapshot, fid)
    file_system.client.set_unreadable("/file", False)
    assert read_content(snapshot, fid) == b"data"
    stats = read_stats(file_system.config)
    assert (stats.snapshot_count, stats.inodes_read, stats.bytes_read) == (1, 2, 4)
