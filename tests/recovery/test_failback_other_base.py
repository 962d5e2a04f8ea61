"""A failback to the former primary, from a tree whose point is pruned or of an earlier epoch."""

import os
import shutil
import stat

import pytest

from fidsync.control.client import request_sync
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.recovery.test_failback import isolate_index, run_failback, run_in_process  # noqa: F401
from tests.support.failback import check_failback
from tests.support.trees import read_source_tree, read_tree


def list_changes(report):
    return {item["path"]: item["change"] for item in report["unreplicated_changes"]}


def test_mirror_of_a_pruned_point_deletes_no_newer_file(create_cluster, tmp_path):
    cluster, live = create_cluster(shards=1, storage_nodes=1), tmp_path / "live"
    repository = Repository.open(cluster.config.repository)
    with SimulatorClient(cluster.config) as client:
        for name in ("equal", "longer", "same-time"):
            client.write_file(name, b"old")
        point_id = request_sync(cluster.config, 120)
        run_in_process(cluster, "mirror", "--once", "--workers=1", live)
        client.write_file("longer", b"newer")
        client.write_file("same-time", b"new")
        client.write_file("added", b"new")
        request_sync(cluster.config, 120)
        os.utime(live / "same-time", ns=(0, client.stat("same-time").mtime_ns))
    repository.release_hold(*repository.read_manifest().holds)
    retention = {f"keep_{name}_seconds": 0 for name in ("all", "hourly", "daily")}
    cluster.update_settings({"retention": retention})
    run_in_process(cluster, "prune", "--yes", "--no-reclaim")
    assert point_id not in get_point_ids(repository.read_manifest())
    repository.promote_backup()
    old_tree, paths = read_source_tree(cluster.config), (b"added", b"longer", b"same-time")
    report = run_failback(cluster, "--from", live)
    check_failback(cluster.config, read_tree(live), [(path, old_tree[path]) for path in paths])
    assert set(list_changes(report).values()) == {"unconfirmed"}


def test_mirror_of_an_earlier_epoch_is_copied_to_the_primary(create_cluster, model, tmp_path):
    model.add_directory("run")
    model.publish()
    model.repository.promote_backup()
    url, live = model.repository.store.url, tmp_path / "live"
    cluster = create_cluster(shards=1, storage_nodes=1, repository=url)
    run_in_process(cluster, "mirror", "--once", "--workers=1", live)
    (live / "run/equal").write_bytes(b"first failover")
    run_failback(cluster, "--from", live)
    with SimulatorClient(cluster.config) as client:
        client.write_file("run/replicated", b"new")
        request_sync(cluster.config, 120)
        model.repository.promote_backup()
        client.write_file("run/unreplicated", b"new")
    (live / "run/output").write_bytes(b"second failover")
    old_tree, paths = read_source_tree(cluster.config), (b"run/replicated", b"run/unreplicated")
    report = run_failback(cluster, "--from", live)
    check_failback(cluster.config, read_tree(live), [(path, old_tree[path]) for path in paths])
    assert list_changes(report) == {
        "/run/output": "absent",
        "/run/replicated": "unconfirmed",
        "/run/unreplicated": "created",
    }


@pytest.mark.parametrize("has_pre_copy", [False, True])
def test_second_failback_to_a_new_source_without_a_point(
    create_cluster, model, tmp_path, has_pre_copy
):
    model.exclude_patterns = ["/run/scratch"]
    model.add_directory("run")
    model.publish()
    model.repository.promote_backup()
    url, live = model.repository.store.url, tmp_path / "live"
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0, repository=url)
    (live / "run").mkdir(parents=True)
    (live / "run/output").write_bytes(b"first failover")
    run_failback(cluster, "--from", live)
    with SimulatorClient(cluster.config) as client:
        client.write_file("run/output", b"FIRST")
        client.write_file("run/created", b"new")
        client.mkdir("run/scratch")
        client.write_file("run/scratch/excluded", b"only copy")
        for path in ("/", "/run"):
            client.chmod(path, 0o711)
    model.repository.promote_backup()
    old_tree, paths = read_source_tree(cluster.config), (b"run/created", b"run/output")
    if has_pre_copy:
        (live / "run/scratch").mkdir()
        (live / "run/scratch/temporary").touch()
        run_failback(cluster, "--from", live, "--pre-copy")
        shutil.rmtree(live / "run/scratch")
    report = run_failback(cluster, "--from", live)
    assert report["is_complete"]
    source_tree = read_source_tree(cluster.config)
    assert stat.S_ISDIR(source_tree.pop(b"run/scratch")["mode"])
    assert source_tree.pop(b"run/scratch/excluded") == old_tree[b"run/scratch/excluded"]
    moved_files = [(path, old_tree[path]) for path in paths]
    check_failback(cluster.config, read_tree(live), moved_files, source_tree)
    changes = list_changes(report)
    assert (changes["/"], changes["/run"]) == ("attributes", "attributes")
