"""Open bugs after a source server is restored, added, retired or stopped."""

import contextlib
import shutil

import pytest

from fidsync.changelog.fid import ROOT_FID
from fidsync.cluster.topology import ClusterOptions
from fidsync.errors import FidsyncError
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.source.factory import open_source
from tests.known_issues.support import check_promise, mark_known_issue
from tests.support.backup import MANUAL_CUTS, read_manifest, sync_cluster
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(create_cluster):
    return create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=1)


def copy_disk(cluster, name):
    """Return a function that restarts the server from its present disk."""
    directory = cluster.get_node(name).data_directory
    cluster.kill_node(name)
    shutil.copytree(directory, directory.with_suffix(".copy"))
    cluster.start_nodes(name)

    def restore_disk():
        cluster.kill_node(name)
        shutil.rmtree(directory)
        directory.with_suffix(".copy").rename(directory)
        cluster.start_nodes(name)

    return restore_disk


def has_name(cluster, name):
    """Whether the root directory has `name` in the last point, complete or partial."""
    repository = Repository.open(cluster.config.repository)
    _, fid = repository.chain.apply_to_newest(
        lambda manifest: repository.open_view(manifest, manifest.last_point_id).lookup_entry(
            ROOT_FID, name
        )
    )
    return bool(fid)


def count_source_bytes(cluster):
    with contextlib.closing(open_source(cluster.config)) as source:
        return source.count_bytes()


@mark_known_issue("a restored shard revives a deleted file, whose destroyed data the backup keeps")
def test_point_equals_the_source_after_a_shard_lost_a_deletion(cluster, client, output):
    client.write_file("/file", b"data")
    for _ in range(3):  # The second window reads the files of the first again.
        sync_cluster(cluster)
    cluster.kill_node("sender0")  # The copy must follow the last cut.
    restore_disk = copy_disk(cluster, "mds0")
    client.unlink("/file")
    wait_until(lambda: count_source_bytes(cluster) == 0)
    restore_disk()
    expected = client.read_file("/file")
    cluster.start()
    sync_cluster(cluster)
    cluster.run("restore", output)
    with check_promise():
        assert (output / "file").read_bytes() == expected


@mark_known_issue("no cut checks a server that was rolled back and then retired")
def test_rollback_before_a_retirement_is_detected(cluster):
    cluster.configure(ClusterOptions(storage_nodes=2))
    cluster.start()
    restore_disk = copy_disk(cluster, "oss1")
    with SimulatorClient(cluster.config) as client:
        client.write_file("/striped", b"data" * (1 << 20))
    sync_cluster(cluster)
    cluster.kill_node("sender0")
    restore_disk()
    with contextlib.suppress(FidsyncError):  # The retirement may be refused.
        cluster.configure(ClusterOptions(retired_names=("oss1",)))
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/new")
    cluster.start()
    wait_until(lambda: has_name(cluster, b"new") or "rolled back" in cluster.read_log("sender0"))
    with check_promise():
        assert not has_name(cluster, b"new") or read_manifest(cluster).holds
