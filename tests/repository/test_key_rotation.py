"""No key receives more than `WRITES_PER_KEY` writes, which a versioned bucket would all keep."""

import contextlib
from collections import Counter

import polars as pl
import pytest

from fidsync.repository import pins
from fidsync.repository.maintenance.scrub_cursor import PassCursor, PassState
from fidsync.repository.mass_changes.counters import read_state_object, write_state_object
from fidsync.repository.store import rotation
from fidsync.repository.store.base import ObjectMissingError
from fidsync.repository.store.factory import open_store
from fidsync.repository.store.rotation import WRITES_PER_KEY, read_rotated, write_rotated

WRITE_COUNT = 2 * WRITES_PER_KEY + 10


@pytest.fixture
def write_counts(repository, monkeypatch):
    counts, put = Counter(), repository.store.put
    monkeypatch.setattr("os.fsync", lambda _descriptor: None)
    monkeypatch.setattr(
        repository.store, "put", lambda *item: counts.update(item[:1]) or put(*item)
    )
    return counts


@pytest.fixture
def renewals(monkeypatch):
    """The functions that would renew each pin."""
    functions = []
    monkeypatch.setattr(
        pins, "renew_periodically", lambda _, renew: contextlib.nullcontext(functions.append(renew))
    )
    return functions


def test_last_write_is_read_even_if_its_index_is_lower(store_url):
    (store := open_store(store_url)).initialize()
    store.put("state/name-other", b"other")
    with pytest.raises(ObjectMissingError):
        read_rotated(store, "state/name")
    for write_index in (0, 1, 300, 5000, 600, 2):
        write_rotated(store, "state/name", write_index, data := b"%d" % write_index)
        assert read_rotated(store, "state/name") == data
        assert len(store.list_keys("state/")) == 2


def test_reader_follows_a_rotation_after_its_listing(repository, monkeypatch):
    write_rotated(repository.store, "state", WRITES_PER_KEY, b"new")
    listings = iter([["state"], rotation.list_rotated_keys(repository.store, "state")])
    monkeypatch.setattr(rotation, "list_rotated_keys", lambda *_: next(listings))
    assert read_rotated(repository.store, "state") == b"new"


def test_scrub_cursor_changes_its_key(repository, write_counts):
    cursor = PassCursor(repository.store, "test", PassState[int], 0, 0)
    for position in range(WRITE_COUNT):
        state = cursor.read_state()
        assert state.position == position
        cursor.claim_items(state, 1, position + 1)
    assert max(write_counts.values()) <= WRITES_PER_KEY


def test_detection_state_changes_its_key(repository, write_counts):
    rows = pl.DataFrame({"count": [1]})
    for point_id in range(WRITE_COUNT):
        write_state_object(repository.store, "detection/test", point_id, rows)
    assert read_state_object(repository.store, "detection/test", rows.schema)[0] == point_id
    assert max(write_counts.values()) <= WRITES_PER_KEY


def test_pin_changes_its_key_without_a_gap(repository, write_counts, renewals):
    monitor = pins.PinMonitor(repository.store)
    with repository.pin_manifest() as manifest:
        for _ in range(WRITE_COUNT):
            renewals[0]()
            assert monitor.list_pinned_sequences() == {manifest.sequence}
        assert len(repository.store.list_keys(pins.PIN_PREFIX)) == 1
    assert max(write_counts.values()) <= WRITES_PER_KEY
    assert not repository.store.list_keys(pins.PIN_PREFIX)


def test_collector_that_pauses_after_its_listing_finds_a_moved_pin(
    repository, write_counts, renewals, monkeypatch
):
    store, get = repository.store, repository.store.get

    def get_after_pause(key):
        monkeypatch.setattr(store, "get", get)
        for _ in range(WRITE_COUNT):
            renewals[0]()
        return get(key)

    with repository.pin_manifest() as manifest:
        monkeypatch.setattr(store, "get", get_after_pause)
        assert pins.PinMonitor(store).list_pinned_sequences() == {manifest.sequence}
