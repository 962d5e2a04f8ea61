"""verify --against-source and --repair, on a running cluster."""

import itertools
import json
import os
import random
from contextlib import closing, nullcontext, suppress
from types import SimpleNamespace
from unittest import mock

import polars as pl
import pytest

from fidsync.changelog.columns import ENTRY_SCHEMA
from fidsync.cli import verify as cli
from fidsync.control.client import SyncTimeoutError, hold_snapshot, request_sync
from fidsync.errors import FidsyncError
from fidsync.recovery.progress import ignore_progress
from fidsync.recovery.restore.procedure import restore_point
from fidsync.recovery.verification import checkpoint, compare
from fidsync.recovery.verification.checkpoint import Checkpoint, CheckpointWriter, Comparison
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.repository import Repository
from fidsync.source.factory import open_source
from fidsync.source_errors import UnreadableFileError
from tests.recovery.model import corrupt_packs, drop_file_data
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(
        {"replication": {"max_frozen_fraction": 1}}, shards=1, storage_nodes=1
    )


@pytest.fixture(autouse=True)
def export_config_path(cluster, monkeypatch):
    monkeypatch.setenv(compare.CONFIG_PATH_VARIABLE, str(cluster.config_path))


def create_writer(location=None):
    initial = Checkpoint(repository_id="", point_id=None, comparison=Comparison())
    return CheckpointWriter(location, initial)


def compare_point(repository, point_id, snapshot):
    writer = create_writer()
    held = nullcontext((point_id, SimpleNamespace(open_snapshot=lambda: snapshot)))
    compare.SourceComparer(writer, WorkerPool(1), ignore_progress).compare_backup(
        repository, lambda: held
    )
    return writer.checkpoint.comparison.problems


def test_unreadable_file_does_not_stop_the_comparison(cluster, client):
    fids = {name: client.write_file(name, b"data") for name in ("unreadable", "changed")}
    old_id = request_sync(cluster.config, 120)
    client.write_file("changed", b"x", 1)
    with (
        hold_snapshot(cluster.config, 120) as reply,
        closing(open_source(cluster.config)) as source,
    ):
        snapshot = source.open_snapshot(reply.snapshot_name)

        def read_data(ranges):
            if fids["unreadable"] in ranges["fid"]:
                raise UnreadableFileError("injected")
            return snapshot.read_data(ranges)

        failing = mock.Mock(wraps=snapshot, read_data=read_data)
        problems = compare_point(Repository.open(cluster.config.repository), old_id, failing)
    assert list(problems[compare.UNREADABLE_DESCRIPTION]) == [fids["unreadable"]]
    assert list(problems["data differs from the source"]) == [fids["changed"]]


def test_comparison_finds_each_kind_of_difference(cluster, client, monkeypatch):
    names = ["same", "data", "hole", "tail", "mode", "xattrs", "size", "deleted", "owner", "link"]
    fids = {name: client.write_file(name, b"data") for name in names}
    fids["directory"] = client.mkdir("directory")
    client.write_file("directory/old-name", b"")
    fids["time"], fids["swap"] = client.mknod("time"), client.mkdir("swap")
    for name in "ab":
        client.mknod(f"swap/{name}")
    for name in ("same", "hole", "tail"):
        client.truncate(name, 3 * BLOCK_BYTES)
    client.write_file("same", bytes(100), BLOCK_BYTES + 5)
    old_id = request_sync(cluster.config, 120)

    for name, offset in {"data": 1, "hole": 2 * BLOCK_BYTES + 7, "tail": 100_000}.items():
        client.write_file(name, b"x", offset)
    client.chmod("mode", 0o600)
    client.setxattr("xattrs", "user.a", b"")
    client.truncate("size", 2)
    client.unlink("deleted")
    client.rename("directory/old-name", "directory/new-name")
    for old_name, new_name in ("ac", "ba", "cb"):
        client.rename(f"swap/{old_name}", f"swap/{new_name}")
    client.chown("owner", 1, 2)
    client.link("link", "directory/link")
    client.utime("time", 1)

    repository = Repository.open(cluster.config.repository)
    with (
        hold_snapshot(cluster.config, 120) as reply,
        closing(open_source(cluster.config)) as source,
    ):
        snapshot = source.open_snapshot(reply.snapshot_name)
        assert compare_point(repository, reply.point_id, snapshot) == {}
        problems = compare_point(repository, old_id, snapshot)

        # No operation changes these two attributes of an existing inode.
        read_inodes, columns = snapshot.read_inodes, {"device": 1, "symlink_target": pl.lit(b"a")}
        monkeypatch.setattr(
            snapshot, "read_inodes", lambda fids: read_inodes(fids).with_columns(**columns)
        )
        descriptions = compare_point(repository, reply.point_id, snapshot)
        assert {description.split()[0] for description in descriptions} == columns.keys()
    for name in ("mtime_ns", "ctime_ns"):
        different_fids = problems.pop(f"{name} differs from the source")
        assert fids["time"] in different_fids and fids["same"] not in different_fids
    assert {
        description.split()[0]: [name for name, fid in fids.items() if fid in different_fids]
        for description, different_fids in problems.items()
    } == {
        "data": ["data", "hole", "tail"],
        "mode": ["mode"],
        "xattrs": ["xattrs"],
        "size": ["size"],
        "existence": ["deleted"],
        "listing": ["directory", "swap"],
        "uid": ["owner"],
        "gid": ["owner"],
        "link_count": ["link"],
    }


def test_comparison_resumes_and_continues_in_newer_snapshots(
    cluster, client, tmp_path, monkeypatch
):
    fids = [client.write_file(f"part-{index}", b"old") for index in range(3)]
    old_id = request_sync(cluster.config, 120)
    for index in range(3):
        client.write_file(f"part-{index}", b"new")
    monkeypatch.setattr(compare, "SNAPSHOT_SECONDS", 0)
    monkeypatch.setattr(compare, "_BATCH_INODE_COUNT", 2)
    monkeypatch.setattr(checkpoint, "CHECKPOINT_INTERVAL_SECONDS", 0)
    repository, hold_counts = Repository.open(cluster.config.repository), itertools.count()

    def hold_old_point():
        if (count := next(hold_counts)) % 3 == 2:
            raise KeyboardInterrupt
        name = "destroyed" if count == 0 else reply.snapshot_name
        return nullcontext((old_id, compare.SnapshotHandle(name)))

    with hold_snapshot(cluster.config, 120) as reply:
        for _ in range(50):
            location = checkpoint.CheckpointFile(tmp_path / "checkpoint", repository.store)
            writer = create_writer(location)
            comparer = compare.SourceComparer(writer, WorkerPool(1), ignore_progress)
            with suppress(KeyboardInterrupt):
                comparer.compare_backup(repository, hold_old_point)
                break
    assert writer.is_resumed
    assert list(writer.checkpoint.comparison.problems["data differs from the source"]) == fids


def test_command_reports_missing_data_and_an_excluded_file(cluster, client):
    fid = client.write_file("different", b"data")
    for name in ("first", "second"):  # The second window reads what the first one carried over.
        client.mknod(name)
        request_sync(cluster.config, 120)
    drop_file_data(Repository.open(cluster.config.repository), fid)
    problems = cluster.run_json("verify", "--against-source", expected_exit_code=3)["problems"]
    paths = {problem["description"]: problem["paths"] for problem in problems}
    assert paths["data differs from the source"] == ["/different"]

    cluster.run("exclude", "/different")
    result = cluster.run("verify", "--against-source")
    cluster.run("exclude", "--remove", "/different")
    assert "excluded from replication, so without data: /different" in result.stderr
    assert "equals the source, except for the data of excluded files" in result.stdout


def test_repair_heals_old_points_with_data_that_the_source_still_has(cluster, client, tmp_path):
    contents = {name: random.Random(name).randbytes(1000) for name in ("kept", "rewritten")}
    client.mknod("kept")
    handle = client.open("kept", os.O_WRONLY)
    request_sync(cluster.config, 120)  # A file is listed as open once it is written after a cut.
    for name, data in contents.items():
        client.write_file(name, data)
    old_id = request_sync(cluster.config, 120)
    client.close_file(handle)
    client.write_file("rewritten", b"x" * 1000)
    request_sync(cluster.config, 120)  # No unpublished pack may hold a copy of the data.
    cluster.kill_node("receiver0")  # It merges and deletes packs.
    for data in contents.values():
        corrupt_packs(cluster.directory / "repository", data)
    cluster.start_nodes()

    result = cluster.run_json("verify", "--repair", expected_exit_code=3)
    if not result["repaired_chunk_count"]:  # The background scrub can be first.
        wait_until(lambda: "older points repaired" in cluster.read_log("receiver0"))
    assert {path for damage in result["damaged_objects"] for path in damage["paths"]} == {
        "/rewritten"
    }
    assert "equals the source" in cluster.run("verify", "--against-source").stdout
    report = restore_point(Repository.open(cluster.config.repository), tmp_path, old_id, b"/kept")
    assert (tmp_path / "kept").read_bytes() == contents["kept"]
    assert report.open_files == [b"kept"]


def test_comparison_outlasts_many_lost_snapshots(cluster):
    names, repository = ["destroyed"] * 6, Repository.open(cluster.config.repository)

    def hold_next_snapshot():
        name = names.pop() if names else reply.snapshot_name
        return nullcontext((reply.point_id, compare.SnapshotHandle(name)))

    with hold_snapshot(cluster.config, 120) as reply:
        comparer = compare.SourceComparer(writer := create_writer(), WorkerPool(1), ignore_progress)
        comparer.compare_backup(repository, hold_next_snapshot, 600)
    assert len(writer.checkpoint.comparison.point_ids) == 7


@pytest.mark.parametrize("has_name", [True, False])
def test_skipped_file_that_the_source_can_read_differs(cluster, client, monkeypatch, has_name):
    def mark_skipped(task, original=compare._compare_inode_rows):
        is_other = pl.col("fid") != fid
        rows = task.rows.with_columns(pl.when(is_other).then("data_version"))
        return original(task._replace(rows=rows))

    fid = client.write_file("skipped", b"data")
    if not has_name:
        monkeypatch.setattr(compare, "read_links", lambda *_: ENTRY_SCHEMA.to_frame())
    monkeypatch.setattr(compare, "_compare_inode_rows", mark_skipped)
    with hold_snapshot(cluster.config, 120) as reply:
        snapshot = open_source(cluster.config).open_snapshot(reply.snapshot_name)
        problems = compare_point(
            Repository.open(cluster.config.repository), reply.point_id, snapshot
        )
    assert (fid in problems.get("data differs from the source", ())) == has_name


def test_findings_are_printed_if_the_resync_times_out(cluster, monkeypatch, capsys):
    monkeypatch.setattr(cli, "resync_inodes", mock.Mock(side_effect=SyncTimeoutError("timeout")))
    with pytest.raises(FidsyncError, match="timeout"):
        cli.run_command(
            cluster.config_path,
            is_against_source=True,
            is_repair=True,
            worker_count=1,
            as_json=True,
        )
    assert json.loads(capsys.readouterr().out)["compared_point_ids"]


@pytest.mark.parametrize("table_index", [1, 2])
def test_comparison_of_another_epoch_starts_again(model, table_index):
    model.publish()
    model.begin_epoch().publish()
    writer = create_writer(None)
    writer.checkpoint.comparison.table_index = table_index
    comparer = compare.SourceComparer(writer, WorkerPool(1), ignore_progress)
    with suppress(KeyboardInterrupt):
        comparer.compare_backup(model.repository, mock.Mock(side_effect=KeyboardInterrupt))
    assert writer.checkpoint.comparison.table_index == 0
