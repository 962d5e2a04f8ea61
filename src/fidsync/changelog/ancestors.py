"""The links that lead from the root to some FIDs, in a snapshot or in the backup."""

from collections.abc import Callable
from typing import TypeVar

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, to_bitmap
from fidsync.changelog.fid import ROOT_FID

T = TypeVar("T")

LinkReader = Callable[[BitMap64], pl.DataFrame]  # Returns the `ENTRY_SCHEMA` rows of all links.


def read_ancestor_links(read_links: LinkReader, fids: BitMap64) -> pl.DataFrame:
    """Return the links to `fids` and to all their ancestors, with one call per tree level."""
    frames, visited_fids = [ENTRY_SCHEMA.to_frame()], BitMap64([ROOT_FID])
    while fids := fids - visited_fids:
        visited_fids |= fids
        frames.append(read_links(fids))
        fids = to_bitmap(frames[-1]["parent_fid"])
    return pl.concat(frames)


def derive_values(
    links: pl.DataFrame, root_value: T, derive_value: Callable[[T, bytes, int], T]
) -> dict[int, T]:
    """Compute a value for each directory that `links` connect to the root.

    `derive_value` receives the value of the parent, and the name and the FID of the child.
    """
    children: dict[int, list[tuple[bytes, int]]] = {}
    for parent_fid, name, fid in links.iter_rows():
        children.setdefault(parent_fid, []).append((name, fid))
    values, stack = {ROOT_FID: root_value}, [ROOT_FID]
    while stack:
        parent_fid = stack.pop()
        for name, fid in children.pop(parent_fid, ()):
            values[fid] = derive_value(values[parent_fid], name, fid)
            stack.append(fid)
    return values
