"""Measures how much of one subtree was deleted or overwritten, from a sample of bounded size."""

import bisect
import functools
import stat
from collections import Counter
from typing import NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    has_file_type,
    is_in_bitmap,
    select_fids,
    to_bitmap,
    to_series,
)
from fidsync.repository.format.manifest import Point
from fidsync.repository.format.mass_change import MassChange
from fidsync.repository.format.tables import ENTRIES, PENDING
from fidsync.repository.mass_changes.changes import (
    COMPARED_FILE_COUNT,
    ChangedFids,
    add_name_stems,
    compare_files,
    estimate_overwritten_fraction,
    select_files,
)
from fidsync.repository.mass_changes.exclusions import scan_exclusion_ids, select_excluded_fids
from fidsync.repository.mass_changes.scans import FID_HASH, scan_inode_versions
from fidsync.repository.query.directories import join_first_links, read_parent_directories
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository

MIN_OLD_FILE_COUNT = 1000
# Jobs replace their recent files all the time, so those count only as a share of all entries.
MIN_RECENT_LOSS_COUNT = 300
MIN_RECENT_LOSS_FRACTION = 0.05
MAX_PAUSE_NS = 600 * 10**9  # Losses with a shorter pause between them belong to one change.

_LISTED_ENTRIES_PER_LEVEL = 50_000
_SAMPLED_ENTRIES_PER_LEVEL = 2048
_REPORTED_LOSS_FRACTION = 0.9  # The reported directory is the deepest one with this share.
_MAX_GAP_FACTOR = 20  # Times the mean interval. A longer gap precedes the start of a burst.
_MAX_PRECEDING_WINDOW_COUNT = 8

_IS_AFFECTED = pl.col("is_deleted") | pl.col("is_written")


class Scope(NamedTuple):
    """The old files below a directory, or all files below it."""

    directory_fid: int
    includes_recent: bool

    def get_min_loss_count(self, point: Point) -> float:
        if self.includes_recent:
            return max(MIN_RECENT_LOSS_COUNT, point.entry_count * MIN_RECENT_LOSS_FRACTION)
        return MIN_OLD_FILE_COUNT / 2

    def filter_by_age(self, files: pl.DataFrame) -> pl.DataFrame:
        return files if self.includes_recent else files.filter("is_old")


class SubtreeComparison:
    """The files of a scope in `base`, and what remains of them in `view`."""

    def __init__(self, repository: Repository, base: View, view: View, scope: Scope) -> None:
        self._repository = repository
        self._base = base
        self._view = view
        self._scope = scope
        files = scope.filter_by_age(_sample_files(base, scope.directory_fid))
        self._files = files = compare_files(files, view)
        file_count = _estimate_count(files)
        self.required_count = max(file_count // 2 + 1, scope.get_min_loss_count(base.point))
        self._overwritten_fraction = estimate_overwritten_fraction(
            repository.store, base, view, files
        )
        deleted_count, overwritten_count = self._estimate_losses(files)
        if scope.includes_recent and deleted_count:
            # Recent files that give way to unrelated ones are the normal work of a job.
            # Excluded files keep their entries. Only a moved directory can be such normal work.
            excluded_count = _estimate_count(files.filter("is_dataless"))
            has_same_patterns = base.point.exclude_patterns == view.point.exclude_patterns
            moved_count = _estimate_count(files.filter("has_stale_data")) * has_same_patterns
            net_count = max(base.point.entry_count - view.point.entry_count + moved_count, 0)
            net_count += excluded_count - moved_count
            replaced = _select_replaced(view, files.filter("is_deleted", is_dataless=False))
            deleted_count = min(deleted_count, net_count + _estimate_count(replaced))
        self.loss_count = deleted_count + overwritten_count
        # The base precedes only the first sampled change, so it can already lack some files.
        is_large = scope.includes_recent or file_count >= 0.9 * MIN_OLD_FILE_COUNT
        self.is_mass_change = is_large and self.loss_count >= self.required_count

    def describe_change(self) -> tuple[MassChange, list[int]]:
        """Locate a mass change in the tree and in time. The caller assigns `hold_label`.

        Also return the IDs of further points that an operator may need. The losses before the
        main burst can be its start or legitimate work, and samples can miss the first ones.
        """
        directories = read_parent_directories(self._base, self._files)
        affected, weights = self._files.filter(_IS_AFFECTED), Counter[int]()
        for parent_fid, weight in affected.select("parent_fid", "weight").iter_rows():
            if directory := directories.get(parent_fid):
                weights.update(dict.fromkeys(directory.fids, weight))
        min_weight = _REPORTED_LOSS_FRACTION * max(weights.values(), default=0)
        candidates = (item for fid, item in directories.items() if weights[fid] >= min_weight)
        directory = max(candidates, key=lambda item: len(item.fids))
        files = _select_below(self._base, self._files, directory.fids[-1])
        files = self._files if files.is_empty() else files  # No path reaches them yet.
        affected = files.filter(_IS_AFFECTED)
        deleted_count, overwritten_count = self._estimate_losses(files)
        clean_point_id, burst_base_id = self._find_base_ids(affected, directory.fids[-1])
        change = MassChange(
            hold_label="",
            clean_point_id=self._find_read_point_id(clean_point_id, to_bitmap(affected["fid"])),
            point_id=self._view.point_id,
            path=directory.path,
            uid=affected.group_by("uid").agg(pl.sum("weight")).sort("weight", "uid")["uid"][-1],
            file_count=_estimate_count(files),
            deleted_count=deleted_count,
            overwritten_count=overwritten_count,
        )
        margin_id = self._find_margin_id(clean_point_id, directory.fids[-1])
        return change, [clean_point_id, burst_base_id, margin_id]

    def find_last_change_id(self) -> int:
        """Return the last point that changed one of the sampled files that are affected."""
        return int(self._list_change_ids(self._files.filter(_IS_AFFECTED), pl.max("point_id"))[-1])

    def find_version_point_id(self) -> int:
        """Return the first point that has the base's version of each sampled, affected file."""
        return int(self._files.filter(_IS_AFFECTED)["point_id"].to_numpy().max())

    def _find_read_point_id(self, point_id: int, fids: BitMap64) -> int:
        """Return the last point up to `point_id` in which no inode of `fids` is pending.

        A change before the outage of a server appears only in the point after its return.
        """
        repository, manifest = self._repository, self._view.manifest
        max_id = point_id
        for point in repository.catalog.scan_points(manifest, omits_fid_sets=True):
            if point.point_id <= max_id and point.epoch == self._base.point.epoch:
                view = repository.open_view(manifest, point.point_id)
                if (rows := view.read_rows(PENDING, fids).filter(length=0)).is_empty():
                    return point.point_id
                max_id = int(rows["point_id"].to_numpy().min()) - 1
        return point_id

    def _find_margin_id(self, clean_point_id: int, directory_fid: int) -> int:
        """Return the point `MAX_PAUSE_NS` earlier, unless no loss can have followed that one."""
        repository, manifest = self._repository, self._view.manifest
        clean = repository.open_view(manifest, clean_point_id)
        epoch, min_clock_ns = clean.point.epoch, clean.point.clock_ns - MAX_PAUSE_NS
        points = repository.catalog.list_points(manifest, omits_fid_sets=True)
        point_ids = [p.point_id for p in points if p.epoch == epoch and p.clock_ns >= min_clock_ns]
        fids = to_bitmap(clean.read_inodes(to_bitmap(self._files["fid"]))["fid"])

        def has_most_files(point_id: int) -> bool:
            view = repository.open_view(manifest, point_id)
            return 2 * len(view.read_inodes(fids)) >= len(fids)

        # A younger subtree is compared from the first point that has it.
        end_index = point_ids.index(clean_point_id)
        margin_id = point_ids[bisect.bisect_left(point_ids, True, 0, end_index, key=has_most_files)]
        if margin_id >= clean_point_id:
            return clean_point_id
        scope = self._scope._replace(directory_fid=directory_fid)
        margin = SubtreeComparison(
            repository, repository.open_view(manifest, margin_id), clean, scope
        )
        files = margin._files
        is_sampled = (files["weight"] > 1).any() or files["is_written"].sum() > COMPARED_FILE_COUNT
        return margin_id if is_sampled or margin.loss_count else clean_point_id

    def _estimate_losses(self, files: pl.DataFrame) -> tuple[int, int]:
        """Return the numbers of deleted and of overwritten files."""
        written_count = _estimate_count(files.filter("is_written"))
        deleted_count = _estimate_count(files.filter("is_deleted"))
        return deleted_count, round(written_count * self._overwritten_fraction)

    def _find_base_ids(self, affected: pl.DataFrame, directory_fid: int) -> tuple[int, int]:
        """Return the IDs of the points before every known loss, and before the main burst."""
        repository, base = self._repository, self._base.point
        # An earlier point would lack the files, or have older versions.
        written_point_id = affected["point_id"].quantile(_REPORTED_LOSS_FRACTION) or 0
        points = repository.catalog.list_points(self._view.manifest, omits_fid_sets=True)
        points = [point for point in points if point.point_id >= written_point_id]

        def open_view(index: int) -> View:
            return repository.open_view(self._view.manifest, points[index].point_id)

        @functools.cache
        def has_loss_after(index: int) -> bool:
            before, after = open_view(index), open_view(index + 1)
            changed_fids = ChangedFids(points[index : index + 2])
            changed_fids.scan_view(after)
            batches = changed_fids.take_batches(0)
            return any(self._has_loss(before, after, fids, directory_fid) for fids in batches)

        def list_candidates(start_id: int) -> range:
            """A sample can miss the first changes, so the preceding windows are read in full."""
            end = sum(point.point_id < start_id for point in points)
            return range(end)[-_MAX_PRECEDING_WINDOW_COUNT - 1 :]

        indexes = list_candidates(self._find_burst_start_id(affected))
        burst_index = next((i for i in indexes[:0:-1] if not has_loss_after(i - 1)), indexes[0])

        # The counters are sampled too, so losses can precede the base.
        start_id, min_clock_ns = self._find_first_change_id(affected), base.clock_ns - MAX_PAUSE_NS
        index = next(i for i, point in enumerate(points) if point.clock_ns >= min_clock_ns)
        if points[index].point_id < base.point_id:
            scope = self._scope._replace(directory_fid=directory_fid)
            earlier = SubtreeComparison(repository, open_view(index), self._base, scope)
            if earlier.loss_count:
                start_id = earlier._find_first_change_id(earlier._files.filter(_IS_AFFECTED))
        indexes = list_candidates(start_id)
        clean_index = next(filter(has_loss_after, indexes[:-1]), indexes[-1])
        return points[clean_index].point_id, points[burst_index].point_id

    def _find_first_change_id(self, affected: pl.DataFrame) -> int:
        """If `affected` is only a sample, any window after the base can have the first change."""
        if (affected["weight"] > 1).any():
            return self._base.point_id + 1
        return int(self._list_change_ids(affected, pl.min("point_id"))[0])

    def _find_burst_start_id(self, affected: pl.DataFrame) -> int:
        """Return the first point of the burst of changes, ignoring isolated ones before it."""
        point_ids = self._list_change_ids(affected, pl.max("point_id"))
        lower_id, upper_id = np.quantile(point_ids, [0.25, 0.75])
        max_gap = max(1, _MAX_GAP_FACTOR * 2 * (upper_id - lower_id) / len(point_ids))
        gaps = np.diff(point_ids[: len(point_ids) // 4 + 1], prepend=-np.inf)
        return int(point_ids[np.flatnonzero(gaps > max_gap)[-1]])

    def _list_change_ids(self, files: pl.DataFrame, aggregation: pl.Expr) -> NDArray[np.int64]:
        """Return, sorted, one aggregate per file of the IDs of the points that changed it."""
        repository, base, view = self._repository, self._base, self._view
        fids = to_bitmap(files["fid"])
        versions = scan_inode_versions(view, base.point_id, fids)
        pages = [page.select("fid", "point_id") for page in versions]
        if excluded_fids := select_excluded_fids(view, fids):
            views = [
                repository.open_view(view.manifest, point.point_id)
                for point in repository.catalog.list_points(view.manifest, omits_fid_sets=True)
                if base.point_id <= point.point_id <= view.point_id
            ]
            pages += (
                to_series(group).to_frame().with_columns(point_id=pl.lit(point_id, pl.Int64))
                for group, point_id in scan_exclusion_ids(views, excluded_fids)
            )
        return np.sort(pl.concat(pages).group_by("fid").agg(aggregation)["point_id"].to_numpy())

    def _has_loss(self, base: View, view: View, fids: BitMap64, directory_fid: int) -> bool:
        files = self._scope.filter_by_age(select_files(base, base.read_inodes(fids)))
        files = _select_below(base, join_first_links(base, files), directory_fid)
        files = compare_files(files, view)
        if files["is_deleted"].any():
            return True
        return estimate_overwritten_fraction(self._repository.store, base, view, files) > 0


def _estimate_count(files: pl.DataFrame) -> int:
    return round(files["weight"].sum())


def _sample_files(view: View, root_fid: int) -> pl.DataFrame:
    """Return linked files, each with the `weight` that it has in the sample of its tree level."""
    frames, weight = [], 1.0
    fids, visited_fids = BitMap64([root_fid]), BitMap64()
    while fids := fids - visited_fids:
        visited_fids |= fids
        entries, listed_count = _list_some_directories(view, fids)
        weight *= len(fids) / listed_count * max(len(entries) / _SAMPLED_ENTRIES_PER_LEVEL, 1)
        entries = entries.bottom_k(_SAMPLED_ENTRIES_PER_LEVEL, by=FID_HASH)
        inodes = view.read_inodes(to_bitmap(entries["fid"]))
        files = select_files(view, inodes).join(entries, on="fid")
        frames.append(files.with_columns(weight=weight))
        fids = select_fids(inodes, has_file_type(stat.S_IFDIR))
    return pl.concat(frames)


def _list_some_directories(view: View, fids: BitMap64) -> tuple[pl.DataFrame, int]:
    """List randomly chosen directories, up to a limit of entries. Also return their number."""
    shuffled = to_series(fids).to_frame().sort(FID_HASH)["fid"]
    pages, entry_count, listed_count = [], 0, 0
    while listed_count < len(fids) and entry_count < _LISTED_ENTRIES_PER_LEVEL:
        batch = shuffled.slice(listed_count, max(listed_count, 16))
        listed_count += len(batch)
        # A scan decodes a row group of each run for each directory, but can stop in a huge one.
        entries = view.read_few_rows(ENTRIES, to_bitmap(batch), 4 * _LISTED_ENTRIES_PER_LEVEL)
        for page in view.list_entries(to_bitmap(batch)) if entries is None else [entries]:
            pages.append(page)
            if (entry_count := entry_count + len(page)) > 4 * _LISTED_ENTRIES_PER_LEVEL:
                break
    return ENTRIES.concat_rows(pages).select(ENTRY_SCHEMA.names()), listed_count


def _select_replaced(view: View, deleted: pl.DataFrame) -> pl.DataFrame:
    """Return the files whose name belongs to another file, possibly with one more extension."""
    entries, _ = _list_some_directories(view, to_bitmap(deleted["parent_fid"]))
    return deleted.join(add_name_stems(entries), on=ENTRIES.key_columns, how="semi")


def _select_below(view: View, links: pl.DataFrame, directory_fid: int) -> pl.DataFrame:
    directories = read_parent_directories(view, links).items()
    parent_fids = BitMap64(fid for fid, item in directories if directory_fid in item.fids)
    return links.filter(is_in_bitmap(parent_fids, "parent_fid"))
