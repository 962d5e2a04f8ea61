"""A cache of runs, pages and FID sets on a local disk, which the processes of one host share.

It serves only the reads that their callers verify. `get`, `require_object`, listings and second
copies always come from the store, so the cache never proves that an object exists.
"""

import contextlib
import errno
import itertools
import logging
import os
import shutil
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Protocol, TypeVar

import cachetools

from fidsync import telemetry
from fidsync.encoding import Buffer
from fidsync.errors import FidsyncError
from fidsync.files import TEMPORARY_SUFFIX
from fidsync.repository.format.manifest import DATA_PREFIX
from fidsync.repository.store.base import ObjectRange, Store, validate_key, validate_range

logger = logging.getLogger(__name__)

T = TypeVar("T")

# A request's latency equals the transfer of this much. A smaller run is fetched at its first miss.
_REQUEST_COST_BYTES = 2 << 20
_MAX_OBJECT_BYTES = 1 << 40
_MISSES_BEFORE_FILL = 4  # For a larger run, which is fetched in the background.
_CONCURRENT_FILL_COUNT = 4
_DISK_TIMEOUT_SECONDS = 1.0
_MIN_READAHEAD_COUNT = 4  # Of the ranges of one file.
# The cache leaves the smaller of these to other programs.
_MIN_FREE_FRACTION, _MIN_FREE_BYTES = 0.15, 10 << 30
_MIN_UNUSED_SECONDS = 60.0  # A new run enters the cache before a manifest lists it.
_MIN_UNUSED_COPY_SECONDS = 600.0  # An idle source causes no prefetch, which would mark it as used.
_EVICTION_FACTOR = 1.2  # Of the minimum free space. The difference is for new runs.


class Peers(Protocol):
    """The caches of other hosts."""

    def read_ranges(self, ranges: Sequence[ObjectRange]) -> dict[ObjectRange, bytes]:
        """Return those of the clipped `ranges` that another host is preferred for, and has read."""

    def send_object(self, key: str, data: Buffer) -> bool:
        """Offer a new object to its preferred host in the background. False means this host."""

    def discard_object(self, key: str) -> None: ...

    def check_objects(
        self, keys: Sequence[str], check_locally: Callable[[Sequence[str]], dict[str, FidsyncError]]
    ) -> dict[str, FidsyncError]:
        """Return what `check_locally` would. Other receivers can send some of the requests."""


class CachedStore(Store):
    def __init__(self, store: Store, directory: Path, peers: Peers | None = None) -> None:
        self.url = store.url
        self.writer_timeout_seconds = store.writer_timeout_seconds
        self._store = store
        self._directory = directory
        self._peers = peers
        self._miss_counts = cachetools.LRUCache[str, int](100_000)  # Only of large runs.
        self._lock = threading.Lock()
        self._fill_threads = ThreadPoolExecutor(_CONCURRENT_FILL_COUNT)
        self._disk_threads = ThreadPoolExecutor(64)
        self._late_call: Future[object] | None = None

    def initialize(self) -> None:
        self._store.initialize()

    def put(self, key: str, data: Buffer) -> None:
        self._store.put(key, data)
        self._distribute_object(key, data)

    def create(self, key: str, data: Buffer) -> bool:
        if is_created := self._store.create(key, data):
            self._distribute_object(key, data)
        return is_created

    def fsync_object(self, key: str) -> None:
        self._store.fsync_object(key)

    def require_object(self, key: str) -> None:
        self._store.require_object(key)

    def check_objects(self, keys: Sequence[str]) -> dict[str, FidsyncError]:
        if self._peers:
            return self._peers.check_objects(keys, self.check_locally)
        return self.check_locally(keys)

    def check_locally(self, keys: Sequence[str]) -> dict[str, FidsyncError]:
        return self._store.check_objects(keys)

    def get(self, key: str) -> bytes:
        return self._store.get(key)

    def get_immutable(self, key: str) -> bytes:
        if not _is_cached(key):
            return self._store.get(key)
        return self.get_clipped_ranges([(key, 0, _MAX_OBJECT_BYTES)])[0]

    def get_clipped_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        return self.read_ranges(ranges, self._peers)

    def read_ranges(self, ranges: Sequence[ObjectRange], peers: Peers | None) -> list[bytes]:
        """Read clipped `ranges` from the local disk, else from `peers`, else from the store."""
        if not (cached_ranges := [item for item in ranges if _is_cached(item[0])]):
            return self._store.get_clipped_ranges(ranges)
        found = self._access_disk(lambda: self._read_files(cached_ranges)) or {}
        telemetry.add_count("cache_read", "hit", len(found))
        if peers and (misses := [item for item in cached_ranges if item not in found]):
            found |= (replies := peers.read_ranges(misses))
            telemetry.add_count("cache_read", "peer", len(replies))
        if misses := [item for item in ranges if item not in found]:
            telemetry.add_count("cache_read", "miss", len(misses))
            found |= self._read_store(misses)
        return [found[item] for item in ranges]

    def scan_keys(self, prefix: str, start_after: str = "") -> Iterator[str]:
        return self._store.scan_keys(prefix, start_after)

    def scan_prefixes(self, prefixes: Sequence[str]) -> Iterator[str]:
        return self._store.scan_prefixes(prefixes)

    def delete(self, key: str) -> None:
        self._store.delete(key)

    def delete_objects(self, keys: Sequence[str]) -> None:
        self._store.delete_objects(keys)

    def call_concurrently(self, *functions: Callable[[], T]) -> list[T]:
        return self._store.call_concurrently(*functions)

    def discard_cached(self, key: str) -> bool:
        if _is_cached(key):
            self.discard_file(key)
            if self._peers:
                self._peers.discard_object(key)
        return _is_cached(key)

    def discard_file(self, key: str) -> None:
        self._access_disk(self._get_path(key).unlink)

    def fetch_object(self, key: str, *, is_urgent: bool = False) -> None:
        """Copy `key` to the disk unless it is there, and mark it as used. Errors are ignored.

        Only with `is_urgent` may it use the space that eviction keeps free for new runs.
        """
        with contextlib.suppress(OSError, FidsyncError):
            try:
                os.utime(self._get_path(key))
            except FileNotFoundError:
                self._write_file(
                    key, lambda: self._store.get(key), 1 if is_urgent else _EVICTION_FACTOR
                )

    def delete_unused_objects(
        self, is_preferred: Callable[[str], bool], is_live: Callable[[str], bool]
    ) -> None:
        """Also deletes the temporary files of killed processes, and old files on a full disk."""
        files = []
        with contextlib.suppress(OSError), os.scandir(self._directory) as entries:
            for entry in entries:
                with contextlib.suppress(OSError):
                    files.append((abs(time.time() - entry.stat().st_mtime), entry.name))
        kept_names = []
        for age, name in sorted(files, reverse=True):
            if age > _MIN_UNUSED_SECONDS:
                key = name.replace("+", "/")
                if is_preferred(key) or (is_live(key) and age < _MIN_UNUSED_COPY_SECONDS):
                    kept_names.append(name)
                else:
                    with contextlib.suppress(OSError):
                        (self._directory / name).unlink()
        with contextlib.suppress(OSError):
            for name in itertools.takewhile(lambda _: self._is_full(_EVICTION_FACTOR), kept_names):
                (self._directory / name).unlink(missing_ok=True)

    def _read_store(self, ranges: list[ObjectRange]) -> dict[ObjectRange, bytes]:
        ranges_by_key = _group_ranges(ranges)
        with self._lock:
            small_keys = [
                key
                for key, items in ranges_by_key.items()
                if _is_cached(key) and key not in self._miss_counts
                if all(0 <= offset < offset + n <= _REQUEST_COST_BYTES for _, offset, n in items)
            ]
        heads = [(key, 0, _REQUEST_COST_BYTES + 1) for key in small_keys]
        others = [item for key in ranges_by_key.keys() - small_keys for item in ranges_by_key[key]]
        replies = self._store.get_clipped_ranges(heads + others)
        found = dict(zip(others, replies[len(heads) :], strict=True))
        for key, data in zip(small_keys, replies, strict=False):
            for item in ranges_by_key[key]:
                validate_range(key, item[1], 1, len(data))
                found[item] = data[item[1] : item[1] + item[2]]
            if len(data) <= _REQUEST_COST_BYTES:
                self.add_object(key, data)
                del ranges_by_key[key]
        for key in filter(_is_cached, ranges_by_key):
            if whole_object := found.get((key, 0, _MAX_OBJECT_BYTES)):
                self.add_object(key, whole_object)
            else:
                self._count_misses(key, len(ranges_by_key[key]))
        return found

    def _count_misses(self, key: str, added_count: int) -> None:
        with self._lock:
            count = self._miss_counts.get(key, 0)
            self._miss_counts[key] = count + added_count
        if count < _MISSES_BEFORE_FILL <= count + added_count:
            self._fill_threads.submit(self._fill_object, key)

    def _fill_object(self, key: str) -> None:
        self.fetch_object(key)
        with self._lock:
            self._miss_counts[key] = 0

    def _distribute_object(self, key: str, data: Buffer) -> None:
        is_foreign = self._peers and _is_cached(key) and self._peers.send_object(key, data)
        if not is_foreign or len(data) <= _REQUEST_COST_BYTES:
            self.add_object(key, data)

    def add_object(self, key: str, data: Buffer) -> None:
        if _is_cached(key):
            self._access_disk(lambda: self._write_file(key, lambda: data))

    def _write_file(self, key: str, get_data: Callable[[], Buffer], free_factor: float = 1) -> None:
        """The temporary file also keeps other processes from fetching the same run."""
        path = self._get_path(key)
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if path.exists():
            return
        if self._is_full(free_factor):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        temporary_path = path.with_name(path.name + TEMPORARY_SUFFIX)
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        try:
            with open(descriptor, "wb") as file:
                file.write(get_data())
            temporary_path.rename(path)
        except BaseException:
            temporary_path.unlink(missing_ok=True)
            raise

    def _is_full(self, free_factor: float) -> bool:
        total_bytes, _, free_bytes = shutil.disk_usage(self._directory)
        return free_bytes < free_factor * min(_MIN_FREE_FRACTION * total_bytes, _MIN_FREE_BYTES)

    def _read_files(self, ranges: list[ObjectRange]) -> dict[ObjectRange, bytes]:
        found = {}
        for key, items in _group_ranges(ranges).items():
            with contextlib.suppress(OSError), open(self._get_path(key), "rb", buffering=0) as file:
                descriptor = file.fileno()
                size = os.fstat(descriptor).st_size
                if len(items) >= _MIN_READAHEAD_COUNT:
                    _start_readahead(descriptor, items)
                for item in items:
                    if item[1] >= size:  # The file is truncated, and would prevent a new copy.
                        self._get_path(key).unlink()
                    elif item[1] >= 0 and item[2] > 0:
                        found[item] = os.pread(descriptor, min(item[2], size), item[1])
        return found

    def _access_disk(self, function: Callable[[], T]) -> T | None:
        """Return None after an error or a timeout. A hung disk is unused until that call ends."""
        if self._late_call and not self._late_call.done():
            return None
        future = self._disk_threads.submit(function)
        try:
            return future.result(_DISK_TIMEOUT_SECONDS)
        except TimeoutError:
            logger.warning("the cache is slow", extra={"directory": str(self._directory)})
            self._late_call = future  # type: ignore[assignment]
        except (FileExistsError, FileNotFoundError):
            pass
        except OSError as error:
            telemetry.add_count("cache_error", error.strerror or "")
        return None

    def _get_path(self, key: str) -> Path:
        return self._directory / validate_key(key).replace("/", "+")


def _start_readahead(descriptor: int, ranges: list[ObjectRange]) -> None:
    """If the page cache lacks the last range, make the disk read all of them concurrently."""
    with contextlib.suppress(OSError):  # Some file systems lack `RWF_NOWAIT`.
        try:
            os.preadv(descriptor, [bytearray(1)], ranges[-1][1], os.RWF_NOWAIT)
        except BlockingIOError:
            for _, offset, length in ranges:
                os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_WILLNEED)


def _is_cached(key: str) -> bool:
    return key.endswith((".parquet", ".fids", ".json")) and key.startswith(DATA_PREFIX)


def _group_ranges(ranges: list[ObjectRange]) -> dict[str, list[ObjectRange]]:
    ranges_by_key = defaultdict(list)
    for item in ranges:
        ranges_by_key[item[0]].append(item)
    return ranges_by_key
