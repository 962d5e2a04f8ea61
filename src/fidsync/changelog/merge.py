"""The order-free merge of namespace records.

A record gives the weight +1 to each directory entry `(parent_fid, name, fid)` that it adds, and
-1 to each that it removes. Between two consistent cuts, the sum for an entry is its presence at
the second cut minus its presence at the first. Addition is commutative, so the order of the
records is irrelevant, within a shard and between shards.
"""

import numpy as np
import polars as pl

from fidsync.changelog.columns import ENTRY_SCHEMA
from fidsync.changelog.fid import format_fid
from fidsync.changelog.records import RecordType
from fidsync.errors import FidsyncError

CREATING_TYPES = (RecordType.CREATE, RecordType.MKDIR, RecordType.SOFTLINK, RecordType.MKNOD)
UNLINKING_TYPES = (RecordType.UNLINK, RecordType.RMDIR, RecordType.RENAME)

# Record types, their weight, and the columns that hold the entry's parent, name and FID.
_WEIGHT_RULES = (
    ((*CREATING_TYPES, RecordType.HARDLINK), +1, "parent_fid", "name", "fid"),
    (UNLINKING_TYPES, -1, "parent_fid", "name", "fid"),
    ((RecordType.RENAME,), +1, "parent_fid", "name", "source_fid"),
    ((RecordType.RENAME,), -1, "source_parent_fid", "source_name", "source_fid"),
    # MIGRT has its two parents in the opposite order of RENME.
    ((RecordType.MIGRATE,), +1, "source_parent_fid", "name", "fid"),
    ((RecordType.MIGRATE,), -1, "parent_fid", "source_name", "source_fid"),
)


class MissingRecordsError(FidsyncError):
    """The records of a window are incomplete, so it must not be published."""


def has_record_type(*record_types: RecordType) -> pl.Expr:
    return pl.any_horizontal(pl.col("type") == int(record_type) for record_type in record_types)


def compute_weights(records: pl.DataFrame) -> pl.DataFrame:
    """Return the nonzero partial sums of any subset of a window's records."""
    terms = (
        records.lazy()
        .filter(has_record_type(*record_types), pl.col(fid) != 0)
        .select(parent_fid=parent_fid, name=name, fid=fid, weight=pl.lit(weight, pl.Int32))
        for record_types, weight, parent_fid, name, fid in _WEIGHT_RULES
    )
    return sum_weights(pl.concat(terms).collect())


def subtract_entries(new_entries: pl.DataFrame, old_entries: pl.DataFrame) -> pl.DataFrame:
    """Return the nonzero weights that turn `old_entries` into `new_entries`."""
    terms = (
        entries.select(*ENTRY_SCHEMA, weight=pl.lit(weight, pl.Int32))
        for entries, weight in ((new_entries, +1), (old_entries, -1))
    )
    return sum_weights(pl.concat(terms))


def substitute_fids(weights: pl.DataFrame, substitutions: dict[int, int]) -> pl.DataFrame:
    """Replace the child FIDs that are keys of `substitutions`."""
    return weights.with_columns(pl.col("fid").replace(substitutions)) if substitutions else weights


def merge_weights(weights: pl.DataFrame) -> pl.DataFrame:
    """Turn all partial sums for a set of names into one row per changed name.

    The columns are `parent_fid`, `name`, `old_fid` and `new_fid`; a FID of 0 means no entry.
    """
    weight, fid = pl.col("weight"), pl.col("fid")
    terms = sum_weights(weights).select(
        "parent_fid",
        "name",
        old_fid=fid * (weight < 0),
        new_fid=fid * (weight > 0),
        removed_count=-weight.clip(upper_bound=0),
        added_count=weight.clip(lower_bound=0),
    )
    changes = _sum_adjacent_rows(terms, ["parent_fid", "name"])
    invalid = changes.filter(pl.max_horizontal("removed_count", "added_count") > 1)
    if not invalid.is_empty():
        parent_fid, name, _, _, removed_count, added_count = invalid.row(0)
        raise MissingRecordsError(
            f"records are missing: name {name!r} in directory {format_fid(parent_fid)} has "
            f"{added_count} net additions and {removed_count} net removals"
        )
    return changes.drop("removed_count", "added_count")


def sum_weights(weights: pl.DataFrame) -> pl.DataFrame:
    """Return the nonzero sum of each entry, in key order. The sums may be partial."""
    # Sorting costs less than hashing here, and the result is stored in this order anyway.
    entries = weights.rechunk().sort(pl.struct(ENTRY_SCHEMA.names()))
    return _sum_adjacent_rows(entries, ENTRY_SCHEMA.names()).filter(pl.col("weight") != 0)


def _sum_adjacent_rows(rows: pl.DataFrame, key_columns: list[str]) -> pl.DataFrame:
    """Return one row per key of the sorted `rows`, with the sums of the other columns."""
    if rows.is_empty():
        return rows
    keys = rows[key_columns]
    is_first = np.any([(column[1:] != column[:-1]).to_numpy() for column in keys], axis=0)
    starts = np.flatnonzero(np.append(True, is_first))
    sums = [
        pl.Series(column.name, np.add.reduceat(column.to_numpy(), starts)).cast(column.dtype)
        for column in rows
        if column.name not in key_columns
    ]
    return keys[starts].hstack(sums)
