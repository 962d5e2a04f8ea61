"""Pairs the files of a new epoch with those that have the same path in the adopted point."""

import polars as pl

from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.query.view import View


def pair_links(view: View, links: pl.DataFrame) -> pl.DataFrame:
    """Return each `fid` that `links` connect to the root, with the `old_fid` at its path in `view`.

    It makes one lookup per tree level.
    """
    level = pl.DataFrame({"fid": [ROOT_FID], "old_fid": [ROOT_FID]}).cast(pl.UInt64)
    pairs = [level.clear()]
    while len(level) and len(links):
        parents = level.select(parent_fid="fid", old_parent_fid="old_fid")
        keys = links.join(parents, on="parent_fid")
        keys = keys.select("fid", "name", parent_fid="old_parent_fid")
        links = links.join(parents, on="parent_fid", how="anti")
        entries = view.lookup_entries(keys).select("parent_fid", "name", old_fid="fid")
        level = keys.join(entries, on=["parent_fid", "name"]).group_by("fid").agg(pl.min("old_fid"))
        pairs.append(level)
    return pl.concat(pairs)
