"""Executes the requests for a mounted snapshot, with many files at a time.

Each system call waits for a server, so threads overlap them. One interpreter can make only about
40,000 such calls per second, so large requests are divided among processes. Each process stays on
one core: passing the GIL between cores would triple the CPU time of a call.
"""

import functools
import itertools
import multiprocessing
import os
import secrets
import threading
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, Executor, ThreadPoolExecutor
from multiprocessing.queues import SimpleQueue
from typing import TypeVar

from pyroaring import BitMap64

from fidsync.changelog.tails import hash_tail
from fidsync.errors import UnreachableError
from fidsync.processes import create_process_pool, reduce_garbage_collection
from fidsync.source.interface import MAX_VARIABLE_FIELD_BYTES
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.files import MAX_READ_BYTES, MountedFiles
from fidsync.source.lustre.layouts import Layout
from fidsync.source.lustre.messages import ByteRange, Entry, EntryPage, Inode
from fidsync.source_errors import BatchTooLargeError

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

_CORES = sorted(os.sched_getaffinity(0))[:24]  # One for each process.
_THREAD_COUNT = 32  # In each process.
_MIN_BATCH_ITEM_COUNT = 128  # Fewer items are read without a worker process.
_ITEMS_PER_BATCH = 256
_PAGE_ENTRY_COUNT = 50_000
_DIRECTORIES_PER_ROUND = 2048
_MAX_BUFFERED_ENTRY_COUNT = 1024  # A larger directory is listed again, as a stream.

_threads = ThreadPoolExecutor(_THREAD_COUNT)
_processes_lock = threading.Lock()


class SnapshotReader:
    def __init__(self, files: MountedFiles) -> None:
        self._files = files
        self._executor = ThreadPoolExecutor(max(_THREAD_COUNT, 2 * len(_CORES)))
        self._listings: dict[str, Generator[Entry]] = {}

    def close(self) -> None:
        """Close every descriptor, so that the snapshot can be unmounted."""
        self._executor.shutdown(cancel_futures=True)
        while self._listings:
            self._listings.popitem()[1].close()

    def read_inodes(self, request: messages.ReadInodes) -> list[Inode]:
        inodes, variable_bytes = [], 0
        # Leaving the loop cancels the reads that have not started.
        for inode in filter(None, self._map_items(MountedFiles.read_inode, request.fids)):
            variable_bytes += len(inode.symlink_target or b"") + len(inode.xattrs or b"")
            if variable_bytes > MAX_VARIABLE_FIELD_BYTES and len(request.fids) > 1:
                raise BatchTooLargeError(
                    f"attributes of {len(request.fids)} inodes exceed "
                    f"{MAX_VARIABLE_FIELD_BYTES} bytes"
                )
            inodes.append(inode)
        return inodes

    def list_directories(self, request: messages.ListDirectories) -> EntryPage:
        return self._read_page(self._iterate_entries(request.fids))

    def continue_listing(self, request: messages.ContinueListing) -> EntryPage:
        if (entries := self._listings.pop(request.cursor, None)) is None:
            raise UnreachableError("the agent restarted during a directory listing")
        return self._read_page(entries)

    def list_links(self, request: messages.ListLinks) -> list[Entry]:
        links = list(itertools.chain(*self._map_items(MountedFiles.read_links, request.fids)))
        parents = {parent_fid for parent_fid, _, _ in links}
        visible = self._map_fids(MountedFiles.find_visible_fid, parents)
        # A stripe without a path stands for itself, and `resolve_migrations` reports it as absent.
        return [(visible[parent_fid] or parent_fid, name, fid) for parent_fid, name, fid in links]

    def count_links(self, request: messages.CountLinks) -> dict[int, int]:
        counts = self._map_fids(MountedFiles.count_links, request.fids)
        return {fid: count for fid, count in counts.items() if count}

    def resolve_migrations(self, request: messages.ResolveMigrations) -> dict[int, int]:
        new_fids = self._map_fids(MountedFiles.resolve_migration, request.fids)
        return {fid: new_fid for fid, new_fid in new_fids.items() if new_fid is not None}

    def read_layouts(self, request: messages.ReadLayouts) -> dict[int, bytes]:
        return self._map_fids(MountedFiles.read_layout, request.fids)

    def select_files_on_targets(self, request: messages.SelectFilesOnTargets) -> BitMap64:
        targets, layouts = request.targets, self._map_fids(MountedFiles.read_layout, request.fids)
        return BitMap64(
            fid for fid in layouts if not Layout(layouts[fid]).list_targets().isdisjoint(targets)
        )

    def list_extents(self, request: messages.ListExtents) -> list[ByteRange]:
        return list(itertools.chain(*self._map_items(MountedFiles.list_extents, request.fids)))

    def read_data(self, request: messages.ReadData) -> bytes:
        parts = [
            (fid, offset, min(start + length - offset, MAX_READ_BYTES))
            for fid, start, length in request.ranges
            for offset in range(start, start + length, MAX_READ_BYTES)
        ]
        return b"".join(self._map_items(MountedFiles.read_range, parts))

    def hash_tails(self, request: messages.HashTails) -> bytes:
        return b"".join(self._map_items(_hash_tail, request.tails))

    def _map_fids(
        self, method: Callable[[MountedFiles, int], ResultT], fids: set[int] | BitMap64
    ) -> dict[int, ResultT]:
        return dict(zip(fids, self._map_items(method, fids), strict=True))

    def _map_items(
        self, method: Callable[[MountedFiles, ItemT], ResultT], items: Iterable[ItemT]
    ) -> Iterator[ResultT]:
        function, batches = functools.partial(method, self._files), _split_items(list(items))
        if sum(map(len, batches)) < _MIN_BATCH_ITEM_COUNT:
            return self._executor.map(function, itertools.chain(*batches))
        results = self._executor.map(functools.partial(_map_in_process, function), batches)
        return itertools.chain.from_iterable(results)

    def _iterate_entries(self, fids: BitMap64) -> Generator[Entry]:
        for batch in _split_items(list(fids), _DIRECTORIES_PER_ROUND):
            listings = self._map_items(_list_first_entries, batch)
            for fid, entries in zip(batch, listings, strict=True):
                is_complete = len(entries) < _MAX_BUFFERED_ENTRY_COUNT
                yield from entries if is_complete else self._files.iterate_entries(fid)

    def _read_page(self, entries: Generator[Entry]) -> EntryPage:
        page = list(itertools.islice(entries, _PAGE_ENTRY_COUNT))
        if len(page) < _PAGE_ENTRY_COUNT:
            return EntryPage(page, None)
        cursor = secrets.token_hex()
        self._listings[cursor] = entries
        return EntryPage(page, cursor)


def _hash_tail(files: MountedFiles, tail: tuple[int, int, int, int]) -> bytes:
    fid, offset, length, prefix_length = tail
    return hash_tail(files.read_range((fid, offset, length)), prefix_length)


def _list_first_entries(files: MountedFiles, fid: int) -> list[Entry]:
    return list(itertools.islice(files.iterate_entries(fid), _MAX_BUFFERED_ENTRY_COUNT))


def _split_items(items: list[ItemT], size: int = _ITEMS_PER_BATCH) -> list[list[ItemT]]:
    return [items[start : start + size] for start in range(0, len(items), size)]


@functools.cache
def _get_processes() -> Executor:
    cores: SimpleQueue[int] = multiprocessing.get_context("spawn").SimpleQueue()
    for core in _CORES:
        cores.put(core)
    return create_process_pool(len(_CORES), functools.partial(_initialize_process, cores))


def _initialize_process(cores: "SimpleQueue[int]") -> None:
    os.sched_setaffinity(0, [cores.get()])
    reduce_garbage_collection()


def _map_in_process(function: Callable[[ItemT], ResultT], items: Sequence[ItemT]) -> list[ResultT]:
    with _processes_lock:  # A discarded second pool would lose its queue before its workers start.
        processes = _get_processes()
    try:
        return processes.submit(_map_in_threads, function, items).result()
    except BrokenExecutor as error:
        _get_processes.cache_clear()
        raise UnreachableError("a worker process of the agent was killed") from error


def _map_in_threads(function: Callable[[ItemT], ResultT], items: Sequence[ItemT]) -> list[ResultT]:
    parts = _split_items(list(items), -(-len(items) // _THREAD_COUNT))
    return list(itertools.chain(*_threads.map(lambda part: list(map(function, part)), parts)))
