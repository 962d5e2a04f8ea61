"""Checking that the tables of a recovery point describe one tree."""

import functools
import stat
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap, to_series
from fidsync.changelog.fid import ROOT_FID, union_bitmaps
from fidsync.changelog.matching import LinkedPaths
from fidsync.changelog.ranges import END
from fidsync.errors import CorruptDataError
from fidsync.recovery.handle import ViewHandle, open_cached_view
from fidsync.recovery.partitions import ListingPartition, Partition, split_listing, split_table
from fidsync.recovery.tree import (
    get_directory_fids,
    get_excluded_fids,
    is_invalid_entry,
    is_invalid_inode,
    iterate_inodes,
)
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import (
    BLOCK_BYTES,
    CHUNKS,
    ENTRIES,
    INODES,
    PARENTS,
    Key,
    Table,
)
from fidsync.repository.query.links import read_links
from fidsync.repository.query.pending import PendingTree

TASK_ROW_COUNT = 100_000

_FILE_TYPES = (
    stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK,
    stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR, stat.S_IFBLK,
)  # fmt: skip

# A source that lost a transaction between shards can have such an inode. No restore reaches it.
ORPHAN_DESCRIPTION = "inode has no entry"

# A description of each problem, and the inodes that have it.
Problems = dict[str, BitMap64]


class _InodeSummary(NamedTuple):
    fids: BitMap64
    directory_fids: BitMap64
    dataless_fids: BitMap64
    invalid_fids: BitMap64
    extra_links: pl.DataFrame  # `fid` and `count`, which is one less than its link count.


class _EntrySummary(NamedTuple):
    fids: BitMap64
    parent_fids: BitMap64
    extra_links: pl.DataFrame
    problems: Problems


def check_structure(handle: ViewHandle, pool: WorkerPool) -> Problems:
    problems = _check_tree(handle, pool)
    for _, found in pool.run_tasks(check_extents, _split_table(handle, CHUNKS)):
        add_problems(problems, found)
    return problems


def add_problems(problems: Problems, found: Problems) -> None:
    for description, fids in found.items():
        if fids:
            problems.setdefault(description, BitMap64()).update(fids)


def summarize_inodes(task: Partition) -> _InodeSummary:
    view, inodes = open_cached_view(task.view), _read_partition(task, INODES)
    dataless_fids = get_excluded_fids(inodes.filter(pl.col("skip_reason").is_null()))
    dataless_fids -= view.point.excluded_fids | PendingTree(view).fids
    if dataless_fids:
        paths = LinkedPaths(functools.partial(read_links, view), dataless_fids)
        dataless_fids -= paths.select_excluded(view.point.exclude_patterns)
    linked = inodes.filter(~has_file_type(stat.S_IFDIR) & (pl.col("link_count") != 1))
    return _InodeSummary(
        to_bitmap(inodes["fid"]),
        get_directory_fids(inodes),
        dataless_fids,
        _find_invalid_inodes(inodes),
        linked.select("fid", count=pl.col("link_count").cast(pl.Int64) - 1),
    )


def summarize_entries(task: Partition) -> _EntrySummary:
    view, rows = open_cached_view(task.view), _read_partition(task, ENTRIES)
    entries, invalid = rows.drop_nulls("fid"), rows.filter(is_invalid_entry())
    fids = to_bitmap(entries["fid"])
    problems = {"directory has an invalid entry": to_bitmap(invalid["parent_fid"])}
    if view.manifest.has_parent_index:
        unindexed = entries.join(view.read_rows(PARENTS, fids), PARENTS.key_columns, "anti")
        problems["parent index lacks a link"] = to_bitmap(unindexed["fid"])
    counts = entries.group_by("fid").agg(count=pl.len().cast(pl.Int64) - 1)
    return _EntrySummary(fids, to_bitmap(rows["parent_fid"]), counts.remove(count=0), problems)


def list_children(task: ListingPartition) -> BitMap64:
    handle, start, end, _ = task.partition
    pages = open_cached_view(handle).list_entries(task.directory_fids, start, end)
    return union_bitmaps(to_bitmap(entries["fid"].drop_nulls()) for entries in pages)


def _split_table(handle: ViewHandle, table: Table) -> Iterator[Partition]:
    return split_table(handle, open_cached_view(handle), table, TASK_ROW_COUNT)


def _read_partition(partition: Partition, table: Table) -> pl.DataFrame:
    pages = open_cached_view(partition.view).scan_table(table, partition.start, partition.end)
    return table.concat_rows(list(pages))


def _check_tree(handle: ViewHandle, pool: WorkerPool) -> Problems:
    """Memory use is a few FID bitmaps, and one row for each file with several links."""
    view = open_cached_view(handle)
    problems: Problems = defaultdict(BitMap64)
    pending = PendingTree(view)
    inode_fids, directory_fids, dataless_fids = BitMap64(), BitMap64(), BitMap64()
    # The rows of each file sum to its links in the inode table minus those in the entry table.
    link_balances = []
    for _, inodes in pool.run_tasks(summarize_inodes, _split_table(handle, INODES)):
        problems["inode has invalid attributes"] |= inodes.invalid_fids
        dataless_fids |= inodes.dataless_fids
        inode_fids |= inodes.fids
        directory_fids |= inodes.directory_fids
        link_balances.append(inodes.extra_links)

    named_fids, parent_fids = BitMap64([ROOT_FID]), BitMap64([ROOT_FID])
    for _, entries in pool.run_tasks(summarize_entries, _split_table(handle, ENTRIES)):
        add_problems(problems, entries.problems)
        parent_fids |= entries.parent_fids
        repeated = to_series(entries.fids & named_fids).to_frame()
        link_balances.append(repeated.with_columns(count=pl.lit(-1, pl.Int64)))
        link_balances.append(entries.extra_links.with_columns(-pl.col("count")))
        named_fids |= entries.fids

    balances = pl.concat(link_balances).group_by("fid").sum().filter(pl.col("count") != 0)
    # No rule applies to an inode without a name.
    problems["inode has no data version, but is not excluded"] = dataless_fids & named_fids
    problems["entry has no inode"] = named_fids - inode_fids - pending.unread_fids
    if view.point.is_complete:  # Otherwise a pending directory can hold further entries.
        problems["link count differs from the number of entries"] = to_bitmap(balances["fid"])
        problems[ORPHAN_DESCRIPTION] = inode_fids - named_fids
        unreachable_fids = parent_fids - _find_reachable_directories(handle, directory_fids, pool)
        if any(item.metadata_servers for item in view.manifest.list_rollbacks(0, view.point_id)):
            # The shard can have lost the name of a directory that another shard still has.
            problems[ORPHAN_DESCRIPTION] |= unreachable_fids & directory_fids
            unreachable_fids -= directory_fids
        problems["parent of an entry is not a reachable directory"] = unreachable_fids
    return {description: fids for description, fids in problems.items() if fids}


def _find_invalid_inodes(inodes: pl.DataFrame) -> BitMap64:
    has_known_type = pl.any_horizontal(map(has_file_type, _FILE_TYPES))
    is_invalid = is_invalid_inode() | ~has_known_type | (pl.col("symlink_target") == b"")
    fids = to_bitmap(inodes.filter(is_invalid)["fid"])
    for inode in iterate_inodes(inodes.drop_nulls("xattrs")):
        try:
            inode.decode_xattrs()
        except CorruptDataError:
            fids.add(inode.fid)
    return fids


def _find_reachable_directories(
    handle: ViewHandle, directory_fids: BitMap64, pool: WorkerPool
) -> BitMap64:
    reachable_fids, level_fids = BitMap64(), directory_fids & BitMap64([ROOT_FID])
    while level_fids:
        reachable_fids |= level_fids
        tasks = split_listing(handle, open_cached_view(handle), level_fids, TASK_ROW_COUNT)
        results = pool.run_tasks(list_children, tasks)
        child_fids = union_bitmaps(fids & directory_fids for _, fids in results)
        level_fids = child_fids - reachable_fids
    return reachable_fids


def check_extents(task: Partition) -> Problems:
    view = open_cached_view(task.view)
    is_in_file = has_file_type(stat.S_IFREG) & pl.col("offset").is_between(
        0, pl.col("size") - pl.col("length")
    )
    is_in_block = pl.col("length").is_between(1, BLOCK_BYTES - pl.col("offset") % BLOCK_BYTES)
    starts_file = pl.col("fid").ne_missing(pl.col("fid").shift())
    requirements = {
        "chunk is outside a regular file": is_in_file,
        "chunk crosses a block boundary": is_in_block,
        "chunks overlap": starts_file | (pl.col("offset") >= END.shift()),
    }
    task = task._replace(start=_align_to_block(task.start), end=_align_to_block(task.end))
    chunks = _read_partition(task, CHUNKS)
    inodes = view.read_inodes(to_bitmap(chunks["fid"])).select("fid", "mode", "size")
    rows = chunks.join(inodes, on="fid", how="left", maintain_order="left")
    pending_fids = PendingTree(view).fids
    return {
        description: to_bitmap(rows.filter(~is_valid.fill_null(False))["fid"]) - pending_fids
        for description, is_valid in requirements.items()
    }


def _align_to_block(key: Key | None) -> Key | None:
    """Chunks can overlap only within a block, so one task must have all of it."""
    return key and (key[0], int(key[1]) // BLOCK_BYTES * BLOCK_BYTES)
