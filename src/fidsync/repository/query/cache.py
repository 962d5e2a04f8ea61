"""Caches of what has been read from runs."""

import threading
from collections.abc import Callable, Iterable, Set
from typing import Generic, TypeVar

import cachetools

from fidsync.repository.format.runs import RowGroup, Run

T = TypeVar("T")

RunCheck = Callable[[Iterable[Run]], None]


def estimate_cached_bytes(rows: Run | RowGroup) -> int:
    """`memory_bytes` omits a copy of the FIDs, two 16-byte binary views per row, and overhead."""
    return rows.memory_bytes + 40 * rows.row_count + (16 << 10)


class RunCache(Generic[T]):
    """An LRU cache of parts of runs, bounded in bytes. Thread-safe."""

    def __init__(self, max_bytes: int, measure_bytes: Callable[[T], int]) -> None:
        self._items = cachetools.LRUCache[tuple[str, str, int], T](max_bytes, measure_bytes)
        self._lock = threading.Lock()

    def get(self, run: Run, index: int = 0) -> T | None:
        with self._lock:
            return self._items.get((run.checksum, run.object_key, index))

    def put(self, run: Run, value: T, index: int = 0) -> T:
        if self._items.getsizeof(value) <= self._items.maxsize:
            with self._lock:
                self._items[run.checksum, run.object_key, index] = value
        return value

    def retain_runs(self, checksums: Set[str]) -> None:
        with self._lock:
            for key in [key for key in self._items if key[0] not in checksums]:
                del self._items[key]


def skip_run_check(_runs: Iterable[Run]) -> None:
    """Cached rows are correct, so a reader that commits nothing may use those of a lost run."""
