"""Spans: the ranges of files that may differ from the backup, with what is needed to copy them."""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, is_in_bitmap, select_fids, to_bitmap
from fidsync.changelog.ranges import (
    END,
    MAX_FILE_BYTES,
    clip_ranges,
    clip_to_sizes,
    overlay_ranges,
    subtract_ranges,
)
from fidsync.protocol.tasks import InodeTask
from fidsync.repository.format.tables import PENDING
from fidsync.sender.tasks.context import read_readable_files
from fidsync.source.interface import Snapshot

# A span is a `pending` row that has not been stored.
SPAN_SCHEMA = pl.Schema(
    {
        name: PENDING.schema[name]
        for name in (
            *RANGE_SCHEMA,
            *("has_data", "is_damaged", "file_size", "stored_size", "changed_point_id"),
        )
    }
)

DATA_BYTES = pl.col("length") * pl.col("has_data")


def list_spans(
    snapshot: Snapshot,
    task: InodeTask,
    files: pl.DataFrame,
    pending_fids: BitMap64,
) -> pl.DataFrame:
    """Return the possibly changed ranges of `files`, split where data and holes meet.

    `files` has the columns `fid`, `size`, `size_base`, `data_version_base` and `layout_id_base`.
    """
    size, base_size = pl.col("size"), pl.col("size_base").fill_null(0)
    is_tracked = pl.col("data_version_base").is_not_null()
    versions = files.filter(is_tracked).select(
        "fid", "size", data_version="data_version_base", layout_id="layout_id_base"
    )
    changed_ranges = snapshot.list_changed_ranges(versions) if len(versions) else None
    untracked_files = files if changed_ranges is None else files.filter(~is_tracked)
    # The pending ranges of a file cover any data past its size in the base. Nothing does if the
    # base's row is outdated.
    old_end = pl.when(is_in_bitmap(task.damaged_fids)).then(MAX_FILE_BYTES).otherwise(base_size)
    stored_size = pl.when(is_in_bitmap(pending_fids)).then(MAX_FILE_BYTES).otherwise(old_end)
    changes = [
        untracked_files.select("fid", offset=size * 0, length=size),
        files.select("fid", offset=size, length=old_end - size),
        *([] if changed_ranges is None else [changed_ranges]),
    ]
    offset, length = task.unverified_range
    unverified_files = files.filter(is_in_bitmap(task.unverified_fids))
    extents, unreadable_fids = read_readable_files(to_bitmap(files["fid"]), snapshot.list_extents)
    unreadable_files = files.filter(is_in_bitmap(unreadable_fids))  # A chunk task reports them.
    extents = pl.concat([extents, unreadable_files.select("fid", offset=size * 0, length=size)])
    overlay = overlay_ranges(
        is_changed=pl.concat(changes),
        is_damaged=unverified_files.select("fid").with_columns(offset=offset, length=length),
        has_data=clip_to_sizes(extents, files, "size"),
    )
    # A hole matters only where the backup has data, or will get it from a backfill job.
    hole_end = pl.min_horizontal(END, "old_end")
    return (
        overlay.lazy()
        .filter(pl.col("is_changed") | pl.col("is_damaged"))
        .join(
            files.lazy().select("fid", file_size=size, old_end=old_end, stored_size=stored_size),
            on="fid",
            maintain_order="left",
        )
        .with_columns(
            length=pl.when("has_data").then("length").otherwise(hole_end - pl.col("offset")),
            changed_point_id=pl.lit(task.window.point_id, pl.Int64),
        )
        .filter(pl.col("length") > 0)
        .select(SPAN_SCHEMA.names())
        .collect()
    )


def subtract_spans(spans: pl.DataFrame, ranges: pl.DataFrame) -> pl.DataFrame:
    if ranges.is_empty():
        return spans
    return clip_ranges(spans, subtract_ranges(spans, ranges))[SPAN_SCHEMA.names()]


def count_data_bytes(spans: pl.DataFrame) -> int:
    return int(spans["length"].filter(spans["has_data"]).sum())


def select_large_changes(spans: pl.DataFrame, min_bytes: int) -> BitMap64:
    """Return the files that have at least `min_bytes` of data in `spans`."""
    return select_fids(spans, DATA_BYTES.sum().over("fid") >= min_bytes)
