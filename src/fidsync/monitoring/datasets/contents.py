"""What the last point lacks below some paths. No I/O."""

import posixpath

import polars as pl

from fidsync.changelog.columns import ENTRY_SCHEMA
from fidsync.changelog.fid import ROOT_FID, format_fid
from fidsync.monitoring.usage import sum_pending_bytes

LISTED_FILE_COUNT = 5

FILE_SCHEMA = pl.Schema({"fid": pl.UInt64, "byte_count": pl.Int64, "reason": pl.String})


def summarize_files(lifetimes: pl.DataFrame) -> pl.DataFrame:
    """Return a `FILE_SCHEMA` row for each FID of the live `pending` rows."""
    rows = lifetimes.with_columns(offset="file_offset", length="file_length")
    files = rows.sort("point_id").group_by("fid").agg(pl.last("reason"))
    files = files.join(sum_pending_bytes(rows), "fid", "left").fill_null(0)
    return files[FILE_SCHEMA.names()]


def total_subtrees(
    top_fids: list[int], files: pl.DataFrame, directory_links: pl.DataFrame
) -> pl.DataFrame:
    """Return `top_fid`, `file_count`, `total_bytes` and the `FILE_SCHEMA` of its largest files.

    `files` has a row for each link, with `parent_fid`. A file counts once for each of `top_fids`.
    """
    tops = pl.DataFrame({"top_fid": top_fids}, {"top_fid": pl.UInt64}).unique()
    members = added = tops.with_columns(parent_fid="top_fid")
    while added.height:
        children = added.join(directory_links, "parent_fid").select("top_fid", parent_fid="fid")
        added = children.unique().join(members, members.columns, "anti")
        members = pl.concat([members, added])
    top_files = files.join(tops.with_columns(fid="top_fid"), "fid")
    rows = pl.concat([files.join(members, "parent_fid"), top_files], how="diagonal")
    byte_count = pl.col("byte_count")
    largest = pl.col(FILE_SCHEMA.names()).top_k_by([byte_count, "fid"], LISTED_FILE_COUNT)
    totals = rows.unique(["top_fid", "fid"]).group_by("top_fid")
    rows = totals.agg(largest, file_count=pl.len(), total_bytes=byte_count.sum())
    return rows.explode(FILE_SCHEMA.names()).sort(-byte_count, "fid")


class PathBuilder:
    def __init__(self, links: pl.DataFrame) -> None:
        self._links: dict[int, list[tuple[int, bytes]]] = {}
        for parent_fid, name, fid in links[ENTRY_SCHEMA.names()].sort(pl.all()).iter_rows():
            self._links.setdefault(fid, []).append((parent_fid, name))

    def build_path(self, fid: int, top_fid: int, top_path: bytes) -> bytes:
        """Return a path of `fid` below `top_path`, or else the FID as text."""
        stack: list[tuple[int, tuple[bytes, ...]]] = [(fid, ())]
        visited_fids = {ROOT_FID}
        while stack:
            current_fid, names = stack.pop()
            if current_fid == top_fid:
                return posixpath.join(top_path, *names)
            if current_fid not in visited_fids:
                visited_fids.add(current_fid)
                links = self._links.get(current_fid, [])
                stack += [(parent_fid, (name, *names)) for parent_fid, name in links]
        return format_fid(fid).encode()
