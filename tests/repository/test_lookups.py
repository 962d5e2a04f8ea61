"""Lookups through lookup blocks equal scans, read little, and survive the loss of one copy."""

import random
from unittest import mock

import duckdb
import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.errors import CorruptDataError
from fidsync.protocol.receiver import FindPredecessors, Predecessor
from fidsync.receiver import predecessors
from fidsync.repository.format import runs
from fidsync.repository.format.key_filter import encode_filter, hash_entry_keys
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import RunReader, RunWriter
from fidsync.repository.format.tables import CHUNKS, CONTENTS, ENTRIES, INODES, PARENTS, PENDING
from fidsync.repository.query.scanner import Scanner
from fidsync.repository.query.view import View
from fidsync.repository.store.base import ObjectMissingError
from fidsync.repository.store.redundancy import get_copy_key, put_redundant


@pytest.fixture(autouse=True)
def blocks_in_every_run(monkeypatch):
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1)


@pytest.fixture
def requests(repository, monkeypatch):
    ranges, get_ranges = [], repository.store.get_ranges
    monkeypatch.setattr(
        repository.store, "get_ranges", lambda items: ranges.extend(items) or get_ranges(items)
    )
    return ranges


def store_run(repository, table, rows, point_id=1, level=3):
    writer = RunWriter(table)
    rows = table.conform_rows(pl.DataFrame(rows).with_columns(point_id=point_id))
    for batch in rows.sort(table.key_columns).iter_slices(len(rows) // 3 + 1):
        writer.write_rows(batch)
    run, data = writer.finish_run(generate_key(1, "parquet"))
    put_redundant(repository.store, run.object_key, data)
    return replace(run, epoch=1, level=level)


def open_view(repository, live_runs, point_id=9, scanner=None, check_runs=list):
    manifest = replace(repository.read_manifest(), inline_runs=live_runs)
    scanner = scanner or Scanner(repository.store)
    return View(repository.catalog, scanner, manifest, 1, point_id, check_runs)


def generate_value(generator, dtype):
    if dtype == pl.Binary:
        return generator.randbytes(generator.choice([0, 1, 16, 300]))
    if dtype == pl.String:
        return "é" * generator.randrange(20)
    return generator.getrandbits({pl.UInt32: 32, pl.UInt64: 64}.get(dtype.base_type(), 63))


@pytest.mark.parametrize(
    "table", [ENTRIES, PARENTS, INODES, CHUNKS, PENDING, CONTENTS], ids=lambda table: table.name
)
def test_blocks_return_every_value_unchanged(repository, table):
    generator = random.Random(0)
    fids = [0, 2**64 - 1, *(generator.getrandbits(64) for _ in range(200))]
    columns = {
        name: [
            generate_value(generator, dtype)
            if name in table.key_columns or generator.random() < 0.7
            else None
            for _ in fids
        ]
        for name, dtype in table.schema.items()
        if dtype != pl.Boolean
    }
    columns[table.key_columns[0]] = fids if table is INODES else generator.choices(fids[:9], k=202)
    rows = pl.DataFrame(columns, {name: table.schema[name] for name in columns})
    view = open_view(repository, [store_run(repository, table, rows.unique(table.key_columns))])
    stored = pl.concat(view.scan_table(table)).rows()
    for selected in (fids, fids[:1], fids[1::7], [5], []):
        expected = [row for row in stored if row[0] in selected]
        assert view.read_rows(table, BitMap64(selected)).rows() == expected


def test_newer_row_does_not_hide_other_keys_of_its_fid(repository):
    links = [{"fid": [1], "parent_fid": [parent_fid], "name": [b"a"]} for parent_fid in (7, 8)]
    live_runs = [
        store_run(repository, PARENTS, rows, index + 1, 3 - index)
        for index, rows in enumerate(links)
    ]
    rows = open_view(repository, live_runs).read_rows(PARENTS, BitMap64([1]))
    assert rows["parent_fid"].to_list() == [7, 8]


@pytest.mark.parametrize("prefix", [b"", b"\xff" * 60, b"x" * 240])
def test_entries_of_a_large_directory_are_found_by_name(repository, requests, prefix):
    rows = pl.DataFrame(
        {"parent_fid": 256, "name": [prefix + b"%d" % fid for fid in range(3000)]}
    ).with_row_index("fid")
    view = open_view(
        repository,
        [store_run(repository, ENTRIES, rows), store_run(repository, ENTRIES, rows[0], 0, 4)],
    )
    keys = ENTRIES.conform_rows(rows)
    assert view.lookup_entries(keys[1234])["fid"].to_list() == [1234]
    assert len(requests) <= 3 or len(prefix) > 120
    for _ in range(2):  # The second time through the filter.
        assert sorted(view.lookup_entries(keys[::7])["fid"]) == list(range(0, 3000, 7))
    assert view.lookup_entries(keys.clear()).is_empty()


def test_scattered_lookup_reads_about_one_small_block(repository, requests):
    live_runs = [
        store_run(repository, INODES, {"fid": range(0, 40_000, stride)}, point_id, 5 - point_id)
        for point_id, stride in ((1, 1), (2, 4), (3, 16))
    ]
    view = open_view(repository, live_runs)
    view.read_inodes(BitMap64(range(3, 40_000, 400)))
    requests.clear()
    assert view.read_inodes(BitMap64(range(1, 40_000, 400)))["point_id"].to_list() == [1] * 100
    assert 100 <= len(requests) <= 115
    assert max(length for _, _, length in requests) < 1000
    assert view.read_inodes(BitMap64([2, 4, 16]))["point_id"].to_list() == [1, 2, 3]
    assert view.scanner.blocks.filters.get(live_runs[0]) is None


def store_tiers(repository):
    """The run with the point ID `i` has the multiples of `i`."""
    return [
        store_run(repository, INODES, {"fid": range(0, 4000, point_id)}, point_id, 1)
        for point_id in range(1, 10)
    ]


def check_tiers(view, fids):
    expected = [max(i for i in range(1, 10) if fid % i == 0) for fid in fids]
    assert view.read_inodes(BitMap64(fids))["point_id"].to_list() == expected


def test_round_count_is_independent_of_the_tier_count(repository, monkeypatch):
    view = open_view(repository, store_tiers(repository))
    get_ranges = mock.Mock(wraps=repository.store.get_ranges)
    monkeypatch.setattr(repository.store, "get_ranges", get_ranges)
    for fids, round_count in (range(0, 4000, 61), 2), (range(1, 4000, 61), 1), (range(4000), 2):
        get_ranges.reset_mock()
        check_tiers(view, fids)
        assert sum(bool(call.args[0]) for call in get_ranges.call_args_list) == round_count


def test_file_that_is_in_every_tier_costs_one_block(repository, requests):
    fids = range(0, 40_000, 100)
    live_runs = [store_run(repository, INODES, {"fid": range(40_000)}, i, 1) for i in range(1, 6)]
    view = open_view(repository, live_runs)
    assert view.read_inodes(BitMap64(fids))["point_id"].to_list() == [5] * len(fids)
    assert len(requests) <= 1.2 * len(fids)


@pytest.mark.parametrize("table", [INODES, CHUNKS], ids=lambda table: table.name)
@pytest.mark.parametrize("seed", range(3))
def test_deferred_runs_are_read_unless_a_newer_row_hides_them(repository, table, seed):
    generator, live_runs = random.Random(seed), []
    for point_id in range(1, 8):  # Levels are not in the order of age, as after a backfill job.
        offsets = generator.choices([0, 0, 1 << 20], k=1500)
        rows = {"fid": generator.sample(range(4000), 1500), "offset": offsets, "length": 1}
        rows["pack_key"] = "pack"
        rows["resets_file"] = [not offset and generator.random() < 0.5 for offset in offsets]
        live_runs.append(store_run(repository, table, rows, point_id, generator.choice([1, 1, 3])))
    for point_id in (4, 7):
        view = open_view(repository, live_runs, point_id)
        assert view.read_rows(table, BitMap64(range(4000))).equals(
            pl.concat(view.scan_table(table))
        )


def test_overlapping_runs_of_the_deepest_level_use_their_filters(repository, requests):
    live_runs = [store_run(repository, INODES, {"fid": range(i, 40_000, 4)}) for i in range(4)]
    assert len(open_view(repository, live_runs).read_inodes(BitMap64(range(0, 40_000, 401)))) == 100
    assert len(requests) <= 125


@pytest.mark.parametrize("cache_bytes", [0, 3000])
def test_indexes_and_filters_share_one_bound(repository, cache_bytes):
    scanner = Scanner(repository.store, cache_bytes)
    view = open_view(repository, store_tiers(repository), scanner=scanner)
    for start in range(3):
        check_tiers(view, range(start, 4000, 31))
        assert cache_bytes / 2 <= scanner.memory.used_bytes <= cache_bytes


def test_lookup_depends_only_on_the_runs_that_newer_rows_do_not_hide(repository):
    live_runs, checked_runs = store_tiers(repository), []
    view = open_view(repository, live_runs, check_runs=checked_runs.extend)
    for is_lost in (False, True):
        if is_lost:
            key = live_runs[0].object_key
            repository.store.delete_objects([key, get_copy_key(key)])
        checked_runs.clear()
        check_tiers(view, [7, 9])
        assert set(checked_runs) == set(live_runs[6:])
    with pytest.raises(ObjectMissingError, match=key):
        check_tiers(view, [7, 11])


def test_lookup_of_one_fid_uses_the_loaded_small_runs(repository, requests, monkeypatch):
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1000)
    live_runs = [store_run(repository, INODES, {"fid": range(i, 30, 3)}, level=0) for i in range(3)]
    (view := open_view(repository, live_runs)).load_recent_runs(INODES)
    requests.clear()
    assert view.read_inodes(BitMap64([14]))["fid"].to_list() == [14]
    assert requests == []


def test_predecessor_is_found_beside_a_directory_that_exceeds_the_limit(repository, monkeypatch):
    monkeypatch.setattr(predecessors, "_MAX_READ_ENTRY_COUNT", 100)
    monkeypatch.setattr("fidsync.repository.query.block_reader._FETCH_BYTES", 1)
    names = [b"b.%d" % index for index in range(300)]
    old_rows = {"parent_fid": 2, "name": [b"a.nc", b"a.old.nc", b"ab.nc"], "fid": [7, 8, 9]}
    live_runs = [
        store_run(repository, ENTRIES, old_rows, 1, 4),
        store_run(repository, ENTRIES, {"parent_fid": [2], "name": b"a.nc", "deleted": True}, 3, 3),
        store_run(repository, ENTRIES, {"parent_fid": 1, "name": names, "fid": range(300)}, 5, 2),
    ]
    request = FindPredecessors({500: (1, b"b.x"), 501: (2, b".a.nc.X"), 502: (2, b"c")})
    base = mock.Mock(open_plan_view=lambda _: open_view(repository, live_runs))
    results = predecessors.find_predecessors(base, request)
    assert results.keys() == {500, 501}
    assert results[501] == Predecessor(7, 2)


def test_caches_drop_the_runs_of_old_manifests(repository):
    scanner = Scanner(repository.store)
    stored = [store_run(repository, INODES, {"fid": [fid]}) for fid in range(6)]
    for run in stored:
        open_view(repository, [run], scanner=scanner).read_inodes(run.fids)
    assert [bool(scanner.blocks.indexes.get(run)) for run in stored] == [False] * 2 + [True] * 4


@pytest.mark.parametrize("part", ["block", "block_index", "key_filter", "truncation"])
def test_damage_is_read_from_the_copy_or_reported(repository, part):
    run = store_run(repository, INODES, {"fid": range(0, 200, 2)})
    data = bytearray(repository.store.get(run.object_key))
    if part == "truncation":
        del data[run.block_index.offset :]
    else:
        data[run.block_index.offset - 9 if part == "block" else getattr(run, part).offset] ^= 1

    def read_fids():
        view = open_view(repository, [run])
        return [view.read_inodes(BitMap64([fid]))["fid"].to_list() for fid in (197, 198)]

    repository.store.put(run.object_key, data)
    assert read_fids() == [[], [198]]
    repository.store.put(get_copy_key(run.object_key), data)
    with pytest.raises(CorruptDataError, match=run.object_key):
        read_fids()


def test_small_runs_are_read_once_and_a_lost_one_fails_only_its_keys(
    repository, requests, monkeypatch
):
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1000)
    live_runs = [
        store_run(repository, INODES, {"fid": range(start, start + 10)}, level=0)
        for start in (20, 0, 10)
    ]
    view = open_view(repository, live_runs)
    for fids in (range(0, 30, 3), range(5, 25)):
        assert view.read_inodes(BitMap64(fids))["fid"].to_list() == list(fids)
    assert len(requests) == len(live_runs)

    for key in (live_runs[0].object_key, get_copy_key(live_runs[0].object_key)):
        repository.store.delete(key)
    view = open_view(repository, live_runs)
    assert len(view.read_inodes(BitMap64(range(20)))) == 20
    with pytest.raises(ObjectMissingError, match=live_runs[0].object_key):
        view.read_inodes(BitMap64(range(21)))


def test_row_groups_stay_small_where_xattrs_are_large(repository):
    xattrs = [bytes(128 << 10)] * 100 + [None] * 20_000
    run = store_run(repository, INODES, {"fid": range(len(xattrs)), "xattrs": xattrs})
    reader = RunReader(repository.store, run)
    sizes = [reader.read_groups([group])["xattrs"].bin.size().sum() for group in reader.groups]
    assert max(sizes) <= runs.ROW_GROUP_MEMORY_BYTES + (128 << 10)
    rows = open_view(repository, [run]).read_inodes(BitMap64([0, 99, 100]))
    assert rows["xattrs"].to_list() == [xattrs[0], xattrs[99], None]


def test_duckdb_reads_a_run_with_sections(repository):
    run = store_run(repository, INODES, {"fid": range(1000)})
    table = duckdb.read_parquet(f"{repository.store.url}/{run.object_key}")
    assert table.sum("fid").fetchall() == [(sum(range(1000)),)]


def test_run_lists_its_fids_only_if_they_are_compact(repository):
    for fids in ([1, 2**40, 2**62], range(20_000)):
        assert store_run(repository, INODES, {"fid": fids}).fids == BitMap64(fids)
    assert store_run(repository, INODES, {"fid": range(0, 900, 3)}).fids is None


def test_rows_outside_the_point_range_of_their_run_are_refused(repository):
    run = replace(store_run(repository, INODES, {"fid": [1]}), min_point_id=2, max_point_id=2)
    with pytest.raises(CorruptDataError, match="outside its range"):
        runs.read_run(repository.store, run)


def test_filter_encoding_is_stable():
    entries = pl.DataFrame({"parent_fid": [1, 2], "name": [b"a", b"a longer \xff name"]})
    assert encode_filter(hash_entry_keys(ENTRIES.conform_rows(entries))).hex() == "1004488600000000"
