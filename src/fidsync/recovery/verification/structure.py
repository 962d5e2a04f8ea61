"""Checking that the tables of a recovery point describe one tree."""

import functools
import stat
from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeVar

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap, to_series
from fidsync.changelog.fid import ROOT_FID, union_bitmaps
from fidsync.changelog.matching import LinkedPaths
from fidsync.changelog.ranges import END
from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import CorruptDataError
from fidsync.recovery.hosts.messages import decode_frame, encode_frame
from fidsync.recovery.points.handle import ViewHandle, open_cached_view
from fidsync.recovery.points.partitions import (
    ListingPartition,
    Partition,
    split_listing,
    split_table,
)
from fidsync.recovery.points.tree import (
    get_directory_fids,
    get_excluded_fids,
    is_invalid_entry,
    is_invalid_inode,
    iterate_inodes,
)
from fidsync.recovery.verification.checkpoint import CheckpointWriter, TreeCheck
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
from fidsync.repository.query.view import View

TASK_ROW_COUNT = 100_000

T = TypeVar("T")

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


def check_structure(handle: ViewHandle, pool: WorkerPool, writer: CheckpointWriter) -> Problems:
    """Memory use is a few FID bitmaps, and one row for each file with several links."""
    point, saved = open_cached_view(handle).point, writer.checkpoint.tree_check
    version = point.point_id, point.first_cut_time_ns
    if not saved or (saved.point_id, saved.first_cut_time_ns) != version:
        saved = writer.checkpoint.tree_check = TreeCheck(*version)
    return _TreeChecker(handle, pool, writer, saved).find_problems()


class _TreeChecker:
    def __init__(
        self, handle: ViewHandle, pool: WorkerPool, writer: CheckpointWriter, state: TreeCheck
    ) -> None:
        self._handle = handle
        self._view = open_cached_view(handle)
        self._pool = pool
        self._writer = writer
        self._state = state

    def find_problems(self) -> Problems:
        steps = [self._read_inodes, self._read_entries, self._walk_tree, self._check_extents]
        for step in steps[self._state.step_index :]:
            step()
            self._state.step_index, self._state.next_key = self._state.step_index + 1, b""
            self._writer.save_periodically()
        return self._derive_problems()

    def _read_inodes(self) -> None:
        state = self._state
        for inodes in self._scan_table(summarize_inodes, INODES):
            add_problems(state.problems, {"inode has invalid attributes": inodes.invalid_fids})
            state.dataless_fids |= inodes.dataless_fids
            state.inode_fids |= inodes.fids
            state.directory_fids |= inodes.directory_fids
            self._add_link_balances(inodes.extra_links)
        state.level_fids = state.directory_fids & BitMap64([ROOT_FID])
        state.named_fids, state.parent_fids = BitMap64([ROOT_FID]), BitMap64([ROOT_FID])

    def _read_entries(self) -> None:
        state = self._state
        for entries in self._scan_table(summarize_entries, ENTRIES):
            add_problems(state.problems, entries.problems)
            state.parent_fids |= entries.parent_fids
            repeated = to_series(entries.fids & state.named_fids).to_frame()
            self._add_link_balances(repeated.with_columns(count=pl.lit(-1, pl.Int64)))
            self._add_link_balances(entries.extra_links.with_columns(-pl.col("count")))
            state.named_fids |= entries.fids

    def _walk_tree(self) -> None:
        state = self._state
        while state.level_fids and self._view.point.is_complete:
            start = self._get_start()
            tasks = (
                task
                for task in split_listing(
                    self._handle, self._view, state.level_fids, TASK_ROW_COUNT
                )
                if not (start and task.partition.end and task.partition.end <= start)
            )
            for task, fids in self._pool.run_tasks(list_children, tasks):
                state.child_fids |= fids & state.directory_fids
                self._save_position(task.partition)
            state.reachable_fids |= state.level_fids
            state.level_fids, state.child_fids = state.child_fids - state.reachable_fids, BitMap64()
            state.next_key = b""
            self._writer.save_periodically()

    def _check_extents(self) -> None:
        for problems in self._scan_table(check_extents, CHUNKS):
            add_problems(self._state.problems, problems)

    def _scan_table(self, function: Callable[[Partition], T], table: Table) -> Iterator[T]:
        """The caller adds each result to the state, which is saved afterwards."""
        tasks = split_table(self._handle, self._view, table, TASK_ROW_COUNT, self._get_start())
        for task, result in self._pool.run_tasks(function, tasks):
            yield result
            self._save_position(task)

    def _get_start(self) -> Key | None:
        data = self._state.next_key
        return (
            decode_msgpack(data, tuple[int | bytes, ...], "key of a checkpoint") if data else None
        )

    def _save_position(self, finished: Partition) -> None:
        if finished.end:
            self._state.next_key = encode_msgpack(finished.end)
            self._writer.save_periodically()

    def _add_link_balances(self, rows: pl.DataFrame) -> None:
        if len(rows) or not self._state.link_balances:
            self._state.link_balances.append(encode_frame(rows))

    def _derive_problems(self) -> Problems:
        state, view = self._state, self._view
        problems, named_fids = dict(state.problems), state.named_fids
        # No rule applies to an inode without a name.
        problems["inode has no data version, but is not excluded"] = (
            state.dataless_fids & named_fids
        )
        problems["entry has no inode"] = (
            named_fids - state.inode_fids - PendingTree(view).unread_fids
        )
        if view.point.is_complete:  # Otherwise a pending directory can hold further entries.
            balances = pl.concat(map(decode_frame, state.link_balances)).group_by("fid").sum()
            unbalanced_fids = to_bitmap(balances.filter(pl.col("count") != 0)["fid"])
            problems["link count differs from the number of entries"] = unbalanced_fids
            problems[ORPHAN_DESCRIPTION] = state.inode_fids - named_fids
            unreachable_fids = state.parent_fids - state.reachable_fids
            if any(
                item.metadata_servers for item in view.manifest.list_rollbacks(0, view.point_id)
            ):
                # The shard can have lost the name of a directory that another shard still has.
                problems[ORPHAN_DESCRIPTION] |= unreachable_fids & state.directory_fids
                unreachable_fids -= state.directory_fids
            problems["parent of an entry is not a reachable directory"] = unreachable_fids
        return {description: fids for description, fids in problems.items() if fids}


def add_problems(problems: Problems, found: Problems) -> None:
    for description, fids in found.items():
        if fids:
            problems.setdefault(description, BitMap64()).update(fids)


def select_included_fids(view: View, fids: BitMap64) -> BitMap64:
    """Return the `fids` that the path rules do not exclude."""
    if not fids:
        return fids
    paths = LinkedPaths(functools.partial(read_links, view), fids)
    return fids - paths.select_excluded(view.point.exclude_patterns)


def summarize_inodes(task: Partition) -> _InodeSummary:
    view, inodes = open_cached_view(task.view), _read_partition(task, INODES)
    dataless_fids = get_excluded_fids(inodes.filter(pl.col("skip_reason").is_null()))
    dataless_fids -= view.point.excluded_fids | PendingTree(view).fids
    linked = inodes.filter(~has_file_type(stat.S_IFDIR) & (pl.col("link_count") != 1))
    return _InodeSummary(
        to_bitmap(inodes["fid"]),
        get_directory_fids(inodes),
        select_included_fids(view, dataless_fids),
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


def _read_partition(partition: Partition, table: Table) -> pl.DataFrame:
    pages = open_cached_view(partition.view).scan_table(table, partition.start, partition.end)
    return table.concat_rows(list(pages))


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
