"""The second copy of each manifest, page, FID set and run."""

import collections
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError
from fidsync.repository.store.base import ObjectMissingError, Store, StoreError, verify_checksum

COPY_PREFIX = "copies/"
# These prove that a copy is lost. Any other `StoreError` can be transient.
LOSS_ERRORS = (CorruptDataError, ObjectMissingError)

# The keys of this process's latest failed reads. The scrub examines them first.
failed_keys: collections.deque[str] = collections.deque(maxlen=256)

T = TypeVar("T")


def get_copy_key(key: str) -> str:
    return COPY_PREFIX + key


def put_redundant(store: Store, key: str, data: Buffer) -> None:
    """Store both copies of an object under a new `key`, concurrently."""
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(store.put, get_copy_key(key), data)
        store.put(key, data)
        future.result()


def read_redundant(store: Store, key: str, read_verified: Callable[[str], T]) -> T:
    """Return the result of `read_verified` for the key of the first copy that is intact.

    Raises one of `LOSS_ERRORS` only if both copies are lost.
    """
    try:
        try:
            return read_verified(key)
        except CorruptDataError:
            if not store.discard_cached(key):
                raise
            return read_verified(key)
    except (CorruptDataError, StoreError) as error:
        failed_keys.append(key)
        try:
            return read_verified(get_copy_key(key))
        except LOSS_ERRORS:
            raise error from None


def require_redundant(store: Store, keys: Iterable[str]) -> None:
    """Raise an error unless the storage itself has a copy of each of `keys`."""
    errors = store.check_objects(list(keys))
    failed_keys.extend(errors)
    copy_errors = store.check_objects(list(map(get_copy_key, errors)))
    for key, error in errors.items():
        if copy_error := copy_errors.get(get_copy_key(key)):
            raise error if isinstance(copy_error, LOSS_ERRORS) else copy_error


def read_verified_object(store: Store, key: str, checksum: str) -> bytes:
    data = store.get(key)
    verify_checksum(key, data, checksum)
    return data


def get_redundant(store: Store, key: str, checksum: str) -> bytes:
    def read_copy(copy_key: str) -> bytes:
        verify_checksum(copy_key, data := store.get_immutable(copy_key), checksum)
        return data

    return read_redundant(store, key, read_copy)
