"""The keys that a batch of lookups asks for."""

import dataclasses
from typing import Any, Self

import numpy as np
import polars as pl
from numpy.typing import ArrayLike, NDArray

from fidsync.repository.format.arrays import Fids, clip_fids
from fidsync.repository.format.key_filter import compute_probes, hash_entry_keys
from fidsync.repository.format.search_keys import SearchKeys, encode_search_keys
from fidsync.repository.format.tables import ENTRIES, Table

Selection = slice | NDArray[Any]


@dataclasses.dataclass(frozen=True)
class KeyRanges:
    """Inclusive ranges, each within one FID. They can overlap, but all three arrays are sorted."""

    fids: Fids
    first_keys: SearchKeys
    last_keys: SearchKeys
    probes: NDArray[np.uint64] | None  # None if the filters of runs do not apply.

    @classmethod
    def from_bounds(cls, fids: Fids, first_values: ArrayLike, last_values: ArrayLike) -> Self:
        """The values are those of the second key column. The first keys must be sorted."""
        # Sorting the last keys by themselves does not change the union of the ranges.
        last_keys = np.sort(encode_search_keys(fids, last_values), kind="stable")
        return cls(fids, encode_search_keys(fids, first_values), last_keys, compute_probes(fids))

    @classmethod
    def from_fids(cls, table: Table, fids: Fids) -> Self:
        if table is ENTRIES:
            return dataclasses.replace(cls.from_bounds(fids, b"", b"\xff" * 255), probes=None)
        return cls.from_bounds(fids, 0, (1 << 64) - 1)

    @classmethod
    def from_entries(cls, entries: pl.DataFrame) -> Self:
        """`entries` are sorted by `parent_fid` and `name`."""
        fids = entries["parent_fid"].to_numpy()
        keys = encode_search_keys(fids, np.array(entries["name"].to_list(), np.bytes_))
        return cls(fids, keys, keys, compute_probes(hash_entry_keys(entries)))

    def __getitem__(self, selection: Selection) -> "KeyRanges":
        probes = None if self.probes is None else self.probes[selection]
        return KeyRanges(
            self.fids[selection], self.first_keys[selection], self.last_keys[selection], probes
        )

    def find_overlapping(self, first_keys: SearchKeys, last_keys: SearchKeys) -> NDArray[np.intp]:
        """Return the indexes of the sorted blocks or row groups that overlap any range."""
        starts = last_keys.searchsorted(self.first_keys.astype(last_keys.dtype), "left")
        ends = first_keys.searchsorted(self.last_keys.astype(first_keys.dtype), "right")
        np.maximum(starts[1:], ends[:-1], out=starts[1:])
        return _expand_spans(starts, ends)


def select_fids(rows: pl.DataFrame, fids: Fids) -> pl.DataFrame:
    """Return the rows whose first column, which is sorted, is in the distinct `fids`."""
    starts, ends = _find_fids(rows.to_series(0).to_numpy(), fids)
    if (starts[1:] == ends[:-1]).all():
        return rows.slice(int(starts[0]) if len(starts) else 0, int((ends - starts).sum()))
    return rows[pl.Series(_expand_spans(starts, ends).astype(np.uint32))]


class IndexedRows:
    """Unsorted rows with an index of their first column, which costs less than sorting them."""

    def __init__(self, rows: pl.DataFrame) -> None:
        self._rows = rows
        fids = rows.to_series(0).to_numpy()
        self._order = fids.argsort(kind="stable").astype(np.uint32)  # It merges sorted runs.
        self._fids = fids[self._order]

    def select_fids(self, fids: Fids) -> pl.DataFrame | None:
        """Like the function `select_fids`, but the result is None if it has no row."""
        indexes = self._order[_expand_spans(*_find_fids(self._fids, fids))]
        return self._rows[pl.Series(indexes)] if len(indexes) else None


def _find_fids(column: Fids, fids: Fids) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    fids = clip_fids(fids, column)
    return column.searchsorted(fids, "left"), column.searchsorted(fids, "right")


def _expand_spans(starts: NDArray[np.intp], ends: NDArray[np.intp]) -> NDArray[np.intp]:
    """Return the concatenation of `range(start, end)` for all spans."""
    counts = ends - starts
    bases: NDArray[np.intp] = (ends - counts.cumsum()).repeat(counts)
    return bases + np.arange(len(bases))
