"""Writing the data of regular files, with holes preserved."""

import errno
import os
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import polars as pl

from fidsync.recovery.points.reader import Extent, read_extents
from fidsync.recovery.syscalls import punch_hole
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.store.base import Store

_PAGE_BYTES = 4096


class Content(NamedTuple):
    """The data of a file, or of a range of it, in offset order."""

    present_ranges: list[tuple[int, int]]  # Start and end of what the destination already has.
    extents: list[Extent]


def load_contents(store: Store, rows: pl.DataFrame, is_present: pl.Expr) -> dict[int, Content]:
    """Group chunk `rows` by FID, with the data of those that do not match `is_present`."""
    contents: dict[int, Content] = defaultdict(lambda: Content([], []))
    for fid, offset, length in rows.filter(is_present)["fid", "offset", "length"].iter_rows():
        contents[fid].present_ranges.append((offset, offset + length))
    for extent in read_extents(store, rows.filter(~is_present)):
        contents[extent.fid].extents.append(extent)
    return contents


def discard_stale_data(descriptor: int, start: int, end: int, content: Content) -> None:
    """Make bytes `start` to `end` read as zeros, except for `content.present_ranges`."""
    for present_start, present_end in [*content.present_ranges, (end, end)]:
        if present_start > start:
            _zero_range(descriptor, start, present_start)
        start = present_end


def write_content(descriptor: int, size: int, content: Content) -> int:
    """Write into the zeros of a file of `size` bytes. Return the last write's end offset."""
    end_offset = 0
    for extent in content.extents:
        data = extent.get_intact_data()[: size - extent.offset]
        for start, end in _find_nonzero_ranges(data, -extent.offset % _PAGE_BYTES):
            while start < end:
                start += os.pwrite(descriptor, data[start:end], extent.offset + start)
            end_offset = extent.offset + end
    return end_offset


def read_nonzero_data(descriptor: int, offset: int, end: int) -> Iterator[tuple[int, bytes]]:
    """Yield the offset and data of the blocks of a local file that are not holes or zeros."""
    while offset < end:
        try:
            offset = os.lseek(descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
            return
        length = min(BLOCK_BYTES - offset % BLOCK_BYTES, end - offset)
        if length <= 0 or not (data := os.pread(descriptor, length, offset)):
            return
        if data != bytes(len(data)):  # Not every file system reports its holes.
            yield offset, data
        offset += len(data)


def _zero_range(descriptor: int, start: int, end: int) -> None:
    try:
        punch_hole(descriptor, start, end - start)
    except OSError as error:
        if error.errno not in (errno.ENOTSUP, errno.ENOSYS):  # Lustre on ZFS before 2.18, NFS 3.
            raise
        for offset, data in read_nonzero_data(descriptor, start, end):
            data_end = offset + len(data)
            while offset < data_end:
                offset += os.pwrite(descriptor, bytes(data_end - offset), offset)


def _find_nonzero_ranges(data: bytes, first_page_offset: int) -> Iterator[tuple[int, int]]:
    """Cover `data` except its whole pages of zeros, which is how a chunk stores a hole."""
    page_count, tail_bytes = divmod(len(data) - first_page_offset, _PAGE_BYTES)
    if page_count <= 0:
        yield 0, len(data)
        return
    words = np.frombuffer(data, np.uint64, page_count * _PAGE_BYTES // 8, first_page_offset)
    is_nonzero = words.reshape(page_count, -1).max(axis=1) != 0
    is_data = np.concatenate(([False, first_page_offset > 0], is_nonzero, [tail_bytes > 0, False]))
    bounds = (np.flatnonzero(np.diff(is_data)) - 1) * _PAGE_BYTES + first_page_offset
    yield from bounds.clip(0, len(data)).reshape(-1, 2).tolist()
