import contextlib
import os
import random
from types import SimpleNamespace

import pytest

from fidsync.errors import FidsyncError
from fidsync.recovery.export import read_directory
from fidsync.recovery.failback import FailbackError, check_entry_count, fill_source
from fidsync.recovery.progress import ignore_progress
from fidsync.recovery.restore import restore_point
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.repository import Repository
from fidsync.sender.client import request_sync
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.pool import ClientPool
from fidsync.source.factory import open_source
from fidsync.source.simulator import writer as simulator_writer
from fidsync.source.simulator.writer import SimulatorWriter
from tests.support.trees import assert_restored_tree_equal, assert_trees_equal, read_source_tree
from tests.support.waiting import wait_until


@pytest.fixture
def tree(tmp_path):
    root = tmp_path / "tree"
    (root / "run/empty").mkdir(parents=True)
    (root / "run/large").write_bytes(random.Random(1).randbytes(9 << 20))
    (root / "new\nline \udcff").write_bytes(b"odd name")
    (root / "zeros").write_bytes(bytes(5000))
    (root / "empty").touch()
    with (root / "sparse").open("wb") as file:
        file.seek(3_000_000)
        file.write(b"data")
        file.truncate(6_000_000)
    for index in range(3):
        os.link(root / "run/large", root / f"large-link{index}")
        os.link(root / "sparse", root / f"run/sparse-link{index}")
    os.symlink("run", root / "directory-symlink")
    os.symlink("absent", root / "dangling-symlink")
    os.mkfifo(root / "fifo")
    for path in (root, root / "run", root / "zeros"):
        if os.geteuid() == 0:
            os.chown(path, 1001, 1002)
        os.setxattr(path, "user.origin", b"\0model")
        path.chmod(0o6751)
    return root


def fill_cluster(cluster, entries):
    config, manifest = cluster.config, Manifest(repository_id="test")
    with (
        contextlib.closing(open_source(config)) as source,
        SimulatorClient(config) as client,
        ClientPool(config, 2) as pool,
    ):
        fill_source(manifest, source, SimulatorWriter(client, pool), entries, ignore_progress)


def test_a_tree_far_smaller_than_the_last_point_is_refused(tree):
    check_entry_count(read_directory(tree), SimpleNamespace(point_id=7, entry_count=20))
    with pytest.raises(FailbackError, match="16 entries, but point 7 has 3,000"):
        check_entry_count(read_directory(tree), SimpleNamespace(point_id=7, entry_count=3000))


def test_allow_smaller_accepts_the_refused_tree(create_cluster, model, tmp_path):
    model.publish()
    model.repository.promote_backup()
    cluster = create_cluster(
        shards=1, storage_nodes=1, senders=0, receivers=0, repository=model.repository.store.url
    )
    (tmp_path / "empty").mkdir()
    arguments = "failback", "--from", tmp_path / "empty"
    assert "--allow-smaller" in cluster.run(*arguments, expected_exit_code=1).stderr
    assert cluster.run_json(*arguments, "--allow-smaller")["epoch"] == 2
    assert_trees_equal(read_source_tree(cluster.config), tmp_path / "empty")


def test_only_an_interrupted_copy_is_replaced(create_cluster, tree):
    def read_while_deleting():
        for entry in read_directory(tree):
            yield entry
            if entry.path == b"run/large":
                (tree / "empty").unlink()

    cluster = create_cluster(senders=0, receivers=0)
    with pytest.raises(FidsyncError, match="changed while it was read"):
        fill_cluster(cluster, read_while_deleting())
    assert read_source_tree(cluster.config)[b"."]["mode"] & 0o777 == 0o700

    fill_cluster(cluster, read_directory(tree))
    with pytest.raises(FailbackError, match="not empty"):
        fill_cluster(cluster, read_directory(tree / "run"))
    assert_trees_equal(read_source_tree(cluster.config), tree)


def test_worker_processes_copy_files_and_report_failures(create_cluster, tree, monkeypatch):
    monkeypatch.setattr(simulator_writer, "MAX_BATCH_FILE_COUNT", 1)
    cluster = create_cluster(senders=0, receivers=0)
    invalid_entries = (
        entry._replace(xattrs={b"unknown.name": b""}) if entry.path == b"empty" else entry
        for entry in read_directory(tree)
    )
    with pytest.raises(FidsyncError, match="cannot copy /empty"):
        fill_cluster(cluster, invalid_entries)
    fill_cluster(cluster, read_directory(tree))
    assert_trees_equal(read_source_tree(cluster.config), tree)


def test_failback_from_a_point_fences_the_old_primary(create_cluster, tree, tmp_path):
    old = create_cluster()
    repository = Repository.open(old.config.repository)
    fill_cluster(old, read_directory(tree))
    point_id = request_sync(old.config, 120)
    new = create_cluster(shards=3, storage_nodes=1, repository=old.config.repository)
    assert "`fidsync promote` first" in new.run("failback", expected_exit_code=1).stderr

    with SimulatorClient(old.config) as client:
        client.unlink("/zeros")
        last_point_id = request_sync(old.config, 120)
        old.run("promote", input="n\n", expected_exit_code=1)
        assert not repository.read_manifest().promoted
        assert old.run_json("promote", input="y\n")["point_id"] == last_point_id
        client.write_file("/after-promotion", b"never published")
    wait_until(lambda: "promoted" in old.read_log("sender0"))

    assert "top-level" in new.run("failback", "--no-copy", expected_exit_code=1).stderr
    result = new.run("failback", "--from", tree / "run/empty", expected_exit_code=1)
    assert "still mounted" in result.stderr
    report = new.run_json("failback", "--point", point_id)
    assert (report["epoch"], report["copied_entry_count"]) == (2, 16)
    assert "already complete" in new.run("failback").stderr
    assert_trees_equal(read_source_tree(new.config), tree)

    assert request_sync(new.config, 120) > last_point_id
    wait_until(lambda: "belongs to another source" in old.read_log("sender0"))
    for name, restored_id in {"old-epoch": point_id, "new-epoch": None}.items():
        restore_point(repository, tmp_path / name, restored_id, worker_count=1)
        assert_trees_equal(tmp_path / name, tree)
    assert repository.read_manifest().holds == {"end-of-epoch-1": last_point_id}

    # The first primary still has its consumer and its state from epoch 1.
    new.run("promote", "--yes")
    assert old.run_json("failback", "--no-copy")["epoch"] == 3
    restore_point(repository, tmp_path / "returned", request_sync(old.config, 120), worker_count=1)
    assert_restored_tree_equal(tmp_path / "returned", read_source_tree(old.config))
