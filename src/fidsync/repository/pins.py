"""Pins: objects through which readers protect a manifest from garbage collection.

A reader writes an empty pin, reads the newest manifest, and then writes its sequence number into
the pin. The collector reads the newest manifest and then the pins. If it misses a pin, the reader
gets a manifest at least as new as the collector's. If it finds an empty pin, it deletes nothing.
"""

import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Hashable, Iterable, Iterator
from typing import Generic, TypeVar

import msgspec

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import CorruptDataError
from fidsync.files import TEMPORARY_SUFFIX
from fidsync.repository.chain import ManifestChain
from fidsync.repository.manifest import Manifest
from fidsync.repository.store import ObjectMissingError, Store, StoreError

PIN_PREFIX = "pins/"
PIN_RENEWAL_SECONDS = 60.0
PIN_TIMEOUT_SECONDS = 900.0
EMPTY_PIN_TIMEOUT_SECONDS = 60.0

logger = logging.getLogger(__name__)

T = TypeVar("T", bound=Hashable)


class Pin(msgspec.Struct, frozen=True):
    sequence: int | None = None
    renewal_count: int = 0


class AgeTracker(Generic[T]):
    """Measures how long values stay unchanged, so that expiry compares no clocks of two hosts."""

    def __init__(self) -> None:
        self._first_seen: dict[T, float] = {}

    def measure_ages(self, values: Iterable[T]) -> dict[T, float]:
        """Return the seconds for which each value has been passed to every call."""
        now = time.monotonic()
        self._first_seen = {value: self._first_seen.get(value, now) for value in values}
        return {value: now - first_seen for value, first_seen in self._first_seen.items()}


@contextlib.contextmanager
def pin_newest_manifest(store: Store, chain: ManifestChain) -> Iterator[Manifest]:
    key = f"{PIN_PREFIX}{secrets.token_hex(16)}.json"
    released = threading.Event()

    def write_pin(pin: Pin) -> None:
        try:
            store.put(key, encode_json(pin))
        except StoreError as error:  # A read-only or full repository must stay restorable.
            logger.info("reading without a pin", extra={"error": str(error)})

    def renew_pin(pin: Pin) -> None:
        while not released.wait(PIN_RENEWAL_SECONDS):
            pin = Pin(pin.sequence, pin.renewal_count + 1)
            write_pin(pin)

    try:
        write_pin(Pin())
        manifest = chain.read_newest()
        write_pin(Pin(manifest.sequence))
        threading.Thread(target=renew_pin, args=[Pin(manifest.sequence)], daemon=True).start()
        yield manifest
    finally:
        released.set()
        with contextlib.suppress(StoreError):
            store.delete(key)


class PinMonitor:
    """The collector's side of the protocol."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._tracker = AgeTracker[tuple[str, Pin]]()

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
        for key in self._store.scan_keys(PIN_PREFIX):
            try:
                yield key, decode_json(self._store.get(key), Pin, f"object {key}")
            except ObjectMissingError:
                continue
            except CorruptDataError:
                yield key, Pin()
