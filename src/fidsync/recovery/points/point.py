"""The tree of one point as recovery presents it.

Entries that the point's path rules exclude are absent. Entries that are pending, damaged or
inconsistent have an `omission`, so that no caller takes wrong content for that of the cut.
"""

import enum
import stat
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    has_file_type,
    is_in_bitmap,
    to_bitmap,
    to_series,
)
from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import FidsyncError
from fidsync.recovery.points.rules import PathRules
from fidsync.recovery.points.tree import (
    Inode,
    PathNotFoundError,
    batch_pages,
    get_directory_fids,
    is_invalid_entry,
    iterate_inodes,
    reject_entries,
    reject_invalid_inodes,
)
from fidsync.repository.format.catalog import Catalog, get_point_ids
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.tables import ENTRIES, INODES, PARENTS, PENDING
from fidsync.repository.query.damage import (
    drop_damaged_entries,
    find_damaged_directories,
    find_damaged_files,
    find_damaged_inodes,
    list_damage,
)
from fidsync.repository.query.pending import PendingTree
from fidsync.repository.query.resolution import lookup_names, split_path
from fidsync.repository.query.view import View
from fidsync.text import escape_text, quote_path

IS_AVAILABLE = pl.col("omission").is_null()

# Of a directory whose `inodes` row is lost. Only root can reach the intact entries below it.
PLACEHOLDER_MODE = stat.S_IFDIR | 0o700
_PLACEHOLDER_FIELDS = {"mode": PLACEHOLDER_MODE, "link_count": 1} | dict.fromkeys(
    [
        "uid",
        "gid",
        "size",
        "device",
        "atime_ns",
        "mtime_ns",
        "ctime_ns",
        "data_version",
        "point_id",
    ],
    0,
)


class OmittedError(FidsyncError):
    """A point lacks the content of a path."""


class Omission(enum.StrEnum):
    PENDING = "pending"
    DAMAGED = "damaged in the backup"
    NO_INODE = "without an inode in the backup"
    SECOND_LINK = "a second link to a directory"
    EXCLUDED = "excluded"  # Only `read_all_entries` returns such entries.


IS_EXCLUDED = pl.col("omission").eq_missing(Omission.EXCLUDED.value)


class Entry(NamedTuple):
    name: bytes
    fid: int
    inode: Inode | None  # None if the attributes are omitted too.
    omission: str | None

    def get_inode(self) -> Inode:
        if self.inode is None:
            raise OmittedError(f"{escape_text(self.name or b'/')} is {self.omission}")
        return self.inode


class PointTree:
    """Thread-safe."""

    def __init__(
        self, view: View, *, applies_rules: bool = True, accepts_unread: bool = False
    ) -> None:
        """With `accepts_unread`, an unread inode has its stored rows, which can be outdated."""
        self.view = view
        self.point = view.point
        self.rules = PathRules.from_view(view, self.point.exclude_patterns if applies_rules else [])
        self.damage = list_damage(view)
        pending = PendingTree(view)
        self._pending_fids = pending.fids - pending.unread_fids if accepts_unread else pending.fids
        self._unread_fids = BitMap64() if accepts_unread else pending.unread_fids
        self._rules_lock = threading.Lock()

    def read_inodes(self, fids: BitMap64) -> pl.DataFrame:
        """Return a row for each FID, with `omission`. Omitted attributes are null."""
        return self._read_inodes(fids, BitMap64())

    def read_entries(self, entries: pl.DataFrame) -> pl.DataFrame:
        """Return `parent_fid`, `name` and the `read_inodes` row of each included entry."""
        rows = self.read_all_entries(entries)
        return rows.remove(IS_EXCLUDED) if self.rules.may_match else rows

    def read_all_entries(self, entries: pl.DataFrame) -> pl.DataFrame:
        """Like `read_entries`, with the entries that the path rules exclude."""
        entries = entries.select(ENTRY_SCHEMA.names())
        reject_entries(entries.filter(is_invalid_entry()), "has an invalid name or FID")
        inodes = self._read_inodes(to_bitmap(entries["fid"]), self._find_unconfirmed_fids(entries))
        rows = entries.join(inodes, on="fid", how="left", maintain_order="left")
        if not self.rules.may_match:
            return rows
        with self._rules_lock:
            is_excluded = self.rules.match_entries(rows, enters_matches=False)
        if_excluded = pl.when(is_excluded).then(pl.lit(Omission.EXCLUDED.value))
        return rows.with_columns(omission=if_excluded.otherwise("omission"))

    def find_damaged_listings(self, directory_fids: BitMap64) -> BitMap64:
        """Return the directories that may have lost entries, or have placeholder attributes."""
        damaged_fids = find_damaged_directories(self.view, directory_fids)
        return damaged_fids | find_damaged_inodes(self.view, directory_fids)

    def lookup_entry(self, parent: Entry, name: bytes) -> Entry | None:
        if parent.inode is None:
            return Entry(name, parent.fid, None, parent.omission)
        if (fid := self.view.lookup_entry(parent.fid, name)) is None:
            is_lost = self._may_be_lost(parent.fid, name)
            return Entry(name, parent.fid, None, Omission.DAMAGED) if is_lost else None
        entries = pl.DataFrame([(parent.fid, name, fid)], ENTRY_SCHEMA, orient="row")
        return next(iterate_entries(self.read_entries(entries)), None)

    def resolve_path(self, path: bytes) -> Entry:
        """Symlinks are not followed."""
        root = self.read_inodes(BitMap64([ROOT_FID])).with_columns(name=pl.lit(b""))
        entry, names = next(iterate_entries(root)), split_path(path)
        for name in names:
            if child := self.lookup_entry(entry, name):
                entry = child
            elif len(lookup_names(self.view, names)) > len(names):
                raise PathNotFoundError(
                    f"{escape_text(path)} is excluded from point {self.point.point_id} by "
                    f"paths.exclude = {self.point.exclude_patterns}"
                )
            else:
                raise PathNotFoundError(
                    f"{quote_path(escape_text(path))} does not exist in point "
                    f"{self.point.point_id}; `fidsync history` lists the points that contain it"
                )
        return entry

    def list_directory(self, fid: int, start: bytes = b"") -> Iterator[Entry]:
        """Yield the entries from the name `start` on, sorted by name."""
        for page in self.view.list_entries(BitMap64([fid]), (fid, start)):
            yield from iterate_entries(self.read_entries(page))

    def walk_directories(
        self,
        directory_fids: BitMap64,
        select_directories: Callable[[BitMap64], BitMap64] = lambda fids: fids,
    ) -> Iterator[pl.DataFrame]:
        """Yield the `read_entries` rows of everything below `directory_fids`, parents first.

        After each batch, `select_directories` chooses its subdirectories to descend into.
        """
        visited_fids = directory_fids.copy()
        while directory_fids:
            next_fids = BitMap64()
            for entries in batch_pages(self.view.list_entries(directory_fids)):
                rows = omit_second_links(self.read_entries(entries), visited_fids)
                yield rows
                next_fids |= select_directories(get_directory_fids(rows))
            directory_fids = next_fids

    def _read_inodes(self, fids: BitMap64, unconfirmed_fids: BitMap64) -> pl.DataFrame:
        view, pending_fids = self.view, self._pending_fids & fids
        damaged_fids = unconfirmed_fids | find_damaged_inodes(view, fids)
        inodes = view.read_inodes(fids - damaged_fids - self._unread_fids)
        reject_invalid_inodes(inodes)
        if not self.damage and not pending_fids and inodes.height == len(fids):
            return inodes.with_columns(omission=pl.lit(None, pl.String))
        lost_fids = damaged_fids - unconfirmed_fids - pending_fids
        if directory_fids := self._select_directories(lost_fids):
            placeholders = to_series(directory_fids).to_frame().with_columns(**_PLACEHOLDER_FIELDS)
            inodes = pl.concat([inodes, INODES.conform_rows(placeholders).select(inodes.columns)])
            damaged_fids -= directory_fids
        has_data = has_file_type(stat.S_IFREG) & (pl.col("size") > 0)
        damaged_fids |= find_damaged_files(view, to_bitmap(inodes.filter(has_data)["fid"]))
        rows = to_series(fids).to_frame().join(inodes, "fid", "left", maintain_order="left")
        return rows.with_columns(
            omission=pl.when(is_in_bitmap(damaged_fids))
            .then(pl.lit(Omission.DAMAGED.value))
            .when(is_in_bitmap(pending_fids))
            .then(pl.lit(Omission.PENDING.value))
            .when(pl.col("mode").is_null())
            .then(pl.lit(Omission.NO_INODE.value))
        )

    def _select_directories(self, fids: BitMap64) -> BitMap64:
        """Return the `fids` that have entries, unless a lost `pending` row can make those stale."""
        directory_fids = BitMap64()
        if fids and not list_damage(self.view, PENDING):
            for entries in self.view.list_entries(fids):
                directory_fids |= to_bitmap(entries["parent_fid"])
        return directory_fids

    def _may_be_lost(self, parent_fid: int, name: bytes) -> bool:
        return any(
            damage.table == ENTRIES.name
            and damage.first_row_key <= (parent_fid, name) <= damage.last_row_key
            for damage in self.damage
        ) and bool(self.find_damaged_listings(BitMap64([parent_fid])))

    def _find_unconfirmed_fids(self, entries: pl.DataFrame) -> BitMap64:
        """Return the FIDs of the `entries` that a lost row may have removed or replaced."""
        if not self.damage:
            return BitMap64()
        intact = drop_damaged_entries(self.view, self.view.lookup_entries(entries))
        entries = entries.join(intact, ENTRIES.key_columns, "anti")
        fids = to_bitmap(entries["fid"])
        if not self.view.manifest.has_parent_index or list_damage(self.view, PARENTS):
            return fids
        # The parent index has every link. If it has no more than the inode counts, none is stale.
        hints = self.view.read_rows(PARENTS, fids)
        link_count = pl.when(has_file_type(stat.S_IFDIR)).then(1).otherwise("link_count")
        links = hints.join(self.view.read_inodes(fids), "fid")
        links = links.filter(pl.len().over("fid") == link_count)
        return to_bitmap(entries.join(links, PARENTS.key_columns, "anti")["fid"])


def omit_second_links(rows: pl.DataFrame, visited_fids: BitMap64) -> pl.DataFrame:
    """Mark each repeated directory of `rows` as omitted, and add the others to `visited_fids`."""
    fids = get_directory_fids(rows)
    is_repeated = ~pl.col("fid").is_first_distinct() | is_in_bitmap(fids & visited_fids)
    if_second_link = pl.when(has_file_type(stat.S_IFDIR) & is_repeated)
    visited_fids |= fids
    return rows.with_columns(
        omission=if_second_link.then(pl.lit(Omission.SECOND_LINK.value)).otherwise("omission"),
        mode=if_second_link.then(None).otherwise("mode"),  # Walks skip a null `mode`.
    )


def is_damaged(manifest: Manifest, point: Point) -> bool:
    return any(damage.affects_point(point.epoch, point.point_id) for damage in manifest.damage)


def has_lost_rows(manifest: Manifest, epoch: int, point_id: int) -> bool:
    """Return whether a point, or the changes since, can lack rows.

    A rebuild writes no tombstone for a lost row, even if an earlier point has that row.
    """
    return any(
        damage.pack_hashes is None
        and damage.affects_point(epoch, max(point_id, damage.min_point_id))
        for damage in manifest.damage
    )


def is_rolled_back(
    catalog: Catalog, manifest: Manifest, point_id: int, first_cut_time_ns: int
) -> bool:
    """Return whether a rollback has undone a point. `first_cut_time_ns` is 0 if it is unknown."""
    if point_id > manifest.last_point_id or point_id in manifest.abandoned_point_ids:
        return True
    if not first_cut_time_ns or point_id not in get_point_ids(manifest):
        return False
    return catalog.find_point(manifest, point_id).first_cut_time_ns != first_cut_time_ns


def iterate_entries(rows: pl.DataFrame) -> Iterator[Entry]:
    columns = zip(rows["name"], iterate_inodes(rows), rows["omission"], strict=True)
    for name, inode, omission in columns:
        yield Entry(name, inode.fid, inode if inode.mode is not None else None, omission)
