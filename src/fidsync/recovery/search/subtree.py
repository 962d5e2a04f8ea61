"""The FIDs below a path, which limit a scan to the row groups of that subtree."""

import stat
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import polars as pl

from fidsync.changelog.columns import ENTRY_SCHEMA, has_file_type
from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.search.scanning import (
    Partition,
    TableScanner,
    create_fid_filter,
    filter_by_fids,
    is_sparse,
    map_in_threads,
    select_fids,
    select_live,
)
from fidsync.repository.format.arrays import Fids, drop_duplicates, match_fids
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.resolution import split_path

MAX_FID_COUNT = 10_000_000  # Bounds the memory.
MIN_ROW_LIMIT = 2_000_000


class Subtree(NamedTuple):
    """Supersets, which hold for every point up to that of the scanner."""

    fids: Fids  # With the roots.
    parent_fids: Fids  # Those that have had an entry.


def read_path_versions(scanner: TableScanner, path: bytes) -> pl.DataFrame:
    """Return the versions of each entry that can have been the last component of `path`."""
    versions, fids = ENTRIES.schema.to_frame(), pl.Series([ROOT_FID], dtype=pl.UInt64)
    for name in split_path(path):
        keys = fids.to_frame("parent_fid").with_columns(name=pl.lit(name))
        versions = scanner.read_entry_versions(keys)
        fids = versions["fid"].drop_nulls()
    return versions


def resolve_paths(scanner: TableScanner, paths: Iterable[bytes]) -> dict[bytes, int]:
    """Return the FIDs of those normalized `paths` and ancestors that exist, level by level."""
    names_by_parent: dict[bytes, set[bytes]] = defaultdict(set)
    for path in paths:
        is_new = path != b"/"
        while is_new and path:
            path, _, name = path.rpartition(b"/")
            is_new = path not in names_by_parent
            names_by_parent[path].add(name)
    fids, level = {b"/": ROOT_FID}, {ROOT_FID: b""}
    while keys := [
        (fid, name, 0) for fid, path in level.items() for name in names_by_parent.pop(path, ())
    ]:
        versions = scanner.read_entry_versions(pl.DataFrame(keys, ENTRY_SCHEMA, orient="row"))
        entries = select_live(ENTRIES, versions).select(ENTRY_SCHEMA.names())
        children = {level[parent] + b"/" + name: fid for parent, name, fid in entries.iter_rows()}
        fids |= children
        level = {fid: path for path, fid in children.items() if path in names_by_parent}
    return fids


def find_subtree(
    scanner: TableScanner, root_fids: Fids, row_limit: int | None = None
) -> Subtree | None:
    """Walk down from `root_fids`, or return None once that would read more than `row_limit` rows.

    The default is half of the table. Above that, the caller's scan of all rows is cheaper.
    """
    if ROOT_FID in root_fids:
        return None
    row_limit = max(
        scanner.count_rows(ENTRIES) // 2 if row_limit is None else row_limit, MIN_ROW_LIMIT
    )

    def read_children(partition: Partition) -> tuple[Fids, Fids]:
        rows = scanner.read_partition(partition, ["parent_fid", "fid", "point_id"])
        rows = filter_by_fids(rows, level_fids)
        return select_fids(rows["parent_fid"]), select_fids(rows["fid"])

    fids, level_fids, parent_arrays, row_count = root_fids, root_fids, [root_fids[:0]], 0
    while len(level_fids):
        scanner.report_progress("Listing the subtree", len(fids), None)
        partitions = list(scanner.plan_partitions(ENTRIES, create_fid_filter(level_fids)))
        if is_sparse(level_fids, partitions):
            level_fids = _omit_files(scanner, level_fids)
            partitions = list(scanner.plan_partitions(ENTRIES, create_fid_filter(level_fids)))
        if (row_count := row_count + sum(item.row_count for item in partitions)) > row_limit:
            return None
        child_arrays, child_count = [root_fids[:0]], 0
        # Without its bounds, a partition needs no names. It then repeats some rows of others.
        unbounded = (item._replace(start=None, end=None) for item in partitions)
        for parent_fids, child_fids in map_in_threads(read_children, unbounded):
            parent_arrays.append(parent_fids)
            child_arrays.append(child_fids[~match_fids(child_fids, fids)])
            if len(fids) + (child_count := child_count + len(child_arrays[-1])) > MAX_FID_COUNT:
                return None
        level_fids = _unite_fids(child_arrays)
        fids = _unite_fids([fids, level_fids])
    return Subtree(fids, _unite_fids(parent_arrays))


def _omit_files(scanner: TableScanner, fids: Fids) -> Fids:
    """Keep the directories, and the FIDs whose type is unknown."""
    inodes = scanner.read_versions(INODES, fids, ["fid", "mode", "point_id"])
    is_file = (~has_file_type(stat.S_IFDIR)).all()  # A rollback can reuse a FID for another type.
    files = inodes.drop_nulls("mode").group_by("fid").agg(is_file).filter("mode")
    return np.setdiff1d(fids, files["fid"].to_numpy(), assume_unique=True)


def _unite_fids(arrays: list[Fids]) -> Fids:
    return drop_duplicates(np.sort(np.concat(arrays)))
