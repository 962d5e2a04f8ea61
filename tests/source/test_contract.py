"""The behavior that `fidsync.source.interface` requires of every adapter."""

import contextlib
import os
import stat
from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

import msgspec
import polars as pl
import pytest
from blake3 import blake3
from pyroaring import BitMap64

from fidsync.changelog.columns import INODE_SCHEMA, OPTIONAL_INODE_SCHEMA, RANGE_SCHEMA
from fidsync.changelog.decoder import decode_records
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.merge import compute_weights, merge_weights
from fidsync.source.lustre.properties import PROPERTIES_XATTR
from fidsync.source_errors import BarrierError, ConsumerMissingError, SnapshotMissingError
from tests.support.waiting import wait_until

MEBIBYTE = 1 << 20
UNUSUAL_NAME = b"line\nbreak \xff s=["


def get_log_state(site, shard_index=0):
    return site.source.shards[shard_index].get_log_state(site.consumer)


def list_current_indexes(site):
    return [get_log_state(site, index).current_index for index in range(len(site.source.shards))]


def read_inode(snapshot, fid):
    return snapshot.read_inodes(BitMap64([fid])).row(0, named=True)


def read_ranges(snapshot, *ranges):
    return bytes(snapshot.read_data(pl.DataFrame(list(ranges), RANGE_SCHEMA, orient="row")))


@pytest.fixture(scope="module")
def tree(site):
    """A tree with snapshots before and after a few changes."""
    client, root = site.client, site.create_directory()
    client.mkdir(f"{root}/remote", shard_index=1)
    for name in ("file", "rewritten", "unlinked"):
        client.write_file(f"{root}/{name}", b"content")
    client.write_file(f"{root}/sparse", b"middle", offset=8 * MEBIBYTE)
    client.truncate(f"{root}/sparse", 32 * MEBIBYTE)
    client.link(f"{root}/file", os.fsencode(f"{root}/remote/") + UNUSUAL_NAME)
    client.symlink(b"../target\xff", f"{root}/symlink")
    client.mknod(f"{root}/fifo", stat.S_IFIFO | 0o600)
    client.mknod(f"{root}/device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    client.setxattr(f"{root}/file", "user.b", b"\0\xff")
    client.setxattr(f"{root}/file", "user.a", b"")
    client.chown(f"{root}/file", 12, 34)
    client.chmod(f"{root}/file", 0o4750)
    client.utime(f"{root}/file", 10**18)
    names = ("remote", "file", "rewritten", "unlinked", "sparse", "symlink", "fifo", "device")
    fids = {name: site.get_fid(f"{root}/{name}") for name in names}
    handle = client.open(f"{root}/unlinked", os.O_RDWR)
    client.unlink(f"{root}/unlinked")
    before = site.source.open_snapshot(site.create_snapshot())
    client.close_file(handle)
    client.write_file(f"{root}/rewritten", b"C", offset=0)
    client.chmod(f"{root}/file", 0o600)
    after = site.source.open_snapshot(site.create_snapshot())
    return SimpleNamespace(root=root, fids=fids, before=before, after=after)


def test_identity_is_stable(site):
    assert site.source.get_identity() == site.source.get_identity() != ""


def test_registration_is_idempotent_and_never_reuses_an_id(site):
    shard, first = site.source.shards[0], get_log_state(site).consumer
    shard.register_consumer(site.consumer)
    assert get_log_state(site).consumer == first
    for _ in range(2):
        shard.deregister_consumer(site.consumer)
    assert get_log_state(site).consumer is None
    with pytest.raises(ConsumerMissingError):
        shard.clear_records(site.consumer, 1)
    shard.register_consumer(site.consumer)
    state = get_log_state(site)
    assert state.consumer.registration_id != first.registration_id
    assert state.consumer.position == state.current_index >= first.position


def test_records_of_all_shards_sum_to_the_change(site):
    root = site.create_directory()
    site.client.mkdir(f"{root}/remote", shard_index=1)
    start_indexes = list_current_indexes(site)
    site.client.write_file(f"{root}/old", b"")
    site.client.rename(f"{root}/old", f"{root}/remote/new")
    ranges = zip(site.source.shards, start_indexes, list_current_indexes(site), strict=True)
    records = pl.concat(decode_records(shard.read_records(*bounds)) for shard, *bounds in ranges)
    expected = (site.get_fid(f"{root}/remote"), b"new", 0, site.get_fid(f"{root}/remote/new"))
    assert merge_weights(compute_weights(records)).rows() == [expected]


def test_reads_are_exact_and_clears_only_advance(site):
    shard, root = site.source.shards[0], site.create_directory()
    start = get_log_state(site).current_index
    for number in range(5):
        site.client.mknod(f"{root}/{number}", stat.S_IFIFO)

    def read_indexes(start_index, end_index):
        return decode_records(shard.read_records(start_index, end_index))["index"].to_list()

    assert read_indexes(start + 1, start + 3) == [start + 2, start + 3]
    for end_index in (start + 2, start + 2, start + 1):
        shard.clear_records(site.consumer, end_index)
        assert get_log_state(site).consumer.position == start + 2
    assert read_indexes(start, start + 4) == [start + 3, start + 4]


def test_state_store_works_during_a_barrier_and_is_not_logged(site):
    store, prefix = site.source.shards[1].state_store, f"{site.consumer}/objects/"
    barrier = site.source.freeze(60)
    assert store.create(f"{prefix}b", b"first")
    assert not store.create(f"{prefix}b", b"second")
    assert store.create(f"{prefix}a", b"")
    assert site.source.thaw(barrier)
    assert store.get(f"{prefix}b") == b"first"
    assert store.list_keys(prefix) == [f"{prefix}a", f"{prefix}b"]
    assert site.source.shards[0].state_store.list_keys(prefix) == []
    for name in "aba":
        store.delete(prefix + name)
    assert store.get(f"{prefix}b") is None


def test_barrier_is_exclusive_and_blocks_modifications(site):
    root = site.create_directory()
    barrier = site.source.freeze(60)
    with pytest.raises(BarrierError):
        site.source.freeze(60)
    with ThreadPoolExecutor() as executor:
        modification = executor.submit(site.client.mknod, f"{root}/fifo", stat.S_IFIFO)
        assert wait([modification], timeout=1).not_done
        assert list_current_indexes(site) == barrier.indexes
        assert site.source.thaw(barrier)
        modification.result()


def test_barrier_expires_and_its_late_thaw_does_not_end_the_next(site):
    def try_freeze():
        with contextlib.suppress(BarrierError):
            return site.source.freeze(60)

    expired_barrier = site.source.freeze(5)
    site.create_directory()  # Returns once the barrier has expired on the servers involved.
    barrier = wait_until(try_freeze, timeout_seconds=1)  # Each server has its own timer.
    assert not site.source.thaw(expired_barrier)
    assert site.source.thaw(barrier)


def test_file_open_for_writing_is_listed(site):
    path = f"{site.create_directory()}/file"
    handle = site.client.open(path, os.O_WRONLY | os.O_CREAT)
    assert site.get_fid(path) in site.source.list_open_files()
    site.client.close_file(handle)


def test_paths_and_fids_resolve(site, tree):
    fids = BitMap64([ROOT_FID, tree.fids["remote"], tree.fids["symlink"], tree.fids["unlinked"]])
    assert site.source.resolve_fids(fids) == {
        ROOT_FID: b"/",
        **{tree.fids[name]: f"{tree.root}/{name}".encode() for name in ("remote", "symlink")},
    }
    assert site.get_fid("/") == site.get_fid("/..") == ROOT_FID
    assert site.get_fid(f"{tree.root}/unlinked") is site.get_fid(f"{tree.root}/file/child") is None
    assert site.get_fid(f"{tree.root}/remote/.") == tree.fids["remote"]
    assert site.get_fid(f"{tree.root}/file/.") is None
    assert site.source.count_inodes() >= len(tree.fids)


def test_snapshot_has_the_attributes_at_the_cut(tree):
    inodes = tree.before.read_inodes(BitMap64([ROOT_FID, *tree.fids.values()]))
    assert inodes.schema in (INODE_SCHEMA, INODE_SCHEMA | OPTIONAL_INODE_SCHEMA)
    expected_fids = {ROOT_FID, *tree.fids.values()} - {tree.fids["unlinked"]}
    assert inodes["fid"].to_list() == sorted(expected_fids)
    file = read_inode(tree.before, tree.fids["file"])
    fields = ("mode", "uid", "gid", "link_count", "size", "mtime_ns", "symlink_target")
    assert [file[field] for field in fields] == [stat.S_IFREG | 0o4750, 12, 34, 2, 7, 10**18, None]
    xattrs = msgspec.msgpack.decode(file["xattrs"])
    xattrs.pop(b"user.job", None)  # Lustre records the job that created a file.
    xattrs.pop(PROPERTIES_XATTR, None)
    assert list(xattrs.items()) == [(b"user.a", b""), (b"user.b", b"\0\xff")]
    assert read_inode(tree.before, tree.fids["symlink"])["symlink_target"] == b"../target\xff"
    assert read_inode(tree.before, tree.fids["device"])["device"] == os.makedev(1, 3)


def test_snapshot_lists_entries_and_parents(site, tree):
    root_fid, fids = site.get_fid(tree.root), tree.fids
    pages = tree.before.list_directories(BitMap64([root_fid, *fids.values()]))
    expected = [(root_fid, name.encode(), fid) for name, fid in fids.items() if name != "unlinked"]
    expected.append((fids["remote"], UNUSUAL_NAME, fids["file"]))
    assert sorted(pl.concat(pages).rows()) == sorted(expected)
    parents = BitMap64(
        tree.before.list_links(BitMap64([fids["file"], fids["unlinked"]]))["parent_fid"]
    )
    assert parents == BitMap64([root_fid, fids["remote"]])
    assert tree.before.resolve_migrations(parents | BitMap64([ROOT_FID])) == {}


def test_entries_and_links_need_no_storage_server(site, tree):
    name, file_fids = site.create_snapshot(), BitMap64([tree.fids["file"]])
    servers = site.list_storage_servers()
    servers = [server for server in servers if tree.before.select_stored_fids(file_fids, [server])]
    snapshot = site.source.open_snapshot(name, servers)
    fids = BitMap64([tree.fids["file"], tree.fids["remote"]])
    assert list(snapshot.select_unavailable(fids)) == [tree.fids["file"]]
    entry = (tree.fids["remote"], UNUSUAL_NAME, tree.fids["file"])
    assert pl.concat(snapshot.list_directories(fids)).rows() == [entry]
    assert entry in snapshot.list_links(fids).rows()
    counts = snapshot.count_links(fids | BitMap64([tree.fids["unlinked"]]))
    assert dict(counts.rows()) == {tree.fids["file"]: 2, tree.fids["remote"]: 1}
    site.source.destroy_snapshot(name)


def test_data_version_follows_only_the_data(tree):
    def count_versions(name):
        snapshots = (tree.before, tree.after)
        return len({read_inode(item, tree.fids[name])["data_version"] for item in snapshots})

    assert (count_versions("file"), count_versions("rewritten")) == (1, 2)
    ranges = (tree.fids["rewritten"], 0, 3), (tree.fids["file"], 3, 4)
    assert read_ranges(tree.before, *ranges) == b"content"
    assert read_ranges(tree.after, *ranges) == b"Content"


def test_tails_are_hashed_in_order_with_their_prefixes(tree):
    rows = [(tree.fids["sparse"], 8 * MEBIBYTE, 8, 3), (tree.fids["file"], 0, 7, 0)]
    schema = {**RANGE_SCHEMA, "prefix_length": pl.Int64}
    digests = tree.before.hash_tails(pl.DataFrame(rows, schema, orient="row"))
    parts = b"mid", b"middle\0\0", b"", b"content"
    assert bytes(digests) == b"".join(blake3(part).digest() for part in parts)


def test_extents_cover_the_data_and_omit_holes(tree):
    fid, offset = tree.fids["sparse"], 8 * MEBIBYTE
    [(_, start, length)] = tree.before.list_extents(BitMap64([fid])).rows()
    assert offset - MEBIBYTE < start <= offset < offset + 6 <= start + length <= offset + MEBIBYTE
    data = read_ranges(tree.before, (fid, offset - 1, 8), (fid, 31 * MEBIBYTE, 2))
    assert data == b"\0middle\0\0\0"


def test_destroyed_snapshot_is_not_reported_as_deleted_files(site):
    name, fids = site.create_snapshot(), BitMap64([ROOT_FID])
    snapshot = site.source.open_snapshot(name)
    assert name in site.source.list_snapshots()
    assert len(snapshot.read_inodes(fids)) == 1
    for _ in range(2):
        site.source.destroy_snapshot(name)
    assert name not in site.source.list_snapshots()
    with pytest.raises(SnapshotMissingError):
        snapshot.read_inodes(fids)
    with pytest.raises(SnapshotMissingError):
        list(snapshot.list_directories(fids))
