"""Files whose data no snapshot can provide. Unlike pending ones, they leave a point complete."""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, select_fids
from fidsync.protocol.tasks import InodeTask
from fidsync.source.interface import SkipReason

# Set in `archive_version` if the file got a new version without a write. Its chunks are then a
# whole copy even while ranges are pending. Release 0.2 would take a new column for damage.
_EARLIER_COPY_FLAG = 1 << 63


def mark_skipped_files(
    task: InodeTask, inodes: pl.DataFrame, base: pl.DataFrame, pending_fids: BitMap64
) -> pl.DataFrame:
    """Give a released file its `data_version` in `base`, if the backup has a copy of its data.

    A restore by HSM changes the archived version but not the data, so a copy with another version
    is kept as unverified unless a record or its size shows a write. Any other file with a
    `skip_reason` loses its `data_version`, like an excluded one.
    """
    if not inodes["archive_version"].count() and not inodes["skip_reason"].count():
        return inodes

    def is_unchanged(name: str) -> pl.Expr:
        return pl.col(name) == pl.col(f"{name}_base")

    has_base_data = (
        pl.col("data_version_base").is_not_null()
        & is_unchanged("size")
        & ~is_in_bitmap(task.unverified_fids)
    )
    is_stored = ~is_in_bitmap(pending_fids)
    seems_unwritten = is_unchanged("mtime_ns") & ~is_in_bitmap(task.written_fids)
    reason = pl.when(pl.col("data_version").is_not_null()).then("skip_reason")
    is_released = reason == SkipReason.RELEASED.value
    # A new mtime does not prove a write, so it must not drop a copy that cannot be replaced.
    is_whole = is_stored & (is_released | is_unchanged("mtime_ns"))
    is_whole |= pl.col("archive_version_base") >= _EARLIER_COPY_FLAG
    is_whole |= pl.col("skip_reason_base") == SkipReason.UNVERIFIED.value
    has_earlier_copy = has_base_data & is_whole & ~is_in_bitmap(task.written_fids)
    flag = pl.lit(_EARLIER_COPY_FLAG, pl.UInt64)
    is_same_version = pl.col("archive_version") == pl.col("archive_version_base") % flag
    # A row of format 1 has no archive version. Nor has an unverified copy, so that none matches.
    is_verified = (
        is_released
        & has_base_data
        & is_stored
        & is_same_version.fill_null(seems_unwritten)
        & pl.col("skip_reason_base").is_null()
    ).fill_null(False)
    is_unverified = (is_released & has_earlier_copy & ~is_verified).fill_null(False)
    rows = inodes.join(base, on="fid", how="left", suffix="_base", maintain_order="left")
    return rows.with_columns(
        data_version=pl.when(is_verified | is_unverified)
        .then("data_version_base")
        .when(reason.is_null())
        .then("data_version"),
        skip_reason=pl.when(is_unverified)
        .then(pl.lit(SkipReason.UNVERIFIED.value))
        .when(~is_verified)
        .then(reason),
        archive_version=pl.when(
            has_earlier_copy & reason.is_null() & ~(is_stored & is_same_version)
        )
        .then(pl.col("archive_version") | flag)
        .when(~is_unverified)
        .then("archive_version"),
    )[inodes.columns]


def select_unverified_copies(inodes: pl.DataFrame) -> BitMap64:
    """Their pending ranges were only to be compared, which the source no longer allows."""
    if not inodes["skip_reason"].count():
        return BitMap64()
    return select_fids(inodes, pl.col("skip_reason") == SkipReason.UNVERIFIED.value)


def count_skipped_changes(inodes: pl.DataFrame, base: pl.DataFrame) -> list[tuple[str, int]]:
    """Return how the number of skipped files changes if `inodes` replace `base`."""
    return [
        (reason, sign * count)
        for reasons, sign in ((inodes["skip_reason"], 1), (base["skip_reason"], -1))
        if reasons.count()
        for reason, count in reasons.drop_nulls().value_counts().iter_rows()
    ]
