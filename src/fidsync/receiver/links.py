"""The lookups by which a window chooses between listings and links, and compares the links."""

from pyroaring import BitMap64

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    is_in_bitmap,
    select_link_counts,
    select_miscounted_links,
)
from fidsync.changelog.fid import union_bitmaps
from fidsync.protocol import receiver as messages
from fidsync.protocol.frames import encode_frame
from fidsync.repository.format.tables import ENTRIES, PARENTS
from fidsync.repository.query.cache import skip_run_check
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS

_MIN_LARGE_DIRECTORY_ROWS = 16_384  # The mean of the directories in one run.


def estimate_entry_count(
    repository: Repository, request: messages.EstimateEntryCount
) -> int | None:
    view = repository.open_plan_view(request.plan_id)
    if not view.manifest.has_parent_index:
        return None
    runs = view.list_runs(ENTRIES)
    return sum(run.row_count for run in runs if run.overlaps_fids(request.directories))


def select_large_directories(
    repository: Repository, request: messages.SelectLargeDirectories
) -> BitMap64:
    return request.directories & union_bitmaps(
        run.fids
        for run in repository.open_plan_view(request.plan_id).list_runs(ENTRIES)
        if run.row_count >= _MIN_LARGE_DIRECTORY_ROWS and run.overlaps_fids(request.directories)
        if run.fids and run.row_count >= _MIN_LARGE_DIRECTORY_ROWS * len(run.fids)
    )


def lookup_links(
    repository: Repository, request: messages.LookupLinks
) -> messages.BaseLinks | None:
    view = repository.open_plan_view(request.plan_id)
    if not view.manifest.has_parent_index:
        return None
    # A restore does not need the parent index, so its loss must not fail the publication.
    unchecked_view = repository.create_plan_view(view.manifest, skip_run_check)
    try:
        hints = unchecked_view.read_rows(PARENTS, request.fids)
    except LOSS_ERRORS:
        return None
    links = hints[ENTRY_SCHEMA.names()]
    link_counts = select_link_counts(view.read_inodes(request.fids))
    # The index can keep a link whose entry was lost. Looking up every entry would cost the most,
    # because adjacent FIDs need not have adjacent names.
    doubtful_fids = select_miscounted_links(links, link_counts)
    if any(item.table == ENTRIES.name and not item.is_final for item in view.manifest.damage):
        doubtful_fids = request.fids
    if len(doubtful := links.filter(is_doubtful := is_in_bitmap(doubtful_fids))):
        entries = doubtful.join(view.lookup_entries(doubtful), ENTRY_SCHEMA.names(), "semi")
        links = links.remove(is_doubtful).vstack(entries)
    return messages.BaseLinks(encode_frame(links), encode_frame(link_counts))
