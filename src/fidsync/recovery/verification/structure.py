"""Checking that the tables of a recovery point describe one tree."""

from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeVar

from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap, to_series
from fidsync.changelog.fid import ROOT_FID, union_bitmaps
from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.recovery.points.handle import ViewHandle, open_cached_view
from fidsync.recovery.points.partitions import (
    ListingPartition,
    Partition,
    split_listing,
    split_table,
)
from fidsync.recovery.points.tree import get_directory_fids, is_invalid_entry
from fidsync.recovery.verification import links
from fidsync.recovery.verification.checkpoint import CheckpointWriter, TreeCheck
from fidsync.recovery.verification.rows import (
    DATALESS_DESCRIPTION,
    INVALID_ENTRY_DESCRIPTION,
    INVALID_INODE_DESCRIPTION,
    ORPHAN_DESCRIPTION,
    Problems,
    add_problems,
    find_dataless_files,
    find_invalid_extents,
    find_invalid_inodes,
    select_point_problems,
)
from fidsync.recovery.verification.views import open_task_view
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import (
    CHUNKS,
    ENTRIES,
    INODES,
    PARENTS,
    Key,
    Table,
    get_block_start,
)

TASK_ROW_COUNT = 100_000

T = TypeVar("T")


class _InodeSummary(NamedTuple):
    directory_fids: BitMap64
    count_digests: bytes
    problems: Problems


class _EntrySummary(NamedTuple):
    parent_fids: BitMap64
    count_digests: bytes
    index_digests: bytes
    problems: Problems


def check_structure(handle: ViewHandle, pool: WorkerPool, writer: CheckpointWriter) -> Problems:
    """The leader holds two bitmaps of the directories, and nothing for an intact file."""
    point, saved = open_cached_view(handle).point, writer.checkpoint.tree_check
    version = point.point_id, point.first_cut_time_ns
    if not saved or (saved.point_id, saved.first_cut_time_ns) != version:
        saved = writer.checkpoint.tree_check = TreeCheck(*version)
        # The root counts as named, and as a parent.
        saved.parent_fids.add(ROOT_FID)
        saved.count_digests = links.digest_linked_fids(to_series(saved.parent_fids))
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
        steps = [
            self._read_inodes,
            self._read_entries,
            self._read_parent_index,
            self._search_links,
            self._walk_tree,
            self._check_extents,
        ]
        for step in steps[self._state.step_index :]:
            step()
            self._state.step_index, self._state.next_key = self._state.step_index + 1, b""
            self._writer.save_periodically()
        return self._derive_problems()

    def _read_inodes(self) -> None:
        state = self._state
        for inodes in self._scan_table(summarize_inodes, INODES):
            add_problems(state.problems, inodes.problems)
            state.directory_fids |= inodes.directory_fids
            state.count_digests = links.subtract_digests(state.count_digests, inodes.count_digests)
        state.level_fids = state.directory_fids & BitMap64([ROOT_FID])
        state.directory_fids.discard(ROOT_FID)

    def _read_entries(self) -> None:
        state = self._state
        for entries in self._scan_table(summarize_entries, ENTRIES):
            add_problems(state.problems, entries.problems)
            state.parent_fids |= entries.parent_fids
            state.count_digests = links.add_digests(state.count_digests, entries.count_digests)
            state.index_digests = links.add_digests(state.index_digests, entries.index_digests)

    def _read_parent_index(self) -> None:
        state = self._state
        if self._view.manifest.has_parent_index:
            for digests in self._scan_table(digest_parent_index, PARENTS):
                state.index_digests = links.subtract_digests(state.index_digests, digests)

    def _search_links(self) -> None:
        state = self._state
        index_digests = state.index_digests if self._view.manifest.has_parent_index else b""
        searches = links.plan_searches(
            self._view, state.count_digests, index_digests, state.next_bucket
        )
        for count_buckets, index_buckets, next_bucket in searches:
            problems = links.search_buckets(self._handle, self._pool, count_buckets, index_buckets)
            add_problems(state.problems, problems)
            state.next_bucket = next_bucket
            self._writer.save_periodically()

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
            state.parent_fids -= state.level_fids
            state.directory_fids -= state.child_fids
            state.level_fids, state.child_fids = state.child_fids, BitMap64()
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

    def _derive_problems(self) -> Problems:
        state, view = self._state, self._view
        problems = select_point_problems(view, state.problems)
        if view.point.is_complete:
            orphan_fids = problems.get(ORPHAN_DESCRIPTION, BitMap64())
            unreachable_fids = state.parent_fids
            if any(
                item.metadata_servers for item in view.manifest.list_rollbacks(0, view.point_id)
            ):
                # The shard can have lost the name of a directory that another shard still has.
                problems[ORPHAN_DESCRIPTION] = orphan_fids | unreachable_fids & state.directory_fids
                unreachable_fids = unreachable_fids - state.directory_fids
            problems["parent of an entry is not a reachable directory"] = unreachable_fids
        return {description: fids for description, fids in problems.items() if fids}


def summarize_inodes(task: Partition) -> _InodeSummary:
    view, inodes = open_task_view(task.view), links.read_partition(task, INODES)
    problems = {
        INVALID_INODE_DESCRIPTION: find_invalid_inodes(inodes),
        DATALESS_DESCRIPTION: find_dataless_files(view, inodes),
    }
    return _InodeSummary(get_directory_fids(inodes), links.digest_link_counts(inodes), problems)


def summarize_entries(task: Partition) -> _EntrySummary:
    rows = links.read_partition(task, ENTRIES)
    entries, invalid = rows.drop_nulls("fid"), rows.filter(is_invalid_entry())
    return _EntrySummary(
        to_bitmap(rows["parent_fid"]),
        links.digest_linked_fids(entries["fid"]),
        links.digest_links(entries),
        {INVALID_ENTRY_DESCRIPTION: to_bitmap(invalid["parent_fid"])},
    )


def digest_parent_index(task: Partition) -> bytes:
    return links.digest_links(links.read_partition(task, PARENTS))


def list_children(task: ListingPartition) -> BitMap64:
    handle, start, end, _ = task.partition
    pages = open_task_view(handle).list_entries(task.directory_fids, start, end)
    return union_bitmaps(to_bitmap(entries["fid"].drop_nulls()) for entries in pages)


def check_extents(task: Partition) -> Problems:
    view, start, end = open_task_view(task.view), task.start, task.end
    task = task._replace(start=start and get_block_start(start), end=end and get_block_start(end))
    chunks = links.read_partition(task, CHUNKS, "fid", "offset", "length")
    return find_invalid_extents(view, chunks, view.read_inodes(to_bitmap(chunks["fid"])))
