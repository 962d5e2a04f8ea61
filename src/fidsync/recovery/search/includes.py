"""The FIDs that `restore --include` can concern, so that it need not list every directory.

Each function returns None where a scan of the names saves nothing, or cannot be trusted.
"""

from collections.abc import Sequence

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap, to_series
from fidsync.changelog.fid import ROOT_FID, union_bitmaps
from fidsync.patterns import parse_pattern
from fidsync.recovery.progress import ReportProgress, ignore_progress
from fidsync.recovery.search.directories import read_ancestor_versions
from fidsync.recovery.search.names import select_candidates
from fidsync.recovery.search.scanning import TableScanner, create_fid_filter, filter_by_fids
from fidsync.recovery.search.subtree import find_subtree, read_path_versions
from fidsync.repository.format.tables import ENTRIES, PENDING
from fidsync.repository.query.view import View

MAX_MATCH_COUNT = 200_000

_MAX_PATH_COUNT = 64


def find_searched_directories(
    view: View, paths: Sequence[bytes], patterns: Sequence[str]
) -> BitMap64 | None:
    """Return at least the directories with a match or an unread inode anywhere below them."""
    scanner = TableScanner(view)
    if (fids := _find_matches(scanner, paths, patterns)) is None:
        return None
    for rows in () if view.point.is_complete else view.scan_table(PENDING):
        fids |= to_bitmap(rows.filter(length=0)["fid"])
    return _add_ancestors(scanner, fids)


def find_related_fids(
    view: View,
    paths: Sequence[bytes],
    patterns: Sequence[str],
    report_progress: ReportProgress = ignore_progress,
) -> BitMap64 | None:
    """Return at least the matches in any point up to `view`, and all above and below them."""
    scanner = TableScanner(view, report_progress)
    if (fids := _find_matches(scanner, paths, patterns)) is None:
        return None
    subtree = find_subtree(scanner, to_series(fids).to_numpy())
    return subtree and _add_ancestors(scanner, to_bitmap(pl.Series(subtree.fids)))


def _find_matches(
    scanner: TableScanner, paths: Sequence[bytes], patterns: Sequence[str]
) -> BitMap64 | None:
    """Return at least the FIDs below `paths` that have had a name with which a pattern ends."""
    view = scanner.view
    rules = [rule.components for rule in map(parse_pattern, patterns) if not rule.is_negated]
    # A pattern that starts at the root already limits the directories to list.
    is_anchored = all(components[0] != b"**" for components in rules)
    if is_anchored or view.manifest.damage or len(paths) > _MAX_PATH_COUNT:
        return None
    globs = [components[-1] for components in rules]
    roots = BitMap64([ROOT_FID] if b"/" in paths else [])
    roots |= union_bitmaps(
        to_bitmap(read_path_versions(scanner, p)["fid"].drop_nulls()) for p in paths
    )
    if select_candidates(
        read_ancestor_versions(scanner, roots), globs
    ).height:  # All below a root can match.
        return None
    subtree = find_subtree(scanner, to_series(roots).to_numpy())

    def select_matches(rows: pl.DataFrame) -> BitMap64:
        rows = filter_by_fids(rows, subtree.parent_fids) if subtree else rows
        return to_bitmap(select_candidates(rows, globs)["fid"].drop_nulls())

    fids = BitMap64()
    may_match = create_fid_filter(subtree.parent_fids) if subtree else lambda _: True
    columns = ["parent_fid", "name", "fid", "point_id"]
    for matches in scanner.scan_table(
        "Searching names", ENTRIES, columns, select_matches, may_match
    ):
        fids |= matches
        if len(fids) > MAX_MATCH_COUNT:
            return None
    return fids


def _add_ancestors(scanner: TableScanner, fids: BitMap64) -> BitMap64:
    return fids | to_bitmap(read_ancestor_versions(scanner, fids)["parent_fid"])
