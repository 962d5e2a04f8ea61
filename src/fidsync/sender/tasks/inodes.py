"""The inode task: reads each dirty FID once from the snapshot, and writes what differs."""

import stat

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    INODE_SCHEMA,
    has_file_type,
    is_in_bitmap,
    to_bitmap,
    to_series,
)
from fidsync.repository.format.tables import CHUNKS, INODES
from fidsync.sender.tasks.chunks import read_chunk_batches
from fidsync.sender.tasks.context import TaskContext
from fidsync.sender.tasks.messages import InodeResult, InodeTask
from fidsync.sender.tasks.spans import list_spans

# Up to this size, sending a written file costs less than looking up its previous version.
SMALL_FILE_BYTES = 64 << 10

_IS_FILE = has_file_type(stat.S_IFREG)
_IS_LARGE = pl.col("size") > SMALL_FILE_BYTES
_IS_EXCLUDED = pl.col("data_version").is_null()


def copy_inodes(context: TaskContext, task: InodeTask) -> InodeResult:
    inodes = context.snapshot.read_inodes(task.fids).with_columns(
        data_version=pl.when(~(_IS_FILE & is_in_bitmap(task.excluded_fids))).then("data_version")
    )
    absent_fids = task.fids - to_bitmap(inodes["fid"])
    large_fids = _select_fids(inodes, _IS_LARGE)
    lookup_fids = (task.compared_fids - task.written_fids) | (task.written_fids & large_fids)
    lookup_fids -= task.created_fids
    base = context.lookup_inodes(lookup_fids)
    new_fids = task.created_fids | (lookup_fids - to_bitmap(base["fid"]))

    unlisted_directories = BitMap64()
    if task.min_listed_point_id is not None:
        # A deleted directory must be listed too, which removes its entries from the backup.
        is_directory = has_file_type(stat.S_IFDIR)
        unlisted_directories = _select_fids(inodes, is_directory) | _select_fids(base, is_directory)
        unlisted_directories &= lookup_fids
        unlisted_directories -= _select_fids(base, pl.col("point_id") >= task.min_listed_point_id)

    changed = _select_changed_inodes(inodes, base).filter(~is_in_bitmap(unlisted_directories))
    files = changed.filter(
        _IS_FILE,
        is_in_bitmap(task.written_fids | lookup_fids),
        pl.col("data_version").ne_missing(pl.col("data_version_base")),
    )
    deferred_fids = BitMap64()
    if task.max_data_bytes is not None:
        size = pl.col("size").clip(upper_bound=task.max_data_bytes)
        deferred_fids = _select_fids(files, size.cum_sum() - size >= task.max_data_bytes)
        changed, files = (rows.filter(~is_in_bitmap(deferred_fids)) for rows in (changed, files))

    deleted_fids = absent_fids - new_fids - unlisted_directories
    has_data = ~_IS_EXCLUDED & (pl.col("size") > 0)
    emptied_fids = deleted_fids | (_select_fids(files, ~has_data) - new_fids)
    _replace_small_files(context, files.filter(has_data, ~_IS_LARGE), emptied_fids)
    context.write_rows(INODES, changed, _create_tombstones(deleted_fids))
    context.counters["inode_count"] += len(changed) + len(deleted_fids)
    return InodeResult(
        runs=context.runs,
        stats=context.stats,
        spans=list_spans(context.snapshot, files.filter(has_data, _IS_LARGE)),
        unlisted_directories=unlisted_directories,
        deferred_fids=deferred_fids,
        unknown_fids=absent_fids & new_fids & lookup_fids,
    )


def _select_changed_inodes(inodes: pl.DataFrame, base: pl.DataFrame) -> pl.DataFrame:
    """Drop the inodes that equal their `base` row, and add that row's size and data version."""
    values = {name: pl.col(name) for name in INODE_SCHEMA} | {"xattrs": pl.col("xattrs").hash()}
    is_equal = pl.all_horizontal(
        value.eq_missing(pl.col(f"{name}_base")) for name, value in values.items()
    )
    joined = inodes.join(
        base, on="fid", how="left", suffix="_base", coalesce=False, maintain_order="left"
    )
    return joined.filter(~is_equal).select(*INODE_SCHEMA, "size_base", "data_version_base")


def _replace_small_files(context: TaskContext, files: pl.DataFrame, emptied_fids: BitMap64) -> None:
    """Write one row per file that hides all its older chunks, so that no lookup is needed."""
    reset = {"offset": pl.lit(0, pl.Int64), "resets_file": pl.lit(True)}
    chunks = files.select("fid", length="size").with_columns(**reset)
    stored = [context.write_pack(*batch) for batch in read_chunk_batches(context, chunks)]
    context.write_rows(CHUNKS, *stored, _create_tombstones(emptied_fids).with_columns(**reset))


def _create_tombstones(fids: BitMap64) -> pl.DataFrame:
    return to_series(fids).to_frame().with_columns(deleted=True)


def _select_fids(inodes: pl.DataFrame, predicate: pl.Expr) -> BitMap64:
    return to_bitmap(inodes.select(pl.col("fid").filter(predicate)).to_series())
