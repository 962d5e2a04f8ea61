import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.repository.format import lookup_blocks, runs
from fidsync.repository.format.packs import read_chunk_data
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, ENTRIES, INODES
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from tests.repository.model import FIDS, KEEP_NOTHING, NAMES, History, Window, create_maintenance


@pytest.fixture
def history(repository, small_limits, monkeypatch):
    """Retained points in published runs, and in compacted ones with and without lookup blocks."""
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 5)
    monkeypatch.setattr(lookup_blocks, "BLOCK_ROWS", 2)
    history = History(repository)
    history.publish_windows(12, hold_probability=0.4)
    prune_points(repository, KEEP_NOTHING)
    create_maintenance(repository).reclaim_space()
    history.publish_windows(5)
    return history


def list_views(history):
    repository = history.repository
    manifest = repository.read_manifest()
    point_ids = [point.point_id for point in repository.list_points()]
    return [
        (repository.open_view(manifest, point_id), history.states[point_id])
        for point_id in point_ids
    ]


def test_entry_and_inode_lookups_match_the_model(history):
    for view, state in list_views(history):
        fids = BitMap64(history.random.sample(FIDS, 7))
        expected = sorted(item for item in state.inodes.items() if item[0] in fids)
        assert view.read_inodes(fids).select("fid", "size").rows() == expected

        keys = history.random.sample([(fid, name) for fid in FIDS[::4] for name in NAMES], 6)
        assert [view.lookup_entry(*key) for key in keys] == [state.entries.get(key) for key in keys]
        entries = sorted((*key, fid) for key, fid in state.entries.items())
        frame = pl.DataFrame(keys, {"parent_fid": pl.UInt64, "name": pl.Binary}, orient="row")
        expected = [entry for entry in entries if entry[:2] in keys]
        assert [row[:3] for row in view.lookup_entries(frame).rows()] == expected

        start, end = min(keys), max(keys)
        expected = [entry for entry in entries if entry[0] in fids and start <= entry[:2] < end]
        pages = view.list_entries(fids, start, end)
        assert [row[:3] for page in pages for row in page.rows()] == expected


def test_chunk_ranges_match_the_model(history):
    choice, randrange = history.random.choice, history.random.randrange

    def check_chunks(rows, state, is_expected):
        data = read_chunk_data(history.repository.store, rows)
        expected = sorted(item for item in state.chunks.items() if is_expected(item[0]))
        assert list(zip(rows.select("fid", "offset").rows(), data, strict=True)) == expected

    for view, state in list_views(history):
        for range_count in (0, 1, 1, 6):
            ranges = [
                (choice(FIDS[::3]), randrange(12), choice([1, 4, 2**63 - 1]))
                for _ in range(range_count)
            ]
            keys = {
                (fid, offset)
                for fid, start, length in ranges
                for (chunk_fid, offset), data in state.chunks.items()
                if chunk_fid == fid and start - len(data) < offset < start + length
            }
            rows = view.read_chunks(pl.DataFrame(ranges, RANGE_SCHEMA, orient="row"))
            check_chunks(rows, state, keys.__contains__)

            start, end = sorted((choice(FIDS[::3]), randrange(12)) for _ in range(2))
            rows = CHUNKS.concat_rows(list(view.scan_table(CHUNKS, start, end)))
            check_chunks(
                rows, state, {key for key in state.chunks if start <= key < end}.__contains__
            )


def test_changes_turn_one_point_into_a_later_one(history):
    views = list_views(history)
    for (base, base_state), (view, expected) in zip(views, views[2:], strict=False):
        entries, chunks = dict(base_state.entries), dict(base_state.chunks)
        for page in view.scan_changes(ENTRIES, base.point_id):
            entries |= {
                (parent, name): None if deleted else fid
                for parent, name, fid, _, deleted in page.rows()
            }
        for page in view.scan_changes(CHUNKS, base.point_id):
            reset_fids = set(page.filter("resets_file")["fid"])
            chunks = {key: data for key, data in chunks.items() if key[0] not in reset_fids}
            chunks |= dict.fromkeys(page.select("fid", "offset").rows())
            live = page.filter(~pl.col("deleted"))
            data = read_chunk_data(history.repository.store, live)
            chunks.update(zip(live.select("fid", "offset").rows(), data, strict=True))
        assert {key: fid for key, fid in entries.items() if fid} == expected.entries
        assert {key: data for key, data in chunks.items() if data} == expected.chunks


def test_reset_does_not_hide_other_runs_of_its_own_window(repository):
    window = Window(repository)
    for offset in range(2):
        window.set_chunk(1, offset, b"data", resets_file=offset == 0)
        window.write_outputs()
    window.publish()
    with repository.open_point() as view:
        assert len(view.read_chunks(pl.DataFrame([(1, 0, 2)], RANGE_SCHEMA, orient="row"))) == 2


def test_versions_include_tombstones(repository):
    for size in (5, None, 7):
        window = Window(repository)
        window.set_inode(1, size)
        window.publish()
    with repository.open_point(2) as view:
        versions = view.list_versions(INODES, (1,))
    assert versions.select("point_id", "size", "deleted").rows() == [(1, 5, False), (2, None, True)]


def test_lookup_in_a_large_file_reads_only_the_needed_row_groups(
    repository, small_limits, monkeypatch
):
    window = Window(repository)
    for offset in range(200):
        window.set_chunk(1, offset * BLOCK_BYTES, b"data")
    window.publish()
    reader = Repository.open(repository.store.url)
    get_ranges, requests = reader.store.get_ranges, []
    monkeypatch.setattr(
        reader.store, "get_ranges", lambda ranges: requests.extend(ranges) or get_ranges(ranges)
    )
    with reader.open_point() as view:
        ranges = [(1, 100 * BLOCK_BYTES + 3, 1)]
        rows = view.read_chunks(pl.DataFrame(ranges, RANGE_SCHEMA, orient="row"))
    assert rows["offset"].to_list() == [100 * BLOCK_BYTES]
    assert len(requests) == 3  # The footer, offset 0 and offset 100.
