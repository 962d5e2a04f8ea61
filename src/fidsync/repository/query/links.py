"""Finding the names of FIDs through the parent index."""

import contextlib
import stat

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    has_file_type,
    is_in_bitmap,
    select_fids,
    to_bitmap,
)
from fidsync.errors import CorruptDataError
from fidsync.repository.format.tables import ENTRIES, PARENTS
from fidsync.repository.query.view import View
from fidsync.repository.store.base import ObjectMissingError


def read_links(view: View, fids: BitMap64) -> pl.DataFrame:
    """Return the `ENTRY_SCHEMA` rows of all links to `fids`."""
    links = view.lookup_entries(read_link_hints(view, fids))
    return links.filter(is_in_bitmap(fids)).select(ENTRY_SCHEMA.names())


def select_miscounted_fids(view: View, fids: BitMap64) -> BitMap64:
    """Return the directories with several names, and the files with more than their link count.

    This trusts the parent index, which can be wrong while it is rebuilt.
    """
    counts = view.read_rows(PARENTS, fids)["fid"].value_counts().filter(pl.col("count") > 1)
    inodes = counts.join(view.read_inodes(to_bitmap(counts["fid"])), on="fid")
    is_valid = ~has_file_type(stat.S_IFDIR) & (pl.col("count") <= pl.col("link_count"))
    return to_bitmap(counts["fid"]) - select_fids(inodes, is_valid)


def read_link_hints(view: View, fids: BitMap64) -> pl.DataFrame:
    """Return the keys of at least the entries that link to `fids`."""
    if view.manifest.has_parent_index or not fids:
        with contextlib.suppress(CorruptDataError, ObjectMissingError):  # The scrub reports it.
            return view.read_rows(PARENTS, fids)
    scanner = view.scanner
    return ENTRIES.concat_rows(
        [
            scanner.read_group(run, group).decode_rows().filter(is_in_bitmap(matches))
            for run in view.list_runs(ENTRIES)
            for group in scanner.open_run(run).groups
            if (matches := scanner.read_child_fids(run, group) & fids)
        ]
    )
