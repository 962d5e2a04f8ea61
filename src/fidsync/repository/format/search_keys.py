"""Row keys as byte strings of one width, which NumPy can search in bulk.

The encoding keeps the order of keys, but can make distinct keys equal. So does any truncation of
it. A search therefore finds a superset of the matches.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fidsync.repository.format.tables import Key

_NAME_TYPE = "S120"

SearchKeys = NDArray[np.bytes_]


def encode_search_keys(fids: ArrayLike, suffixes: ArrayLike) -> SearchKeys:
    """`suffixes` are the values of the second key column: names or non-negative integers."""
    fids = np.asarray(fids, np.uint64)
    is_name = np.asarray(suffixes).dtype.kind == "S"
    keys = np.empty(len(fids), [("fid", ">u8"), ("suffix", _NAME_TYPE if is_name else ">u8")])
    keys["fid"], keys["suffix"] = fids, suffixes
    return keys.view(f"S{keys.itemsize}")


def encode_row_keys(keys: Sequence[Key]) -> SearchKeys:
    return encode_search_keys([key[0] for key in keys], [(*key, 0)[1] for key in keys])


def shorten_search_keys(keys: SearchKeys) -> SearchKeys:
    """Truncate at least two sorted keys to the width that separates 99% of the neighbors."""
    matrix = keys.view(np.uint8).reshape(len(keys), -1)
    widths = (matrix[1:] != matrix[:-1]).argmax(axis=1) + 1
    return keys.astype(f"S{max(np.sort(widths)[len(widths) * 99 // 100], 8)}")
