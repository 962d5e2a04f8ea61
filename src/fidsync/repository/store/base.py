"""The object store under a repository."""

import abc
import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

from blake3 import blake3

from fidsync.config import KEY_FILE_VARIABLE
from fidsync.encoding import Buffer
from fidsync.errors import ConfigurationError, CorruptDataError, FidsyncError
from fidsync.files import TEMPORARY_SUFFIX

HASH_BYTES = 16
ENCRYPTION_MAGIC = b"FIDSENC1"  # The start of every encrypted object.
PROBE_KEY = "create-if-absent-probe"

T = TypeVar("T")

ObjectRange = tuple[str, int, int]  # Key, offset and length.


class StoreError(FidsyncError):
    """The storage failed. A write may or may not have taken effect."""


class ObjectMissingError(StoreError):
    """No object has the requested key."""

    is_request_specific = True


class MediaError(StoreError):
    """The storage could not read a part of one object, as for a bad sector."""


class Store(abc.ABC):
    """Objects under slash-separated keys. Thread-safe; writes are atomic and durable on return."""

    url: str
    # For how long a reader lets a manifest's writer create its second copy.
    writer_timeout_seconds = 0.0

    @abc.abstractmethod
    def initialize(self) -> None:
        """Prepare the location for writing."""

    @abc.abstractmethod
    def put(self, key: str, data: Buffer) -> None:
        """Create or replace an object."""

    @abc.abstractmethod
    def create(self, key: str, data: Buffer) -> bool:
        """Create an object. Return False, and change nothing, if `key` exists."""

    @abc.abstractmethod
    def fsync_object(self, key: str) -> None:
        """Make a visible object durable, in case its writer crashed before the write returned."""

    @abc.abstractmethod
    def get(self, key: str) -> bytes: ...

    def get_immutable(self, key: str) -> bytes:
        """Like `get`, but a cache may answer. The caller must verify the result."""
        return self.get(key)

    def require_object(self, key: str) -> None:
        """Raise an error unless the storage itself has a non-empty object with this `key`."""
        self.get_range(key, 0, 1)

    def check_objects(self, keys: Sequence[str]) -> dict[str, FidsyncError]:
        """Like `require_object` for many keys, at a lower cost for each. Return errors by key."""
        errors: dict[str, FidsyncError] = {}
        for key in keys:
            try:
                self.require_object(key)
            except (CorruptDataError, StoreError) as error:
                errors[key] = error
        return errors

    def get_range(self, key: str, offset: int, length: int) -> bytes:
        """Return exactly `length` bytes. Raises `CorruptDataError` if the object is too short."""
        return self.get_ranges([(key, offset, length)])[0]

    def get_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        """Like `get_range` for many small ranges, at a lower cost for each."""
        results = self.get_clipped_ranges(ranges)
        for (key, offset, length), data in zip(ranges, results, strict=True):
            validate_range(key, offset, length, offset + len(data))
        return results

    def get_clipped_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        """Like `get_ranges`, but a range that starts within its object may pass the end."""
        return [self.get(key)[offset : offset + length] for key, offset, length in ranges]

    @abc.abstractmethod
    def scan_keys(self, prefix: str, start_after: str = "") -> Iterator[str]:
        """Yield the keys above `start_after` that have `prefix`, also those of unfinished writes.

        They are usually in order, which only the speed of garbage collection depends on.
        """

    def scan_prefixes(self, prefixes: Sequence[str]) -> Iterator[str]:
        """Like `scan_keys` for each of the sorted `prefixes`, which have a common parent."""
        return itertools.chain.from_iterable(map(self.scan_keys, prefixes))

    @abc.abstractmethod
    def delete(self, key: str) -> None:
        """Delete an object if it exists. A power loss can undo the deletion."""

    def delete_objects(self, keys: Sequence[str]) -> None:
        """Like `delete` for many objects, in any order. After an error, any of them can remain."""
        for key in keys:
            self.delete(key)

    def call_concurrently(self, *functions: Callable[[], T]) -> list[T]:
        """Return their results. They overlap only if that hides the latency of the storage."""
        return [function() for function in functions]

    def discard_cached(self, key: str) -> bool:
        """Make the next read of `key` reach the storage. Return False if every read does."""
        return False

    def reserve_space(self, stored_bytes: int, table_bytes: int) -> None:  # noqa: B027
        """Set space aside for pruning, if the storage can fill.

        `stored_bytes` is the size of the file data, and `table_bytes` that of the largest table.
        """

    def list_keys(self, prefix: str, start_after: str = "") -> list[str]:
        """Return the keys of the complete objects that start with `prefix`, sorted."""
        keys = self.scan_keys(prefix, start_after)
        return sorted(key for key in keys if not key.endswith(TEMPORARY_SUFFIX))


def require_plaintext(data: Buffer) -> None:
    """Distinguish an object that was read without its key from a corrupt one."""
    if data[: len(ENCRYPTION_MAGIC)] == ENCRYPTION_MAGIC:
        raise ConfigurationError(
            "the repository is encrypted; name its key file in encryption.key_file of the "
            f"configuration, or in the environment variable {KEY_FILE_VARIABLE}"
        )


def validate_key(key: str) -> str:
    """Return `key` unless it could escape the store. Keys arrive in messages and manifests."""
    if "\0" in key or not {"", ".", ".."}.isdisjoint(key.split("/")):
        raise CorruptDataError(f"object key {key!r} is not a normalized relative path")
    return key


def validate_range(key: str, offset: int, length: int, size: int) -> None:
    if not 0 <= offset < offset + length <= size:
        raise CorruptDataError(
            f"object {key} of {size} bytes has no range of length {length} at offset {offset}"
        )


def compute_checksum(data: Buffer) -> str:
    return blake3(data).hexdigest(HASH_BYTES)


def verify_checksum(key: str, data: Buffer, expected: str) -> None:
    if (actual := compute_checksum(data)) != expected:
        raise CorruptDataError(f"object {key} is corrupt: checksum {actual}, expected {expected}")
