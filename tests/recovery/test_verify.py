import contextlib
import json
import shutil
import stat
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import typer

from fidsync.changelog.fid import ROOT_FID
from fidsync.cli import verify as command
from fidsync.errors import FidsyncError
from fidsync.recovery.points.tree import read_inode
from fidsync.recovery.progress import ignore_progress
from fidsync.recovery.verification import checkpoint as checkpoints
from fidsync.recovery.verification import scrub, structure
from fidsync.recovery.verification.verify import Verifier
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format import catalog
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.format.tables import BLOCK_BYTES, INODES
from fidsync.repository.maintenance.reports import take_reports
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from fidsync.repository.store.directory import DirectoryStore
from fidsync.repository.store.redundancy import get_copy_key, put_redundant
from tests.recovery.model import corrupt_packs
from tests.repository.model import History, State, Window, create_maintenance, list_runs
from tests.support.cli import run_fidsync


def verify_backup(model, point_id=None, checkpoint=None, rate=None, progress=ignore_progress):
    initial = checkpoints.Checkpoint(repository_id="", point_id=point_id)
    location = checkpoint and checkpoints.CheckpointFile(checkpoint, model.repository.store)
    writer = checkpoints.CheckpointWriter(location, initial)
    scrubber = scrub.Scrubber(model.repository, writer, rate, progress)
    return Verifier(model.repository, scrubber, WorkerPool(1), progress).check_backup()


def test_damaged_chunk_names_only_its_paths_and_points(model, tmp_path):
    data = model.random.randbytes(100)
    model.add_directory("run")
    model.add_file("intact", model.random.randbytes(100))
    model.add_file("run/old-name", data)
    first_id = model.publish()
    model.rename("run/old-name", "run/file")
    model.link("run/file", "link")
    last_id = model.publish()
    model["link"].write_chunk(0, b"rewritten")
    newest_id = model.publish()
    assert verify_backup(model).is_intact

    corrupt_packs(tmp_path, data)
    [damage] = verify_backup(model).damaged_objects
    assert (damage.point_ids, damage.paths) == ([first_id, last_id], [b"/link", b"/run/file"])
    assert not verify_backup(model, first_id).is_intact
    assert verify_backup(model, newest_id).is_intact
    model.prune_points(first_id, last_id)
    assert verify_backup(model).is_intact


def test_missing_pack_of_a_deleted_file_in_an_old_epoch(model, repository_arguments, tmp_path):
    model.add_file("\x1b[31m")
    model["\x1b[31m"].write_chunk(5, b"data")
    model.publish()
    model.unlink("\x1b[31m")
    model.publish()
    model.begin_epoch().publish()
    [pack] = tmp_path.rglob("*.pack")
    pack.unlink()
    output = run_fidsync("verify", *repository_arguments, expected_exit_code=3).stdout
    assert pack.name in output
    assert "affected points: 1 (first 1, last 1)\n  /\\x1b[31m\n" in output


def test_unreadable_pack_does_not_stop_the_scrub(model, tmp_path):
    for name in "abc":
        model.add_file(name, name.encode())
        model.publish()
    packs = sorted(tmp_path.rglob("*.pack"))
    packs[0].unlink()
    packs[0].mkdir()
    packs[2].write_bytes(b"")
    assert [damage.paths for damage in verify_backup(model).damaged_objects] == [[b"/a"], [b"/c"]]


def test_each_damaged_copy_of_a_run_is_found(model, tmp_path):
    model.add_file("file", b"data")
    point_id = model.publish()
    store, runs = model.repository.store, list_runs(model.repository)
    assert len(runs) == 4
    for run in runs:
        key, data = run.object_key, store.get(run.object_key)
        store.put(key, b"X" + data[1:])
        verification = verify_backup(model)
        assert verification.is_intact and verification.damaged_copies == [key]
        store.delete(get_copy_key(key))
        [damage] = verify_backup(model).damaged_objects
        assert damage.key == key
        assert damage.point_ids == ([] if run.table == "parents" else [point_id])
        put_redundant(store, key, data)


def test_partial_point_is_checked_outside_its_pending_files(model):
    fid, unread_fid = model.add_file("truncated", b"data"), model.add_directory("unread")
    model.nodes[fid].size = 1
    del model.nodes[unread_fid]
    model.pending = {fid: 3, unread_fid: 0}
    model.publish()
    assert verify_backup(model).is_intact
    del model.pending[unread_fid]
    model.publish()
    [problem] = verify_backup(model).problems
    assert (problem.description, problem.paths) == ("entry has no inode", [b"/unread"])


def test_orphan_inode_is_counted_but_is_no_damage(model):
    model.add_file("file")
    model.unlink("file")
    model.publish_verbatim()
    verification = verify_backup(model)
    assert verification.is_intact and verification.orphan_inode_count == 1


def test_link_that_the_parent_index_lacks_is_found(model):
    fid = model.add_file("old")
    model.publish()
    window = Window(model.repository, State(entries=model.entries))
    window.set_entry(ROOT_FID, b"old", None)
    window.set_entry(ROOT_FID, b"new", fid)
    window.publish()
    [problem] = verify_backup(model).problems
    assert problem.description == "parent index lacks a link"


def test_scrub_is_rate_limited_and_resumes(model, tmp_path, monkeypatch):
    for index in range(10):
        model.add_file(f"file-{index}", model.random.randbytes(100))
    model.publish()
    corrupt_packs(tmp_path, model["file-0"].chunks[0])
    delays, chunk_counts = [], []
    # Other threads of this process use the `time` module too.
    clock = SimpleNamespace(sleep=delays.append, monotonic=lambda: sum(delays))
    monkeypatch.setattr(scrub, "time", clock)
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_SECONDS", 0)

    def interrupt_once(step, completed, _total):
        if step == "Checking data":
            chunk_counts.append(completed)
            if completed == 4:
                raise KeyboardInterrupt

    options = {"checkpoint": tmp_path / "checkpoint", "rate": 100, "progress": interrupt_once}
    with pytest.raises(KeyboardInterrupt):
        verify_backup(model, **options)
    [damage] = verify_backup(model, **options).damaged_objects
    assert damage.paths == [b"/file-0"]
    assert chunk_counts == list(range(1, 11))
    assert delays[-5:] == pytest.approx([1] * 5)


@pytest.mark.parametrize(
    ("corrupt_model", "description"),
    [
        (lambda model: model.unlink("hard-link"), "link count differs"),
        (lambda model: model.link("run", "second"), "link count differs"),
        (lambda model: model.nodes.pop(model.resolve_path("fifo")), "entry has no inode"),
        (lambda model: model.add_file("fifo/child"), "not a reachable directory"),
        (lambda model: model.rename("run", "run/read-only/run"), "not a reachable directory"),
        (lambda model: model.add_file(".."), "invalid entry"),
        (lambda model: model.add_file("file", uid=None), "invalid attributes"),
        (lambda model: model.add_file("file", size=3, chunks={0: b"data"}), "chunk is outside"),
        (lambda model: model.add_file("file", size=9, chunks={0: b"data", 3: b"x"}), "overlap"),
        (lambda model: model["sparse"].chunks.update({BLOCK_BYTES - 1: b"xy"}), "crosses a block"),
        (lambda model: model["run"].write_chunk(0, b"data"), "chunk is outside"),
    ],
)
def test_structure_check_finds(model, corrupt_model, description, monkeypatch):
    monkeypatch.setattr("fidsync.repository.format.runs.ROW_GROUP_ROWS", 3)
    monkeypatch.setattr(structure, "TASK_ROW_COUNT", 1)
    model.add_sample_tree()
    point_id = model.publish()
    corrupt_model(model)
    model.publish_verbatim()
    [problem] = verify_backup(model).problems
    assert description in problem.description
    assert verify_backup(model, point_id).is_intact


@pytest.mark.parametrize(
    ("fields", "description"),
    [
        ({"mode": 0o644}, "invalid attributes"),
        ({"mode": stat.S_IFLNK, "symlink_target": b""}, "invalid attributes"),
        ({"xattrs": b"\xc1"}, "invalid attributes"),
        ({"data_version": None}, "no data version"),
    ],
)
def test_inode_that_cannot_be_restored_is_found(model, fields, description):
    fid = model.add_file("file")
    model.publish()
    window = Window(model.repository)
    inode = read_inode(model.repository.open_plan_view(window.plan_id), fid)
    window.add_row(INODES, (fid,), deleted=False, **inode._asdict() | fields)
    window.publish()
    [problem] = verify_backup(model).problems
    assert description in problem.description
    Window(model.repository).publish(exclude_patterns=["/file"])
    assert verify_backup(model).is_intact == ("data_version" in fields)


def test_root_must_be_a_directory(model):
    model.nodes[ROOT_FID].mode = stat.S_IFREG
    model.publish()
    [problem] = verify_backup(model).problems
    assert problem.paths == [b"/"]


def test_checkpoint_of_another_location_is_not_resumed(model, repository_arguments, tmp_path):
    model.add_file("file", data := model.random.randbytes(100))
    model.publish()
    corrupt_packs(tmp_path, data)
    repository_id, path = model.repository.read_manifest().repository_id, tmp_path / "checkpoint"
    saved = checkpoints.Checkpoint(
        repository_id=repository_id, point_id=None, next_key=(2, 0, 0, 0)
    )
    checkpoints.CheckpointFile(path, model.repository.store).write_checkpoint(saved)
    run_fidsync("verify", *repository_arguments, "--checkpoint", path, expected_exit_code=3)


@pytest.mark.parametrize("is_writable", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_checkpoint_is_resumed_only_on_its_own_disk(
    model, tmp_path, monkeypatch, is_writable, is_replaced
):
    model.add_file("file", data := model.random.randbytes(100))
    model.publish()
    root, path = Path(model.repository.store.url), tmp_path / "checkpoint"
    shutil.copytree(root, tmp_path / "other")
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_SECONDS", 0)
    if not is_writable:
        monkeypatch.setattr(DirectoryStore, "put", mock.Mock(side_effect=StoreError("read-only")))
    options = {"url": str(root), "checkpoint_path": path, "worker_count": 1}
    with (
        mock.patch.object(Verifier, "report_damaged_packs", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        command.run_command(**options)
    if is_replaced:
        shutil.rmtree(root)
        (tmp_path / "other").rename(root)
    corrupt_packs(tmp_path, data)  # Only a run that starts from the beginning reads it.
    with pytest.raises(typer.Exit) if is_replaced else contextlib.nullcontext():
        command.run_command(**options)
    assert not path.exists() and not list(root.glob("verify/*.marker"))


@pytest.mark.parametrize("has_file", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_checkpoint_is_not_resumed_on_a_clone(model, tmp_path, monkeypatch, has_file, is_replaced):
    model.add_file("file", data := model.random.randbytes(100))
    model.publish()
    root, path = Path(model.repository.store.url), tmp_path / "checkpoint" if has_file else None
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_SECONDS", 0)
    options = {"url": str(root), "checkpoint_path": path, "worker_count": 1}
    with (
        mock.patch.object(Verifier, "report_damaged_packs", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        command.run_command(**options)
    if is_replaced:
        time.sleep(0.02)  # The resolution of change times.
        shutil.copytree(root.rename(tmp_path / "original"), root)
    corrupt_packs(tmp_path, data)  # Only a run that starts from the beginning reads it.
    with pytest.raises(typer.Exit) if is_replaced else contextlib.nullcontext():
        command.run_command(**options)
    assert is_replaced or not list(root.glob("verify/*.marker"))


def test_checkpoint_file_is_not_resumed_on_an_earlier_block_level_clone(model, tmp_path):
    store = model.repository.store
    file = checkpoints.CheckpointFile(tmp_path / "checkpoint", store)
    file.write_checkpoint(checkpoint := checkpoints.Checkpoint(repository_id="", point_id=None))
    cloned_keys = store.list_keys("verify/")
    file.write_checkpoint(checkpoint)
    assert file.is_same_storage(checkpoint)
    store.delete_objects(list(set(store.list_keys("verify/")).difference(cloned_keys)))
    assert not file.is_same_storage(checkpoint)


@pytest.mark.parametrize("lost_count", [1, 3])
def test_deletion_of_the_newest_manifests_is_an_error_until_a_repair(
    model, run_command, lost_count
):
    for name in "abc":
        model.add_file(name, b"data")
        model.publish()
    repository = model.repository
    create_maintenance(repository).collect_garbage()
    run_command("verify", "--workers=1")
    sequence = repository.read_manifest().sequence
    for key in map(get_manifest_key, range(sequence - lost_count + 1, sequence + 1)):
        repository.store.delete_objects([key, get_copy_key(key)])
    with pytest.raises(FidsyncError, match=get_manifest_key(sequence)):
        run_command("verify", "--workers=1")
    assert "no longer show" in run_command("verify", "--workers=1", "--repair").stderr
    assert "No damage found" in run_command("verify", "--workers=1").stdout


def test_run_after_a_failed_repair_reads_everything_again(model, tmp_path, monkeypatch):
    model.add_file("file", data := model.random.randbytes(100))
    model.publish()
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_SECONDS", 0)
    url, path = model.repository.store.url, tmp_path / "checkpoint"
    options = {"url": url, "checkpoint_path": path, "worker_count": 1}
    with (
        mock.patch.object(Verifier, "report_damaged_packs", side_effect=StoreError("outage")),
        pytest.raises(FidsyncError, match="repair is unfinished"),
    ):
        command.run_command(**options, is_repair=True)
    corrupt_packs(tmp_path, data)
    with pytest.raises(typer.Exit):
        command.run_command(**options)


def test_promoted_backup_does_not_wait_for_the_source(create_cluster, capsys):
    cluster = create_cluster(start=False)
    repository = Repository.open(cluster.config.repository, create=True)
    History(repository).publish_windows()
    repository.promote_backup()
    key = next(key for key in repository.store.list_keys("data/") if key.endswith(".pack"))
    repository.store.delete(key)
    capsys.readouterr()
    options = {"timeout_seconds": 1, "worker_count": 1, "as_json": True}
    with pytest.raises(FidsyncError, match="unfinished: the backup is promoted"):
        command.run_command(cluster.config_path, is_repair=True, **options)
    assert [item["key"] for item in json.loads(capsys.readouterr().out)["damaged_objects"]] == [key]
    with pytest.raises(FidsyncError, match="the backup is promoted"):
        command.run_command(cluster.config_path, is_against_source=True, **options)


def test_check_of_metadata_resumes_and_keeps_its_findings(model, tmp_path, monkeypatch):
    model.add_file("file", b"data")
    model.publish()
    keys, indexes = sorted(run.object_key for run in list_runs(model.repository)), []
    model.repository.store.delete(keys[0])
    monkeypatch.setattr(scrub, "BATCH_BYTES", 1)
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_SECONDS", 0)

    def interrupt_once(step, completed, total):
        if (step, total) == ("Checking metadata", len(keys)):
            indexes.append(completed)
            if len(indexes) == len(keys):
                raise KeyboardInterrupt

    options = {"checkpoint": tmp_path / "checkpoint", "progress": interrupt_once}
    with pytest.raises(KeyboardInterrupt):
        verify_backup(model, **options)
    assert verify_backup(model, **options).damaged_copies == keys[:1]
    assert indexes == [0, 1, 2, 3, 0, 3]


def test_scrub_resumes_between_two_versions_of_one_chunk(model, tmp_path, monkeypatch):
    model.add_file("file")
    for _ in range(3):
        model["file"].write_chunk(0, model.random.randbytes(100))
        point_id = model.publish()
    corrupt_packs(tmp_path, model["file"].chunks[0])
    monkeypatch.setattr(scrub, "BATCH_BYTES", 100)
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_SECONDS", 0)

    def interrupt_scrub(step, _completed, _total):
        if step == "Checking data":
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        verify_backup(model, checkpoint=tmp_path / "checkpoint", progress=interrupt_scrub)
    verification = verify_backup(model, checkpoint=tmp_path / "checkpoint")
    assert [damage.point_ids for damage in verification.damaged_objects] == [[point_id]]
    assert verification.chunk_count == 3


@pytest.mark.parametrize("pattern", ["data/*/*.points.json", "data/*/*.runs.json"])
def test_lost_page_is_reported_with_its_points(model, monkeypatch, pattern):
    for name in ("POINTS_PER_PAGE", "RUNS_PER_PAGE"):
        monkeypatch.setattr(catalog, name, 1)
    point_id = model.publish()
    model.publish()
    root = Path(model.repository.store.url)
    key = str(min(root.glob(pattern)).relative_to(root))
    put_redundant(model.repository.store, key, b"[]")
    model.repository = Repository(model.repository.store)  # Without cached pages.
    damages = verify_backup(model).damaged_objects
    assert damages[0].key == key and point_id in damages[-1].point_ids


@pytest.mark.parametrize(
    "function_name", ["summarize_inodes", "summarize_entries", "list_children", "check_extents"]
)
def test_tree_check_resumes_after_each_task(
    model, tmp_path, small_tasks, monkeypatch, function_name
):
    original = getattr(structure, function_name)

    def run_once(task):
        if tasks and tasks[-1]:
            tasks.append(None)
            raise KeyboardInterrupt
        tasks.append(task)
        return original(task)

    monkeypatch.setattr(structure, "TASK_ROW_COUNT", 4)
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_SECONDS", 0)
    for index in range(12):
        model.add_directory(f"run{index}")
        model.add_file(f"run{index}/file", b"data")
    model.link("run0/file", "run11/link")
    model.publish()
    model.link("run1/file", "run10/uncounted")
    model["run9/file"].size = 1
    model.unlink("run5")
    model.publish_verbatim()
    expected, tasks, result = verify_backup(model), [], None
    assert len(expected.problems) == 3
    monkeypatch.setattr(structure, function_name, run_once)
    while not result:
        assert len(tasks) < 60
        with contextlib.suppress(KeyboardInterrupt):
            result = verify_backup(model, checkpoint=tmp_path / "checkpoint")
        if len(tasks) == 2:
            model.publish()  # The check continues with its own point.
    assert None in tasks
    assert (result.point_id, result.problems) == (expected.point_id, expected.problems)


def test_restore_reports_a_damaged_pack_to_the_scrub(model, run_command, tmp_path):
    model.add_file("file", data := model.random.randbytes(100))
    model.publish()
    corrupt_packs(tmp_path / "repository", data)
    run_command("restore", "--workers=1", tmp_path / "output", expected_exit_code=3)
    [path] = (tmp_path / "repository").rglob("*.pack")
    with take_reports(model.repository.store) as keys:
        assert str(path.relative_to(tmp_path / "repository")) in keys
