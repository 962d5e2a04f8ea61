"""The listings of a mount, which it reads ahead of a traversal.

A query costs milliseconds and several requests at any size, so it lists many directories.
"""

import asyncio
import bisect
import contextlib
import dataclasses
import itertools
import math
import stat
import time

import cachetools
import polars as pl
from pyroaring import BitMap64

from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.recovery.mount.data import FileGroup, group_files
from fidsync.recovery.mount.queries import MountedPoint
from fidsync.recovery.points.point import Entry, PointTree, iterate_entries

PAGE_ENTRY_COUNT = 8192

_CACHED_ENTRY_COUNT = 500_000
_PAGE_OVERHEAD_ENTRY_COUNT = 2
_READAHEAD_ENTRY_COUNT = 16_384
_READAHEAD_RELATIVE_COUNT = 256
_MAX_SEARCHED_DIRECTORY_COUNT = 4096
_READAHEAD_DIRECTORY_COUNT = 2048
_DAMAGED_PAGE_SECONDS = 10  # A later manifest can have the rebuilt rows.

_PageKey = tuple[MountedPoint, int, bytes]  # With the directory's FID, and the first name.


@dataclasses.dataclass(slots=True)
class Page:
    """Consecutive entries of one directory."""

    entries: list[Entry]
    next_name: bytes | None  # Where the next page starts. None in the last page.
    is_damaged: bool  # The directory can lack entries.
    expiry_time: float
    groups: dict[int, FileGroup]  # By FID. Shared with the other pages of one query.
    indexes: dict[bytes, int] = dataclasses.field(init=False)
    directories: list[Entry] = dataclasses.field(init=False)

    def __post_init__(self) -> None:
        self.indexes = {entry.name: index for index, entry in enumerate(self.entries)}
        self.directories = [
            entry
            for entry in self.entries
            if entry.inode and stat.S_ISDIR(entry.inode.mode) and not entry.omission
        ]


class DirectoryCache:
    """Only the event loop's thread may use it."""

    def __init__(self) -> None:
        self._pages = cachetools.LRUCache[_PageKey, Page](
            _CACHED_ENTRY_COUNT, lambda page: len(page.entries) + _PAGE_OVERHEAD_ENTRY_COUNT
        )
        self._loads: dict[_PageKey, asyncio.Future[dict[int, Page]]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def read_page(self, point: MountedPoint, fid: int, start: bytes = b"") -> Page:
        if load := self._loads.get(key := (point, fid, start)):
            await asyncio.wait([load])  # A read-ahead can fail, or end before this directory.
        return self._get_page(key) or (await self._load_pages(point, [fid], start))[fid]

    async def lookup_entry(
        self, point: MountedPoint, parent: Entry, name: bytes
    ) -> tuple[Entry | None, FileGroup | None]:
        """Jobs that open one file of a directory usually open others, so this lists it."""
        if parent.inode is None:
            return Entry(name, parent.fid, None, parent.omission), None
        with contextlib.suppress(CorruptDataError):  # The cause can be another entry.
            page = await self.read_page(point, parent.fid)
            if (index := page.indexes.get(name)) is not None:
                return page.entries[index], page.groups.get(page.entries[index].fid)
            if not page.is_damaged and (page.next_name is None or name < page.next_name):
                return None, None
        return await point.submit_query(lambda tree: tree.lookup_entry(parent, name)), None

    def prefetch_page(self, point: MountedPoint, fid: int, start: bytes) -> None:
        if self._is_absent((point, fid, start)):
            self._load_pages(point, [fid], start)

    def prefetch_relatives(self, point: MountedPoint, keys: list[tuple[int, bytes, bytes]]) -> None:
        """List the directories that a traversal is about to reach, and their subtrees if they fit.

        `keys` are the FID of each ancestor, the start of its current page, and the current name.
        """
        stack: list[int] = []
        for fid, start, name in reversed(keys):
            if page := self._get_page((point, fid, start)):
                index = bisect.bisect_left(page.directories, name, key=lambda entry: entry.name)
                entries = page.directories[:index] + page.directories[index:][::-1]
                stack += [entry.fid for entry in entries]
        if fids := self._select_unlisted(point, stack, _READAHEAD_RELATIVE_COUNT):
            load = self._load_pages(point, fids, b"", _READAHEAD_ENTRY_COUNT)
            self._tasks.add(task := asyncio.create_task(self._prefetch_subtrees(point, load)))
            task.add_done_callback(self._tasks.discard)

    def is_listed(self, point: MountedPoint, fid: int) -> bool:
        return not self._is_absent((point, fid, b""))

    async def _prefetch_subtrees(
        self, point: MountedPoint, load: asyncio.Future[dict[int, Page]]
    ) -> None:
        remaining_count = _READAHEAD_ENTRY_COUNT
        with contextlib.suppress(OSError, FidsyncError):  # A reader of the directory reports it.
            while True:
                pages = (await load).values()
                stack = [entry.fid for page in pages for entry in page.directories]
                fids = self._select_unlisted(point, stack, _READAHEAD_DIRECTORY_COUNT)
                remaining_count -= sum(len(page.entries) for page in pages)
                if remaining_count <= 0 or not fids:
                    return
                load = self._load_pages(point, fids, b"", remaining_count)

    def _select_unlisted(self, point: MountedPoint, stack: list[int], max_count: int) -> list[int]:
        """Search the cached subtrees of the directories `stack`, from its end."""
        fids: dict[int, None] = {}
        for _ in range(_MAX_SEARCHED_DIRECTORY_COUNT):
            if not stack or len(fids) == max_count:
                break
            if page := self._pages.get(key := (point, stack.pop(), b"")):
                stack += [entry.fid for entry in reversed(page.directories)]
            elif key not in self._loads:
                fids[key[1]] = None
        return list(fids)

    def _is_absent(self, key: _PageKey) -> bool:
        return key not in self._loads and key not in self._pages

    def _get_page(self, key: _PageKey) -> Page | None:
        page = self._pages.get(key)
        return page if page and time.monotonic() < page.expiry_time else None

    def _load_pages(
        self, point: MountedPoint, fids: list[int], start: bytes, max_entry_count: int = 0
    ) -> asyncio.Future[dict[int, Page]]:
        def store_pages(load: asyncio.Future[dict[int, Page]]) -> None:
            for key in keys:
                self._loads.pop(key, None)
            if not load.cancelled() and not load.exception():
                self._pages.update({(point, fid, start): p for fid, p in load.result().items()})

        keys = [(point, fid, start) for fid in fids]
        load = point.submit_query(
            lambda tree: _read_pages(tree, BitMap64(fids), start, max_entry_count)
        )
        load.add_done_callback(store_pages)
        self._loads.update(dict.fromkeys(keys, load))
        return load


def _read_pages(
    tree: PointTree, fids: BitMap64, start: bytes, max_entry_count: int
) -> dict[int, Page]:
    """Return a page of the first directory, and of further ones up to about `max_entry_count`."""
    max_count = max(max_entry_count, PAGE_ENTRY_COUNT)
    frames, row_count = [], 0
    for frame in tree.view.list_entries(fids, (fids.min(), start)):
        frames.append(frame)
        if (row_count := row_count + frame.height) > max_count:
            break
    entries: dict[int, list[Entry]] = {fid: [] for fid in fids}
    next_names: dict[int, bytes] = {}
    if frames:
        rows = pl.concat(frames).head(max_count + 1)
        if rows.height > max_count:
            last_fid, name = rows["parent_fid", "name"].row(-1)
            rows, next_names = rows.head(-1), {last_fid: name}
            entries = {fid: [] for fid in fids if fid <= last_fid}
            if rows.filter(parent_fid=last_fid).height < PAGE_ENTRY_COUNT:
                rows = rows.remove(parent_fid=last_fid)
                del entries[last_fid]
        rows = tree.read_entries(rows)
        for fid, entry in zip(rows["parent_fid"].to_list(), iterate_entries(rows), strict=True):
            entries[fid].append(entry)
    damaged_fids = tree.find_damaged_listings(BitMap64(entries))
    expiry_time = time.monotonic() + _DAMAGED_PAGE_SECONDS if tree.damage else math.inf
    groups = group_files(itertools.chain.from_iterable(entries.values()))
    return {
        fid: Page(children, next_names.get(fid), fid in damaged_fids, expiry_time, groups)
        for fid, children in entries.items()
    }
