"""Finds the newest point in which each of many paths is exact.

It selects the point that `restore` does, except that damage or an exclusion also disqualifies a
complete one. One pass serves all paths and points. It goes upward from the files that have been
pending since the newest intact complete point, so its cost does not depend on the size of the tree.
"""

import dataclasses
import functools
import stat
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

import numpy as np
import polars as pl
from msgspec.structs import replace

from fidsync.changelog.columns import RANGE_SCHEMA, has_file_type, to_series
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.ranges import END
from fidsync.monitoring.datasets.contents import (
    FILE_SCHEMA,
    PathBuilder,
    summarize_files,
    total_subtrees,
)
from fidsync.monitoring.datasets.exclusions import ExcludedFiles
from fidsync.monitoring.datasets.lifetimes import (
    InexactTree,
    LifetimeReader,
    create_mask,
    create_masks,
    select_parent_lifetimes,
)
from fidsync.monitoring.model import PathReport, PathState, PendingPath
from fidsync.patterns import Matcher, compile_patterns
from fidsync.recovery.search.scanning import (
    PARTITION_ROW_COUNT,
    TableScanner,
    filter_by_fids,
    select_fids,
)
from fidsync.repository.format.arrays import Fids
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.tables import CONTENTS, ENTRIES, PARENTS
from fidsync.repository.query.resolution import split_path
from fidsync.repository.repository import Repository
from fidsync.text import escape_text

_GROWTH_FACTOR = 8  # Of the number of points that each round examines for a path.


class Finding(NamedTuple):
    report: PathReport  # Without an age.
    exact_point: Point | None = None
    is_directory: bool = True


@dataclasses.dataclass
class _Target:
    path: bytes
    names: list[bytes]
    # For the root and each of `names`, the mask of the points in which it has each FID.
    levels: list[dict[int, int]]
    last_fids: list[int] = dataclasses.field(default_factory=list)  # Up to an absent name.
    mode: int = stat.S_IFDIR  # Of the last of `last_fids`.
    excluded_mask: int = 0
    inexact_mask: int = 0

    @property
    def masks(self) -> dict[int, int]:
        return self.levels[-1] if len(self.levels) > len(self.names) else {}

    @property
    def exists(self) -> bool:
        return len(self.last_fids) > len(self.names)

    @property
    def is_directory(self) -> bool:
        return not self.exists or stat.S_ISDIR(self.mode)


def search_paths(
    repository: Repository, manifest: Manifest, paths: Collection[bytes]
) -> dict[bytes, Finding]:
    """Return a finding for each of the normalized `paths`."""
    if not (last_point := manifest.last_point):
        report = PathReport(state=PathState.INEXACT, cause="no point is published yet")
        return dict.fromkeys(paths, Finding(report))
    points, complete_point = [], None
    for point in repository.catalog.scan_points(manifest, omits_fid_sets=True):
        if point.epoch == last_point.epoch:
            points.append(point)
        if is_intact(manifest, point):
            complete_point = point
            break
    scanner = TableScanner(repository.open_view(manifest, last_point.point_id))
    findings = _Search(scanner, points[::-1], complete_point, paths).find_points()
    excluded_files = ExcludedFiles(repository, manifest)
    for path, (report, exact_point, is_directory) in findings.items():
        if exact_point and is_directory and excluded_files.is_ancestor(path, exact_point.point_id):
            findings[path] = Finding(replace(report, has_exclusions=True), exact_point)
    return findings


def is_intact(manifest: Manifest, point: Point) -> bool:
    """Whether `point` is complete, and no damage affects it."""
    return point.is_complete and not any(
        damage.affects_point(point.epoch, point.point_id) for damage in list_damage(manifest)
    )


def is_excluded(point: Point, names: list[bytes], is_directory: bool) -> bool:
    return compile_patterns(point.exclude_patterns).matches_path(names, is_directory)


def list_damage(manifest: Manifest) -> list[Damage]:
    return [damage for damage in manifest.damage if damage.table != CONTENTS.name]


class _Search:
    def __init__(
        self,
        scanner: TableScanner,
        points: list[Point],
        complete_point: Point | None,
        paths: Iterable[bytes],
    ) -> None:
        self._manifest = scanner.view.manifest
        self._points = points
        self._complete_point = complete_point  # It can be of an earlier epoch than `points`.
        self._all_mask, self._last_mask = create_mask(0, len(points)), 1 << len(points) - 1
        self._reader = LifetimeReader(scanner, points)
        self._tree = InexactTree(self._reader)
        self._targets = [_Target(p, split_path(p), [{ROOT_FID: self._all_mask}]) for p in paths]
        self._path_fids: Fids = np.empty(0, np.uint64)
        self._intact_mask = self._select_points(is_intact(self._manifest, p) for p in points)
        self._damaged_paths: set[bytes] = set()  # In the last point.
        self._file_frames: list[pl.DataFrame] = []  # The pending files of the last point, by link.
        self._unread_reasons: dict[int, str] = {}  # Of `_path_fids` in the last point.
        self._cause: str | None = None  # Why no path is exact in the last point.

    def find_points(self) -> dict[bytes, Finding]:
        self._resolve_paths()
        self._mark_exclusions()
        if self._manifest.has_parent_index:  # Otherwise, each link would need a scan of `entries`.
            self._mark_damage()
        self._mark_unusable_points()
        if self._manifest.has_parent_index:
            examined_mask, point_count = self._intact_mask, 1
            selected_mask = self._last_mask & ~examined_mask
            while selected_mask:
                self._mark_pending(selected_mask, examined_mask)
                examined_mask |= selected_mask
                point_count *= _GROWTH_FACTOR
                selected_mask = self._select_next_points(examined_mask, point_count)
        contents = self._describe_contents()
        return {t.path: self._create_finding(t, contents[t.path]) for t in self._targets}

    def _select_points(self, flags: Iterable[object]) -> int:
        return sum(1 << index for index, flag in enumerate(flags) if flag)

    def _resolve_paths(self) -> None:
        depth, schema = 0, {name: ENTRIES.schema[name] for name in ENTRIES.key_columns}
        while targets := [t for t in self._targets if depth < len(t.names) and t.levels[-1]]:
            keys = [(fid, target.names[depth]) for target in targets for fid in target.levels[-1]]
            entries = self._reader.read_entries(pl.DataFrame(keys, schema, orient="row"))
            children = defaultdict(list)
            for fid, offset, length, *key in entries.iter_rows():
                children[tuple(key)].append((fid, create_mask(offset, length)))
            for target in targets:
                masks = defaultdict[int, int](int)
                for parent_fid, parent_mask in target.levels[-1].items():
                    for fid, mask in children[parent_fid, target.names[depth]]:
                        if mask & parent_mask:
                            masks[fid] |= mask & parent_mask
                target.levels.append(masks)
            depth += 1
        for target in self._targets:
            items = (item for masks in target.levels for item in masks.items())
            target.last_fids = [fid for fid, mask in items if mask & self._last_mask]
        fids = {fid for target in self._targets for masks in target.levels for fid in masks}
        self._path_fids = np.array(sorted(fids), np.uint64)

    def _mark_exclusions(self) -> None:
        """A point that omits the data of a path by design does not protect it."""
        fids = {fid for target in self._targets for fid in (*target.masks, target.last_fids[-1])}
        inodes = self._reader.read_inodes(np.array(sorted(fids - {ROOT_FID}), np.uint64))
        modes = dict(inodes.filter(self._reader.is_in_last_point)["fid", "mode"].iter_rows())
        lacks_data = has_file_type(stat.S_IFREG) & pl.col("data_version").is_null()
        dataless_masks = create_masks(inodes.filter(lacks_data), self._path_fids)
        pattern_masks = defaultdict[tuple[str, ...], int](int)
        for index, point in enumerate(self._points):
            pattern_masks[tuple(point.exclude_patterns)] |= 1 << index
        matchers = [(compile_patterns(patterns), mask) for patterns, mask in pattern_masks.items()]
        for target in self._targets:
            target.mode = modes.get(target.last_fids[-1], stat.S_IFDIR)
            for fid, mask in target.masks.items():
                target.excluded_mask |= mask & dataless_masks[fid]
            for matcher, mask in matchers:
                if matcher.matches_path(target.names, target.is_directory):
                    target.excluded_mask |= mask

    def _mark_unusable_points(self) -> None:
        """Mark the points in which it is unknown which paths are exact."""
        causes = {
            "records were lost while a storage server was down": self._select_points(
                point.unchecked_servers and not point.is_complete for point in self._points
            )
        }
        if not self._manifest.has_parent_index:
            causes["the parent index is being rebuilt"] = self._all_mask & ~self._intact_mask
        for damage in list_damage(self._manifest):
            if damage.fids is None or damage.table == PARENTS.name:
                cause = f"the loss of {damage.object_key} can affect any path"
                causes[cause] = self._select_damaged_points(damage)
        self._cause = next((text for text, mask in causes.items() if mask & self._last_mask), None)
        for target in self._targets:
            for mask in causes.values():
                target.inexact_mask |= mask
            if not target.names:
                target.inexact_mask |= self._all_mask & ~self._intact_mask

    def _select_damaged_points(self, damage: Damage) -> int:
        return self._select_points(damage.affects_point(p.epoch, p.point_id) for p in self._points)

    def _mark_damage(self) -> None:
        for damage in list_damage(self._manifest):
            if damage.fids and (mask := self._select_damaged_points(damage)):
                offset = (mask & -mask).bit_length() - 1
                rows = to_series(damage.fids).to_frame()
                rows = rows.with_columns(offset=offset, length=mask.bit_count()).cast(RANGE_SCHEMA)
                for batch in rows.iter_slices(PARTITION_ROW_COUNT):
                    self._tree.add_parents(self._mark_files(batch, batch)[0])
        self._mark_targets(self._tree.lifetimes)
        self._damaged_paths = {t.path for t in self._targets if t.inexact_mask & self._last_mask}

    def _mark_pending(self, selected_mask: int, examined_mask: int) -> None:
        """Mark the whole lifetime of each `pending` row that a point of `selected_mask` has."""
        base = self._complete_point
        base_id = base.point_id if base and base.epoch == self._points[-1].epoch else 0
        parent_frames = [RANGE_SCHEMA.to_frame()]
        for rows in self._reader.scan_pending(base_id):
            is_marked = self._match_points(rows, examined_mask & ~self._intact_mask)
            rows = rows.filter(self._match_points(rows, selected_mask) & ~is_marked)
            if rows.is_empty():
                continue
            unread = rows.filter(file_length=0)
            parents, links = self._mark_files(rows[RANGE_SCHEMA.names()].unique(), unread)
            parent_frames.append(parents)
            if selected_mask & self._last_mask:
                links = links.filter(self._reader.is_in_last_point)["fid", "parent_fid"]
                self._file_frames.append(summarize_files(rows).join(links, "fid", "left"))
                unread = filter_by_fids(unread, self._path_fids)
                self._unread_reasons |= dict(unread["fid", "reason"].iter_rows())
        self._tree.add_parents(pl.concat(parent_frames))
        self._mark_targets(self._tree.lifetimes)

    def _match_points(self, lifetimes: pl.DataFrame, mask: int) -> pl.Series:
        """Return whether each lifetime has a point of `mask`."""
        flags = [mask >> index & 1 for index in range(len(self._points))]
        counts = np.cumulative_sum(flags, include_initial=True)
        starts, ends = lifetimes["offset"].to_numpy(), lifetimes.select(END).to_series().to_numpy()
        return pl.Series(counts[starts] < counts[ends])

    def _mark_files(
        self, lifetimes: pl.DataFrame, unread_lifetimes: pl.DataFrame
    ) -> tuple[pl.DataFrame, pl.DataFrame]:
        """Return the lifetimes of the parents and the links. An unread FID affects its subtree."""
        self._mark_targets(lifetimes)
        unread_masks = create_masks(unread_lifetimes, self._path_fids)
        for target in self._targets if unread_masks else ():
            for masks in target.levels:
                for fid, mask in masks.items():
                    target.inexact_mask |= mask & unread_masks[fid]
        links = self._reader.read_links(select_fids(lifetimes["fid"]))
        return select_parent_lifetimes(lifetimes, links), links

    def _mark_targets(self, lifetimes: pl.DataFrame) -> None:
        masks = create_masks(lifetimes, self._path_fids)
        for target in self._targets:
            for fid, mask in target.masks.items():
                target.inexact_mask |= mask & masks[fid]

    def _get_candidate_mask(self, target: _Target) -> int:
        return self._all_mask & ~(target.inexact_mask | target.excluded_mask)

    def _select_next_points(self, examined_mask: int, point_count: int) -> int:
        """Return each path's newest candidate that is not examined, and the points before it."""
        selected_mask = 0
        for target in self._targets:
            end = self._get_candidate_mask(target).bit_length()
            if end and not examined_mask >> end - 1 & 1:
                selected_mask |= create_mask(start := max(end - point_count, 0), end - start)
        return selected_mask & ~examined_mask

    def _describe_contents(self) -> dict[bytes, PathReport]:
        is_known = self._manifest.has_parent_index or self._points[-1].is_complete
        count = 0 if is_known else None
        empty = PathReport(state=PathState.OK, pending_file_count=count, pending_bytes=count)
        reports = dict.fromkeys((target.path for target in self._targets), empty)
        if not self._file_frames:
            return reports
        directory_links = self._tree.directory_links.filter(self._reader.is_in_last_point)
        top_fids = [target.last_fids[-1] for target in self._targets if target.exists]
        totals = total_subtrees(top_fids, pl.concat(self._file_frames), directory_links)
        links = self._reader.read_links(select_fids(totals["fid"]))
        links = pl.concat([links.filter(self._reader.is_in_last_point), directory_links])
        builder, subtrees = PathBuilder(links), totals.partition_by("top_fid", as_dict=True)
        for target in self._targets:
            items, report = list(self._list_unread_ancestors(target)), empty
            top_fid = target.last_fids[-1]
            if target.exists and (rows := subtrees.get((top_fid,))) is not None:
                items += [
                    PendingPath(builder.build_path(fid, top_fid, target.path), byte_count, reason)
                    for fid, byte_count, reason in rows[FILE_SCHEMA.names()].iter_rows()
                ]
                file_count, byte_count = rows["file_count", "total_bytes"].row(0)
                report = replace(empty, pending_file_count=file_count, pending_bytes=byte_count)
            reports[target.path] = replace(report, pending_paths=items)
        return reports

    def _list_unread_ancestors(self, target: _Target) -> Iterator[PendingPath]:
        for depth, fid in enumerate(target.last_fids[: len(target.names)]):
            if fid in self._unread_reasons:
                yield PendingPath(_join_names(target.names[:depth]), 0, self._unread_reasons[fid])

    def _create_finding(self, target: _Target, report: PathReport) -> Finding:
        def reject_path(state: PathState, cause: str) -> Finding:
            return Finding(replace(report, state=state, cause=cause), None, target.is_directory)

        if stat.S_ISLNK(target.mode):
            path = escape_text(_join_names(target.names[: len(target.last_fids) - 1]))
            return reject_path(PathState.SYMLINK, f"{path} is a symlink; name its target")
        if target.excluded_mask & self._last_mask:
            return reject_path(PathState.EXCLUDED, "its data is excluded or skipped")
        cause, point = self._find_cause(target, report), self._complete_point
        if end := self._get_candidate_mask(target).bit_length():
            point = self._points[end - 1]
            if not any(mask >> end - 1 & 1 for mask in target.masks.values()):
                if not target.exists:
                    return reject_path(PathState.MISSING, f"point {point.point_id} lacks it")
                absence = f"it did not exist yet in point {point.point_id}"
                cause = f"{cause}; {absence}" if cause else absence
        elif (
            not point
            or point.epoch == self._points[-1].epoch
            or is_excluded(point, target.names, target.is_directory)
        ):
            return reject_path(PathState.INEXACT, cause or "it has pending files")
        root_matcher = compile_patterns(point.exclude_patterns)
        matcher = functools.reduce(Matcher.enter_directory, target.names, root_matcher)
        report = replace(
            report,
            exact_point_id=point.point_id,
            cause=cause,
            has_exclusions=target.is_directory and matcher.may_match,
        )
        return Finding(report, point, target.is_directory)

    def _find_cause(self, target: _Target, report: PathReport) -> str | None:
        """Explain an inexact last point, unless the pending files of `target` do."""
        if self._cause or not target.inexact_mask & self._last_mask:
            return self._cause
        if target.path in self._damaged_paths:
            return "the backup is damaged there"
        if ancestor := next(self._list_unread_ancestors(target), None):
            return f"{escape_text(ancestor.path)} is pending with all below it"
        return None if report.pending_paths else "the last point is partial"


def _join_names(names: list[bytes]) -> bytes:
    return b"/" + b"/".join(names)
