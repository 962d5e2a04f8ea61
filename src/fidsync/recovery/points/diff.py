"""The changes between two recovery points."""

import itertools
import operator
import os
import stat
from collections.abc import Iterator
from typing import Literal

import msgspec
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap, to_series
from fidsync.changelog.fid import ROOT_FID, union_bitmaps
from fidsync.recovery.points.pairing import compare_inodes, have_same_fids, pair_trees
from fidsync.recovery.points.paths import Paths, find_paths
from fidsync.recovery.points.point import Omission, PointTree
from fidsync.recovery.points.rules import match_path
from fidsync.recovery.points.tree import Inode, Link, PathNotFoundError, iterate_inodes
from fidsync.recovery.progress import ReportProgress, ignore_progress
from fidsync.recovery.search.changes import find_changed_fids
from fidsync.repository.query.resolution import lookup_names, normalize_path, split_path
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store
from fidsync.text import escape_text

_Kind = Literal["modified", "attributes"]
_KIND = (
    pl.when(pl.col("fid").is_null())
    .then(pl.lit("deleted"))
    .when(pl.col("old_fid").is_null())
    .then(pl.lit("added"))
    .when(~pl.col("has_same_data"))
    .then(pl.lit("modified"))
    .when(~pl.col("has_same_attributes"))
    .then(pl.lit("attributes"))
)


class Change(msgspec.Struct, frozen=True):
    change: Literal["added", "deleted", "renamed", "modified", "attributes"]
    path: bytes
    is_directory: bool
    old_path: bytes | None = None  # Of a rename.
    is_excluded: bool = False  # The path rules match `path`, so a restore omits it.


class PointComparison:
    """The changes of the directory `path`, and below it. A renamed directory is one change."""

    def __init__(
        self,
        store: Store,
        old: View,
        new: View,
        path: bytes,
        report_progress: ReportProgress = ignore_progress,
    ) -> None:
        self._report_progress = report_progress
        self._store = store
        self._old = old
        self._new = new
        self._path = path
        self._old_patterns = old.point.exclude_patterns
        self._new_patterns = new.point.exclude_patterns
        self.inconsistencies: set[str] = set()  # Messages about the entries that were compared.

    def list_changes(self) -> list[Change]:
        old, new, path = self._old, self._new, self._path
        old_root_fid, root_fid = _find_directory(old, path), _find_directory(new, path)
        if not old_root_fid and not root_fid:
            raise PathNotFoundError(f"{escape_text(path)} is not a directory in either point")
        has_same_fids = have_same_fids(new.manifest, old.point_id, old.point.epoch, new.point)
        if has_same_fids and old_root_fid == root_fid:
            changes = self._compare_by_fid(root_fid or ROOT_FID)
        else:
            pages = pair_trees(self._store, old, new, old_root_fid, root_fid)
            changes = itertools.chain.from_iterable(map(self._compare_by_path, pages))
        changes = itertools.chain(self._compare_roots(old_root_fid, root_fid), changes)
        changes = map(self._mark_excluded, changes)
        return sorted(changes, key=lambda change: (change.path, change.change != "deleted"))

    def _compare_roots(self, old_fid: int | None, fid: int | None) -> Iterator[Change]:
        path = normalize_path(self._path)
        if not old_fid or not fid:
            yield Change("deleted" if old_fid else "added", path, True)
            return
        for old in iterate_inodes(self._old.read_inodes(BitMap64([old_fid]))):
            for new in iterate_inodes(self._new.read_inodes(BitMap64([fid]))):
                if kind := _compare_versions(old, new):
                    yield Change(kind, path, True)

    def _mark_excluded(self, change: Change) -> Change:
        patterns = self._old_patterns if change.change == "deleted" else self._new_patterns
        is_excluded = match_path(patterns, change.path, change.is_directory)
        return msgspec.structs.replace(change, is_excluded=True) if is_excluded else change

    def _compare_by_fid(self, root_fid: int) -> Iterator[Change]:
        old, new = self._old, self._new
        earlier, later = sorted((old, new), key=lambda view: view.point_id)
        fids = find_changed_fids(earlier, later, root_fid, self._report_progress)
        self._report_progress("Finding paths", 0, None)
        old_paths, old_inodes = self._read_files(old, fids)
        new_paths, new_inodes = self._read_files(new, fids)
        # The entries of a directory that has entered or left `path` have no changed row.
        if self._path != b"/" and (
            moved_fids := (
                _list_descendants(old, _select_directories(old_inodes, new_inodes))
                | _list_descendants(new, _select_directories(new_inodes, old_inodes))
            )
            - fids
        ):
            old_paths, old_inodes = self._read_files(old, fids | moved_fids)
            new_paths, new_inodes = self._read_files(new, fids | moved_fids)
        common_fids = BitMap64(old_inodes.keys() & new_inodes.keys())
        if new.manifest.list_rollbacks(old.point_id, new.point_id):  # Data versions mean nothing.
            kinds = self._compare_contents(common_fids)
        else:
            kinds = {
                fid: _compare_versions(old_inodes[fid], new_inodes[fid]) for fid in common_fids
            }
            # A resync repairs data without a new version.
            same_version_fids = BitMap64(
                fid
                for fid in common_fids
                if stat.S_ISREG(new_inodes[fid].mode) and kinds[fid] != "modified"
                if not (old_inodes[fid].is_excluded or new_inodes[fid].is_excluded)
            )
            kinds |= self._compare_contents(same_version_fids)
        for fid, inode in (old_inodes | new_inodes).items():
            is_directory = stat.S_ISDIR(inode.mode)
            yield from _compare_links(old_paths.get(fid, {}), new_paths.get(fid, {}), is_directory)
            if kind := kinds.get(fid):
                yield from (Change(kind, path, is_directory) for path in new_paths[fid].values())

    def _compare_contents(self, fids: BitMap64) -> dict[int, _Kind | None]:
        pairs = to_series(fids).to_frame().with_columns(old_fid="fid")
        rows = compare_inodes(self._store, self._old, self._new, pairs)
        return dict(rows.select("fid", _KIND).rows())

    def _compare_by_path(self, page: pl.DataFrame) -> Iterator[Change]:
        """A rename appears as a deletion and an addition."""
        page = page.with_columns(kind=_KIND)
        for view, prefix, is_change in (
            (self._old, "old_", pl.col("kind") == "deleted"),
            (self._new, "", pl.col("kind") != "deleted"),
        ):
            fids = page.filter(is_change | pl.col(f"{prefix}is_second_link"))[f"{prefix}fid"]
            paths, _ = self._read_files(view, to_bitmap(fids))
            columns = "kind", "is_directory", f"{prefix}fid", f"{prefix}parent_fid", "name"
            for kind, is_directory, fid, *link in page.filter(is_change)[columns].iter_rows():
                if fid in paths:
                    yield Change(kind, paths[fid][Link(*link)], is_directory)

    def _read_files(self, view: View, fids: BitMap64) -> tuple[Paths, dict[int, Inode]]:
        """Return the paths and the inodes of the `fids` that have both."""
        paths = find_paths(view, fids, self._path)
        inodes = {inode.fid: inode for inode in iterate_inodes(view.read_inodes(BitMap64(paths)))}
        root_fid = lookup_names(view, split_path(self._path))[-1]
        for fid, links in paths.items():
            if fid not in inodes:
                reason = Omission.NO_INODE.value
            elif stat.S_ISDIR(inodes[fid].mode) and (len(links) > 1 or fid == root_fid):
                reason = "one directory with several links"
            else:
                continue
            text = os.fsdecode(b", ".join(sorted(links.values())))
            self.inconsistencies.add(f"point {view.point_id}, {reason}: {text}")
        return {fid: paths[fid] for fid in inodes}, inodes


def _find_directory(view: View, path: bytes) -> int | None:
    try:
        entry = PointTree(view, applies_rules=False).resolve_path(path)
    except PathNotFoundError:
        return None
    is_directory = entry.inode is None or stat.S_ISDIR(entry.inode.mode)  # Its row can be lost.
    return entry.fid if is_directory else None


def _select_directories(inodes: dict[int, Inode], other_inodes: dict[int, Inode]) -> BitMap64:
    """Return the directories that only `inodes` has."""
    fids = inodes.keys() - other_inodes.keys()
    return BitMap64(fid for fid in fids if stat.S_ISDIR(inodes[fid].mode))


def _list_descendants(view: View, parent_fids: BitMap64) -> BitMap64:
    fids = BitMap64()
    while parent_fids:
        pages = view.list_entries(parent_fids)
        parent_fids = union_bitmaps(to_bitmap(page["fid"]) for page in pages) - fids
        fids |= parent_fids
    return fids


def _compare_links(
    old: dict[Link, bytes], new: dict[Link, bytes], is_directory: bool
) -> Iterator[Change]:
    removed = sorted(old[link] for link in old.keys() - new.keys())
    added = sorted(new[link] for link in new.keys() - old.keys())
    for old_path, new_path in zip(removed, added, strict=False):
        yield Change("renamed", new_path, is_directory, old_path)
    yield from (Change("deleted", path, is_directory) for path in removed[len(added) :])
    yield from (Change("added", path, is_directory) for path in added[len(removed) :])


def _compare_versions(old: Inode, new: Inode) -> _Kind | None:
    is_directory = stat.S_ISDIR(new.mode)
    get_version = operator.attrgetter(
        "size", "mtime_ns" if old.is_excluded or new.is_excluded else "data_version"
    )
    if not is_directory and get_version(old) != get_version(new):
        return "modified"
    # The time of a directory changes with its entries, which are listed themselves.
    fields = ["mode", "uid", "gid", "xattrs", *([] if is_directory else ["mtime_ns"])]
    return (
        "attributes" if any(getattr(old, name) != getattr(new, name) for name in fields) else None
    )
