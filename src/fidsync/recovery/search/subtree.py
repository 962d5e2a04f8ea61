"""The FIDs below a path, which limit a scan to the row groups of that subtree."""

import stat
from typing import NamedTuple

import numpy as np
import polars as pl

from fidsync.changelog.columns import has_file_type
from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.search.scanning import (
    Partition,
    TableScanner,
    create_fid_filter,
    filter_by_fids,
    is_sparse,
    map_in_threads,
    select_fids,
)
from fidsync.repository.format.arrays import Fids, drop_duplicates, match_fids
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.resolution import split_path
from fidsync.repository.query.view import View

MAX_FID_COUNT = 10_000_000  # Bounds the memory.
MIN_ROW_LIMIT = 2_000_000


class Subtree(NamedTuple):
    """Supersets, which hold for every point up to that of the scanner."""

    fids: Fids  # With the roots.
    parent_fids: Fids  # Those that have had an entry.


def read_path_versions(view: View, path: bytes) -> pl.DataFrame:
    """Return the versions of each entry that can have been the last component of `path`."""
    versions, fids = ENTRIES.schema.to_frame(), [ROOT_FID]
    for name in split_path(path):
        versions = ENTRIES.concat_rows([view.list_versions(ENTRIES, (fid, name)) for fid in fids])
        fids = select_fids(versions["fid"]).tolist()
    return versions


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
