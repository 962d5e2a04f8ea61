"""A cheap, low estimate of the old files that remain in many subtrees.

A mass change loses more files than it leaves. So a subtree with far more surviving files than
counted changes needs no comparison, which is what scattered changes in a large tree would cause.
"""

import stat
from collections.abc import Iterator

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.mass_changes.changes import select_files
from fidsync.repository.query.view import View

# Each sample is unbiased or low. So their minimum is `k` times too high with a probability of at
# most `k ** -_SAMPLE_COUNT`, whatever the shape of the tree.
_SAMPLE_COUNT = 3
_ENTRIES_PER_DIRECTORY = 32
_DIRECTORIES_PER_LEVEL = 4
_MAX_DEPTH = 16
_MAX_LISTED_ROW_COUNT = 200_000

_SAMPLE_COLUMNS = ["index", "sample"]


def estimate_surviving_files(view: View, subtrees: pl.DataFrame) -> pl.Series:
    """Return a count for each row, which has `directory_fid`, `base_point_id` and `max_mtime_ns`.

    A file survives if it is not newer than `max_mtime_ns`, and if neither it nor its path below
    the directory has changed since the base. All subtrees share the lookups of each level.
    """
    samples = subtrees.with_row_index().join(
        pl.DataFrame({"sample": range(_SAMPLE_COUNT)}), how="cross"
    )
    parents = samples.rename({"directory_fid": "parent_fid"}).with_columns(weight=1.0)
    frames = [parents.select(_SAMPLE_COLUMNS, weight=0.0)]
    is_unchanged = pl.col("point_id") <= pl.col("base_point_id")
    for _ in range(_MAX_DEPTH):
        if parents.is_empty():
            break
        pages = (
            parents.join(page.select("parent_fid", "fid", "point_id"), on="parent_fid")
            for page in _list_directories(view, to_bitmap(parents["parent_fid"]))
        )
        entries = pl.concat(
            _select_sample(page.filter(is_unchanged), _ENTRIES_PER_DIRECTORY, "parent_fid")
            for page in pages
        ).drop("parent_fid", "point_id")
        inodes = view.read_inodes(to_bitmap(entries["fid"]))
        files = entries.join(select_files(view, inodes), on="fid")
        files = files.filter(is_unchanged, pl.col("mtime_ns") <= pl.col("max_mtime_ns"))
        frames.append(files.select(*_SAMPLE_COLUMNS, "weight"))
        directories = entries.join(inodes.filter(has_file_type(stat.S_IFDIR)), "fid", "semi")
        parents = _select_sample(directories, _DIRECTORIES_PER_LEVEL).rename({"fid": "parent_fid"})
    counts = pl.concat(frames).group_by(_SAMPLE_COLUMNS).agg(pl.sum("weight"))
    return counts.group_by("index").agg(pl.min("weight")).sort("index")["weight"]


def _select_sample(rows: pl.DataFrame, row_count: int, *group_columns: str) -> pl.DataFrame:
    """Keep up to `row_count` random rows of each sample and group, and raise their weights."""
    columns = [*_SAMPLE_COLUMNS, *group_columns]
    rank = pl.struct("fid", "sample", row_count=row_count).hash()
    factor = (pl.len().over(columns) / row_count).clip(lower_bound=1)
    rows = rows.with_columns(pl.col("weight") * factor)
    return rows.filter(rank.rank("ordinal").over(columns) <= row_count)


def _list_directories(view: View, fids: BitMap64) -> Iterator[pl.DataFrame]:
    """Yield at least one page. Of a huge directory, it has only the first entries."""
    if (entries := view.read_few_rows(ENTRIES, fids, _MAX_LISTED_ROW_COUNT)) is not None:
        yield entries
    elif len(fids) == 1:
        yield next(view.list_entries(fids), ENTRIES.schema.to_frame())
    else:
        yield from _list_directories(view, fids[: len(fids) // 2])
        yield from _list_directories(view, fids[len(fids) // 2 :])
