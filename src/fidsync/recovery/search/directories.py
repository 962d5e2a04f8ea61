"""The paths of directories at any point of an epoch, from the versions of their links."""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from typing import NamedTuple

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import ROOT_FID
from fidsync.patterns import Matcher, compile_patterns
from fidsync.recovery.points.tree import is_invalid_entry, reject_entries
from fidsync.recovery.search.scanning import TableScanner, add_end_ids, filter_by_fids, select_fids
from fidsync.repository.format.arrays import Fids
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.tables import ENTRIES, PARENTS
from fidsync.repository.query.links import read_link_hints
from fidsync.repository.store.redundancy import LOSS_ERRORS

_MAX_CACHED_COUNT = 300_000


class Directory(NamedTuple):
    prefix: bytes  # Its path, with a final slash.
    exclusions: Matcher
    is_pending: bool  # It or an ancestor is not listed yet, so its entries can be outdated.
    parent_fid: int = 0  # The root has none.


class _LinkVersion(NamedTuple):
    point_id: int
    end_point_id: int
    parent_fid: int
    name: bytes


def iterate_ancestors(directories: dict[int, Directory], fid: int) -> Iterator[int]:
    """Yield `fid`, its parent, and so on up to the root."""
    while fid:
        yield fid
        fid = directories[fid].parent_fid


def read_hints(scanner: TableScanner, fids: Fids, *, is_brief: bool = False) -> pl.DataFrame:
    """Return `parents` rows that include each link that one of `fids` has had.

    With `is_brief`, the rows can lack `name`, which is half of the cost, and have other FIDs.
    """
    view = scanner.view
    columns = [name for name in PARENTS.schema if not (is_brief and name == "name")]
    if view.manifest.has_parent_index:
        with contextlib.suppress(*LOSS_ERRORS):  # The scrub reports it.
            return scanner.read_versions(PARENTS, fids, columns, is_filtered=not is_brief)
    entries = read_link_hints(view, to_bitmap(pl.Series(fids)))
    is_visible = pl.col("point_id") <= view.point_id
    return PARENTS.conform_rows(entries).filter(is_visible, ~pl.col("deleted"))


def read_link_versions(scanner: TableScanner, fids: Fids) -> pl.DataFrame:
    """Return the `entries` rows that have linked to `fids`, with `end_point_id`."""
    return _confirm_hints(scanner, read_hints(scanner, fids))


def read_ancestor_versions(
    scanner: TableScanner, fids: Iterable[int], known_fids: Container[int] = ()
) -> pl.DataFrame:
    """Like `read_link_versions`, with all ancestors below `known_fids`, and maybe other FIDs."""
    frames, visited_fids = [PARENTS.schema.to_frame()], {ROOT_FID}
    while fids := {fid for fid in fids if fid not in known_fids} - visited_fids:
        visited_fids |= fids
        frames.append(read_hints(scanner, np.array(sorted(fids), np.uint64)))
        fids = frames[-1]["parent_fid"].unique().to_list()
    return _confirm_hints(scanner, pl.concat(frames))


def _confirm_hints(scanner: TableScanner, hints: pl.DataFrame) -> pl.DataFrame:
    versions = add_end_ids(ENTRIES, scanner.read_entry_versions(hints))
    return filter_by_fids(versions.remove("deleted"), select_fids(hints["fid"]), "fid")


class DirectoryResolver:
    """Caches a bounded number of directories. Not thread-safe."""

    def __init__(
        self, scanner: TableScanner, select_unread: Callable[[Point, BitMap64], BitMap64]
    ) -> None:
        self.ambiguous_paths: set[bytes] = set()  # Further links to a directory.
        self._scanner = scanner
        self._select_unread = select_unread
        self._links: dict[int, list[_LinkVersion]] = {}
        self._directories: dict[int, dict[int, Directory]] = {}  # By point ID and FID.

    def load_ancestors(self, fids: list[int]) -> None:
        """Prepare `resolve_directories` for `fids`."""
        if len(self._links) + sum(map(len, self._directories.values())) > _MAX_CACHED_COUNT:
            self._links.clear()
            self._directories.clear()
        links = read_ancestor_versions(self._scanner, fids, self._links)
        reject_entries(links.filter(is_invalid_entry()), "has an invalid name or FID")
        for fid, *fields in links.select("fid", *_LinkVersion._fields).iter_rows():
            self._links.setdefault(fid, []).append(_LinkVersion(*fields))

    def resolve_directories(self, point: Point, fids: list[int]) -> dict[int, Directory]:
        """Return a mapping that has those of the loaded `fids` that the root reaches in `point`."""
        known, point_id = self._directories.setdefault(point.point_id, {}), point.point_id
        children = defaultdict(list)
        stack = [fid for fid in fids if fid not in known]
        new_fids = {*stack, ROOT_FID}
        while stack:
            for link in self._links.get(fid := stack.pop(), ()):
                if link.point_id <= point_id < link.end_point_id:
                    children[link.parent_fid].append((link.name, fid))
                    if link.parent_fid not in known and link.parent_fid not in new_fids:
                        new_fids.add(link.parent_fid)
                        stack.append(link.parent_fid)
        unread_fids = self._select_unread(point, BitMap64(new_fids))
        if not known:
            exclusions = compile_patterns(point.exclude_patterns)
            known[ROOT_FID] = Directory(b"/", exclusions, ROOT_FID in unread_fids)
        stack = [fid for fid in children if fid in known]
        while stack:
            prefix, exclusions, is_pending, _ = known[parent_fid := stack.pop()]
            for name, fid in children.pop(parent_fid, ()):
                if fid in known:
                    self.ambiguous_paths.add(prefix + name)
                    continue
                known[fid] = Directory(
                    prefix + name + b"/",
                    exclusions.enter_directory(name),
                    is_pending or fid in unread_fids,
                    parent_fid,
                )
                stack.append(fid)
        return known
