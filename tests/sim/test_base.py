"""The shape and the configuration of a base. `test_base_model.py` covers changes to it."""

import contextlib
import errno
import os
import random
import stat
from collections import Counter

import numpy as np
import polars as pl
import pytest
import zstandard
from blake3 import blake3
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, has_file_type, to_bitmap
from fidsync.changelog.fid import ROOT_FID
from fidsync.cluster.topology import ClusterOptions
from fidsync.config import MAX_BASE_FILE_COUNT, BaseConfig
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.rpc.client import Client
from fidsync.sim.base.namespace import BaseNamespace
from fidsync.sim.base.tree import DIRECTORY, BaseTree
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.tree import read_all_files
from fidsync.sim.disk import format_disk
from fidsync.sim.layout import MAX_GRANT_COUNT, get_layout_index, get_shard_index, is_regular_file
from fidsync.sim.load.generator import LoadGenerator
from fidsync.sim.load.workload import Profile, WorkloadSettings
from fidsync.sim.messages import RetireServer
from fidsync.source_errors import BatchTooLargeError, UnreadableFileError
from tests.sim.file_system import ServerThread, read_content, take_cut, take_snapshot
from tests.support.waiting import wait_until


def read_tree(snapshot):
    """Return all entries, all inodes, and the data of all regular files in the order of FIDs."""
    levels, fids = [], BitMap64([ROOT_FID])
    while pages := list(snapshot.list_directories(fids)):
        levels.append(pl.concat(pages))
        fids = to_bitmap(levels[-1]["fid"])
    entries = pl.concat(levels).sort(pl.all())
    inodes = snapshot.read_inodes(to_bitmap(entries["fid"]))
    ranges = inodes.filter(has_file_type(stat.S_IFREG)).select("fid", offset=0, length="size")
    return entries, inodes, bytes(snapshot.read_data(ranges))


def find_regular_file(client):
    """Return the path and the FID of a file with one link."""
    return next(
        (path, attributes.fid)
        for path, attributes, data in read_all_files(client)
        if data and attributes.link_count == 1
    )


@pytest.mark.parametrize(("file_count", "shard_count"), [(1, 3), (381, 3), (380, 1), (700_001, 2)])
def test_tree_is_consistent(create_file_system, file_count, shard_count):
    source = create_file_system(shard_count, 3, file_count).source
    snapshot = take_snapshot(source)
    entries, inodes, data = read_tree(snapshot)
    files = inodes.filter(~has_file_type(stat.S_IFDIR))
    assert (len(files), source.count_inodes()) == (file_count, len(inodes) + 1)
    assert not entries["parent_fid", "name"].is_duplicated().any()
    assert snapshot.list_links(to_bitmap(inodes["fid"])).sort(pl.all()).equals(entries)
    link_counts = files.join(entries.group_by("fid").len(), on="fid")
    assert (link_counts["link_count"] == link_counts["len"]).all()
    assert source.count_bytes() == pytest.approx(len(data), rel=0.05, abs=100)
    neighbors = to_bitmap(pl.concat([inodes["fid"] + step for step in (1, 1 << 17, 1 << 20)]))
    assert snapshot.read_inodes(neighbors - to_bitmap(inodes["fid"])).is_empty()


def test_population_never_changes(create_file_system):
    """The tables of an existing cluster describe differences from exactly these files."""
    entries, inodes, data = read_tree(take_snapshot(create_file_system(2, 2, 400_000).source))
    hasher = blake3(data)
    for frame in (entries, inodes):
        hasher.update(repr(frame.gather_every(7).rows()).encode())
    assert hasher.hexdigest(8) == "3352f1c81924bc97"

    assert len(zstandard.compress(data)) >= len(data) == pytest.approx(64 * 400_000, rel=0.01)
    files = inodes.filter(has_file_type(stat.S_IFREG))
    assert (files["link_count"] == 2).mean() == pytest.approx(1 / 127, rel=0.05)
    assert files["xattrs"].is_not_null().mean() == pytest.approx(1 / 32, rel=0.05)
    assert inodes["symlink_target"].is_not_null().mean() == pytest.approx(1 / 1016, rel=0.05)


def test_client_and_snapshot_agree(create_file_system):
    file_system = create_file_system(3, 2, 2000)
    _, inodes, data = read_tree(take_snapshot(file_system.source))
    files = {a.fid: (a, content) for path, a, content in read_all_files(file_system.client) if path}
    columns = ["fid", "mode", "uid", "gid", "link_count", "size", "atime_ns", "mtime_ns"]
    columns += ["ctime_ns", "symlink_target"]
    expected = [tuple(getattr(files[fid][0], name) for name in columns) for fid in sorted(files)]
    assert inodes[columns].rows() == expected
    assert data == b"".join(files[fid][1] for fid in sorted(files))


@pytest.mark.parametrize("shard_count", [1, 8, 1000])
def test_largest_base_does_not_overflow(shard_count):
    tree = BaseTree(BaseConfig(MAX_BASE_FILE_COUNT, shard_count, 4, seed=(1 << 32) - 1))
    assert tree.grant_count < MAX_GRANT_COUNT / 20
    shard_index, generator = shard_count - 1, random.Random(0)
    base = BaseNamespace(tree, shard_index)
    slot_count = tree.count_slots(shard_index)
    slots = [0, slot_count - 1, *(generator.randrange(slot_count) for _ in range(2000))]
    fids = np.unique(tree.get_slot_fids(shard_index, np.array(slots)))
    fids = fids[get_shard_index(fids) == shard_index]
    rows, _ = base.read_inodes(fids)
    assert len(rows) == len(fids) > 1900
    for fid, *attributes, _ in rows.tolist():
        inode = base.get_inode(fid)
        assert attributes == [getattr(inode, name) for name in inode.__struct_fields__[:8]]
        assert 1.45e18 < inode.mtime_ns <= inode.atime_ns < 1.7e18
        assert (base.find_entry(inode.parent_fid, inode.name), get_layout_index(fid)) == (fid, 0)


def test_directory_with_millions_of_entries(create_file_system):
    file_system = create_file_system(2, 1, 2_000_000_000)
    client, tree = file_system.client, BaseTree(file_system.config.source.base)
    sizes = tree.get_slot_ranges(0, np.arange(100_000))[1]
    assert np.median(sizes) < 10 < 1000 < np.quantile(sizes, 0.999) < 3_000_000 <= sizes.max()
    fid = tree.encode_fids(0, DIRECTORY, int(sizes.argmax()))
    [path] = file_system.source.resolve_fids(BitMap64([fid])).values()
    with pytest.raises(OSError, match=os.strerror(errno.ENOTEMPTY)):
        client.rmdir(path)
    pages = take_snapshot(file_system.source).list_directories(BitMap64([fid]))
    page_lengths = [len(last_page := page) for page in pages]
    assert (sum(page_lengths), max(page_lengths) < 110_000) == (sizes.max() + 16, True)
    _, name, child_fid = last_page.row(-1)
    assert client.stat(path + b"/" + name, follow_symlinks=False).fid == child_fid


def test_unlinked_base_file_is_usable_until_closed(create_file_system):
    file_system = create_file_system(2, 2, 5000)
    client = file_system.client
    path, fid = find_regular_file(client)
    data, snapshot = client.read_file(path), take_snapshot(file_system.source)
    handle = client.open(path, os.O_RDONLY)
    client.unlink(path)
    file_system.restart_servers()
    assert client.read(fid) == data
    client.close_file(handle)
    wait_until(lambda: client.read(fid) == b"")
    file_system.source.close()
    assert read_content(snapshot, fid) == data


def test_unreadable_base_file_and_oversized_batch_are_reported(create_file_system, monkeypatch):
    file_system = create_file_system(1, 1, 5000)
    path, fid = find_regular_file(file_system.client)
    snapshot = take_snapshot(file_system.source)
    entries, _, _ = read_tree(snapshot)
    file_system.client.set_unreadable(path)
    for _ in range(2):
        with pytest.raises(UnreadableFileError):
            snapshot.read_data(pl.DataFrame([(fid, 0, 1)], RANGE_SCHEMA, orient="row"))
        file_system.restart_servers()
        file_system.source.close()
    monkeypatch.setattr("fidsync.source.simulator.snapshot.MAX_VARIABLE_FIELD_BYTES", 100)
    with pytest.raises(BatchTooLargeError):
        snapshot.read_inodes(to_bitmap(entries["fid"]))


def test_base_cannot_change(create_cluster, tmp_path):
    cluster = create_cluster(start=False, base_files=1000, base_seed=5)
    cluster.configure(ClusterOptions(base_files=1000, base_seed=5))
    for options in ({"base_files": 0}, {"base_files": 1001}, {"base_seed": 6}):
        with pytest.raises(ConfigurationError, match="has 1,000 base files with seed 5"):
            cluster.configure(ClusterOptions(**options))
    with pytest.raises(ConfigurationError, match="has 0 base files"):
        create_cluster(start=False).configure(ClusterOptions(base_files=1))

    source = cluster.config.source
    for base in (None, replace(source.base, seed=6), replace(source.base, file_count=999)):
        with pytest.raises(ConfigurationError, match=r"belongs to .* 1000 base files of seed 5"):
            ServerThread(replace(cluster.config, source=replace(source, base=base)), "oss0")
    node = replace(source.metadata_servers[0], data_directory=str(tmp_path))
    base = replace(source.base, metadata_server_count=1, storage_server_count=1)
    with pytest.raises(ConfigurationError, match="storage_server_count is 1"):
        format_disk(replace(source, metadata_servers=[node], base=base), node)


def test_only_added_servers_can_be_retired(create_cluster):
    cluster = create_cluster(shards=2, storage_nodes=2, senders=0, receivers=0, base_files=500)

    def read_base():
        with SimulatorClient(cluster.load_config()) as client:
            return list(read_all_files(client))[1:]

    expected, tls = read_base(), cluster.config.primary_tls
    for server_count in (3, 2):
        cluster.configure(ClusterOptions(shards=server_count, storage_nodes=server_count))
        cluster.start()
        assert read_base() == expected
    for name in ("mds1", "oss1"):
        with pytest.raises(ConfigurationError, match=f"{name} has a part of the base"):
            cluster.configure(ClusterOptions(retired_names=(name,)))
        with (
            contextlib.closing(Client(cluster.get_node(name).listen_address, tls)) as client,
            pytest.raises(FidsyncError, match=f"{name} has a part of the base"),
        ):
            client.call(RetireServer())


def test_lab_profile_changes_files_of_the_whole_base(create_file_system):
    file_system = create_file_system(2, 2, 2_000_000_000)
    source, tree = file_system.source, BaseTree(file_system.config.source.base)
    cursor = source.list_unlogged_changes(None, take_cut(source)[0]).cursor
    settings = WorkloadSettings(profile=Profile.LAB, job_count=3)
    with LoadGenerator(file_system.config, settings, 400, 60) as load:
        wait_until(lambda: load.get_change_count() >= 1200)
    report, (name, _) = load.wait_for_report(), take_cut(source)
    fids = source.list_unlogged_changes(cursor, name).fids
    fids |= source.open_snapshot(name).list_changed_inodes(cursor)
    base_fids = [fid for fid in fids if tree.is_reserved(fid) and is_regular_file(fid)]
    assert report.failed_change_count == 0
    assert len(base_fids) == pytest.approx(0.045 * report.change_count, rel=0.2)
    quadrants = Counter((get_shard_index(f), tree.decode_fids(f)[1] > 5e8) for f in base_fids)
    assert len(quadrants) == 4
