"""The leader's side of a pass over all files of a point, or over those of a partial check."""

from collections import deque
from collections.abc import Iterable, Iterator

from pyroaring import BitMap64

from fidsync.changelog.fid import MAX_FID, ROOT_FID, slice_fids
from fidsync.recovery.points.handle import ViewHandle, open_cached_view
from fidsync.recovery.points.partitions import split_table
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.verification.changes import scan_changed_fids
from fidsync.recovery.verification.checkpoint import (
    VERIFY_PREFIX,
    Checkpoint,
    CheckpointWriter,
    Comparison,
    FidRange,
    Scope,
)
from fidsync.recovery.verification.files import FileSummary, FileTask
from fidsync.recovery.verification.rows import add_problems
from fidsync.recovery.verification.sample import SampleCycle, choose_sample
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import INODES
from fidsync.repository.query.damaged_chunks import BATCH_BYTES
from fidsync.repository.store.base import Store

# Each call to the source costs a request to every storage server, however few files it has.
BATCH_INODE_COUNT = 100_000
FINISHED_TABLE_COUNT = 2


def get_sample_cycle(store: Store, checkpoint: Checkpoint) -> SampleCycle:
    """A sample without the source does not replace one with it."""
    name = "source-sample" if checkpoint.comparison else "sample"
    return SampleCycle(store, f"{VERIFY_PREFIX}{name}.json")


class FilePass:
    """Lists the tasks that remain after `state`, and adds their results to it."""

    def __init__(
        self,
        handle: ViewHandle,
        state: Comparison,
        writer: CheckpointWriter,
        pool: WorkerPool,
        report_progress: ReportProgress,
    ) -> None:
        self._handle = handle
        self._view = open_cached_view(handle)
        self._state = state
        self._writer = writer
        self._pool = pool
        self._report_progress = report_progress

    def list_tasks(
        self, batch_inode_count: int, source_fids: BitMap64, batch_bytes: int = BATCH_BYTES
    ) -> Iterator[FileTask]:
        """`source_fids` count as changed."""
        scope, start = self._writer.checkpoint.scope, self._state.next_file_key
        base_id = scope.changed_since_point_id if scope else None
        if scope:
            # A changed file costs more, because its rows and data are scattered.
            selections = self._list_selections(scope, source_fids, max(batch_inode_count // 2, 1))
        else:
            selections = self._split_range((start[0], MAX_FID), batch_inode_count)
        for (start_fid, end_fid), fids in selections:
            yield FileTask(
                self._handle,
                max(start, (start_fid, 0)),
                (end_fid, 0),
                fids,
                batch_inode_count,
                batch_bytes,
                checks_tree=scope is not None,
                changed_since_point_id=base_id,
            )

    def add_result(self, task: FileTask, summary: FileSummary | None) -> None:
        state, checkpoint = self._state, self._writer.checkpoint
        assert summary is not None
        add_problems(state.problems, summary.problems)
        summary.chunks.add_to_checkpoint(checkpoint)
        state.inode_count += summary.inode_count
        state.changed_inode_count += summary.changed_inode_count
        state.next_file_key = task.end
        self._writer.save_periodically()
        total_count = None if checkpoint.scope else self._view.point.entry_count
        self._report_progress("Checking files", state.inode_count, total_count)

    def finish_pass(self) -> None:
        self._state.table_index = FINISHED_TABLE_COUNT
        self._state.checked_point_id = min(self._state.point_ids)

    def abort_pass(self, description: str) -> None:
        self._state.table_index = FINISHED_TABLE_COUNT
        self._state.problems[description] = BitMap64([ROOT_FID])

    def _split_range(self, fid_range: FidRange, row_count: int) -> Iterator[tuple[FidRange, None]]:
        start_fid, end_fid = fid_range
        for part in split_table(self._handle, self._view, INODES, row_count, (start_fid,)):
            next_fid = min(int(part.end[0]), end_fid) if part.end else end_fid
            yield (start_fid, next_fid), None
            if (start_fid := next_fid) == end_fid:
                return

    def _list_selections(
        self, scope: Scope, source_fids: BitMap64, batch_count: int
    ) -> Iterator[tuple[FidRange, BitMap64 | None]]:
        """Yield the ranges of the sample and batches of the other changed files, in FID order."""
        start_fid, base_id = self._state.next_file_key[0], scope.changed_since_point_id
        ranges = deque(item for item in self._choose_sample(scope) if item[1] > start_fid)
        parts: Iterable[tuple[BitMap64, int]] = [(BitMap64(), MAX_FID)]
        if base_id is not None:
            parts = scan_changed_fids(self._handle, self._pool, base_id, start_fid)
        pending_fids = BitMap64()
        for fids, end_fid in parts:
            fids |= slice_fids(source_fids, start_fid, end_fid - 1)
            pending_fids |= slice_fids(fids, start_fid, MAX_FID)
            while ranges and ranges[0][0] < end_fid:
                first_fid, next_fid = ranges.popleft()
                preceding_fids = (
                    slice_fids(pending_fids, 0, first_fid - 1) if first_fid else BitMap64()
                )
                yield from _split_fids(preceding_fids, batch_count)
                if (first_fid, next_fid) == (0, MAX_FID):
                    yield from self._split_range((start_fid, MAX_FID), 2 * batch_count)
                    return
                yield (first_fid, next_fid), None
                pending_fids = slice_fids(pending_fids, next_fid, MAX_FID)
                start_fid = max(start_fid, next_fid)
            start_fid = max(start_fid, end_fid)
            if count := len(pending_fids) // batch_count * batch_count:
                yield from _split_fids(pending_fids[:count], batch_count)
                pending_fids = slice_fids(pending_fids, pending_fids[count - 1] + 1, MAX_FID)
        yield from _split_fids(pending_fids, batch_count)

    def _choose_sample(self, scope: Scope) -> list[FidRange]:
        state = self._state
        if state.sample_ranges is None and scope.sample_fraction:
            cycle = get_sample_cycle(self._view.scanner.store, self._writer.checkpoint)
            state.sample_ranges, state.unsampled_ranges = choose_sample(
                self._handle,
                self._pool,
                scope.sample_fraction,
                scope.changed_since_point_id,
                cycle.read_ranges(),
            )
        return state.sample_ranges or []


def _split_fids(fids: BitMap64, batch_count: int) -> Iterator[tuple[FidRange, BitMap64]]:
    for start in range(0, len(fids), batch_count):
        batch = fids[start : start + batch_count]
        yield (batch.min(), batch.max() + 1), batch
