"""Open bugs after a source server is restored."""

import contextlib
import shutil

import pytest

from fidsync.source.factory import open_source
from tests.known_issues.support import check_promise, mark_known_issue
from tests.support.backup import MANUAL_CUTS, sync_cluster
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
