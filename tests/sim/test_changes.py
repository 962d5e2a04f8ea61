import random
import shutil
import threading

import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import UnreachableError
from fidsync.sim import database, versions
from fidsync.sim.client import SimulatorClient
from fidsync.sim.layout import STRIPE_BYTES
from fidsync.sim.metadata import reader
from fidsync.source.simulator import servers
from fidsync.source_errors import BatchTooLargeError
from tests.sim.file_system import CONSUMER, read_content, read_entries, take_snapshot
from tests.support.waiting import wait_until


class Cut:
    def __init__(self, source, previous=None):
        barrier = source.freeze(30)
        self.name = str(barrier.generation)
        source.create_snapshot(self.name, barrier)
        assert source.thaw(barrier)
        self.omitted_names = barrier.unavailable_servers
        self.snapshot = source.open_snapshot(self.name, self.omitted_names)
        changes = source.list_unlogged_changes(previous and previous.cursor, self.name)
        self.cursor, self.written_fids = changes.cursor, set(changes.fids)
        self.rolled_back_servers = changes.rolled_back_servers


def create_file(client, home_index, storage_count):
    while (
        fid := client.write_file(path := f"/{random.random()}", b"data")
    ) % storage_count != home_index:
        client.unlink(path)
    return fid


def write_data(client, fid, offset=0):
    client.run_task(client.fids.write_file(fid, offset, b"more"))


def stop_storage_server(file_system, name):
    file_system.stop_servers(name)
    barrier = file_system.source.freeze(30)
    with pytest.raises(UnreachableError):
        file_system.source.create_snapshot(str(barrier.generation), barrier)
    assert file_system.source.thaw(barrier) is None


def start_storage_servers(file_system):
    file_system.start_servers()
    wait_until(lambda: not file_system.source._servers.list_down_names())


def copy_disk(file_system, name, copy_directory):
    """Return a function that restarts the server from the copy."""
    directory = file_system.servers[name].service.database.directory
    shutil.copytree(directory, copy_directory)

    def restore_disk():
        if name in file_system.servers:
            file_system.stop_servers(name)
        shutil.rmtree(directory)
        shutil.copytree(copy_directory, directory)
        start_storage_servers(file_system)

    return restore_disk


@pytest.fixture(autouse=True)
def shorten_restart_timeout(monkeypatch):
    monkeypatch.setattr(servers, "RESTART_TIMEOUT_SECONDS", 0)


def test_changes_are_listed_since_any_cut_after_restarts(file_system, monkeypatch):
    monkeypatch.setattr(versions, "FIDS_PER_PAGE", 2)
    monkeypatch.setattr(database, "MIN_CHECKPOINT_INTERVAL_ROWS", 10)
    client, source = file_system.client, file_system.source
    for shard in source.shards:
        shard.deregister_consumer(CONSUMER)
    directory_fid = client.mkdir("/directory")
    fids = [client.write_file(f"/directory/{index}", b"data") for index in range(6)]
    first = Cut(source)
    client.chmod("/directory/0", 0o600)
    client.truncate("/directory/1", 1)
    second = Cut(source, first)
    client.rename("/directory/2", "/directory/3")
    client.setxattr("/directory/5", b"user.a", b"b")
    write_data(client, fids[4], 2 * STRIPE_BYTES)
    source.destroy_snapshot(first.name)
    boot_id = source.shards[0].get_log_state(CONSUMER).boot_id
    file_system.restart_servers()
    third = Cut(source, first)
    client.unlink("/directory/0")
    client.chmod("/directory/4", 0o600)
    file_system.restart_servers()

    assert source.shards[0].get_log_state(CONSUMER).boot_id != boot_id
    assert (second.written_fids, third.written_fids) == ({fids[1]}, {fids[1], fids[4]})
    assert set(second.snapshot.list_changed_inodes(first.cursor)) == {fids[0]}
    expected = {directory_fid, fids[2], fids[5]}
    assert set(third.snapshot.list_changed_inodes(second.cursor)) == expected
    assert set(third.snapshot.list_changed_inodes(first.cursor)) == {fids[0], *expected}
    assert third.snapshot.list_changed_inodes(b"12") is None


def test_all_links_are_listed(file_system, monkeypatch):
    monkeypatch.setattr(reader, "ENTRIES_PER_PAGE", 2)
    client = file_system.client
    fids = [ROOT_FID, client.mkdir("/directory"), client.mknod("/file"), client.mknod("/deleted")]
    for index in range(3):
        client.link("/file", f"/directory/{index}")
    client.unlink("/deleted")
    snapshot = take_snapshot(file_system.source)
    client.unlink("/file")
    assert sorted(snapshot.list_links(BitMap64(fids)).rows()) == sorted(read_entries(snapshot))


def test_large_xattrs_limit_the_batch_but_not_one_inode(file_system, monkeypatch):
    monkeypatch.setattr("fidsync.source.simulator.snapshot.MAX_VARIABLE_FIELD_BYTES", 100)
    fids = [file_system.client.mknod(name) for name in "ab"]
    file_system.client.setxattr("a", b"user.a", bytes(200))
    snapshot = take_snapshot(file_system.source)
    with pytest.raises(BatchTooLargeError):
        snapshot.read_inodes(BitMap64(fids))
    assert len(snapshot.read_inodes(BitMap64(fids[:1]))["xattrs"][0]) > 200


def test_file_with_only_a_hole_on_an_omitted_server_is_unavailable(create_file_system):
    file_system = create_file_system(shards=1, storage_nodes=2)
    fid = create_file(file_system.client, 0, 2)
    file_system.client.run_task(file_system.client.fids.truncate(fid, 2 * STRIPE_BYTES))
    stop_storage_server(file_system, "oss1")
    snapshot = Cut(file_system.source).snapshot
    with pytest.raises(UnreachableError, match="omits storage server oss1"):
        read_content(snapshot, fid)
    assert fid in snapshot.select_unavailable(BitMap64([fid]))


@pytest.mark.parametrize(("storage_count", "down_index"), [(3, 1), (10, 3), (10, 4)])
def test_cuts_omit_a_storage_server_until_it_returns(create_file_system, storage_count, down_index):
    file_system = create_file_system(shards=1, storage_nodes=storage_count)
    client, source, name = file_system.client, file_system.source, f"oss{down_index}"
    home_fid = create_file(client, down_index, storage_count)
    striped_fid, other_fid = (create_file(client, down_index - 1, storage_count) for _ in range(2))
    write_data(client, striped_fid, STRIPE_BYTES)
    first = Cut(source)
    write_data(client, home_fid)
    stop_storage_server(file_system, name)
    cut = Cut(source, first)
    write_data(client, other_fid)
    cut = Cut(source, cut)

    assert (cut.omitted_names, cut.written_fids) == ([name], {other_fid})
    fids = BitMap64([ROOT_FID, home_fid, striped_fid, other_fid, home_fid + 100 * storage_count])
    assert set(cut.snapshot.select_unavailable(fids)) == {home_fid, striped_fid}
    assert first.snapshot.select_unavailable(fids) == cut.snapshot.select_unavailable(fids)
    assert read_content(cut.snapshot, other_fid) == b"more"
    assert len(cut.snapshot.read_inodes(BitMap64([ROOT_FID]))) == 1
    assert 0 < source.get_free_fraction() < 1
    wait_until(lambda: source.count_bytes() == 8)
    source.destroy_snapshot(first.name)
    assert first.name not in source.list_snapshots()

    start_storage_servers(file_system)
    write_data(client, other_fid, STRIPE_BYTES)  # On the server whose versions lag.
    last = Cut(source, cut)
    assert (last.omitted_names, last.written_fids) == ([], {home_fid, other_fid})
    old_versions = cut.snapshot.read_inodes(BitMap64([other_fid]))
    assert last.snapshot.list_changed_ranges(old_versions).rows() == [(other_fid, STRIPE_BYTES, 4)]
    assert first.name in source.list_snapshots()
    with pytest.raises(UnreachableError, match=f"omits storage server {name}"):
        read_content(cut.snapshot, home_fid)


def test_cuts_omit_a_storage_server_whose_disk_hangs(file_system, monkeypatch):
    monkeypatch.setattr(file_system.source._servers, "_deadline_seconds", 1.0)
    log, is_repaired = file_system.servers["oss1"].service.database.log, threading.Event()
    monkeypatch.setattr(log, "_mean_sync_seconds", 1.0)
    monkeypatch.setattr(log, "_sync_file", lambda: is_repaired.wait(30))
    with pytest.raises(UnreachableError, match="deadline"):
        Cut(file_system.source)
    assert Cut(file_system.source).omitted_names == ["oss1"]
    is_repaired.set()
    wait_until(lambda: not Cut(file_system.source).omitted_names)


def test_rollback_of_an_omitted_server_is_reported(file_system, tmp_path):
    first = Cut(file_system.source)
    restore_disk = copy_disk(file_system, "oss1", tmp_path / "copy")
    cut = Cut(file_system.source, first)
    stop_storage_server(file_system, "oss1")
    cut = Cut(file_system.source, cut)
    restore_disk()
    assert Cut(file_system.source, cut).rolled_back_servers == ["oss1"]


def test_client_reads_no_stripe_that_a_rollback_has_detached(file_system, tmp_path):
    home_index = file_system.client.write_file("/file", b"") % len(
        file_system.config.source.storage_servers
    )
    restore_disk = copy_disk(file_system, f"oss{home_index}", tmp_path / "copy")
    file_system.client.write_file("/file", b"x" * (2 << 20))
    restore_disk()
    with SimulatorClient(file_system.config) as client:
        client.truncate("/file", 2 << 20)
        assert client.read_file("/file").count(0) == 2 << 20


@pytest.mark.parametrize("name", ["mds0", "mds1"])
def test_shard_serves_after_losing_a_transaction(file_system, tmp_path, name):
    client = file_system.client
    client.run_task(client.fids.mkdir(ROOT_FID, b"directory", shard_index=1))
    fid = client.write_file("/directory/file", b"data")
    client.rename("/directory/file", "/file")
    first = Cut(file_system.source)
    restore_disk = copy_disk(file_system, name, tmp_path / "copy")
    client.unlink("/file")
    lost_fid = client.symlink("target", "/directory/lost")
    restore_disk()

    with SimulatorClient(file_system.config) as new_client:
        new_fid = new_client.symlink("target", "/directory/new")
    assert new_fid != lost_fid
    snapshot = Cut(file_system.source, first).snapshot
    assert new_fid in snapshot.list_changed_inodes(first.cursor)
    assert ((ROOT_FID, b"file", fid) in read_entries(snapshot)) == (name == "mds0")
    assert len(snapshot.read_inodes(BitMap64([fid]))) == (name == "mds1")
