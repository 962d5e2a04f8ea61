"""A shard restarts from a copy of its disk that lacks its part of a cross-shard operation."""

import contextlib

import pytest
from msgspec.structs import replace

from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.regressions.test_source_rollback import lose_changes, write_files
from tests.support.backup import MANUAL_CUTS, sync_cluster


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster({"replication": MANUAL_CUTS})
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/other", shard_index=1)
    return cluster


def list_inconsistencies(cluster):
    sync_cluster(cluster)
    alerts = cluster.get_status()["alerts"]
    return [alert["message"] for alert in alerts if alert["name"] == "source_inconsistent"]


@contextlib.contextmanager
def lose_unpublished_changes(cluster):
    """The copy of mds0's disk follows the last cut, so no rollback is reported."""
    sync_cluster(cluster)
    with lose_changes(cluster, ["mds0"]), SimulatorClient(cluster.config) as client:
        yield client
    cluster.start_nodes()


def test_status_names_a_directory_with_two_parents(cluster):
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/old", shard_index=0)
    with lose_unpublished_changes(cluster) as client:
        client.rename("/old", "/other/new")
    for _ in range(2):
        [message] = list_inconsistencies(cluster)
        assert "at /old, /other/new;" in message


def test_restart_is_assumed_after_a_cut_of_release_0_1(cluster):
    def remove_boot_ids(manifest):
        cut = replace(manifest.position.cut, boot_ids=[])
        return replace(manifest, position=replace(manifest.position, cut=cut))

    with SimulatorClient(cluster.config) as client:
        client.mkdir("/old", shard_index=0)
    with lose_unpublished_changes(cluster) as client:
        client.rename("/old", "/other/new")
        Repository.open(cluster.config.repository).chain.commit(remove_boot_ids)
    [message] = list_inconsistencies(cluster)
    assert "at /old, /other/new;" in message


def test_status_names_an_uncounted_link_until_it_is_removed(cluster, tmp_path):
    write_files(cluster, ["/counted"], length=1)
    with lose_unpublished_changes(cluster) as client:
        client.link("/counted", "/other/uncounted")
    [message] = list_inconsistencies(cluster)
    assert "at /counted, /other/uncounted;" in message
    with SimulatorClient(cluster.config) as client:
        client.unlink("/counted")
        [message] = list_inconsistencies(cluster)
        assert "at /other/uncounted;" in message
        cluster.run("restore", tmp_path / "restored")
        assert not (tmp_path / "restored/other/uncounted").exists()
        client.unlink("/other/uncounted")
    assert not list_inconsistencies(cluster)


def test_entry_includes_a_file_whose_link_is_still_excluded(create_cluster, tmp_path):
    """Both parents are on mds1, so only the links in the inodes of mds0 return to /scratch."""
    cluster = create_cluster({"replication": MANUAL_CUTS, "paths": {"exclude": ["/scratch"]}})
    with SimulatorClient(cluster.config) as client:
        for path in ("/scratch", "/results"):
            client.mkdir(path, shard_index=1)
        client.mkdir("/scratch/run", shard_index=0)
        client.write_file("/scratch/run/old", b"old")
    with lose_unpublished_changes(cluster) as client:
        client.rename("/scratch/run", "/results/run")
    cluster.run("restore", "--point", sync_cluster(cluster), tmp_path / "first")
    assert (tmp_path / "first/results/run/old").read_bytes() == b"old"
    with SimulatorClient(cluster.config) as client:
        client.write_file("/results/run/new", b"new")
    cluster.run("restore", "--point", sync_cluster(cluster), tmp_path / "second")
    assert (tmp_path / "second/results/run/new").read_bytes() == b"new"


def test_first_pattern_excludes_nothing_by_an_outdated_link(create_cluster, tmp_path):
    cluster = create_cluster({"replication": MANUAL_CUTS})
    with SimulatorClient(cluster.config) as client:
        for path, shard_index in [("/scratch", 1), ("/results", 1), ("/scratch/run", 0)]:
            client.mkdir(path, shard_index=shard_index)
    with lose_unpublished_changes(cluster) as client:
        client.rename("/scratch/run", "/results/run")
    sync_cluster(cluster)
    assert '"is_recovery_point": false' not in cluster.read_log("sender0")  # No audit has run.
    cluster.kill_node("sender0")
    cluster.update_settings({"paths": {"exclude": ["/scratch"]}})
    cluster.start_nodes()
    with SimulatorClient(cluster.config) as client:
        client.write_file("/results/run/new", b"new")
    point_id = sync_cluster(cluster)
    cluster.run("restore", "--point", point_id, tmp_path / "tree", expected_exit_code=None)
    names = [path.name for path in (tmp_path / "tree/results/run").iterdir()]
    assert names == ["new"]
