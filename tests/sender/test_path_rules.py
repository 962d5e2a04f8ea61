"""Excluded paths, and changes that cross their boundary."""

import pytest

from fidsync.errors import ConfigurationError
from fidsync.protocol.receiver import FindExactPoint
from fidsync.receiver.confirmation import find_confirming_point
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.sim.stats import read_stats
from tests.support.backup import MANUAL_CUTS, assert_backup_equals_source, sync_cluster


def test_only_included_data_is_read(create_cluster):
    cluster = create_cluster(
        {"replication": MANUAL_CUTS, "paths": {"exclude": ["/scratch", "*.tmp"]}}, storage_nodes=1
    )

    def assert_reads(change, expected_bytes, omitted_paths):
        before = read_stats(cluster.config)
        change()
        sync_cluster(cluster)
        after = read_stats(cluster.config)
        assert after.bytes_read - before.bytes_read == expected_bytes
        assert after.inodes_read - before.inodes_read < 50
        assert_backup_equals_source(cluster, omitted_paths.encode().split())

    def create_files():
        for path in ("/scratch", "/scratch/run", "/scratch/run/nested"):
            client.mkdir(path)
        paths = ["/scratch/run/nested/a", "/scratch/run/b.tmp", "/scratch/c", "/d.tmp", "/e"]
        for index, path in enumerate(paths):
            client.write_file(path, b"x" * 10**index)

    def cross_boundary():
        client.rename("/scratch/run", "/run")
        client.chmod("/run/nested/a", 0o600)
        client.rename("/d.tmp", "/d")
        client.rename("/e", "/scratch/e")
        client.write_file("/scratch/e", b"y" * 10_000)

    def set_rules(*patterns):
        cluster.kill_node("sender0")
        cluster.update_settings({"paths": {"exclude": patterns}})
        cluster.start_nodes()

    with SimulatorClient(cluster.config) as client:
        client.mkdir("/idle")
        client.run_tasks(client.paths.mknod(f"/idle/{index}") for index in range(100))
        for _ in range(2):
            sync_cluster(cluster)
        scratch = "scratch scratch/c"
        nested = "scratch/run scratch/run/nested scratch/run/nested/a scratch/run/b.tmp"
        assert_reads(create_files, 10_000, f"{scratch} {nested} d.tmp")
        assert_reads(cross_boundary, 1001, f"{scratch} scratch/e run/b.tmp")
        assert_reads(lambda: client.link("/scratch/c", "/c"), 100, f"{scratch} scratch/e run/b.tmp")
        assert_reads(lambda: set_rules("/scratch"), 10, f"{scratch} scratch/e")
        assert_reads(set_rules, 10_000, "")

    error = cluster.run("exclude", "/scratch", expected_exit_code=2).stderr
    assert "is a directory" in error and "[paths]" in error
    assert "Excluded files: 1" in cluster.run("exclude", "/scratch/e").stdout


def test_sync_refuses_excluded_paths(create_cluster):
    cluster = create_cluster({"paths": {"exclude": ["scratch/", "*.tmp"]}}, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        for path in ("/scratch", "/run"):
            client.mkdir(path)
        for path in ("/scratch/a", "/run/b.tmp", "/run/scratch", "/unreadable"):
            client.write_file(path, b"data")
    cluster.run("exclude", "/unreadable")
    for path in ("/scratch", "/scratch/a", "/run/b.tmp", "/unreadable"):
        error = cluster.run("sync", "--path", path, expected_exit_code=2).stderr
        assert f"{path!r} is excluded" in error
    cluster.run("sync", "--path", "/", "--path", "/run", "--path", "/run/scratch")


def test_sync_confirms_only_the_replicated_target_of_a_symlink(create_cluster):
    cluster = create_cluster({"paths": {"exclude": ["/scratch"]}}, storage_nodes=1)
    sync_cluster(cluster)
    cluster.kill_node("sender0")
    with SimulatorClient(cluster.config) as client:
        for path in ("/scratch", "/home", "/runs", "/runs/42"):
            client.mkdir(path)
        for path in ("/scratch/a", "/runs/42/exact", "/runs/42/pending", "/runs/b", "/home/b"):
            client.write_file(path, b"data")
        client.set_unreadable("/runs/42/pending")
        for name, target in {
            "latest": "../runs/42",
            "output": "./latest/pending",
            "active": "../scratch",
            "absolute": "/runs",
            "dangling": "absent",
            "loop": "loop",
        }.items():
            client.symlink(target, f"/home/{name}")
    cluster.start_nodes()
    point_id = sync_cluster(cluster, b"/home/latest/exact")
    repository = Repository.open(cluster.config.repository)
    for path in (b"/home/latest/pending", b"/home/latest", b"/home/output"):
        assert find_confirming_point(repository, FindExactPoint([path], point_id)) is None
    for path, expected_error in {
        b"/home/active/a": "'/scratch/a' is excluded",
        b"/home/absolute/b": "cannot resolve",
        b"/home/dangling": "'/home/absent' does not exist",
        b"/home/loop": "too many levels",
        b"/deleted": "does not exist",
    }.items():
        with pytest.raises(ConfigurationError, match=expected_error):
            sync_cluster(cluster, path)
    assert "`..`" in cluster.run("sync", "--path", "/home/latest/../b", expected_exit_code=2).stderr
