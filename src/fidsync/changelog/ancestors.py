"""The links that lead from the root to some FIDs, in a snapshot or in the backup."""

from collections.abc import Callable

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, to_bitmap
from fidsync.changelog.fid import ROOT_FID

LinkReader = Callable[[BitMap64], pl.DataFrame]  # Returns the `ENTRY_SCHEMA` rows of all links.


def read_ancestor_links(read_links: LinkReader, fids: BitMap64) -> pl.DataFrame:
    """Return the links to `fids` and to all their ancestors, with one call per tree level."""
    frames, visited_fids = [ENTRY_SCHEMA.to_frame()], BitMap64([ROOT_FID])
    while fids := fids - visited_fids:
        visited_fids |= fids
        frames.append(read_links(fids))
        fids = to_bitmap(frames[-1]["parent_fid"])
    return pl.concat(frames)
