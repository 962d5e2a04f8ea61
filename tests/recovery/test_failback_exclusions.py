"""A failback and the files whose data only the source has."""

import shutil

import polars as pl
import pytest

from fidsync.control.client import request_sync
from fidsync.failback.source_state import SourceState
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.source.interface import SkipReason
from fidsync.source.simulator.snapshot import SimulatorSnapshot
from tests.recovery.test_failback import run_failback
from tests.support.backup import sync_cluster
from tests.support.trees import assert_trees_equal, read_source_tree

PATHS = [b"scratch/run/old", b"linked", b"skipped", b"released", b"released-rewritten"]


def emulate_hsm(patch, fids):
    """The backup has the archived version of the released files, but none of the skipped ones."""

    def has_prefix(prefix):
        values = [fid for path, fid in fids.items() if path.startswith(prefix)]
        return pl.col("fid").is_in(pl.Series(values, dtype=pl.UInt64).implode())

    def add_columns(owner, **columns):
        original, columns["archive_version"] = owner.read_inodes, "data_version"
        patch.setattr(owner, "read_inodes", lambda *args: original(*args).with_columns(**columns))

    add_columns(View, data_version=pl.when(~has_prefix(b"skipped")).then("data_version"))
    add_columns(
        SimulatorSnapshot,
        data_version=pl.col("data_version") + has_prefix(b"released"),
        skip_reason=pl.when(has_prefix(b"released")).then(pl.lit(SkipReason.RELEASED.value)),
    )


@pytest.fixture(scope="module")
def trees(create_module_cluster, tmp_path_factory):
    """Return the former primary's tree: at first, after a pass from a point, and at the end."""

    def read_tree():
        tree = read_source_tree(cluster.config)
        return {path: tree[path] | {"fid": client.resolve_path(b"/" + path)} for path in tree}

    cluster = create_module_cluster({"paths": {"exclude": ["/scratch"]}})
    repository, live = Repository.open(cluster.config.repository), tmp_path_factory.mktemp("live")
    with SimulatorClient(cluster.config) as client, pytest.MonkeyPatch.context() as patch:
        client.mkdir("/scratch")
        client.mkdir("/scratch/run")
        for path in [*PATHS, b"skipped-removed", b"unreadable"]:
            client.write_file(b"/" + path, b"primary")
        client.link("/linked", "/scratch/link")
        cluster.run("exclude", "/unreadable")
        request_sync(cluster.config, 120)
        repository.promote_backup()
        client.mkdir("/scratch/late")
        client.write_file("/scratch/late/old", b"primary")
        old_tree = read_tree()
        client.unlink("/skipped-removed")

        restore_point(repository, live, worker_count=1)
        for name in ("skipped", "skipped-removed", "linked"):
            (live / name).unlink()
        (live / "scratch/late").mkdir(parents=True)
        for name in ("linked", "released-rewritten", "scratch/late/new"):
            (live / name).write_bytes(b"backup site")
        shutil.copytree(live / "scratch/late", live / "scratch/run")
        emulate_hsm(patch, {path: fields["fid"] for path, fields in old_tree.items()})
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("index")))
        run_failback(cluster, "--pre-copy")
        point_tree = read_tree()
        run_failback(cluster, "--from", live)
        return old_tree, point_tree, read_tree()


def test_excluded_directory_that_jobs_also_created_keeps_its_files(trees):
    old, _, new = trees
    for path in (b"scratch/run/", b"scratch/late/"):
        assert new.get(path + b"old") == old[path + b"old"] and path + b"new" in new


def test_excluded_link_of_a_replaced_file_keeps_its_data(trees):
    old, _, new = trees
    assert old[b"linked"]["content"] == new[b"scratch/link"]["content"] != new[b"linked"]["content"]


@pytest.mark.parametrize("path", [b"skipped", b"unreadable"])
def test_file_without_data_in_the_backup_keeps_its_name(trees, path):
    old, _, new = trees
    assert new.get(path) == old[path]


def test_skipped_file_is_not_recreated_without_its_data(trees):
    assert b"skipped-removed" not in trees[1]


def test_released_file_is_neither_unreplicated_nor_patched(trees):
    old, point, new = trees
    assert point[b"released"] == old[b"released"]
    assert not [path for path in new if b"/files/released" in path]
    assert new[b"released"]["content"] == old[b"released"]["content"]
    assert new[b"released-rewritten"]["fid"] != old[b"released-rewritten"]["fid"]


def test_copy_without_a_data_version_stays_replaceable(create_cluster, tmp_path, monkeypatch):
    def omit_versions(snapshot, fids, read_inodes=SimulatorSnapshot.read_inodes):
        return read_inodes(snapshot, fids).with_columns(data_version=pl.lit(None, pl.UInt64))

    def record_without_versions(state, record_versions=SourceState.record_data_versions):
        with monkeypatch.context() as patch:
            patch.setattr(SimulatorSnapshot, "read_inodes", omit_versions)
            record_versions(state)

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.setattr(SourceState, "record_data_versions", record_without_versions)
    cluster, live = create_cluster(shards=1, storage_nodes=1), tmp_path / "live"
    request_sync(cluster.config, 120)
    (repository := Repository.open(cluster.config.repository)).promote_backup()
    restore_point(repository, live, worker_count=1)
    (live / "output").write_bytes(b"backup site")
    run_failback(cluster, "--from", live, "--pre-copy")
    assert not run_failback(cluster, "--from", live)["unreplicated_changes"]
    assert_trees_equal(read_source_tree(cluster.config), live)


def test_excluded_names_that_the_tree_had_are_removed(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster, live = create_cluster({"paths": {"exclude": ["*.tmp"]}}), tmp_path / "live"
    with SimulatorClient(cluster.config) as client:
        for path in ("/run", "/merged.tmp", "/merged.tmp/inner"):
            client.mkdir(path)
        for path in ("/run/a", "/run/b", "/own.tmp", "/merged.tmp/inner/own"):
            client.write_file(path, b"primary")
    request_sync(cluster.config, 120)
    old_tree = read_source_tree(cluster.config)
    cluster.run("mirror", "--once", "--workers", 1, live)
    cluster.run("promote", "--yes", "--workers", 1, "--mirror", live)

    (live / "run").rename(live / "run.tmp")
    (live / "run.tmp/a").unlink()
    for name in ("output.tmp", "merged.tmp/inner"):
        (live / name).mkdir(parents=True)
    for name in ("checkpoint.tmp", "deleted.tmp", "output.tmp/part", "merged.tmp/inner/new"):
        (live / name).write_bytes(b"backup site")
    run_failback(cluster, "--from", live, "--pre-copy")
    (live / "checkpoint.tmp").rename(live / "checkpoint")
    (live / "deleted.tmp").unlink()
    for name in ("output.tmp", "merged.tmp"):
        shutil.rmtree(live / name)
    run_failback(cluster, "--from", live)

    tree = read_source_tree(cluster.config)
    for path in (b"own.tmp", b"merged.tmp/inner/own"):
        assert tree.pop(path) == old_tree[path]
    del tree[b"merged.tmp"], tree[b"merged.tmp/inner"]
    assert_trees_equal(tree, live)


def test_unreplicated_directory_is_removed_from_one_that_a_job_has_excluded(
    create_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster, live = create_cluster({"paths": {"exclude": ["*.tmp"]}}), tmp_path / "live"
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/run")
        client.write_file("/run/file", b"replicated")
        request_sync(cluster.config, 120)
        cluster.run("mirror", "--once", "--workers", 1, live)
        cluster.run("promote", "--yes", "--workers", 1, "--mirror", live)
        client.mkdir("/run/unreplicated")
        (live / "run").rename(live / "run.tmp")
        run_failback(cluster, "--from", live)
        assert list(client.listdir("/run.tmp")) == [b"file"]


@pytest.mark.parametrize("has_pre_copy", [False, True])
def test_excluded_file_survives_a_change_of_the_point(
    create_cluster, tmp_path, monkeypatch, has_pre_copy
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster = create_cluster({"paths": {"exclude": ["*.tmp"]}}, shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/input", b"input")
        client.mkdir("/run")
        client.write_file("/run/state", b"state")
        older_point_id = sync_cluster(cluster)
        client.mkdir("/new")
        client.rename("/run/state", "/new/state.tmp")
    sync_cluster(cluster)
    content = read_source_tree(cluster.config)[b"new/state.tmp"]["content"]
    cluster.run("promote", "--yes")
    if has_pre_copy:
        run_failback(cluster, "--point", older_point_id, "--pre-copy")
    run_failback(cluster)
    tree = read_source_tree(cluster.config)
    assert content in [fields["content"] for fields in tree.values()]
