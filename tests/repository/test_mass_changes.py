"""Automatic holds before the deletion or overwriting of most files of a subtree."""

import dataclasses
import random
import stat
from datetime import date, timedelta

import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.cli import hold
from fidsync.errors import ConfigurationError
from fidsync.repository.format.manifest import WindowStats, get_manifest_key
from fidsync.repository.format.mass_change import MassChange
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, PARENTS, PENDING
from fidsync.repository.maintenance import runner
from fidsync.repository.mass_changes import subtree, survivors
from fidsync.repository.mass_changes.changes import FID_HASH
from fidsync.repository.mass_changes.counters import COUNTERS_KEY, read_counters, write_state_object
from fidsync.repository.mass_changes.detector import detect_mass_changes
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.retention import automatic_holds
from fidsync.repository.retention.automatic_holds import list_unacknowledged_changes
from fidsync.repository.retention.policy import prune_points
from fidsync.repository.store.redundancy import get_copy_key
from tests.repository.model import KEEP_NOTHING, Window, create_maintenance

NOW_NS = 10**18
OLD_NS = NOW_NS - 30 * 86400 * 10**9
LAB_ENTRY_COUNT = 2 * 10**9
UID = 1234


@dataclasses.dataclass
class File:
    fid: int
    parent_fid: int
    name: bytes
    data: bytes = b""


class Tree:
    """Publishes file operations. `other_entry_count` stands for the idle rest of the tree."""

    def __init__(self, repository, other_entry_count=LAB_ENTRY_COUNT):
        self.repository = repository
        self.random = random.Random(0)
        self._directory_fids = {b"": ROOT_FID}
        self._last_fid = ROOT_FID
        self._entry_count_change = other_entry_count
        self._unread_fids = BitMap64()
        self._open_window()

    def create_files(self, path, count, mtime_ns=OLD_NS):
        parent_fid = self._ensure_directory(path)
        return [self.create_file(parent_fid, None, mtime_ns) for _ in range(count)]

    def create_file(self, parent_fid, name, mtime_ns=NOW_NS):
        file = self._add_entry(parent_fid, name)
        self._write_file(file, self.random.randbytes(40), mtime_ns)
        return file

    def overwrite_file(self, file):
        self._write_file(file, self.random.randbytes(len(file.data) + 16), NOW_NS)

    def append_to_file(self, file):
        self._write_file(file, file.data + self.random.randbytes(100), NOW_NS)

    def patch_file(self, file):
        self._write_file(file, b"header" + file.data[6:], NOW_NS)

    def write_patch(self, file, offset, length):
        self._window.set_chunk(file.fid, offset, self.random.randbytes(length))
        self._window.rows[CHUNKS][file.fid, offset]["is_patch"] = True
        self._write_inode(file, NOW_NS)

    def defer_overwrite(self, file):
        self._write_inode(file, NOW_NS)
        self._window.add_row(
            PENDING, (file.fid, 0, 1), length=len(file.data), deleted=False, resets_file=False
        )
        self._unread_fids.add(file.fid)

    def mark_unread(self, file):
        self._window.add_row(PENDING, (file.fid, 0, 0), length=0, deleted=False, resets_file=False)
        self._unread_fids.add(file.fid)

    def overwrite_unread_file(self, file):
        self._window.add_row(PENDING, (file.fid, 0, 0), length=0, deleted=True, resets_file=False)
        self._unread_fids.remove(file.fid)
        self.overwrite_file(file)

    def delete_file(self, file):
        self._window.add_row(ENTRIES, (file.parent_fid, file.name), fid=file.fid, deleted=True)
        self._window.add_row(INODES, (file.fid,), deleted=True)
        self._entry_count_change -= 1

    def exclude_file(self, file):
        self._write_inode(file, OLD_NS, has_data=False)

    def move_directory(self, path, new_path):
        fid = self.unlink_directory(path)
        self.link_inode(new_path, fid)
        self._directory_fids[new_path] = fid

    def unlink_directory(self, path):
        self.link_inode(path, fid := self._directory_fids.pop(path), is_deleted=True)
        return fid

    def link_inode(self, path, fid, is_deleted=False):
        parent, _, name = path.rpartition(b"/")
        parent_fid = self._ensure_directory(parent)
        self._window.add_row(ENTRIES, (parent_fid, name), fid=fid, deleted=is_deleted)
        self._window.add_row(PARENTS, (fid, parent_fid, name), deleted=is_deleted)

    def replace_with_suffix(self, file):
        self.delete_file(file)
        self.create_file(file.parent_fid, file.name + b".locked")

    def replace_with_other_name(self, file):
        self.delete_file(file)
        self.create_file(file.parent_fid, None)

    def advance_clock(self, seconds):
        chain = self.repository.chain
        chain.follow_clock(chain.read_newest().sequence, chain.read_clock() + seconds * 10**9)

    def set_unavailable_servers(self, names):
        """They apply to the next point, which must have no rows yet."""
        cut = replace(self._window.plan.cut, unavailable_servers=names)
        self._open_window(cut=cut)

    def publish(self, change=None, files=(), **position_fields):
        for file in files:
            change(self, file)
        stats = WindowStats(inserted_entry_count=self._entry_count_change)
        manifest = self._window.publish(
            stats=stats, unread_fids=self._unread_fids, **position_fields
        )
        self._entry_count_change = 0
        self._open_window()
        return manifest.last_point_id

    def apply_retention(self):
        """Act as a newly started receiver that keeps no history. Return the reported changes."""
        repository = Repository(self.repository.store)
        prune_points(repository, KEEP_NOTHING, may_prune=detect_mass_changes(repository))
        return list_unacknowledged_changes(repository.read_manifest())

    def _open_window(self, **plan_fields):
        self._window = Window(self.repository, time_ns=NOW_NS, **plan_fields)
        self._window.rows |= {PARENTS: {}, PENDING: {}}

    def _ensure_directory(self, path):
        if path not in self._directory_fids:
            parent, _, name = path.rpartition(b"/")
            fid = self._add_entry(self._ensure_directory(parent), name).fid
            self._window.add_row(INODES, (fid,), mode=stat.S_IFDIR, deleted=False)
            self._directory_fids[path] = fid
        return self._directory_fids[path]

    def _add_entry(self, parent_fid, name):
        self._last_fid += 1
        self._entry_count_change += 1
        file = File(self._last_fid, parent_fid, name or b"%d.nc" % self._last_fid)
        self._window.add_row(ENTRIES, (parent_fid, file.name), fid=file.fid, deleted=False)
        self._window.add_row(PARENTS, (file.fid, parent_fid, file.name), deleted=False)
        return file

    def _write_file(self, file, data, mtime_ns):
        file.data = data
        self._window.set_chunk(file.fid, 0, data)
        self._write_inode(file, mtime_ns)

    def _write_inode(self, file, mtime_ns, has_data=True):
        fields = {"mode": stat.S_IFREG, "uid": UID, "size": len(file.data), "mtime_ns": mtime_ns}
        version = self._window.point_id if has_data else None
        self._window.add_row(INODES, (file.fid,), data_version=version, deleted=False, **fields)


def hash_fid(fid):
    """Samples prefer low values."""
    return pl.Series("fid", [fid], pl.UInt64).to_frame().select(FID_HASH).item()


def create_project(tree, file_count=1000, mtime_ns=OLD_NS):
    """No single directory of the project is large enough."""
    tree.create_files(b"/projects/idle", 300)
    paths = [b"/projects/ocean\xff/run-%d" % index for index in range(10)]
    files = [file for path in paths for file in tree.create_files(path, file_count // 10, mtime_ns)]
    tree.random.shuffle(files)
    tree.publish()
    return files


@pytest.mark.parametrize(
    ("change", "expected_counts"),
    [
        (Tree.delete_file, (600, 0)),
        (Tree.exclude_file, (600, 0)),
        (Tree.replace_with_other_name, (600, 0)),
        (Tree.overwrite_file, (0, 600)),
        (Tree.defer_overwrite, (0, 600)),
    ],
)
def test_loss_of_most_old_files_holds_the_last_clean_point(repository, change, expected_counts):
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = tree.publish()
    for start, end in [(0, 1), (1, 2), (2, 200), (200, 600)]:  # The sample misses the first two.
        tree.publish(change, files[start:end])

    [found] = tree.apply_retention()
    assert (found.path, found.uid) == (b"/projects/ocean\xff", UID)
    counts = found.file_count, found.deleted_count, found.overwritten_count
    assert counts == pytest.approx((1000, *expected_counts), abs=2)
    assert repository.read_manifest().holds == {f"mass-deletion-{clean_id}": clean_id}
    assert repository.list_points()[0].point_id <= clean_id

    repository.release_hold(found.hold_label)
    tree.publish()
    assert tree.apply_retention() == []


def test_overwrite_of_files_with_several_hard_links_holds_the_last_clean_point(repository):
    tree = Tree(repository)
    files = tree.create_files(b"/data", 1000)
    for file in files:
        for index in range(3):
            tree.link_inode(b"/data/%b-%d" % (file.name, index), file.fid)
    clean_id = tree.publish()
    tree.publish(Tree.overwrite_file, files)
    assert [change.clean_point_id for change in tree.apply_retention()] == [clean_id]


@pytest.mark.parametrize(
    ("change", "file_count", "changed_count", "mtime_ns"),
    [
        (Tree.delete_file, 1000, 490, OLD_NS),
        (Tree.delete_file, 550, 550, OLD_NS),
        (Tree.delete_file, 1000, 1000, NOW_NS),
        (Tree.append_to_file, 1000, 1000, OLD_NS),
        (Tree.patch_file, 1000, 1000, OLD_NS),
    ],
)
def test_ordinary_changes_hold_nothing(repository, change, file_count, changed_count, mtime_ns):
    tree = Tree(repository)
    tree.publish(change, create_project(tree, file_count, mtime_ns)[:changed_count])
    assert tree.apply_retention() == []


@pytest.mark.parametrize(
    ("change", "is_reported"),
    [
        (Tree.overwrite_file, True),
        (Tree.replace_with_suffix, True),
        (Tree.delete_file, True),
        (Tree.replace_with_other_name, False),
    ],
)
def test_recent_files_count_as_a_large_share_of_the_tree(repository, change, is_reported):
    tree = Tree(repository, other_entry_count=0)
    files = tree.create_files(b"/data", 470, NOW_NS)
    clean_id = tree.publish()
    tree.publish(change, files[:400])
    found = [(item.path, item.clean_point_id) for item in tree.apply_retention()]
    assert found == [(b"/data", clean_id)] * is_reported


@pytest.mark.parametrize(
    ("change", "created_count"),
    [(Tree.overwrite_file, 600), (Tree.replace_with_suffix, 600), (Tree.delete_file, 280)],
)
def test_new_files_in_the_same_subtree_do_not_hide_a_mass_change(repository, change, created_count):
    tree = Tree(repository, other_entry_count=0)
    files = tree.create_files(b"/data", 600, NOW_NS)
    clean_id = tree.publish()
    tree.create_files(b"/data", created_count, NOW_NS)
    tree.publish(change, files)
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]


def test_clean_point_survives_retention_and_restarts_during_a_slow_change(repository):
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = tree.publish()
    tree.apply_retention()
    for start in range(0, 1000, 200):
        tree.publish(Tree.overwrite_file, files[start : start + 200])
        found = tree.apply_retention()
        create_maintenance(repository).compact_once()
    assert [item.clean_point_id for item in found] == [clean_id]


@pytest.mark.parametrize(("first_count", "pause_window_count"), [(60, 3), (2, 10)])
def test_change_with_a_pause_holds_the_points_before_its_start_and_its_burst(
    repository, first_count, pause_window_count
):
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = tree.publish()
    tree.publish(Tree.overwrite_file, files[:first_count])  # The sample misses the first two.
    burst_base_id = [tree.publish() for _ in range(pause_window_count)][-1]
    detect_mass_changes(repository)
    tree.publish(Tree.overwrite_file, files[first_count:])
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]
    assert set(repository.read_manifest().holds.values()) == {clean_id, burst_base_id}


def test_files_that_are_overwritten_twice_are_held_before_the_first_time(repository):
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = tree.publish()
    for _ in range(2):
        tree.publish(Tree.overwrite_file, files)
        tree.publish()
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]


def test_partial_clean_point_is_held_with_the_complete_one_before_it(repository):
    tree = Tree(repository)
    other_files = tree.create_files(b"/other", 1)
    files = create_project(tree)
    complete_id, partial_id = tree.publish(), tree.publish(Tree.defer_overwrite, other_files)
    tree.publish(Tree.delete_file, files)
    tree.apply_retention()
    assert set(repository.read_manifest().holds.values()) == {complete_id, partial_id}


def test_retention_does_not_overtake_the_cursor(repository):
    tree = Tree(repository)
    files = create_project(tree)
    may_prune = detect_mass_changes(repository)
    tree.publish(Tree.delete_file, files)
    assert prune_points(repository, KEEP_NOTHING, may_prune=may_prune) == []


def test_damaged_counters_are_counted_again(repository):
    tree = Tree(repository)
    files = create_project(tree)
    tree.publish(Tree.delete_file, files[:450])
    detect_mass_changes(repository)
    repository.store.put(COUNTERS_KEY, repository.store.get(COUNTERS_KEY)[:-1] + b"\1")
    tree.publish(Tree.delete_file, files[450:600])
    assert len(tree.apply_retention()) == 1


def test_later_changes_cannot_displace_the_first_hold(repository, monkeypatch):
    monkeypatch.setattr(automatic_holds, "MAX_AUTOMATIC_HOLD_COUNT", 2)
    monkeypatch.setattr(automatic_holds, "MAX_EXACT_HOLD_COUNT", 2)
    monkeypatch.setattr(automatic_holds, "MAX_MASS_CHANGE_COUNT", 3)
    tree, clean_ids = Tree(repository), []
    for index in range(4):
        files = tree.create_files(b"/%d" % index, 1000)
        clean_ids.append(tree.publish())
        tree.apply_retention()
        tree.publish(Tree.delete_file, files)
        found = tree.apply_retention()
    assert [item.path for item in found] == [b"/0", b"/1", b"/3"]
    assert list(repository.read_manifest().holds.values()) == clean_ids[:2]


def test_change_at_the_limit_shares_no_hold_that_is_over_a_day_older(repository, monkeypatch):
    monkeypatch.setattr(automatic_holds, "MAX_AUTOMATIC_HOLD_COUNT", 1)
    monkeypatch.setattr(automatic_holds, "MAX_EXACT_HOLD_COUNT", 1)
    tree, clean_ids = Tree(repository), []
    for index, hours in enumerate([0, 13, 13, 13]):
        tree.advance_clock(hours * 3600)
        files = tree.create_files(b"/%d" % index, 1000)
        clean_ids.append(tree.publish())
        tree.apply_retention()
        tree.publish(Tree.delete_file, files)
        tree.apply_retention()
    assert list(repository.read_manifest().holds.values()) == clean_ids[::2]


def test_change_at_the_limit_shares_only_a_hold_that_has_its_files(repository, monkeypatch):
    monkeypatch.setattr(automatic_holds, "MAX_AUTOMATIC_HOLD_COUNT", 1)
    tree, clean_ids = Tree(repository), []
    old_files = tree.create_files(b"/old", 1000)
    tree.create_files(b"/unchanged", 3000)
    for path in (b"/first", b"/second", b"/old"):
        files = old_files if path == b"/old" else tree.create_files(path, 1000)
        clean_ids.append(tree.publish())
        tree.apply_retention()
        tree.publish(Tree.delete_file, files)
        assert path in [change.path for change in tree.apply_retention()]
    assert list(repository.read_manifest().holds.values()) == clean_ids[:2]


def test_few_changes_list_no_directory(repository, monkeypatch):
    tree = Tree(repository)
    tree.publish(Tree.delete_file, create_project(tree)[:100])
    monkeypatch.delattr(View, "list_entries")
    monkeypatch.delattr(View, "read_few_rows")
    assert tree.apply_retention() == []


def test_failing_detector_neither_stops_pruning_nor_loses_its_base(repository, monkeypatch):
    tree, maintenance = Tree(repository), create_maintenance(repository)
    files = create_project(tree)
    clean_id = tree.publish()
    tree.apply_retention()
    for start in range(0, 900, 300):
        last_id = tree.publish(Tree.overwrite_file, files[start : start + 300])
    with monkeypatch.context() as patch:
        patch.setattr(runner, "detect_mass_changes", lambda _: 1 / 0)
        for _ in range(runner.MAX_DETECTOR_FAILURES):
            assert len(repository.list_points()) == 4
            with pytest.raises(ZeroDivisionError):
                maintenance.apply_retention(KEEP_NOTHING)
    assert [point.point_id for point in repository.list_points()] == [clean_id, last_id]
    assert len(tree.apply_retention()) == 1
    assert list(repository.read_manifest().holds.values()) == [clean_id]


@pytest.mark.parametrize("result_window_count", [1, 3])
def test_second_mass_change_gets_its_own_hold(repository, result_window_count):
    tree = Tree(repository, other_entry_count=0)
    scratch_files = tree.create_files(b"/project/scratch", 400, NOW_NS)
    files = [
        file
        for path in (b"/project/a", b"/project/b")
        for file in tree.create_files(path, 750, NOW_NS)
    ]
    first_id = tree.publish()
    tree.publish(Tree.delete_file, scratch_files)
    detect_mass_changes(repository)
    for _ in range(result_window_count):
        files += tree.create_files(b"/project/a", 20, NOW_NS)
        second_id = tree.publish()
    detect_mass_changes(repository)
    tree.publish(Tree.overwrite_file, files)
    tree.apply_retention()
    assert set(repository.read_manifest().holds.values()) == {first_id, second_id}


def test_appends_do_not_hide_a_gradual_overwrite(repository):
    tree = Tree(repository, other_entry_count=0)
    files, logs = (tree.create_files(b"/project", count, NOW_NS) for count in (600, 200))
    clean_id = tree.publish()
    for index in range(10):
        for file in logs:
            tree.append_to_file(file)
        tree.publish(Tree.overwrite_file, files[index::10])
        found = tree.apply_retention()
    assert [item.clean_point_id for item in found] == [clean_id]


def test_counters_without_loss_point_id_are_continued(repository):
    tree, store = Tree(repository), repository.store
    files = create_project(tree)
    tree.publish(Tree.delete_file, files[:450])
    detect_mass_changes(repository)
    counters = read_counters(store)
    write_state_object(store, COUNTERS_KEY, counters.point_id, counters.rows.drop("loss_point_id"))
    tree.publish(Tree.delete_file, files[450:600])
    assert len(tree.apply_retention()) == 1


@pytest.mark.parametrize(
    ("start", "end", "is_held"), [(4096, 16384, True), (7000, 11000, False), (12000, 16384, False)]
)
def test_overwrite_of_most_bytes_after_a_header_is_a_mass_change(repository, start, end, is_held):
    def write_range(tree, file, start=start, end=end):
        data = file.data[:start] + tree.random.randbytes(end - start) + file.data[end:]
        tree._write_file(file, data, NOW_NS)

    tree = Tree(repository, other_entry_count=0)
    files = tree.create_files(b"/data", 400)
    clean_id = tree.publish(lambda tree, file: write_range(tree, file, 0, 16384), files)
    tree.publish(write_range, files)
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id] * is_held


@pytest.mark.parametrize(("length", "is_held"), [(4, False), (20, False), (24, True)])
def test_base_is_read_only_if_patches_cover_most_bytes(repository, monkeypatch, length, is_held):
    read_point_ids, read_chunks = set(), View.read_chunks

    def record_read(view, ranges):
        read_point_ids.add(view.point_id)
        return read_chunks(view, ranges)

    monkeypatch.setattr(View, "read_chunks", record_read)
    tree = Tree(repository, other_entry_count=0)
    files = tree.create_files(b"/data", 400)  # Of 40 bytes.
    clean_id = tree.publish()
    point_id = tree.publish(lambda tree, file: tree.write_patch(file, 0, length), files)
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id] * is_held
    assert read_point_ids == ({clean_id, point_id} if is_held else {point_id})


def test_old_isolated_loss_does_not_move_the_held_point(repository):
    tree = Tree(repository)
    files = create_project(tree)
    tree.publish(Tree.overwrite_file, files[:60])
    detect_mass_changes(repository)
    tree.advance_clock(1300)
    clean_id = [tree.publish() for _ in range(9)][-1]  # The last 8 windows count at any age.
    detect_mass_changes(repository)
    tree.publish(Tree.overwrite_file, files[60:])
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]
    assert list(repository.read_manifest().holds.values()) == [clean_id]


@pytest.mark.parametrize("cause", ["appends", "appends to new files", "large subtree"])
def test_first_overwrite_that_no_sample_has_follows_a_held_point(repository, monkeypatch, cause):
    tree = Tree(repository)
    if cause == "appends to new files":
        tree.publish()
    files = sorted(create_project(tree, 2000), key=lambda file: hash_fid(file.fid))
    clean_id = tree.publish()
    if cause.startswith("appends"):
        for file in files[:100]:
            tree.append_to_file(file)
    else:
        monkeypatch.setattr(subtree, "_SAMPLED_ENTRIES_PER_LEVEL", 500)
    tree.publish(Tree.overwrite_file, files[-1:])
    for _ in range(12):
        tree.publish()
    detect_mass_changes(repository)
    tree.publish(Tree.overwrite_file, files[100:-1])
    assert tree.apply_retention()
    assert min(repository.read_manifest().holds.values()) == clean_id - 1  # It has the files.


def test_loss_of_the_newest_manifest_undoes_no_automatic_hold(repository):
    tree = Tree(repository)
    tree.publish(Tree.delete_file, create_project(tree))
    detect_mass_changes(repository)
    key = get_manifest_key(repository.read_manifest().sequence)
    repository.store.delete_objects([key, get_copy_key(key)])
    assert len(tree.apply_retention()) == 1


def test_job_that_keeps_rewriting_its_files_leaves_holds_for_other_changes(repository, monkeypatch):
    monkeypatch.setattr(automatic_holds, "MAX_AUTOMATIC_HOLD_COUNT", 4)
    tree = Tree(repository, other_entry_count=0)
    job_files, files = (tree.create_files(path, 320, NOW_NS) for path in (b"/job", b"/project"))
    first_id = tree.publish()
    for _ in range(2):
        clean_id = tree.publish(Tree.overwrite_file, job_files)
        tree.apply_retention()
    tree.publish(Tree.overwrite_file, files)
    tree.apply_retention()
    assert set(repository.read_manifest().holds.values()) == {first_id, clean_id}


def test_job_that_pauses_between_rewrites_leaves_holds_for_other_changes(repository, monkeypatch):
    monkeypatch.setattr(automatic_holds, "MAX_AUTOMATIC_HOLD_COUNT", 12)
    monkeypatch.setattr(automatic_holds, "_MAX_SEPARATE_CHANGE_COUNT", 3)
    tree, clean_ids = Tree(repository, other_entry_count=0), []
    job_files, files = (tree.create_files(path, 320, NOW_NS) for path in (b"/job", b"/project"))
    for changed_files in [job_files] * 6 + [files]:
        tree.advance_clock(1300)
        clean_ids.append(tree.publish())
        tree.publish(Tree.overwrite_file, changed_files)
        detect_mass_changes(repository)
    assert set(repository.read_manifest().holds.values()) >= {*clean_ids[:3], clean_ids[-1]}


@pytest.mark.parametrize("job_path", [b"/job", b"/job/output"])
def test_first_32_separate_changes_are_held_beside_a_continuing_one(repository, job_path):
    def add_change(path, clean_id, file_count=500):
        change = MassChange(
            hold_label="",
            clean_point_id=clean_id,
            point_id=clean_id + 1,
            path=path,
            uid=0,
            file_count=file_count,
            deleted_count=file_count,
            overwritten_count=0,
        )
        return automatic_holds.hold_before_mass_change(repository.catalog, change, [], manifest)

    Window(repository).publish()
    manifest = repository.read_manifest()
    points = [replace(manifest.last_point, point_id=point_id) for point_id in range(1, 301)]
    manifest = replace(
        manifest, inline_points=points[:-1], last_point=points[-1], last_point_id=300
    )
    manifest = add_change(b"/job", 1, file_count=1000)
    for clean_id in range(2, 200):
        manifest = add_change(job_path, clean_id)
    for clean_id in (clean_ids := range(210, 210 + 2 * 31, 2)):
        manifest = add_change(b"/project", clean_id)
    assert set(manifest.holds.values()) >= {1, *clean_ids}


def overwrite_files_added_after_losses(repository, pause_seconds, batch_size):
    """Return the ID of the point before the overwrite."""
    tree = Tree(repository)
    files = tree.create_files(b"/project", 1000)
    tree.publish()
    tree.publish(Tree.delete_file, files[:400])
    detect_mass_changes(repository)
    files = tree.create_files(b"/project", 1500)
    tree.publish()
    tree.advance_clock(pause_seconds)
    clean_id = tree.publish()
    for start in range(0, 1200, batch_size):
        tree.publish(Tree.overwrite_file, files[start : start + batch_size])
        detect_mass_changes(repository)
    return clean_id


@pytest.mark.parametrize("batch_size", [100, 300])
def test_earlier_losses_do_not_hide_an_overwrite_of_added_files(repository, batch_size):
    clean_id = overwrite_files_added_after_losses(repository, 1300, batch_size)
    assert clean_id in repository.read_manifest().holds.values()


def test_exclusion_of_recent_files_holds_the_last_point_with_their_data(repository):
    tree = Tree(repository, other_entry_count=0)
    files = tree.create_files(b"/project", 400, NOW_NS)
    clean_id = tree.publish()
    tree.publish(Tree.exclude_file, files)
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]


@pytest.mark.parametrize("is_partial_before", [False, True])
def test_overwrite_before_an_outage_holds_the_last_exact_point(repository, is_partial_before):
    tree = Tree(repository)
    tree.publish(Tree.defer_overwrite, tree.create_files(b"/other", int(is_partial_before)))
    files = create_project(tree)
    clean_id = tree.publish()
    tree.publish(Tree.mark_unread, files)
    for _ in range(2):
        tree.advance_clock(1300)
        tree.publish()
        detect_mass_changes(repository)
    tree.publish(Tree.overwrite_unread_file, files)
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]
    assert clean_id in repository.read_manifest().holds.values()


def test_overwrite_that_a_long_outage_splits_is_held(repository):
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = tree.publish()
    tree.set_unavailable_servers(["oss1"])
    for file in files[:400]:
        tree.overwrite_file(file)
    tree.publish(Tree.mark_unread, files[400:800])
    for _ in range(4):
        detect_mass_changes(repository)
        tree.advance_clock(1300)
        tree.set_unavailable_servers(["oss1"])
        tree.publish()
    detect_mass_changes(repository)
    tree.publish(Tree.overwrite_unread_file, files[400:800])
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]


def test_each_automatic_hold_has_its_own_lock(repository):
    tree = Tree(repository)
    other_files = tree.create_files(b"/other", 1)
    files = create_project(tree)
    complete_id, partial_id = tree.publish(), tree.publish(Tree.defer_overwrite, other_files)
    tree.publish(Tree.delete_file, files)
    [change] = tree.apply_retention()
    lock_date = str(date.today() + timedelta(days=2))
    hold.run_command(change.hold_label, url=repository.store.url, lock_date=lock_date)
    with pytest.raises(ConfigurationError, match="is locked until"):
        repository.release_hold(change.hold_label)

    repository.release_hold(f"mass-deletion-{complete_id}")
    tree.apply_retention()
    assert repository.read_manifest().holds == {change.hold_label: partial_id}
    with repository.open_point(partial_id) as view:
        assert view.read_inodes(BitMap64(file.fid for file in files)).height == len(files)


def test_second_change_is_held_after_the_point_of_the_first_was_pruned(repository):
    tree, clean_ids = Tree(repository, other_entry_count=0), []
    files = tree.create_files(b"/project", 320, NOW_NS)
    for _ in range(2):
        tree.advance_clock(1300)
        clean_ids.append(tree.publish())
        tree.apply_retention()
        tree.publish(Tree.overwrite_file, files)
        tree.apply_retention()
    assert list(repository.read_manifest().holds.values()) == clean_ids


def test_retention_keeps_the_clean_point_during_an_outage_that_splits_an_overwrite(repository):
    tree = Tree(repository, other_entry_count=0)
    files = tree.create_files(b"/project", 500, NOW_NS)
    clean_id = tree.publish()
    tree.publish(Tree.overwrite_file, files[:160])
    tree.apply_retention()
    for unread_files in (files[160:360], []):
        tree.advance_clock(1300)
        tree.set_unavailable_servers(["oss1"])
        tree.publish(Tree.mark_unread, unread_files)
        tree.apply_retention()
    tree.publish(Tree.overwrite_unread_file, files[160:360])
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]


def test_scattered_changes_in_a_large_subtree_are_not_compared(repository, monkeypatch):
    tree = Tree(repository)
    files = create_project(tree, 10_000)
    tree.publish()
    tree.apply_retention()
    with monkeypatch.context() as patch:
        patch.delattr(subtree, "_sample_files")
        tree.publish(Tree.append_to_file, files[:500])
        assert tree.apply_retention() == []
    assert read_counters(repository.store).rows["change_count"].max() >= 250
    for start in range(500, 7000, 1300):
        tree.publish(Tree.delete_file, files[start : start + 1300])
        changes = tree.apply_retention()
    assert [change.path for change in changes] == [b"/projects/ocean\xff"]


@pytest.mark.parametrize("is_moved", [False, True])
def test_added_old_files_are_no_survivors(repository, is_moved):
    tree = Tree(repository)
    files = create_project(tree)
    if is_moved:
        tree.create_files(b"/archive", 12_000)
    clean_id = tree.publish()
    tree.apply_retention()
    if is_moved:
        tree.move_directory(b"/archive", b"/projects/ocean\xff/archive")
    else:
        tree.create_files(b"/projects/ocean\xff/archive", 12_000)
    tree.publish(Tree.delete_file, files)
    assert [change.clean_point_id for change in tree.apply_retention()] == [clean_id]


def test_survivors_of_a_huge_directory_are_estimated_from_its_first_page(repository, monkeypatch):
    monkeypatch.setattr(survivors, "_MAX_LISTED_ROW_COUNT", 100)
    tree = Tree(repository)
    fids = [tree.create_files(b"/%d" % count, count)[0].parent_fid for count in (500, 20)]
    subtrees = pl.DataFrame({"directory_fid": [*fids, ROOT_FID, 1]}, {"directory_fid": pl.UInt64})
    subtrees = subtrees.with_columns(base_point_id=tree.publish(), max_mtime_ns=OLD_NS)
    with repository.open_point() as view:
        counts = survivors.estimate_surviving_files(view, subtrees)
    assert counts.to_list() == pytest.approx([500, 20, 520, 0])


def test_initial_sync_looks_up_only_the_files_that_changed_during_it(repository, monkeypatch):
    def publish_rows(ctime_ns, *arguments):
        for row in tree._window.rows[INODES].values():
            row["ctime_ns"] = ctime_ns
        return tree.publish(*arguments)

    tree = Tree(repository)
    files = tree.create_files(b"/project", 1000)
    tree.mark_unread(tree.create_file(ROOT_FID, None))
    publish_rows(OLD_NS)
    tree.create_files(b"/walked", 1000)
    clean_id = publish_rows(OLD_NS)
    with monkeypatch.context() as patch:
        patch.delattr(View, "read_inodes")
        detect_mass_changes(repository)
    for file in files:
        tree.overwrite_file(file)
    publish_rows(NOW_NS)
    detect_mass_changes(repository)
    [change] = list_unacknowledged_changes(repository.read_manifest())
    assert change.clean_point_id == clean_id
