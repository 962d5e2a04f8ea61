"""`fidsync exclude` names an inode that has no data."""

import os

from fidsync.sim.client import SimulatorClient
from tests.support.backup import MANUAL_CUTS, sync_cluster
from tests.support.cli import run_fidsync_json


def test_restore_reports_no_intact_symlink_as_emptied(create_cluster, tmp_path):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/file", b"data")
        client.symlink("file", "/link")
    cluster.run("exclude", "/file", "/link")
    sync_cluster(cluster)
    arguments = "restore", "--repository", cluster.config.repository, tmp_path / "output"
    assert run_fidsync_json(*arguments, expected_exit_code=3)["excluded_files"] == ["file"]
    assert os.readlink(tmp_path / "output/link") == "file"
