"""The points in which FIDs are pending or linked, from the stored versions of their rows.

A *lifetime* is a row whose `offset` and `length` select consecutive items of a list of points. A
*mask* is an integer with one bit for each item of that list.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
import polars as pl

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.ranges import END, merge_ranges, subtract_ranges
from fidsync.recovery.search.scanning import (
    END_ID,
    TableScanner,
    add_end_ids,
    filter_by_fids,
    select_fids,
)
from fidsync.repository.format.arrays import Fids
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.tables import ENTRIES, INODES, PARENTS, PENDING

LINK_SCHEMA = pl.Schema({**RANGE_SCHEMA, "parent_fid": pl.UInt64(), "name": pl.Binary()})

_PENDING_COLUMNS = [
    *PENDING.key_columns,
    *("length", "has_data", "file_size", "reason", "resets_file", "point_id", "deleted"),
]


class LifetimeReader:
    def __init__(self, scanner: TableScanner, points: Sequence[Point]) -> None:
        """`points` are of one epoch, oldest first, and end with that of `scanner`."""
        self.is_in_last_point = END.eq(len(points))
        self._scanner = scanner
        self._point_ids = np.array([point.point_id for point in points], np.int64)

    def scan_pending(self, complete_point_id: int) -> Iterator[pl.DataFrame]:
        """Yield the lifetimes of `pending` rows, with all those of a FID in one batch.

        `complete_point_id` hides all rows up to it, so only later ones are read. The range of a row
        within its file is in `file_offset` and `file_length`.
        """
        batches = self._scanner.scan_table(
            "Reading pending files",
            PENDING,
            _PENDING_COLUMNS,
            lambda rows: rows.filter(pl.col("point_id") > complete_point_id),
            lambda bounds: bounds.max_point_id > complete_point_id,
        )
        remainder = PENDING.schema.to_frame()[_PENDING_COLUMNS]
        for batch in filter(len, batches):
            rows = pl.concat([remainder, batch])
            may_continue = pl.col("fid") == pl.col("fid").max()
            remainder = rows.filter(may_continue)
            yield self._convert_pending(rows.remove(may_continue))
        yield self._convert_pending(remainder)

    def read_links(self, fids: Fids) -> pl.DataFrame:
        """Return the `LINK_SCHEMA` lifetimes of the links to `fids`.

        The parent index has every link, and keeps one that a rename has replaced. So only the hints
        of a FID with several need a lookup in `entries`.
        """
        hints = self._scanner.read_versions(PARENTS, fids, PARENTS.schema.names())
        is_doubtful = pl.col("fid").is_duplicated()
        doubtful = hints.filter(is_doubtful)
        confirmed = filter_by_fids(self.read_entries(doubtful), select_fids(doubtful["fid"]), "fid")
        single = self._convert_versions(add_end_ids(PARENTS, hints.remove(is_doubtful)))
        return pl.concat([single[LINK_SCHEMA.names()], confirmed])

    def read_entries(self, keys: pl.DataFrame) -> pl.DataFrame:
        """Return the `LINK_SCHEMA` lifetimes of each `parent_fid` and `name` in `keys`."""
        versions = add_end_ids(ENTRIES, self._scanner.read_entry_versions(keys))
        return self._convert_versions(versions)[LINK_SCHEMA.names()]

    def read_inodes(self, fids: Fids) -> pl.DataFrame:
        """Return lifetimes with `mode` and `data_version`."""
        columns = ["fid", "mode", "data_version", "point_id", "deleted"]
        versions = self._scanner.read_versions(INODES, fids, columns)
        return self._convert_versions(add_end_ids(INODES, versions))

    def _convert_pending(self, versions: pl.DataFrame) -> pl.DataFrame:
        rows = add_end_ids(PENDING, versions).remove("deleted")
        resets = versions.filter("resets_file").select("fid", reset_id="point_id")
        if resets.height:
            rows = rows.sort("point_id").join_asof(
                resets.sort("reset_id"),
                left_on="point_id",
                right_on="reset_id",
                by="fid",
                strategy="forward",
                allow_exact_matches=False,
                check_sortedness=False,
            )
            rows = rows.with_columns(end_point_id=pl.min_horizontal(END_ID, "reset_id"))
        rows = rows.rename({"offset": "file_offset", "length": "file_length"})
        return self._convert_versions(rows)

    def _convert_versions(self, versions: pl.DataFrame) -> pl.DataFrame:
        """Omit tombstones, and the versions that none of the points has."""
        starts = self._point_ids.searchsorted(versions["point_id"].to_numpy())
        ends = self._point_ids.searchsorted(versions["end_point_id"].to_numpy())
        rows = versions.with_columns(offset=starts, length=ends - starts)
        return rows.filter(pl.col("length") > 0, ~pl.col("deleted"))


class InexactTree:
    """The lifetimes in which each directory has an inexact descendant."""

    def __init__(self, reader: LifetimeReader) -> None:
        self.lifetimes = RANGE_SCHEMA.to_frame()
        self.directory_links = LINK_SCHEMA.to_frame()
        self._reader = reader
        self._loaded_fids = np.array([ROOT_FID], np.uint64)

    def add_parents(self, lifetimes: pl.DataFrame) -> None:
        """Add the `lifetimes` of directories, and extend them to all their ancestors."""
        while (added := subtract_ranges(lifetimes, self.lifetimes)).height:
            self.lifetimes = merge_ranges(pl.concat([self.lifetimes, added]))
            new_fids = np.setdiff1d(added["fid"].to_numpy(), self._loaded_fids)
            if len(new_fids):
                links = self._reader.read_links(new_fids)
                self.directory_links = pl.concat([self.directory_links, links])
                self._loaded_fids = np.union1d(self._loaded_fids, new_fids)
            lifetimes = select_parent_lifetimes(added, self.directory_links)


def select_parent_lifetimes(lifetimes: pl.DataFrame, links: pl.DataFrame) -> pl.DataFrame:
    """Return the parts of `lifetimes` in which each of `links` exists, under its `parent_fid`."""
    links = links.select("fid", "parent_fid", link_start="offset", link_end=END)
    start = pl.max_horizontal("offset", "link_start")
    rows = lifetimes.select(RANGE_SCHEMA.names()).join(links, "fid")
    rows = rows.select(
        fid="parent_fid", offset=start, length=pl.min_horizontal(END, "link_end") - start
    )
    return rows.filter(pl.col("length") > 0).unique()


def create_mask(offset: int, length: int) -> int:
    return ((1 << length) - 1) << offset


def create_masks(lifetimes: pl.DataFrame, fids: Fids) -> dict[int, int]:
    """Return the mask of each FID. It is 0 for one that is not among `fids`."""
    masks = defaultdict[int, int](int)
    rows = filter_by_fids(lifetimes[RANGE_SCHEMA.names()], fids).unique()
    for fid, offset, length in rows.iter_rows():
        masks[fid] |= create_mask(offset, length)
    return masks
