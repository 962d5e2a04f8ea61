"""Finding the names of FIDs through the parent index."""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, is_in_bitmap
from fidsync.repository.format.tables import ENTRIES, PARENTS
from fidsync.repository.query.view import View


def read_links(view: View, fids: BitMap64) -> pl.DataFrame:
    """Return the `ENTRY_SCHEMA` rows of all links to `fids`."""
    if view.manifest.has_parent_index:
        pages = iter([view.lookup_entries(view.read_rows(PARENTS, fids))])
    else:
        pages = view.scan_table(ENTRIES)
    is_requested = is_in_bitmap(fids)
    links = ENTRIES.concat_rows([page.filter(is_requested) for page in pages])
    return links.select(ENTRY_SCHEMA.names())
