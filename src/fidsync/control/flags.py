"""Resync flags: durable summaries that take the place of records cleared above the backlog cap."""

import msgspec
import polars as pl

from fidsync.changelog.dirty import DirtySet, compute_dirty_set
from fidsync.changelog.indexes import IndexRange
from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.source.interface import Shard


class DirtySummary(msgspec.Struct, frozen=True):
    dirty: DirtySet
    change_counts: list[int]  # Entry changes in each of `dirty.directories`, by ascending FID.


def summarize_records(records: pl.DataFrame) -> DirtySummary:
    other_parents = records.filter(pl.col("source_parent_fid") != pl.col("parent_fid"))
    parents = pl.concat([records["parent_fid"], other_parents["source_parent_fid"]])
    change_counts = parents.filter(parents != 0).sort().unique_counts()
    return DirtySummary(compute_dirty_set(records), change_counts.to_list())


class SummaryStore:
    """The flags of one consumer on one shard. Their ranges may overlap."""

    def __init__(self, shard: Shard, consumer: str) -> None:
        self._store = shard.state_store
        self._prefix = f"{consumer}/flags/"

    def list_ranges(self) -> list[IndexRange]:
        """Return the ranges by ascending start."""
        return [
            IndexRange(*map(int, key.removeprefix(self._prefix).split("-")))
            for key in self._store.list_keys(self._prefix)
        ]

    def read_summary(self, index_range: IndexRange) -> DirtySummary | None:
        key = self._get_key(index_range)
        data = self._store.get(key)
        return None if data is None else decode_msgpack(data, DirtySummary, f"resync flag {key}")

    def write_summary(self, index_range: IndexRange, flag: DirtySummary) -> None:
        # If the key exists, another sender has folded the same records.
        self._store.create(self._get_key(index_range), encode_msgpack(flag))

    def delete_summaries(self, published_index: int) -> None:
        for index_range in self.list_ranges():
            if index_range.end <= published_index:
                self._store.delete(self._get_key(index_range))

    def _get_key(self, index_range: IndexRange) -> str:
        return f"{self._prefix}{index_range.start:020}-{index_range.end:020}"


def find_covered_end(ranges: list[IndexRange], start_index: int) -> int:
    """Return the index up to which the sorted `ranges` continue `start_index` without a gap."""
    for index_range in ranges:
        if index_range.start <= start_index:
            start_index = max(start_index, index_range.end)
    return start_index
