"""No key receives more than `WRITES_PER_KEY` writes, which a versioned bucket would all keep."""

import contextlib
import json
from collections import Counter
from unittest import mock

import polars as pl
import pytest
from msgspec.structs import replace

from fidsync.repository import copy_fence, pins
from fidsync.repository.format.manifest import Compaction
from fidsync.repository.maintenance.claims import ClaimKey, read_heartbeat, renew_claim
from fidsync.repository.maintenance.scrub_cursor import PassCursor, PassState
from fidsync.repository.mass_changes.counters import read_state_object, write_state_object
from fidsync.repository.store import rotation
from fidsync.repository.store.base import ObjectMissingError, StoreError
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


def test_pin_keeps_its_previous_key_after_failed_renewals(repository, write_counts, renewals):
    store = repository.store
    with repository.pin_manifest():
        [old_key] = store.list_keys(pins.PIN_PREFIX)
        for _ in range(WRITES_PER_KEY - write_counts[old_key]):
            renewals[0]()
        with mock.patch.object(store, "put", side_effect=StoreError("no space")):
            for _ in range(10):
                renewals[0]()
        renewals[0]()  # A running listing can have passed the position of the new key.
        assert old_key in store.list_keys(pins.PIN_PREFIX)


def test_writers_of_two_generations_do_not_delete_both(repository, monkeypatch):
    store, delete = repository.store, repository.store.delete
    write_rotated(store, "state", WRITES_PER_KEY - 2, b"first")

    def delete_after_other_write(key):
        monkeypatch.setattr(store, "delete", delete)
        write_rotated(store, "state", WRITES_PER_KEY - 1, b"delayed")
        delete(key)

    monkeypatch.setattr(store, "delete", delete_after_other_write)
    write_rotated(store, "state", WRITES_PER_KEY, b"last")
    assert read_rotated(store, "state") == b"last"


@pytest.mark.parametrize(
    ("position_type", "start", "position"),
    [(str, "", "data/1/a.parquet"), (tuple[int, int, int], (0, 0, 0), (1, 2**64 - 1, 5))],
)
def test_scrub_continues_at_the_position_of_an_earlier_release(
    repository, position_type, start, position
):
    repository.store.put("scrub/test.json", json.dumps(position).encode())
    cursor = PassCursor(repository.store, "test", PassState[position_type], start, 86400)
    assert cursor.read_state().position == position


def test_heartbeat_of_a_claim_changes_its_key(repository, write_counts):
    claim = Compaction(compaction_id=1, node_index=None, input_keys=frozenset())
    repository.chain.commit(lambda manifest: replace(manifest, compactions=[claim]))
    claim_key, heartbeats = ClaimKey(1, frozenset()), set()
    for _ in range(2 * WRITE_COUNT):
        assert renew_claim(repository, claim_key)
        heartbeats.add(read_heartbeat(repository.store, claim_key))
    assert len(heartbeats) == 2 * WRITE_COUNT
    assert max(write_counts.values()) <= WRITES_PER_KEY


@pytest.mark.parametrize("old_token", [b"", b"f" * 32])
def test_copy_changes_its_keys_without_a_gap(repository, write_counts, monkeypatch, old_token):
    store, renewals, monitor = repository.store, [], pins.PinMonitor(repository.store)
    store.put("copy.json.token", old_token)
    monkeypatch.setattr(
        copy_fence,
        "renew_periodically",
        lambda _, renew: contextlib.nullcontext(renewals.append(renew)),
    )
    with copy_fence.suspend_collection(store):
        for _ in range(WRITE_COUNT):
            token = copy_fence.read_copy_token(store)
            renewals[0]()
            assert monitor.list_pinned_sequences() is None
            assert copy_fence.read_copy_token(store) > token
    assert max(write_counts.values()) <= WRITES_PER_KEY
    assert monitor.list_pinned_sequences() == set()
