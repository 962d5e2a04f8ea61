"""Compares the backup of a running cluster with its source, without starting a command."""

import tempfile
from pathlib import Path

from fidsync.control.client import request_sync
from fidsync.protocol.sender import GetSenderStatus
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.repository import Repository
from fidsync.rpc.client import Client
from tests.support.trees import assert_restored_tree_equal, read_source_tree

# Only `sync` takes a cut, so that a test decides what each window contains.
MANUAL_CUTS = {"min_interval_seconds": 3600}


def sync_cluster(cluster, *paths):
    return request_sync(cluster.config, timeout_seconds=90, paths=paths)


def read_manifest(cluster):
    return Repository.open(cluster.config.repository).read_manifest()


def count_sent_bytes(cluster):
    config = cluster.config
    clients = (Client(node.address, config.primary_tls) for node in config.senders)
    return sum(client.call(GetSenderStatus()).sent_bytes for client in clients)


def measure_sync(cluster):
    """Return the bytes of the objects that a `sync` sends."""
    initial_bytes = count_sent_bytes(cluster)
    sync_cluster(cluster)
    return count_sent_bytes(cluster) - initial_bytes


def assert_backup_equals_source(cluster, omitted_paths=()):
    point_id = sync_cluster(cluster)
    expected = read_source_tree(cluster.config)
    for path in omitted_paths:
        del expected[path]
    with tempfile.TemporaryDirectory() as directory:
        repository, destination = (
            Repository.open(cluster.config.repository),
            Path(directory, "tree"),
        )
        restore_point(repository, destination, point_id, worker_count=1)
        assert_restored_tree_equal(destination, expected)
