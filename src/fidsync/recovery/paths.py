"""Finding the paths of FIDs.

The repository has no index by child. One is built from the `fid` column of the entry table, which
takes about 2 bytes of memory per entry. Whole rows are then decoded only in the row groups that
link to the FIDs or to their ancestors.
"""

from collections.abc import Iterator

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, is_in_bitmap, to_bitmap
from fidsync.changelog.fid import ROOT_FID, union_bitmaps
from fidsync.recovery.tree import Link, normalize_path, resolve_path
from fidsync.repository.format.runs import Bounds, RowGroup, Run
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.query.view import View

# Walking more than this share of the entry table costs more than indexing all of it.
_MAX_WALKED_FRACTION = 0.1

Paths = dict[int, dict[Link, bytes]]


class PathFinder:
    """Points that share runs also share their index."""

    def __init__(self) -> None:
        self._child_fids: dict[tuple[str, int], BitMap64] = {}  # By run key and row group index.

    def find_paths(self, view: View, fids: BitMap64, path: bytes = b"/") -> Paths:
        """Return the links to `fids` below the directory `path`, each with its absolute path."""
        if not fids:
            return {}
        root_fid = resolve_path(view, path).fid
        children: dict[int, list[tuple[bytes, int]]] = {}
        for entries in self._list_ancestor_entries(view, fids, root_fid):
            for parent_fid, name, fid in entries.select(ENTRY_SCHEMA.names()).iter_rows():
                children.setdefault(parent_fid, []).append((name, fid))

        paths: Paths = {}
        stack = [(root_fid, normalize_path(path).rstrip(b"/"))]
        while stack:
            parent_fid, prefix = stack.pop()
            for name, fid in children.pop(parent_fid, ()):  # A tampered tree can have a cycle.
                stack.append((fid, child_path := prefix + b"/" + name))
                if fid in fids:
                    paths.setdefault(fid, {})[Link(parent_fid, name)] = child_path
        return paths

    def _list_ancestor_entries(
        self, view: View, fids: BitMap64, root_fid: int
    ) -> Iterator[pl.DataFrame]:
        """Yield at least the entries that lead from `root_fid` to `fids`."""
        index = [
            (run, group, self._read_child_fids(view, run, group))
            for run, group in _list_subtree_groups(view, root_fid)
        ]
        searched_fids = BitMap64([root_fid])
        while fids := fids - searched_fids:
            searched_fids |= fids
            # These include other points' versions, and entries that were replaced.
            candidates = [
                view.scanner.read_group(run, group).decode_rows().filter(is_in_bitmap(matches))
                for run, group, child_fids in index
                if (matches := child_fids & fids)
            ]
            entries = view.lookup_entries(ENTRIES.concat_rows(candidates))
            yield (entries := entries.filter(is_in_bitmap(fids)))
            fids = to_bitmap(entries["parent_fid"])

    def _read_child_fids(self, view: View, run: Run, group: RowGroup) -> BitMap64:
        key = run.object_key, group.index
        if key not in self._child_fids:
            reader = view.scanner.open_run(run)
            fids = reader.decode_fids([group], reader.fetch_groups([group]), "fid")
            self._child_fids[key] = to_bitmap(pl.Series(fids))
        return self._child_fids[key]


def _list_subtree_groups(view: View, root_fid: int) -> list[tuple[Run, RowGroup]]:
    """Return at least the row groups that hold the entries below `root_fid`."""
    row_budget = _MAX_WALKED_FRACTION * sum(run.row_count for run in view.list_runs(ENTRIES))
    subtree_fids, level_fids = BitMap64(), BitMap64([root_fid])
    while level_fids := level_fids - subtree_fids:
        subtree_fids |= level_fids
        row_budget -= sum(group.row_count for _, group in _list_groups(view, level_fids))
        if row_budget < 0 or root_fid == ROOT_FID:
            return _list_groups(view, None)
        pages = view.list_entries(level_fids)
        level_fids = union_bitmaps(to_bitmap(page["fid"].drop_nulls()) for page in pages)
    return _list_groups(view, subtree_fids)


def _list_groups(view: View, parent_fids: BitMap64 | None) -> list[tuple[Run, RowGroup]]:
    """Return the row groups whose bounds include one of `parent_fids`, or all for None."""

    def may_match(bounds: Bounds) -> bool:
        return parent_fids is None or bounds.overlaps_fids(parent_fids)

    return [
        (run, group)
        for run in filter(may_match, view.list_runs(ENTRIES))
        for group in filter(may_match, view.scanner.open_run(run).groups)
    ]
