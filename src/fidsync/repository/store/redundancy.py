"""The second copy of each manifest, page and run."""

from collections.abc import Callable
from typing import TypeVar

from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError
from fidsync.repository.store.base import Store, StoreError

COPY_PREFIX = "copies/"

T = TypeVar("T")


def get_copy_key(key: str) -> str:
    return COPY_PREFIX + key


def put_redundant(store: Store, key: str, data: Buffer) -> None:
    """Store both copies of an object under a new `key`."""
    store.put(key, data)
    store.put(get_copy_key(key), data)


def read_redundant(key: str, read_verified: Callable[[str], T]) -> T:
    """Return the result of `read_verified` for the key of the first copy that is intact."""
    try:
        return read_verified(key)
    except (CorruptDataError, StoreError) as error:
        try:
            return read_verified(get_copy_key(key))
        except (CorruptDataError, StoreError):
            raise error from None
