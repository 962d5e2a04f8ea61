"""Operations on NumPy arrays of FIDs and of sizes."""

from typing import Any, cast

import numpy as np
import polars as pl
from numpy.typing import NDArray

Fids = NDArray[np.uint64]  # Sorted.


def drop_duplicates(fids: Fids) -> Fids:
    return np.concat([fids[:1], fids[1:][fids[1:] != fids[:-1]]])


def clip_fids(fids: Fids, bounds: Fids) -> Fids:
    """Return the `fids` from the first value of `bounds` to its last."""
    return fids[fids.searchsorted(bounds[0], "left") : fids.searchsorted(bounds[-1], "right")]


def match_fids(values: NDArray[np.uint64], fids: Fids) -> NDArray[np.bool_]:
    """Return whether each of `values` is in `fids`, which is not empty."""
    matches: NDArray[np.bool_] = fids.take(fids.searchsorted(values), mode="clip") == values
    return matches


def get_value_buffers(column: pl.Series) -> tuple[NDArray[np.int64], memoryview]:
    """Return the bounds of the values of a binary or string column, and their concatenation."""
    array = column.to_arrow()
    _, offsets, values = cast(Any, array.buffers())
    return np.frombuffer(offsets, np.int64, len(array) + 1, 8 * array.offset), memoryview(values)


def split_by_size(sizes: NDArray[np.int64], limit: int) -> list[slice]:
    """Divide `sizes` into spans whose sum exceeds `limit` by less than their last item."""
    span_indexes = (sizes.cumsum() - sizes) // limit
    starts = ((span_indexes[1:] != span_indexes[:-1]).nonzero()[0] + 1).tolist()
    return list(map(slice, [0, *starts], [*starts, len(sizes)])) if len(sizes) else []
