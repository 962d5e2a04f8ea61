"""State that is replaced again and again, under a key that changes with its generation.

A versioned bucket keeps each overwritten object as a version of its key. Servers slow down with the
number of versions of one key, and some refuse further writes.
"""

import contextlib
import re

from fidsync.encoding import Buffer
from fidsync.repository.store.base import ObjectMissingError, Store

WRITES_PER_KEY = 256


def read_rotated(store: Store, name: str) -> bytes:
    """Return the last state. Raises `ObjectMissingError` if there is none."""
    keys = list_rotated_keys(store, name)
    while keys:
        with contextlib.suppress(ObjectMissingError):
            return store.get(keys[-1])
        previous_keys, keys = keys, list_rotated_keys(store, name)  # A writer may have replaced it.
        if keys == previous_keys:
            break
    return store.get(name)


def write_rotated(store: Store, name: str, write_index: int, data: Buffer) -> None:
    """Replace the state. `write_index` should grow with each write."""
    generation = write_index // WRITES_PER_KEY
    key = f"{name}.{generation:012d}" if generation else name
    old_keys = set(list_rotated_keys(store, name)) - {key}
    store.put(key, data)
    for old_key in old_keys:
        store.delete(old_key)


def list_rotated_keys(store: Store, name: str) -> list[str]:
    """Return the keys of the generations, oldest first. Only a write leaves more than one."""
    pattern = re.compile(rf"{re.escape(name)}(\.[0-9]{{12}})?")
    return list(filter(pattern.fullmatch, store.list_keys(name)))
