"""A failback lists what it reverts, even without a list of the changes since the tree's point."""

from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.failback.namespace import NamespacePass
from fidsync.failback.procedure import Failback
from fidsync.repository.format.position import Walk
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.source.simulator.snapshot import SimulatorSnapshot
from tests.recovery.test_failback import isolate_index, run_failback, run_in_process  # noqa: F401
from tests.recovery.test_failback_damage import Site
from tests.support.backup import sync_cluster

EXPECTED_CHANGES = {
    ("attributes", "/"),
    ("attributes", "/a"),
    ("attributes", "/a/b/attributes"),
    ("removed", "/a/b/removed"),
    ("removed", "/a/b/renamed"),
    ("created", "/a/new"),
    ("renamed", "/a/new/name"),
    ("renamed", "/a/link"),
}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster({"paths": {"exclude": ["*.tmp"]}}, shards=1, storage_nodes=1)


@pytest.fixture
def client(cluster):
    with SimulatorClient(cluster.config) as client:
        for path in ("/a", "/a/b", "/a/excluded.tmp"):
            client.mkdir(path)
        for name in ("attributes", "removed", "renamed", "linked", "unchanged", "file.tmp"):
            client.write_file(f"/a/b/{name}", b"data")
        yield client


@pytest.fixture
def live(cluster, client, tmp_path):
    sync_cluster(cluster)
    run_in_process(cluster, "mirror", "--once", "--workers=1", tmp_path / "live")
    return tmp_path / "live"


def modify_source(client):
    for path in ("/", "/a", "/a/b/attributes", "/a/b/file.tmp", "/a/excluded.tmp"):
        client.chmod(path, 0o711)
    client.unlink("/a/b/removed")
    client.mkdir("/a/new")
    client.rename("/a/b/renamed", "/a/new/name")
    client.link("/a/b/linked", "/a/link")


def list_changes(cluster, live, *options):
    changes = run_failback(cluster, "--from", live, *options)["unreplicated_changes"]
    return {(change["change"], change["path"]) for change in changes}


def test_changes_are_listed_after_an_unfinished_full_walk(cluster, client, live):
    def add_walk(failback, repository, manifest, *arguments, original=Failback.__init__):
        fids = BitMap64([ROOT_FID])
        walk = Walk(start_point_id=1, pending_fids=fids, pending_directories=fids, start_time_ns=0)
        position = replace(manifest.position, walk=walk)
        original(failback, repository, replace(manifest, position=position), *arguments)

    Repository.open(cluster.config.repository).promote_backup()
    modify_source(client)
    with mock.patch.object(Failback, "__init__", add_walk):
        assert list_changes(cluster, live) == EXPECTED_CHANGES


def test_changes_that_the_source_cannot_name_are_listed(cluster, client, live):
    Repository.open(cluster.config.repository).promote_backup()
    modify_source(client)
    with mock.patch.object(SimulatorSnapshot, "list_changed_inodes", return_value=None):
        assert list_changes(cluster, live) == EXPECTED_CHANGES


def test_changes_in_a_lost_run_of_a_later_point_are_listed(cluster, client, live):
    site = Site(cluster, client, lambda: modify_source(client))
    site.lose_objects("inodes")
    site.record_losses()
    assert list_changes(cluster, live, "--allow-smaller") >= EXPECTED_CHANGES


def prune_mirror_point(cluster):
    sync_cluster(cluster)
    repository = Repository.open(cluster.config.repository)
    repository.release_hold(*repository.read_manifest().holds)
    retention = {f"keep_{name}_seconds": 0 for name in ("all", "hourly", "daily")}
    cluster.update_settings({"retention": retention})
    run_in_process(cluster, "prune", "--yes", "--no-reclaim")
    repository.promote_backup()


@pytest.mark.parametrize("has_pre_copy", [False, True])
def test_changes_after_the_pruned_point_of_a_mirror_are_listed(cluster, client, live, has_pre_copy):
    modify_source(client)
    client.mkdir("/a/new/empty")
    prune_mirror_point(cluster)
    client.unlink("/a/b/unchanged")
    (live / "output.tmp").touch()
    if has_pre_copy:
        run_failback(cluster, "--from", live, "--pre-copy")
        (live / "a/b").chmod(0o700)
    assert list_changes(cluster, live) == {
        ("attributes", "/"),
        ("attributes", "/a"),
        ("attributes", "/a/b/attributes"),
        ("absent", "/a/b/removed"),
        ("absent", "/a/b/renamed"),
        ("removed", "/a/b/unchanged"),
        ("unconfirmed", "/a/new"),
        ("unconfirmed", "/a/new/empty"),
        ("unconfirmed", "/a/new/name"),
        ("unconfirmed", "/a/link"),
    }


def test_deletion_of_a_name_that_the_backup_has_lost_is_listed(cluster, client, live):
    site = Site(cluster, client)
    run_in_process(cluster, "promote", "--yes", "--workers=1", "--mirror", live)
    client.unlink("/run/deleted")
    site.lose_objects("entries")
    site.record_losses()
    assert ("absent", "/run/deleted") in list_changes(cluster, live)


def test_changes_during_a_pre_copy_are_listed(cluster, client, live):
    def copy_tree(namespace, report_progress, original=NamespacePass.copy_tree):
        original(namespace, report_progress)
        modify_source(client)
        client.chmod("/output", 0o400)

    Repository.open(cluster.config.repository).promote_backup()
    for name in ("output", "other-output"):
        (live / name).write_bytes(b"data")
    with mock.patch.object(NamespacePass, "copy_tree", copy_tree):
        run_failback(cluster, "--from", live, "--pre-copy")
    assert list_changes(cluster, live) == EXPECTED_CHANGES | {("attributes", "/output")}
