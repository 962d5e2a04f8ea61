"""Planning a restore, which can be limited to some paths, to patterns, and to absent names."""

import os
import posixpath
import stat
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, has_file_type, is_in_bitmap, to_bitmap
from fidsync.recovery.destination.directories import Directories
from fidsync.recovery.destination.index import (
    SYNTHETIC_ROOT_FID,
    DestinationIndex,
    Problem,
    ProblemKind,
)
from fidsync.recovery.destination.plan import add_entries, record_damaged_listings
from fidsync.recovery.point import Entry, PointTree
from fidsync.recovery.rules import PathRules
from fidsync.recovery.tree import get_directory_fids
from fidsync.repository.query.damage import find_damaged_inodes
from fidsync.repository.query.resolution import split_path

_IS_DIRECTORY = has_file_type(stat.S_IFDIR).fill_null(False)


class Selection(NamedTuple):
    """Paths are normalized, and absolute within the source file system."""

    root: bytes = b"/"  # What the destination becomes.
    paths: tuple[bytes, ...] = ()  # If any, only these below `root`.
    include_patterns: tuple[str, ...] = ()  # If any, only what these match.


def plan_selection(
    index: DestinationIndex,
    tree: PointTree,
    root: Entry,
    selection: Selection,
    existing: Directories | None,
) -> None:
    """Plan the update of an empty destination. Omit the names that the tree `existing` has."""
    planner = _SelectionPlanner(index, tree, get_root_fid(root), selection, existing)
    if get_root_fid(root) == SYNTHETIC_ROOT_FID:
        row = tree.read_inodes(BitMap64([root.fid])).with_columns(
            parent_fid=pl.lit(SYNTHETIC_ROOT_FID, pl.UInt64),
            name=pl.lit(posixpath.basename(selection.root)),
            omission=pl.lit(root.omission and str(root.omission), pl.String),
        )
        planner.add_rows(row, BitMap64())
        return
    directory_fids = BitMap64([root.fid])
    if selection.paths and selection.root not in selection.paths:
        depth = len(split_path(selection.root))
        directory_fids = planner.add_paths([split_path(path)[depth:] for path in selection.paths])
    record_damaged_listings(index, tree, directory_fids)
    added_fids = BitMap64()
    for rows in tree.walk_directories(directory_fids, added_fids.intersection):
        added_fids.update(planner.add_rows(rows, BitMap64()))
    planner.remove_unused_directories()


def get_root_fid(root: Entry) -> int:
    """Anything but a directory is restored into the destination, under its own name."""
    is_directory = root.inode and stat.S_ISDIR(root.inode.mode) and not root.omission
    return root.fid if is_directory else SYNTHETIC_ROOT_FID


class _SelectionPlanner:
    def __init__(
        self,
        index: DestinationIndex,
        tree: PointTree,
        root_fid: int,
        selection: Selection,
        existing: Directories | None,
    ) -> None:
        self._index = index
        self._tree = tree
        self._root_fid = root_fid
        patterns = selection.include_patterns
        self._rules = PathRules.from_view(tree.view, patterns) if patterns else None
        self._existing = existing
        self._existing_fids = BitMap64([root_fid])
        self._optional_fids = BitMap64()  # Directories that are needed only as ancestors.
        self._used_fids = BitMap64()

    def add_paths(self, paths: list[list[bytes]]) -> BitMap64:
        """Add `paths` and their ancestors, with one query per level. Return the directories."""
        directory_fids, level = BitMap64(), [(self._root_fid, names) for names in paths]
        while level:
            # A lost entry of an ancestor matters only if it is selected, unlike lost attributes.
            parent_fids = find_damaged_inodes(self._tree.view, BitMap64(fid for fid, _ in level))
            record_damaged_listings(self._index, self._tree, parent_fids)
            remainders: dict[tuple[int, bytes], list[list[bytes]]] = {}
            for parent_fid, (name, *names) in level:
                remainders.setdefault((parent_fid, name), []).append(names)
            keys = pl.DataFrame([(*key, 0) for key in remainders], ENTRY_SCHEMA, orient="row")
            rows = self._tree.read_entries(self._tree.view.lookup_entries(keys))
            found = {row[:2]: row[2:] for row in rows["parent_fid", "name", "fid", "mode"].rows()}
            level, ancestor_fids = [], BitMap64()
            for (parent_fid, name), suffixes in remainders.items():
                fid, mode = found.get((parent_fid, name), (0, 0))
                if fid and (mode is None or [] in suffixes):
                    continue
                if stat.S_ISDIR(mode):
                    ancestor_fids.add(fid)
                    level += [(fid, names) for names in suffixes]
                    continue
                reason = f"absent from point {self._tree.point.point_id}, or excluded"
                self._used_fids.add(parent_fid)
                self._index.add_problems(
                    Problem(ProblemKind.LOST, parent_fid, b"/".join([name, *names]), reason)
                    for names in suffixes
                )
            added_fids = self.add_rows(rows, ancestor_fids)
            directory_fids |= added_fids - ancestor_fids
            level = [(fid, names) for fid, names in level if fid in added_fids]
        return directory_fids

    def add_rows(self, rows: pl.DataFrame, ancestor_fids: BitMap64) -> BitMap64:
        """Add the selected `rows`. Return the directories that can have selected entries."""
        self._optional_fids |= ancestor_fids
        if self._rules:
            is_matched = self._rules.match_entries(rows)
            unmatched_fids = get_directory_fids(rows.filter(~is_matched))
            matchers = self._rules.find_matchers(unmatched_fids)
            searched_fids = BitMap64(fid for fid in unmatched_fids if matchers[fid].may_match)
            self._optional_fids |= searched_fids
            # An entry of unknown type may be a directory with matches, so it is reported.
            rows = rows.filter(is_in_bitmap(searched_fids) | pl.col("mode").is_null() | is_matched)
        if self._existing:
            rows = rows.filter(~self._find_conflicts(self._existing, rows))
        add_entries(self._index, rows)
        directory_fids = get_directory_fids(rows)
        record_damaged_listings(self._index, self._tree, directory_fids - ancestor_fids)
        is_optional = is_in_bitmap(self._optional_fids & directory_fids)
        self._used_fids |= to_bitmap(rows.filter(~is_optional)["parent_fid"])
        return directory_fids

    def remove_unused_directories(self) -> None:
        incomplete = self._index.list_problems(ProblemKind.INCOMPLETE)
        stack = [*self._used_fids & self._optional_fids, *(link[0] for link, _ in incomplete)]
        while stack:
            if (fid := stack.pop()) in self._optional_fids:
                self._optional_fids.remove(fid)
                stack += [link.parent_fid for link in self._index.list_links("pending", fid)]
        statement = "DELETE FROM pending WHERE fid = ?"
        self._index.connection.executemany(statement, zip(self._optional_fids))

    def _find_conflicts(self, existing: Directories, rows: pl.DataFrame) -> pl.Series:
        """Return whether each name exists, except for directories that exist as directories."""
        has_conflict = [False] * rows.height
        rows = rows.select("parent_fid", "name", "fid", _IS_DIRECTORY).with_row_index()
        parent_fids = self._existing_fids & to_bitmap(rows["parent_fid"])
        for row in rows.filter(is_in_bitmap(parent_fids, "parent_fid")).iter_rows():
            row_index, parent_fid, name, fid, is_directory = row
            try:
                mode = os.lstat(name, dir_fd=existing.open_directory(parent_fid)).st_mode
            except OSError:  # Absent, or reported when the entry is moved there.
                continue
            if is_directory and stat.S_ISDIR(mode):
                self._existing_fids.add(fid)
                self._optional_fids.add(fid)
            else:
                has_conflict[row_index] = True
        return pl.Series(has_conflict, dtype=pl.Boolean)
