"""Walks that span many windows, on a tree that keeps changing."""

import contextlib
import random
import stat

import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.control.client import request_sync
from fidsync.control.state import SourceState
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.source.factory import open_source
from fidsync.source_errors import ConsumerMissingError
from tests.support.waiting import wait_until

SETTINGS = {
    "min_interval_seconds": 0.01,
    "max_frozen_fraction": 1,
    "walk_inodes_per_window": 12,
    "walk_bytes_per_window": 200_000,
}
NAMES = [bytes([letter]) for letter in b"abcdef"]


def list_source(client, fid=ROOT_FID):
    """Return every entry as its parent FID, name, FID and whether it is a directory."""
    entries = []
    for name, child_fid in client.run_task(client.fids.listdir(fid)).items():
        is_directory = stat.S_ISDIR(client.run_task(client.fids.get_inode(child_fid)).mode)
        entries.append((fid, name, child_fid, is_directory))
        entries += list_source(client, child_fid) if is_directory else []
    return entries


def apply_random_operations(client, directories, generator, count):
    fids = client.fids
    for _ in range(count):
        entry, other_entry = (
            (generator.choice(directories), generator.choice(NAMES)) for _ in "12"
        )
        data = generator.randbytes(generator.choice([0, 10, 10, 100_000]))
        with contextlib.suppress(OSError):
            match generator.choice(["mkdir", "create", "write", "link", "remove"] + ["rename"] * 3):
                case "mkdir":
                    directories.append(client.run_task(fids.mkdir(*entry)))
                case "create":
                    client.run_task(fids.create_file(*entry, data))
                case "write":
                    fid = client.run_task(fids.lookup(*entry))
                    client.run_task(fids.write_file(fid, 0, data, truncates=True))
                case "link":
                    client.run_task(fids.link(client.run_task(fids.lookup(*entry)), *other_entry))
                case "rename":
                    client.run_task(fids.rename(*entry, *other_entry))
                case "remove":
                    remove_small_tree(client, directories, *entry)


def remove_small_tree(client, directories, parent_fid, name):
    fid = client.run_task(client.fids.lookup(parent_fid, name))
    entries = [(parent_fid, name, fid, fid in directories)]
    entries += list_source(client, fid) if fid in directories else []
    for parent_fid, name, fid, is_directory in reversed(entries if len(entries) < 6 else []):
        client.run_task(
            (client.fids.rmdir if is_directory else client.fids.unlink)(parent_fid, name)
        )
        if is_directory:
            directories.remove(fid)


def assert_tables_equal_source(cluster, client):
    """Unlike a restore, this also detects rows that are unreachable from the root."""
    point_id = request_sync(cluster.config, timeout_seconds=200)
    expected_entries = {entry[:3] for entry in list_source(client)}
    expected_fids = {ROOT_FID} | {fid for _, _, fid in expected_entries}
    with Repository.open(cluster.config.repository).open_point(point_id) as view:
        entries, inodes, chunks = (
            table.concat_rows(list(view.scan_table(table))) for table in (ENTRIES, INODES, CHUNKS)
        )
        assert view.point.entry_count == len(expected_entries) > 50
    assert set(entries.select("parent_fid", "name", "fid").rows()) == expected_entries
    assert set(inodes["fid"]) == expected_fids >= set(chunks["fid"])
    cluster.run("verify", "--against-source")


@pytest.mark.parametrize(("seed", "backlog_cap"), [(1, None), (2, 20)])
def test_walks_converge_to_source(create_cluster, seed, backlog_cap):
    cluster = create_cluster({"replication": SETTINGS}, start=False, backlog_cap=backlog_cap)
    cluster.start([node for node in cluster.list_nodes() if node.role != "sender"])
    consumer, generator, directories = (
        cluster.config.replication.consumer,
        random.Random(seed),
        [ROOT_FID],
    )
    source = open_source(cluster.config)
    state = SourceState(source, consumer)
    with SimulatorClient(cluster.config) as client:
        apply_random_operations(client, directories, generator, 500)
        cluster.start_nodes()
        apply_random_operations(client, directories, generator, 300)
        assert_tables_equal_source(cluster, client)
        assert state.read_publication().record_loss is None

        # Each loss of records interrupts the comparison that the previous loss started.
        for _ in range(4):
            apply_random_operations(client, directories, generator, 30)
            generator.choice(source.shards).deregister_consumer(consumer)
            apply_random_operations(client, directories, generator, 80)
            with contextlib.suppress(ConsumerMissingError):
                generator.choice(source.shards).clear_records(consumer, 0)
        apply_random_operations(client, directories, generator, 100)
        assert_tables_equal_source(cluster, client)
        assert "record" in state.read_publication().record_loss.reason

        cluster.run("resync", "/")
        apply_random_operations(client, directories, generator, 200)
        assert_tables_equal_source(cluster, client)
        assert not state.read_controls().resync_requests


def test_inode_without_entry_is_deleted_after_records_are_lost(create_cluster):
    settings = SETTINGS | {"walk_inodes_per_window": 2, "min_interval_seconds": 3600}
    cluster = create_cluster({"replication": settings}, start=False, shards=1, storage_nodes=1)
    cluster.start([node for node in cluster.list_nodes() if node.role != "sender"])
    source, consumer = open_source(cluster.config), cluster.config.replication.consumer
    state = SourceState(source, consumer)
    with SimulatorClient(cluster.config) as client:
        client.run_tasks(client.paths.mknod(f"/{index}") for index in range(60))
        client.mkdir("/unlisted")
        cluster.start_nodes()
        first_point_id = wait_until(state.read_publication).point_id
        cluster.kill_node("sender0")
        # Each start takes one cut. This one copies the file long before its directory is listed.
        fid = client.write_file("/unlisted/log", b"data")
        cluster.start_nodes()
        wait_until(lambda: state.read_publication().point_id > first_point_id)
        cluster.kill_node("sender0")
        with Repository.open(cluster.config.repository).open_point(first_point_id + 1) as view:
            assert len(view.read_inodes(BitMap64([fid]))) == 1
        assert state.read_publication().walk.listed_directory_count < 2
        source.shards[0].deregister_consumer(consumer)
        cluster.start_nodes()
        first_loss = wait_until(lambda: state.read_publication().record_loss, interval_seconds=0.01)
        cluster.kill_node("sender0")
        source.shards[0].deregister_consumer(consumer)
        client.unlink("/unlisted/log")
        cluster.update_settings({"replication": SETTINGS})
        cluster.start_nodes()
        assert_tables_equal_source(cluster, client)
        assert state.read_publication().record_loss != first_loss
