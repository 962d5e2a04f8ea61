"""Gives a mirror's index the directories that jobs renamed or created after a promotion.

Any directory can take any FID, because the signatures of its entries decide what is kept.
"""

import functools
import itertools
import os
import posixpath
import stat
from collections.abc import Iterator
from contextlib import closing, suppress
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.recovery.destination.directories import DirectoryCache
from fidsync.recovery.destination.drift import Drift
from fidsync.recovery.destination.index import (
    UNKNOWN_FID,
    DestinationIndex,
    ProblemKind,
    SubtreeVersion,
    summarize_status,
)
from fidsync.recovery.points.point import PointTree
from fidsync.recovery.points.rules import derive_matcher
from fidsync.recovery.points.tree import Link, PathNotFoundError

FIRST_CREATED_FID = 1 << 61  # Far above the sequences that a source allocates.


class Relocation(NamedTuple):
    fid: int  # In the index.
    link: Link
    target_fid: int  # Of the directory at its path in the target point.
    has_other_rules: bool  # The base's path rules differ between its old and its new path.


class RelocationFinder:
    """Reads the status of each directory, and lists only the modified ones."""

    def __init__(
        self, index: DestinationIndex, base: SubtreeVersion, tree: PointTree, root_path: bytes
    ) -> None:
        self._index = index
        self._base = base
        self._tree = tree
        self._root_path = root_path
        self._resolve_parent = functools.lru_cache(1)(tree.resolve_path)
        self._links: dict[int, Link] = {}

    def list_relocations(self, root: int, *, has_same_fids: bool) -> list[Relocation]:
        """Return the directories at another path, which `tree` has too. Parents come first."""
        connection, root_fid = self._index.connection, self._base.root_fid
        connection.execute("DROP TABLE IF EXISTS directories")
        connection.execute(
            "CREATE TEMP TABLE directories (inode_number INTEGER PRIMARY KEY, fid INTEGER)"
        )
        connection.execute(
            "REPLACE INTO directories SELECT inode_number, fid FROM unchanged "
            "JOIN signatures USING (fid) WHERE is_directory AND inode_number IS NOT NULL"
        )
        with closing(DirectoryCache(self._find_link, root_fid, root)) as directories:
            relocations = list(self._walk_directories(directories, has_same_fids))
        connection.execute("DROP TABLE directories")
        return relocations

    def _walk_directories(
        self, directories: DirectoryCache, has_same_fids: bool
    ) -> Iterator[Relocation]:
        stack, visited_fids = [(self._base.root_fid, self._root_path)], BitMap64()
        created_fids = itertools.count(FIRST_CREATED_FID)
        while stack:
            parent_fid, parent_path = stack.pop()
            try:
                parent = directories.open_directory(parent_fid)
            except OSError:  # The comparison of its parent deals with it.
                continue
            for name, fid, is_indexed in self._list_subdirectories(parent_fid, parent):
                path = posixpath.join(parent_path, name)
                if not is_indexed:
                    if (target_fid := self._find_target(parent_path, name)) is None:
                        continue
                    if not fid and has_same_fids and not self._index.list_base_links(target_fid):
                        fid = target_fid
                    if not fid or fid in visited_fids:  # A bind mount can repeat a directory.
                        fid = next(created_fids)
                    self._links[fid] = link = Link(parent_fid, name)
                    yield Relocation(fid, link, target_fid, self._has_other_rules(fid, path))
                if fid not in visited_fids:
                    visited_fids.add(fid)
                    stack.append((fid, path))

    def _list_subdirectories(
        self, parent_fid: int, parent: int
    ) -> Iterator[tuple[bytes, int, bool]]:
        """Yield the name, the FID or 0, and whether the index has that entry."""
        index = self._index
        query = (
            "SELECT name, fid, inode_number FROM unchanged LEFT JOIN signatures USING (fid) "
            "WHERE parent_fid = ? AND is_directory"
        )
        rows = {
            name: row
            for name, *row in index.connection.execute(query, [parent_fid])
            if not index.is_lost(Link(parent_fid, name))
        }
        if summarize_status(os.fstat(parent))[0] == index.get_signature(parent_fid):
            yield from ((name, fid, True) for name, (fid, _) in rows.items())
            return
        for entry in [entry for entry in os.scandir(parent) if entry.is_dir(follow_symlinks=False)]:
            _, inode_number = summarize_status(entry.stat(follow_symlinks=False))
            indexed_fid, indexed_number = rows.get(name := os.fsencode(entry.name), (0, None))
            query = "SELECT fid FROM directories WHERE inode_number = ?"
            fid = next(iter(index.select_fids(query, [inode_number])), 0)
            # Release 0.1 and a resumed update record no number.
            if indexed_number == inode_number or (indexed_fid and not (fid or indexed_number)):
                yield name, indexed_fid, True
            else:
                yield name, fid, False

    def _find_link(self, fid: int) -> Link:
        return self._links.get(fid) or self._index.list_links("unchanged", fid)[0]

    def _find_target(self, parent_path: bytes, name: bytes) -> int | None:
        with suppress(PathNotFoundError):
            entry = self._tree.lookup_entry(self._resolve_parent(parent_path), name)
            if entry and entry.inode and stat.S_ISDIR(entry.inode.mode):
                return entry.fid
        return None

    def _has_other_rules(self, fid: int, path: bytes) -> bool:
        patterns = self._base.exclude_patterns
        return any(
            derive_matcher(patterns, self._root_path + b"/" + self._index.get_path(link))
            is not derive_matcher(patterns, path)
            for link in self._index.list_links("unchanged", fid)
        )


def apply_relocations(index: DestinationIndex, relocations: list[Relocation], drift: Drift) -> None:
    """Move the rows of the index. `drift` makes the plan compare both names with the target."""
    for fid, _, target_fid, has_other_rules in relocations:
        old_links = index.list_links("unchanged", fid)
        index.connection.execute("DELETE FROM unchanged WHERE fid = ?", [fid])
        drift.missing_links += old_links
        if fid == target_fid and not old_links:
            drift.unlisted_fids.add(fid)
        if has_other_rules:
            drift.compared_subtree_fids.add(fid)
    for relocation in relocations:
        drift.add_missing_link(index, relocation.link)  # The entry that it replaced.
    rows = [(item.fid, *item.link, True) for item in relocations]
    index.insert_rows("INSERT OR FAIL INTO unchanged", rows)


def accept_unexpected_entries(index: DestinationIndex) -> None:
    """Report no removal of the files that jobs created and that the failback has replicated."""
    problems = index.list_problems(ProblemKind.UNEXPECTED)
    names = {posixpath.basename(link.name) for link, _ in problems}
    for link in map(Link._make, index.connection.execute("SELECT parent_fid, name FROM pending")):
        if link.name in names:
            index.connection.execute(
                "DELETE FROM problems WHERE kind = ? AND parent_fid = ? AND name = ?",
                [ProblemKind.UNEXPECTED, UNKNOWN_FID, index.get_path(link)],
            )
