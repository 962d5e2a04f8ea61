"""Estimates, from bounds alone, of how the rows of runs are distributed over FIDs. No I/O."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fidsync.repository.format.runs import Bounds

# Sizes in full runs. A range that exceeds the first is split, into parts of at least the second.
MAX_OUTPUT_SIZE = 1.5
MIN_OUTPUT_SIZE = 0.25


def choose_split_fids(groups: Sequence[Bounds], sizes: Sequence[float]) -> list[int]:
    """Return the sorted FIDs that divide row `groups` of these `sizes` into about full runs.

    Each has as many trailing zero bits as possible. Independent merges therefore split at the same
    FIDs, their runs nest, and a dense run lies within one range of `fid_ranges`.
    """
    fids = np.concat(_get_fid_bounds(groups))
    order = fids.argsort()
    fids, ends = fids[order], np.cumsum(np.tile(sizes, 2)[order] / 2)

    def split_range(start: int, end: int) -> list[int]:
        start_size, end_size = ends[start - 1] if start else 0, ends[end - 1]
        if end_size - start_size <= MAX_OUTPUT_SIZE:
            return []
        first, last = ends.searchsorted([start_size + MIN_OUTPUT_SIZE, end_size - MIN_OUTPUT_SIZE])
        low, high = int(fids[first]), int(fids[last])
        if low == high:  # The writer divides the rows of one FID by their size.
            return []
        zero_bit_count = (low ^ high).bit_length() - 1
        fid = high >> zero_bit_count << zero_bit_count
        middle = int(fids.searchsorted(np.uint64(fid)))
        return [*split_range(start, middle), fid, *split_range(middle, end)]

    return split_range(0, len(fids))


def estimate_layer_rows(runs: Sequence[Bounds]) -> NDArray[np.float64]:
    """For each run of one table, return the rows of a layer that is as dense over all its keys.

    FIDs are too uneven for interpolation, so a position is the rank among the bounds of all runs.
    """
    first_fids, last_fids = _get_fid_bounds(runs)
    fids = np.sort(np.concat([first_fids, last_fids]))
    starts, ends = fids.searchsorted(first_fids, "left"), fids.searchsorted(last_fids, "right")
    row_counts = np.array([run.row_count for run in runs], np.float64)
    rates, length = row_counts / (ends - starts), len(fids) + 1
    densities = np.cumsum(np.bincount(starts, rates, length) - np.bincount(ends, rates, length))
    totals = np.cumulative_sum(densities, include_initial=True)
    layer_rows: NDArray[np.float64] = (
        row_counts.sum() * row_counts / (totals[ends] - totals[starts])
    )
    return layer_rows


def _get_fid_bounds(items: Sequence[Bounds]) -> tuple[NDArray[np.uint64], NDArray[np.uint64]]:
    return (
        np.array([item.first_fid for item in items], np.uint64),
        np.array([item.last_fid for item in items], np.uint64),
    )
