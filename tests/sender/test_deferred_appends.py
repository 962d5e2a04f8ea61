"""The detector of mass changes can tell deferred appends from deferred overwrites."""

import os
import random

import pytest

from fidsync.repository.mass_changes.detector import detect_mass_changes
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.support.backup import (
    MANUAL_CUTS,
    assert_backup_equals_source,
    read_manifest,
    sync_cluster,
)

FILE_COUNT, FILE_BYTES, ADDED_BYTES = 500, 8000, 5000  # The source then reports the whole file.


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_only_overwrites_raise_the_alert(create_cluster, is_overwritten):
    settings = {"replication": MANUAL_CUTS | {"window_budget_seconds": 0.001}}
    cluster, generator = create_cluster(settings, shards=1, storage_nodes=1), random.Random(1)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/idle", b"data")
        client.mkdir("/logs")
        paths = [f"/logs/{index}" for index in range(FILE_COUNT)]
        for path in paths:
            client.write_file(path, generator.randbytes(FILE_BYTES))
        sync_cluster(cluster)
        cluster.run("limit", "100kB")
        for path in paths:
            offset = 0 if is_overwritten else FILE_BYTES
            data = generator.randbytes(FILE_BYTES + ADDED_BYTES - offset)
            client.write(handle := client.open(path, os.O_WRONLY), offset, data)
            client.close_file(handle)
    sync_cluster(cluster, b"/idle")
    cluster.run("pause")
    assert read_manifest(cluster).last_point.pending_file_count > FILE_COUNT * 0.8
    detect_mass_changes(Repository.open(cluster.config.repository))
    assert bool(read_manifest(cluster).mass_changes) == is_overwritten
    cluster.run("limit", "off")
    cluster.run("resume")
    assert_backup_equals_source(cluster)
