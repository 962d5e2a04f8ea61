"""The requests that a step waits for in sequence do not grow with the repository."""

import threading
import time

import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.errors import FidsyncError
from fidsync.receiver import commits
from fidsync.recovery.points.selector import PointSelector
from fidsync.repository.format import catalog, fid_sets, pages
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES
from fidsync.repository.maintenance import ledger, listing, repack, scrub
from fidsync.repository.maintenance.collector import Collector
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError
from fidsync.repository.store.redundancy import get_copy_key, put_redundant
from tests.faults.simulation.rounds import CountedStore, RoundCounter
from tests.repository.model import FIDS, NAMES, History, Window, create_maintenance
from tests.repository.test_commit_requests import create_publication

PAGE_COUNT = 12
RUN_COUNT = 30


@pytest.fixture
def counter():
    with (counter := RoundCounter()).replace_threads():
        yield counter


@pytest.fixture
def counted(repository, counter):
    return Repository(CountedStore(repository.store, counter))


def list_rounds(counter, function):
    start = len(counter.rounds)
    function()
    return counter.rounds[start:]


def add_runs(window, run_count=RUN_COUNT, live_bytes=100):
    """Each run has two packs of 100 bytes. Return the keys of the packs."""
    store, pack_keys = window.repository.store, []
    for index in range(run_count):
        pack_keys += (keys := [generate_key(window.plan_id, "pack") for _ in range(2)])
        rows = pl.DataFrame({"offset": [0, 1], "pack_key": keys}).with_columns(
            fid=10 + index,
            point_id=window.point_id,
            length=live_bytes,
            pack_data_bytes=100,
            frame_offset=0,
            offset_in_frame=0,
        )
        run, data = encode_run(CHUNKS, rows, generate_key(window.plan_id, "chunks.parquet"))
        put_redundant(store, run.object_key, data)
        window.runs.append(run)
    for key in pack_keys:
        store.put(key, b"data")
    return pack_keys


@pytest.fixture
def paged_manifest(repository, monkeypatch):
    """Each point has its own FID set."""
    monkeypatch.setattr(catalog, "POINTS_PER_PAGE", 3)
    monkeypatch.setattr(catalog, "RUNS_PER_PAGE", 4)
    monkeypatch.setattr(fid_sets, "MAX_INLINE_BYTES", 8)
    add_runs(window := Window(repository), 4 * PAGE_COUNT)
    window.publish()

    def add_points(base):
        for point_id in range(2, 3 * PAGE_COUNT + 4):
            point = replace(base.last_point, point_id=point_id, open_fids=BitMap64([point_id]))
            base = repository.catalog.add_point(base, point, 1)
        return replace(base, last_point_id=point_id)

    manifest = repository.chain.commit(add_points)
    assert len(manifest.point_pages) == len(manifest.run_pages) == PAGE_COUNT
    return manifest


def test_cold_reads_of_the_catalog_take_one_round_each(paged_manifest, counted, counter):
    manifest, reader = paged_manifest, counted.catalog
    assert len(manifest.fid_sets) > 3
    assert len(list_rounds(counter, counted.chain.read_newest)) == 3  # With the FID sets.
    assert len(list_rounds(counter, lambda: reader.list_runs(manifest))) == 1
    assert len(list_rounds(counter, lambda: reader.list_points(manifest, omits_fid_sets=True))) == 1
    assert not list_rounds(counter, lambda: reader.list_objects(manifest))
    assert len(list_rounds(counter, lambda: reader.list_points(manifest))) == PAGE_COUNT
    for point in reader.list_points(manifest)[1:]:
        assert point.open_fids == BitMap64([point.point_id])


def test_scan_of_points_reads_ahead_but_fails_only_at_a_lost_page(paged_manifest, counted, counter):
    points = counted.catalog.scan_points(paged_manifest, omits_fid_sets=True)
    assert len(list_rounds(counter, lambda: list(points))) == 2
    counted.store.delete_objects([key := paged_manifest.point_pages[0].key, get_copy_key(key)])
    points = Repository(counted.store).catalog.scan_points(paged_manifest)
    assert [next(points) for _ in range(3 * PAGE_COUNT)][-1].point_id == 4
    with pytest.raises(ObjectMissingError, match=key):
        next(points)


def test_search_by_time_reads_no_fid_set(paged_manifest, counted, counter):
    """With cached writes, each point of a busy source has a large one."""
    selector = PointSelector(time_text="1969-01-01T00:00:00Z")

    def find_point():
        with pytest.raises(FidsyncError):
            selector.find_candidate(counted, paged_manifest)

    assert len(list_rounds(counter, find_point)) == 2


def test_page_stays_cached_only_while_a_manifest_refers_to_it(
    paged_manifest, counted, counter, monkeypatch
):
    reader, (removed_page, *kept_pages) = counted.catalog, paged_manifest.run_pages
    runs = reader.list_runs(paged_manifest)
    later_time = time.monotonic() + 100 * pages.MAX_UNUSED_SECONDS
    monkeypatch.setattr(time, "monotonic", lambda: later_time)
    reader.list_points(manifest := replace(paged_manifest, run_pages=kept_pages))
    assert not list_rounds(counter, lambda: reader.list_runs(manifest))
    assert reader.get_cached_page(removed_page.checksum) is None
    assert reader.list_runs(paged_manifest) == runs


@pytest.mark.parametrize("is_deleted", [False, True])
def test_scrub_rewrites_a_cached_page_within_a_minute(
    repository, small_limits, monkeypatch, is_deleted
):
    monkeypatch.setattr(scrub, "find_failing_samples", lambda *_: set())
    (history := History(repository)).publish_windows(8)
    task = scrub.Scrub(repository, 1, threading.Event(), period_seconds=10**9)
    task.check_metadata()
    manifest, store = repository.read_manifest(), repository.store
    for key in (manifest.run_pages[0].key, manifest.point_pages[0].key):
        if is_deleted:
            store.delete_objects([key, get_copy_key(key)])
        else:
            put_redundant(store, key, b"corrupt")
    later_time = time.monotonic() + scrub.PAGE_CHECK_SECONDS
    monkeypatch.setattr(time, "monotonic", lambda: later_time)
    task.check_metadata()
    assert repository.read_manifest() == manifest
    history.check_points(Repository(store))


def test_publication_checks_its_outputs_beside_its_writes(
    repository, counted, counter, monkeypatch
):
    monkeypatch.setattr(catalog, "RUNS_PER_PAGE", 4)
    request = create_publication(repository, window := Window(repository))
    pack_keys = add_runs(window)
    position = replace(request.position, recheck_fids=BitMap64(range(0, 10**6, 100)))
    request = replace(request, runs=window.runs, run_lists={}, position=position)
    repository.store.delete(pack_keys[7])
    with pytest.raises(ObjectMissingError, match=pack_keys[7]):
        commits.publish_window(counted, request)
    assert repository.list_points() == []
    repository.store.put(pack_keys[7], b"data")
    assert list_rounds(counter, lambda: commits.publish_window(counted, request)) == (
        "scan_keys manifests/",
        "get copies/manifests/*.json",
        "put data/*/*.runs.json",
        "put data/*/*.fids",
        "create manifests/*.json",
        "create copies/manifests/*.json",
    )
    assert Repository(repository.store).read_manifest().position == position


def test_collector_and_repacker_read_runs_and_segments_concurrently(
    repository, counted, counter, monkeypatch
):
    monkeypatch.setattr(ledger, "SEGMENT_ROWS", 4)
    pack_keys = add_runs(window := Window(repository), live_bytes=10)
    window.publish()
    rounds = list_rounds(
        counter, lambda: Collector(counted).delete_unreferenced_data(threading.Event())
    )
    assert sum(name.endswith(".parquet") for name in rounds) == 1
    assert sum(name.endswith(".arrow") for name in rounds) == 1
    counts, repacker = ledger.Ledger(counted.store), repack.Repacker(counted.store)
    assert len(counts.state.segments) == 20
    assert len(list_rounds(counter, lambda: repacker.update_goal(counts))) == 2
    assert len(repacker.goal.run_keys) > 5
    changes = ledger.sum_counts([pl.DataFrame({"pack_key": pack_keys, "run_count": 1})])
    assert len(list_rounds(counter, lambda: counts.add_counts(changes))) == 2
    rows = counts.read_segments(counts.state.segments)
    assert rows["pack_key", "run_count"].rows() == [(key, 2) for key in sorted(pack_keys)]


def test_ledger_is_rarely_listed_in_full_and_leaves_no_garbage(repository, monkeypatch):
    monkeypatch.setattr(ledger, "SEGMENT_ROWS", 4)
    monkeypatch.setattr(ledger, "_LISTED_SEGMENTS_PER_GENERATION", 3)
    store, keys = repository.store, sorted(generate_key(1, "pack") for _ in range(60))

    def add_counts(pack_keys):
        counts = ledger.Ledger(store)
        counts.add_counts(
            ledger.sum_counts([pl.DataFrame({"pack_key": pack_keys, "run_count": 1})])
        )
        counts.save_state()
        return counts

    for pack_keys in (keys, keys[:1], keys[:1]):
        add_counts(pack_keys)
    store.put(orphan_key := "ledger/000000000001.orphan.arrow", b"data")
    listed_keys, scan_keys = [], store.scan_keys
    monkeypatch.setattr(
        store, "scan_keys", lambda *args: listed_keys.extend(keys := list(scan_keys(*args))) or keys
    )
    for _ in range(4):  # The last generation is 7, which lists everything.
        assert orphan_key not in listed_keys
        counts = add_counts(keys[:1])
        assert len(list(scan_keys("ledger/"))) == 21 + (counts.generation < 7)
    store.delete_objects(store.list_keys("ledger/"))
    assert add_counts(keys).generation == ledger.Ledger(store).generation == 1


def test_complete_listing_is_divided_by_the_ledger(repository, monkeypatch):
    monkeypatch.setattr(ledger, "SEGMENT_ROWS", 4)
    monkeypatch.setattr(listing, "_KEYS_PER_STEP", 2)
    add_runs(window := Window(repository))
    window.publish()
    store = repository.store
    counts = Collector(repository).delete_unreferenced_data(threading.Event()).ledger
    keys = list(listing.scan_all_keys(store, counts.state.segments))
    assert keys != sorted(keys) == store.list_keys("data/")


def test_lookup_in_all_tiers_at_once_has_the_same_result(
    repository, counted, counter, small_limits
):
    history = History(repository)
    history.publish_windows(20)
    while create_maintenance(repository).compact_once():
        pass
    history.publish_windows(6)
    manifest, fids = repository.read_manifest(), BitMap64(FIDS)
    counted.scanner.overlaps_tiers = True
    view = counted.open_view(manifest, None)
    assert len(list_rounds(counter, lambda: view.list_versions(INODES, (FIDS[0],)))) == 2
    assert len(list_rounds(counter, lambda: view.lookup_entry(FIDS[4], NAMES[2]))) == 2
    assert len(list_rounds(counter, lambda: view.read_inodes(fids[-1:]))) == 2
    for point_id in range(1, manifest.last_point_id + 1):
        view, expected = (item.open_view(manifest, point_id) for item in (counted, repository))
        for table in (INODES, ENTRIES, CHUNKS):
            assert view.read_rows(table, fids).equals(expected.read_rows(table, fids))
