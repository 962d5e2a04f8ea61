"""The runbook's move of a repository, under load: from a directory to S3, and to a directory."""

import os
import subprocess

from fidsync.repository.store.keyring import create_key_file
from fidsync.sim.client import SimulatorClient
from tests.repository.s3_server import run_s3_server
from tests.support.cli import start_fidsync
from tests.support.trees import assert_restored_tree_equal, read_source_tree

SEEDED_BYTES = 64 << 20


def run_scenario(procedure):
    directory, settings = procedure.directory, {"retention": {"keep_all_seconds": 5}}
    os.environ.update(procedure.enter_context(run_s3_server(directory / "s3")))
    if procedure.random.random() < 0.5:
        create_key_file(directory / "key")
        settings["encryption"] = {"key_file": str(directory / "key")}
    # The cap is passed during each move, as it is while disks are in transit.
    cluster = procedure.create_cluster(settings=settings, backlog_cap=500)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/seeded", procedure.random.randbytes(SEEDED_BYTES))
    seeded_tree = read_source_tree(cluster.config)
    cluster.run("sync", "--hold", "seeded")
    seeded_point_id = cluster.run_json("points")[-1]["point_id"]

    options = ["--rate", 200, "--duration", 3600, "--jobs", 20]
    with start_fidsync(
        "sim", "load", "-c", cluster.config_path, *options, stdout=subprocess.DEVNULL
    ):
        for url in ("s3://backup/moved", str(directory / "moved")):
            move_repository(procedure, cluster, url)

    cluster.run("sync")
    cluster.run("verify")
    cluster.run("restore", directory / "newest")
    assert_restored_tree_equal(directory / "newest", read_source_tree(cluster.config))
    cluster.run("restore", "--point", seeded_point_id, directory / "seeded")
    assert_restored_tree_equal(directory / "seeded", seeded_tree)


def move_repository(procedure, cluster, url):
    def check_destination():
        result = cluster.run("verify", "--repository", url, expected_exit_code=None)
        assert result.returncode == 0 or "is not a repository" in result.stderr, result

    arguments = ["copy", "-c", cluster.config_path, url]
    procedure.run_with_kills(*arguments, after_kill=check_destination, expected_exit_code=None)
    cluster.run("sync")
    cluster.run("pause")
    cluster.kill_node("receiver0")
    procedure.run_with_kills(*arguments, after_kill=check_destination)
    cluster.run("verify", "--repository", url)
    procedure.run_with_kills("cluster", "up", cluster.directory, "--repository", url)
    cluster.run("resume")
    cluster.run("sync")
    sent_bytes = cluster.get_link_counters().bytes_to_backup
    assert 0 < sent_bytes < SEEDED_BYTES / 2, sent_bytes
