"""Set operations on the byte ranges of many files. A range is a row of `RANGE_SCHEMA`."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fidsync.changelog.columns import RANGE_SCHEMA

MAX_FILE_BYTES = (1 << 63) - 1

END = pl.col("offset") + pl.col("length")

Integers = NDArray[np.int64]
Fids = NDArray[np.uint64]


def overlay_ranges(**layers: pl.DataFrame) -> pl.DataFrame:
    """Return the sorted, disjoint and maximal ranges that any layer covers.

    A Boolean column per layer says whether it covers the range. A layer's ranges may overlap.
    """
    bounds = [_get_bounds(ranges) for ranges in layers.values()]
    fids = np.concatenate([np.tile(layer_fids, 2) for layer_fids, _, _ in bounds])
    offsets = np.concatenate([part for _, starts, ends in bounds for part in (starts, ends)])
    counts = np.repeat([len(layer_fids) for layer_fids, _, _ in bounds], 2)
    steps = np.repeat(np.kron(np.eye(len(layers), dtype=np.int32), [1, -1]), counts, axis=1)

    # The steps of one file sum to 0, so one cumulative sum serves all files.
    order = np.lexsort((offsets, fids))
    fids, offsets, is_covered = fids[order], offsets[order], steps[:, order].cumsum(axis=1) > 0
    is_last = np.ones(len(fids), np.bool_)
    is_last[:-1] = (fids[1:] != fids[:-1]) | (offsets[1:] != offsets[:-1])
    fids, offsets, is_covered = fids[is_last], offsets[is_last], is_covered[:, is_last]
    is_bound = (is_covered != np.roll(is_covered, 1, axis=1)).any(axis=0)
    fids, offsets, is_covered = fids[is_bound], offsets[is_bound], is_covered[:, is_bound]
    indexes = np.flatnonzero(is_covered.any(axis=0))
    return pl.DataFrame(
        {
            "fid": fids[indexes],
            "offset": offsets[indexes],
            "length": offsets[indexes + 1] - offsets[indexes],
            **dict(zip(layers, is_covered[:, indexes], strict=True)),
        }
    )


def merge_ranges(ranges: pl.DataFrame) -> pl.DataFrame:
    return overlay_ranges(is_covered=ranges).drop("is_covered")


def subtract_ranges(ranges: pl.DataFrame, removed: pl.DataFrame) -> pl.DataFrame:
    overlay = overlay_ranges(is_covered=ranges, is_removed=removed)
    return overlay.filter(~overlay["is_removed"]).drop("is_covered", "is_removed")


def clip_ranges(rows: pl.DataFrame, ranges: pl.DataFrame) -> pl.DataFrame:
    """Return the part of each of `rows` in each of the sorted and disjoint `ranges`.

    The column `range_index` identifies the range, and `skipped_bytes` is the part's offset in its
    row. Other columns of `rows` are kept.
    """
    fids, starts, ends = _get_bounds(rows)
    range_fids, range_starts, range_ends = _get_bounds(ranges)
    first_indexes = _count_preceding(range_fids, range_ends, fids, starts)
    end_indexes = _count_preceding(range_fids, range_starts, fids, ends - 1)
    row_indexes, range_indexes = enumerate_indexes(first_indexes, end_indexes)
    offsets = np.maximum(starts[row_indexes], range_starts[range_indexes])
    return rows[row_indexes].with_columns(
        offset=offsets,
        length=np.minimum(ends[row_indexes], range_ends[range_indexes]) - offsets,
        range_index=range_indexes,
        skipped_bytes=offsets - starts[row_indexes],
    )


def split_ranges(rows: pl.DataFrame, block_bytes: int) -> pl.DataFrame:
    """Split `rows` at the multiples of `block_bytes`, keeping their order and other columns."""
    _, starts, ends = _get_bounds(rows)
    indexes, blocks = enumerate_indexes(starts // block_bytes, (ends - 1) // block_bytes + 1)
    offsets = np.maximum(starts[indexes], blocks * block_bytes)
    lengths = np.minimum(ends[indexes] - offsets, block_bytes - offsets % block_bytes)
    return rows[indexes].with_columns(offset=offsets, length=lengths)


def align_ranges(ranges: pl.DataFrame, block_bytes: int) -> pl.DataFrame:
    """Return the merged blocks that `ranges` overlap. `block_bytes` is a power of 2."""
    fids, starts, ends = _get_bounds(ranges)
    offsets = starts - starts % block_bytes
    last_offsets = np.minimum((ends - 1) | (block_bytes - 1), MAX_FILE_BYTES - 1)
    lengths = last_offsets - offsets + 1
    return merge_ranges(pl.DataFrame({"fid": fids, "offset": offsets, "length": lengths}))


def _get_bounds(ranges: pl.DataFrame) -> tuple[Fids, Integers, Integers]:
    starts = ranges["offset"].to_numpy().astype(np.int64, copy=False)
    lengths = np.clip(ranges["length"].to_numpy(), 0, MAX_FILE_BYTES - starts)
    return ranges["fid"].to_numpy(), starts, starts + lengths


def _count_preceding(
    sorted_fids: Fids, sorted_offsets: Integers, fids: Fids, offsets: Integers
) -> Integers:
    """For each pair of FID and offset, count the sorted pairs that are less than or equal to it."""
    order = np.lexsort((np.append(sorted_offsets, offsets), np.append(sorted_fids, fids)))
    counts = np.empty(len(order), np.int64)
    counts[order] = np.cumsum(order < len(sorted_fids))
    return counts[len(sorted_fids) :]


def enumerate_indexes(starts: Integers, ends: Integers) -> tuple[Integers, Integers]:
    """Return each pair of `i` and `j` with `starts[i] <= j < ends[i]`, as two arrays."""
    counts = np.maximum(ends - starts, 0)
    rows = np.repeat(np.arange(len(counts)), counts)
    return rows, (starts + counts - counts.cumsum())[rows] + np.arange(len(rows))


def clip_to_sizes(ranges: pl.DataFrame, files: pl.DataFrame, size_column: str) -> pl.DataFrame:
    length = pl.min_horizontal("length", pl.col(size_column) - pl.col("offset"))
    joined = ranges[RANGE_SCHEMA.names()].join(files["fid", size_column], on="fid")
    return joined.select("fid", "offset", length=length)
