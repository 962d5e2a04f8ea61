"""The tables of a repository.

A row is one version of its key, written by the window `point_id`. The state at a point is the
newest version of each key that is not newer than the point, unless that version is a tombstone
(`deleted`). A `chunks` row with `resets_file` also hides every older row of its FID.
"""

import bisect
import dataclasses

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fidsync.changelog.columns import ENTRY_SCHEMA, INODE_SCHEMA, RANGE_SCHEMA, WEIGHT_SCHEMA

# The values of a table's key columns. As a range bound, a prefix of them is valid too.
Key = tuple[int | bytes, ...]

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


@dataclasses.dataclass(frozen=True, eq=False)
class Table:
    name: str
    schema: pl.Schema
    key_columns: list[str]  # The first is always a FID.

    def conform_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Select and cast this table's columns. Absent flags are false; other values are null."""
        if rows.schema == self.schema:
            return rows
        return rows.with_columns(
            pl.col(name).cast(dtype)
            if name in rows
            else pl.repeat(False if dtype == pl.Boolean else None, pl.len(), dtype=dtype).alias(
                name
            )
            for name, dtype in self.schema.items()
        ).select(self.schema.names())

    def concat_rows(self, frames: list[pl.DataFrame]) -> pl.DataFrame:
        return pl.concat(frames) if frames else self.schema.to_frame()

    def get_key(self, rows: pl.DataFrame, index: int) -> Key:
        return tuple(rows[name][index] for name in self.key_columns)

    def is_valid_key(self, key: Key) -> bool:
        types = [self.schema[name].to_python() for name in self.key_columns]
        is_in_range = all(0 <= value < 1 << 64 for value in key if isinstance(value, int))
        return is_in_range and list(map(type, key)) == types

    def find_key(self, rows: pl.DataFrame, key: Key) -> slice:
        """Return the span of the sorted `rows` that start with `key`, or where they would be."""
        start, end = 0, rows.height
        for name, value in zip(self.key_columns, key, strict=False):
            column = rows[name] if isinstance(value, bytes) else rows[name].to_numpy()
            start = bisect.bisect_left(column, value, start, end)
            end = bisect.bisect_right(column, value, start, end)
        return slice(start, end)

    def match_next_key(self, rows: pl.DataFrame) -> NDArray[np.bool_]:
        """Return, for each of at least one row, whether the next row has the same key."""
        columns = (rows[name] for name in self.key_columns)
        matches = [(column[1:] == column[:-1]).to_numpy() for column in columns]
        return np.append(np.logical_and.reduce(matches), False)

    def slice_range(self, rows: pl.DataFrame, start: Key | None, end: Key | None) -> pl.DataFrame:
        """Return the sorted `rows` with `start <= key < end`. None is unbounded."""
        if start is not None:
            rows = rows.slice(self.find_key(rows, start).start)
        return rows if end is None else rows.head(self.find_key(rows, end).start)


ENTRIES = Table("entries", pl.Schema(ENTRY_SCHEMA | _VERSION_SCHEMA), ["parent_fid", "name"])
INODES = Table("inodes", pl.Schema(INODE_SCHEMA | _VERSION_SCHEMA), ["fid"])
CHUNKS = Table(
    "chunks",
    pl.Schema(
        {
            **RANGE_SCHEMA,
            "hash": pl.Binary(),
            **LOCATION_SCHEMA,
            "resets_file": pl.Boolean(),
            **_VERSION_SCHEMA,
        }
    ),
    ["fid", "offset"],
)
# Partial sums between the scan and reduce steps of a window. Keys may repeat. Never published.
WEIGHTS = Table("weights", WEIGHT_SCHEMA, ENTRIES.key_columns)

TABLES = {table.name: table for table in (ENTRIES, INODES, CHUNKS, WEIGHTS)}
