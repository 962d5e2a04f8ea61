"""Pairs the files of a new epoch with those that have the same path in the adopted point."""

import polars as pl

from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.query.view import View


def pair_links(view: View, links: pl.DataFrame, origins: pl.DataFrame) -> pl.DataFrame:
    """Return each `fid` of `links` with the `old_fid` at its path in `view`.

    A path starts at the root, or at the nearest of `origins`. Each tree level takes one lookup.
    """
    root = pl.DataFrame({"fid": [ROOT_FID], "old_fid": [ROOT_FID]}).cast(pl.UInt64)
    level = pl.concat([root, origins["fid", "old_fid"].drop_nulls()])
    pairs, links = [level], links.join(level, on="fid", how="anti")
    while len(level) and len(links):
        parents = level.select(parent_fid="fid", old_parent_fid="old_fid")
        keys = links.join(parents, on="parent_fid")
        keys = keys.select("fid", "name", parent_fid="old_parent_fid")
        links = links.join(parents, on="parent_fid", how="anti")
        entries = view.lookup_entries(keys).select("parent_fid", "name", old_fid="fid")
        level = keys.join(entries, on=["parent_fid", "name"]).group_by("fid").agg(pl.min("old_fid"))
        pairs.append(level)
    return pl.concat(pairs)
