"""A cache of the pages of packs and runs, in one unnamed file on a local disk.

It lies below the encryption, so it holds the stored bytes. Every reader of a range verifies it,
and calls `discard_cached` after a failure, so a damaged cache costs only a request.
"""

import collections
import contextlib
import itertools
import os
import shutil
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator, MutableMapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO, NamedTuple

import cachetools

from fidsync.encoding import Buffer
from fidsync.errors import ConfigurationError, CorruptDataError
from fidsync.repository.format.manifest import DATA_PREFIX
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import PARENTS
from fidsync.repository.query.run_set import LAST_UNSORTED_LEVEL
from fidsync.repository.store.base import MediaError, ObjectRange, Store, T

PAGE_BYTES = 1 << 20  # A remote store sends this much in a fraction of a request's latency.

_MAX_DEFAULT_BYTES = 32 * 10**9
_DEFAULT_FREE_FRACTION = 0.25
_MAX_REQUEST_PAGE_COUNT = 16
_CONCURRENT_REQUEST_COUNT = 128
_MAX_UNWRITTEN_PAGE_COUNT = 256  # Further pages are not cached, so a slow disk delays no read.
_BYPASS_SECONDS = 60
_CALL_THREAD_NAME = "store-call"

_Page = tuple[str, int]  # The key of an object, and an index.


class _Slot(NamedTuple):
    offset: int  # In the cache file.
    length: int


class _Request(NamedTuple):
    first_index: int
    reply: Future[bytes]


class DiskCachedStore(Store):
    def __init__(self, store: Store, file: BinaryIO, max_bytes: int) -> None:
        self.url = store.url
        self.writer_timeout_seconds = store.writer_timeout_seconds
        self._store = store
        self._file = file
        self._lock = threading.Lock()
        self._slots = collections.OrderedDict[_Page, _Slot]()  # The least recently used is first.
        self._unused_offsets = iter(range(0, max_bytes - PAGE_BYTES + 1, PAGE_BYTES))
        self._free_offsets: list[int] = []
        self._requests: dict[_Page, _Request] = {}  # Until the page is written.
        self._unwritten_page_count = 0
        self._bypassed_keys: MutableMapping[str, None] = cachetools.TTLCache(
            100_000, _BYPASS_SECONDS
        )
        self._request_threads = ThreadPoolExecutor(_CONCURRENT_REQUEST_COUNT)
        self._call_threads = ThreadPoolExecutor(_CONCURRENT_REQUEST_COUNT, _CALL_THREAD_NAME)
        self._write_thread = ThreadPoolExecutor(1)

    def close(self) -> None:
        for executor in (self._call_threads, self._request_threads, self._write_thread):
            executor.shutdown(cancel_futures=True)

    def get_clipped_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        spans: dict[_Page, tuple[int, int]] = {}  # The part of each page that `ranges` need.
        with self._lock:
            keys = {key for key, _, _ in ranges if key.startswith(DATA_PREFIX)}
            keys = {key for key in keys if key not in self._bypassed_keys}
        for key, offset, length in ranges:
            for index, start, end in _split_range(offset, length) if key in keys else ():
                old_start, old_end = spans.get((key, index), (start, end))
                spans[key, index] = min(start, old_start), max(end, old_end)
        contents = self._read_spans(spans)

        def join_pages(key: str, offset: int, length: int) -> bytes:
            parts = []
            for index, start, end in _split_range(offset, length):
                if (content := contents.get((key, index))) is None:
                    return b""
                span_start, span_end = spans[key, index]
                if isinstance(content, bytes) and span_end - span_start == length == end - start:
                    return content
                content = memoryview(content)
                parts.append(content[start - span_start : end - span_start])
                if len(parts[-1]) < end - start:  # The object ends in this page.
                    break
            return b"".join(parts)

        results = list(itertools.starmap(join_pages, ranges))
        if misses := [item for item, data in zip(ranges, results, strict=True) if not data]:
            replies = iter(self._store.get_clipped_ranges(misses))
            return [data or next(replies) for data in results]
        return results

    def prefetch_recent_runs(self, runs: Iterable[Run]) -> None:
        """Start to fetch the unsorted runs, for each of which the first lookup would wait."""
        runs = (r for r in runs if r.level <= LAST_UNSORTED_LEVEL and r.table != PARENTS.name)
        pages = (
            (run.object_key, index)
            for run in sorted(runs, key=lambda run: run.size)
            for index, _, _ in _split_range(0, run.size)
        )
        self._request_pages(itertools.islice(pages, _MAX_UNWRITTEN_PAGE_COUNT))

    def discard_cached(self, key: str) -> bool:
        with self._lock:
            self._bypassed_keys[key] = None
            for page in [page for page in self._slots if page[0] == key]:
                self._free_offsets.append(self._slots.pop(page).offset)
        return key.startswith(DATA_PREFIX)

    def call_concurrently(self, *functions: Callable[[], T]) -> list[T]:
        # A nested call could wait for the threads that wait for it.
        if len(functions) == 1 or threading.current_thread().name.startswith(_CALL_THREAD_NAME):
            return super().call_concurrently(*functions)
        return list(self._call_threads.map(lambda function: function(), functions))

    def initialize(self) -> None:
        self._store.initialize()

    def put(self, key: str, data: Buffer) -> None:
        self._store.put(key, data)

    def create(self, key: str, data: Buffer) -> bool:
        return self._store.create(key, data)

    def fsync_object(self, key: str) -> None:
        self._store.fsync_object(key)

    def require_object(self, key: str) -> None:
        self._store.require_object(key)

    def get(self, key: str) -> bytes:
        return self._store.get(key)

    def scan_keys(self, prefix: str, start_after: str = "") -> Iterator[str]:
        return self._store.scan_keys(prefix, start_after)

    def delete(self, key: str) -> None:
        self._store.delete(key)

    def _read_spans(self, spans: dict[_Page, tuple[int, int]]) -> dict[_Page, bytes | memoryview]:
        """Omit each page that is unreadable. A smaller range of it can still be intact."""
        contents: dict[_Page, bytes | memoryview] = {}
        for page, source in self._request_pages(spans).items():
            start, end = spans[page]
            if isinstance(source, _Request):
                with contextlib.suppress(CorruptDataError, MediaError):
                    offset = (page[1] - source.first_index) * PAGE_BYTES
                    contents[page] = memoryview(source.reply.result())[offset:][start:end]
                continue
            length = max(min(end, source.length) - start, 0)
            with contextlib.suppress(OSError):
                data = os.pread(self._file.fileno(), length, source.offset + start)
                if len(data) == length and self._slots.get(page) is source:  # It can be evicted.
                    contents[page] = data
        return contents

    def _request_pages(self, pages: Iterable[_Page]) -> dict[_Page, _Slot | _Request]:
        """Return the cached pages first. Consecutive pages that are absent share a request."""
        slots: dict[_Page, _Slot | _Request] = {}
        requests: dict[_Page, _Slot | _Request] = {}
        batches: list[list[_Page]] = []
        with self._lock:
            for page in sorted(pages):
                if slot := self._slots.get(page):
                    self._slots.move_to_end(page)
                    slots[page] = slot
                elif request := self._requests.get(page):
                    requests[page] = request
                elif (
                    batches
                    and batches[-1][-1] == (page[0], page[1] - 1)
                    and len(batches[-1]) < _MAX_REQUEST_PAGE_COUNT
                ):
                    batches[-1].append(page)
                else:
                    batches.append([page])
            for batch in batches:
                request = _Request(
                    batch[0][1], self._request_threads.submit(self._fetch_pages, batch)
                )
                for page in batch:
                    requests[page] = self._requests[page] = request
        return slots | requests

    def _fetch_pages(self, pages: list[_Page]) -> bytes:
        (key, index), data = pages[0], b""
        try:
            object_range = key, index * PAGE_BYTES, len(pages) * PAGE_BYTES
            [data] = self._store.get_clipped_ranges([object_range])
            return data
        finally:
            with self._lock:
                if data and self._unwritten_page_count < _MAX_UNWRITTEN_PAGE_COUNT:
                    self._unwritten_page_count += len(pages)
                    self._write_thread.submit(self._write_pages, pages, memoryview(data))
                else:
                    for page in pages:
                        del self._requests[page]

    def _write_pages(self, pages: list[_Page], data: memoryview) -> None:
        for page in pages:
            content, data = data[:PAGE_BYTES], data[PAGE_BYTES:]
            offset, is_written = self._allocate_slot() if content else None, False
            if offset is not None:
                with contextlib.suppress(OSError):
                    is_written = os.pwrite(self._file.fileno(), content, offset) == len(content)
            with self._lock:
                if offset is not None and is_written and page[0] not in self._bypassed_keys:
                    self._slots[page] = _Slot(offset, len(content))
                elif offset is not None:
                    self._free_offsets.append(offset)
                    if not is_written and self._slots:  # The disk is full, so reuse older slots.
                        self._free_offsets.append(self._slots.popitem(last=False)[1].offset)
                del self._requests[page]
                self._unwritten_page_count -= 1

    def _allocate_slot(self) -> int | None:
        with self._lock:
            if self._free_offsets:
                return self._free_offsets.pop()
            if (offset := next(self._unused_offsets, None)) is None and self._slots:
                return self._slots.popitem(last=False)[1].offset
            return offset


@contextlib.contextmanager
def open_disk_cache(
    store: Store, directory: Path, max_bytes: int | None
) -> Iterator[DiskCachedStore]:
    """No other user can open the file, and the kernel frees it when the process ends."""
    with contextlib.ExitStack() as stack:
        try:
            file = stack.enter_context(tempfile.TemporaryFile(dir=directory, buffering=0))
        except OSError as error:
            raise ConfigurationError(
                f"cannot create a file in --cache-directory {directory}: {error.strerror}"
            ) from error
        if max_bytes is None:
            free_bytes = shutil.disk_usage(directory).free
            max_bytes = min(int(_DEFAULT_FREE_FRACTION * free_bytes), _MAX_DEFAULT_BYTES)
        yield stack.enter_context(contextlib.closing(DiskCachedStore(store, file, max_bytes)))


def _split_range(offset: int, length: int) -> Iterator[tuple[int, int, int]]:
    """Yield the index of each page of a range, with the start and the end within that page."""
    index, start = divmod(offset, PAGE_BYTES)
    while length > 0 and index >= 0:
        yield index, start, (end := min(start + length, PAGE_BYTES))
        index, start, length = index + 1, 0, length - (end - start)
