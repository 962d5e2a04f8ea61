"""How many calls a cut and the inode tasks of a window make to many storage servers."""

import collections
import contextlib

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import union_bitmaps
from fidsync.errors import UnreachableError
from fidsync.rpc.client import Client
from fidsync.sender.window.partitions import regroup_by_server
from fidsync.sim import messages
from fidsync.source.factory import open_source
from fidsync.source_errors import BarrierConflictError
from tests.faults.wrapping import patch_function
from tests.sim.file_system import take_snapshot

SERVER_COUNT = 16


@pytest.fixture
def file_system(create_file_system):
    return create_file_system(shards=2, storage_nodes=SERVER_COUNT)


@contextlib.contextmanager
def count_requests(source):
    def count_request(original, client, request):
        if client in source._servers.storage_names:
            counts[type(getattr(request, "request", request))] += 1
        return original(client, request)

    counts = collections.Counter()
    with patch_function(Client, "send_request", count_request):
        yield counts


def test_barrier_has_two_rounds_through_the_relays(file_system):
    source = file_system.source
    with count_requests(source) as counts:
        source.create_snapshot("name", barrier := source.freeze(30, "name"))
        assert source.thaw(barrier)
    assert counts == {messages.FreezeAndSnapshot: 4, messages.Thaw: 4}


def test_cut_that_meets_another_barrier_leaves_no_snapshot_and_no_frozen_server(file_system):
    source = file_system.source
    with contextlib.closing(open_source(file_system.config)) as other_source:
        other_barrier = other_source.freeze(30)
        with pytest.raises(BarrierConflictError):
            source.freeze(30, "name")
        assert source.list_snapshots() == []
        assert other_source.thaw(other_barrier)
    assert not any(server.service.barrier.generation for server in file_system.servers.values())
    source.create_snapshot("name", barrier := source.freeze(30, "name"))
    assert source.thaw(barrier)


def test_dead_relay_ends_the_barrier_on_all_other_servers(file_system):
    source = file_system.source
    relay = min(source._servers.storage_servers, key=lambda server: server.address)
    file_system.stop_servers(source._servers.storage_names[relay])
    barrier = source.freeze(30, "name")
    with pytest.raises(UnreachableError):
        source.create_snapshot("name", barrier)
    assert not any(server.service.barrier.generation for server in file_system.servers.values())
    assert source.thaw(barrier) is None


def test_inode_tasks_together_call_each_storage_server_about_once(file_system):
    fids = BitMap64(file_system.client.write_file(f"/{index}", b"data") for index in range(128))
    snapshot = take_snapshot(file_system.source)
    ranges = [fids[start : start + 32] for start in range(0, len(fids), 32)]
    parts = regroup_by_server(ranges, snapshot.split_by_server)
    assert list(map(len, parts)) == [32] * 4
    assert union_bitmaps(parts) == fids
    with count_requests(file_system.source) as counts:
        assert sum(len(snapshot.read_inodes(part)) for part in parts) == len(fids)
    assert counts[messages.ReadObjects] < SERVER_COUNT + len(parts)


def test_host_with_only_the_backup_key_counts_the_bytes_of_many_servers(file_system):
    file_system.client.write_file("/file", b"data")
    config = replace(file_system.config, primary_tls=file_system.config.backup_tls)
    with contextlib.closing(open_source(config)) as source:
        assert source.count_bytes() == 4
