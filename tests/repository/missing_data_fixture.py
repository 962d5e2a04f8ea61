"""Writes a stopped cluster whose complete points lack one file's data, and have zeros for another.

Usage, with the package of commit 0f40599: python -m tests.repository.missing_data_fixture
"""

import shutil
import tarfile
import tempfile
from pathlib import Path

from fidsync.sim.client import SimulatorClient
from tests.regressions.test_inconsistent_source import lose_unpublished_changes
from tests.repository.cluster_fixture import configure_cluster, hold_point
from tests.repository.format_fixture import FIXTURE_DIRECTORY
from tests.support.backup import MANUAL_CUTS, sync_cluster


def write_history(cluster, expected_trees):
    def restart_sender(*patterns):
        cluster.kill_node("sender0")
        cluster.update_settings({"paths": {"exclude": patterns}})
        cluster.start_nodes()
        sync_cluster(cluster)

    cluster.update_settings({"replication": MANUAL_CUTS})
    cluster.start()
    with SimulatorClient(cluster.config) as client:
        for path, shard_index in [("/scratch", 1), ("/results", 1), ("/scratch/run", 0)]:
            client.mkdir(path, shard_index=shard_index)
        client.write_file("/results/intact", b"intact")
    hold_point(cluster, "intact", expected_trees)
    restart_sender("/scratch")
    with SimulatorClient(cluster.config) as client:
        for name in ("missing", "zeroed"):
            client.write_file(f"/scratch/run/{name}", name.encode() * 20_000)
    for _ in range(2):  # The window after a log's first clear compares its FIDs again.
        sync_cluster(cluster)
    with lose_unpublished_changes(cluster) as client:
        client.rename("/scratch/run", "/results/run")
    sync_cluster(cluster)
    restart_sender()
    with SimulatorClient(cluster.config) as client:
        client.chmod("/results/run/zeroed", 0o600)
    for _ in range(3):
        sync_cluster(cluster)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        with configure_cluster(Path(directory)) as cluster:
            write_history(cluster, trees := {})
        (cluster.directory / "expected-trees").write_text(repr(trees))
        shutil.rmtree(Path(cluster.config.repository, "reserve"), ignore_errors=True)
        with tarfile.open(FIXTURE_DIRECTORY / "cluster-v2-missing-data.tar.xz", "x:xz") as tar:
            for name in ("nodes", "repository", "expected-trees"):
                tar.add(cluster.directory / name, name)
