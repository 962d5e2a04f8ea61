"""Which bytes of `chunks` rows remain visible under patches. No I/O.

A patch hides the bytes that it covers in all older rows of its file. A `deleted` patch has no data,
so its bytes are zeros. No row crosses a block boundary, so each block is resolved by itself.
"""

from typing import NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fidsync.changelog.ranges import Integers, enumerate_indexes
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS

Mask = NDArray[np.bool_]

_SCOPE_BYTES = 2 * BLOCK_BYTES + 1  # Rows of different scopes are never adjacent.


class Parts(NamedTuple):
    """Contiguous parts of rows."""

    indexes: Integers  # Of their rows.
    skipped_bytes: Integers  # From the start of the row.
    lengths: Integers


def number_blocks(rows: pl.DataFrame) -> Integers:
    """Return the same number for the sorted `rows` of one block, counting from 0."""
    fids, blocks = rows["fid"].to_numpy(), rows["offset"].to_numpy() // BLOCK_BYTES
    starts_block = (fids[1:] != fids[:-1]) | (blocks[1:] != blocks[:-1])
    return np.cumulative_sum(starts_block, dtype=np.int64, include_initial=True)


def number_scopes(blocks: Integers, intervals: Integers) -> Integers:
    """Return the same number for each pair of a block and a non-negative interval."""
    return np.unique(blocks * (intervals.max() + 1) + intervals, return_inverse=True)[1]


def get_positions(rows: pl.DataFrame, scopes: Integers) -> Integers:
    """Map the starts of the rows of all scopes to one axis."""
    offsets: Integers = rows["offset"].to_numpy()
    return scopes * _SCOPE_BYTES + offsets % BLOCK_BYTES


def match_extents(rows: pl.DataFrame) -> Mask:
    """Match the rows with data and the `deleted` patches. Verification reports invalid lengths."""
    lengths = rows["length"].fill_null(0).to_numpy()
    is_extent: Mask = ~rows["deleted"].to_numpy() | rows["is_patch"].to_numpy()
    return is_extent & (lengths > 0) & (lengths <= BLOCK_BYTES)


def find_visible_parts(rows: pl.DataFrame, scopes: Integers, is_selected: Mask) -> Parts:
    """Return the parts of the selected rows that no newer selected patch of their scope covers.

    The selection is a subset of `match_extents`, and has no row that its key's next version hides.
    """
    indexes = np.flatnonzero(is_selected)
    point_ids, is_patch = (rows[name].to_numpy()[indexes] for name in ("point_id", "is_patch"))
    order = np.lexsort((is_patch, point_ids))  # From here on, a higher index is a newer row.
    starts = get_positions(rows, scopes)[indexes]
    ends = starts + rows["length"].fill_null(0).to_numpy()[indexes]
    bounds, segments = np.unique(np.append(starts, ends), return_inverse=True)
    first_segments, end_segments = (half[order] for half in np.split(segments, 2))
    patches, others = np.flatnonzero(is_patch[order]), np.flatnonzero(~is_patch[order])
    newest = _compute_maxima(first_segments[patches], end_segments[patches], patches, len(bounds))

    owners, segments = enumerate_indexes(first_segments[others], end_segments[others])
    is_visible = others[owners] > newest[segments]
    patched_segments = np.flatnonzero(newest >= 0)
    owners = order[np.append(others[owners][is_visible], newest[patched_segments])]
    segments = np.append(segments[is_visible], patched_segments)
    starts_part = (np.diff(owners, prepend=-1) != 0) | (np.diff(segments, prepend=-1) != 1)
    part_starts = bounds[segments[starts_part]]
    part_ends = bounds[segments[np.roll(starts_part, -1)] + 1]
    owners = owners[starts_part]
    return Parts(indexes[owners], part_starts - starts[owners], part_ends - part_starts)


def slice_rows(rows: pl.DataFrame, parts: Parts) -> pl.DataFrame:
    rows = rows[parts.indexes]
    return describe_slices(
        rows.with_columns(
            chunk_length=pl.coalesce("chunk_length", "length"),
            offset=rows["offset"] + parts.skipped_bytes,
            length=parts.lengths,
            skipped_bytes=parts.skipped_bytes,
        )
    )


def describe_slices(parts: pl.DataFrame) -> pl.DataFrame:
    """Set `offset_in_chunk` from `skipped_bytes`, and clear `chunk_length` of each whole chunk."""
    is_slice = pl.col("length") < pl.col("chunk_length")
    offset_in_chunk = pl.col("offset_in_chunk").fill_null(0) + pl.col("skipped_bytes")
    return parts.with_columns(
        chunk_length=pl.when(is_slice).then("chunk_length"),
        offset_in_chunk=pl.when(is_slice).then(offset_in_chunk),
    ).drop("skipped_bytes")


def apply_patches(rows: pl.DataFrame) -> pl.DataFrame:
    """Replace the sorted `rows` of one point with their visible parts, none of which is a patch."""
    if not rows["is_patch"].any():
        return rows
    blocks = number_blocks(rows)
    is_selected = _match_patched_extents(rows, blocks)
    parts = slice_rows(rows, find_visible_parts(rows, blocks, is_selected))
    return (
        pl.concat([rows.filter(~is_selected), parts])
        .with_columns(is_patch=False)
        .sort(CHUNKS.key_columns, maintain_order=True)
    )


def match_covered_rows(rows: pl.DataFrame, is_current: Mask, intervals: Integers | None) -> Mask:
    """Match the `is_current` rows whose bytes the newer patches of their interval all cover."""
    if not rows["is_patch"].any():
        return np.zeros(rows.height, np.bool_)
    scopes = number_blocks(rows)
    scopes = scopes if intervals is None else number_scopes(scopes, intervals)
    is_covered = _match_patched_extents(rows, scopes) & is_current
    is_covered[find_visible_parts(rows, scopes, is_covered).indexes] = False
    return is_covered


def find_covering_ids(block: pl.DataFrame) -> Integers:
    """Return for each extent of one block the first point at which patches cover all of it."""
    starts, point_ids = block["offset"].to_numpy(), block["point_id"].to_numpy()
    ends, is_patch = starts + block["length"].to_numpy(), block["is_patch"].to_numpy()
    bounds, segments = np.unique(np.append(starts, ends), return_inverse=True)
    spans = list(map(slice, *segments.reshape(2, -1).tolist()))
    next_ids = np.full(len(bounds), np.iinfo(np.int64).max)
    covering_ids = np.empty_like(point_ids)
    for index in np.lexsort((is_patch, point_ids))[::-1].tolist():
        covering_ids[index] = next_ids[spans[index]].max()
        if is_patch[index]:
            next_ids[spans[index]] = point_ids[index]
    return covering_ids


def _match_patched_extents(rows: pl.DataFrame, scopes: Integers) -> Mask:
    """Match the extents of the scopes that have a patch and another row."""
    has_patch = np.bincount(scopes, rows["is_patch"].to_numpy()) > 0
    return match_extents(rows) & (has_patch & (np.bincount(scopes) > 1))[scopes]


def _compute_maxima(starts: Integers, ends: Integers, values: Integers, count: int) -> Integers:
    """Return for each of `count` indexes the highest value whose span contains it, or -1.

    Each span is the union of two whose length is a power of 2, and each of those of its halves.
    """
    levels = np.frexp(ends - starts)[1] - 1
    maxima = np.full(count, -1)
    for level in range(levels.max(initial=0), -1, -1):
        width, indexes = 1 << level, np.flatnonzero(levels == level)
        maxima[width:] = np.maximum(maxima[width:], maxima[:-width])
        np.maximum.at(maxima, starts[indexes], values[indexes])
        np.maximum.at(maxima, ends[indexes] - width, values[indexes])
    return maxima
