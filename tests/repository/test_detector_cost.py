"""The detector of mass changes keeps up with publication, and its lag is reported."""

import itertools

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.errors import FidsyncError
from fidsync.repository.format import runs
from fidsync.repository.format.manifest import WindowStats
from fidsync.repository.format.runs import RunReader
from fidsync.repository.format.tables import INODES
from fidsync.repository.maintenance import runner
from fidsync.repository.maintenance.deletions import DeletedFiles
from fidsync.repository.mass_changes import counters, detector, scans
from fidsync.repository.mass_changes.counters import read_counters
from fidsync.repository.query.view import View
from fidsync.repository.retention.policy import prune_points
from fidsync.repository.store.base import ObjectMissingError
from tests.repository.model import KEEP_NOTHING, create_maintenance
from tests.repository.test_mass_changes import NOW_NS, OLD_NS, Tree, create_project


def list_point_ids(repository):
    return [point.point_id for point in repository.list_points()]


@pytest.mark.parametrize("patterns", [[], ["*.tmp"]])
@pytest.mark.parametrize("old_count", [0, 1])
def test_recent_files_are_not_looked_up(repository, monkeypatch, old_count, patterns):
    def record_lookup(view, fids):
        read_fids.update(fids)
        return read_inodes(view, fids)

    tree, read_fids, read_inodes = Tree(repository), BitMap64(), View.read_inodes
    tree.create_files(b"/job", old_count)
    files = tree.create_files(b"/job", 2000, NOW_NS)
    tree.publish(exclude_patterns=patterns)
    tree.create_files(b"/job", 1000, NOW_NS)
    point_id = tree.publish(Tree.overwrite_file, files, exclude_patterns=patterns)
    monkeypatch.setattr(View, "read_inodes", record_lookup)
    detector.detect_mass_changes(repository)
    assert read_counters(repository.store).point_id == point_id
    assert len(read_fids) < 10


@pytest.mark.parametrize("has_statistics", [True, False])
def test_no_old_file_is_omitted(repository, monkeypatch, has_statistics):
    monkeypatch.setattr(runs, "ROW_GROUP_ROWS", 128)
    if not has_statistics:  # As in the runs of earlier releases.
        writer = runs.pq.ParquetWriter
        monkeypatch.setattr(
            runs.pq, "ParquetWriter", lambda *a, **k: writer(*a, **k | {"write_statistics": False})
        )
    tree = Tree(repository)
    ages = [(300, NOW_NS), (1, OLD_NS), (300, NOW_NS), (200, OLD_NS)]
    files = [file for age in ages for file in tree.create_files(b"/job", *age)]
    point_ids = [tree.publish()]
    for file in files[:3]:
        tree._write_inode(file, OLD_NS)
    point_ids.append(tree.publish(Tree.delete_file, files[-150:]))
    for step in (1, 10, 100):
        fids = BitMap64(file.fid for file in files[::step])
        for point_id in point_ids:
            with repository.open_point(point_id) as view:
                old_fids = view.read_inodes(fids).filter(pl.col("mtime_ns") <= OLD_NS)["fid"]
                assert BitMap64(old_fids) <= scans.select_possibly_old(view, fids, OLD_NS) <= fids


@pytest.mark.parametrize("is_detector", [True, False])
def test_scan_ends_although_runs_are_collected_during_each_attempt(
    repository, monkeypatch, is_detector
):
    def read_until_collected(reader, *arguments):
        read_keys.append(reader.run.object_key)
        assert len(read_keys) < 30, "the scan makes no progress"
        if reader.run.table == INODES.name and len(read_keys) % 3 == 0:
            tree.publish()
            raise ObjectMissingError(reader.run.object_key)
        return read_columns(reader, *arguments)

    tree, read_keys, read_columns = Tree(repository), [], RunReader.read_columns
    files = tree.create_files(b"/job", 6, NOW_NS)
    tree.publish()
    (deleted_files := DeletedFiles(repository)).sample_new_points()
    for file in files:
        tree.delete_file(file)
        tree._window.publish(stats=WindowStats(inserted_entry_count=1, deleted_entry_count=1))
        tree._open_window()
    monkeypatch.setattr(scans, "_CONCURRENT_RUN_COUNT", 1)
    monkeypatch.setattr(RunReader, "read_columns", read_until_collected)
    if is_detector:
        detector.detect_mass_changes(repository)
    else:
        deleted_files.sample_new_points()
    assert len(set(read_keys)) == len(files)


def test_each_step_prunes_only_points_that_no_examination_needs(repository, monkeypatch):
    monkeypatch.setattr(detector, "_WINDOWS_PER_STEP", 3)
    tree = Tree(repository)
    files = create_project(tree)
    point_ids = [tree.publish()]
    tree.apply_retention()
    for index in range(12):
        tree.advance_clock(400)
        deleted_files = files[(index - 5) * 150 :][:150] if 5 <= index < 10 else []
        point_ids.append(tree.publish(Tree.delete_file, deleted_files))
    prune_points(repository, KEEP_NOTHING, may_prune=detector.detect_mass_changes(repository))
    assert read_counters(repository.store).point_id == point_ids[3]
    assert list_point_ids(repository) == [point_ids[0], *point_ids[2:]]
    for _ in range(3):
        changes = tree.apply_retention()
    assert read_counters(repository.store).point_id == point_ids[-1]
    assert [change.clean_point_id for change in changes] == [point_ids[5]]


def test_late_cursor_write_of_another_process_skips_no_point(repository, monkeypatch):
    monkeypatch.setattr(detector, "_WINDOWS_PER_STEP", 2)
    tree = Tree(repository)
    files = create_project(tree)
    tree.publish()
    tree.apply_retention()
    stale_counters, point_ids = read_counters(repository.store), []
    for index in range(12):
        tree.advance_clock(3000)
        point_ids.append(tree.publish(Tree.delete_file, files if index == 7 else []))
    for _ in range(2):
        tree.apply_retention()
    assert stale_counters.point_id < list_point_ids(repository)[0]
    counters.write_counters(repository.store, stale_counters)
    for _ in range(6):
        changes = tree.apply_retention()
    assert [change.clean_point_id for change in changes] == [point_ids[6]]


def test_steps_keep_a_point_before_the_losses_that_the_sample_misses(repository, monkeypatch):
    monkeypatch.setattr(detector, "_WINDOWS_PER_STEP", 2)
    tree = Tree(repository)
    files = create_project(tree)
    tree.apply_retention()
    clean_id = [tree.publish() for _ in range(3)][-1]
    for start, end in itertools.pairwise([0, 1, 2, *range(3, 804, 80)]):
        tree.advance_clock(150)
        tree.publish(Tree.delete_file, files[start:end])
    for _ in range(10):
        changes = tree.apply_retention()
    [change] = changes
    assert change.clean_point_id <= clean_id


def test_retention_continues_although_the_cursor_cannot_be_stored(repository, monkeypatch):
    monkeypatch.setattr(detector, "_WINDOWS_PER_STEP", 2)
    monkeypatch.setattr(counters, "write_rotated", lambda *_: None)
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = [tree.publish() for _ in range(6)][-1]
    last_id = tree.publish(Tree.delete_file, files)
    tree.apply_retention()
    assert list_point_ids(repository) == [clean_id, last_id]


def test_command_examines_all_steps_although_the_cursor_cannot_be_stored(repository, monkeypatch):
    monkeypatch.setattr(detector, "_WINDOWS_PER_STEP", 2)
    monkeypatch.setattr(counters, "write_rotated", lambda *_: None)
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = [tree.publish() for _ in range(6)][-1]
    last_id = tree.publish(Tree.delete_file, files)
    prune_points(repository, KEEP_NOTHING, may_prune=detector.examine_all_points(repository))
    assert list_point_ids(repository) == [clean_id, last_id]


@pytest.mark.parametrize("entry_count", [10, 10**6])
def test_lag_is_reported_until_the_points_are_examined(repository, monkeypatch, entry_count):
    monkeypatch.setattr(runner, "LAG_CHECK_INTERVAL_SECONDS", 0)
    tree, maintenance = Tree(repository, entry_count), create_maintenance(repository)
    tree.publish()
    tree.advance_clock(86_400)  # An idle source is no lag.
    maintenance.check_retention_lag()
    tree.publish()
    tree.advance_clock(runner.MAX_RETENTION_LAG_SECONDS - 60)
    maintenance.check_retention_lag()
    tree.advance_clock(120)
    if entry_count > 10:  # So small a tree is not examined.
        with pytest.raises(FidsyncError, match="retention is 11 min behind"):
            maintenance.check_retention_lag()
        maintenance.apply_retention(KEEP_NOTHING)
    maintenance.check_retention_lag()
