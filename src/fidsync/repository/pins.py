"""Pins: objects through which readers protect a manifest from garbage collection.

A reader writes an empty pin, reads the newest manifest, and then writes its sequence number into
the pin. The collector reads the newest manifest and then the pins. If it misses a pin, the reader
gets a manifest at least as new as the collector's. If it finds an empty pin, it deletes nothing.
A long-running reader moves its pin to a new key from time to time, to bound its object versions.
"""

import contextlib
import itertools
import logging
import re
import secrets
from collections.abc import Iterator

import msgspec

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import CorruptDataError
from fidsync.files import TEMPORARY_SUFFIX
from fidsync.repository.commits.chain import ManifestChain
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.liveness import AgeTracker, renew_periodically
from fidsync.repository.store.base import ObjectMissingError, Store, StoreError
from fidsync.repository.store.rotation import WRITES_PER_KEY

PIN_PREFIX = "pins/"
PIN_RENEWAL_SECONDS = 60.0
PIN_TIMEOUT_SECONDS = 900.0
EMPTY_PIN_TIMEOUT_SECONDS = 60.0

# A longer interval between two listings can be an outage, in which no reader could renew its pin.
_MAX_AGE_STEP_SECONDS = 30.0
_OVERLAPPING_RENEWAL_COUNT = 5
_PIN_KEY_PATTERN = re.compile(rf"{PIN_PREFIX}[0-9a-f]{{32}}\.json(\.[0-9a-f]+\.tmp)?")

logger = logging.getLogger(__name__)


class Pin(msgspec.Struct, frozen=True):
    sequence: int | None = None
    renewal_count: int = 0


@contextlib.contextmanager
def pin_newest_manifest(store: Store, chain: ManifestChain) -> Iterator[Manifest]:
    keys: list[str] = []
    renewal_counts = itertools.count()

    def write_pin(sequence: int | None) -> None:
        if (renewal_count := next(renewal_counts)) % WRITES_PER_KEY == 0:
            keys.append(f"{PIN_PREFIX}{secrets.token_hex(16)}.json")
        try:
            store.put(keys[-1], encode_json(Pin(sequence, renewal_count)))
            # The previous key remains until a listing that lacks its successor has long ended.
            while len(keys) > 1 and renewal_count % WRITES_PER_KEY >= _OVERLAPPING_RENEWAL_COUNT:
                store.delete(keys[0])
                del keys[0]
        except StoreError as error:  # A read-only or full repository must stay restorable.
            logger.info("reading without a pin", extra={"error": str(error)})

    try:
        write_pin(None)
        manifest = chain.read_newest()
        write_pin(manifest.sequence)
        with renew_periodically(PIN_RENEWAL_SECONDS, lambda: write_pin(manifest.sequence)):
            yield manifest
    finally:
        with contextlib.suppress(StoreError):
            for key in keys:
                store.delete(key)


class PinMonitor:
    """The collector's side of the protocol."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._tracker = AgeTracker[tuple[str, Pin]](_MAX_AGE_STEP_SECONDS)

    def list_pinned_sequences(self) -> set[int] | None:
        """Delete expired pins and return the others, or None while a pin is empty."""
        sequences = set()
        for (key, pin), age in self._tracker.measure_ages(self._read_pins()).items():
            if age > (EMPTY_PIN_TIMEOUT_SECONDS if pin.sequence is None else PIN_TIMEOUT_SECONDS):
                self._store.delete(key)
            elif pin.sequence is not None:
                sequences.add(pin.sequence)
            elif not key.endswith(TEMPORARY_SUFFIX):
                return None
        return sequences

    def _read_pins(self) -> Iterator[tuple[str, Pin]]:
        seen_keys: set[str] = set()
        must_list = True
        while must_list:
            keys = set(filter(_PIN_KEY_PATTERN.fullmatch, self._store.scan_keys(PIN_PREFIX)))
            must_list = False
            for key in sorted(keys - seen_keys):
                try:
                    data = b"{}" if key.endswith(TEMPORARY_SUFFIX) else self._store.get(key)
                    yield key, decode_json(data, Pin, f"object {key}")
                except ObjectMissingError:  # It may have moved while this process was paused.
                    must_list = True
                except CorruptDataError:
                    yield key, Pin()
            seen_keys |= keys
