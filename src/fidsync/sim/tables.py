"""In-memory tables with copy-on-write snapshots.

A snapshot starts empty, and receives the old value of each key at its first change. Values are
immutable, and None means absent.
"""

import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Generic, Protocol, TypeVar

from fidsync.source_errors import SnapshotMissingError

K = TypeVar("K")
V = TypeVar("V")
KeyT_contra = TypeVar("KeyT_contra", contravariant=True)
SnapshotT = TypeVar("SnapshotT")

# A directory's FID and a name, for example. The rows of one FID can be listed.
GroupKey = tuple[int, K]


class Rows(Protocol[KeyT_contra, V]):
    """A table, a snapshot of it, or a view of either."""

    def get(self, key: KeyT_contra, /) -> V | None: ...

    def put(self, key: KeyT_contra, value: V | None, /) -> None: ...


class Groups(Rows[GroupKey[K], V], Protocol[K, V]):
    def get_group(self, fid: int) -> Mapping[K, V]: ...

    def has_members(self, fid: int) -> bool: ...


class Snapshots(dict[str, SnapshotT]):
    def __missing__(self, name: str) -> SnapshotT:
        raise SnapshotMissingError(f"snapshot {name} does not exist")


class Table(Generic[K, V]):
    def __init__(self, key_type: Any, value_type: Any) -> None:
        self.change_type: Any = list[tuple[key_type, value_type | None]]
        self.changes: dict[K, V | None] = {}  # Not yet in the log.
        self.snapshots: Snapshots[TableSnapshot[K, V]] = Snapshots()
        self.rows: dict[K, V] = {}
        self.get = self.rows.get

    def put(self, key: K, value: V | None) -> None:
        for snapshot in self.snapshots.values():
            snapshot.overrides.setdefault(key, self.rows.get(key))
        self.changes[key] = value
        if value is None:
            self.rows.pop(key, None)
        else:
            self.rows[key] = value

    def count_rows(self) -> int:
        return len(self.rows)

    def copy_rows(self) -> Iterable[tuple[K, V]]:
        return self.rows.copy().items()

    def iterate_keys(self) -> Iterator[K]:
        """Yield at least once each key that has a row in this table or in a snapshot."""
        return itertools.chain(self.rows, *(each.overrides for each in self.snapshots.values()))

    def create_snapshot(self, name: str) -> None:
        self.snapshots[name] = TableSnapshot(self.rows)


class TableSnapshot(Generic[K, V]):
    def __init__(self, live_rows: dict[K, V]) -> None:
        self._live_rows = live_rows
        self.overrides: dict[K, V | None] = {}

    def get(self, key: K) -> V | None:
        return self.overrides.get(key, self._live_rows.get(key))

    def put(self, key: K, value: V | None) -> None:
        self.overrides[key] = value

    def copy_rows(self) -> Iterable[tuple[K, V | None]]:
        return self.overrides.copy().items()


class GroupTable(Generic[K, V]):
    def __init__(self, member_type: Any, value_type: Any) -> None:
        self.change_type: Any = list[tuple[tuple[int, member_type], value_type | None]]
        self.changes: dict[GroupKey[K], V | None] = {}
        self.snapshots: Snapshots[GroupTableSnapshot[K, V]] = Snapshots()
        self._groups: dict[int, dict[K, V]] = {}
        self._row_count = 0

    def get(self, key: GroupKey[K]) -> V | None:
        group = self._groups.get(key[0])
        return group.get(key[1]) if group else None

    def get_group(self, fid: int) -> Mapping[K, V]:
        return self._groups.get(fid, {})

    def has_members(self, fid: int) -> bool:
        return fid in self._groups

    def iterate_fids(self) -> Iterator[int]:
        """Yield at least once each FID that has a row in this table or in a snapshot."""
        return itertools.chain(self._groups, *(each.overrides for each in self.snapshots.values()))

    def put(self, key: GroupKey[K], value: V | None) -> None:
        fid, member = key
        group = self._groups.setdefault(fid, {})
        for snapshot in self.snapshots.values():
            snapshot.overrides.setdefault(fid, {}).setdefault(member, group.get(member))
        self.changes[key] = value
        self._row_count += (value is not None) - (member in group)
        if value is None:
            group.pop(member, None)
            if not group:
                del self._groups[fid]
        else:
            group[member] = value

    def count_rows(self) -> int:
        return self._row_count

    def copy_rows(self) -> Iterable[tuple[GroupKey[K], V]]:
        return _copy_groups(self._groups)

    def create_snapshot(self, name: str) -> None:
        self.snapshots[name] = GroupTableSnapshot(self)


class GroupTableSnapshot(Generic[K, V]):
    def __init__(self, live_table: GroupTable[K, V]) -> None:
        self._live_table = live_table
        self.overrides: dict[int, dict[K, V | None]] = {}

    def get(self, key: GroupKey[K]) -> V | None:
        live_value = self._live_table.get(key)
        return self.overrides.get(key[0], {}).get(key[1], live_value)

    def get_group(self, fid: int) -> Mapping[K, V]:
        group = dict(self._live_table.get_group(fid))
        for member, value in self.overrides.get(fid, {}).copy().items():
            if value is None:
                group.pop(member, None)
            else:
                group[member] = value
        return group

    def has_members(self, fid: int) -> bool:
        return bool(self.get_group(fid))

    def put(self, key: GroupKey[K], value: V | None) -> None:
        self.overrides.setdefault(key[0], {})[key[1]] = value

    def copy_rows(self) -> Iterable[tuple[GroupKey[K], V | None]]:
        return _copy_groups(self.overrides)


def _copy_groups(groups: dict[int, dict[K, V]]) -> Iterable[tuple[GroupKey[K], V]]:
    copies = [(fid, group.copy()) for fid, group in groups.items()]
    return (((fid, member), value) for fid, group in copies for member, value in group.items())
