"""Frees a storage server's disk space by moving live data out of mostly dead log segments."""

from collections import defaultdict

from msgspec.structs import replace

from fidsync.sim.database import Database
from fidsync.sim.extents import Extent, StoredObject
from fidsync.sim.segments import OFFSET_BITS
from fidsync.sim.tables import Table

MIN_GARBAGE_BYTES = 64 << 20

# A pass scans all objects, so the garbage that it waits for grows with their number.
_GARBAGE_BYTES_PER_OBJECT = 512
_MAX_LIVE_FRACTION = 0.5
_OBJECTS_PER_LOCK_HOLD = 200


class Cleaner:
    def __init__(self, database: Database, objects: Table[int, StoredObject]) -> None:
        # An estimate of the data replaced since the last pass. The first pass runs at start-up.
        self.garbage_bytes = float("inf")
        self._database = database
        self._objects = objects
        # Segments without live data, and the snapshots that may still refer to each.
        self._dead_segments: dict[int, set[str]] = {}

    def reclaim_space(self) -> None:
        database = self._database
        if database.is_checkpoint_due():
            database.write_checkpoint()
        threshold = max(MIN_GARBAGE_BYTES, _GARBAGE_BYTES_PER_OBJECT * len(self._objects.rows))
        if self.garbage_bytes >= threshold:
            self.garbage_bytes = 0
            self._clean_segments()
        for segment, snapshot_names in list(self._dead_segments.items()):
            if segment < database.checkpoint_segment and snapshot_names.isdisjoint(
                database.snapshots
            ):
                database.commit()  # The destruction of the snapshots must be durable first.
                database.log.delete_segment(segment)
                del self._dead_segments[segment]

    def _clean_segments(self) -> None:
        log = self._database.log
        with self._database.open_transaction():
            active_segment = log.end_address >> OFFSET_BITS
            rows = self._objects.copy_rows()
        live_bytes: dict[int, int] = defaultdict(int)
        fids: dict[int, list[int]] = defaultdict(list)
        for fid, stored in rows:
            for extent in stored.extents:
                segment = extent.address >> OFFSET_BITS
                live_bytes[segment] += extent.end - extent.start
                fids[segment].append(fid)
        for segment in log.list_segments():
            if (
                segment < active_segment
                and segment not in self._dead_segments
                and live_bytes[segment] <= _MAX_LIVE_FRACTION * log.get_segment_size(segment)
            ):
                self._evacuate_segment(segment, list(dict.fromkeys(fids[segment])))

    def _evacuate_segment(self, segment: int, fids: list[int]) -> None:
        for start in range(0, len(fids), _OBJECTS_PER_LOCK_HOLD):
            with self._database.lock:
                for fid in fids[start : start + _OBJECTS_PER_LOCK_HOLD]:
                    if stored := self._objects.get(fid):
                        extents = [self._move_extent(extent, segment) for extent in stored.extents]
                        self._objects.put(fid, replace(stored, extents=tuple(extents)))
        with self._database.open_transaction():
            self._dead_segments[segment] = set(self._database.snapshots)

    def _move_extent(self, extent: Extent, segment: int) -> Extent:
        if extent.address >> OFFSET_BITS != segment:
            return extent
        data = self._database.log.read_payload(extent.address, extent.end - extent.start)
        return replace(extent, address=self._database.log.append_payload(data))
