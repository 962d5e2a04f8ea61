"""Frees a storage server's disk space.

A large dead extent becomes a hole in its log segment. For the rest, live data is moved out of
mostly dead segments, which can be deleted once a checkpoint covers them.
"""

from array import array
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from fidsync.sim.database import Database
from fidsync.sim.segments import OFFSET_BITS
from fidsync.sim.storage.extents import COMPUTED, HOLE, Extent, Extents, StoredObject
from fidsync.sim.tables import Table

_MAX_LIVE_FRACTION = 0.5
_MIN_HOLE_BYTES = 128 << 10
_OBJECTS_PER_SLICE = 200

_Readers = frozenset[object]  # The snapshot names and pins that may still refer to dead data.


class Cleaner:
    def __init__(self, database: Database, objects: Table[int, StoredObject]) -> None:
        self._database = database
        self._objects = objects
        self._live_bytes: dict[int, int] = defaultdict(int)
        # By segment: at least the files that have data in it.
        self._fids: dict[int, array[int]] = defaultdict(lambda: array("q"))
        self._pins: set[object] = set()
        self._dead_segments: dict[int, _Readers] = {}
        # The address and length of large dead extents, by segment and readers.
        self._dead_ranges: dict[tuple[int, _Readers], list[tuple[int, int]]] = {}
        for fid, stored in objects.rows.items():
            self.account_extents(fid, (), stored.extents)

    def account_extents(self, fid: int, removed_extents: Extents, added_extents: Extents) -> None:
        for extent in removed_extents:
            if extent.address not in (HOLE, COMPUTED):
                segment, length = extent.address >> OFFSET_BITS, extent.end - extent.start
                self._live_bytes[segment] -= length
                if length >= _MIN_HOLE_BYTES:
                    key = segment, self._list_readers(extent.address)
                    self._dead_ranges.setdefault(key, []).append((extent.address, length))
        for extent in added_extents:
            if extent.address != HOLE:
                segment = extent.address >> OFFSET_BITS
                self._live_bytes[segment] += extent.end - extent.start
                self._fids[segment].append(fid)

    def count_live_bytes(self) -> int:
        return sum(self._live_bytes.values())

    @contextmanager
    def pin_live_data(self) -> Iterator[None]:
        self._pins.add(pin := object())
        try:
            yield
        finally:
            self._pins.remove(pin)

    async def reclaim_space(self) -> None:
        database = self._database
        await self._discard_dead_ranges()
        for segment, size in (await database.list_checkpointed_segments()).items():
            if segment not in self._dead_segments:
                if self._live_bytes[segment] <= _MAX_LIVE_FRACTION * size:
                    await self._compact_segment(segment)
            elif not self._has_readers(self._dead_segments[segment]):
                await database.delete_segment(segment)
                del self._dead_segments[segment], self._live_bytes[segment], self._fids[segment]

    def _list_readers(self, address: int) -> _Readers:
        names = (name for name, end in self._database.snapshots.items() if address < end)
        return frozenset(names).union(self._pins)

    def _has_readers(self, readers: _Readers) -> bool:
        return not (readers.isdisjoint(self._database.snapshots) and readers.isdisjoint(self._pins))

    async def _discard_dead_ranges(self) -> None:
        log = self._database.log
        ready_ranges = [
            (segment, self._dead_ranges.pop((segment, readers)))
            for segment, readers in list(self._dead_ranges)
            if segment < log.last_segment and not self._has_readers(readers)
        ]
        await self._database.commit()  # A crash must not bring back a reference to the ranges.
        for segment, ranges in ready_ranges:
            if segment in log.segment_sizes:
                await log.discard_payloads(segment, ranges)

    async def _compact_segment(self, segment: int) -> None:
        fids = set(self._fids[segment])
        async for page in self._database.slicer.iterate_pages(fids, _OBJECTS_PER_SLICE):
            for fid in page:
                if stored := self._objects.get(fid):
                    extents = tuple(
                        [self._move_extent(fid, old, segment) for old in stored.extents]
                    )
                    if extents != stored.extents:
                        self._objects.put(fid, replace(stored, extents=extents))
        self._dead_segments[segment] = self._list_readers(segment << OFFSET_BITS)
        await self._database.commit()

    def _move_extent(self, fid: int, extent: Extent, segment: int) -> Extent:
        if extent.address >> OFFSET_BITS != segment:
            return extent
        data = self._database.log.read_payload(extent.address, extent.end - extent.start)
        moved_extent = replace(extent, address=self._database.log.append_payload(data))
        self.account_extents(fid, (extent,), (moved_extent,))
        return moved_extent
