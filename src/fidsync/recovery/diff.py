"""The changes between two recovery points."""

import operator
import stat
from collections.abc import Iterator
from typing import Literal

import msgspec
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.errors import ConfigurationError
from fidsync.recovery.paths import find_paths
from fidsync.recovery.point import PointTree
from fidsync.recovery.tree import Inode, Link, PathNotFoundError, iterate_inodes
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.view import View
from fidsync.text import escape_text


class Change(msgspec.Struct, frozen=True):
    change: Literal["added", "deleted", "renamed", "modified", "attributes"]
    path: bytes
    is_directory: bool
    old_path: bytes | None = None  # Of a rename.


def list_changes(old: View, new: View, path: bytes = b"/") -> list[Change]:
    """Return the changes below the directory `path`. A renamed directory is one change."""
    if old.point.epoch != new.point.epoch:
        raise ConfigurationError(
            f"points {old.point_id} and {new.point_id} have unrelated FIDs, because a failback "
            "separates them; mount both and compare the trees"
        )
    fids = _find_changed_fids(*sorted((old, new), key=lambda view: view.point_id))
    if not _has_directory(old, path) and not _has_directory(new, path):
        raise PathNotFoundError(f"{escape_text(path)} is not a directory in either point")
    old_paths, new_paths = (find_paths(view, fids, path) for view in (old, new))
    changes: list[Change] = []
    old_inodes, new_inodes = (
        {inode.fid: inode for inode in iterate_inodes(view.read_inodes(BitMap64(paths)))}
        for view, paths in ((old, old_paths), (new, new_paths))
    )
    for fid, inode in (old_inodes | new_inodes).items():
        is_directory = stat.S_ISDIR(inode.mode)
        changes += _compare_links(old_paths.get(fid, {}), new_paths.get(fid, {}), is_directory)
        if kind := _compare_inodes(old_inodes.get(fid, inode), inode):
            changes += [Change(kind, path, is_directory) for path in new_paths[fid].values()]
    return sorted(changes, key=lambda change: (change.path, change.change != "deleted"))


def _has_directory(view: View, path: bytes) -> bool:
    try:
        entry = PointTree(view, applies_rules=False).resolve_path(path)
        return entry.inode is None or stat.S_ISDIR(entry.inode.mode)  # Its row can be lost.
    except PathNotFoundError:
        return False


def _find_changed_fids(earlier: View, later: View) -> BitMap64:
    fids = BitMap64()
    for rows in later.scan_changes(INODES, earlier.point_id):
        fids |= to_bitmap(rows["fid"])
    for rows in later.scan_changes(ENTRIES, earlier.point_id):
        fids |= to_bitmap(rows["fid"].drop_nulls()) | to_bitmap(earlier.lookup_entries(rows)["fid"])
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


def _compare_inodes(old: Inode, new: Inode) -> Literal["modified", "attributes"] | None:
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
