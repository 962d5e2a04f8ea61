"""The directories that contain some files, for reports that total them by subtree."""

import functools
import posixpath
from typing import NamedTuple

import polars as pl

from fidsync.changelog.ancestors import derive_values, read_ancestor_links
from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View


class Directory(NamedTuple):
    path: bytes
    fids: tuple[int, ...]  # From the root down to this directory.

    def add_child(self, name: bytes, fid: int) -> "Directory":
        return Directory(posixpath.join(self.path, name), (*self.fids, fid))


def join_first_links(view: View, files: pl.DataFrame) -> pl.DataFrame:
    """Add `parent_fid` and `name` of one link to each row. Omit the rows whose `fid` has none."""
    links = read_links(view, to_bitmap(files["fid"]))
    return files.join(links.unique("fid", keep="first"), on="fid")


def read_parent_directories(view: View, links: pl.DataFrame) -> dict[int, Directory]:
    """Return each `parent_fid` that the root reaches, and all its ancestors, by FID."""
    ancestors = read_ancestor_links(
        functools.partial(read_links, view), to_bitmap(links["parent_fid"])
    )
    return derive_values(ancestors, Directory(b"/", (ROOT_FID,)), Directory.add_child)
