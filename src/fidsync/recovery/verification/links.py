"""Comparing link counts, entries and the parent index, which have different key orders.

FIDs are hashed to buckets, and a digest is the sum of the hashes of a bucket's links. Tasks compute
the digests of any key range, and the leader adds them, so it holds no set of all files. Two tables
agree on a bucket if their digests are equal, except with a probability of about 2^-64. Only the
other buckets are read again, to find the FIDs.
"""

import stat
from collections.abc import Iterator
from itertools import chain
from typing import NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap, to_series
from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.points.handle import ViewHandle, open_cached_view
from fidsync.recovery.points.partitions import Partition, split_table
from fidsync.recovery.verification.rows import (
    LINK_COUNT_DESCRIPTION,
    ORPHAN_DESCRIPTION,
    Problems,
    add_problems,
    read_pending_tree,
)
from fidsync.recovery.verification.views import open_task_view
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import ENTRIES, INODES, PARENTS, Table
from fidsync.repository.query.view import View

BUCKET_COUNT = 4096
MAX_SEARCHED_INODE_COUNT = 50_000_000  # One search holds two bitmaps of about this many FIDs.

_CONTAINER_BITS = 16  # The FIDs of one container of a bitmap share their bucket.
_SEARCH_TASK_ROW_COUNT = 200_000

Digests = NDArray[np.uint64]


class LinkCounts(NamedTuple):
    """A multiset of FIDs."""

    fids: BitMap64
    extra_links: pl.DataFrame  # `fid` and `count`, which is one less than its number of links.


class _SearchTask(NamedTuple):
    partition: Partition
    count_buckets: list[int]
    index_buckets: list[int]


class _EntryResult(NamedTuple):
    counts: LinkCounts
    unindexed_fids: BitMap64


def digest_link_counts(inodes: pl.DataFrame) -> bytes:
    # No number of entries matches a link count of 0.
    link_count = _get_expected_link_count().fill_null(0).replace(0, 1 << 32)
    counts = inodes.select(link_count.cast(pl.UInt64)).to_series().to_numpy()
    return _sum_by_bucket(inodes["fid"], _hash_integers(inodes["fid"].to_numpy()) * counts)


def digest_linked_fids(fids: pl.Series) -> bytes:
    return _sum_by_bucket(fids, _hash_integers(fids.to_numpy()))


def digest_links(links: pl.DataFrame) -> bytes:
    """Hosts with different versions of Polars can disagree, which only causes a search."""
    return _sum_by_bucket(links["fid"], links.select(PARENTS.key_columns).hash_rows().to_numpy())


def add_digests(total: bytes, digests: bytes) -> bytes:
    return (_decode_digests(total) + _decode_digests(digests)).tobytes()


def subtract_digests(total: bytes, digests: bytes) -> bytes:
    return (_decode_digests(total) - _decode_digests(digests)).tobytes()


def plan_searches(
    view: View, count_digests: bytes, index_digests: bytes, first_bucket: int
) -> Iterator[tuple[list[int], list[int], int]]:
    """Yield the count and index buckets of each search, and the first bucket after them."""
    count_buckets, index_buckets = (
        [
            bucket
            for bucket in _decode_digests(digests).nonzero()[0].tolist()
            if bucket >= first_bucket
        ]
        for digests in (count_digests, index_digests)
    )
    row_count = sum(run.row_count for run in view.list_runs(INODES))
    step = max(MAX_SEARCHED_INODE_COUNT * BUCKET_COUNT // max(row_count, 1), 1)
    start = first_bucket
    for end in [*count_buckets[step::step], BUCKET_COUNT]:
        counts, indexes = (
            [b for b in item if start <= b < end] for item in (count_buckets, index_buckets)
        )
        if counts or indexes:
            yield counts, indexes, end
        start = end


def search_buckets(
    handle: ViewHandle, pool: WorkerPool, count_buckets: list[int], index_buckets: list[int]
) -> Problems:
    view = open_cached_view(handle)

    def list_tasks(table: Table) -> Iterator[_SearchTask]:
        for partition in split_table(handle, view, table, _SEARCH_TASK_ROW_COUNT):
            yield _SearchTask(partition, count_buckets, index_buckets)

    inodes, entries = _LinkCounter(), _LinkCounter()
    root = to_series(BitMap64([ROOT_FID])).to_frame()  # It counts as named.
    entries.add_counts(count_entries(_select_buckets(root, count_buckets)["fid"]))
    problems: Problems = {}
    for _, counts in pool.run_tasks(search_inodes, list_tasks(INODES) if count_buckets else ()):
        inodes.add_counts(counts)
    for _, result in pool.run_tasks(search_entries, list_tasks(ENTRIES)):
        entries.add_counts(result.counts)
        add_problems(problems, {"parent index lacks a link": result.unindexed_fids})
    return problems | compare_link_counts(view, inodes.get_counts(), entries.get_counts())


def search_inodes(task: _SearchTask) -> LinkCounts:
    inodes = read_partition(task.partition, INODES, "fid", "mode", "link_count")
    return count_inodes(_select_buckets(inodes, task.count_buckets))


def search_entries(task: _SearchTask) -> _EntryResult:
    entries = read_partition(task.partition, ENTRIES, *PARENTS.key_columns).drop_nulls("fid")
    links = _select_buckets(entries, task.index_buckets)
    hints = open_task_view(task.partition.view).read_rows(PARENTS, to_bitmap(links["fid"]))
    return _EntryResult(
        count_entries(_select_buckets(entries, task.count_buckets)["fid"]),
        to_bitmap(links.join(hints, PARENTS.key_columns, "anti")["fid"]),
    )


def count_inodes(inodes: pl.DataFrame) -> LinkCounts:
    counts = inodes.select("fid", count=_get_expected_link_count() - 1)
    return LinkCounts(to_bitmap(inodes["fid"]), counts.filter(pl.col("count") != 0))


def count_entries(fids: pl.Series) -> LinkCounts:
    counts = fids.to_frame().group_by("fid").agg(count=pl.len().cast(pl.Int64) - 1)
    return LinkCounts(to_bitmap(fids), counts.remove(count=0))


def compare_link_counts(view: View, inodes: LinkCounts, entries: LinkCounts) -> Problems:
    problems = {
        "entry has no inode": entries.fids - inodes.fids - read_pending_tree(view).unread_fids
    }
    balances = pl.concat([inodes.extra_links, entries.extra_links.with_columns(-pl.col("count"))])
    unbalanced = balances.group_by("fid").sum().filter(pl.col("count") != 0)
    problems[LINK_COUNT_DESCRIPTION] = to_bitmap(unbalanced["fid"])
    problems[ORPHAN_DESCRIPTION] = inodes.fids - entries.fids
    return problems


def read_partition(partition: Partition, table: Table, *columns: str) -> pl.DataFrame:
    """Return its live rows, by default with all columns."""
    pages = open_task_view(partition.view).scan_table(table, partition.start, partition.end)
    return pl.concat(
        page.select(columns or pl.all()) for page in chain([table.schema.to_frame()], pages)
    )


class _LinkCounter:
    def __init__(self) -> None:
        self._fids, extra_links = count_entries(to_series(BitMap64()))
        self._frames = [extra_links]

    def add_counts(self, counts: LinkCounts) -> None:
        repeated = to_series(counts.fids & self._fids).to_frame()
        frames = counts.extra_links, repeated.with_columns(count=pl.lit(1, pl.Int64))
        self._frames += filter(len, frames)
        self._fids |= counts.fids

    def get_counts(self) -> LinkCounts:
        return LinkCounts(self._fids, pl.concat(self._frames))


def _get_expected_link_count() -> pl.Expr:
    return pl.when(has_file_type(stat.S_IFDIR)).then(1).otherwise("link_count").cast(pl.Int64)


def _hash_integers(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """SplitMix64. Unlike the hash of Polars, it is the same on every host."""
    values = values + np.uint64(0x9E3779B97F4A7C15)
    values = (values ^ values >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return values ^ values >> np.uint64(31)


def _find_buckets(fids: pl.Series) -> NDArray[np.intp]:
    hashes = _hash_integers(fids.to_numpy() >> np.uint64(_CONTAINER_BITS))
    return (hashes % np.uint64(BUCKET_COUNT)).astype(np.intp)


def _select_buckets(rows: pl.DataFrame, buckets: list[int]) -> pl.DataFrame:
    return rows.filter(np.isin(_find_buckets(rows["fid"]), buckets))


def _sum_by_bucket(fids: pl.Series, hashes: NDArray[np.uint64]) -> bytes:
    digests = _decode_digests(b"").copy()
    np.add.at(digests, _find_buckets(fids), hashes)
    return digests.tobytes()


def _decode_digests(data: bytes) -> Digests:
    """Empty `data` has 0 in every bucket."""
    return np.frombuffer(data or bytes(8 * BUCKET_COUNT), "<u8")
