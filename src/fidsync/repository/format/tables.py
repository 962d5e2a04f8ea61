"""The tables of a repository.

A row is one version of its key, written by the window `point_id`. The state at a point is the
newest version of each key that is not newer than the point, unless that version is a tombstone
(`deleted`). A row with `resets_file` also hides every older row of its FID.

A `chunks` row with `is_patch` is no version of its key. It hides the bytes that it covers, in all
older rows of its file; see `patches`.

Only a `pending` key can have two versions with one point ID: a backfill job gives its rows the
ID of an earlier window. Such a key is written once and then deleted, so the tombstone is the newer.
"""

import bisect
import dataclasses
import enum
import functools

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    INODE_SCHEMA,
    OPTIONAL_INODE_SCHEMA,
    RANGE_SCHEMA,
    WEIGHT_SCHEMA,
)

# The values of a table's key columns. As a range bound, a prefix of them is valid too.
Key = tuple[int | bytes, ...]

BLOCK_BYTES = 1 << 20  # No `chunks` row crosses a multiple of this.

LOCATION_SCHEMA = pl.Schema(
    {
        "pack_key": pl.String,
        "pack_data_bytes": pl.Int64,  # Total length of all chunks in the pack.
        "frame_offset": pl.Int64,
        "frame_length": pl.Int64,
        "offset_in_frame": pl.Int64,  # After decompression.
    }
)
LOCATION_COLUMNS = LOCATION_SCHEMA.names()
_VERSION_SCHEMA = pl.Schema({"point_id": pl.Int64, "deleted": pl.Boolean})


class PendingReason(enum.StrEnum):
    DEFERRED = "deferred"  # It exceeded the budget of its window.
    UNLISTED = "unlisted"  # A walk has not reached it.
    UNREADABLE = "unreadable"
    UNAVAILABLE = "unavailable"  # Its storage server is down.


@dataclasses.dataclass(frozen=True, eq=False)
class Table:
    name: str
    schema: pl.Schema
    key_columns: list[str]  # The first is always an unsigned 64-bit integer.

    @property
    def has_resets(self) -> bool:
        """A row with `resets_file` has the value 0 in all key columns but the FID."""
        return "resets_file" in self.schema

    def conform_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Select and cast this table's columns. Absent flags are false; other values are null."""
        if self is CHUNKS and "is_patch" in rows and rows["is_patch"].has_nulls():
            rows = rows.with_columns(rows["is_patch"].fill_null(False))  # From older releases.
        if rows.schema == self.schema:
            return rows
        # Series need no query plan, which would cost milliseconds.
        columns = rows.to_dict()
        return pl.DataFrame(
            [
                columns[name].cast(default.dtype)
                if name in columns
                else default.new_from_index(0, rows.height)
                for name, default in self._default_columns.items()
            ]
        )

    @functools.cached_property
    def _default_columns(self) -> dict[str, pl.Series]:
        return {
            name: pl.Series(name, [False if dtype == pl.Boolean else None], dtype)
            for name, dtype in self.schema.items()
        }

    def concat_rows(self, frames: list[pl.DataFrame]) -> pl.DataFrame:
        return pl.concat(frames) if frames else self.schema.to_frame()

    def get_key(self, rows: pl.DataFrame, index: int) -> Key:
        return tuple(rows[name][index] for name in self.key_columns)

    @functools.cached_property
    def _key_types(self) -> list[type]:
        return [self.schema[name].to_python() for name in self.key_columns]

    def is_valid_key(self, key: Key) -> bool:
        is_in_range = all(0 <= value < 1 << 64 for value in key if isinstance(value, int))
        return is_in_range and list(map(type, key)) == self._key_types

    def find_key(self, rows: pl.DataFrame, key: Key) -> slice:
        """Return the span of the sorted `rows` that start with `key`, or where they would be."""
        start, end = 0, rows.height
        for name, value in zip(self.key_columns, key, strict=False):
            column = rows[name] if isinstance(value, bytes) else rows[name].to_numpy()
            start = bisect.bisect_left(column, value, start, end)
            end = bisect.bisect_right(column, value, start, end)
        return slice(start, end)

    def match_next_key(self, rows: pl.DataFrame) -> NDArray[np.bool_]:
        """Return, for each of at least one row, whether the next row is a version of its key."""
        columns = (rows[name] for name in self.key_columns)
        matches = [(column[1:] == column[:-1]).to_numpy() for column in columns]
        if self is CHUNKS:  # The patches with a key follow its versions.
            matches.append(~rows["is_patch"].to_numpy()[1:])
        return np.append(np.logical_and.reduce(matches), False)

    def slice_range(self, rows: pl.DataFrame, start: Key | None, end: Key | None) -> pl.DataFrame:
        """Return the sorted `rows` with `start <= key < end`. None is unbounded."""
        if start is not None:
            rows = rows.slice(self.find_key(rows, start).start)
        return rows if end is None else rows.head(self.find_key(rows, end).start)


def get_block_start(key: Key) -> Key:
    """Return the first `chunks` key of the block of `key`. A prefix is returned unchanged."""
    return (key[0], *(int(offset) // BLOCK_BYTES * BLOCK_BYTES for offset in key[1:]))


def get_block_end(key: Key) -> Key:
    """Return the last `chunks` key of the block of `key`. A prefix is returned unchanged."""
    return (key[0], *(int(offset) | (BLOCK_BYTES - 1) for offset in key[1:]))


ENTRIES = Table("entries", pl.Schema(ENTRY_SCHEMA | _VERSION_SCHEMA), ["parent_fid", "name"])
# The index from child to parent. A row is a hint, which counts only if `entries` confirms it.
PARENTS = Table(
    "parents",
    pl.Schema({"fid": pl.UInt64(), **ENTRY_SCHEMA, **_VERSION_SCHEMA}),
    ["fid", "parent_fid", "name"],
)
INODES = Table(
    "inodes",
    pl.Schema(
        {
            **INODE_SCHEMA,
            **OPTIONAL_INODE_SCHEMA,
            "tail_hash": pl.Binary(),  # Optional. Lets a sender prove that a change is an append.
            "fingerprint": pl.UInt64(),  # Optional. The file's key in `contents`.
            **_VERSION_SCHEMA,
        }
    ),
    ["fid"],
)
# At any point, the visible parts of a file's rows are disjoint. Bytes that none covers are zeros.
CHUNKS = Table(
    "chunks",
    pl.Schema(
        {
            **RANGE_SCHEMA,
            "hash": pl.Binary(),
            **LOCATION_SCHEMA,
            # Null, unless the row has only a part of the stored chunk. The hash and the location
            # then still describe the whole chunk, which has `chunk_length` bytes.
            "chunk_length": pl.Int64(),
            "offset_in_chunk": pl.Int64(),
            "resets_file": pl.Boolean(),
            **_VERSION_SCHEMA,
            "is_patch": pl.Boolean(),  # Last, so that older lookup blocks have the same layout.
        }
    ),
    ["fid", "offset"],
)
# What a partial point lacks. A row of length 0 has the key (FID, 0, 0), and means that the inode
# itself is pending: its attributes and, for a directory, everything below it.
PENDING = Table(
    "pending",
    pl.Schema(
        {
            "fid": pl.UInt64(),
            "offset": pl.Int64(),
            "batch_id": pl.Int64(),  # Unique to the commit that adds the row. Ranges can overlap.
            "length": pl.Int64(),
            "has_data": pl.Boolean(),  # Otherwise the range has become a hole, or was truncated.
            "is_damaged": pl.Boolean(),  # The backup's rows of the range cannot be trusted.
            "file_size": pl.Int64(),
            "stored_size": pl.Int64(),  # The backup has no data of the file from this offset on.
            "changed_point_id": pl.Int64(),  # The file has been pending since this point.
            "reason": pl.String(),  # A `PendingReason`.
            "resets_file": pl.Boolean(),
            **_VERSION_SCHEMA,
        }
    ),
    ["fid", "offset", "batch_id"],
)
# One row per large file, which finds the original of a copy. A row is only a hint.
CONTENTS = Table(
    "contents",
    pl.Schema({"fingerprint": pl.UInt64(), "fid": pl.UInt64(), **_VERSION_SCHEMA}),
    ["fingerprint", "fid"],
)
# Hints that a failback preloads: the inode of the adopted point that each copy came from, and
# whether `chunks` has preloaded rows of it.
ORIGINS = Table(
    "origins",
    pl.Schema(
        {"fid": pl.UInt64(), "old_fid": pl.UInt64(), "has_data": pl.Boolean(), **_VERSION_SCHEMA}
    ),
    ["fid"],
)
# Partial sums between the scan and reduce steps of a window. Keys may repeat. Never published.
WEIGHTS = Table("weights", WEIGHT_SCHEMA, ENTRIES.key_columns)

TABLES = {
    table.name: table
    for table in (ENTRIES, PARENTS, INODES, CHUNKS, PENDING, CONTENTS, ORIGINS, WEIGHTS)
}
