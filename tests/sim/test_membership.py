"""Servers that join and leave while the others, and their clients, keep an older configuration."""

import contextlib
import itertools
import random

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.cluster.launcher import LocalCluster
from fidsync.cluster.topology import ClusterOptions
from fidsync.errors import FidsyncError
from fidsync.sim import service
from fidsync.sim.layout import STRIPE_BYTES, get_shard_index
from fidsync.source.factory import open_source
from fidsync.source_errors import BarrierError, SnapshotMissingError, UnknownServerError
from tests.sim.file_system import read_content
from tests.sim.test_changes import Cut, copy_disk
from tests.support.waiting import wait_until

DATA = random.Random(1).randbytes(3 * STRIPE_BYTES + 5)


@pytest.fixture
def file_system(create_file_system):
    return create_file_system(shards=2, storage_nodes=2)


@pytest.fixture
def change_servers(file_system, monkeypatch):
    """Return a function that applies options of `cluster up`, and returns an updated source."""
    cluster = LocalCluster(file_system.servers["mds0"].service.database.directory.parents[1])
    monkeypatch.setattr(cluster, "_start_nodes", lambda _: None)
    monkeypatch.setattr(service, "_RETIREMENT_TIMEOUT_SECONDS", 0.3)
    with contextlib.ExitStack() as stack:

        def apply_options(**options):
            cluster.configure(ClusterOptions(**options))
            file_system.config = config = cluster.load_config()
            for name in file_system.servers.keys() - {n.name for n in config.list_source_nodes()}:
                file_system.stop_servers(name)
            file_system.start_servers()
            return stack.enter_context(contextlib.closing(open_source(config)))

        yield apply_options


def test_added_servers_receive_new_files_and_list_all_of_them(file_system, change_servers):
    client, old_source = file_system.client, file_system.source
    old_fid = client.write_file("/old", DATA)
    first = Cut(old_source)
    source = change_servers(shards=3, storage_nodes=10)  # Old servers relay to new ones.
    directory_fid = client.mkdir("/new", shard_index=2)
    new_fids = {client.write_file(f"/new/{index}", DATA[:10]) for index in range(10)}
    striped_fid = client.write_file("/new/striped", DATA)
    client.rename("/new/striped", "/striped")
    assert file_system.servers["oss9"].service.count_files()

    cut = Cut(source, first)
    assert cut.written_fids == {*new_fids, striped_fid}
    changed_fids = cut.snapshot.list_changed_inodes(first.cursor)
    assert set(changed_fids) == {ROOT_FID, directory_fid, *cut.written_fids}
    assert read_content(cut.snapshot, old_fid) == read_content(cut.snapshot, striped_fid) == DATA
    assert read_content(source.open_snapshot(first.name), old_fid) == DATA
    with pytest.raises(UnknownServerError, match="oss9 was added"):
        old_source.freeze(30)
    with pytest.raises(UnknownServerError, match="lacks the source server mds2"):
        old_source.open_snapshot(cut.name).read_inodes(BitMap64([directory_fid]))


@pytest.mark.parametrize("keys", [["name", "address"], ["address"]])
def test_exchanged_servers_are_neither_cut_nor_read(file_system, keys):
    fid = file_system.client.write_file("/file", DATA)
    cut, config = Cut(file_system.source), file_system.config
    nodes = [
        replace(node, **{key: getattr(other, key) for key in keys})
        for node, other in itertools.permutations(config.source.storage_servers)
    ]
    config = replace(config, source=replace(config.source, storage_servers=nodes))
    with contextlib.closing(open_source(config)) as source:
        with pytest.raises(UnknownServerError, match="another position"):
            read_content(source.open_snapshot(cut.name), fid)
        with pytest.raises(UnknownServerError, match="another position"):
            source.freeze(30)


def test_join_just_before_a_barrier_fails_the_cut(file_system, change_servers, monkeypatch):
    servers = file_system.source._servers
    membership = servers.check_membership()
    change_servers(shards=3)
    monkeypatch.setattr(servers, "check_membership", lambda: membership)
    with pytest.raises(BarrierError, match="changed during a cut"):
        file_system.source.freeze(30)


def test_only_empty_servers_retire_and_their_stripes_move(file_system, change_servers):
    client = file_system.client
    directory_fid = client.mkdir("/directory", shard_index=1)
    deleted_fid = client.write_file("/deleted", DATA)
    # Consecutive FIDs have different home servers.
    fids = {path: client.write_file(path, b"") for path in ("/first", "/second")}
    first = Cut(file_system.source)
    for name in ("mds1", "oss0"):
        with pytest.raises(FidsyncError, match=rf"{name} is not empty \(files: 1\)"):
            change_servers(retired_names=(name,))
    client.rmdir("/directory")
    client.unlink("/deleted")
    wait_until(
        lambda: not any(file_system.servers[f"oss{i}"].service.count_files() for i in (0, 1))
    )
    source = change_servers(retired_names=("mds1", "oss0"))
    with pytest.raises(FidsyncError, match="oss1 is the last active storage server"):
        change_servers(retired_names=("oss1",))

    for path in fids:
        client.write_file(path, DATA)
    assert get_shard_index(client.mkdir("/other", shard_index=1)) == 0
    snapshot = Cut(source, first).snapshot
    for path, fid in fids.items():
        assert client.read_file(path) == read_content(snapshot, fid) == DATA
        assert snapshot.list_extents(BitMap64([fid]))["length"].sum() == len(DATA)
    assert snapshot.read_inodes(BitMap64([directory_fid])).is_empty()
    for fid in (directory_fid, deleted_fid):
        with pytest.raises(SnapshotMissingError, match="needs the retired"):
            source.open_snapshot(first.name).read_inodes(BitMap64([fid]))


def test_restored_shard_0_learns_the_membership_again(file_system, change_servers, tmp_path):
    restore_disk = copy_disk(file_system, "mds0", tmp_path / "copy")
    change_servers(storage_nodes=3)
    source = change_servers(shards=3, storage_nodes=4)
    expected = source._servers.check_membership()
    restore_disk()
    wait_until(lambda: file_system.servers["mds0"].service.peers.membership == expected)
