"""Frees a storage server's disk space by moving live data out of mostly dead log segments."""

from array import array
from collections import defaultdict

from msgspec.structs import replace

from fidsync.sim.database import Database
from fidsync.sim.extents import HOLE, Extent, Extents, StoredObject
from fidsync.sim.segments import OFFSET_BITS
from fidsync.sim.tables import Table

_MAX_LIVE_FRACTION = 0.5
_OBJECTS_PER_SLICE = 200


class Cleaner:
    def __init__(self, database: Database, objects: Table[int, StoredObject]) -> None:
        self._database = database
        self._objects = objects
        self._live_bytes: dict[int, int] = defaultdict(int)
        # By segment: at least the files that have data in it.
        self._fids: dict[int, array[int]] = defaultdict(lambda: array("q"))
        # Segments without live data, and the snapshots that may still refer to each.
        self._dead_segments: dict[int, set[str]] = {}
        for fid, stored in objects.rows.items():
            self.account_extents(fid, (), stored.extents)

    def account_extents(self, fid: int, removed_extents: Extents, added_extents: Extents) -> None:
        for extent in removed_extents:
            if extent.address != HOLE:
                self._live_bytes[extent.address >> OFFSET_BITS] -= extent.end - extent.start
        for extent in added_extents:
            if extent.address != HOLE:
                segment = extent.address >> OFFSET_BITS
                self._live_bytes[segment] += extent.end - extent.start
                self._fids[segment].append(fid)

    async def reclaim_space(self) -> None:
        database = self._database
        for segment, size in (await database.list_checkpointed_segments()).items():
            if segment not in self._dead_segments:
                if self._live_bytes[segment] <= _MAX_LIVE_FRACTION * size:
                    await self._evacuate_segment(segment)
            elif self._dead_segments[segment].isdisjoint(database.snapshots):
                await database.delete_segment(segment)
                del self._dead_segments[segment], self._live_bytes[segment], self._fids[segment]

    async def _evacuate_segment(self, segment: int) -> None:
        fids = set(self._fids[segment])
        async for page in self._database.slicer.iterate_pages(fids, _OBJECTS_PER_SLICE):
            for fid in page:
                if stored := self._objects.get(fid):
                    extents = tuple(
                        [self._move_extent(fid, old, segment) for old in stored.extents]
                    )
                    if extents != stored.extents:
                        self._objects.put(fid, replace(stored, extents=extents))
        self._dead_segments[segment] = set(self._database.snapshots)
        await self._database.commit()

    def _move_extent(self, fid: int, extent: Extent, segment: int) -> Extent:
        if extent.address >> OFFSET_BITS != segment:
            return extent
        data = self._database.log.read_payload(extent.address, extent.end - extent.start)
        moved_extent = replace(extent, address=self._database.log.append_payload(data))
        self.account_extents(fid, (extent,), (moved_extent,))
        return moved_extent
