"""The files and bytes below a directory, by child directory, owner or project.

`inodes`, `parents` and `chunks` are all sorted by FID, so one pass joins them range by range. It
writes sums by parent directory to a temporary file. Once the pass has seen every directory, each
sum is assigned to the child of the root that it is below.
"""

import enum
import stat
import tempfile
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import polars as pl

from fidsync.changelog.columns import has_file_type
from fidsync.encoding import decode_msgpack
from fidsync.errors import ConfigurationError
from fidsync.recovery.points.point import OmittedError
from fidsync.recovery.points.tree import PathNotFoundError
from fidsync.recovery.progress import ReportProgress, ignore_progress
from fidsync.recovery.search import scanning
from fidsync.recovery.search.directories import read_hints
from fidsync.recovery.search.directory_tree import DirectoryTree
from fidsync.recovery.search.history import NO_HOLD, HistoryMeter
from fidsync.recovery.search.scanning import (
    END_ID,
    NO_END_ID,
    Partition,
    TableScanner,
    add_end_ids,
    copy_names,
    filter_by_fids,
    map_in_threads,
    select_fids,
    select_live,
)
from fidsync.recovery.search.subtree import find_subtree, resolve_paths
from fidsync.repository.format.arrays import Fids
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.tables import ENTRIES, INODES, PARENTS, PENDING
from fidsync.repository.query.view import View
from fidsync.source.lustre.properties import PROPERTIES_XATTR, decode_properties
from fidsync.text import escape_text, quote_path

GROWTH_INTERVAL_NS = 7 * 86400 * 10**9

_DAY_NS = 86400 * 10**9
_INODE_COLUMNS = ["fid", "mode", "link_count", "size", "data_version", "point_id", "deleted"]
_HOLD_COLUMNS = ["freeing_hold", "exclusive_hold"]
_SUM_COLUMNS = [
    "files",
    "bytes",
    "history_bytes",
    "growth_bytes",
    "pending_files",
    "excluded_files",
    "excluded_bytes",
]
_MAX_UNMERGED_FRAME_COUNT = 16
_IS_DIRECTORY = has_file_type(stat.S_IFDIR)


class Grouping(enum.StrEnum):
    DIRECTORY = enum.auto()
    USER = enum.auto()
    PROJECT = enum.auto()


class HoldUsage(NamedTuple):
    """The estimates are None for a hold on a point of an earlier epoch."""

    label: str
    point_id: int
    estimated_freed_bytes: int | None  # By the first pruning after its release.
    estimated_exclusive_bytes: int | None  # Once retention has expired the other earlier points.


class Usage(NamedTuple):
    rows: pl.DataFrame  # Largest first.
    holds: list[HoldUsage]
    growth_point_id: int | None  # Growth is measured from this point,
    growth_seconds: float | None  # which is so much older than the last.


class _RangeUsage(NamedTuple):
    """Of one range of FIDs."""

    row_count: int
    directories: pl.DataFrame  # `fid`, `parent_fid`, `name` and `is_live`, sorted.
    sums: bytes  # An Arrow stream. By `parent_fid`, `owner`, `linked_fid` and the holds.


def measure_usage(
    view: View,
    points: list[Point],
    path: bytes,
    grouping: Grouping,
    report_progress: ReportProgress = ignore_progress,
) -> Usage:
    """`points` are all retained points, oldest first, and `view` has the last one."""
    scanner, base = TableScanner(view, report_progress), _select_growth_base(points)
    root_fid = _resolve_directory(scanner, path)
    history = HistoryMeter(scanner, points)
    meter = _RangeMeter(scanner, history, root_fid, grouping, base or points[-1])
    top_frames, lengths = [], []
    with DirectoryTree(root_fid) as tree, tempfile.TemporaryFile() as file:
        for _, directories, data in meter.scan_ranges():
            tree.add_directories(*(directories[name].to_numpy() for name in ("fid", "parent_fid")))
            children = directories.filter(parent_fid=root_fid).remove(fid=root_fid)
            top_frames.append(copy_names(children))
            lengths.append(file.write(data))
        tree.link_directories()
        file.seek(0)
        top_keys = _create_top_keys(pl.concat(top_frames), root_fid, path)

        def assign_range(data: bytes) -> pl.DataFrame:
            return _assign_sums(pl.read_ipc_stream(data), tree, top_keys, grouping)

        frames = []
        for index, frame in enumerate(map_in_threads(assign_range, map(file.read, lengths))):
            report_progress("Adding up directories", index, len(lengths))
            frames.append(frame)
            if len(frames) > _MAX_UNMERGED_FRAME_COUNT:
                frames = [_sum_by(pl.concat(frames), "key", *_HOLD_COLUMNS)]
    sums = pl.concat(frames)
    holds = list(_summarize_holds(view, points, history.hold_labels, sums))
    rows = _sum_by(sums, "key").filter(pl.any_horizontal(pl.col(_SUM_COLUMNS) != 0))
    if grouping is Grouping.DIRECTORY:  # With the directories that have no file.
        live_keys = top_keys.filter("is_live").select("key")
        rows = _sum_by(pl.concat([rows, live_keys], how="diagonal"), "key")
    interval_ns = points[-1].cut_time_ns - base.cut_time_ns if base else None
    daily_factor = _DAY_NS / interval_ns if interval_ns else None
    growth = (pl.col("growth_bytes") * pl.lit(daily_factor, pl.Float64)).round()
    rows = rows.sort(-(pl.col("bytes") + pl.col("history_bytes")), "key").select(
        "key",
        "files",
        "bytes",
        pl.col("history_bytes").alias("estimated_history_bytes"),
        growth.cast(pl.Int64, strict=False).alias("estimated_growth_bytes_per_day"),
        *_SUM_COLUMNS[4:],
    )
    return Usage(rows, holds, base.point_id if base else None, interval_ns and interval_ns / 1e9)


class _RangeMeter:
    def __init__(
        self,
        scanner: TableScanner,
        history: HistoryMeter,
        root_fid: int,
        grouping: Grouping,
        base: Point,
    ) -> None:
        self._scanner = scanner
        self._history = history
        self._root_fid = root_fid
        self._grouping = grouping
        self._base_id = base.point_id
        owner_columns = {Grouping.USER: ["uid"], Grouping.PROJECT: ["xattrs"]}
        self._columns = _INODE_COLUMNS + owner_columns.get(grouping, [])
        pages = () if scanner.view.point.is_complete else scanner.view.scan_table(PENDING)
        empty = PENDING.schema.to_frame()["fid"]
        self._pending_fids = select_fids(pl.concat([empty, *(p["fid"].unique() for p in pages)]))

    def scan_ranges(self) -> Iterator[_RangeUsage]:
        # A range has rows of three tables in memory.
        scanner, length = self._scanner, scanning.PARTITION_ROW_COUNT * 3 // 4

        def measure_partition(partition: Partition) -> _RangeUsage:
            versions = scanner.read_partition(partition, self._columns)
            return self._measure_range(versions, partition.row_count)

        def measure_fids(start: int) -> _RangeUsage:
            assert subtree
            fids = subtree.fids[start : start + length]
            return self._measure_range(
                scanner.read_versions(INODES, fids, self._columns), len(fids)
            )

        if subtree := find_subtree(scanner, np.array([self._root_fid], np.uint64)):
            total_count = len(subtree.fids)
            results = map_in_threads(measure_fids, range(0, total_count, length))
        else:
            total_count = scanner.count_rows(INODES)
            partitions = scanner.plan_partitions(INODES, row_limit=length)
            results = map_in_threads(measure_partition, partitions)
        completed_count = 0
        for result in results:
            completed_count += result.row_count
            scanner.report_progress("Reading inodes", completed_count, total_count)
            yield result

    def _measure_range(self, versions: pl.DataFrame, row_count: int) -> _RangeUsage:
        inodes = self._summarize_inodes(add_end_ids(INODES, versions))
        pending_fids = filter_by_fids(inodes.select("fid"), self._pending_fids)["fid"]
        inodes = inodes.with_columns(is_pending=pl.col("fid").is_in(pending_fids.implode()))
        links = self._read_links(inodes)
        directories = links.filter("is_directory").select("fid", "parent_fid", "name", "is_live")
        # The root has no link if it is that of the file system.
        root = inodes.filter(fid=self._root_fid).select("fid", "is_live")
        directories = pl.concat([directories, root], how="diagonal").fill_null(0)
        directories = directories.sort("fid", "parent_fid").unique(
            "fid", keep="first", maintain_order=True
        )
        fid, parent_fid = pl.col("fid"), pl.col("parent_fid")
        is_repeated = (fid == fid.shift(1)) & (parent_fid == parent_fid.shift(1))
        files = links.drop("name").filter("is_file").remove(is_repeated)
        has_other_parents = (fid == fid.shift(1)) | (fid == fid.shift(-1))
        files = files.with_columns(linked_fid=pl.when(has_other_parents).then(fid).otherwise(0))
        keys = "parent_fid", "owner", "linked_fid"
        is_live, size = pl.col("is_live"), pl.col("size")
        is_stored, is_excluded = is_live & pl.col("has_data"), is_live & ~pl.col("has_data")
        present = files.select(
            *keys,
            files=is_stored,
            bytes=size * is_stored,
            growth_bytes=size * is_stored - pl.col("base_size"),
            pending_files=is_live & pl.col("is_pending"),
            excluded_files=is_excluded,
            excluded_bytes=size * is_excluded,
        )
        # A job usually fills one directory with consecutive FIDs.
        present = _sum_adjacent_rows(present, keys).group_by(keys).sum()
        changed = files.filter("has_history").select("fid", *keys)
        history = self._history.measure_files(select_fids(changed["fid"])).join(changed, "fid")
        history = history.group_by(*keys, *_HOLD_COLUMNS).agg(pl.sum("history_bytes"))
        sums = pl.concat([present, history], how="diagonal")
        sums = sums.with_columns(pl.col(_HOLD_COLUMNS).fill_null(NO_HOLD))
        return _RangeUsage(row_count, directories, sums.write_ipc_stream(None).getvalue())

    def _summarize_inodes(self, versions: pl.DataFrame) -> pl.DataFrame:
        """Return one row for each FID, from its last version that is no tombstone."""
        has_data = pl.col("data_version").is_not_null()
        is_in_base = (pl.col("point_id") <= self._base_id) & (self._base_id < END_ID)
        versions = versions.remove("deleted").with_columns(
            base_size=pl.when(is_in_base, has_data).then("size").otherwise(0).cum_sum(),
            has_history=(pl.col("fid") == pl.col("fid").shift(1)) | (END_ID != NO_END_ID),
        )
        inodes = versions.filter(pl.col("fid").ne_missing(pl.col("fid").shift(-1)))
        return inodes.select(
            "fid",
            "size",
            pl.col("has_history").fill_null(False),
            base_size=pl.col("base_size") - pl.col("base_size").shift(1, fill_value=0),
            link_count=pl.when(_IS_DIRECTORY).then(1).otherwise("link_count"),
            is_live=END_ID == NO_END_ID,
            is_directory=_IS_DIRECTORY,
            is_file=has_file_type(stat.S_IFREG),
            has_data=has_data,
            owner=self._select_owners(inodes),
        )

    def _select_owners(self, inodes: pl.DataFrame) -> pl.Expr:
        if self._grouping is Grouping.PROJECT:
            values = (
                inodes["xattrs"].filter(inodes["xattrs"].bin.contains(b'"project_id"')).unique()
            )
            project_ids = pl.Series(map(_decode_project_id, values), dtype=pl.Int64)
            if values.is_empty():
                return pl.lit(0, pl.Int64)
            return pl.col("xattrs").replace_strict(values, project_ids, default=0)
        return (pl.col("uid") if self._grouping is Grouping.USER else pl.lit(0)).cast(pl.Int64)

    def _read_links(self, inodes: pl.DataFrame) -> pl.DataFrame:
        """Join each live inode with its links, and each deleted one with its last.

        The links of one FID are adjacent, and sorted by `parent_fid`. Only the children of the root
        are certain to have a `name`.
        """
        fids = inodes["fid"].to_numpy()
        hints = read_hints(self._scanner, fids, is_brief=True)
        inodes = inodes.hstack(_summarize_hints(hints, fids))
        # Most inodes have had all their names in one directory, so the names need not be read.
        is_simple = (
            pl.col("has_one_parent")
            & (pl.col("added_count") > pl.col("deleted_count") * pl.col("is_live"))
            & (pl.col("link_count") > 0)
            & ~pl.col("is_pending")
            & ~(pl.col("is_directory") & (pl.col("parent_fid") == self._root_fid))
        )
        inodes = inodes.with_columns(is_simple=is_simple)
        links = inodes.filter("is_simple").with_columns(name=pl.lit(None, pl.Binary))
        if (others := inodes.filter(~pl.col("is_simple"), pl.col("added_count") > 0)).is_empty():
            return links
        hints = read_hints(self._scanner, others["fid"].to_numpy())
        other_links = self._resolve_hints(hints.join(others.drop("parent_fid"), "fid"))
        return pl.concat([links, other_links.select(links.columns)])

    def _resolve_hints(self, hints: pl.DataFrame) -> pl.DataFrame:
        links = add_end_ids(PARENTS, hints).remove("deleted")
        last_links = links.remove("is_live").sort("end_point_id", "point_id", "parent_fid")
        links = links.filter("is_live", END_ID == NO_END_ID)
        # The index has every link. If it has no more than the inode counts, none is stale.
        is_doubtful = (pl.len().over("fid") > pl.col("link_count")) | pl.col("is_pending")
        if (doubtful := links.filter(is_doubtful)).height:
            entries = select_live(ENTRIES, self._scanner.read_entry_versions(doubtful))
            confirmed = doubtful.join(entries, [*ENTRIES.key_columns, "fid"], "semi")
            links = pl.concat([links.remove(is_doubtful), confirmed])
        links = pl.concat([links, last_links.unique("fid", keep="last")])
        return links.drop("end_point_id").sort("fid", "parent_fid")


def _summarize_hints(hints: pl.DataFrame, fids: Fids) -> pl.DataFrame:
    """Return one row for each of `fids`, with the `parent_fid` of any of its hints."""
    hint_fids, parent_fids, is_deleted = (
        hints[name].to_numpy() for name in ("fid", "parent_fid", "deleted")
    )
    length = len(fids) + 1  # The last item collects the hints of other FIDs.
    indexes = fids.searchsorted(hint_fids)
    indexes[np.append(fids, np.uint64(0))[indexes] != hint_fids] = len(fids)
    chosen_fids = np.zeros(length, np.uint64)
    chosen_fids[indexes] = parent_fids
    has_one_parent = np.ones(length, np.bool_)
    has_one_parent[indexes[chosen_fids[indexes] != parent_fids]] = False
    columns = {
        "parent_fid": chosen_fids,
        "has_one_parent": has_one_parent,
        "added_count": np.bincount(indexes[~is_deleted], minlength=length),
        "deleted_count": np.bincount(indexes[is_deleted], minlength=length),
    }
    return pl.DataFrame(columns).head(-1)


def _sum_adjacent_rows(rows: pl.DataFrame, keys: Sequence[str]) -> pl.DataFrame:
    """Like `group_by(keys).sum()`, without hashing. Equal keys that are not adjacent remain."""
    key_arrays = [rows[name].to_numpy() for name in keys]
    is_last = np.ones(rows.height, np.bool_)
    is_last[:-1] = np.logical_or.reduce([values[1:] != values[:-1] for values in key_arrays])
    # Unlike `reduceat`, a cumulative sum releases the GIL.
    totals = rows.with_columns(pl.exclude(keys).cast(pl.Int64).cum_sum()).filter(pl.Series(is_last))
    return totals.with_columns(pl.exclude(keys) - pl.exclude(keys).shift(1, fill_value=0))


def _resolve_directory(scanner: TableScanner, path: bytes) -> int:
    subject, point = quote_path(escape_text(path)), f"point {scanner.view.point_id}"
    if (fid := resolve_paths(scanner, [path]).get(path)) is None:
        raise PathNotFoundError(f"{subject} does not exist in {point}")
    versions = scanner.read_versions(INODES, np.array([fid], np.uint64), _INODE_COLUMNS)
    if (inodes := select_live(INODES, versions)).is_empty():
        raise OmittedError(f"{subject} is pending or damaged in {point}")
    if not stat.S_ISDIR(inodes["mode"][0]):
        raise ConfigurationError(f"{subject} is not a directory")
    return fid


def _select_growth_base(points: list[Point]) -> Point | None:
    """Return the last complete point that is `GROWTH_INTERVAL_NS` old, or else the oldest one."""
    last = points[-1]
    earlier = [
        point
        for point in points
        if point.is_complete and point.epoch == last.epoch and point.cut_time_ns < last.cut_time_ns
    ]
    old = [p for p in earlier if p.cut_time_ns <= last.cut_time_ns - GROWTH_INTERVAL_NS]
    return old[-1] if old else next(iter(earlier), None)


def _decode_project_id(xattrs: bytes) -> int:
    value = decode_msgpack(xattrs, dict[bytes, bytes], "xattrs").get(PROPERTIES_XATTR)
    return decode_properties(value).project_id if value else 0


def _create_top_keys(children: pl.DataFrame, root_fid: int, path: bytes) -> pl.DataFrame:
    """Return `top_fid`, `key` and `is_live` of the root and of each child."""
    root = pl.select(top_fid=pl.lit(root_fid, pl.UInt64), key=pl.lit(path), is_live=False)
    key = pl.lit(path.rstrip(b"/") + b"/") + pl.col("name")
    return pl.concat([root, children.select(top_fid="fid", key=key, is_live="is_live")])


def _assign_sums(
    sums: pl.DataFrame, tree: DirectoryTree, top_keys: pl.DataFrame, grouping: Grouping
) -> pl.DataFrame:
    """Return sums by `key` and holds. An inode with several links counts for its first key."""
    sums = sums.with_columns(top_fid=tree.find_top_fids(sums["parent_fid"].to_numpy()))
    linked = sums.remove(linked_fid=0).join(top_keys, "top_fid").sort("key", "parent_fid")
    linked = linked.filter(pl.col("parent_fid") == pl.col("parent_fid").first().over("linked_fid"))
    others = _sum_by(sums.filter(linked_fid=0), "top_fid", "owner", *_HOLD_COLUMNS)
    sums = pl.concat([linked, others.join(top_keys, "top_fid")], how="diagonal")
    if grouping is not Grouping.DIRECTORY:
        sums = sums.with_columns(key="owner")
    return _sum_by(sums, "key", *_HOLD_COLUMNS)


def _sum_by(rows: pl.DataFrame, *keys: str) -> pl.DataFrame:
    return rows.group_by(keys).agg(pl.col(_SUM_COLUMNS).sum())


def _summarize_holds(
    view: View, points: list[Point], labels: list[str], sums: pl.DataFrame
) -> Iterator[HoldUsage]:
    totals = [dict(_sum_by(sums, name)[name, "history_bytes"].rows()) for name in _HOLD_COLUMNS]
    epoch_ids = {point.point_id for point in points if point.epoch == points[-1].epoch}
    for index, label in enumerate(labels):
        point_id = view.manifest.holds[label]
        freed, exclusive = (t.get(index, 0) if point_id in epoch_ids else None for t in totals)
        yield HoldUsage(label, point_id, freed, exclusive)
