"""Files whose data no snapshot can provide. Unlike pending ones, they leave a point complete."""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap
from fidsync.sender.tasks.messages import InodeTask
from fidsync.source.interface import SkipReason


def mark_skipped_files(
    task: InodeTask, inodes: pl.DataFrame, base: pl.DataFrame, pending_fids: BitMap64
) -> pl.DataFrame:
    """Give a released file its `data_version` in `base`, if the backup has the archived data.

    Any other file with a `skip_reason` loses its `data_version`, like an excluded one.
    """
    if not inodes["skip_reason"].count():
        return inodes

    def is_unchanged(name: str) -> pl.Expr:
        return pl.col(name) == pl.col(f"{name}_base")

    # A row of format 1 has no archive version.
    seems_unwritten = is_unchanged("mtime_ns") & ~is_in_bitmap(task.written_fids)
    reason = pl.when(pl.col("data_version").is_not_null()).then("skip_reason")
    has_copy = (
        (reason == SkipReason.RELEASED.value)
        & pl.col("data_version_base").is_not_null()
        & is_unchanged("size")
        & is_unchanged("archive_version").fill_null(seems_unwritten)
        & ~is_in_bitmap(pending_fids | task.unverified_fids)
    ).fill_null(False)
    rows = inodes.join(base, on="fid", how="left", suffix="_base", maintain_order="left")
    version = (
        pl.when(has_copy).then("data_version_base").when(reason.is_null()).then("data_version")
    )
    rows = rows.with_columns(data_version=version, skip_reason=pl.when(~has_copy).then(reason))
    return rows[inodes.columns]


def count_skipped_changes(inodes: pl.DataFrame, base: pl.DataFrame) -> list[tuple[str, int]]:
    """Return how the number of skipped files changes if `inodes` replace `base`."""
    return [
        (reason, sign * count)
        for reasons, sign in ((inodes["skip_reason"], 1), (base["skip_reason"], -1))
        if reasons.count()
        for reason, count in reasons.drop_nulls().value_counts().iter_rows()
    ]
