"""The rows of deleted inodes that no point has, but whose permissions `mount --all` applies."""

import stat

import polars as pl

from fidsync.changelog.columns import has_file_type
from fidsync.repository.format.patches import Mask

_READ_BITS = stat.S_IRGRP | stat.S_IROTH
_SEARCH_BITS = stat.S_IXGRP | stat.S_IXOTH
_ACL_SUBSTRING = b"acl"  # Of each name of an ACL. A false match only keeps a row.


def match_restricted_inodes(rows: pl.DataFrame) -> Mask:
    """Match the live `inodes` rows that can deny access to some user."""
    is_directory = has_file_type(stat.S_IFDIR)
    bits = pl.when(is_directory).then(_READ_BITS | _SEARCH_BITS).otherwise(_READ_BITS)
    is_restricted = (pl.col("mode") & bits != bits) | pl.col("xattrs").bin.contains(_ACL_SUBSTRING)
    return rows.select(is_restricted.fill_null(False) & ~pl.col("deleted")).to_series().to_numpy()
