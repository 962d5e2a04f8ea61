"""A server's state: tables in memory, made durable by a write-ahead log and checkpoints.

All changes made between two `await` expressions go into one log frame, and are therefore atomic.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import zstandard

from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError
from fidsync.sim.disk import Checkpoint, lock_disk, read_checkpoint, write_checkpoint
from fidsync.sim.segments import SegmentLog
from fidsync.sim.slicing import TimeSlicer
from fidsync.sim.tables import GroupTable, Snapshots, Table

AnyTable = Table[Any, Any] | GroupTable[Any, Any]
T = TypeVar("T")
TableT = TypeVar("TableT", bound=AnyTable)

MIN_CHECKPOINT_INTERVAL_ROWS = 200_000

_PAYLOAD_BYTES_PER_ROW = 8192  # Recovery skips payloads, but cleaning needs a checkpoint.
_ROWS_PER_SLICE = 1000


class _Frame(msgspec.Struct, array_like=True):
    snapshot_names: list[str]  # The snapshots that exist when `changes` are applied.
    target_snapshot: str | None  # None for the live tables.
    changes: dict[str, msgspec.Raw]


class Database:
    def __init__(self, directory: Path, label: str, mount_seconds: float = 0) -> None:
        self._lock_descriptor = lock_disk(directory)
        self.slicer = TimeSlicer()
        self.log = SegmentLog(directory)
        self.snapshots = Snapshots[int]()  # Each refers only to payloads before its address.
        self.flush_callbacks: list[Callable[[], None]] = []  # Run before each frame is built.
        self.directory = directory
        self.label = label  # After recovery, the one that the disk was formatted with.
        self._mount_seconds = mount_seconds
        self._mount_times: dict[str, float] = {}  # When each snapshot becomes readable.
        self._compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
        self._tables: dict[str, AnyTable] = {}
        self._snapshot_tables: dict[str, AnyTable] = {}
        self._checkpoint_segment = 0
        self._replay_row_count = 0.0
        self.counters = self.add_table("counters", Table[str, int](str, int))

    async def aclose(self) -> None:
        await self.log.aclose()
        os.close(self._lock_descriptor)

    def add_table(self, name: str, table: TableT, in_snapshots: bool = False) -> TableT:
        self._tables[name] = table
        if in_snapshots:
            self._snapshot_tables[name] = table
        return table

    def recover_tables(self) -> None:
        checkpoint = read_checkpoint(self.directory, self.label)
        self.label = checkpoint.label
        self._checkpoint_segment = checkpoint.first_segment
        try:
            for frame in checkpoint.frames:
                self._replay_frame(frame)
            for payload_length, body in self.log.recover_frames(checkpoint.first_segment):
                self._count_replay_cost(self._replay_frame(body), payload_length)
        except zstandard.ZstdError as error:
            raise CorruptDataError(f"a frame in {self.directory} is corrupt: {error}") from error
        self.snapshots.update(dict.fromkeys(self.snapshots, self.log.end_address))

    def increment_counter(self, name: str) -> int:
        value = self.counters.get(name, 0) + 1
        self.counters.put(name, value)
        return value

    async def commit(self) -> None:
        """Wait until all changes so far are durable."""
        await self.log.wait_for_write()  # The changes made meanwhile then share one frame.
        self._log_changes()
        await self.log.sync_frames()

    @contextmanager
    def create_snapshot(self, name: str) -> Iterator[None]:
        """Create a snapshot, which the `with` block may modify."""
        self._log_changes()
        self._set_snapshots([*self.snapshots, name])
        yield
        for table_name, table in self._snapshot_tables.items():
            changes = {table_name: list(table.snapshots[name].copy_rows())}
            self.log.append_frame(self._encode_frame(self.snapshots, name, changes))

    def destroy_snapshot(self, name: str) -> None:
        """A crash before the next commit brings the snapshot back, with all its data."""
        self._log_changes()  # Pending payloads belong to the frame of their changes.
        if name in self.snapshots:
            self._set_snapshots([other for other in self.snapshots if other != name])
            self.log.append_frame(self._encode_frame(self.snapshots, None, {}))

    def require_snapshot(self, name: str) -> None:
        self.snapshots[name]

    async def read_snapshot(
        self, name: str, items: Iterable[T], items_per_slice: int = _ROWS_PER_SLICE
    ) -> AsyncIterator[list[T]]:
        """Yield `items` in slices, and fail if the snapshot is destroyed between two of them."""
        if (delay_seconds := self._mount_times.get(name, 0) - time.monotonic()) > 0:
            await asyncio.sleep(delay_seconds)
        async for page in self.slicer.iterate_pages(items, items_per_slice):
            self.require_snapshot(name)
            yield page
        self.require_snapshot(name)

    async def list_checkpointed_segments(self) -> dict[int, int]:
        """Return the size of each segment that is needed only for its payloads.

        A checkpoint is written first if replaying the log would take longer than loading one.
        """
        row_count = sum(table.count_rows() for table in self._tables.values())
        if self._replay_row_count >= max(MIN_CHECKPOINT_INTERVAL_ROWS, row_count):
            await self._write_checkpoint()
        sizes = self.log.segment_sizes
        return {segment: sizes[segment] for segment in sizes if segment < self._checkpoint_segment}

    async def delete_segment(self, segment: int) -> None:
        await self.commit()  # A crash must not bring back a reference to the segment.
        await self.log.delete_segment(segment)

    async def _write_checkpoint(self) -> None:
        """Copy the tables at once, then encode them while the server continues."""
        self._log_changes()
        first_segment = self.log.start_segment()
        self._replay_row_count = 0
        snapshot_names = list(self.snapshots)
        copies: list[tuple[str | None, str, Iterable[object]]] = [
            (None, name, table.copy_rows()) for name, table in self._tables.items()
        ]
        for name, table in self._snapshot_tables.items():
            copies += [(key, name, view.copy_rows()) for key, view in table.snapshots.items()]
        await self.commit()

        frames = []
        for target_snapshot, table_name, rows in copies:
            async for page in self.slicer.iterate_pages(rows, _ROWS_PER_SLICE):
                existing_names = snapshot_names if target_snapshot else []
                frames.append(
                    self._encode_frame(existing_names, target_snapshot, {table_name: page})
                )
        frames.append(self._encode_frame(snapshot_names, None, {}))
        checkpoint = Checkpoint(self.label, first_segment, frames)
        await asyncio.to_thread(write_checkpoint, self.directory, checkpoint)
        self._checkpoint_segment = first_segment

    def _log_changes(self) -> None:
        for flush_changes in self.flush_callbacks:
            flush_changes()
        changes = {}
        for name, table in self._tables.items():
            if table.changes:
                changes[name] = list(table.changes.items())
                table.changes.clear()
        if changes:
            payload_length = self.log.append_frame(
                self._encode_frame(self.snapshots, None, changes)
            )
            self._count_replay_cost(sum(map(len, changes.values())), payload_length)

    def _count_replay_cost(self, row_count: int, payload_length: int) -> None:
        self._replay_row_count += row_count + payload_length / _PAYLOAD_BYTES_PER_ROW

    def _encode_frame(
        self, snapshot_names: Iterable[str], target: str | None, changes: dict[str, list[Any]]
    ) -> bytes:
        encode = msgspec.msgpack.encode
        encoded_changes = {name: msgspec.Raw(encode(rows)) for name, rows in changes.items()}
        frame = _Frame(list(snapshot_names), target, encoded_changes)
        return self._compressor.compress(encode(frame))

    def _replay_frame(self, body: Buffer) -> int:
        """Apply a frame, and return its number of rows."""
        frame = msgspec.msgpack.decode(zstandard.decompress(body), type=_Frame)
        self._set_snapshots(frame.snapshot_names)
        row_count = 0
        for name, encoded_rows in frame.changes.items():
            table = self._tables[name]
            target = table.snapshots[frame.target_snapshot] if frame.target_snapshot else table
            rows = msgspec.msgpack.decode(encoded_rows, type=table.change_type)
            for key, value in rows:
                target.put(key, value)
            table.changes.clear()
            row_count += len(rows)
        return row_count

    def _set_snapshots(self, names: list[str]) -> None:
        for name in self.snapshots.keys() - names:
            del self.snapshots[name], self._mount_times[name]
            for table in self._snapshot_tables.values():
                del table.snapshots[name]
        for name in names - self.snapshots.keys():
            for table in self._snapshot_tables.values():
                table.create_snapshot(name)
            self.snapshots[name] = self.log.end_address
            self._mount_times[name] = time.monotonic() + self._mount_seconds
