"""The files that a new pattern or the move of a directory excludes. Neither changes their rows."""

import functools
import stat
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.changelog.ancestors import read_ancestor_links
from fidsync.changelog.columns import has_file_type, is_in_bitmap, select_fids, to_bitmap
from fidsync.changelog.matching import LinkedPaths, match_directories
from fidsync.patterns import Matcher
from fidsync.repository.format.tables import ENTRIES, Key
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View

MAX_SEARCHED_ENTRY_COUNT = 500_000

# Directories, by their matchers in the base and in the later point.
_Directories = defaultdict[tuple[Matcher, Matcher], BitMap64]


class Exclusions(NamedTuple):
    fids: BitMap64  # A superset: `select_excluded_fids` decides for each point.
    is_complete: bool  # False if the search stopped at `MAX_SEARCHED_ENTRY_COUNT`.
    unlinked_fids: BitMap64  # Directories that were not searched, because the base has no path.


def select_excluded_fids(view: View, fids: BitMap64) -> BitMap64:
    """Return the files among `fids` that a restore of `view` omits because of their paths."""
    if not (fids and (patterns := view.point.exclude_patterns)):
        return BitMap64()
    return LinkedPaths(functools.partial(read_links, view), fids).select_excluded(patterns)


class RelinkedFids:
    """Collects the FIDs that have gained or lost an entry between two points."""

    def __init__(self) -> None:
        self.fids = BitMap64()
        self._start: Key | None = None

    def scan_views(self, base: View, view: View) -> None:
        """After an error, a further call continues the scan."""
        for entries in view.scan_changes(ENTRIES, base.point_id, self._start):
            self.fids |= to_bitmap(entries.remove("deleted")["fid"])
            if not base.point.is_complete:  # A walk can remove a directory's former name later.
                self.fids |= to_bitmap(base.lookup_entries(entries)["fid"])
            self._start = ENTRIES.get_key(entries, -1)


def search_directories(root_fids: BitMap64, base: View, view: View) -> Exclusions:
    """List only the directories of `base` below which `view` can exclude further paths."""
    old_matchers, new_matchers = (
        match_directories(
            read_ancestor_links(functools.partial(read_links, item), root_fids),
            item.point.exclude_patterns,
        )
        for item in (base, view)
    )
    directories, unlinked_fids = _Directories(BitMap64), BitMap64()
    for fid in filter(new_matchers.__contains__, root_fids):
        if fid in old_matchers:
            directories[old_matchers[fid], new_matchers[fid]].add(fid)
        else:
            unlinked_fids.add(fid)
    fids, entry_count = BitMap64(), 0
    visited_fids = _Directories(BitMap64)  # A moved directory can have two pairs of matchers.
    while directories:
        (old, new), parent_fids = directories.popitem()
        if old.includes_matches(new) or not (parent_fids := parent_fids - visited_fids[old, new]):
            continue
        visited_fids[old, new] |= parent_fids
        for entries in base.list_entries(parent_fids):
            inodes = base.read_inodes(to_bitmap(entries["fid"]))
            is_directory = is_in_bitmap(select_fids(inodes, has_file_type(stat.S_IFDIR)))
            files = entries.remove(is_directory)
            fids |= to_bitmap(files["fid"].gather(new.match_file_names(files["name"].to_list())))
            for name, fid in entries.filter(is_directory)["name", "fid"].iter_rows():
                directories[old.enter_directory(name), new.enter_directory(name)].add(fid)
            if (entry_count := entry_count + len(entries)) > MAX_SEARCHED_ENTRY_COUNT:
                return Exclusions(fids, False, unlinked_fids)
    return Exclusions(fids, True, unlinked_fids)


def scan_exclusion_ids(views: Sequence[View], fids: BitMap64) -> Iterator[tuple[BitMap64, int]]:
    """Yield groups of `fids`, each with the ID of the point that excluded it.

    The last of the consecutive `views` excludes all `fids`, and the first excludes none.
    """
    if fids and len(views) <= 2:
        yield fids, views[-1].point_id
    elif fids:
        middle = len(views) // 2
        earlier_fids = select_excluded_fids(views[middle], fids)
        yield from scan_exclusion_ids(views[: middle + 1], earlier_fids)
        yield from scan_exclusion_ids(views[middle:], fids - earlier_fids)
