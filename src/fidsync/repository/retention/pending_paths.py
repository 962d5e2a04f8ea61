"""When each pending path of a point became pending, and which points have its last version.

A path can change its file, and a file its path, so both are followed through the stored versions of
the rows. A *lifetime* is a `RANGE_SCHEMA` row whose `offset` and `length` count point IDs. The cost
depends on the number of pending files, and not on the number of points or the size of the tree.
"""

import functools
import stat
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.ancestors import read_ancestor_links
from fidsync.changelog.columns import (
    RANGE_SCHEMA,
    has_file_type,
    is_in_bitmap,
    select_fids,
    to_bitmap,
    to_series,
)
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.ranges import END, clip_ranges, merge_ranges, subtract_ranges
from fidsync.repository.format.tables import ENTRIES, INODES, PENDING, PendingReason, Table
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View

# The points from `start_index` to before `end_index` have the version, which was the current one
# for `point_count` points. `is_unreadable` means that the source cannot send its successor.
VERSION_SCHEMA = pl.Schema(
    {
        "start_index": pl.Int64(),
        "end_index": pl.Int64(),
        "point_count": pl.Int64(),
        "is_unreadable": pl.Boolean(),
    }
)

_BATCH_FID_COUNT = 200_000
_IS_UNREADABLE = (pl.col("length") == 0) | (pl.col("reason") != PendingReason.DEFERRED.value)


class PendingPaths(NamedTuple):
    """Indexes refer to the `point_ids` of `read_pending_paths`."""

    start_indexes: BitMap64  # From each of these on, some path is pending in all points.
    last_versions: pl.DataFrame  # `VERSION_SCHEMA`. A path that was never replicated has no row.


def read_pending_paths(view: View, point_ids: Sequence[int]) -> PendingPaths:
    """`point_ids` are the retained points up to that of `view`, in ascending order."""
    fids, unreadable_fids = BitMap64(), BitMap64()
    for rows in view.scan_table(PENDING):
        fids |= to_bitmap(rows["fid"])
        unreadable_fids |= select_fids(rows, _IS_UNREADABLE)
    history, start_indexes, frames = _History(view, point_ids), BitMap64(), []
    for start in range(0, len(fids), _BATCH_FID_COUNT):
        paths = history.resolve_paths(fids[start : start + _BATCH_FID_COUNT])
        pending = history.read_pending_lifetimes(to_bitmap(paths["fid"]))
        start_indexes |= history.list_start_indexes(paths, pending)
        versions = history.find_last_versions(paths, pending)
        versions = versions.with_columns(is_unreadable=is_in_bitmap(unreadable_fids, "linked_fid"))
        frames.append(versions[VERSION_SCHEMA.names()].unique())
    return PendingPaths(start_indexes, pl.concat([VERSION_SCHEMA.to_frame(), *frames]))


class _History:
    def __init__(self, view: View, point_ids: Sequence[int]) -> None:
        self._view = view
        self._point_ids = np.array(point_ids, np.int64)
        self._end_id = view.point_id + 1

    def resolve_paths(self, fids: BitMap64) -> pl.DataFrame:
        """Return the lifetime of each `fid` that a path of one of `fids` has had.

        `path_id` identifies the path, and `linked_fid` is its present inode. Each of `fids` also
        counts as a path that has always had this inode.
        """
        frames = [self._create_lifetimes(fids).with_columns(linked_fid="fid", link_index=-1)]
        frames += (
            rows.filter(is_in_bitmap(fids, "linked_fid")) for rows in self._resolve_links(fids)
        )
        paths = pl.concat(frames, how="vertical_relaxed").sort("linked_fid", "link_index")
        path_id = pl.struct("linked_fid", "link_index").rle_id().cast(pl.UInt64)
        return paths.with_columns(path_id=path_id)

    def read_pending_lifetimes(self, fids: BitMap64) -> pl.DataFrame:
        """Return the sorted and disjoint lifetimes in which `fids` were pending."""
        versions = self._read_versions(PENDING, fids)
        resets = versions.filter("resets_file").select("fid", reset_id="point_id")
        rows = self._add_lifetimes(PENDING, versions).sort("offset")
        rows = rows.join_asof(
            resets.sort("reset_id"),
            left_on="offset",
            right_on="reset_id",
            by="fid",
            strategy="forward",
            allow_exact_matches=False,
            check_sortedness=False,
        )
        length = pl.min_horizontal(END, "reset_id") - pl.col("offset")
        return merge_ranges(rows.select("fid", "offset", length=length))

    def list_start_indexes(self, paths: pl.DataFrame, pending: pl.DataFrame) -> BitMap64:
        rows = self._add_indexes(clip_ranges(paths, pending))
        length = pl.col("end_index") - pl.col("start_index")
        ranges = merge_ranges(rows.select(fid="path_id", offset="start_index", length=length))
        return BitMap64(ranges.filter(pl.col("fid").is_last_distinct())["offset"].unique())

    def find_last_versions(self, paths: pl.DataFrame, pending: pl.DataFrame) -> pl.DataFrame:
        exact = clip_ranges(paths, subtract_ranges(paths, pending))
        inodes = self._add_lifetimes(INODES, self._read_versions(INODES, to_bitmap(exact["fid"])))
        inodes = inodes.remove(has_file_type(stat.S_IFREG) & pl.col("data_version").is_null())
        versions = self._add_indexes(clip_ranges(exact, inodes))
        versions = versions.sort("offset").unique("path_id", keep="last")
        # The row of a directory does not show the changes below it, so only its last point counts.
        directory_fids = select_fids(inodes, has_file_type(stat.S_IFDIR))
        start_index = pl.when(is_in_bitmap(directory_fids)).then(pl.col("end_index") - 1)
        return versions.with_columns(
            start_index=start_index.otherwise("start_index"), point_count="length"
        )

    def _resolve_links(self, fids: BitMap64) -> Iterator[pl.DataFrame]:
        """Yield the rows of `resolve_paths` for `fids` and their ancestors, one level at a time."""
        links = read_ancestor_links(functools.partial(read_links, self._view), fids)
        links = links.rename({"fid": "linked_fid"}).with_row_index("link_index")
        rows = self._create_lifetimes(BitMap64([ROOT_FID])).with_columns(linked_fid="fid")
        while len(
            rows := rows.join(links, left_on="linked_fid", right_on="parent_fid", how="semi")
        ):
            pending = self.read_pending_lifetimes(to_bitmap(rows["fid"]))
            parents = clip_ranges(rows, subtract_ranges(rows, pending)).select(
                parent_fid="linked_fid", resolved_fid="fid", parent_start="offset", parent_end=END
            )
            keys = links.join(parents, on="parent_fid").with_columns(parent_fid="resolved_fid")
            links = links.join(parents, on="parent_fid", how="anti")
            start = pl.max_horizontal("offset", "parent_start")
            rows = keys.join(self._read_entry_lifetimes(keys), on=ENTRIES.key_columns)
            rows = rows.with_columns(
                offset=start, length=pl.min_horizontal(END, "parent_end") - start
            ).filter(pl.col("length") > 0)
            yield (rows := rows.select(*RANGE_SCHEMA, "linked_fid", "link_index"))

    def _read_entry_lifetimes(self, keys: pl.DataFrame) -> pl.DataFrame:
        keys = keys[ENTRIES.key_columns].unique().sort(ENTRIES.key_columns)
        versions = self._view.read_versions(ENTRIES, KeyRanges.from_entries(keys))
        return self._add_lifetimes(ENTRIES, versions)

    def _read_versions(self, table: Table, fids: BitMap64) -> pl.DataFrame:
        ranges = KeyRanges.from_fids(table, to_series(fids).to_numpy())
        return self._view.read_versions(table, ranges)

    def _create_lifetimes(self, fids: BitMap64) -> pl.DataFrame:
        rows = to_series(fids).to_frame().with_columns(offset=0, length=self._end_id)
        return rows.cast(RANGE_SCHEMA)

    def _add_lifetimes(self, table: Table, versions: pl.DataFrame) -> pl.DataFrame:
        """Return the sorted `versions` that are no tombstones, each until the next of its key."""
        has_successor = pl.Series(table.match_next_key(versions)[: len(versions)])
        next_id = pl.when(has_successor).then(pl.col("point_id").shift(-1))
        length = next_id.otherwise(self._end_id) - pl.col("point_id")
        return versions.with_columns(offset="point_id", length=length).remove("deleted")

    def _add_indexes(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return the `rows` whose lifetime has a retained point, with the indexes of its points."""
        starts, lengths = rows["offset"].to_numpy(), rows["length"].to_numpy()
        return rows.with_columns(
            start_index=self._point_ids.searchsorted(starts),
            end_index=self._point_ids.searchsorted(starts + lengths),
        ).filter(pl.col("start_index") < pl.col("end_index"))
