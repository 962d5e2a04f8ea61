"""Replays `lfs migrate -m` windows captured from Lustre 2.18.0, and constructed corner cases."""

import itertools
import stat
from types import SimpleNamespace

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, is_in_bitmap
from fidsync.changelog.decoder import decode_records
from fidsync.changelog.dirty import compute_dirty_set
from fidsync.changelog.fid import ROOT_FID, parse_fid
from fidsync.changelog.merge import (
    MissingRecordsError,
    compute_weights,
    merge_weights,
    substitute_fids,
)
from fidsync.changelog.records import RecordType, encode_record
from fidsync.sender.window.migration import find_migration_effects
from tests.changelog.capture import apply_changes, load_cut, load_entries, load_window_records
from tests.sender.migration_model import MigrationModel


class ListingSnapshot:
    """Answers from a tree listing. `migrating` maps FIDs to partly migrated directories."""

    def __init__(self, entries, directories, migrating=None):
        self.entries = entries
        self._directories = {ROOT_FID, *directories}
        self._fids = self._directories | set(entries.values())
        self._migrating = migrating or {}

    def read_inodes(self, fids):
        rows = [
            (fid, stat.S_IFDIR if fid in self._directories else stat.S_IFREG)
            for fid in fids
            if fid in self._fids
        ]
        return pl.DataFrame(rows, {"fid": pl.UInt64, "mode": pl.UInt32}, orient="row")

    def list_links(self, fids):
        rows = [(*key, fid) for key, fid in self.entries.items() if fid in fids]
        return pl.DataFrame(rows, ENTRY_SCHEMA, orient="row")

    def select_unavailable(self, _fids):
        return BitMap64()

    def resolve_migrations(self, fids):
        absent = {fid: 0 for fid in fids if fid not in self._fids}
        return absent | {fid: self._migrating[fid] for fid in fids if fid in self._migrating}

    def list_changed_inodes(self, base_entries):
        changes = self.entries.items() ^ base_entries.items()
        new_fids = self._fids - {ROOT_FID, *base_entries.values()}
        return BitMap64(new_fids | {parent for (parent, _), _ in changes} & self._fids)


def create_position(entries, aliases):
    cut = SimpleNamespace(unlogged_cursor=entries)
    return SimpleNamespace(cut=cut, directory_aliases=aliases)


def load_snapshot(cut_name):
    rows = load_cut("migration", cut_name)["entries"]
    directories = {parse_fid(fid) for _, _, fid, file_type in rows if file_type == "directory"}
    records = load_window_records("migration", "E", cut_name)
    completed = set(records.filter(pl.col("type") == RecordType.LAYOUT)["fid"])
    migrating = directories & set(compute_dirty_set(records).migrations.values()) - completed
    entries = load_entries("migration", cut_name)
    return ListingSnapshot(entries, directories, {fid: fid for fid in migrating})


def replicate_entries(base_entries, records, snapshot, aliases):
    """Return the entries and the aliases after one window."""
    base = create_position(base_entries, aliases)
    effects = find_migration_effects(snapshot, compute_dirty_set(records), base)
    directories = effects.add_striped_directories(effects.directories)
    weights = compute_weights(records).with_columns(pl.col("parent_fid").replace(effects.stripes))
    weights = weights.filter(~is_in_bitmap(directories, "parent_fid"))
    changes = merge_weights(substitute_fids(weights, effects.original_fids))
    retained = {key: fid for key, fid in base_entries.items() if key[0] not in directories}
    listed = {key: fid for key, fid in snapshot.entries.items() if key[0] in directories}
    return apply_changes(retained, changes) | listed, effects.aliases


def build_records(*rows):
    """Each row has a type, a FID, a parent FID, a name and optionally the source of a MIGRT."""
    return decode_records(
        b"".join(
            encode_record(row[0], index, 0, *row[1:4], source=row[4] if len(row) > 4 else None)
            for index, row in enumerate(rows, 1)
        )
    )


@pytest.mark.parametrize("cut_names", ["EFGHIJ", "EGI", "EGJ", "EJ"])
def test_captured_windows_reproduce_the_listing(cut_names):
    entries, aliases = load_entries("migration", "E"), {}
    for start, end in itertools.pairwise(cut_names):
        records, snapshot = load_window_records("migration", start, end), load_snapshot(end)
        entries, aliases = replicate_entries(entries, records, snapshot, aliases)
        assert entries == snapshot.entries, f"window {start}-{end}"


def test_alias_is_kept_only_while_the_directory_migrates():
    aliases, alias_counts = {}, []
    for start, end in ("EF", "FG", "GH"):
        dirty = compute_dirty_set(load_window_records("migration", start, end))
        base = create_position(load_entries("migration", start), aliases)
        aliases = find_migration_effects(load_snapshot(end), dirty, base).aliases
        alias_counts.append(len(aliases))
    assert alias_counts == [0, 1, 0]


def test_migration_that_began_before_the_first_cut_completes():
    records, snapshot = load_window_records("migration", "G", "H"), load_snapshot("H")
    entries, _ = replicate_entries(load_entries("migration", "G"), records, snapshot, {})
    assert entries == snapshot.entries


def test_records_that_name_a_stripe_need_no_listing():
    stripe, directory = 10, 11
    records = build_records((RecordType.CREATE, 20, stripe, b"file"))
    snapshot = ListingSnapshot({(directory, b"file"): 20}, [directory], {stripe: directory})
    dirty = compute_dirty_set(records)
    effects = find_migration_effects(snapshot, dirty, create_position({}, {}))
    assert not effects.directories and list(effects.replace_stripes(dirty).fids) == [directory, 20]
    assert replicate_entries({}, records, snapshot, {})[0] == snapshot.entries


def test_old_parent_without_an_alias_is_resolved_in_the_snapshot():
    old, new = 10, 11
    records = build_records((RecordType.UNLINK, 20, old, b"file"))
    snapshot = ListingSnapshot({}, [new], migrating={old: new, new: new})
    assert replicate_entries({(new, b"file"): 20}, records, snapshot, {})[0] == {}


def test_striped_directory_that_was_migrating_at_the_first_cut():
    old, new = 10, 11  # Unlike that of a plain directory, the old FID is not a stripe of the new.
    records = build_records((RecordType.UNLINK, 20, old, b"file"))
    snapshot = ListingSnapshot({}, [new], migrating={new: new})
    assert replicate_entries({(new, b"file"): 20}, records, snapshot, {})[0] == {}

    snapshot.list_changed_inodes = lambda _cursor: None
    with pytest.raises(MissingRecordsError, match="0x0:0xa:0x0"):
        replicate_entries({(new, b"file"): 20}, records, snapshot, {})


def test_directory_that_is_replaced_with_its_stripe():
    directory, stripe = 10, 11
    records = build_records((RecordType.LAYOUT, directory, 0, b""))
    snapshot = ListingSnapshot({(ROOT_FID, b"a"): stripe, (stripe, b"file"): 20}, [stripe])
    base_entries = {(ROOT_FID, b"a"): directory, (directory, b"file"): 20}
    assert replicate_entries(base_entries, records, snapshot, {})[0] == snapshot.entries


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("logs_stripes", [False, True])
def test_random_migrations_from_any_first_cut(seed, logs_stripes):
    model = MigrationModel(seed, logs_stripes)
    model.apply_operations(40)
    entries, aliases = model.list_entries(), {}
    for operation_count in (1, 2, 5, 10, 3, 30, 1, 8):
        records = model.apply_operations(operation_count)
        snapshot = ListingSnapshot(model.list_entries(), model.directories, model.list_migrating())
        entries, aliases = replicate_entries(entries, records, snapshot, aliases)
        assert entries == snapshot.entries


def test_surviving_hard_link_follows_a_migrated_file():
    records = build_records(
        (RecordType.MIGRATE, 21, 10, b"file", (20, 10, b"file")),
        (RecordType.UNLINK, 21, 10, b"file"),
    )
    snapshot = ListingSnapshot({(11, b"link"): 21}, [10, 11])
    base_entries = {(10, b"file"): 20, (11, b"link"): 20}
    assert replicate_entries(base_entries, records, snapshot, {})[0] == snapshot.entries


def test_hard_link_added_before_and_removed_after_a_migration_cancels():
    records = build_records(
        (RecordType.HARDLINK, 20, 11, b"link"),
        (RecordType.MIGRATE, 21, 10, b"file", (20, 10, b"file")),
        (RecordType.MIGRATE, 22, 10, b"file", (21, 10, b"file")),
        (RecordType.UNLINK, 22, 11, b"link"),
    )
    snapshot = ListingSnapshot({(10, b"file"): 22}, [10, 11])
    assert replicate_entries({(10, b"file"): 20}, records, snapshot, {})[0] == snapshot.entries
