"""The requests of a storage server.

Each change carries the barrier generation of the latest snapshot as its data version. Generations
increase on all servers alike, so one number, the maximum over a file's servers, separates the
changes before a snapshot from those after it.
"""

import errno
import functools
import struct
from array import array
from collections.abc import AsyncIterator, Iterable, Sequence

from msgspec.structs import replace

from fidsync.changelog.fid import format_fid
from fidsync.changelog.tails import TAIL_COLUMNS, hash_tail
from fidsync.config import SimulatorConfig
from fidsync.encoding import Buffer
from fidsync.rpc.router import Handlers
from fidsync.sim import messages, operations
from fidsync.sim.database import Database
from fidsync.sim.messages import ExecuteBatch, Ranges
from fidsync.sim.operations import Query, StorageOperation, create_os_error
from fidsync.sim.peers import Peers
from fidsync.sim.service import Outcomes, PeriodicTask, Service, try_query
from fidsync.sim.storage.cleaner import Cleaner
from fidsync.sim.storage.extents import (
    COMPUTED,
    FIRST_DATA_VERSION,
    HOLE,
    Extent,
    Extents,
    StoredObject,
    clip_extent,
    find_overlap,
    replace_extents,
)
from fidsync.sim.tables import Rows, Table
from fidsync.sim.versions import VersionedTable
from fidsync.source_errors import UnreadableFileError

_BYTES_PER_SLICE = 256 << 10
_DESTRUCTIONS_PER_SLICE = 300
_MERGE_BLOCK_BYTES = 128 << 10
_EMPTY_OBJECT = StoredObject()
_OBJECT_ROW = struct.Struct(f"{len(messages.OBJECT_COLUMNS)}q")
_RANGE = struct.Struct("3q")
_TAIL = struct.Struct(f"{len(TAIL_COLUMNS)}q")


class StorageService(Service):
    def __init__(self, database: Database, source: SimulatorConfig, peers: Peers) -> None:
        super().__init__(database, source, peers)
        self._objects = VersionedTable(database, "objects", StoredObject)
        self._unreadable_fids = database.add_table("unreadable", Table[int, bool](int, bool))
        database.recover_tables()
        self._objects.load_state()
        self._cleaner = Cleaner(database, self._objects)
        self._data_version = database.counters.get("data_version", FIRST_DATA_VERSION)
        self._base = None
        if self.base_config:
            from fidsync.sim.base.objects import BaseObjects

            self._base = BaseObjects(database, self.base_config, ~peers.server_id, self.stats)
            self._base.changed_fids.add_fids(self._objects.iterate_keys())
            self._base.unreadable_fids.add_fids(self._unreadable_fids.rows)
        self._live_objects = self._create_view(self._objects)
        self.barrier.blocks_changes = source.barrier_stops_storage
        self.barrier.last_generation = self._data_version

    def get_handlers(self) -> Handlers:
        handlers: Handlers = {
            **super().get_handlers(),
            messages.FreezeAndSnapshot: self._freeze_and_snapshot,
            messages.EvictClient: lambda request: self.evict_client(request.client_id),
            messages.DestroyObjects: self._destroy_objects,
            messages.ReadObjects: self._read_objects,
            messages.ListRanges: self._list_ranges,
            messages.ListChangedFids: self._objects.list_changed_fids,
            messages.ReadData: self._read_data,
            messages.HashTails: self._hash_tails,
        }
        if not (base := self._base):
            return handlers
        return {
            **handlers,
            messages.ReadObjects: functools.partial(base.read_objects, self._read_objects),
            messages.ListRanges: functools.partial(base.list_ranges, self._list_ranges),
            messages.ReadData: functools.partial(base.read_data, self._read_data),
        }

    def list_periodic_tasks(self) -> list[PeriodicTask]:
        return [self._cleaner.reclaim_space]

    async def execute_modifications(self, batch: ExecuteBatch, outcomes: Outcomes) -> None:
        await self.apply_operations(
            batch, outcomes, lambda _, operation: self._modify_object(operation, batch.time_ns)
        )

    async def execute_queries(self, queries: Sequence[Query]) -> list[object]:
        objects = {
            query.fid: self._live_objects.get(query.fid) or _EMPTY_OBJECT
            for query in queries
            if isinstance(query, StorageOperation)
        }
        with self._cleaner.pin_live_data():
            await self.database.commit()  # Data is readable only once it is durable.
        return [
            try_query(functools.partial(self._execute_query, objects), query) for query in queries
        ]

    def count_files(self) -> int:
        return len(self._objects.rows)

    def get_stats(self) -> messages.ServerStats:
        self.stats.data_bytes = self._cleaner.count_live_bytes()
        self.stats.data_bytes += self._base.estimate_bytes() if self._base else 0
        return super().get_stats()

    def _freeze_and_snapshot(self, request: messages.FreezeAndSnapshot) -> None:
        if self.barrier.generation != request.generation:
            self.freeze_server(request.generation, request.timeout_seconds)
        self.create_snapshot(messages.CreateSnapshot(request.name, request.generation, {}))

    def complete_snapshot(self, request: messages.CreateSnapshot) -> None:
        self._data_version = max(self._data_version, request.generation)
        self.database.counters.put("data_version", self._data_version)

    def _create_view(self, table: Rows[int, StoredObject]) -> Rows[int, StoredObject]:
        return self._base.create_view(table) if self._base else table

    def _open_snapshot(self, name: str) -> Rows[int, StoredObject]:
        return self._create_view(self._objects.snapshots[name])

    def _execute_query(self, objects: dict[int, StoredObject], query: Query) -> object:
        match query:
            case operations.GetObject(fid):
                stored = objects[fid]
                return stored.size, stored.write_time_ns, stored.is_striped
            case operations.Read(fid, offset, length):
                if fid in self._unreadable_fids.rows:
                    raise create_os_error(errno.EIO)
                return self._read_range(fid, objects[fid], offset, length)
        raise create_os_error(errno.EOPNOTSUPP)

    def _modify_object(self, operation: StorageOperation, time_ns: int) -> int:
        fid = operation.fid
        if isinstance(operation, operations.SetUnreadable):
            self._unreadable_fids.put(fid, operation.is_unreadable or None)
            if self._base:
                self._base.unreadable_fids.add_fid(fid)
            return 0
        stored = self._live_objects.get(fid) or _EMPTY_OBJECT
        if self._base and stored.extents and stored.extents[0].address == COMPUTED:
            address = self.database.log.append_payload(self._base.compute_data(fid, stored.size))
            stored = replace(stored, extents=(replace(stored.extents[0], address=address),))
            self._cleaner.account_extents(fid, (), stored.extents)
        extents, version = stored.extents, self._data_version
        if isinstance(operation, operations.Write):
            extents = self._insert_extent(fid, extents, self._store_data(extents, operation))
            size = max(stored.size, operation.offset + len(operation.data))
        elif isinstance(operation, operations.Truncate):
            size = operation.size
            if extents and size < min(stored.size, extents[-1].end):
                hole = Extent(size, extents[-1].end, HOLE, version)
                extents = self._insert_extent(fid, extents, hole)
        else:
            if not stored.is_striped:
                stored = replace(stored, is_striped=True, version=version, striped_version=version)
                self._live_objects.put(fid, stored)
            return 0
        time_ns = max(time_ns, stored.write_time_ns + 1)
        stored = StoredObject(
            size, version, time_ns, stored.is_striped, extents, stored.striped_version
        )
        self._live_objects.put(fid, stored)
        return int(stored.is_striped)

    def _insert_extent(self, fid: int, extents: Extents, extent: Extent) -> Extents:
        overlap = find_overlap(extents, extent.start, extent.end)
        replacement = replace_extents(extents[overlap], extent)
        dead_parts = [clip_extent(old, extent.start, extent.end) for old in extents[overlap]]
        self._cleaner.account_extents(fid, tuple(dead_parts), (extent,))
        return extents[: overlap.start] + replacement + extents[overlap.stop :]

    def _store_data(self, extents: Extents, write: operations.Write) -> Extent:
        """Log the data, merged with preceding extents of similar length in the same block.

        Small appends thereby leave a logarithmic number of extents per block.
        """
        log = self.database.log
        start = write.offset
        data: Buffer = write.data
        while start % _MERGE_BLOCK_BYTES:
            overlap = extents[find_overlap(extents, start - 1, start)]
            if not overlap or not HOLE < overlap[0].address < log.durable_address:
                break
            previous = clip_extent(overlap[0], start - start % _MERGE_BLOCK_BYTES, start)
            length = previous.end - previous.start
            fills_block = start % _MERGE_BLOCK_BYTES + len(data) >= _MERGE_BLOCK_BYTES
            if length > 2 * len(data) and not fills_block:
                break
            start, data = previous.start, bytes(log.read_payload(previous.address, length)) + data
        return Extent(start, start + len(data), log.append_payload(data), self._data_version)

    def _read_range(self, fid: int, stored: StoredObject | None, start: int, length: int) -> Buffer:
        extents, end = (stored or _EMPTY_OBJECT).extents, start + length
        if extents and end > extents[0].end:
            extents = extents[find_overlap(extents, start, end)]
        if extents:
            first = extents[0]
            if first.address == COMPUTED and self._base:
                return self._base.compute_data(fid, first.end)[start:end].ljust(length, b"\0")
            if first.start <= start and end <= first.end and first.address != HOLE:
                return self.database.log.read_payload(first.address + start - first.start, length)
        data = bytearray(length)
        for extent in extents[find_overlap(extents, start, end)]:
            if extent.address != HOLE:
                part = clip_extent(extent, start, end)
                payload = self.database.log.read_payload(part.address, part.end - part.start)
                data[part.start - start : part.end - start] = payload
        return data

    async def _destroy_objects(self, request: messages.DestroyObjects) -> list[int]:
        self.require_membership()
        striped_fids = []
        slicer = self.database.slicer
        async for page in slicer.iterate_pages(request.fids, _DESTRUCTIONS_PER_SLICE):
            await self.barrier.wait_for_thaw()
            for fid in page:
                stored = self._live_objects.get(fid)
                if stored and stored.is_striped:
                    striped_fids.append(fid)
                if stored and (request.includes_striped or not stored.is_striped):
                    self._live_objects.put(fid, None)
                    self._cleaner.account_extents(fid, stored.extents, ())
        await self.database.commit()
        return striped_fids

    async def _read_objects(self, request: messages.ReadObjects) -> Buffer:
        rows = bytearray()
        get_object = self._open_snapshot(request.snapshot_name).get
        fids = array("q", request.fids)
        async for page in self.database.read_snapshot(request.snapshot_name, fids):
            for fid in page:
                if row := get_object(fid):
                    rows += _OBJECT_ROW.pack(
                        fid, row.size, row.version, row.write_time_ns, row.is_striped
                    )
        return rows

    async def _list_ranges(self, request: messages.ListRanges) -> Ranges:
        ranges = bytearray()
        striped_versions = []
        get_object = self._open_snapshot(request.snapshot_name).get
        versions = struct.iter_unpack("2q", request.versions)
        async for page in self.database.read_snapshot(request.snapshot_name, versions):
            for fid, version in page:
                stored = get_object(fid) or _EMPTY_OBJECT
                if stored.is_striped:
                    # While the file had one stripe, its snapshot may have omitted the other
                    # servers, whose versions then lag. All that they have of it is new.
                    is_new = 0 <= version < stored.striped_version
                    striped_versions.append((fid, 0 if is_new else version))
                start = end = 0  # Adjacent extents are one range, as they are for SEEK_HOLE.
                for extent in stored.extents:
                    if extent.address != HOLE if version < 0 else extent.data_version > version:
                        if extent.start > end:
                            ranges += _RANGE.pack(fid, start, end - start) if end else b""
                            start = extent.start
                        end = extent.end
                ranges += _RANGE.pack(fid, start, end - start) if end else b""
        return Ranges(bytes(ranges), striped_versions)

    async def _read_data(self, request: messages.ReadData) -> Buffer:
        parts = self._read_ranges(request.snapshot_name, _RANGE.iter_unpack(request.ranges))
        data = bytearray()
        async for _, part in parts:
            data += part
        return data

    async def _hash_tails(self, request: messages.HashTails) -> bytes:
        parts = self._read_ranges(request.snapshot_name, _TAIL.iter_unpack(request.tails))
        return b"".join([hash_tail(part, row[-1]) async for row, part in parts])

    async def _read_ranges(
        self, snapshot_name: str, rows: Iterable[tuple[int, ...]]
    ) -> AsyncIterator[tuple[tuple[int, ...], Buffer]]:
        """Yield each row, which starts with a FID, an offset and a length, with its data."""
        await self.database.log.sync_frames(self.database.snapshots[snapshot_name])
        slice_bytes = 0
        get_object = self._open_snapshot(snapshot_name).get
        async for page in self.database.read_snapshot(snapshot_name, rows):
            for row in page:
                fid, offset, length = row[:3]
                if fid in self._unreadable_fids.rows:
                    raise UnreadableFileError(f"cannot read file {format_fid(fid)}: I/O error")
                yield row, self._read_range(fid, get_object(fid), offset, length)
                self.stats.bytes_read += length
                if (slice_bytes := slice_bytes + length) >= _BYTES_PER_SLICE:
                    slice_bytes = 0
                    await self.database.slicer.yield_if_due()
                    self.database.require_snapshot(snapshot_name)
