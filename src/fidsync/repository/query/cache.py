"""Caches of what has been read from runs."""

import threading
from collections.abc import Callable, Iterable, Set
from typing import Any, Generic, TypeVar

import cachetools

from fidsync.repository.format.runs import RowGroup, Run

T = TypeVar("T")

RunCheck = Callable[[Iterable[Run]], None]

_Key = tuple[str, str, str, int]  # The checksum and the key of a run, a cache's name, and an index.


def estimate_cached_bytes(rows: Run | RowGroup) -> int:
    """`memory_bytes` omits a copy of the FIDs, two 16-byte binary views per row, and overhead."""
    return rows.memory_bytes + 40 * rows.row_count + (16 << 10)


class CacheMemory:
    """The items of several `RunCache` objects, with one LRU order and one bound. Thread-safe."""

    def __init__(self, max_bytes: int) -> None:
        self._items = cachetools.LRUCache[_Key, tuple[Any, int]](max_bytes, lambda item: item[1])
        self._lock = threading.Lock()

    @property
    def used_bytes(self) -> float:
        return self._items.currsize

    def get(self, key: _Key) -> Any:
        with self._lock:
            return self._items.get(key, (None, 0))[0]

    def put(self, key: _Key, value: object, size: int) -> None:
        if size <= self._items.maxsize:
            with self._lock:
                self._items[key] = value, size

    def retain_runs(self, checksums: Set[str]) -> None:
        with self._lock:
            for key in [key for key in self._items if key[0] not in checksums]:
                del self._items[key]


class RunCache(Generic[T]):
    """One kind of the parts of runs. `name` is unique within `memory`. Thread-safe."""

    def __init__(self, memory: CacheMemory, name: str, measure_bytes: Callable[[T], int]) -> None:
        self.memory = memory
        self._name = name
        self._measure_bytes = measure_bytes

    def get(self, run: Run, index: int = 0) -> T | None:
        value: T | None = self.memory.get((run.checksum, run.object_key, self._name, index))
        return value

    def put(self, run: Run, value: T, index: int = 0) -> T:
        key = run.checksum, run.object_key, self._name, index
        self.memory.put(key, value, self._measure_bytes(value))
        return value


def skip_run_check(_runs: Iterable[Run]) -> None:
    """Cached rows are correct, so a reader that commits nothing may use those of a lost run."""
