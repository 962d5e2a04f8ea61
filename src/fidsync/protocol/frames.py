"""The encoding of data frames in messages."""

import polars as pl
from blake3 import blake3

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.repository.store.base import HASH_BYTES

HASHED_RANGE_SCHEMA = pl.Schema({**RANGE_SCHEMA, "hash": pl.Binary()})


def encode_frame(frame: pl.DataFrame) -> bytes:
    is_large = frame.estimated_size() > 1024  # The connection compresses a small frame better.
    stream = frame.rechunk().write_ipc_stream(
        None, compression="zstd" if is_large else "uncompressed"
    )
    return stream.getvalue()


def decode_frame(data: bytes) -> pl.DataFrame:
    return pl.read_ipc_stream(data)


def hash_xattrs(inodes: pl.DataFrame) -> pl.Series:
    """Return a bounded substitute for the column `xattrs`, for comparisons between hosts."""
    return inodes["xattrs"].map_elements(lambda data: blake3(data).digest(HASH_BYTES), pl.Binary)
