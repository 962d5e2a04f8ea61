"""Decides what an inode task does with each FID. No I/O."""

import enum
import stat

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    INODE_SCHEMA,
    OPTIONAL_INODE_SCHEMA,
    has_file_type,
    is_in_bitmap,
    select_fids,
)
from fidsync.protocol.frames import hash_xattrs
from fidsync.protocol.tasks import InodeTask

# Up to these sizes, sending a whole file costs less than looking up its previous version.
MAX_REWRITTEN_FILE_BYTES = 64 << 10
MAX_WRITTEN_FILE_BYTES = 4 << 10

IS_FILE = has_file_type(stat.S_IFREG)
IS_DIRECTORY = has_file_type(stat.S_IFDIR)
_IS_EXCLUDED = pl.col("data_version").is_null()


class Action(enum.IntEnum):
    """Each but the first also writes the `inodes` row."""

    SKIP = 0
    KEEP_DATA = 1
    DROP_DATA = 2
    REPLACE_DATA = 3  # With one chunk that hides all older ones.
    COPY_RANGES = 4


def has_action(action: Action) -> pl.Expr:
    return pl.col("action") == int(action)


def select_lookup_fids(task: InodeTask, inodes: pl.DataFrame) -> BitMap64:
    """Return the FIDs whose action depends on their row in the base.

    Only a file whose data is replaced gets a `data_version` without a lookup.
    """
    fids = (task.fids - task.written_fids) | (
        task.written_fids & select_fids(inodes, ~_is_replaceable(task, task.truncated_fids))
    )
    if task.exclude_patterns:
        fids |= select_fids(inodes, _IS_EXCLUDED)
    if task.has_skipped_files:  # A change of any inode may reduce their number.
        fids = task.fids
    elif inodes["skip_reason"].count():
        fids |= select_fids(inodes, pl.col("skip_reason").is_not_null())
    return (fids | task.damaged_fids) - task.created_fids


def choose_actions(
    task: InodeTask,
    inodes: pl.DataFrame,
    base: pl.DataFrame,
    new_fids: BitMap64,
    pending_fids: BitMap64,
    found_directories: BitMap64,
) -> pl.DataFrame:
    """Return the changed `inodes` with an `action`, and the columns of `base` with `_base`.

    An excluded file has a null `data_version`. `new_fids` are known to be absent from the base.
    """
    rows = inodes.with_columns(xattrs_hash=hash_xattrs(inodes)).join(
        base, on="fid", how="left", suffix="_base", coalesce=False, maintain_order="left"
    )
    columns = {name: name for name in (*INODE_SCHEMA, "skip_reason")} | {"xattrs": "xattrs_hash"}
    is_equal = pl.all_horizontal(
        pl.col(column).eq_missing(pl.col(f"{name}_base")) for name, column in columns.items()
    )
    has_base = pl.col("fid_base").is_not_null()
    has_other_data = IS_FILE & (
        is_in_bitmap(task.unverified_fids)
        # The stored row can have a `data_version` that the lookup has hidden.
        | (_IS_EXCLUDED & is_in_bitmap(task.damaged_fids))
        | pl.when(has_base)
        .then(pl.col("data_version").ne_missing(pl.col("data_version_base")))
        .otherwise(is_in_bitmap(task.written_fids | new_fids))
    )
    # The data of these is partly stored, or belongs to the backfill job.
    needs_ranges = is_in_bitmap(pending_fids | (task.damaged_fids - task.created_fids))
    if task.window.is_adopting:  # Chunk tasks compare these with the adopted point.
        needs_ranges |= is_in_bitmap(new_fids - task.created_fids)
    action = (
        pl.when(~has_other_data & is_equal & ~is_in_bitmap(found_directories))
        .then(int(Action.SKIP))
        .when(~has_other_data)
        .then(int(Action.KEEP_DATA))
        .when(_IS_EXCLUDED | (pl.col("size") == 0))
        .then(int(Action.DROP_DATA))
        .when(_is_replaceable(task, task.truncated_fids | new_fids) & ~needs_ranges)
        .then(int(Action.REPLACE_DATA))
        .otherwise(int(Action.COPY_RANGES))
    )
    # Pending ranges are copied from the newest snapshot. Unless the base's row has the version of
    # that snapshot, its `tail_hash` may describe other bytes than the stored ones.
    is_current = is_in_bitmap(task.tracked_fids - task.damaged_fids - task.unverified_fids)
    is_current &= pl.col("point_id") >= (task.walk_point_id or 1)
    return (
        rows.lazy()
        .select(
            *INODE_SCHEMA,
            *OPTIONAL_INODE_SCHEMA,
            "size_base",
            "data_version_base",
            action=action,
            layout_id_base=pl.when(is_current).then("layout_id_base"),
            tail_hash_base=pl.when(is_current).then("tail_hash"),
            fingerprint_base="fingerprint",
        )
        .filter(~has_action(Action.SKIP))
        .collect()
    )


def _is_replaceable(task: InodeTask, rewritten_fids: BitMap64) -> pl.Expr:
    size = pl.col("size")
    return ((size <= MAX_REWRITTEN_FILE_BYTES) & is_in_bitmap(rewritten_fids)) | (
        (size <= MAX_WRITTEN_FILE_BYTES) & ~is_in_bitmap(task.open_fids)
    )
