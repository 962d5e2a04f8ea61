"""Compares two points by path, for when their FIDs are unrelated."""

import stat
from collections.abc import Iterator

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, is_in_bitmap, to_bitmap
from fidsync.changelog.ranges import align_ranges, split_ranges
from fidsync.recovery.points.reader import assemble_block, read_extents
from fidsync.recovery.points.tree import batch_pages
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store

# The columns of a point are null if it lacks the name, or has it with another file type.
PAIR_SCHEMA = pl.Schema(
    {
        "name": pl.Binary(),
        **dict.fromkeys(["old_parent_fid", "parent_fid", "old_fid", "fid"], pl.UInt64()),
        **dict.fromkeys(["is_directory", "has_same_data", "has_same_attributes"], pl.Boolean()),
    }
)

_CHUNK_ROWS_PER_BATCH = 250_000
_CHUNK_COLUMNS = ["offset", "length", "hash", "offset_in_chunk"]
_IS_DIRECTORY = has_file_type(stat.S_IFDIR)


def have_same_fids(manifest: Manifest, old_point_id: int, old_epoch: int, point: Point) -> bool:
    """Return whether a FID means the same inode in both points."""
    rollbacks = manifest.list_rollbacks(old_point_id, point.point_id)
    return old_epoch == point.epoch and not any(item.metadata_servers for item in rollbacks)


def pair_trees(
    store: Store, old: View, new: View, old_root_fid: int | None, root_fid: int | None
) -> Iterator[pl.DataFrame]:
    """Yield pages of `PAIR_SCHEMA` rows for all entries below two directories, parents first.

    The traversal is depth first, so it holds one page per tree level. The attributes that it
    compares are those that a copy preserves, except the times of a directory. It does not follow
    a second link to a directory, which `old_is_second_link` or `is_second_link` marks.
    """
    roots = pl.DataFrame({"old_fid": [old_root_fid], "fid": [root_fid]}).cast(pl.UInt64)
    stack = [_pair_children(store, old, new, roots)]
    old_fids, fids = (to_bitmap(column.drop_nulls()) for column in roots)
    while stack:
        if (page := next(stack[-1], None)) is None:
            stack.pop()
            continue
        page = page.with_columns(
            old_is_second_link=_find_second_links(page, "old_fid", old_fids),
            is_second_link=_find_second_links(page, "fid", fids),
        )
        yield page
        directories = page.filter("is_directory").select(
            pl.when(~pl.col("old_is_second_link")).then("old_fid"),
            pl.when(~pl.col("is_second_link")).then("fid"),
        )
        if len(directories):
            stack.append(_pair_children(store, old, new, directories))


def _find_second_links(page: pl.DataFrame, column: str, visited_fids: BitMap64) -> pl.Expr:
    """Also adds the directories of `page` to `visited_fids`."""
    fids, fid = to_bitmap(page.filter("is_directory")[column].drop_nulls()), pl.col(column)
    is_repeated = ~fid.is_first_distinct() | is_in_bitmap(fids & visited_fids, column)
    visited_fids |= fids
    return pl.col("is_directory") & fid.is_not_null() & is_repeated


def compare_inodes(store: Store, old: View, new: View, pairs: pl.DataFrame) -> pl.DataFrame:
    """Add both modes, `has_same_data` and `has_same_attributes` to rows of `old_fid` and `fid`."""

    def are_equal(*names: str) -> pl.Expr:
        return pl.all_horizontal(pl.col(name).eq_missing(pl.col(f"old_{name}")) for name in names)

    old_inodes = old.read_inodes(to_bitmap(pairs["old_fid"].drop_nulls()))
    inodes = new.read_inodes(to_bitmap(pairs["fid"].drop_nulls()))
    rows = pairs.join(old_inodes.select(pl.all().name.prefix("old_")), on="old_fid", how="left")
    rows = rows.join(inodes, on="fid", how="left").with_row_index("pair_index")
    is_excluded = pl.col("data_version").is_null()
    is_similar = are_equal("size", "device", "symlink_target")
    is_similar &= is_excluded == pl.col("old_data_version").is_null()
    is_similar &= ~is_excluded | are_equal("mtime_ns")
    files = rows.filter(is_similar, has_file_type(stat.S_IFREG), pl.col("size") > 0)
    batch_index = (pl.col("size") // BLOCK_BYTES + 1).cum_sum() // _CHUNK_ROWS_PER_BATCH
    batches = files.select("pair_index", "old_fid", "fid", batch_index=batch_index)
    different_indexes = [
        index
        for batch in batches.partition_by("batch_index")
        for index in _find_different_files(store, old, new, batch)
    ]
    return rows.select(
        *pairs.columns,
        "old_mode",
        "mode",
        has_same_data=_IS_DIRECTORY | (is_similar & ~pl.col("pair_index").is_in(different_indexes)),
        has_same_attributes=are_equal("mode", "uid", "gid", "xattrs")
        & (_IS_DIRECTORY | are_equal("mtime_ns")),
    )


def _pair_children(
    store: Store, old: View, new: View, directories: pl.DataFrame
) -> Iterator[pl.DataFrame]:
    parents = directories.select(old_parent_fid="old_fid", parent_fid="fid")
    for entries in _join_entries(new, old, parents, "", "old_"):
        yield _separate_types(compare_inodes(store, old, new, entries))
    for entries in _join_entries(old, new, parents, "old_", ""):
        if len(deleted := entries.filter(pl.col("fid").is_null())):
            yield _separate_types(compare_inodes(store, old, new, deleted))


def _join_entries(
    view: View, other: View, parents: pl.DataFrame, prefix: str, other_prefix: str
) -> Iterator[pl.DataFrame]:
    """Yield the entries of `parents` in `view`, with the FID that each name has in `other`."""

    def rename_columns(entries: pl.DataFrame, prefix: str) -> pl.DataFrame:
        return entries.select("name", pl.col("parent_fid", "fid").name.prefix(prefix))

    column, other_column = f"{prefix}parent_fid", f"{other_prefix}parent_fid"
    for page in batch_pages(view.list_entries(to_bitmap(parents[column].drop_nulls()))):
        rows = rename_columns(page, prefix).join(parents, on=column)
        matches = other.lookup_entries(rows.select("name", parent_fid=other_column).drop_nulls())
        yield rows.join(rename_columns(matches, other_prefix), [other_column, "name"], "left")


def _separate_types(rows: pl.DataFrame) -> pl.DataFrame:
    is_paired = ((pl.col("mode") ^ pl.col("old_mode")) & 0o170000 == 0).fill_null(False)
    others = rows.remove(is_paired).with_columns(has_same_data=False, has_same_attributes=False)
    frames = [
        others.drop_nulls("old_fid").with_columns(fid=None, parent_fid=None, mode="old_mode"),
        others.drop_nulls("fid").with_columns(old_fid=None, old_parent_fid=None),
        rows.filter(is_paired),
    ]
    is_directory = _IS_DIRECTORY.fill_null(False)
    return pl.concat(
        frame.with_columns(is_directory=is_directory)[PAIR_SCHEMA.names()].cast(PAIR_SCHEMA)
        for frame in frames
    )


def _find_different_files(store: Store, old: View, new: View, files: pl.DataFrame) -> Iterator[int]:
    """Yield their `pair_index`. Data is read only where two files are divided differently."""

    def read_chunks(view: View, column: str) -> pl.DataFrame:
        chunks = view.read_rows(CHUNKS, to_bitmap(files[column]))
        return files.join(chunks["fid", *_CHUNK_COLUMNS], left_on=column, right_on="fid")

    chunks = pl.concat([read_chunks(old, "old_fid"), read_chunks(new, "fid")])
    chunks = chunks.unique(["pair_index", *_CHUNK_COLUMNS], keep="none")
    whole = chunks.filter(pl.col("offset_in_chunk").is_null())["pair_index", "offset", "length"]
    rewritten = whole.filter(whole.is_duplicated())
    yield from rewritten["pair_index"].unique()
    undecided = chunks.join(rewritten, on="pair_index", how="anti")
    for (index, old_fid), rows in undecided.group_by("pair_index", "old_fid"):
        for block in split_ranges(align_ranges(rows, BLOCK_BYTES), BLOCK_BYTES).iter_slices(1):
            old_data = _read_block(store, old, block.with_columns(fid=pl.lit(old_fid, pl.UInt64)))
            if old_data is None or old_data != _read_block(store, new, block):
                yield index
                break


def _read_block(store: Store, view: View, block: pl.DataFrame) -> bytes | None:
    """Return None if it is damaged."""
    extents = list(read_extents(store, view.read_chunks(block)))
    is_intact = all(extent.data is not None for extent in extents)
    return assemble_block(extents).rstrip(b"\0") if is_intact else None
