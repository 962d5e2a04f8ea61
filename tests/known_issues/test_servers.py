"""Open bugs after a source server is restored, added, retired or stopped."""

import contextlib
import shutil

import pytest

from fidsync.cluster.topology import ClusterOptions
from fidsync.errors import FidsyncError
from fidsync.sender.client import hold_snapshot
from fidsync.sim.client import SimulatorClient
from fidsync.sim.stats import read_stats
from fidsync.source.factory import open_source
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.known_issues.test_senders import has_name
from tests.regressions.test_inconsistent_source import lose_unpublished_changes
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


@mark_known_issue("a restored shard grants a FID sequence that a running client still uses")
def test_files_created_after_a_shard_restore_have_distinct_fids(create_cluster):
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0)
    restore_disk = copy_disk(cluster, "mds0")
    with SimulatorClient(cluster.config) as old_client:
        old_client.write_file("/lost", b"lost")
        restore_disk()
        with SimulatorClient(cluster.config) as client:
            fids = [client.write_file(path, b"new") for path in ("/a", "/b")]
        with check_promise(), contextlib.suppress(OSError):  # The old client may be refused.
            assert old_client.write_file("/c", b"old") not in fids


def test_exclusion_survives_an_added_shard(cluster, client):
    sync_cluster(cluster)
    cluster.kill_node("sender0")
    client.write_file("/file", b"data")
    assert "/file" in cluster.run("exclude", "/file").stdout
    cluster.configure(ClusterOptions(shards=2))
    cluster.start()
    sync_cluster(cluster)
    listing = cluster.run("exclude").stdout
    assert "/file" in listing


@parametrize_trigger("is_down", "`deregister` silently leaves the snapshot of a stopped server")
def test_deregister_destroys_or_names_each_snapshot(cluster, is_down):
    with hold_snapshot(cluster.config, 120):
        cluster.kill_node("sender0")
    if is_down:
        cluster.kill_node("oss0")
    result = cluster.run("deregister", "--yes", expected_exit_code=None)
    cluster.start_nodes("oss0")
    snapshot_count = read_stats(cluster.config).snapshot_count
    with check_promise():
        assert snapshot_count == 0 or "oss0" in result.stdout + result.stderr


@mark_known_issue("links are compared with entries only while `paths.exclude` has patterns")
def test_first_pattern_excludes_nothing_by_an_outdated_link(create_cluster, tmp_path):
    cluster = create_cluster({"replication": MANUAL_CUTS})
    with SimulatorClient(cluster.config) as client:
        for path, shard_index in [("/scratch", 1), ("/results", 1), ("/scratch/run", 0)]:
            client.mkdir(path, shard_index=shard_index)
    with lose_unpublished_changes(cluster) as client:
        client.rename("/scratch/run", "/results/run")
    sync_cluster(cluster)
    cluster.kill_node("sender0")
    cluster.update_settings({"paths": {"exclude": ["/scratch"]}})
    cluster.start_nodes()
    with SimulatorClient(cluster.config) as client:
        client.write_file("/results/run/new", b"new")
    point_id = sync_cluster(cluster)
    cluster.run("restore", "--point", point_id, tmp_path / "tree", expected_exit_code=None)
    names = [path.name for path in (tmp_path / "tree/results/run").iterdir()]
    with check_promise():
        assert names == ["new"]
