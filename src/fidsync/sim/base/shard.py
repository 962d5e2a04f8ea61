"""A shard whose tables have a base below them, and the bulk reads of its snapshots."""

import functools
import itertools
from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fidsync.changelog.fid import ROOT_FID
from fidsync.config import BaseConfig
from fidsync.sim import messages
from fidsync.sim.base.contents import TOP_DIRECTORY_NAME
from fidsync.sim.base.hashing import Integers
from fidsync.sim.base.namespace import BaseNamespace, EntryColumns
from fidsync.sim.base.overlay import ChangedFids, OverlayGroups, OverlayRows, split_chunks
from fidsync.sim.base.tree import BaseTree
from fidsync.sim.database import Database
from fidsync.sim.messages import INODE_COLUMNS, EntryPage, InodeRows, ServerStats
from fidsync.sim.metadata.namespace import Entry, NamespaceTables
from fidsync.sim.metadata.reader import EntryChunk, Listing, ShardReader, check_variable_bytes
from fidsync.sim.metadata.shard import Shard
from fidsync.sim.operations import Inode, ListDirectory, Query
from fidsync.sim.peers import Peers
from fidsync.sim.tables import GroupKey, Groups
from fidsync.sim.versions import TOMBSTONE_VERSION

_TOMBSTONE = Inode(0, 0, 0, 0, 0, 0, 0, 0, 0, b"", version=TOMBSTONE_VERSION)


class _OverlayEntries(OverlayGroups[bytes, int]):
    def __init__(
        self, table: Groups[bytes, int], base: BaseNamespace, changed_fids: ChangedFids
    ) -> None:
        super().__init__(table, 0)
        self._base = base
        self._changed_fids = changed_fids

    def put(self, key: GroupKey[bytes], value: int | None, /) -> None:
        self._changed_fids.add_fid(key[0])
        super().put(key, value)

    def compute_value(self, fid: int, member: bytes) -> int | None:
        return self._base.find_entry(fid, member)

    def compute_group(self, fid: int) -> dict[bytes, int]:
        return dict(itertools.chain.from_iterable(_iterate_directory(self._base, fid)))

    def count_computed_members(self, fid: int) -> int:
        return self._base.count_entries(fid)


class _OverlayLinks(OverlayGroups[Entry, bool]):
    def __init__(self, table: Groups[Entry, bool], base: BaseNamespace) -> None:
        super().__init__(table, False)
        self._base = base

    def compute_value(self, fid: int, member: Entry) -> bool | None:
        return self.compute_group(fid).get(member)

    def compute_group(self, fid: int) -> dict[Entry, bool]:
        return {link: True} if (link := self._base.find_second_link(fid)) else {}


class BaseShard(Shard):
    def __init__(
        self, database: Database, peers: Peers, clock_skew_seconds: float, config: BaseConfig
    ) -> None:
        self._tree = BaseTree(config)
        self.base = BaseNamespace(self._tree, peers.server_id)
        self.changed_inodes = ChangedFids(self._tree)  # A change of a link changes its inode too.
        self.changed_directories = ChangedFids(self._tree)  # Those with rows of entries.
        super().__init__(database, peers, clock_skew_seconds)

    def create_views(self, tables: NamespaceTables) -> NamespaceTables:
        return NamespaceTables(
            OverlayRows(tables.inodes, self.base.get_inode, _TOMBSTONE, self.changed_inodes),
            _OverlayEntries(tables.entries, self.base, self.changed_directories),
            _OverlayLinks(tables.other_links, self.base),
        )

    def load_state(self) -> None:
        self.changed_inodes.add_fids(self._inodes.iterate_keys())
        self.changed_directories.add_fids(self._entries.iterate_fids())
        if not self._database.counters.get("grant_number"):
            self._database.counters.put("grant_number", self._tree.grant_count)
        super().load_state()

    def create_root(self, root: Inode) -> None:
        super().create_root(replace(root, link_count=root.link_count + 1))
        self._entries.put((ROOT_FID, TOP_DIRECTORY_NAME), self.base.top_fid)

    def count_inodes(self) -> int:
        computed_count = self._tree.count_inodes(self._shard_index) - len(self.changed_inodes)
        return computed_count + super().count_inodes() - self._inodes.count_tombstones()

    def get_entry_table(self, snapshot_name: str) -> Groups[bytes, int]:
        """Return the entries that differ from the base, with 0 for each that was removed."""
        return self._entries.snapshots[snapshot_name]

    async def execute_queries(self, queries: Sequence[Query]) -> list[object]:
        results = await super().execute_queries(queries)
        for index, (query, result) in enumerate(zip(queries, results, strict=True)):
            if isinstance(query, ListDirectory) and isinstance(result, dict):
                results[index] = await self._complete_listing(query.fid, result)
        return results

    async def _complete_listing(self, fid: int, changes: dict[bytes, int]) -> dict[bytes, int]:
        """Apply a copy of the table's rows to the computed entries, which can take seconds."""
        if not self.base.count_entries(fid):
            return changes
        entries: dict[bytes, int] = {}
        for chunk in _iterate_directory(self.base, fid):
            entries.update(chunk)
            await self._database.slicer.yield_if_due()
        entries |= changes
        for name, child_fid in changes.items():
            if not child_fid:
                del entries[name]
        return entries


class BaseShardReader(ShardReader):
    """Computes the unchanged rows in chunks, and leaves the others to `ShardReader`."""

    _shard: BaseShard

    def __init__(self, database: Database, shard: BaseShard, stats: ServerStats) -> None:
        super().__init__(database, shard, stats)
        self._base = shard.base

    async def read_inodes(self, request: messages.ReadInodes) -> InodeRows:
        chunks, other_fids = await self._split_fids(self._shard.changed_inodes, request)
        stored = await super().read_inodes(replace(request, fids=other_fids))
        if not chunks:
            return stored
        stored_rows = np.frombuffer(stored.rows, np.int64).reshape(-1, len(INODE_COLUMNS))
        stored_fids, start = stored_rows[:, 0].copy(), 0
        parts, variable_fields = [], stored.variable_fields
        async for [fids] in self._database.read_snapshot(request.snapshot_name, chunks, 1):
            rows, fields = self._base.read_inodes(fids)
            variable_fields += fields
            if (end := int(stored_fids.searchsorted(fids[-1]))) > start:
                rows = np.concatenate([rows, stored_rows[start:end]])
                rows, start = rows.take(rows[:, 0].argsort(kind="stable"), axis=0), end
            parts.append(rows.data)
            self._stats.inodes_read += len(fids)
        lengths = (len(target or b"") + len(xattrs or b"") for _, target, xattrs in variable_fields)
        check_variable_bytes(request, sum(lengths))
        return InodeRows(b"".join([*parts, stored_rows[start:].data]), variable_fields)

    async def list_links(self, request: messages.ListLinks) -> EntryPage:
        chunks, other_fids = await self._split_fids(self._shard.changed_inodes, request)
        namespace = self._shard.open_snapshot(request.snapshot_name)
        stored = namespace.iterate_links(array("q", other_fids))
        computed = itertools.chain.from_iterable(map(self._base.iterate_links, chunks))
        return await self._read_page(Listing(request.snapshot_name, stored, _pack_chunks(computed)))

    async def start_listing(self, request: messages.ListEntries) -> EntryPage:
        chunks, other_fids = await self._split_fids(self._shard.changed_directories, request)
        table = self._shard.get_entry_table(request.snapshot_name)
        stored = (
            (parent_fid, name, fid)
            for parent_fid in array("q", other_fids)
            for name, fid in table.get_group(parent_fid).items()
            if fid
        )
        changed_chunks = split_chunks(self._base.select_reserved(other_fids))
        get_group = functools.lru_cache(1)(table.get_group)  # A directory can span many chunks.
        computed = itertools.chain(
            self._iterate_entries(chunks),
            (_omit_overridden(get_group, each) for each in self._iterate_entries(changed_chunks)),
        )
        return await self._read_page(Listing(request.snapshot_name, stored, _pack_chunks(computed)))

    def _iterate_entries(self, chunks: list[Integers]) -> Iterator[EntryColumns]:
        for fids in chunks:
            yield from self._base.iterate_entries(fids)
            yield fids[:0], [], fids[:0]  # Ends a time slice even if no FID has entries.

    async def _split_fids(
        self,
        changed_fids: ChangedFids,
        request: messages.ReadInodes | messages.ListLinks | messages.ListEntries,
    ) -> tuple[list[Integers], bytes]:
        fids = np.frombuffer(request.fids, np.int64)
        return await changed_fids.split_rows(self._database, request.snapshot_name, fids)


def _iterate_directory(base: BaseNamespace, fid: int) -> Iterator[Iterable[tuple[bytes, int]]]:
    if base.count_entries(fid):
        for _, names, fids in base.iterate_entries(np.array([fid])):
            yield zip(names, fids.tolist(), strict=True)


def _omit_overridden(
    get_group: Callable[[int], Mapping[bytes, int]], columns: EntryColumns
) -> EntryColumns:
    parent_fids, names, fids = columns
    starts, is_overridden = np.flatnonzero(np.diff(parent_fids, prepend=0)).tolist(), bytearray()
    for start, end in itertools.pairwise([*starts, len(names)]):
        is_overridden.extend(map(get_group(parent_fids.item(start)).__contains__, names[start:end]))
    is_kept = ~np.frombuffer(is_overridden, np.bool_)
    return parent_fids[is_kept], list(itertools.compress(names, is_kept.data)), fids[is_kept]


def _pack_chunks(chunks: Iterable[EntryColumns]) -> Iterator[EntryChunk]:
    return ((parent_fids.tobytes(), names, fids.tobytes()) for parent_fids, names, fids in chunks)
