"""Stops garbage collection in a repository while `fidsync copy` adds objects to it.

Their keys have the writer IDs of the original, which the destination can regard as closed. So a
copy holds an empty pin, which stops new passes, and changes a token, which stops those
that are already running.
"""

import contextlib
import itertools
import secrets
from collections.abc import Callable, Iterator

from fidsync.encoding import encode_json
from fidsync.errors import FidsyncError
from fidsync.repository.liveness import renew_periodically
from fidsync.repository.pins import EMPTY_PIN_TIMEOUT_SECONDS, PIN_PREFIX, Pin
from fidsync.repository.store.base import Store, StoreError
from fidsync.repository.store.counter import increment_counter, read_counter
from fidsync.repository.store.rotation import WRITES_PER_KEY

COPY_MARKER_KEY = "copy.json"

_TOKEN_KEY = f"{COPY_MARKER_KEY}.token"
_PIN_PREFIX = f"{PIN_PREFIX}{'0' * 24}"  # Constant, so a copy removes the pins of a killed one.


class CollectionSuspendedError(FidsyncError):
    """A copy has written to the repository since a pass of the collector read its roots."""


def read_copy_token(store: Store) -> int:
    return read_counter(store, _TOKEN_KEY)


@contextlib.contextmanager
def suspend_collection(store: Store) -> Iterator[Callable[[], None]]:
    """Yield a function that renews the suspension, which a collector or another copy can end."""
    write_indexes = itertools.count()

    def write_pin() -> None:
        generation = next(write_indexes) // WRITES_PER_KEY  # The pin of the previous one expires.
        pin = Pin(None, secrets.randbits(32))
        store.put(f"{_PIN_PREFIX}{generation:08x}.json", encode_json(pin))
        increment_counter(store, _TOKEN_KEY)

    try:
        write_pin()
        with renew_periodically(EMPTY_PIN_TIMEOUT_SECONDS / 6, write_pin):
            yield write_pin
    finally:
        with contextlib.suppress(StoreError):
            write_pin()  # A pass may have read the former manifest, but not yet the pins.
        with contextlib.suppress(StoreError):
            store.delete_objects(store.list_keys(_PIN_PREFIX))
