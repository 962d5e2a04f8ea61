"""Lookups of inodes, links and pending ranges in the base of a plan or a backfill job."""

import stat

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.ancestors import read_ancestor_links
from fidsync.changelog.columns import RANGE_SCHEMA, has_file_type, is_in_bitmap, to_bitmap
from fidsync.changelog.fid import MAX_FID, slice_fids, take_first_fids
from fidsync.protocol import receiver as messages
from fidsync.protocol.frames import decode_frame, encode_frame, hash_xattrs
from fidsync.protocol.receiver import PendingPage
from fidsync.repository.format.tables import CHUNKS, CONTENTS, INODES, PARENTS, PENDING
from fidsync.repository.query.links import read_link_hints, read_links, select_miscounted_fids
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS

_PENDING_PAGE_FILE_COUNT = 20_000
_MIN_JOB_PAGE_ROW_COUNT = 100_000  # A job's tasks wait for each page.
_PROBED_FILE_BYTES = 8 << 20


def load_base(repository: Repository, request: messages.LoadBase) -> None:
    repository.open_plan_view(request.plan_id).load_recent_runs(INODES, CHUNKS, CONTENTS)


def lookup_inodes(repository: Repository, request: messages.LookupInodes) -> messages.BaseInodes:
    view = repository.open_plan_view(request.plan_id)
    pending, all_fids = view.manifest.pending, request.fids | request.optional_fids
    job_fids = all_fids & pending.job.fids
    pending_fids = job_fids | (all_fids & pending.later.fids)
    inodes = view.read_inodes(request.fids | pending_fids)
    manifest = view.manifest
    if any(d.table == INODES.name and d.repaired_point_id is None for d in manifest.damage):
        # A lost row may have recorded that the file's data was dropped, because it was excluded.
        starts = inodes.select("fid").with_columns(offset=0, length=_PROBED_FILE_BYTES)
        has_data = is_in_bitmap(to_bitmap(view.read_chunks(starts.cast(RANGE_SCHEMA))["fid"]))
        is_trusted = has_data | ~has_file_type(stat.S_IFREG) | (pl.col("size") == 0)
        inodes = inodes.with_columns(data_version=pl.when(is_trusted).then("data_version"))
    if inodes["xattrs"].count():
        inodes = inodes.with_columns(hash_xattrs(inodes))
    return messages.BaseInodes(encode_frame(inodes), pending_fids, job_fids)


def lookup_ancestors(repository: Repository, request: messages.LookupAncestors) -> bytes:
    view = repository.open_plan_view(request.plan_id)
    return encode_frame(read_ancestor_links(lambda fids: read_links(view, fids), request.fids))


def check_link_counts(repository: Repository, request: messages.CheckLinkCounts) -> BitMap64:
    view = _open_window_view(repository, request)
    try:
        return select_miscounted_fids(view, request.fids)
    except LOSS_ERRORS:  # A lost parent index must not stop replication.
        return request.fids


def check_links(repository: Repository, request: messages.CheckLinks) -> BitMap64:
    view = _open_window_view(repository, request)
    hints = read_link_hints(view, request.fids).select(PARENTS.key_columns)
    hints = hints.remove(is_in_bitmap(request.ignored_directories, "parent_fid"))
    hints = hints.join(decode_frame(request.links), PARENTS.key_columns, "anti")
    return to_bitmap(hints.join(view.lookup_entries(hints), PARENTS.key_columns, "semi")["fid"])


def _open_window_view(
    repository: Repository, request: messages.CheckLinkCounts | messages.CheckLinks
) -> View:
    base = repository.open_plan_view(request.plan_id).manifest
    runs = [replace(run, epoch=base.epoch) for run in request.runs]
    manifest = replace(base, inline_runs=[*base.inline_runs, *runs])
    return View(repository.catalog, repository.scanner, manifest, base.epoch, request.point_id)


def list_window_ranges(repository: Repository, request: messages.ListWindowRanges) -> PendingPage:
    view = repository.open_plan_view(request.plan_id)
    pending, fids = view.manifest.pending, BitMap64()
    unowned = pending.later.fids - pending.job.fids
    readable = unowned - pending.unreadable_fids
    for preferred in (pending.priority_fids, request.changed_fids, readable, unowned):
        fids |= take_first_fids((preferred & unowned) - fids, _PENDING_PAGE_FILE_COUNT - len(fids))
    return _read_pending_page(view, fids)


def list_job_ranges(repository: Repository, request: messages.ListJobRanges) -> PendingPage:
    view = repository.open_plan_view(request.plan_id)
    priority_fids = view.manifest.pending.priority_fids
    if request.is_priority:
        fids = slice_fids(priority_fids, request.start_fid, MAX_FID)
    elif view.point_id == view.manifest.last_point_id:
        # A scan would also read the resolved rows, of which an initial sync leaves millions.
        fids = slice_fids(
            view.manifest.pending.job.fids - priority_fids, request.start_fid, MAX_FID
        )
    else:
        # After a takeover, only the table has the files that later windows deleted.
        fids = BitMap64()
        for page in view.scan_table(PENDING, (request.start_fid,)):
            fids |= to_bitmap(page["fid"].filter(page["length"] > 0)) - priority_fids
            if len(fids) > _PENDING_PAGE_FILE_COUNT:
                break
        return _read_pending_page(view, fids)
    return _read_pending_page(view, fids, _MIN_JOB_PAGE_ROW_COUNT)


def read_pending_rows(view: View, fids: BitMap64, row_count: int) -> tuple[pl.DataFrame, BitMap64]:
    """Read batches of `fids` until there are `row_count` rows. Also return the unread FIDs."""
    rows = PENDING.schema.to_frame()
    while True:
        batch = take_first_fids(fids, _PENDING_PAGE_FILE_COUNT)
        rows, fids = rows.vstack(view.read_rows(PENDING, batch)), fids - batch
        if not fids or len(rows) >= row_count:
            return rows, fids


def _read_pending_page(view: View, fids: BitMap64, min_row_count: int = 0) -> PendingPage:
    rows, unread_fids = read_pending_rows(view, fids, min_row_count)
    rows, fids = rows.filter(pl.col("length") > 0), fids - unread_fids
    priority_fids = fids & view.manifest.pending.priority_fids
    next_fid = unread_fids.min() if unread_fids else None
    return PendingPage(fids, encode_frame(rows), priority_fids, next_fid)
