"""The runbook's move of a repository, under load: from a directory to S3, and to a directory."""

import os
import subprocess

from fidsync.sim.client import SimulatorClient
from tests.faults.features import LOAD_PATTERNS, read_source
from tests.faults.source_faults import ONLINE_CAUSES
from tests.repository.s3_server import run_s3_server
from tests.support.cli import start_fidsync

SEEDED_BYTES = 64 << 20


def run_scenario(procedure):
    directory, settings = procedure.directory, {"retention": {"keep_all_seconds": 5}}
    os.environ.update(procedure.enter_context(run_s3_server(directory / "s3")))
    features = procedure.features
    features.draw_patterns(LOAD_PATTERNS)
    # The cap is passed during each move, as it is while disks are in transit.
    cluster = procedure.create_cluster(settings=settings, backlog_cap=500)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/seeded", procedure.random.randbytes(SEEDED_BYTES))
    features.faults.create_files(cluster)
    cluster.run("sync")
    features.faults.restore_shard_copy(cluster)
    seeded_tree = read_source(cluster)
    cluster.run("sync", "--hold", "seeded")
    seeded_point_id = cluster.run_json("points")[-1]["point_id"]

    options = ["--rate", 200, "--duration", 3600, "--jobs", 20]
    with start_fidsync(
        "sim", "load", "-c", cluster.config_path, *options, stdout=subprocess.DEVNULL
    ):
        for url in ("s3://backup/moved", str(directory / "moved")):
            move_repository(procedure, cluster, url)

    cluster.run("sync")
    features.run_verify(cluster)
    features.check_restore(cluster, directory / "newest", read_source(cluster))
    features.check_restore(cluster, directory / "seeded", seeded_tree, "--point", seeded_point_id)


def move_repository(procedure, cluster, url):
    features = procedure.features
    features.repository_urls.add(url)

    def check_destination():
        result = cluster.run("verify", "--json", "--repository", url, expected_exit_code=None)
        if "is not a repository" not in result.stderr:
            features.check_verify(result)

    arguments = ["copy", "-c", cluster.config_path, url]
    procedure.run_with_kills(*arguments, after_kill=check_destination, expected_exit_code=None)
    cluster.run("sync")
    with features.faults.keep_points_partial(cluster, ONLINE_CAUSES):
        cluster.run("pause")
        cluster.kill_node("receiver0")
        procedure.run_with_kills(*arguments, after_kill=check_destination)
        features.run_verify(cluster, "--repository", url)
        procedure.run_with_kills("cluster", "up", cluster.directory, "--repository", url)
    cluster.run("resume")
    cluster.run("sync")
    sent_bytes = cluster.get_link_counters().bytes_to_backup
    assert 0 < sent_bytes < SEEDED_BYTES / 2, sent_bytes
