"""A write-ahead log in numbered segment files, with group commit.

A frame is a header, a payload and a body. Recovery replays the bodies. Payloads (file data and
change log records) stay where they were written, and are read by address: the segment number in
the high bits and the file offset in the low bits.
"""

import asyncio
import ctypes
import logging
import mmap
import os
import struct
import time
import zlib
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError
from fidsync.files import sync_directory
from fidsync.sim.operations import create_os_error

logger = logging.getLogger(__name__)

SEGMENT_BYTES = 32 << 20
OFFSET_BITS = 32

_MAX_INLINE_WRITE_BYTES = 256 << 10
_MAX_INLINE_SYNC_SECONDS = 0.0005  # A thread's measurement includes its wait for the GIL.
_OFFSET_MASK = (1 << OFFSET_BITS) - 1
_LIBC = ctypes.CDLL(None, use_errno=True)
_PUNCH_HOLE_MODE = 0x3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
_HEADER = struct.Struct("<III")  # Payload length, body length, CRC-32 of both.


class SegmentLog:
    def __init__(self, directory: Path) -> None:
        self.end_address = 0  # Of the next frame.
        self.durable_address = 0
        self.last_segment = 0  # The highest whose file durably exists.
        # Without the holes of discarded payloads.
        self.segment_sizes = {
            int(path.stem): _get_allocated_bytes(path)
            for path in sorted(directory.glob("*.segment"))
        }
        self._directory = directory
        self._payloads: list[Buffer] = []
        self._payload_length = 0
        self._queued_frames: deque[tuple[int, list[Buffer], bytes]] = deque()
        self._queued_address = 0
        self._write: asyncio.Future[None] | None = None
        self._mean_sync_seconds = 0.01  # Assume a disk until measured.
        self._file: BinaryIO | None = None
        self._mappings: dict[int, memoryview] = {}

    def recover_frames(self, first_segment: int) -> Iterator[tuple[int, memoryview]]:
        """Yield each frame's payload length and body, and discard a torn tail."""
        segments = [segment for segment in self.segment_sizes if segment >= first_segment]
        next_segment = first_segment + len(segments)
        if segments != list(range(first_segment, next_segment)):
            raise CorruptDataError(f"a log segment is missing from {self._directory}")
        for segment in segments:
            with self._get_path(segment).open("r+b") as file:
                data = memoryview(file.read()) if segment == segments[-1] else _map_file(file)
                offset = 0
                while frame := _parse_frame(data[offset:], is_last=segment == segments[-1]):
                    yield frame
                    offset += _HEADER.size + frame[0] + len(frame[1])
                if segment == segments[-1]:
                    file.truncate(offset)
                    os.fsync(file.fileno())
                elif offset != len(data):
                    raise CorruptDataError(f"{file.name} is corrupt at offset {offset}")
        sync_directory(self._directory)
        self.last_segment = next_segment - 1
        self.end_address = self.durable_address = next_segment << OFFSET_BITS

    def append_payload(self, data: Buffer) -> int:
        """Add `data` to the next frame, and return its address."""
        address = self.end_address + _HEADER.size + self._payload_length
        self._payloads.append(data)
        self._payload_length += len(data)
        return address

    def append_frame(self, body: bytes) -> int:
        """Queue a frame with the payloads added so far, and return their length."""
        payload_length = self._payload_length
        self._queued_frames.append((self.end_address, self._payloads, body))
        self._payloads, self._payload_length = [], 0
        self.end_address += _HEADER.size + payload_length + len(body)
        self._queued_address = self.end_address
        self.segment_sizes[self.end_address >> OFFSET_BITS] = self.end_address & _OFFSET_MASK
        if self.end_address & _OFFSET_MASK >= SEGMENT_BYTES:
            self.start_segment()
        return payload_length

    def start_segment(self) -> int:
        """Make the next frame the first of a segment, and return that segment's number."""
        self.end_address = (self.end_address + _OFFSET_MASK) & ~_OFFSET_MASK
        return self.end_address >> OFFSET_BITS

    async def sync_frames(self, address: int | None = None) -> None:
        """Make the queued frames durable, or those before `address`. Callers share each sync."""
        address = self._queued_address if address is None else min(address, self._queued_address)
        while self.durable_address < address:
            if self._write is None or self._write.done():
                self._write = asyncio.create_task(self._run_write())
            await self.wait_for_write()

    async def wait_for_write(self) -> None:
        if self._write:
            await asyncio.shield(self._write)

    def read_payload(self, address: int, length: int) -> memoryview:
        """Return durable bytes. A mapping saves one system call per file."""
        segment, offset = address >> OFFSET_BITS, address & _OFFSET_MASK
        mapping = self._mappings.get(segment)
        if mapping is None or len(mapping) < offset + length:
            with self._get_path(segment).open("rb") as file:
                mapping = _map_file(file)
            if len(mapping) < offset + length:
                raise CorruptDataError(f"{file.name} ends before offset {offset + length}")
            self._mappings[segment] = mapping
        return mapping[offset : offset + length]

    async def discard_payloads(self, segment: int, ranges: list[tuple[int, int]]) -> None:
        """Free the whole pages of each address and length. `segment` must not be the last."""

        def punch_holes() -> None:
            with path.open("r+b") as file:
                for address, length in ranges:
                    padding = -address % mmap.PAGESIZE
                    aligned_length = (length - padding) // mmap.PAGESIZE * mmap.PAGESIZE
                    offset = (address & _OFFSET_MASK) + padding
                    _punch_hole(file.fileno(), offset, aligned_length)

        path = self._get_path(segment)
        await asyncio.to_thread(punch_holes)
        self.segment_sizes[segment] = _get_allocated_bytes(path)

    async def delete_segment(self, segment: int) -> None:
        self._mappings.pop(segment, None)
        await asyncio.to_thread(self._get_path(segment).unlink)
        del self.segment_sizes[segment]

    async def aclose(self) -> None:
        await self.sync_frames()
        self._close_file()

    def _close_file(self) -> None:
        if self._file:
            self._file.close()

    async def _run_write(self) -> None:
        """Passing the GIL to a thread and back costs more than a small write to a fast device."""
        is_small = self._queued_address - self.durable_address < _MAX_INLINE_WRITE_BYTES
        if is_small and self._mean_sync_seconds < _MAX_INLINE_SYNC_SECONDS:
            self._write_or_exit()
        else:
            await asyncio.to_thread(self._write_or_exit)

    def _write_or_exit(self) -> None:
        try:
            self._write_frames()
        except OSError as error:
            # Memory is now ahead of the disk, and a repeated fsync can falsely succeed.
            logger.critical("cannot write the log", extra={"error": str(error)})
            os._exit(1)

    def _get_path(self, segment: int) -> Path:
        return self._directory / f"{segment:010}.segment"

    def _write_frames(self) -> None:
        queued_address = self._queued_address
        while self._queued_frames and self._queued_frames[0][0] < queued_address:
            address, payloads, body = self._queued_frames.popleft()
            if self._file is None or not address & _OFFSET_MASK:
                self._sync_file()  # Only the last segment may have a torn tail.
                self._close_file()
                self._file = self._get_path(address >> OFFSET_BITS).open("xb", buffering=1 << 18)
                sync_directory(self._directory)
                self.last_segment = address >> OFFSET_BITS
            parts, checksum = [*payloads, body], 0
            for part in parts:
                checksum = zlib.crc32(part, checksum)
            self._file.write(_HEADER.pack(sum(map(len, payloads)), len(body), checksum))
            self._file.writelines(parts)
        self._sync_file()
        self.durable_address = queued_address

    def _sync_file(self) -> None:
        if self._file:
            self._file.flush()
            start_time = time.monotonic()
            os.fdatasync(self._file.fileno())
            duration = time.monotonic() - start_time
            self._mean_sync_seconds = 0.95 * self._mean_sync_seconds + 0.05 * duration


def _map_file(file: BinaryIO) -> memoryview:
    size = os.fstat(file.fileno()).st_size
    return memoryview(mmap.mmap(file.fileno(), size, prot=mmap.PROT_READ) if size else b"")


def _punch_hole(descriptor: int, offset: int, length: int) -> None:
    """Unlike `mmap.madvise`, this releases the GIL."""
    if _LIBC.fallocate(
        descriptor, _PUNCH_HOLE_MODE, ctypes.c_int64(offset), ctypes.c_int64(length)
    ):
        raise create_os_error(ctypes.get_errno())


def _get_allocated_bytes(path: Path) -> int:
    return path.stat().st_blocks * 512


def _parse_frame(data: memoryview, is_last: bool) -> tuple[int, memoryview] | None:
    """Only the last segment can be torn. The others can have holes, so their CRCs do not apply."""
    if len(data) < _HEADER.size:
        return None
    payload_length, body_length, checksum = _HEADER.unpack_from(data)
    parts = data[_HEADER.size :][: payload_length + body_length]
    is_complete = body_length and len(parts) == payload_length + body_length
    if not is_complete or (is_last and zlib.crc32(parts) != checksum):
        return None
    return payload_length, parts[payload_length:]
