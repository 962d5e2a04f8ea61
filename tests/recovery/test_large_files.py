"""Changes to large files cost only their chunks, and restore correctly."""

import os
import random
from typing import NamedTuple

import pytest

from fidsync.control.client import request_sync
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.repository import Repository
from fidsync.sim.stats import read_stats

DATA = random.Random(0).randbytes(16 * BLOCK_BYTES)


class Cost(NamedTuple):
    """Rounded to whole chunks, which removes the control traffic."""

    sent_chunks: int
    read_chunks: int


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    # Only `sync` takes a cut, so that no window ends in the middle of a change.
    settings = {"replication": {"min_interval_seconds": 3600, "max_frozen_fraction": 1}}
    cluster = create_module_cluster(settings, shards=1, storage_nodes=2)
    request_sync(cluster.config, 120)
    return cluster


def replicate_changes(cluster):
    def read_counters():
        return cluster.get_link_counters().bytes_to_backup, read_stats(cluster.config).bytes_read

    before = read_counters()
    request_sync(cluster.config, 120)
    pairs = zip(before, read_counters(), strict=True)
    return Cost(*(round((end - start) / BLOCK_BYTES) for start, end in pairs))


def restore_file(cluster, name, directory):
    repository = Repository.open(cluster.config.repository)
    restore_point(repository, directory, path=name.encode(), worker_count=1)
    return directory / name


def test_small_changes_to_a_10_gib_file(cluster, client, tmp_path):
    offset = (10 << 30) - len(DATA)
    client.write_file("large", DATA, offset)
    assert replicate_changes(cluster) == (16, 16)
    client.write_file("large", b"x" * 4096, offset + 4096)
    assert replicate_changes(cluster) == (0, 0)
    client.write_file("large", DATA[:BLOCK_BYTES], 10 << 30)
    assert replicate_changes(cluster) == (1, 1)
    client.rename("large", "renamed")
    client.link("renamed", "linked")
    client.chmod("renamed", 0o600)
    client.chown("renamed", 1234, 1234)
    assert replicate_changes(cluster) == (0, 0)
    with restore_file(cluster, "linked", tmp_path).open("rb") as file:
        assert file.seek(0, os.SEEK_DATA) == offset
        assert file.read() == DATA[:4096] + b"x" * 4096 + DATA[8192:] + DATA[:BLOCK_BYTES]


@pytest.mark.parametrize("method", ["rename", "recreate", "truncate"])
def test_replaced_checkpoint_reuses_its_unchanged_chunks(cluster, client, tmp_path, method):
    data = random.Random(method).randbytes(len(DATA))  # Not a copy of another test's file.
    client.write_file(method, data)
    replicate_changes(cluster)
    expected = b"step 2" + data[6:]
    if method == "recreate":
        client.unlink(method)
    client.write_file("temporary" if method == "rename" else method, expected)
    if method == "rename":
        client.rename("temporary", method)
    assert replicate_changes(cluster).sent_chunks == 1
    assert restore_file(cluster, method, tmp_path).read_bytes() == expected


def test_256_tib_sparse_file_costs_only_its_data(cluster, client):
    for offset in (0, 1 << 47, (1 << 48) - BLOCK_BYTES):
        client.write_file("sparse", DATA[:BLOCK_BYTES], offset)
    assert replicate_changes(cluster) == (3, 3)
    assert cluster.run_json("verify", "--against-source", "--workers", 1)["problems"] == []
