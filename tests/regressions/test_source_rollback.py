"""Servers of the source return to an older copy of their disks."""

import contextlib
import random
import shutil

import pytest

from fidsync.changelog.fid import ROOT_FID
from fidsync.control.client import request_sync
from fidsync.errors import FidsyncError
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.sim.stats import read_stats
from tests.recovery.test_failback import run_failback
from tests.support.backup import MANUAL_CUTS, assert_backup_equals_source, sync_cluster
from tests.support.waiting import wait_until

SERVER_NAMES = ("mds0", "oss0")
FILE_BYTES = 2 << 20
IDLE_BYTES = 32 << 20
IDLE_FILE_COUNT = 400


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
def lose_changes(cluster, restored_names):
    """Undo the changes of the block on the source. The sender stays down."""
    for directory in stop_primary(cluster, restored_names):
        shutil.copytree(directory, directory.with_suffix(".older"))
    cluster.start_nodes(*SERVER_NAMES)
    yield
    for directory in stop_primary(cluster, restored_names):
        shutil.rmtree(directory)
        directory.with_suffix(".older").rename(directory)
    cluster.start_nodes(*SERVER_NAMES)


@contextlib.contextmanager
def lose_published_changes(cluster, restored_names):
    with lose_changes(cluster, restored_names):
        yield
        cluster.start_nodes()
        request_sync(cluster.config, timeout_seconds=60)


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    # Only `sync` takes a cut, so that the data versions do not depend on timing.
    cluster = create_module_cluster({"replication": MANUAL_CUTS, "paths": {"exclude": ["*.tmp"]}})
    with SimulatorClient(cluster.config) as client:
        fid = client.run_task(client.fids.mkdir(ROOT_FID, b"idle", shard_index=1))
        names = (b"%d" % index for index in range(IDLE_FILE_COUNT))
        list(client.run_tasks(client.fids.create_file(fid, name, b"data") for name in names))
    write_files(cluster, ["/idle/large"], length=IDLE_BYTES)
    sync_cluster(cluster)  # A failback would otherwise move `/idle` aside, as unreplicated.
    return cluster


@pytest.mark.parametrize(
    ("restored_names", "subject"),
    [(["mds0"], "MDT0000"), (["oss0"], "oss0"), (SERVER_NAMES, "MDT0000, oss0")],
)
def test_failback_compares_the_share_of_a_rolled_back_server(cluster, restored_names, subject):
    repository, prefix = Repository.open(cluster.config.repository), "/" + "-".join(restored_names)
    paths = ["/reverted", "/appended", "/rewritten"]
    write_files(cluster, paths)
    sync_cluster(cluster)
    with lose_published_changes(cluster, restored_names):
        write_files(cluster, [*paths, f"{prefix}-lost"])
    position = repository.read_manifest().position

    # These reuse the indexes and the data version of the lost changes.
    write_files(cluster, ["/rewritten"])
    write_files(cluster, ["/appended"], length=10, offset=FILE_BYTES)
    write_files(cluster, [f"{prefix}-new{index}" for index in range(10)], length=1)
    start = read_stats(cluster.config)
    assert start.shards[0].current_index > position.cut.indexes[0]
    cluster.start_nodes()
    wait_until(lambda: f"{subject} was rolled back" in str(cluster.get_status()["alerts"]))
    with pytest.raises(FidsyncError):
        request_sync(cluster.config, timeout_seconds=1)
    assert cluster.get_status()["state"] != "ok"
    assert repository.read_manifest().position == position

    repository.promote_backup()
    run_failback(cluster, "--no-copy")
    sync_cluster(cluster)
    end = read_stats(cluster.config)
    share_bytes = IDLE_BYTES // 2 if "oss0" in restored_names else 0
    assert share_bytes <= end.bytes_read - start.bytes_read < share_bytes + 5 * FILE_BYTES
    if not share_bytes:
        assert end.inodes_read - start.inodes_read < IDLE_FILE_COUNT // 2
    assert position.point_id in repository.read_manifest().holds.values()
    assert_backup_equals_source(cluster)


def accept_rollback(cluster):
    """Return the ID of the last point before the rollback."""
    point_id = Repository.open(cluster.config.repository).promote_backup().last_point_id
    run_failback(cluster, "--no-copy")
    cluster.start_nodes()
    sync_cluster(cluster)
    return point_id


def test_rollback_of_a_rename_includes_the_files_on_other_shards(cluster):
    with SimulatorClient(cluster.config) as client:
        client.run_task(client.paths.mkdir("/project", shard_index=0))
        client.run_task(client.paths.mkdir("/project/run", shard_index=1))
    with lose_published_changes(cluster, ["mds0"]), SimulatorClient(cluster.config) as client:
        client.rename("/project", "/project.tmp")
        client.write_file("/project.tmp/run/output", b"data")
    accept_rollback(cluster)
    assert_backup_equals_source(cluster)


def test_failback_to_a_point_before_a_rollback_restores_lost_stripes(cluster, tmp_path):
    contents = {f"/striped{index}": random.randbytes(FILE_BYTES) for index in range(4)}
    write_files(cluster, contents)
    with lose_published_changes(cluster, ["oss0"]), SimulatorClient(cluster.config) as client:
        for path, data in contents.items():
            client.write_file(path, data, offset=0)
    point_id = accept_rollback(cluster)
    Repository.open(cluster.config.repository).promote_backup()
    run_failback(cluster, "--point", point_id, "--index-directory", tmp_path)
    with SimulatorClient(cluster.config) as client:
        assert [path for path, data in contents.items() if client.read_file(path) != data] == []


def test_failback_keeps_excluded_files_whose_directory_it_removes(cluster, tmp_path):
    with SimulatorClient(cluster.config) as client:
        for path in ("/finished", "/finished/work"):
            client.mkdir(path)
        client.write_file("/finished/work/state", b"no restore returns this")
        sync_cluster(cluster)
        client.rename("/finished/work", "/finished/work.tmp")
        sync_cluster(cluster)
        Repository.open(cluster.config.repository).promote_backup()
        client.rename("/finished/work.tmp", "/finished/kept")
        report = run_failback(cluster, "--index-directory", tmp_path)
        path = f"{report['unreplicated_directory']}/files/finished/kept/state"
        assert client.read_file(path) == b"no restore returns this"


def test_rollback_between_two_passes_permits_no_copy(cluster, tmp_path):
    options = "--pre-copy", "--index-directory", tmp_path
    with lose_changes(cluster, ["oss0"]):
        Repository.open(cluster.config.repository).promote_backup()
        run_failback(cluster, *options)
    with pytest.raises(FidsyncError, match="oss0 was rolled back"):
        run_failback(cluster, *options)
    accept_rollback(cluster)


def test_rename_of_a_name_without_an_inode_adds_no_entry(cluster):
    repository = Repository.open(cluster.config.repository)
    with lose_published_changes(cluster, ["mds0"]), SimulatorClient(cluster.config) as client:
        client.write_file("/lost", b"data")
        client.rename("/lost", "/idle/dangling")
    accept_rollback(cluster)
    with SimulatorClient(cluster.config) as client:
        client.rename("/idle/dangling", "/dangling")
        with repository.open_point(sync_cluster(cluster)) as view:
            assert view.lookup_entry(ROOT_FID, b"dangling") is None
        with pytest.raises(FileNotFoundError):
            client.write_file("/dangling", b"data")
        client.unlink("/dangling")


def test_deletion_of_an_inode_with_an_uncounted_name_leaves_no_entry(cluster):
    write_files(cluster, ["/counted"], length=1)
    with lose_published_changes(cluster, ["mds0"]), SimulatorClient(cluster.config) as client:
        client.link("/counted", "/idle/uncounted")
    accept_rollback(cluster)
    sync_cluster(cluster)
    with SimulatorClient(cluster.config) as client:
        client.unlink("/counted")
        with Repository.open(cluster.config.repository).open_point(sync_cluster(cluster)) as view:
            assert view.lookup_entry(client.resolve_path("/idle"), b"uncounted") is None


def test_name_without_an_inode_returns_if_its_fid_is_reused(create_cluster):
    cluster = create_cluster({"replication": MANUAL_CUTS})
    with SimulatorClient(cluster.config) as client:
        parent_fid = client.run_task(client.fids.mkdir(ROOT_FID, b"other", shard_index=1))
    sync_cluster(cluster)
    with lose_published_changes(cluster, ["mds0"]), SimulatorClient(cluster.config) as client:
        fid = client.write_file("/lost", b"data")
        client.rename("/lost", "/other/dangling")
    accept_rollback(cluster)
    with SimulatorClient(cluster.config) as client:
        assert client.write_file("/new", b"other data") == fid
    with Repository.open(cluster.config.repository).open_point(sync_cluster(cluster)) as view:
        assert view.lookup_entry(parent_fid, b"dangling") is not None
        assert fid in view.manifest.position.miscounted_fids


def test_failback_that_copies_accepts_no_later_rollback(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=1)
    repository = Repository.open(cluster.config.repository)
    with lose_changes(cluster, ["oss0"]):
        write_files(cluster, ["/replicated"], length=10)
        cluster.start_nodes()
        sync_cluster(cluster)
        cluster.kill_node("sender0")
        position = repository.promote_backup().position
        run_failback(cluster)
    cluster.start_nodes()
    wait_until(lambda: "oss0 was rolled back to before" in str(cluster.get_status()["alerts"]))
    assert repository.read_manifest().position == position


def test_failback_of_an_earlier_epoch_refuses_a_rolled_back_server(
    create_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    options = {"shards": 1, "storage_nodes": 1}
    first = create_cluster({"replication": MANUAL_CUTS}, **options)
    write_files(first, ["/input"], length=10)
    point_id = sync_cluster(first)
    first.run("promote", "--yes")
    first.stop()
    url = first.config.repository
    cluster = create_cluster({"replication": MANUAL_CUTS}, repository=url, **options)
    run_failback(cluster)
    sync_cluster(cluster)
    with lose_changes(cluster, ["oss0"]):
        write_files(cluster, ["/replicated"], length=10)
        cluster.start_nodes()
        sync_cluster(cluster)
    Repository.open(url).promote_backup()
    with pytest.raises(FidsyncError, match="oss0 was rolled back"):
        run_failback(cluster, "--point", point_id)
