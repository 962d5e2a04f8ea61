"""The computed objects of one storage server, and the bulk reads of its snapshots."""

from collections.abc import Awaitable, Callable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fidsync.config import BaseConfig
from fidsync.encoding import Buffer
from fidsync.sim import messages
from fidsync.sim.base import contents
from fidsync.sim.base.hashing import Integers, Values
from fidsync.sim.base.overlay import ChangedFids, OverlayRows, split_chunks
from fidsync.sim.base.tree import REGULAR, BaseTree
from fidsync.sim.database import Database
from fidsync.sim.messages import OBJECT_COLUMNS, Ranges, ServerStats
from fidsync.sim.storage.extents import COMPUTED, FIRST_DATA_VERSION, Extent, StoredObject
from fidsync.sim.tables import Rows
from fidsync.sim.versions import TOMBSTONE_VERSION

_TOMBSTONE = StoredObject(version=TOMBSTONE_VERSION)


class BaseObjects:
    """Each bulk read computes the unchanged objects, and passes the others to `read_stored`."""

    def __init__(
        self, database: Database, config: BaseConfig, storage_index: int, stats: ServerStats
    ) -> None:
        self._database = database
        self._config = config
        self._storage_index = storage_index
        self._stats = stats
        self._tree = BaseTree(config)
        self.changed_fids = ChangedFids(self._tree)
        self.unreadable_fids = ChangedFids(self._tree)

    def create_view(self, table: Rows[int, StoredObject]) -> Rows[int, StoredObject]:
        return OverlayRows(table, self._compute_object, _TOMBSTONE, self.changed_fids)

    def estimate_bytes(self) -> int:
        file_count = self._config.file_count // self._config.storage_server_count
        return max(0, file_count - len(self.changed_fids)) * contents.MEAN_FILE_BYTES

    def compute_data(self, fid: int, size: int) -> bytes:
        return contents.compute_data(self._tree, np.array([fid]), np.array([size])).tobytes()

    async def read_objects(
        self,
        read_stored: Callable[[messages.ReadObjects], Awaitable[Buffer]],
        request: messages.ReadObjects,
    ) -> Buffer:
        name, requested_fids = request.snapshot_name, np.frombuffer(request.fids, np.int64)
        chunks, other_fids = await self.changed_fids.split_rows(
            self._database, name, requested_fids
        )
        parts = [await read_stored(replace(request, fids=other_fids))]
        async for [chunk] in self._database.read_snapshot(name, chunks, 1):
            fids = chunk[self._has_objects(chunk)]
            rows = np.zeros((len(fids), len(OBJECT_COLUMNS)), np.int64)
            rows[:, 0], rows[:, 1] = fids, contents.compute_sizes(self._tree, fids)
            rows[:, 2] = FIRST_DATA_VERSION
            parts.append(rows.tobytes())
        return b"".join(parts)

    async def list_ranges(
        self,
        read_stored: Callable[[messages.ListRanges], Awaitable[Ranges]],
        request: messages.ListRanges,
    ) -> Ranges:
        name = request.snapshot_name
        versions = np.frombuffer(request.versions, np.int64).reshape(-1, 2)
        chunks, other_versions = await self.changed_fids.split_rows(self._database, name, versions)
        stored = await read_stored(replace(request, versions=other_versions))
        parts = [stored.ranges]
        async for [chunk] in self._database.read_snapshot(name, chunks, 1):
            fids = chunk[self._has_objects(chunk[:, 0]) & (chunk[:, 1] < FIRST_DATA_VERSION), 0]
            columns = fids, np.zeros_like(fids), contents.compute_sizes(self._tree, fids)
            parts.append(np.stack(columns, axis=1).tobytes())
        return replace(stored, ranges=b"".join(parts))

    async def read_data(
        self,
        read_stored: Callable[[messages.ReadData], Awaitable[Buffer]],
        request: messages.ReadData,
    ) -> Buffer:
        ranges = np.frombuffer(request.ranges, np.int64).reshape(-1, 3)
        if not self._tree.is_reserved(ranges[:, 0]).any():
            return await read_stored(request)
        parts: list[Buffer] = []
        chunks = split_chunks(ranges)
        async for [chunk] in self._database.read_snapshot(request.snapshot_name, chunks, 1):
            fids, offsets, lengths = chunk.T.copy()
            is_computed = self._match_computed_ranges(fids, offsets, lengths)
            computed = contents.compute_data(self._tree, fids[is_computed], lengths[is_computed])
            self._stats.bytes_read += len(computed)
            stored: Buffer = b""
            if not is_computed.all():
                stored = await read_stored(replace(request, ranges=chunk[~is_computed].tobytes()))
            parts += _interleave_ranges(computed.data, memoryview(stored), lengths, is_computed)
        return b"".join(parts)

    def _match_computed_ranges(
        self, fids: Integers, offsets: Integers, lengths: Integers
    ) -> NDArray[np.bool_]:
        """Return whether each range is a prefix of an unchanged and readable object."""
        is_computed = self.changed_fids.match_computed(fids)
        is_computed &= self.unreadable_fids.match_computed(fids)
        is_computed[is_computed] = self._has_objects(fids[is_computed])
        is_computed &= (offsets == 0) & (lengths <= contents.compute_sizes(self._tree, fids))
        return is_computed

    def _compute_object(self, fid: int) -> StoredObject | None:
        if not (self._tree.is_reserved(fid) and self._has_objects(fid)):
            return None
        size = contents.compute_sizes(self._tree, fid)
        extent = Extent(0, size, COMPUTED, FIRST_DATA_VERSION)
        return StoredObject(size, FIRST_DATA_VERSION, extents=(extent,))

    def _has_objects(self, fids: Values) -> Values:
        """Return whether each reserved FID is a regular file whose home server is this one."""
        type_codes, _, exists = self._tree.decode_fids(fids)
        is_home = fids % self._config.storage_server_count == self._storage_index
        return exists & (type_codes == REGULAR) & is_home


def _interleave_ranges(
    computed: memoryview, stored: memoryview, lengths: Integers, is_computed: NDArray[np.bool_]
) -> list[memoryview]:
    """Return the data in the order of the ranges, as one slice for each run of either kind."""
    first_indexes = np.append(0, np.flatnonzero(np.diff(is_computed)) + 1)
    run_lengths = np.add.reduceat(lengths, first_indexes).tolist()
    parts, remaining = [], {True: computed, False: stored}
    for kind, length in zip(is_computed[first_indexes].tolist(), run_lengths, strict=True):
        parts.append(remaining[kind][:length])
        remaining[kind] = remaining[kind][length:]
    return parts
