"""A snapshot of the source, and what in it the backup site also has."""

import functools
import stat
from collections import defaultdict
from collections.abc import Iterable, Iterator

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.ancestors import derive_values, read_ancestor_links
from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    has_file_type,
    is_in_bitmap,
    select_fids,
    to_bitmap,
)
from fidsync.changelog.matching import LinkedPaths
from fidsync.failback.index import Copy, CopyIndex
from fidsync.recovery.points.point import IS_AVAILABLE, PointTree
from fidsync.recovery.points.reader import read_extents, read_file_rows
from fidsync.recovery.points.tree import Inode, iterate_inodes
from fidsync.repository.format.tables import ENTRIES, PARENTS
from fidsync.repository.query.damage import (
    find_damaged_directories,
    find_damaged_files,
    find_damaged_inodes,
    list_damage,
)
from fidsync.repository.query.links import read_links
from fidsync.repository.query.pending import PendingTree
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.source.interface import SkipReason, Source
from fidsync.source_errors import BatchTooLargeError

BATCH_INODE_COUNT = 20_000

_CHECKED_BATCH_BYTES = 64 << 30  # Their chunk rows are in memory.

Listings = defaultdict[int, dict[bytes, int]]  # Parent FID to name to FID.


class SourceState:
    """`base` is None unless the source has its FIDs, and `changed_fids` unless they are known.

    The data of `rewritten_fids` can differ from that of the base although its version does not.
    """

    def __init__(
        self,
        source: Source,
        snapshot_name: str,
        index: CopyIndex,
        base: PointTree | None = None,
        changed_fids: BitMap64 | None = None,
        rewritten_fids: BitMap64 | None = None,
    ) -> None:
        self.snapshot_name = snapshot_name
        self.snapshot = source.open_snapshot(snapshot_name)
        self.base = base
        self.changed_fids = changed_fids
        # The links to the changed inodes and to their ancestors.
        self.changed_links = read_ancestor_links(
            self.snapshot.list_links, changed_fids or BitMap64()
        )
        # In the directories of the base: the entries that differ from it. An absent one has FID 0.
        self.changed_entries = self._compare_listings()
        self.moved_links: set[tuple[int, bytes]] = set()  # Moved aside since the snapshot.
        self.released_fids = BitMap64()  # Among the inodes that were read. They cannot be hashed.
        self.unreadable_fids = BitMap64()  # Hashing failed, so they are replaced by new inodes.
        self.damaged_fids = BitMap64()  # The backup has lost some of their data.
        self.pending_fids = BitMap64()  # The subset that is only pending, or below what is.
        self.partial_view: View | None = None  # See `DirectoryChanges`.
        self.has_other_base = False  # Likewise.
        self.unconfirmed_fids = BitMap64()  # The subset of `damaged_fids` that has only that cause.
        self.is_former_primary = False  # Even then, a point of another epoch is no `base`.
        self._archived_fids = BitMap64()  # The subset whose archived version the base has.
        self._index = index
        self._rewritten_fids = rewritten_fids or BitMap64()

    @property
    def lacks_tree_point(self) -> bool:
        """Whether it is unknown which site has caused a difference from the tree."""
        return self.is_former_primary and (self.has_other_base or not self.base)

    @functools.cached_property
    def unread_fids(self) -> BitMap64:
        """The base has the name of such a file, but not its inode if it is new."""
        return PendingTree(self.base.view).unread_fids if self.base else BitMap64()

    @functools.cached_property
    def _pending_trees(self) -> list[tuple[View, PendingTree]]:
        views = filter(None, [self.base.view if self.base else None, self.partial_view])
        return [(view, PendingTree(view)) for view in views if not view.point.is_complete]

    def read_inodes(self, fids: BitMap64) -> dict[int, Inode]:
        if not fids:
            return {}
        try:
            if len(fids) <= BATCH_INODE_COUNT:
                self._record_released_files(rows := self.snapshot.read_inodes(fids))
                return _index_inodes(rows)
        except BatchTooLargeError:
            pass
        first_half = fids[: len(fids) // 2]
        return self.read_inodes(first_half) | self.read_inodes(fids - first_half)

    def read_base_inodes(self, fids: BitMap64) -> tuple[dict[int, Inode], BitMap64]:
        """Return the inodes that the base has completely, and the FIDs that it has in part.

        A file that the path rules exclude is neither.
        """
        if not self.base or not fids:
            return {}, BitMap64()
        stored_fids = to_bitmap(self.base.view.read_inodes(fids)["fid"])
        rows = self.base.read_inodes(stored_fids)
        if patterns := self.base.point.exclude_patterns:
            # Such a file can have data from before its exclusion, which no restore returns.
            paths = LinkedPaths(functools.partial(read_links, self.base.view), stored_fids)
            is_excluded = is_in_bitmap(paths.select_excluded(patterns))
            rows = rows.remove(is_excluded & ~has_file_type(stat.S_IFDIR))
            stored_fids = to_bitmap(rows["fid"])
        inodes = _index_inodes(rows.filter(IS_AVAILABLE, pl.col("data_version").is_not_null()))
        return inodes, (stored_fids | (fids & self.unread_fids)) - BitMap64(inodes)

    def list_directories(self, fids: BitMap64) -> Listings:
        listings = group_entries(self.snapshot.list_directories(fids) if fids else [])
        for parent_fid, listing in listings.items() if self.moved_links else ():
            for name in [name for name in listing if (parent_fid, name) in self.moved_links]:
                del listing[name]
        return listings

    def lookup_entries(self, links: list[tuple[int, bytes]]) -> Iterator[pl.DataFrame]:
        """Yield the entries of the snapshot that have one of the parent FIDs and names `links`."""
        keys = pl.DataFrame(links, list(ENTRY_SCHEMA.items())[:2], orient="row")
        for page in self.snapshot.list_directories(to_bitmap(keys["parent_fid"])) if links else ():
            yield page.select(ENTRY_SCHEMA.names()).join(keys, keys.columns, "semi")

    def select_replaceable(self, inodes: dict[int, Inode]) -> BitMap64:
        """Return the inodes whose content is that of the base, or was written by this failback.

        Only these may be overwritten or deleted.
        """
        base_inodes, _ = self.read_base_inodes(BitMap64(inodes))
        fids = BitMap64(
            fid
            for fid, inode in inodes.items()
            if fid not in self.damaged_fids and self._is_unmodified(inode, base_inodes.get(fid))
        )
        # A pass of an older point can have claimed a file that the base excludes.
        copied_fids = BitMap64(
            fid for fid in fids if fid not in base_inodes and not stat.S_ISDIR(inodes[fid].mode)
        )
        if self.base and copied_fids:
            view = self.base.view
            fids -= _select_excluded(view, to_bitmap(view.read_inodes(copied_fids)["fid"]))
        return fids

    def check_base_data(self, store: Store, inodes: Iterable[Inode]) -> None:
        """Read the backup's copy of files that the pass is about to overwrite or delete.

        A row in the index does not exempt a file: an earlier pass may have read none of its data.
        """
        modes = {inode.fid: inode.mode for inode in inodes}
        if not self.base or not modes:
            return
        view = self.base.view
        self.damaged_fids |= _select_lost_links(self.base, BitMap64(modes))
        leaf_fids = BitMap64(fid for fid, mode in modes.items() if not stat.S_ISDIR(mode))
        for partial_view, pending in self._pending_trees:
            self.pending_fids |= _select_unrestorable(partial_view, pending, leaf_fids)
        if self.partial_view:
            self.pending_fids |= _select_excluded(self.partial_view, leaf_fids) - _select_excluded(
                view, leaf_fids
            )
        self.damaged_fids |= self.pending_fids
        if self.has_other_base:
            stored_fids = to_bitmap(view.read_inodes(leaf_fids)["fid"])
            self.unconfirmed_fids |= stored_fids - self.damaged_fids
            self.damaged_fids |= stored_fids
            return
        if not (fids := BitMap64(fid for fid, mode in modes.items() if stat.S_ISREG(mode))):
            return
        # A recorded loss leaves no rows to read, and only files without a copy are compared.
        self.damaged_fids |= find_damaged_files(view, BitMap64(filter(self._index.get_copy, fids)))
        files = view.read_inodes(fids).filter(has_file_type(stat.S_IFREG))
        batch_index = pl.col("size").cum_sum() // _CHECKED_BATCH_BYTES
        for batch in files.with_columns(batch_index=batch_index).partition_by("batch_index"):
            try:
                extents = read_extents(store, read_file_rows(view, batch))
                self.damaged_fids |= BitMap64(item.fid for item in extents if item.data is None)
            except LOSS_ERRORS:  # A `chunks` run is lost, and can have rows of any of these files.
                self.damaged_fids |= to_bitmap(batch["fid"])

    def select_damaged(self, inodes: dict[int, Inode]) -> BitMap64:
        """Return the inodes that the backup has lost, unless a client is known to have written."""
        if not self.base:
            return BitMap64()
        view, fids = self.base.view, BitMap64(inodes)
        fids = (fids & self.damaged_fids) | find_damaged_files(view, fids)
        unknown_fids = find_damaged_inodes(view, fids)
        base_inodes = _index_inodes(view.read_inodes(fids - unknown_fids))
        return unknown_fids | BitMap64(
            fid for fid in base_inodes if self._is_unmodified(inodes[fid], base_inodes[fid])
        )

    def select_lost_directories(self, inodes: dict[int, Inode]) -> BitMap64:
        """Return the directories whose `inodes` row the base may have lost."""
        if not self.base or not self.base.damage:
            return BitMap64()
        fids = BitMap64(fid for fid, inode in inodes.items() if stat.S_ISDIR(inode.mode))
        return find_damaged_inodes(self.base.view, fids)

    def select_unconfirmed_directories(self, fids: BitMap64) -> BitMap64:
        """Return the directories in which the tree's point can have names that the base lacks."""
        if not self.base or not fids:
            return fids if self.lacks_tree_point else BitMap64()
        if self.has_other_base:
            return to_bitmap(self.base.view.read_inodes(fids)["fid"])
        return find_damaged_directories(self.base.view, fids)

    def has_base_link(self, parent_fid: int, name: bytes, fid: int) -> bool:
        """If the name may be in a lost `entries` run, the parent index decides."""
        assert self.base
        view = self.base.view
        if (
            self.base.damage
            and view.manifest.has_parent_index
            and not list_damage(view, PARENTS)
            and find_damaged_directories(view, BitMap64([parent_fid]))
        ):
            hints = view.read_rows(PARENTS, BitMap64([fid]))
            return (parent_fid, name) in hints["parent_fid", "name"].rows()
        return view.lookup_entry(parent_fid, name) == fid

    def is_removed_link(self, parent_fid: int, name: bytes) -> bool:
        """Return False for an absent name of `changed_entries` that a lost row had removed."""
        if not self.base or not self.base.damage:
            return True
        fid = self.base.view.lookup_entry(parent_fid, name)
        return bool(fid and self.has_base_link(parent_fid, name, fid))

    def record_creations(self) -> None:
        """Add the inodes to the index that an interrupted pass has created."""
        creations = self._index.list_creations()
        listings = self.list_directories(BitMap64(creation.parent_fid for creation in creations))
        self._index.commit_copies(
            Copy(fid, key, None, None, size, mtime_ns)
            for parent_fid, name, key, size, mtime_ns in creations
            if (fid := listings[parent_fid].get(name))
        )

    def record_data_versions(self) -> None:
        """Let the next pass detect even a write that keeps the size and the modification time."""
        for fids in split_fids(self._index.list_unversioned_fids()):
            copies = [
                copy._replace(data_version=str(inode.data_version))
                for inode in self.read_inodes(fids).values()
                if inode.data_version is not None  # The snapshot cannot read its objects.
                if (copy := self._index.get_copy(inode.fid)) and _is_intact_copy(copy, inode)
            ]
            self._index.commit_copies(copies)

    def _record_released_files(self, rows: pl.DataFrame) -> None:
        """A release by HSM changes the data version, but not the data."""
        if "skip_reason" not in rows:
            return
        rows = rows.filter(skip_reason=SkipReason.RELEASED.value)
        self.released_fids |= (fids := to_bitmap(rows["fid"]))
        if self.base and fids:
            rows = rows.join(self.base.view.read_inodes(fids), ["fid", "archive_version"], "semi")
            self._archived_fids |= to_bitmap(rows["fid"])

    def _is_unmodified(self, inode: Inode, base_inode: Inode | None) -> bool:
        if copy := self._index.get_copy(inode.fid):
            return _is_intact_copy(copy, inode)
        return self._has_base_content(inode, base_inode)

    def _has_base_content(self, inode: Inode, base_inode: Inode | None) -> bool:
        if not base_inode or get_content(inode) != get_content(base_inode):
            return False
        if not stat.S_ISREG(inode.mode):
            return True
        # A source that cannot list its changes may have been rolled back, and repeat versions.
        is_comparable = self.changed_fids is not None or inode.mtime_ns == base_inode.mtime_ns
        is_same_version = inode.data_version == base_inode.data_version
        is_same_version |= inode.fid in self._archived_fids
        is_same_version &= inode.fid not in self._rewritten_fids
        return is_comparable and is_same_version and inode.size == base_inode.size

    def _compare_listings(self) -> Listings:
        differences: Listings = defaultdict(dict)
        if not self.base or not self.changed_fids:
            return differences
        view = self.base.view
        directory_fids = select_fids(
            view.read_inodes(self.changed_fids), has_file_type(stat.S_IFDIR)
        )
        for fids in split_fids(directory_fids, 1000):
            listings, base_listings = self.snapshot.list_directories(fids), view.list_entries(fids)
            entries, base_entries = (
                pl.concat(
                    [ENTRY_SCHEMA.to_frame(), *(p.select(ENTRY_SCHEMA.names()) for p in pages)]
                )
                for pages in (listings, base_listings)
            )
            rows = entries.join(base_entries, ["parent_fid", "name"], "full", coalesce=True)
            rows = rows.filter(pl.col("fid").ne_missing(pl.col("fid_right")))
            differences |= group_entries([rows.with_columns(pl.col("fid").fill_null(0))])
        return differences


def get_content(inode: Inode) -> tuple[int, int, bytes | None]:
    """Return what cannot change during the life of an inode."""
    return stat.S_IFMT(inode.mode), inode.device, inode.symlink_target


def group_entries(pages: Iterable[pl.DataFrame]) -> Listings:
    listings: Listings = defaultdict(dict)
    for page in pages:
        for parent_fid, name, fid in page.select(ENTRY_SCHEMA.names()).iter_rows():
            listings[parent_fid][name] = fid
    return listings


def split_fids(fids: BitMap64, count: int = BATCH_INODE_COUNT) -> Iterator[BitMap64]:
    return (fids[start : start + count] for start in range(0, len(fids), count))


def _select_lost_links(base: PointTree, fids: BitMap64) -> BitMap64:
    """Return the stored `fids` that no restore can reach, because `entries` rows are lost."""
    if not list_damage(base.view, ENTRIES):
        return BitMap64()
    fids = to_bitmap(base.view.read_inodes(fids)["fid"])
    links = read_ancestor_links(functools.partial(read_links, base.view), fids)
    links = base.read_all_entries(links).filter(pl.col("mode").is_not_null())
    return fids - BitMap64(derive_values(links[ENTRY_SCHEMA.names()], None, lambda *_: None))


def _select_unrestorable(view: View, pending: PendingTree, fids: BitMap64) -> BitMap64:
    """Return the stored `fids` that are pending, or whose every path has a pending directory."""
    fids = to_bitmap(view.read_inodes(fids)["fid"])
    links = read_ancestor_links(functools.partial(read_links, view), fids)
    links = links.remove(is_in_bitmap(pending.fids))
    return fids - BitMap64(derive_values(links, None, lambda *_: None))


def _select_excluded(view: View, fids: BitMap64) -> BitMap64:
    paths = LinkedPaths(functools.partial(read_links, view), fids)
    return (fids & view.point.excluded_fids) | paths.select_excluded(view.point.exclude_patterns)


def _index_inodes(rows: pl.DataFrame) -> dict[int, Inode]:
    return {inode.fid: inode for inode in iterate_inodes(rows)}


def _is_intact_copy(copy: Copy, inode: Inode) -> bool:
    """Return False if another client has written to the inode."""
    if not stat.S_ISREG(inode.mode):
        return True
    if copy.data_version is not None:
        return copy.data_version == str(inode.data_version)
    is_incomplete = not stat.S_IMODE(inode.mode)
    is_unmodified = (inode.size, inode.mtime_ns) == (copy.previous_size, copy.previous_mtime_ns)
    return is_incomplete or is_unmodified or copy.has_final_state(inode)
