"""Bulk reads of a shard's snapshots."""

import itertools
import secrets
import struct
import time
from array import array
from collections.abc import Iterator

import msgspec

from fidsync.errors import UnreachableError
from fidsync.sim import messages
from fidsync.sim.database import Database
from fidsync.sim.messages import EntryPage, InodeRows, ServerStats
from fidsync.sim.metadata.shard import Shard
from fidsync.source_errors import BatchTooLargeError

ENTRIES_PER_PAGE = 100_000

_CURSOR_TIMEOUT_SECONDS = 3600.0
_INODE_ROW = struct.Struct(f"{len(messages.INODE_COLUMNS)}q")

EntryChunk = tuple[bytes, list[bytes], bytes]  # Packed parent FIDs, names and packed FIDs.


class Listing(msgspec.Struct):
    snapshot_name: str
    entries: Iterator[tuple[int, bytes, int]]
    chunks: Iterator[EntryChunk] | None = None  # Further entries, which come from the base.
    expiry_time: float = 0.0


def check_variable_bytes(request: messages.ReadInodes, byte_count: int) -> None:
    if byte_count > request.max_variable_bytes and (fid_count := len(request.fids) // 8) > 1:
        raise BatchTooLargeError(f"the xattrs of {fid_count} inodes are too large")


class ShardReader:
    def __init__(self, database: Database, shard: Shard, stats: ServerStats) -> None:
        self._database = database
        self._shard = shard
        self._stats = stats
        self._listings: dict[int, Listing] = {}

    async def read_inodes(self, request: messages.ReadInodes) -> InodeRows:
        rows = bytearray()
        variable_fields, variable_bytes = [], 0
        fids = array("q", request.fids)
        get_inode = self._shard.open_snapshot(request.snapshot_name).inodes.get
        async for page in self._database.read_snapshot(request.snapshot_name, fids):
            for fid in page:
                inode = get_inode(fid)
                if inode is None or not inode.link_count:
                    continue
                rows += _INODE_ROW.pack(
                    fid,
                    inode.mode,
                    inode.uid,
                    inode.gid,
                    inode.link_count,
                    inode.device,
                    inode.atime_ns,
                    inode.mtime_ns,
                    inode.ctime_ns,
                    inode.utime_ns,
                )
                if inode.symlink_target or inode.xattrs:
                    xattrs = msgspec.msgpack.encode(inode.xattrs) if inode.xattrs else None
                    variable_fields.append((fid, inode.symlink_target, xattrs))
                    variable_bytes += len(inode.symlink_target or b"") + len(xattrs or b"")
                    check_variable_bytes(request, variable_bytes)
        self._stats.inodes_read += len(fids)
        return InodeRows(bytes(rows), variable_fields)

    async def list_links(self, request: messages.ListLinks) -> EntryPage:
        namespace = self._shard.open_snapshot(request.snapshot_name)
        links = namespace.iterate_links(array("q", request.fids))
        return await self._read_page(Listing(request.snapshot_name, links))

    async def start_listing(self, request: messages.ListEntries) -> EntryPage:
        table = self._shard.open_snapshot(request.snapshot_name).entries
        entries = (
            (parent_fid, name, fid)
            for parent_fid in array("q", request.fids)
            for name, fid in table.get_group(parent_fid).items()
        )
        return await self._read_page(Listing(request.snapshot_name, entries))

    async def continue_listing(self, request: messages.ContinueListing) -> EntryPage:
        self._database.require_snapshot(request.snapshot_name)
        listing = self._listings.pop(request.cursor, None)
        if listing is None:
            raise UnreachableError("the server restarted or timed out during a directory listing")
        return await self._read_page(listing)

    def discard_abandoned_listings(self) -> None:
        for cursor, listing in self._listings.copy().items():
            has_expired = time.monotonic() > listing.expiry_time
            if has_expired or listing.snapshot_name not in self._database.snapshots:
                self._listings.pop(cursor, None)

    async def _read_page(self, listing: Listing) -> EntryPage:
        parent_fids, names, fids = array("q"), [], array("q")
        entries = itertools.islice(listing.entries, ENTRIES_PER_PAGE)
        async for page in self._database.read_snapshot(listing.snapshot_name, entries):
            for parent_fid, name, fid in page:
                parent_fids.append(parent_fid)
                names.append(name)
                fids.append(fid)
        while listing.chunks and len(names) < ENTRIES_PER_PAGE:
            await self._database.slicer.yield_if_due()
            self._database.require_snapshot(listing.snapshot_name)
            if not (chunk := next(listing.chunks, None)):
                break
            parent_fids.frombytes(chunk[0])
            names += chunk[1]
            fids.frombytes(chunk[2])
        cursor = None
        if len(names) >= ENTRIES_PER_PAGE:
            cursor = secrets.randbits(63)
            listing.expiry_time = time.monotonic() + _CURSOR_TIMEOUT_SECONDS
            self._listings[cursor] = listing
        return EntryPage(parent_fids.tobytes(), names, fids.tobytes(), cursor)
