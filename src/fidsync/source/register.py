"""Mutable values in a shard's state store, whose objects are immutable."""

from collections.abc import Callable
from typing import Generic, TypeVar

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.source.interface import StateStore

T = TypeVar("T")


class CasRegister(Generic[T]):
    """A mutable value with compare-and-swap, built from immutable numbered versions."""

    def __init__(self, store: StateStore, prefix: str, value_type: type[T]) -> None:
        self._store = store
        self._prefix = prefix
        self._value_type = value_type

    def read_version(self) -> tuple[int, T | None]:
        """Return the newest version and its value, or (0, None)."""
        while keys := self._store.list_keys(self._prefix):
            if (data := self._store.get(keys[-1])) is not None:
                value = decode_msgpack(data, self._value_type, f"state object {keys[-1]}")
                return int(keys[-1].removeprefix(self._prefix)), value
        return 0, None

    def swap_value(self, expected_version: int, value: T) -> bool:
        """Write `value` unless another writer has replaced `expected_version`."""
        key = f"{self._prefix}{expected_version + 1:020}"
        if not self._store.create(key, encode_msgpack(value)):
            return False
        # A paused writer can recreate a deleted version, so the write counts only if newest.
        *old_keys, newest_key = self._store.list_keys(self._prefix) or [""]
        for old_key in old_keys:
            self._store.delete(old_key)
        return key == newest_key

    def update_value(self, update: Callable[[T | None], T]) -> None:
        """Apply `update`, which must be idempotent, to the newest value."""
        while True:
            version, value = self.read_version()
            if self.swap_value(version, update(value)):
                return

    def delete_value(self) -> None:
        for key in self._store.list_keys(self._prefix):
            self._store.delete(key)
