"""A table that lists the rows changed since any cut, as the birth times of ZFS blocks do.

A row's version is the generation of the server's latest snapshot at the time of its last change.
The rows changed after the cut with generation G are therefore those with a version of at least G.
"""

from collections import defaultdict
from typing import TypeVar

from pyroaring import BitMap64

from fidsync.sim.database import Database
from fidsync.sim.messages import ChangedFids, ListChangedFids
from fidsync.sim.operations import Inode
from fidsync.sim.storage.extents import StoredObject
from fidsync.sim.tables import Table

V = TypeVar("V", Inode, StoredObject)

FIDS_PER_PAGE = 2_000_000
TOMBSTONE_VERSION = -1  # Of a row that hides a deleted inode or object of the base.


class VersionedTable(Table[int, V]):
    def __init__(self, database: Database, name: str, value_type: type[V]) -> None:
        super().__init__(int, value_type)
        self._database = database
        self._fids_by_version: dict[int, BitMap64] = defaultdict(BitMap64)
        database.add_table(name, self, in_snapshots=True)

    def load_state(self) -> None:
        """Sort the recovered versions. Later ones ascend, except for that of tombstones."""
        self._fids_by_version = defaultdict(BitMap64, sorted(self._fids_by_version.items()))

    def put(self, key: int, value: V | None) -> None:
        old_value = self.rows.get(key)
        if old_value is None or value is None or old_value.version != value.version:
            if old_value is not None:
                fids = self._fids_by_version[old_value.version]
                fids.remove(key)
                if not fids:
                    del self._fids_by_version[old_value.version]
            if value is not None:
                self._fids_by_version[value.version].add(key)
        Table.put(self, key, value)

    def count_tombstones(self) -> int:
        return len(self._fids_by_version.get(TOMBSTONE_VERSION, ()))

    async def list_changed_fids(self, request: ListChangedFids) -> ChangedFids:
        fids = BitMap64()
        for version in reversed(self._fids_by_version):
            if version == TOMBSTONE_VERSION:
                continue
            if version < request.generation:
                break
            fids |= self._fids_by_version[version]
        # The index describes the live rows, so correct it for those that the snapshot overrides.
        overrides = self.snapshots[request.snapshot_name].copy_rows()
        async for page in self._database.read_snapshot(request.snapshot_name, overrides):
            for fid, row in page:
                if row is not None and row.version >= request.generation:
                    fids.add(fid)
                else:
                    fids.discard(fid)
        if not request.start_index and len(fids) <= FIDS_PER_PAGE:
            return ChangedFids(fids.serialize(), None)
        end_index = request.start_index + FIDS_PER_PAGE
        page_fids = BitMap64(fids.to_array()[request.start_index : end_index])
        return ChangedFids(page_fids.serialize(), end_index if end_index < len(fids) else None)
