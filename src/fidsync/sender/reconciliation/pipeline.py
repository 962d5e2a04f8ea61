"""Streams the listings of a full walk into inode and reduce tasks, with no barrier between levels.

Invariants:
- A FID is in at most one inode task of a window, although several listings can name it.
- The entries of a listing count only after its inodes are read. If one is absent, the caller lists
  those directories again, without its names.

The tasks depend on the order of the results, so no result is saved for a successor.
"""

import collections
import dataclasses
import itertools
from collections.abc import Iterator
from typing import Any, NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import take_spread_fids, union_bitmaps
from fidsync.protocol.receiver import ReduceResult, ReduceTask
from fidsync.protocol.tasks import InodeResult, InodeTask, ListResult, ListTask
from fidsync.repository.format.position import Walk
from fidsync.rpc.protocol import Request
from fidsync.sender.reconciliation.share import WalkShare
from fidsync.sender.window.steps import InodeHints, Metadata, WindowSteps

# An inode task calls many storage servers, and a large one amortizes that. A task has only a few
# seconds for the data of small files, so it is that large only if they are tiny.
_INODES_PER_TASK = (2048, 25_000, 100_000)
_MAX_TASKS_PER_RANGE = 8  # Each calls that share of the storage servers, but their runs overlap.
_BYTES_PER_TASK = 32 << 20
_DIRECTORIES_PER_TASK = (16, 4096)
_WEIGHTS_PER_TASK = 250_000
_OFFSET_STEP = 0.618034  # The golden ratio keeps consecutive slices on distant shards.


class PipelineResult(NamedTuple):
    metadata: Metadata
    directories: BitMap64  # Their entries are replaced.
    children: BitMap64  # Their present and former ones. Some may not be compared yet.
    failed_directories: BitMap64  # Their listing has failed, or names an absent inode.


@dataclasses.dataclass
class _Listing:
    directories: BitMap64
    result: ListResult
    entries: list[ReduceResult] = dataclasses.field(default_factory=list)


class _FidQueue:
    """Yields ranges of FIDs, so that the runs of different tasks rarely overlap."""

    def __init__(self) -> None:
        self.fids = BitMap64()
        self._offsets = (index * _OFFSET_STEP % 1 for index in itertools.count())

    def __len__(self) -> int:
        return len(self.fids)

    def take_range(self, count: int) -> BitMap64:
        if count >= len(self.fids):
            fids, self.fids = self.fids, BitMap64()
            return fids
        start = int(next(self._offsets) * -(-len(self.fids) // count)) * count
        start = min(start, len(self.fids) - count)
        fids = self.fids[start : start + count]
        self.fids -= fids
        return fids


class WalkPipeline:
    """Walks `fids` and `directories`, which the backup lacks, and the directories found below.

    It stays within either the priority paths or the others.
    """

    def __init__(
        self,
        steps: WindowSteps,
        hints: InodeHints,
        walk: Walk,
        metadata: Metadata,
        share: WalkShare,
    ) -> None:
        self._steps, self._walk, self._metadata, self._share = steps, walk, metadata, share
        self._window = replace(steps.window, is_reproducible=False)
        expects_new_files = walk.is_initial and not hints.template.rollback
        template = replace(hints.template, window=self._window, expects_new_files=expects_new_files)
        self._hints = hints._replace(template=template)
        self._inodes, self._directories = _FidQueue(), _FidQueue()
        self._inode_parts = collections.deque[BitMap64]()  # Taken from `_inodes`; each gets a task.
        self._max_part_count = min(_MAX_TASKS_PER_RANGE, steps.plan.task_slot_count)
        self._stack: list[BitMap64] = []
        self._known_fids = metadata.inodes.fids.copy()  # Compared, queued or in a task.
        self._known_directories = walk.pending_directories | metadata.listed_directories
        self._known_directories |= metadata.unlistable_fids | walk.subtree_fids
        self._is_priority = self._has_found_priority = False
        self._reduce_tasks = collections.deque[ReduceTask]()
        self._listings: list[_Listing] = []
        self._listings_by_task: dict[int, _Listing] = {}
        self._inode_results: list[InodeResult] = []
        self._failed_directories = BitMap64()
        self._running_counts = collections.Counter[type]()
        self._running_directory_count = 0
        self._taken_inode_count = self._taken_directory_count = 0
        # These include earlier windows.
        self._entry_count = walk.visited_inode_count + len(walk.pending_fids)
        self._directory_count = walk.listed_directory_count
        self._inode_count = walk.visited_inode_count

    def run_tasks(self, fids: BitMap64, directories: BitMap64) -> PipelineResult:
        self._is_priority = directories.intersect(self._walk.priority_directories)
        self._stack = [level & directories for level in self._walk.directory_stack]
        self._queue_inodes(fids)
        for task, result in self._steps.run_tasks(self._generate_tasks(), 0):
            self._running_counts[type(task)] -= 1
            if isinstance(task, ListTask):
                self._add_listing(task.directories, result)
            elif isinstance(task, ReduceTask):
                self._add_entries(self._listings_by_task.pop(id(task)), result)
            else:
                self._add_inodes(result)
        return self._merge_results()

    def _generate_tasks(self) -> Iterator[Request[Any] | None]:
        while True:
            task: Request[Any] | None
            if self._reduce_tasks:
                task = self._reduce_tasks.popleft()
            else:
                task = self._take_list_task() or self._take_inode_task()
            if task:
                self._running_counts[type(task)] += 1
            yield task

    def _take_list_task(self) -> ListTask | None:
        taken_count = max(self._taken_inode_count, self._taken_directory_count)
        if self._has_found_priority or (taken_count and self._share.is_spent(taken_count)):
            return None
        process_count, task_size = self._steps.plan.task_slot_count, self._choose_task_size()
        mean_size = self._share.estimate_directory_size(self._entry_count, self._directory_count)
        # If the queue has a task's worth for each process, a task gets a narrow range of FIDs.
        free_count = min(task_size * (process_count + 1), self._share.free_count - taken_count)
        free_count -= len(self._inodes.fids) + int(self._running_directory_count * mean_size)
        if free_count <= 0 or (free_count < task_size and self._running_counts[ListTask]):
            return None
        min_count, max_count = _DIRECTORIES_PER_TASK
        count = min(int(min(free_count, task_size) / mean_size) or 1, max_count)
        while self._stack and (free_count := count * process_count - len(self._directories)) > 0:
            self._directories.fids |= (part := take_spread_fids(self._stack[-1], free_count))
            self._stack[-1:] = filter(None, [self._stack[-1] - part])
        count = min(count, max(len(self._directories) // process_count, min_count))
        if not (directories := self._directories.take_range(count)):
            return None
        self._running_directory_count += len(directories)
        self._taken_directory_count += len(directories)
        return ListTask(self._window, directories, BitMap64(), self._walk.is_initial)

    def _take_inode_task(self) -> InodeTask | None:
        if not self._inode_parts:
            self._inode_parts += self._take_inode_parts()
        return self._hints.create_task(self._inode_parts.popleft()) if self._inode_parts else None

    def _take_inode_parts(self) -> list[BitMap64]:
        """Return the FIDs of the next tasks. Several can divide one range by server."""
        taken_count, queued_count = self._taken_inode_count, len(self._inodes)
        if not queued_count or (taken_count and self._share.is_overdrawn(taken_count)):
            return []
        process_count, task_size = self._steps.plan.task_slot_count, self._choose_task_size()
        idle_count = process_count - sum(self._running_counts[t] for t in (InodeTask, ListTask))
        if idle_count > 0:
            task_size = min(max(queued_count // idle_count, _INODES_PER_TASK[0]), task_size)
        elif queued_count < task_size * self._max_part_count:
            return []
        free_count = self._share.free_count - taken_count
        part_count = min(min(queued_count, free_count) // task_size, self._max_part_count)
        fids = self._inodes.take_range(min(task_size * max(part_count, 1), free_count))
        parts = self._hints.split_by_server(fids, part_count) if part_count > 1 else [fids]
        if not parts:  # The source has too few servers, or calls them itself.
            self._max_part_count = part_count // 2
            self._inodes.fids |= fids
            return self._take_inode_parts()
        self._taken_inode_count += len(fids)
        return parts

    def _choose_task_size(self) -> int:
        _, usual_size, max_size = _INODES_PER_TASK
        byte_count = self._walk.visited_bytes + self._share.found_bytes
        size = _BYTES_PER_TASK * self._inode_count // (byte_count + 1)
        return min(max(size, usual_size), max_size)

    def _queue_inodes(self, fids: BitMap64) -> None:
        fids = fids - self._known_fids
        self._known_fids |= fids
        self._inodes.fids |= fids

    def _add_listing(self, directories: BitMap64, result: ListResult) -> None:
        self._running_directory_count -= len(directories)
        if result.unlistable_fids:
            self._failed_directories |= directories
            return
        self._entry_count += len(result.child_fids)
        self._directory_count += len(directories)
        self._queue_inodes(result.child_fids)
        self._listings.append(listing := _Listing(directories, result))
        tasks = self._steps.create_reduce_tasks(result, BitMap64(), directories, _WEIGHTS_PER_TASK)
        tasks = [replace(task, window=self._window) for task in tasks]
        self._reduce_tasks += tasks
        self._listings_by_task |= dict.fromkeys(map(id, tasks), listing)

    def _add_entries(self, listing: _Listing, result: ReduceResult) -> None:
        self._queue_inodes(result.unlinked_fids)
        if self._walk.is_initial:  # The list task has checked the links of the others.
            result = replace(result, linked_fids=listing.result.suspect_fids)
        listing.entries.append(result)

    def _add_inodes(self, result: InodeResult) -> None:
        self._inode_results.append(result)
        self._inode_count += len(result.fids)
        self._share.add_data(InodeResult(), result)
        directories = result.found_directories - self._known_directories
        if self._is_priority:
            directories &= result.priority_fids
        else:
            self._has_found_priority |= directories.intersect(result.priority_fids)
        self._stack.append(directories)

    def _merge_results(self) -> PipelineResult:
        metadata, listings = self._metadata, []
        inodes = metadata.inodes.merge_results(self._inode_results)
        for listing in self._listings:
            if listing.result.child_fids.intersect(inodes.absent_fids):
                self._failed_directories |= listing.directories
            else:
                listings.append(listing)
        entries = ReduceResult().merge_results(
            result
            for listing in listings
            for result in (ReduceResult(stats=listing.result.stats), *listing.entries)
        )
        directories = union_bitmaps(listing.directories for listing in listings)
        metadata = metadata._replace(
            inodes=inodes,
            entries=metadata.entries.merge_results([entries]),
            listed_directories=metadata.listed_directories | directories,
            walked_directories=metadata.walked_directories | directories,
        )
        children = entries.unlinked_fids.union(*(item.result.child_fids for item in listings))
        return PipelineResult(metadata, directories, children, self._failed_directories)
