"""Servers of the source return to an older copy of their disks."""

import contextlib
import random
import shutil

import pytest

from fidsync.repository.repository import Repository
from fidsync.sender.client import request_sync
from fidsync.sim.client import SimulatorClient
from fidsync.sim.stats import read_stats
from tests.support.waiting import wait_until

SERVER_NAMES = ("mds0", "oss0")
FILE_BYTES = 2 << 20


def write_files(cluster, paths, length=FILE_BYTES, offset=0):
    with SimulatorClient(cluster.config) as client:
        for path in paths:
            client.write_file(path, random.randbytes(length), offset=offset)


def stop_primary(cluster, restored_names):
    """Return the data directories of `restored_names`."""
    for name in ("sender0", *SERVER_NAMES):
        cluster.kill_node(name)
    return [cluster.get_node(name).data_directory for name in restored_names]


@contextlib.contextmanager
def lose_published_changes(cluster, restored_names):
    """Publish the changes of the block, and undo them on the source. The sender stays down."""
    for directory in stop_primary(cluster, restored_names):
        shutil.copytree(directory, directory.with_suffix(".older"))
    cluster.start_nodes(*SERVER_NAMES)
    yield
    cluster.start_nodes()
    request_sync(cluster.config, timeout_seconds=60)
    for directory in stop_primary(cluster, restored_names):
        shutil.rmtree(directory)
        directory.with_suffix(".older").rename(directory)
    cluster.start_nodes(*SERVER_NAMES)


@pytest.mark.parametrize(
    ("restored_names", "subject"), [(SERVER_NAMES, "MDT0000, oss0"), (["oss0"], "oss0")]
)
def test_rolled_back_source_publishes_only_after_a_failback(
    create_cluster, restored_names, subject
):
    # Only `sync` takes a cut, so that the data versions do not depend on timing.
    settings = {"replication": {"min_interval_seconds": 3600}}
    cluster = create_cluster(settings, shards=1, storage_nodes=1)
    repository = Repository.open(cluster.config.repository)
    paths = ["/reverted", "/appended", "/rewritten"]
    write_files(cluster, paths)
    request_sync(cluster.config, timeout_seconds=60)
    with lose_published_changes(cluster, restored_names):
        write_files(cluster, [*paths, "/lost"])
    position = repository.read_manifest().position

    # These reuse the indexes, the FID and the data version of the lost changes.
    write_files(cluster, ["/rewritten"])
    write_files(cluster, ["/appended"], length=10, offset=FILE_BYTES)
    write_files(cluster, [f"/new{index}" for index in range(10)], length=1)
    assert read_stats(cluster.config).shards[0].current_index > position.cut.indexes[0]
    cluster.start_nodes()
    wait_until(lambda: f"{subject} was rolled back" in str(cluster.get_status()["alerts"]))
    cluster.run("sync", "--timeout", 2, expected_exit_code=1)
    assert cluster.get_status()["state"] != "ok"
    assert repository.read_manifest().position == position

    cluster.run("promote", "--yes")
    cluster.run("failback", "--no-copy")
    cluster.run("verify", "--against-source")
