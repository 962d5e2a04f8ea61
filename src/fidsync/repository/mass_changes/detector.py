"""The maintenance step that finds mass changes and holds the points before them.

A sample of each window's changes is counted for every directory above them. A subtree is examined
only once its count could amount to most of its files, so the cost follows the changes.
"""

import contextlib
import functools
import itertools
import logging
import math
import operator
import stat
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

import polars as pl
from msgspec.structs import asdict
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, is_in_bitmap, select_fids, to_bitmap, to_series
from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.mass_change import MassChange
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.mass_changes.changes import (
    ChangedFids,
    add_name_stems,
    compare_files,
    get_max_old_mtime,
    select_files,
    split_fids,
)
from fidsync.repository.mass_changes.counters import (
    COUNT_SCHEMA,
    ChangeCounter,
    ChangeCounters,
    is_loss_in_progress,
    read_counters,
    write_counters,
)
from fidsync.repository.mass_changes.exclusions import (
    Exclusions,
    RelinkedFids,
    search_directories,
)
from fidsync.repository.mass_changes.scans import (
    FID_HASH,
    select_possible_parents,
    select_possibly_old,
)
from fidsync.repository.mass_changes.subtree import (
    MAX_PAUSE_NS,
    MIN_RECENT_LOSS_COUNT,
    MIN_RECENT_LOSS_FRACTION,
    Scope,
    SubtreeComparison,
)
from fidsync.repository.mass_changes.survivors import estimate_surviving_files
from fidsync.repository.query.directories import join_first_links, read_parent_directories
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.retention.automatic_holds import (
    add_automatic_hold,
    hold_before_mass_change,
    is_acknowledged,
)

logger = logging.getLogger(__name__)

T = TypeVar("T")
# Whether retention may prune a point ID, and the counters if further points await examination.
_StepResult = tuple[Callable[[int], bool], ChangeCounters | None]

# Of the smallest mass change. The probability that fewer than half as many are sampled is 0.001.
_MIN_SAMPLE_COUNT = 32
_MAX_OLD_SAMPLING_INTERVAL = 16
# A step has one scan, which can read every run once compaction has merged its windows. These limits
# bound the memory of its sample, and the time until the next pruning.
_WINDOWS_PER_STEP = 1024
_ROWS_PER_STEP = 256_000_000
_WINDOWS_PER_COMPARISON = 16
_RECOUNT_INTERVAL_NS = 3600 * 10**9  # Without a cursor.
_SURVIVORS_PER_CHANGE = 8  # A subtree with more is not compared. A mass change leaves less than 1.
_SUBTREES_PER_ESTIMATE = 64
_MAX_CLOCK_SKEW_NS = 3600 * 10**9  # Between the clocks that set change times and cut times.


def detect_mass_changes(repository: Repository) -> Callable[[int], bool]:
    """Examine the next step of points. Return whether retention may prune a point ID."""
    may_prune, counters = _run_step(repository)
    # A full disk refuses to store the cursor, so the next call would repeat the same step.
    while counters and read_counters(repository.store).point_id < counters.point_id:
        may_prune, counters = _run_step(repository, counters)
    return may_prune


def examine_all_points(repository: Repository) -> Callable[[int], bool]:
    """Like `detect_mass_changes`, but up to the last point."""
    counters = None  # Not read again, because a full disk refuses to store them.
    while True:
        may_prune, counters = _run_step(repository, counters)
        if counters is None:
            return may_prune


def measure_detection_lag(repository: Repository) -> float:
    """Return the seconds for which the oldest point that awaits its examination has existed."""
    counters = read_counters(repository.store)
    manifest, points = _read_points(repository)
    if not points or not manifest.has_parent_index:
        return 0.0
    points = [point for point in points if point.epoch == points[-1].epoch]
    start_index = _find_start_index(points, _reset_invalid_counters(counters, points))
    pairs = itertools.pairwise(points[start_index:])
    point = next((pair[1] for pair in pairs if _can_have_mass_change(pair)), None)
    return (repository.chain.read_clock() - point.clock_ns) / 1e9 if point else 0.0


def protect_examined_points(repository: Repository) -> Callable[[int], bool]:
    """Return whether retention may prune a point ID although the detector fails.

    The cursor's point precedes every undetected change, and is the base once the detector recovers.
    """
    counters = read_counters(repository.store)
    _, points = _read_points(repository)
    if not points:
        return lambda _: False
    points = [point for point in points if point.epoch == points[-1].epoch]
    cursor = _find_retained_point(points, counters.point_id)
    protected_ids = counters.list_protected_ids(cursor) | {
        cursor.point_id,
        _find_complete_id(points, cursor.point_id),
    }
    return lambda point_id: point_id not in protected_ids


def _read_points(repository: Repository) -> tuple[Manifest, list[Point]]:
    list_points = functools.partial(repository.catalog.list_points, omits_fid_sets=True)
    return repository.chain.apply_to_newest(list_points)


def _run_step(repository: Repository, counters: ChangeCounters | None = None) -> _StepResult:
    while True:
        # Another process, whose cursor is ahead, can prune the points that this one reads.
        with contextlib.suppress(PointMissingError):
            return _advance_cursor(repository, counters or read_counters(repository.store))
        counters = None


def _advance_cursor(repository: Repository, counters: ChangeCounters) -> _StepResult:
    manifest, points = _read_points(repository)
    if not points or not manifest.has_parent_index:  # Each window would scan all entries.
        return lambda point_id: point_id < manifest.last_point_id, None
    points = [point for point in points if point.epoch == points[-1].epoch]
    counters = _reset_invalid_counters(counters, points)
    end, stored_id = points[-1], points[_find_start_index(points, counters)].point_id
    steps = _split_steps(points[_find_start_index(points, counters) :])
    if step_points := next(filter(_can_have_mass_change, steps), None):
        _examine_windows(repository, counters, step_points, points)
        end = step_points[-1]
    protected_ids, end_id = counters.list_protected_ids(end), end.point_id
    if is_behind := end is not points[-1]:
        # Retention measures ages from the last point. An examination in time would have had these.
        end_id, base_ids = _find_margin_id(points, end), counters.list_base_ids()
        protected_ids = base_ids | {_find_complete_id(points, end_id)}
        # The counters are sampled, so the first losses can precede their bases.
        protected_ids |= {_find_margin_id(points, p) for p in points if p.point_id in base_ids}
        protected_ids.add(stored_id)  # The cursor stays there if the disk is full.
    return (
        lambda point_id: point_id < end_id and point_id not in protected_ids,
        counters if is_behind else None,
    )


def _find_margin_id(points: list[Point], point: Point) -> int:
    """Return the ID of the first of `points` that is at most `MAX_PAUSE_NS` before `point`."""
    return next(p.point_id for p in points if p.clock_ns >= point.clock_ns - MAX_PAUSE_NS)


def _reset_invalid_counters(counters: ChangeCounters, points: list[Point]) -> ChangeCounters:
    if points[0].point_id <= counters.point_id <= points[-1].point_id:
        return counters
    if 0 < counters.point_id < points[0].point_id:  # A slower process can store a pruned cursor.
        return ChangeCounters(points[0].point_id)
    start_ns = points[-1].clock_ns - _RECOUNT_INTERVAL_NS
    earlier_ids = (point.point_id for point in points if point.clock_ns <= start_ns)
    return ChangeCounters(max(earlier_ids, default=points[0].point_id))


def _find_start_index(points: list[Point], counters: ChangeCounters) -> int:
    return points.index(_find_retained_point(points, counters.point_id))


def _split_steps(points: list[Point]) -> Iterator[list[Point]]:
    """Yield lists of at least two points. Each starts with the last point of the previous one."""
    start_index = row_count = 0
    for index, point in enumerate(points[1:], start=1):
        row_count += point.stats.inode_count
        is_full = index - start_index >= _WINDOWS_PER_STEP or row_count >= _ROWS_PER_STEP
        if is_full or point is points[-1]:
            yield points[start_index : index + 1]
            start_index, row_count = index, 0


def _can_have_mass_change(points: Iterable[Point]) -> bool:
    return any(point.entry_count >= MIN_RECENT_LOSS_COUNT for point in points)


def _hold_points(
    repository: Repository,
    change: MassChange,
    other_point_ids: list[int],
    last_change_id: int,
    version_point_id: int,
) -> None:
    """A change can be found again, because its hold and the cursor are not written together."""

    def add_holds(manifest: Manifest) -> Manifest:
        if is_acknowledged(manifest, change, last_change_id):
            return manifest
        return hold_before_mass_change(
            repository.catalog, change, other_point_ids, manifest, version_point_id
        )

    logger.warning("mass change detected", extra=asdict(change))
    repository.chain.commit(add_holds)
    repository.chain.duplicate_newest()  # The cursor moves on, so nothing would repeat it.


def _examine_windows(
    repository: Repository, counters: ChangeCounters, points: list[Point], retained: list[Point]
) -> None:
    min_ctime_ns = _get_min_change_time(points, retained)
    points = _select_compared_points(points)
    interval = min(*map(_get_sampling_interval, points), _MAX_OLD_SAMPLING_INTERVAL)
    changed_fids = ChangedFids(points, interval, min_ctime_ns)
    _apply_to_views(repository, points[-1:], changed_fids.scan_view)

    def count_window(
        base: Point, point: Point, batches: list[BitMap64], exclusions: Exclusions
    ) -> None:
        if not exclusions.is_complete:
            _hold_before_exclusion(repository, base)
        if excluded_fids := functools.reduce(operator.sub, batches, exclusions.fids):
            batches += split_fids(_select_sample(excluded_fids, interval))
        counts = [
            _apply_to_views(
                repository, [base, point], functools.partial(_count_changes, fids, interval)
            )
            for fids in batches
        ]
        if any(map(len, counts)):
            counters.add_window(base, point, pl.concat(counts))
            counters.replace_counters(_postpone_counters(repository, counters, retained, point))
            counters.replace_counters(
                [_examine_subtree(repository, due, retained, point) for due in counters.list_due()]
            )

    for index, (base, point) in enumerate(itertools.pairwise(points)):
        exclusions = _find_new_exclusions(repository, base, point, interval)
        count_window(base, point, changed_fids.take_batches(index), exclusions)
        # A walk can remove the former name of a directory before it finds the new one.
        earlier = (p for p in reversed(retained) if p.is_complete and p.point_id < base.point_id)
        if exclusions.unlinked_fids and (complete := next(earlier, None)):
            search = functools.partial(search_directories, exclusions.unlinked_fids)
            count_window(
                complete, point, [], _apply_to_views(repository, [complete, point], search)
            )
        counters.point_id = point.point_id
        write_counters(repository.store, counters)


def _find_new_exclusions(
    repository: Repository, base: Point, point: Point, interval: int
) -> Exclusions:
    """Of the files that were moved singly, the result has only those that can count."""
    if not point.exclude_patterns:
        return Exclusions(BitMap64(), True, BitMap64())

    def read_moved_inodes(fids: BitMap64, view: View) -> pl.DataFrame:
        sampled_fids = _select_countable(view, _select_sample(fids, interval))
        return view.read_inodes(sampled_fids | select_possible_parents(view, fids))

    relinked, file_fids, directory_fids = RelinkedFids(), BitMap64(), BitMap64([ROOT_FID])
    _apply_to_views(repository, [base, point], relinked.scan_views)
    for fids in split_fids(relinked.fids):
        inodes = _apply_to_views(repository, [base], functools.partial(read_moved_inodes, fids))
        file_fids |= select_fids(inodes, has_file_type(stat.S_IFREG))
        directory_fids |= select_fids(inodes, has_file_type(stat.S_IFDIR))
    search = functools.partial(search_directories, directory_fids)
    exclusions = _apply_to_views(repository, [base, point], search)
    return exclusions._replace(fids=exclusions.fids | file_fids)


def _select_sample(fids: BitMap64, interval: int) -> BitMap64:
    return select_fids(to_series(fids).to_frame(), FID_HASH % interval == 0)


def _select_countable(base: View, fids: BitMap64) -> BitMap64:
    """Omit, without a lookup, most recent files that are outside the sample for any age."""
    old_fids = select_possibly_old(base, fids, get_max_old_mtime(base.point))
    return old_fids | _select_sample(fids, _get_sampling_interval(base.point))


def _get_min_change_time(points: list[Point], retained: list[Point]) -> int | None:
    """Most rows of an initial sync are of unchanged files, and need no lookup in the base.

    A change on an unavailable server can appear at any time after it was made.
    """
    if any(p.is_complete for p in retained) or any(p.unavailable_servers for p in points):
        return None
    return points[0].first_cut_time_ns - _MAX_CLOCK_SKEW_NS


def _postpone_counters(
    repository: Repository, counters: ChangeCounters, retained: list[Point], point: Point
) -> list[ChangeCounter]:
    """Return, with a higher `due_count`, the due counters of subtrees that are mostly intact."""
    # The losses since `loss_point_id` are not in `change_count`.
    due = [item for item in counters.list_due() if not (item.includes_recent or item.loss_point_id)]
    postponed = []
    for start in range(0, len(due), _SUBTREES_PER_ESTIMATE):
        batch = due[start : start + _SUBTREES_PER_ESTIMATE]
        bases = [_find_retained_point(retained, counter.base_point_id) for counter in batch]
        subtrees = pl.DataFrame(
            {
                "directory_fid": pl.Series([item.directory_fid for item in batch], dtype=pl.UInt64),
                "base_point_id": [base.point_id for base in bases],
                "max_mtime_ns": [get_max_old_mtime(base) for base in bases],
            }
        )
        estimate = functools.partial(estimate_surviving_files, subtrees=subtrees)
        limits = _apply_to_views(repository, [point], estimate) / _SURVIVORS_PER_CHANGE
        postponed += [
            counter._replace(due_count=math.ceil((counter.change_count + limit) / 2))
            for counter, limit in zip(batch, limits, strict=True)
            if limit > counter.change_count
        ]
    return postponed


def _hold_before_exclusion(repository: Repository, base: Point) -> None:
    """The paths that were not searched can have a mass change."""
    logger.warning("exclusion is too large to examine", extra={"clean_point_id": base.point_id})

    def add_hold(manifest: Manifest) -> Manifest:
        point_id = repository.catalog.find_point(manifest, base.point_id).point_id
        points = repository.catalog.scan_points(manifest, omits_fid_sets=True)
        return add_automatic_hold(manifest, points, point_id)[0]

    repository.chain.commit(add_hold)
    repository.chain.duplicate_newest()


def _select_compared_points(points: list[Point]) -> list[Point]:
    """Skip most points, because a comparison has a fixed cost.

    Those after a large growth stay, or the new files could be lost without being seen.
    So do those around a change of the patterns.
    """
    indexes = {*range(0, len(points), _WINDOWS_PER_COMPARISON), len(points) - 1}
    for index, (base, point) in enumerate(itertools.pairwise(points), start=1):
        if point.entry_count > base.entry_count * (1 + MIN_RECENT_LOSS_FRACTION):
            indexes |= {index, index + 1}
        if point.exclude_patterns != base.exclude_patterns:
            indexes |= {index - 1, index}
    return [point for index, point in enumerate(points) if index in indexes]


def _count_changes(fids: BitMap64, old_interval: int, base: View, view: View) -> pl.DataFrame:
    """Return `COUNT_SCHEMA` rows for the changes of which `fids` are one in `old_interval`."""
    interval = _get_sampling_interval(base.point)
    is_sampled = FID_HASH % interval == 0
    fids = _select_countable(base, fids)
    base_files = select_files(base, base_inodes := base.read_inodes(fids))
    is_counted = is_sampled & ~is_in_bitmap(base.point.open_fids & fids)  # Logs are open.
    files = base_files.filter(is_counted | pl.col("is_old"))
    if files.is_empty() or (files := compare_files(files, view).filter("is_changed")).is_empty():
        return COUNT_SCHEMA.to_frame()
    changed = join_first_links(base, files).select(
        "parent_fid",
        old_count=pl.col("is_old").cast(pl.Int64) * old_interval,
        written_count=is_counted & pl.col("is_written"),
        deleted_count=is_counted & pl.col("is_deleted"),
    )
    new_fids = select_fids(to_series(fids - to_bitmap(base_inodes["fid"])).to_frame(), is_sampled)
    created = _classify_new_links(base, read_links(view, new_fids))
    counts = pl.concat([changed, created], how="diagonal").group_by("parent_fid").sum()
    directories = read_parent_directories(base, counts)
    ancestors = pl.DataFrame(
        [(parent_fid, fid) for parent_fid, item in directories.items() for fid in item.fids],
        {"parent_fid": pl.UInt64, "directory_fid": pl.UInt64},
        orient="row",
    )
    counts = counts.join(ancestors, on="parent_fid").drop("parent_fid")
    counts = counts.group_by("directory_fid").agg(pl.all().sum().cast(pl.Int64))
    # As in `SubtreeComparison`, unrelated new files offset deletions, but no write or replacement.
    deleted, unrelated = pl.col("deleted_count"), pl.col("unrelated_count")
    recent_count = pl.col("written_count") + pl.max_horizontal(
        deleted - unrelated, "replaced_count"
    )
    return pl.concat(
        counts.select("directory_fid", includes_recent=includes_recent, added_count=count)
        for includes_recent, count in (
            (False, pl.col("old_count")),
            (True, recent_count * interval),
        )
    ).remove(added_count=0)


def _classify_new_links(base: View, links: pl.DataFrame) -> pl.DataFrame:
    """A link is a replacement if `base` has its name, possibly without the last extension."""
    names = add_name_stems(links)
    replacements = names.join(base.lookup_entries(names), on=ENTRIES.key_columns, how="semi")
    is_replacement = is_in_bitmap(to_bitmap(replacements["fid"]))
    return links.select(
        "parent_fid", replaced_count=is_replacement, unrelated_count=~is_replacement
    )


def _examine_subtree(
    repository: Repository, counter: ChangeCounter, retained: list[Point], point: Point
) -> ChangeCounter:
    """Hold a point if the subtree has a mass change. Return its next counter."""

    def compare_subtree(base: View, view: View) -> SubtreeComparison:
        comparison = SubtreeComparison(repository, base, view, counter.scope)
        if comparison.is_mass_change:
            _hold_points(
                repository,
                *comparison.describe_change(),
                comparison.find_last_change_id(),
                comparison.find_version_point_id(),
            )
        return comparison

    def reset_counter(due_count: int, loss_point_id: int) -> ChangeCounter:
        return counter._replace(
            change_count=0,
            due_count=due_count,
            base_point_id=point.point_id,
            burst_point_id=point.point_id,
            loss_point_id=loss_point_id,
        )

    loss_counts, missing_counts, active_ids = {}, [], []
    for base_id in _list_base_ids(counter, retained, point):
        base = _find_retained_point(retained, base_id)
        comparison = _apply_to_views(repository, [base, point], compare_subtree)
        if comparison.is_mass_change:
            # The substitute for a pruned base can precede an earlier change of the same files.
            burst_base = _find_retained_point(retained, counter.burst_point_id)
            if base.point_id < base_id < burst_base.point_id:
                _apply_to_views(repository, [burst_base, point], compare_subtree)
            return reset_counter(int(comparison.required_count / 2), 0)
        loss_counts[base_id] = comparison.loss_count
        missing_counts.append(comparison.required_count - comparison.loss_count)
        if is_loss_in_progress(comparison.loss_count, point.clock_ns - base.clock_ns):
            active_ids.append(base_id)
    # Each further change can add at most one loss.
    further_count = max(int(min(missing_counts) / 2), 1)
    loss_count = max(loss_counts[counter.base_point_id], loss_counts[counter.burst_point_id])
    if loss_count < counter.change_count / 3:
        # Most changes were harmless, and the base would become ever older. The losses still count.
        return reset_counter(further_count, max(active_ids, key=loss_counts.__getitem__, default=0))
    return counter._replace(due_count=counter.change_count + further_count)


def _list_base_ids(counter: ChangeCounter, retained: list[Point], point: Point) -> list[int]:
    """Add a recent base to those of `counter`, which lack the files that were added since."""
    base_ids = counter.list_base_ids()
    recent = next(item for item in retained if item.clock_ns >= point.clock_ns - MAX_PAUSE_NS)
    return base_ids + [recent.point_id] * (base_ids[-1] < recent.point_id < point.point_id)


def _get_sampling_interval(point: Point) -> int:
    """Return a power of 2, so that a sparser sample is a subset of a denser one."""
    loss_count = Scope(ROOT_FID, includes_recent=True).get_min_loss_count(point)
    return 1 << int(math.log2(loss_count / _MIN_SAMPLE_COUNT))


def _find_retained_point(points: list[Point], point_id: int) -> Point:
    return next((point for point in reversed(points) if point.point_id <= point_id), points[0])


def _find_complete_id(points: list[Point], point_id: int) -> int:
    return _find_retained_point([p for p in points if p.is_complete] or points, point_id).point_id


def _apply_to_views(repository: Repository, points: list[Point], function: Callable[..., T]) -> T:
    """Uses no pin, because that of a killed receiver would delay garbage collection."""

    def apply_function(manifest: Manifest) -> T:
        return function(*(repository.open_view(manifest, point.point_id) for point in points))

    return repository.chain.apply_to_newest(apply_function)[1]
