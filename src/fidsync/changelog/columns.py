"""Column schemas that the source and the repository share, and FID set conversions."""

import array
import stat

import numpy as np
import polars as pl
from pyroaring import BitMap64

# Polars binds NumPy on first use, which fails if two threads get there at once.
pl.DataFrame({"fid": np.empty(0)})

ENTRY_SCHEMA = pl.Schema({"parent_fid": pl.UInt64, "name": pl.Binary, "fid": pl.UInt64})
WEIGHT_SCHEMA = pl.Schema({**ENTRY_SCHEMA, "weight": pl.Int32()})
LINK_COUNT_SCHEMA = pl.Schema({"fid": pl.UInt64, "link_count": pl.UInt32})
RANGE_SCHEMA = pl.Schema({"fid": pl.UInt64, "offset": pl.Int64, "length": pl.Int64})
INODE_SCHEMA = pl.Schema(
    {
        "fid": pl.UInt64,
        "mode": pl.UInt32,  # Includes the file type.
        "uid": pl.UInt32,
        "gid": pl.UInt32,
        "link_count": pl.UInt32,
        "size": pl.Int64,
        "device": pl.UInt64,
        "atime_ns": pl.Int64,
        "mtime_ns": pl.Int64,
        "ctime_ns": pl.Int64,
        "data_version": pl.UInt64,  # Equal versions imply equal data. 0 unless a regular file.
        "symlink_target": pl.Binary,  # Null unless a symlink.
        "xattrs": pl.Binary,  # MessagePack map of bytes to bytes, sorted by name. Null if empty.
    }
)
OPTIONAL_INODE_SCHEMA = pl.Schema(
    {
        "archive_version": pl.UInt64,  # A version of the data that survives its release by HSM.
        "layout_id": pl.UInt64,  # Identifies the storage objects, if ranges are tracked by object.
        "skip_reason": pl.String,  # A `SkipReason`.
    }
)


def to_bitmap(fids: pl.Series) -> BitMap64:
    values = fids.sort().to_numpy()
    distinct_values = np.append(values[:1], values[1:][values[1:] != values[:-1]])
    # pyroaring copies an array.array in bulk, but iterates over any other sequence.
    bitmap = BitMap64(array.array("Q", distinct_values.tobytes()))
    bitmap.run_optimize()  # Clients allocate consecutive FIDs.
    return bitmap


def to_series(fids: BitMap64) -> pl.Series:
    return pl.Series("fid", np.frombuffer(fids.to_array(), np.uint64))


def select_fids(rows: pl.DataFrame, predicate: pl.Expr) -> BitMap64:
    if rows.is_empty():
        return BitMap64()
    return to_bitmap(rows.select(pl.col("fid").filter(predicate)).to_series())


def is_in_bitmap(fids: BitMap64, column: str = "fid") -> pl.Expr:
    return pl.col(column).is_in(pl.lit(to_series(fids)).implode())


def has_file_type(file_type: int, mode_column: str = "mode") -> pl.Expr:
    """Match rows whose mode has `file_type`, such as `stat.S_IFDIR`."""
    return (pl.col(mode_column) & 0o170000) == file_type


def select_link_counts(inodes: pl.DataFrame) -> pl.DataFrame:
    """Return `LINK_COUNT_SCHEMA` rows. The `link_count` of a directory does not count its names."""
    link_count = pl.when(has_file_type(stat.S_IFDIR)).then(1).otherwise("link_count")
    return inodes.select("fid", link_count=link_count).cast(LINK_COUNT_SCHEMA)


def select_miscounted_links(links: pl.DataFrame, link_counts: pl.DataFrame) -> BitMap64:
    """Return the FIDs of either frame whose number of `links` differs from their link count."""
    rows = links["fid"].value_counts().join(link_counts, on="fid", how="full", coalesce=True)
    return select_fids(rows, pl.col("count").ne_missing(pl.col("link_count")))
