"""Runs the runbook's failover without a mirror, as written, with the repository on S3."""

import json
import os
import secrets

import pytest

from fidsync.cluster.topology import find_free_addresses
from fidsync.control.client import request_sync
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.repository.s3_server import run_s3_server
from tests.support.trees import assert_trees_equal, read_source_tree, read_tree
from tests.support.waiting import wait_until
from tests.test_runbook import (  # noqa: F401
    create_results,
    destroy_primary,
    mount_source,
    requires_mounts,
    runbook,
)

SECTION = "Failover from the repository alone"
REPOSITORY_URL = "s3://backup/runbook"


@pytest.fixture
def s3_server(tmp_path_factory, monkeypatch):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        yield


@requires_mounts
def test_failover_from_s3_and_failback(s3_server, create_cluster, runbook, tmp_path):  # noqa: F811
    cluster = create_cluster(shards=1, storage_nodes=1, repository=REPOSITORY_URL)
    live, mountpoint = tmp_path / "live", tmp_path / "source"
    runbook.select_cluster(cluster)
    runbook.variables |= {"PROJECT": "/results", "LIVE": live, "XDG_STATE_HOME": tmp_path}
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/inputs")
        client.write_file("/inputs/grid.nc", b"grid")
    create_results(cluster)
    expected = read_source_tree(cluster.config)
    runbook.run_next_block("Recovery check")
    [report_path] = (tmp_path / "drills").iterdir()
    assert json.loads(report_path.read_text())["entry_count"] == len(expected) - 1
    destroy_primary(cluster)

    assert "(the rest)" in runbook.run_next_block(SECTION).read_text()
    assert Repository.open(REPOSITORY_URL).read_manifest().promoted
    log_path = runbook.run_next_block(SECTION)
    wait_until(lambda: f"Ready: {live}/results" in log_path.read_text(), 120)
    (live / "results/run2.nc").write_bytes(b"computed at the backup site")
    runbook.run_next_block(SECTION)
    assert_trees_equal(tmp_path / "backup", expected)
    wait_until(lambda: "Restored point" in log_path.read_text(), 120)
    tree = read_tree(live)
    assert (live / "results/run2.nc").read_bytes() == b"computed at the backup site"
    assert_trees_equal(tree, expected | {b"results/run2.nc": tree[b"results/run2.nc"]})
    assert os.path.samefile(live / "notes", live / "results/notes")

    second = create_cluster(shards=1, storage_nodes=1, repository=REPOSITORY_URL)
    runbook.select_cluster(second)
    runbook.variables |= {"MOUNT": mountpoint, "WRITER": next(find_free_addresses(set()))}
    runbook.variables["FIDSYNC_WRITER_TOKEN"] = secrets.token_hex(16)
    runbook.enter_context(mount_source(second, mountpoint))
    log_path = runbook.run_next_block("Failback")
    wait_until(lambda: "Listening" in log_path.read_text(), 120)
    while runbook.remaining_blocks["Failback"]:
        runbook.run_next_block("Failback")
    request_sync(second.config, 120)
    assert_trees_equal(read_source_tree(second.config), tree)
