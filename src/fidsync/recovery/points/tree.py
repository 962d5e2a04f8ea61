"""The inodes and entries of one recovery point.

Everything read here is validated, because a repository may have been tampered with: a name is
one path component, and an inode has all its attributes.
"""

import stat
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.changelog.fid import OBJECT_ID_BITS, SEQUENCE_BITS, format_fid
from fidsync.encoding import decode_msgpack
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.query.view import View
from fidsync.source.lustre.properties import PROPERTIES_XATTR, Properties, decode_properties

# Inode lookups decode whole row groups, so large batches are much cheaper per row.
BATCH_ROW_COUNT = 500_000

_MAX_SYMLINK_BYTES = 4096


class PathNotFoundError(FidsyncError):
    """A path does not exist in a recovery point."""


class Link(NamedTuple):
    parent_fid: int
    name: bytes


class Inode(NamedTuple):
    """One row of the inode table."""

    fid: int
    mode: int
    uid: int
    gid: int
    link_count: int
    size: int
    device: int
    atime_ns: int
    mtime_ns: int
    ctime_ns: int
    data_version: int | None
    symlink_target: bytes | None
    xattrs: bytes | None

    @property
    def is_excluded(self) -> bool:
        return self.data_version is None

    def decode_xattrs(self) -> dict[bytes, bytes]:
        if self.xattrs is None:
            return {}
        return decode_msgpack(self.xattrs, dict[bytes, bytes], f"xattrs of {format_fid(self.fid)}")

    def decode_properties(self) -> Properties | None:
        """Return None unless the source has reported any."""
        value = self.decode_xattrs().get(PROPERTIES_XATTR)
        return decode_properties(value) if value else None


def iterate_inodes(rows: pl.DataFrame) -> Iterator[Inode]:
    return map(Inode._make, rows.select(Inode._fields).iter_rows())


def is_invalid_inode() -> pl.Expr:
    required = pl.col("mode", "uid", "gid", "link_count", "size", "device", "^.time_ns$")
    target, size = pl.col("symlink_target"), pl.col("size")
    has_content = has_file_type(stat.S_IFREG) | has_file_type(stat.S_IFDIR)
    return (
        pl.any_horizontal(required.is_null())
        | (size < 0)
        # Otherwise a device node could be restored as a large file, and be written through.
        | (~has_content & (size > _MAX_SYMLINK_BYTES))
        | (has_file_type(stat.S_IFLNK) & (target.is_null() | target.bin.contains(b"\0")))
    )


def reject_invalid_inodes(inodes: pl.DataFrame) -> None:
    for fid in inodes.filter(is_invalid_inode())["fid"]:
        raise CorruptDataError(f"inode {format_fid(fid)} has invalid attributes")


def read_valid_inodes(view: View, fids: BitMap64) -> pl.DataFrame:
    inodes = view.read_inodes(fids)
    reject_invalid_inodes(inodes)
    if inodes.height < len(fids):
        fid = (fids - to_bitmap(inodes["fid"])).min()
        raise CorruptDataError(f"FID {format_fid(fid)} has no inode")
    return inodes


def read_inode(view: View, fid: int) -> Inode:
    return next(iterate_inodes(read_valid_inodes(view, BitMap64([fid]))))


def batch_pages(pages: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    """Concatenate `pages` into frames of about `BATCH_ROW_COUNT` rows. None is empty."""
    batch: list[pl.DataFrame] = []
    row_count = 0
    for page in pages:
        batch.append(page)
        row_count += page.height
        if row_count >= BATCH_ROW_COUNT:
            yield pl.concat(batch)
            batch, row_count = [], 0
    if row_count:
        yield pl.concat(batch)


def is_invalid_entry() -> pl.Expr:
    name = pl.col("name")
    return (
        name.is_in([b"", b".", b".."])
        | name.bin.contains(b"/")
        | name.bin.contains(b"\0")
        | ~pl.col("fid").is_between(1, (1 << SEQUENCE_BITS + OBJECT_ID_BITS) - 1)
    ).fill_null(True)


def get_directory_fids(inodes: pl.DataFrame) -> BitMap64:
    return to_bitmap(inodes.filter(has_file_type(stat.S_IFDIR))["fid"])


def get_excluded_fids(inodes: pl.DataFrame) -> BitMap64:
    return to_bitmap(inodes.filter(pl.col("data_version").is_null())["fid"])


def reject_entries(entries: pl.DataFrame, reason: str) -> None:
    for parent_fid, name in entries.select("parent_fid", "name").head(1).iter_rows():
        raise CorruptDataError(f"entry {name!r} of directory {format_fid(parent_fid)} {reason}")
