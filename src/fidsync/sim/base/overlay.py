"""Views that combine a table, or a snapshot of it, with the computed rows below it.

The table has the changed rows of the base, and a tombstone for each deleted one. Tombstones are
ordinary values, so the log, checkpoints and snapshots need not know of the base.
"""

import abc
from array import array
from collections.abc import Callable, Iterable, Mapping
from typing import Generic, TypeVar

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap64

from fidsync.sim.base.hashing import Integers
from fidsync.sim.base.tree import BaseTree
from fidsync.sim.database import Database
from fidsync.sim.tables import GroupKey, Groups, Rows
from fidsync.sim.versions import TOMBSTONE_VERSION, V

K = TypeVar("K")
GroupValue = TypeVar("GroupValue", int, bool)

ROWS_PER_CHUNK = 8192  # NumPy computes so many rows within a time slice, and in the L2 cache.


class ChangedFids:
    """At least the FIDs of the base that have a row in a table or in any of its snapshots.

    A snapshot is immutable, so a FID that is absent at any later time has its computed row in it.
    """

    def __init__(self, tree: BaseTree) -> None:
        self._tree = tree
        self._fids = BitMap64()

    def __len__(self) -> int:
        return len(self._fids)

    def add_fid(self, fid: int) -> bool:
        """Add `fid` if it belongs to the base, and return whether it does."""
        is_reserved: bool = self._tree.is_reserved(fid)
        if is_reserved:
            self._fids.add(fid)
        return is_reserved

    def add_fids(self, fids: Iterable[int]) -> None:
        values = np.fromiter(fids, np.int64)
        self._fids |= _to_bitmap(np.sort(values[self._tree.is_reserved(values)]))

    def match_computed(self, fids: Integers) -> NDArray[np.bool_]:
        """Return whether each FID belongs to the base and is unchanged."""
        is_computed: NDArray[np.bool_] = self._tree.is_reserved(fids)
        if self._fids and (changed_fids := _to_bitmap(fids[is_computed]) & self._fids):
            values = np.frombuffer(changed_fids.to_array(), np.int64)
            is_computed &= values.take(values.searchsorted(fids), mode="clip") != fids
        return is_computed

    async def split_rows(
        self, database: Database, snapshot_name: str, rows: Integers
    ) -> tuple[list[Integers], bytes]:
        """Return chunks of the `rows` whose first column is a computed FID, and the other rows."""
        chunks, other_parts = [], []
        async for [chunk] in database.read_snapshot(snapshot_name, split_chunks(rows), 1):
            is_computed = self.match_computed(chunk if chunk.ndim == 1 else chunk[:, 0])
            if is_computed.all():
                chunks.append(chunk)
                continue
            other_parts.append(chunk[~is_computed].tobytes())
            if is_computed.any():
                chunks.append(chunk[is_computed])
        return chunks, b"".join(other_parts)


def split_chunks(rows: Integers) -> list[Integers]:
    return [rows[start : start + ROWS_PER_CHUNK] for start in range(0, len(rows), ROWS_PER_CHUNK)]


def _to_bitmap(fids: Integers) -> BitMap64:
    return BitMap64(array("Q", fids.tobytes()))


class OverlayRows(Generic[V]):
    def __init__(
        self,
        table: Rows[int, V],
        compute_row: Callable[[int], V | None],
        tombstone: V,
        changed_fids: ChangedFids,
    ) -> None:
        self._table: Rows[int, V] = table
        self._compute_row: Callable[[int], V | None] = compute_row
        self._tombstone: V = tombstone
        self._changed_fids = changed_fids

    def get(self, fid: int, /) -> V | None:
        if (row := self._table.get(fid)) is None:
            return self._compute_row(fid)
        return None if row.version == TOMBSTONE_VERSION else row

    def put(self, fid: int, row: V | None, /) -> None:
        if self._changed_fids.add_fid(fid) and row is None:
            row = self._tombstone
        self._table.put(fid, row)


class OverlayGroups(abc.ABC, Generic[K, GroupValue]):
    """The tombstone is the only false value, and exists only for a computed member."""

    def __init__(self, table: Groups[K, GroupValue], tombstone: GroupValue) -> None:
        self._table: Groups[K, GroupValue] = table
        self._tombstone: GroupValue = tombstone

    @abc.abstractmethod
    def compute_value(self, fid: int, member: K) -> GroupValue | None: ...

    @abc.abstractmethod
    def compute_group(self, fid: int) -> dict[K, GroupValue]: ...

    def count_computed_members(self, fid: int) -> int:
        return len(self.compute_group(fid))

    def get(self, key: GroupKey[K], /) -> GroupValue | None:
        value = self._table.get(key)
        return self.compute_value(*key) if value is None else value or None

    def put(self, key: GroupKey[K], value: GroupValue | None, /) -> None:
        if value is None and self.compute_value(*key):
            value = self._tombstone
        self._table.put(key, value)

    def get_group(self, fid: int) -> Mapping[K, GroupValue]:
        group = {**self.compute_group(fid), **self._table.get_group(fid)}
        return {member: value for member, value in group.items() if value}

    def has_members(self, fid: int) -> bool:
        group = self._table.get_group(fid)
        return len(group) < self.count_computed_members(fid) or any(group.values())
