"""Entries and inodes that contradict each other, as after one shard was restored from a copy."""

import stat
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.ancestors import derive_values, read_ancestor_links
from fidsync.changelog.columns import ENTRY_SCHEMA, is_in_bitmap, to_bitmap
from fidsync.failback.source_state import SourceState
from fidsync.failback.writer import WriterClient
from fidsync.recovery.points.tree import Inode
from fidsync.repository.query.links import read_links
from fidsync.source.interface import Source
from fidsync.source.operations import OperationError, Remove
from fidsync.text import escape_text

UNCOUNTED_LINK = "a link to an inode that has more links than it counts"

Entry = tuple[int, bytes, int]  # Parent FID, name and FID.


class Inconsistencies:
    def __init__(self, source: Source, state: SourceState, writer: WriterClient) -> None:
        self.paths: set[bytes] = set()
        self._source = source
        self._state = state
        self._writer = writer
        self._listed_ancestor_fids = BitMap64()  # Their link is in the listing of their parent.

    def report_path(self, path: bytes, reason: str) -> None:
        if path not in self.paths:
            self.paths.add(path)
            self._writer.warn(f"{escape_text(path)} is {reason}")

    def remove_dangling_entry(self, entry: Entry, path: bytes) -> bool:
        """Return False if the source refuses, as a mount does for a name that it cannot look up."""
        # The restored shard can have given the FID to an inode of this pass.
        if not self._source.resolve_fids(BitMap64([entry[2]])):
            with suppress(OperationError):
                self._writer.execute_operations([Remove(*entry, None)])
                self.report_path(path, "without an inode on the source, so the entry was removed")
                return True
        self.report_path(path, "without an inode on the source, and cannot be removed")
        return False

    def select_listed(self, entries: Sequence[Entry]) -> set[Entry]:
        """Return the `entries` that the listings of the snapshot have."""
        rows = pl.DataFrame(entries, ENTRY_SCHEMA, orient="row")
        return set(self._filter_listed(rows).rows())

    def list_reachable_links(self, fids: BitMap64) -> set[Entry]:
        """Return the links to `fids` that have a path. An inode can name an absent entry."""
        links = read_ancestor_links(self._state.snapshot.list_links, fids)
        is_known = is_in_bitmap(self._listed_ancestor_fids)
        listed = self._filter_listed(links.filter(~is_known))
        self._listed_ancestor_fids |= to_bitmap(listed["fid"]) & to_bitmap(links["parent_fid"])
        links = pl.concat([links.filter(is_known), listed])
        reachable_fids = derive_values(links, None, lambda *_: None)
        return {link for link in links.rows() if link[0] in reachable_fids and link[2] in fids}

    def select_uncounted(self, entries: Sequence[Entry], inodes: dict[int, Inode]) -> set[Entry]:
        """Return the `entries` whose inode has more links than it counts, here or in the base.

        The removal of any of those links could destroy the data of the others.
        """
        if not (base := self._state.base) or not entries:
            return set()
        fids = BitMap64(fid for _, _, fid in entries)
        links = set(self._state.snapshot.list_links(fids).select(ENTRY_SCHEMA.names()).rows())
        counts = Counter(fid for _, _, fid in links)
        base_counts = Counter(read_links(base.view, fids)["fid"])
        base_inodes = base.view.read_inodes(BitMap64(f for f, n in base_counts.items() if n > 1))
        # The row of an unread file can precede some of its links.
        unread_counts = {fid: inodes[fid].link_count for fid in fids & self._state.unread_fids}
        shared_fids = {
            fid
            for fid, mode, link_count in base_inodes["fid", "mode", "link_count"].rows()
            if stat.S_ISDIR(mode) or base_counts[fid] > max(link_count, unread_counts.get(fid, 0))
        }

        def is_unknown_link(entry: Entry) -> bool:
            inode = inodes[entry[2]]
            link_count = 1 if stat.S_ISDIR(inode.mode) else inode.link_count
            return entry not in links and counts[inode.fid] >= link_count

        return {entry for entry in entries if entry[2] in shared_fids or is_unknown_link(entry)}

    def _filter_listed(self, links: pl.DataFrame) -> pl.DataFrame:
        pages = self._state.lookup_entries(links["parent_fid", "name"].rows())
        return links.join(
            pl.concat([ENTRY_SCHEMA.to_frame(), *pages]), ENTRY_SCHEMA.names(), "semi"
        )
