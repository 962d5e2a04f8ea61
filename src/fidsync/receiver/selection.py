"""Searches of the backup for the inodes that a window must read although no record names them."""

import contextlib
import re
from collections.abc import Callable, Iterable

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, select_fids, to_bitmap
from fidsync.changelog.fid import ROOT_FID, slice_fids, take_first_fids, union_bitmaps
from fidsync.changelog.matching import LinkedPaths
from fidsync.changelog.ranges import merge_ranges
from fidsync.errors import CorruptDataError
from fidsync.patterns import compile_patterns
from fidsync.protocol import receiver as messages
from fidsync.protocol.receiver import FidPage
from fidsync.receiver.lookups import read_pending_rows
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.tables import (
    CHUNKS,
    ENTRIES,
    INODES,
    PARENTS,
    PENDING,
    TABLES,
    PendingReason,
)
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError

_PAGE_FID_COUNT = 500_000
_MAX_MEASURED_ROWS = 100_000

_LITERAL_PATH = re.compile(r"(/[^/*?[\\ ]+)+/?")


def select_inodes(repository: Repository, request: messages.SelectInodes) -> FidPage:
    view, start_fid = repository.open_plan_view(request.plan_id), request.start_fid
    match request.selection:
        case messages.RecentInodes(seconds, walk_point_id):
            return FidPage(_select_recent(repository, view, seconds, walk_point_id), None)
        case messages.PendingInodes(directories):
            return FidPage(_select_pending(view, directories), None)
        case messages.AllInodes():
            return _collect_fids(view.scan_table(INODES, (start_fid,)))
        case messages.OrphanInodes(base_point_id):
            pages = view.scan_changes(INODES, base_point_id, (start_fid,))
            page = _collect_fids(pages, lambda rows: rows.remove("deleted"))
            linked_fids = to_bitmap(read_links(view, page.fids)["fid"]) | BitMap64([ROOT_FID])
            return FidPage(page.fids - linked_fids, page.next_fid)
        case messages.IncludedInodes(patterns, has_unknown_renames=True):
            return _scan_included(view, patterns, start_fid)
        case messages.IncludedInodes(patterns):
            return _select_included(view, patterns, start_fid)
        case messages.DamagedInodes(object_key):
            damage = {damage.object_key: damage for damage in view.manifest.damage}[object_key]
            return _select_damaged(view, damage, max(start_fid, damage.first_fid))


def measure_pending_data(
    repository: Repository, request: messages.MeasurePendingData
) -> messages.PendingData | None:
    def measure_point(manifest: Manifest) -> messages.PendingData | None:
        view, pending = repository.open_view(manifest, request.point_id), manifest.pending
        if (job := manifest.backfill) and job.point_id == request.point_id:
            pending = repository.open_plan_view(job.job_id).manifest.pending
        if view.point.unread_file_count or len(pending.files.fids) > _MAX_MEASURED_ROWS:
            return None
        rows, unread_fids = read_pending_rows(view, pending.files.fids, _MAX_MEASURED_ROWS)
        if unread_fids or (rows["reason"] != PendingReason.DEFERRED).any():
            return None
        ranges = merge_ranges(rows.filter("has_data"))
        open_ranges = ranges.filter(is_in_bitmap(view.point.open_fids))
        return messages.PendingData(int(ranges["length"].sum()), int(open_ranges["length"].sum()))

    # The result only saves time, so damage that the scrub has yet to find must not fail a cycle.
    with contextlib.suppress(CorruptDataError, ObjectMissingError, PointMissingError):
        return repository.chain.apply_to_newest(measure_point)[1]
    return None


def _select_pending(view: View, directories: BitMap64) -> BitMap64:
    """Return all pending files if they are fewer than the entries below `directories`."""
    pending_fids, descendants = view.manifest.pending.files.fids, BitMap64()
    if ROOT_FID in directories:
        return pending_fids
    while directories:
        children = BitMap64()
        for entries in view.list_entries(directories):
            children |= to_bitmap(entries["fid"]) - descendants
            if len(descendants) + len(children) > len(pending_fids):
                return pending_fids
        descendants, directories = descendants | children, children
    return pending_fids & descendants


def _select_recent(
    repository: Repository, view: View, seconds: float, walk_point_id: int
) -> BitMap64:
    points = repository.catalog.scan_points(view.manifest, omits_fid_sets=True)
    if not (last_point := next(points, None)):  # Format 1 has none during initial sync.
        return BitMap64()
    start_clock_ns = last_point.clock_ns - seconds * 1e9
    start_id = next((point.point_id for point in points if point.clock_ns < start_clock_ns), 0)
    is_recent = pl.col("point_id") > walk_point_id
    if walk_point_id > start_id:
        # Only the times distinguish the rows that a walk wrote for idle files. Clients' clocks can
        # differ from the coordinator's, so the earlier of the two counts as the present.
        pages = view.scan_changes(INODES, start_id)
        times = (page["ctime_ns"].fill_null(0).to_numpy().max(initial=0) for page in pages)
        time_ns = min(last_point.cut_time_ns, int(max(times, default=0)))
        is_recent |= pl.col("ctime_ns") > time_ns - int(3 * seconds * 1e9)
    pages = view.scan_changes(INODES, start_id)
    return union_bitmaps(select_fids(page, is_recent & ~pl.col("deleted")) for page in pages)


def _select_included(view: View, patterns: list[str], start_fid: int) -> FidPage:
    matcher, old_patterns = compile_patterns(patterns), view.point.exclude_patterns
    # The removal of a literal path needs no search, however much the path holds.
    paths = [p for p in old_patterns if p not in patterns and _LITERAL_PATH.fullmatch(p)]
    is_sufficient = matcher.includes_matches(
        compile_patterns(p for p in old_patterns if p not in paths)
    )
    position = view.manifest.position
    # Below an unread directory, a path can be absent although its files have rows.
    has_all_entries = position is not None and not position.unread_fids
    if is_sufficient and has_all_entries and all(d.repaired_point_id for d in view.manifest.damage):
        return FidPage(BitMap64(filter(None, (_resolve_path(view, p) for p in paths))), None)
    return _scan_included(view, patterns, start_fid)


def _scan_included(view: View, patterns: list[str], start_fid: int) -> FidPage:
    page = _collect_fids(
        view.scan_table(INODES, (start_fid,)),
        lambda rows: rows.filter(rows["data_version"].is_null(), rows["skip_reason"].is_null()),
    )

    def read_unambiguous_links(fids: BitMap64) -> pl.DataFrame:
        """A directory with several names gets no path, so no pattern matches its files."""
        return read_links(view, fids).filter(is_in_bitmap(page.fids) | pl.col("fid").is_unique())

    linked_paths = LinkedPaths(read_unambiguous_links, page.fids)
    return FidPage(page.fids - linked_paths.select_excluded(patterns), page.next_fid)


def _resolve_path(view: View, path: str) -> int | None:
    fid: int | None = ROOT_FID
    for name in path.encode(errors="surrogateescape").strip(b"/").split(b"/"):
        fid = fid and view.lookup_entry(fid, name)
    return fid


def _select_damaged(view: View, damage: Damage, start_fid: int) -> FidPage:
    fids, last_fid = damage.fids, damage.last_fid
    if fids is None:
        # The lost rows may have added these FIDs to one table, or removed them from it.
        tables = {TABLES[damage.table], INODES}
        if damage.table == INODES.name:
            tables |= {PARENTS, CHUNKS, PENDING}  # An inode without a name can still have data.
        fids = BitMap64([ROOT_FID])
        if damage.table == PENDING.name and (position := view.manifest.position):
            tables, fids = {PENDING}, view.manifest.pending.files.fids | position.unread_fids
        for page in (_collect_fids(view.scan_table(table, (start_fid,))) for table in tables):
            fids |= page.fids
            last_fid = last_fid if page.next_fid is None else min(last_fid, page.next_fid - 1)
        if PARENTS in tables and not view.manifest.has_parent_index:
            fids |= union_bitmaps(to_bitmap(rows["fid"]) for rows in view.scan_table(ENTRIES))
    fids = slice_fids(fids, start_fid, last_fid)
    if len(fids) > _PAGE_FID_COUNT:
        fids = take_first_fids(fids, _PAGE_FID_COUNT)
        last_fid = fids.max()
    if damage.fids is None and damage.table == CHUNKS.name:
        # A file whose data changed after a complete point has a later inode row.
        is_unchanged = pl.col("point_id") <= damage.complete_point_id
        fids -= select_fids(view.read_inodes(fids), is_unchanged)
    return FidPage(fids, last_fid + 1 if last_fid < damage.last_fid else None)


def _collect_fids(
    pages: Iterable[pl.DataFrame],
    filter_rows: Callable[[pl.DataFrame], pl.DataFrame] = lambda rows: rows,
) -> FidPage:
    """Return the first key column of a bounded number of rows."""
    fids, row_count = BitMap64(), 0
    for rows in pages:
        fids |= to_bitmap(filter_rows(rows).to_series())
        if (row_count := row_count + len(rows)) >= _PAGE_FID_COUNT:
            return FidPage(fids, rows.item(-1, 0) + 1)
    return FidPage(fids, None)
