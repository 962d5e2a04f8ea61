"""Writes a stopped local cluster of this format version, with history, holds and two epochs.

Usage: python -m tests.repository.cluster_fixture

It omits the configuration: use `CLUSTER_OPTIONS`, and the source identity in the manifest. The
fixture of a released version must never change.
"""

import contextlib
import random
import shutil
import tarfile
import tempfile
from pathlib import Path

from fidsync.cluster.topology import ClusterOptions
from fidsync.repository.format.manifest import FORMAT_VERSION
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.repository.format_fixture import FIXTURE_DIRECTORY
from tests.support.cluster import Cluster
from tests.support.trees import read_source_tree
from tests.support.waiting import wait_until

CLUSTER_OPTIONS = ClusterOptions(shards=2, storage_nodes=2, senders=1, receivers=1)


@contextlib.contextmanager
def configure_cluster(directory):
    cluster = Cluster(directory)
    cluster.configure(CLUSTER_OPTIONS)
    cluster.update_settings(
        {"replication": {"min_interval_seconds": 0.05, "max_frozen_fraction": 1}}
    )
    try:
        yield cluster
    finally:
        cluster.stop()


def hold_point(cluster, label, expected_trees):
    point_id = cluster.run_json("sync", "--hold", label)["point_id"]
    expected_trees[point_id] = read_source_tree(cluster.config)


def write_first_epoch(cluster, expected_trees):
    cluster.start()
    repository = Repository.open(cluster.config.repository)
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/run")
        client.write_file("/run/checkpoint", random.Random(1).randbytes(1001) * 2500)
        client.write_file(b"/run/line\n\xff", b"name")
        for index in range(20):
            client.write_file(f"/run/log{index}", b"step %d\n" % index * 50)
        client.link("/run/log0", "/hard-link")
        client.symlink("run/checkpoint", "/latest")
        client.setxattr("/run", "user.project", b"ocean")
        hold_point(cluster, "created", expected_trees)
        wait_until(lambda: client.chmod("/", 0o755) or repository.read_manifest().point_pages, 100)
        client.unlink("/run/log1")
        client.truncate("/run/checkpoint", 2_000_000)
        client.rename("/run", "/archive")
        hold_point(cluster, "archived", expected_trees)
    cluster.run("promote", "--yes")


def write_second_epoch(cluster, expected_trees):
    cluster.start()
    cluster.run("failback")
    hold_point(cluster, "failed-back", expected_trees)
    with SimulatorClient(cluster.config) as client:
        client.unlink("/archive/log2")
        client.write_file("/archive/log3", b"second epoch")
        hold_point(cluster, "modified", expected_trees)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        trees = {}
        with configure_cluster(Path(directory, "first")) as first:
            write_first_epoch(first, trees)
        with configure_cluster(Path(directory, "second")) as second:
            shutil.copytree(first.config.repository, second.config.repository, dirs_exist_ok=True)
            write_second_epoch(second, trees)
        (second.directory / "expected-trees").write_text(repr(trees))
        with tarfile.open(FIXTURE_DIRECTORY / f"cluster-v{FORMAT_VERSION}.tar.xz", "x:xz") as tar:
            for name in ("nodes", "repository", "expected-trees"):
                tar.add(second.directory / name, name)
