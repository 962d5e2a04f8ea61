"""The scrub's cost is bounded, and it notices objects that exist but cannot be read."""

import random
import threading
from collections import Counter
from types import SimpleNamespace

import pytest

from fidsync.errors import UnrestorableError
from fidsync.repository.maintenance import scrub, scrub_cursor
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from fidsync.repository.store.directory import DirectoryStore
from tests.repository.model import Window
from tests.repository.test_scrub import list_pack_keys

FILE_BYTES, PERIOD_SECONDS = 100_000, 30 * 86400


class ObservedStore(DirectoryStore):
    """Counts the bytes read by suffix, and refuses to read the keys that `is_archived` selects."""

    def __init__(self, root):
        super().__init__(root)
        self.read_bytes = Counter()
        self.is_archived = lambda _key: False

    def get(self, key):
        self._check_storage_class(key)
        return self._count_bytes(key, super().get(key))

    def get_ranges(self, ranges):
        return self.get_clipped_ranges(ranges)

    def get_clipped_ranges(self, ranges):
        for key, _, _ in ranges:
            self._check_storage_class(key)
        results = zip(ranges, super().get_clipped_ranges(ranges), strict=True)
        return [self._count_bytes(key, data) for (key, _, _), data in results]

    def _check_storage_class(self, key):
        if self.is_archived(key):
            raise StoreError(f"cannot read {key} in repository {self.url}: InvalidObjectState")

    def _count_bytes(self, key, data):
        self.read_bytes[key.rpartition(".")[2]] += len(data)
        return data


@pytest.fixture
def store(repository, tmp_path):
    return ObservedStore(tmp_path / "repository")


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=1e9)
    clock.time = clock.monotonic = lambda: clock.seconds
    for module in (scrub, scrub_cursor):
        monkeypatch.setattr(module, "time", clock)
    return clock


def publish_files(repository, fids, seed=0):
    window = Window(repository)
    for fid in fids:
        window.set_chunk(fid, 0, random.Random(f"{fid} {seed}").randbytes(FILE_BYTES))
    window.publish()


def create_scrub(store, node_count=1):
    return scrub.Scrub(Repository(store), node_count, threading.Event(), PERIOD_SECONDS)


def run_steps(scrubber, clock, seconds):
    """Return the errors of both tasks."""
    clock.seconds += seconds
    errors = []
    for step in (scrubber.check_metadata, scrubber.check_packs):
        try:
            step()
        except (StoreError, UnrestorableError) as error:
            errors.append(error)
    return errors


@pytest.mark.parametrize("claimed_bytes", [1, 1 << 30])
def test_data_is_read_once_per_period_across_receivers_and_restarts(
    repository, store, clock, monkeypatch, claimed_bytes
):
    monkeypatch.setattr(scrub, "_CLAIMED_BYTES", claimed_bytes)
    for fid in range(1, 5):  # Chunks of one pack can share a frame.
        publish_files(repository, [fid])
    for period_count in (1, 2):
        scrubbers = [create_scrub(store, 3) for _ in range(3)]
        for index in range(24):
            assert not run_steps(scrubbers[index % 3], clock, PERIOD_SECONDS / 24)
        assert store.read_bytes["pack"] // FILE_BYTES == 4 * period_count


def test_growth_does_not_wait_for_the_end_of_the_period(repository, store, clock):
    scrubber = create_scrub(store)
    publish_files(repository, [1])
    run_steps(scrubber, clock, 0)
    publish_files(repository, range(2, 21))
    run_steps(scrubber, clock, PERIOD_SECONDS / 20)
    assert store.read_bytes["pack"] // FILE_BYTES == 21


def test_clock_that_was_far_ahead_does_not_suspend_the_scrub(repository, store, clock):
    publish_files(repository, [1])
    run_steps(create_scrub(store), clock, 0)
    run_steps(create_scrub(store), clock, -10 * PERIOD_SECONDS)
    assert store.read_bytes["pack"] // FILE_BYTES == 2


def test_idle_repository_is_only_sampled_between_passes(repository, store, clock):
    publish_files(repository, [1, 2])
    run_steps(scrubber := create_scrub(store), clock, 0)
    store.read_bytes.clear()
    for _ in range(20):
        run_steps(scrubber, clock, 5)
    assert store.read_bytes["pack"] == 20
    assert store.read_bytes["parquet"] == 2 * 20

    store.delete_objects(list_pack_keys(store))
    run_steps(scrubber, clock, 5)
    assert repository.read_manifest().damage


@pytest.mark.parametrize("suffix", [".pack", ".parquet"])
def test_archived_objects_make_the_newest_point_unrestorable(repository, store, clock, suffix):
    publish_files(repository, [1, 2])
    run_steps(scrubber := create_scrub(store), clock, 0)
    store.is_archived = lambda key: key.endswith(suffix)
    errors = next(filter(None, (run_steps(scrubber, clock, 5) for _ in range(100))))
    assert set(map(type, errors)) == {StoreError}
    errors = run_steps(scrubber, clock, scrub.MIN_UNREADABLE_SECONDS)
    assert UnrestorableError in map(type, errors) and "InvalidObjectState" in str(errors[0])

    store.is_archived = lambda _key: False
    assert not run_steps(scrubber, clock, 5)
    assert not repository.read_manifest().damage


def test_archived_pack_of_an_older_point_is_only_an_error(repository, store, clock):
    publish_files(repository, [1])
    store.is_archived = set(list_pack_keys(store)).__contains__
    publish_files(repository, [1], seed=1)
    scrubber = create_scrub(store)
    for _ in range(3):
        assert [type(error) for error in run_steps(scrubber, clock, 60)] == [StoreError]
