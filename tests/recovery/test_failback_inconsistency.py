"""A failback after one shard has lost its half of some cross-shard operations."""

import contextlib
import os
import shutil

import pytest

from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.source.operations import Remove, create_operation_error
from fidsync.source.simulator.writer import SimulatorExecutor
from tests.recovery.test_failback import isolate_index, run_failback  # noqa: F401
from tests.support.trees import read_source_tree

SETTINGS = {"paths": {"exclude": ["*.tmp"]}}


@contextlib.contextmanager
def lose_operations(cluster, name):
    """Yield a client, and then restart the server `name` from its earlier disk."""
    directory = cluster.get_node(name).data_directory
    cluster.kill_node(name)
    shutil.copytree(directory, directory.with_suffix(".older"))
    cluster.start_nodes()
    with SimulatorClient(cluster.config) as client:
        yield client
    cluster.kill_node(name)
    shutil.rmtree(directory)
    directory.with_suffix(".older").rename(directory)
    cluster.start_nodes()


def create_inconsistent_source(create_cluster, is_replicated):
    cluster = create_cluster(
        SETTINGS | {"replication": {"min_interval_seconds": 3600}}, shards=2, storage_nodes=1
    )
    with SimulatorClient(cluster.config) as client:
        for path in ("/a", "/a/orphan", "/b", "/b/d"):
            client.mkdir(path, shard_index=int(path.startswith("/b")))
        for path in ("/a/orphan/file", "/a/moved", "/b/d/file", "/b/f", "/b/shared"):
            client.write_file(path, path.encode())
    cluster.run("sync")
    with lose_operations(cluster, "mds1") as client:
        client.rename("/b/d", "/a/d")
        client.link("/b/f", "/a/g")
        client.link("/b/shared", "/a/uncounted")
        client.mkdir("/a/lost", shard_index=1)
        client.rename("/a/orphan", "/b/orphan")
        client.rename("/a/moved", "/b/moved")
        client.write_file("/b/moved", b"unreplicated")
    with SimulatorClient(cluster.config) as client:
        client.unlink("/b/f")
    if is_replicated:
        cluster.run("sync")
    return cluster


def write_files(live):
    for path in ("a/g", "a/new", "b/new", "b/d/new" if (live / "b/d").exists() else "a/d/new"):
        (live / path).write_bytes(b"backup site")


def remove_directory(name):
    return lambda live: shutil.rmtree(live / name)


def assert_source_has_files(cluster, live):
    with SimulatorClient(cluster.config) as client:
        for path in filter(os.path.isfile, live.rglob("*")):
            assert client.read_file(f"/{path.relative_to(live)}") == path.read_bytes(), path
        assert not [name for name in client.listdir("/") if b"failback" in os.fsencode(name)]


def promote_and_restore(cluster, live):
    cluster.run("promote", "--yes")
    restore_point(Repository.open(cluster.config.repository), live, worker_count=1)


@pytest.mark.parametrize("is_replicated", [False, True])
@pytest.mark.parametrize("run_job", [None, write_files, *map(remove_directory, "ab")])
def test_failback_to_an_inconsistent_source(create_cluster, tmp_path, is_replicated, run_job):
    cluster, live = create_inconsistent_source(create_cluster, is_replicated), tmp_path / "live"
    promote_and_restore(cluster, live)
    options = ["--from", live] if run_job else []
    if run_job:
        run_job(live)
    paths = run_failback(cluster, *options, "--pre-copy")["inconsistent_paths"]
    assert paths or (is_replicated and not run_job)  # Then no entry differs, so none is visited.
    assert run_failback(cluster, *options)["is_complete"]
    assert_source_has_files(cluster, live)


def test_failback_from_a_mirror_of_an_inconsistent_point(create_cluster, tmp_path):
    cluster, live = create_inconsistent_source(create_cluster, True), tmp_path / "live"
    cluster.run("mirror", "--once", "--workers", 1, live, expected_exit_code=3)
    cluster.run("promote", "--yes")
    write_files(live)
    cluster.run("failback", "--from", live, expected_exit_code=3)
    assert_source_has_files(cluster, live)


def test_file_whose_name_cannot_be_freed_is_kept(create_cluster, tmp_path, monkeypatch):
    def refuse_dangling_entries(executor, batch, original=SimulatorExecutor.execute_operations):
        if isinstance(batch[0], Remove) and batch[0].name in (b"g", b"lost"):
            raise create_operation_error(batch[0], FileNotFoundError())  # As through a mount.
        return original(executor, batch)

    cluster, live = create_inconsistent_source(create_cluster, False), tmp_path / "live"
    promote_and_restore(cluster, live)
    write_files(live)
    monkeypatch.setattr(SimulatorExecutor, "execute_operations", refuse_dangling_entries)
    assert {"/a/g", "/a/lost"} <= set(run_failback(cluster, "--from", live)["inconsistent_paths"])
    with SimulatorClient(cluster.config) as client:
        assert client.read_file("/fidsync-unreplicated-1/displaced/a/g") == b"backup site"


def test_inconsistent_point_is_copied_to_a_new_source(create_cluster, model):
    model.exclude_patterns = ["*.tmp"]
    for path in ("a", "b", "a/d"):
        model.add_directory(path)
    model.add_file("a/d/file", b"data")
    model.link("a/d", "b/d")
    del model.nodes[model.add_file("a/g")]
    model.publish()
    model.repository.promote_backup()
    url = model.repository.store.url
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0, repository=url)
    output = cluster.run("failback", expected_exit_code=3).stderr
    assert "/a/g" in output and "/b/d" in output
    assert read_source_tree(cluster.config).keys() == {b".", b"a", b"b", b"a/d", b"a/d/file"}
