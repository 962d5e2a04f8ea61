"""Searching a point for entries, and the points before it for deleted ones."""

import itertools
import stat
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    has_file_type,
    is_in_bitmap,
    to_bitmap,
)
from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.points.point import Omission
from fidsync.recovery.points.tree import PathNotFoundError, is_invalid_entry, reject_entries
from fidsync.recovery.progress import ReportProgress, ignore_progress
from fidsync.recovery.search.directories import (
    DirectoryResolver,
    iterate_ancestors,
    read_link_versions,
)
from fidsync.recovery.search.names import NamePattern
from fidsync.recovery.search.scanning import (
    END_ID,
    NO_END_ID,
    TableScanner,
    add_end_ids,
    copy_names,
    create_fid_filter,
    filter_by_fids,
    select_fids,
    select_live,
)
from fidsync.recovery.search.subtree import find_subtree, read_path_versions, resolve_paths
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.tables import ENTRIES, INODES, PENDING
from fidsync.repository.query.resolution import split_path
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.text import escape_text, quote_path

BATCH_ROW_COUNT = 250_000
MAX_NAMED_PATH_COUNT = 20

_ATTRIBUTES = ["mode", "uid", "gid", "size", "mtime_ns"]
_INODE_COLUMNS = ["fid", *_ATTRIBUTES, "link_count", "data_version", "point_id", "deleted"]
_ENTRY_COLUMNS = ["parent_fid", "name", "fid"]
_IS_DIRECTORY = has_file_type(stat.S_IFDIR).fill_null(False)
# The paths of a few matches cost several lookups, which get at most a fifth of the time.
_MIN_BATCH_SECONDS, _BATCH_TIME_FACTOR = 3.0, 4


class Query(NamedTuple):
    """An entry matches if it meets all conditions."""

    path: bytes = b"/"  # Normalized.
    name: NamePattern | None = None
    file_types: Sequence[int] = ()  # Such as `stat.S_IFREG`.
    uid: int | None = None
    min_size: int | None = None
    min_mtime_ns: int | None = None
    names: frozenset[bytes] | None = None

    def list_inode_conditions(self) -> list[pl.Expr]:
        conditions = []
        if self.file_types:
            conditions.append(pl.any_horizontal(map(has_file_type, self.file_types)))
        if self.uid is not None:
            conditions.append(pl.col("uid") == self.uid)
        if self.min_size is not None:
            conditions.append(pl.col("size") >= self.min_size)
        if self.min_mtime_ns is not None:
            conditions.append(pl.col("mtime_ns") >= self.min_mtime_ns)
        return conditions

    def filter_names(self, rows: pl.DataFrame) -> pl.DataFrame:
        if self.names is not None:
            rows = rows.filter(rows["name"].is_in(pl.Series(list(self.names)).implode()))
        return self.name.filter_rows(rows) if self.name else rows


class PathSample:
    """The number of paths for each reason, and the first few."""

    def __init__(self) -> None:
        self.counts = Counter[str]()
        self.paths: dict[str, list[bytes]] = defaultdict(list)

    def add_paths(self, reason: str, paths: pl.Series) -> None:
        if len(paths):
            self.counts[reason] += len(paths)
            self.paths[reason].extend(paths.head(MAX_NAMED_PATH_COUNT - len(self.paths[reason])))


class Search:
    """Yields matches in batches of bounded size.

    A row has `path`, `fid`, the attributes, `point_id`, `is_pending` and `is_excluded`.
    """

    def __init__(
        self,
        repository: Repository,
        manifest: Manifest,
        query: Query,
        report_progress: ReportProgress = ignore_progress,
    ) -> None:
        self.problems = PathSample()  # Where matches can be missing.
        self._repository = repository
        self._manifest = manifest
        self._query = query
        self._report_progress = report_progress

    def find_entries(self, point: Point) -> Iterator[pl.DataFrame]:
        search = _EpochSearch(self, [point])
        if exists := search.has_path(path := self._query.path):
            yield from search.find_entries()
        search.report_problems()
        if not exists and not self.problems.counts:
            raise PathNotFoundError(
                f"{quote_path(escape_text(path))} does not exist in point {point.point_id}; "
                "--deleted-since searches earlier points"
            )

    def find_deleted(self, points: list[Point]) -> Iterator[pl.DataFrame]:
        """Yield the entries that one of `points` has, and whose path the last one lacks.

        A renamed entry is not deleted. `point_id` is the last point that has the entry.
        """
        last_view, has_existed = self._open_view(points[-1]), False
        for _, group in itertools.groupby(points, lambda point: point.epoch):
            search = _EpochSearch(self, list(group))
            has_existed |= len(search.root_fids) > 0
            batches = search.find_deleted()
            if later_points := [p for p in points if p.point_id > search.view.point_id]:
                # FIDs change with the epoch, so only paths show what a failback has omitted.
                successor = next((p for p in later_points if p.is_complete), points[-1])
                omitted = _select_absent(self._open_view(successor), search.find_entries())
                batches = itertools.chain(batches, omitted)
            yield from _select_absent(last_view, batches)
            search.report_problems()
        if not has_existed:
            raise PathNotFoundError(
                f"{quote_path(escape_text(self._query.path))} does not exist in any point "
                f"since {points[0].point_id}"
            )

    def _open_view(self, point: Point) -> View:
        return self._repository.open_view(self._manifest, point.point_id)


class _EpochSearch:
    """The part of a search that concerns consecutive `points` of one epoch."""

    def __init__(self, search: Search, points: list[Point]) -> None:
        self.view = search._open_view(points[-1])
        self._open_view = search._open_view
        self._query = query = search._query
        self._problems = search.problems
        self._points = {point.point_id: point for point in points}
        self._scanner = TableScanner(self.view, search._report_progress)
        self._resolver = DirectoryResolver(self._scanner, self._select_unread)
        self._root_versions = read_path_versions(self._scanner, query.path)
        self.root_fids = select_fids(self._root_versions["fid"])
        if query.path == b"/":
            self.root_fids = np.array([ROOT_FID], np.uint64)
        self._subtree = find_subtree(self._scanner, self.root_fids)

    def has_path(self, path: bytes) -> bool:
        return path in resolve_paths(self._scanner, [path])

    def find_entries(self) -> Iterator[pl.DataFrame]:
        """Search the last point."""
        query = self._query
        # Most entries are regular files. Any other condition probably leaves few links to look up.
        is_selective = len(query.list_inode_conditions()) > (stat.S_IFREG in query.file_types)
        batches: Iterator[pl.DataFrame]
        if is_selective and not query.name and not self._subtree:
            batches = map(self._read_links, _batch_rows(self._scan_inodes()))
        else:
            batches = _batch_rows(self._scan_entries(lambda rows: select_live(ENTRIES, rows)))
        if query.path == b"/":
            batches = itertools.chain([query.filter_names(_create_root_entry())], batches)
        for entries in filter(len, batches):
            entries = entries.select(*_ENTRY_COLUMNS, point_id=pl.lit(self.view.point_id, pl.Int64))
            inodes = select_live(INODES, self._read_inodes(entries)).drop("point_id")
            yield self._complete_rows(entries.join(inodes, "fid", "left", maintain_order="left"))

    def find_deleted(self) -> Iterator[pl.DataFrame]:
        point_ids, first_id = np.array(list(self._points)), min(self._points)

        def select_removals(versions: pl.DataFrame) -> pl.DataFrame:
            is_recent_removal = pl.col("deleted") & (pl.col("point_id") > first_id)
            keys = versions.filter(is_recent_removal).select(ENTRIES.key_columns)
            rows = add_end_ids(ENTRIES, versions.join(keys, ENTRIES.key_columns, "semi"))
            is_name_free = pl.col("deleted").last().over(ENTRIES.key_columns)
            rows = rows.filter(is_name_free, ~pl.col("deleted"), first_id < END_ID)
            next_indexes = point_ids.searchsorted(rows["end_point_id"].to_numpy())
            rows = rows.with_columns(
                last_id=point_ids[next_indexes - 1], next_id=point_ids[next_indexes]
            )
            rows = rows.filter(pl.col("point_id") <= pl.col("last_id"))
            return rows.select(*_ENTRY_COLUMNS, "next_id", point_id="last_id")

        for entries in (
            _batch_rows(self._scan_entries(select_removals)) if len(point_ids) > 1 else ()
        ):
            inodes = self._read_inodes(entries).sort("point_id")
            link_count = pl.when("deleted").then(0).when(_IS_DIRECTORY).then(1)
            inodes = inodes.with_columns(link_count=link_count.otherwise("link_count"))
            next_inodes = inodes.select("fid", next_id="point_id", next_link_count="link_count")
            rows = (
                entries.sort("point_id")
                .join_asof(inodes, on="point_id", by="fid", check_sortedness=False)
                .join_asof(next_inodes, on="next_id", by="fid", check_sortedness=False)
            )
            is_renamed = pl.col("next_link_count") >= pl.col("link_count").clip(1).fill_null(1)
            rows = rows.remove(is_renamed).unique(ENTRIES.key_columns, keep="last")
            yield self._complete_rows(rows.sort(ENTRIES.key_columns))

    def report_problems(self) -> None:
        """Name the entries whose attributes or listings the last point lacks."""
        point, path = self._points[self.view.point_id], self._query.path
        for page in () if point.is_complete else self.view.scan_table(PENDING):
            fids = page.filter(length=0)["fid"]
            links = self._read_links(fids.to_frame()).select(_ENTRY_COLUMNS)
            links = pl.concat([links, _create_root_entry()] if ROOT_FID in fids else [links])
            rows = links.with_columns(point_id=point.point_id, mode=pl.lit(None, pl.UInt32))
            paths = self._add_paths(rows)["path"]
            is_above = paths.is_in([b"/", *_list_ancestors(path)])
            self._problems.add_paths(
                "pending, so matches can be missing",
                paths.filter(is_above | _match_subtree(paths, path)),
            )
        self._problems.add_paths(
            f"{Omission.SECOND_LINK}, which is not searched",
            pl.Series(sorted(self._resolver.ambiguous_paths), dtype=pl.Binary),
        )

    def _scan_entries(
        self, select_rows: Callable[[pl.DataFrame], pl.DataFrame]
    ) -> Iterator[pl.DataFrame]:
        """`select_rows` receives all versions of some keys whose name matches."""
        subtree = self._subtree

        def process_rows(rows: pl.DataFrame) -> pl.DataFrame:
            rows = filter_by_fids(rows, subtree.parent_fids) if subtree else rows
            return copy_names(select_rows(self._query.filter_names(rows)))

        if subtree:  # Its root is an entry of a directory that is not scanned, unless that moved.
            is_scanned = pl.col("parent_fid").is_in(pl.Series(subtree.parent_fids).implode())
            yield select_rows(self._query.filter_names(self._root_versions.remove(is_scanned)))
        may_match = create_fid_filter(subtree.parent_fids) if subtree else lambda _: True
        yield from self._scanner.scan_table(
            "Searching names", ENTRIES, ENTRIES.schema.names(), process_rows, may_match
        )

    def _scan_inodes(self) -> Iterator[pl.DataFrame]:
        conditions = self._query.list_inode_conditions()
        names = sorted({name for condition in conditions for name in condition.meta.root_names()})
        return self._scanner.scan_table(
            "Searching attributes",
            INODES,
            ["fid", *names, "point_id", "deleted"],
            lambda rows: select_live(INODES, rows).filter(conditions).select("fid"),
        )

    def _read_links(self, inodes: pl.DataFrame) -> pl.DataFrame:
        links = read_link_versions(self._scanner, select_fids(inodes["fid"]))
        return links.filter(END_ID == NO_END_ID)

    def _read_inodes(self, entries: pl.DataFrame) -> pl.DataFrame:
        return self._scanner.read_versions(INODES, select_fids(entries["fid"]), _INODE_COLUMNS)

    def _complete_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return the matches among entries that have the columns of their inodes."""
        is_match = pl.all_horizontal(True, *self._query.list_inode_conditions())
        rows = self._add_paths(rows.filter(is_match | pl.col("mode").is_null()))
        is_inside = _match_subtree(rows["path"], self._query.path)
        moved = self._select_moved_directories(rows.filter(~is_inside))
        rows = rows.with_columns(is_inside=is_inside)
        rows = rows.join(moved, ["point_id", "parent_fid"], "left", maintain_order="left")
        rows = rows.filter(pl.col("is_inside") | pl.col("is_moved").is_not_null())
        lacks_inode = pl.col("mode").is_null() & ~pl.col("is_pending")
        self._problems.add_paths(Omission.NO_INODE, rows.filter(lacks_inode)["path"])
        lacks_data = has_file_type(stat.S_IFREG) & pl.col("data_version").is_null()
        is_excluded = pl.col("is_excluded") | lacks_data.fill_null(False)
        return rows.filter(is_match).select(
            "path", "fid", *_ATTRIBUTES, "point_id", "is_pending", is_excluded=is_excluded
        )

    def _select_moved_directories(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return the parents of earlier `rows` that have since moved to or below the query's path.

        A parent that was deleted has moved with its nearest ancestor that the last point has.
        """
        last, moved = self._points[self.view.point_id], []
        parents = rows.filter(pl.col("point_id") < last.point_id).select("point_id", "parent_fid")
        root_prefix = self._query.path.rstrip(b"/") + b"/"
        for (point_id,), group in parents.unique().group_by("point_id"):
            fids = group["parent_fid"].to_list()
            old = self._resolver.resolve_directories(self._points[point_id], fids)
            chains = {fid: list(iterate_ancestors(old, fid)) for fid in fids}
            ancestor_fids = list(set(itertools.chain.from_iterable(chains.values())))
            new = self._resolver.resolve_directories(last, ancestor_fids)
            for fid, chain in chains.items():
                if next(new[item] for item in chain if item in new).prefix.startswith(root_prefix):
                    moved.append((point_id, fid))
        return pl.DataFrame(moved, parents.schema, orient="row").with_columns(is_moved=True)

    def _add_paths(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Add `path`, `is_pending` and `is_excluded`. Omit what the root does not reach."""
        is_root = (pl.col("fid") == ROOT_FID) & (pl.col("name") == b"/")
        reject_entries(rows.filter(is_invalid_entry(), ~is_root), "has an invalid name or FID")
        self._resolver.load_ancestors(select_fids(rows["parent_fid"]).tolist())
        parts = rows.partition_by("point_id") or [rows]
        rows = pl.concat(map(self._add_point_paths, parts))
        return rows.with_columns(
            path=pl.when(is_root).then("name").otherwise("path"),
            is_excluded=pl.col("is_excluded") & ~is_root,
        )

    def _add_point_paths(self, rows: pl.DataFrame) -> pl.DataFrame:
        point = self._points[rows["point_id"][0] if rows.height else self.view.point_id]
        fids = select_fids(rows["parent_fid"]).tolist()
        known = self._resolver.resolve_directories(point, fids)
        directories = pl.DataFrame(
            [(fid, known[fid].prefix, known[fid].is_pending) for fid in fids if fid in known],
            {"parent_fid": pl.UInt64, "prefix": pl.Binary, "is_pending": pl.Boolean},
            orient="row",
        )
        rows = rows.join(directories, "parent_fid", maintain_order="left")
        is_excluded = pl.repeat(False, rows.height, eager=True)
        if point.exclude_patterns:
            entries = rows.select("parent_fid", "name", _IS_DIRECTORY).iter_rows()
            matches = [known[fid].exclusions.matches_name(*entry) for fid, *entry in entries]
            is_excluded = pl.Series(matches, dtype=pl.Boolean)
        pending_fids = BitMap64()
        if not point.is_complete:
            pending_fids = self._select_pending(point, to_bitmap(rows["fid"]), pl.lit(True))
        return rows.with_columns(
            path=pl.col("prefix") + pl.col("name"),
            is_pending=pl.col("is_pending") | is_in_bitmap(pending_fids),
            is_excluded=is_excluded,
        )

    def _select_unread(self, point: Point, fids: BitMap64) -> BitMap64:
        if point.is_complete:
            return BitMap64()
        return self._select_pending(point, fids, pl.col("length") == 0)

    def _select_pending(self, point: Point, fids: BitMap64, condition: pl.Expr) -> BitMap64:
        return to_bitmap(self._open_view(point).read_rows(PENDING, fids).filter(condition)["fid"])


def _create_root_entry() -> pl.DataFrame:
    return pl.DataFrame([(ROOT_FID, b"/", ROOT_FID)], ENTRY_SCHEMA, orient="row")


def _list_ancestors(path: bytes) -> Iterator[bytes]:
    return itertools.accumulate(b"/" + name for name in split_path(path))


def _match_subtree(paths: pl.Series, root: bytes) -> pl.Series:
    return paths.is_in([root]) | paths.bin.starts_with(root.rstrip(b"/") + b"/")


def _select_absent(view: View, batches: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    scanner = TableScanner(view)
    for rows in batches:
        present_paths = pl.Series(list(resolve_paths(scanner, rows["path"].to_list())))
        yield rows.remove(rows["path"].is_in(present_paths.implode()))


def _batch_rows(pages: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    """Concatenate `pages` until they have `BATCH_ROW_COUNT` rows, or have waited too long."""
    batch, row_count, deadline = [], 0, time.monotonic() + _MIN_BATCH_SECONDS
    for page in pages:
        if page.height:
            batch.append(page)
            row_count += page.height
        if row_count >= BATCH_ROW_COUNT or (batch and time.monotonic() > deadline):
            start_time = time.monotonic()
            yield pl.concat(batch)
            interval = _BATCH_TIME_FACTOR * (time.monotonic() - start_time)
            batch, row_count = [], 0
            deadline = time.monotonic() + max(interval, _MIN_BATCH_SECONDS)
    if batch:
        yield pl.concat(batch)
