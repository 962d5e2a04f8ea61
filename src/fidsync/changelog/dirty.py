"""The FIDs that a set of records marks as changed. A union of these is as order-free as a sum."""

from collections.abc import Iterable

import msgspec
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import default_to_empty
from fidsync.changelog.merge import CREATING_TYPES, UNLINKING_TYPES, has_record_type
from fidsync.changelog.records import (
    CLF_LAST_LINK,
    CLF_OPEN_APPEND,
    CLF_OPEN_TRUNCATE,
    CLF_OPEN_WRITE,
    RecordType,
)


class DirtySet(msgspec.Struct, frozen=True):
    fids: BitMap64  # Every FID in the records. The other bitmaps are subsets of it.
    directories: BitMap64  # Their entries changed.
    created: BitMap64
    removed: BitMap64  # They lost their last link. Lustre does not report every such FID.
    written: BitMap64  # Their data probably changed.
    touched: BitMap64  # Their data may have changed, but probably did not.
    truncated: BitMap64  # All their data is probably new.
    migrations: dict[int, int]  # Old FID to new FID.
    renamed: BitMap64 = default_to_empty()


def _has_flags(mask: int) -> pl.Expr:
    return pl.col("flags") & mask != 0


_TARGET_FILTERS = {
    "created": has_record_type(*CREATING_TYPES),
    "removed": has_record_type(*UNLINKING_TYPES) & _has_flags(CLF_LAST_LINK),
    "written": has_record_type(RecordType.CREATE, RecordType.MKNOD, RecordType.TRUNC)
    | has_record_type(RecordType.OPEN, RecordType.CLOSE)
    & _has_flags(CLF_OPEN_WRITE | CLF_OPEN_TRUNCATE | CLF_OPEN_APPEND),
    # Truncating a file whose data is on the metadata server is logged as MTIME.
    "touched": has_record_type(
        RecordType.MTIME,
        RecordType.LAYOUT,
        RecordType.HSM,
        RecordType.MIGRATE,
        RecordType.FLRW,
        RecordType.RESYNC,
    ),
    "truncated": has_record_type(RecordType.TRUNC),
}
_BITMAP_FIELDS = ("fids", "directories", "renamed", *_TARGET_FILTERS)


def list_record_fids(records: pl.DataFrame) -> BitMap64:
    return _collect_fids(records, "fid", "source_fid", "parent_fid", "source_parent_fid")


def list_written_fids(records: pl.DataFrame, start_index: int | None) -> BitMap64:
    """Return `DirtySet.written` of the records after `start_index`, or nothing if that is None."""
    if start_index is None:
        return BitMap64()
    is_later = pl.col("index") > start_index
    return _collect_fids(records.filter(is_later, _TARGET_FILTERS["written"]), "fid")


def compute_dirty_set(records: pl.DataFrame) -> DirtySet:
    masks = records.select(**_TARGET_FILTERS)
    migrations = records.filter(
        has_record_type(RecordType.MIGRATE), pl.col("fid") != pl.col("source_fid")
    )
    directories = _collect_fids(records, "parent_fid", "source_parent_fid")
    renamed = _collect_fids(records, "source_fid")
    return DirtySet(
        fids=_collect_fids(records, "fid") | renamed | directories,
        directories=directories,
        renamed=renamed,
        migrations=dict(migrations.select("source_fid", "fid").iter_rows()),
        **{mask.name: to_bitmap(records["fid"].filter(mask)) for mask in masks},
    )


def union_dirty_sets(dirty_sets: Iterable[DirtySet]) -> DirtySet:
    total = DirtySet(migrations={}, **{field: BitMap64() for field in _BITMAP_FIELDS})
    for dirty in dirty_sets:
        add_dirty_set(total, dirty)
    return total


def add_dirty_set(total: DirtySet, dirty: DirtySet) -> None:
    """Change the sets of `total` in place."""
    total.migrations.update(dirty.migrations)
    for field in _BITMAP_FIELDS:
        getattr(total, field).update(getattr(dirty, field))


def _collect_fids(records: pl.DataFrame, *columns: str) -> BitMap64:
    fids = pl.concat(records[column] for column in columns)
    return to_bitmap(fids.filter(fids != 0))
