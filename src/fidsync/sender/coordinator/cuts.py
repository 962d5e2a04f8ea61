"""What a window does before it has a plan: its cut and, if it is an ordinary one, its scan.

Neither reads the base or stores anything. So the scan runs from the barrier on, and both can run
beside the publication of the previous window.
"""

import contextlib
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

from msgspec.structs import replace

from fidsync.control.cut import CutResult, SourceController
from fidsync.control.state import SourceState
from fidsync.control.write_back import IndexHistory
from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import Publish, ReplicationState
from fidsync.protocol.tasks import ScanResult
from fidsync.repository.format.position import Cut, Plan
from fidsync.repository.format.write_back import WriteBack
from fidsync.sender.coordinator.sync_requests import SyncRequests
from fidsync.sender.uplink import Uplink
from fidsync.sender.window.executor import Executor
from fidsync.sender.window.steps import WindowSteps

_POLL_INTERVAL_SECONDS = 0.01


class ScannedCut(NamedTuple):
    result: CutResult
    write_back: WriteBack | None
    scan: ScanResult | None  # From the indexes of the previous cut.
    resync_request_ids: frozenset[str]  # Those that precede the barrier.


class CutTaker:
    def __init__(
        self,
        controller: SourceController,
        source_state: SourceState,
        index_history: IndexHistory,
        sync_requests: SyncRequests,
        uplink: Uplink,
        create_executor: Callable[[int, bool], Executor],
    ) -> None:
        self._controller = controller
        self._source_state = source_state
        self._index_history = index_history
        self._sync_requests = sync_requests
        self._uplink = uplink
        self._create_executor = create_executor

    def take_cut(self, state: ReplicationState, previous: Plan | None = None) -> ScannedCut:
        """Cut after the position of `state`. With the `previous` plan, which reached it, scan."""
        name = self._controller.generate_snapshot_name()
        self._sync_requests.assign_cut(name)
        return self._cut_and_scan(name, state, previous, is_published=True)

    def overlap_publication(
        self, base: ReplicationState, request: Publish, publication: Future[ReplicationState]
    ) -> ScannedCut | None:
        """Take the next cut if it is due before `publication` ends.

        It answers no `sync`, because it is discarded unless `publication` reserves an ID for it.
        """
        if not _is_ordinary(base, request):
            return None
        while not (publication.done() or self._sync_requests.has_due_request()):
            if time.monotonic() < self._controller.next_cut_time:
                time.sleep(_POLL_INTERVAL_SECONDS)
                continue
            name = self._controller.generate_snapshot_name()
            state = replace(base, position=request.position, accepts_rollback=False)
            try:
                cut = self._cut_and_scan(name, state, base.plan, is_published=False)
            except FidsyncError:  # The next cycle repeats the cut, and reports a lasting error.
                return None
            end_time = time.monotonic() + self._controller.cut_interval_seconds
            publication.result()
            return cut if time.monotonic() <= end_time else None  # A newer cut is due.
        return None

    def _cut_and_scan(
        self, name: str, state: ReplicationState, previous: Plan | None, is_published: bool
    ) -> ScannedCut:
        start_time_ns = time.monotonic_ns()
        write_back: WriteBack | None = None
        scan: Future[ScanResult | None] | None = None

        def start_scan(cut: Cut) -> None:
            nonlocal write_back, scan
            write_back = self._index_history.find_write_back(cut, start_time_ns)
            if not (previous and state.plan_id) or self._uplink.has_bandwidth_limit:
                return
            if previous.cut.shard_names == cut.shard_names:
                indexes = previous.cut.indexes
                plan = replace(previous, start_indexes=indexes, cut=cut, write_back=write_back)
                executor = self._create_executor(state.plan_id, False)
                steps = WindowSteps(state.plan_id, plan, executor, state.clock_ns)
                scan = self._uplink.submit(lambda: _scan_early(steps))

        request_ids = frozenset(self._source_state.read_controls().resync_requests)
        previous_cut = state.position.cut if state.position else None
        result = self._controller.take_cut(
            name, previous_cut, state.accepts_rollback, start_scan, is_published
        )
        return ScannedCut(result, write_back, scan.result() if scan else None, request_ids)


def _scan_early(steps: WindowSteps) -> ScanResult | None:
    """Return None if the window must scan by itself, which also reports any error."""
    if all(task.may_return_weights for task in steps.create_scan_tasks()):
        with contextlib.suppress(FidsyncError):
            # After a new bandwidth limit a task stores its weights, which no plan would protect.
            return None if (scan := steps.scan_logs()).runs else scan
    return None


def _is_ordinary(base: ReplicationState, request: Publish) -> bool:
    """Return whether `request` publishes a complete point, and leaves no work to its successor."""
    plan, position = base.plan, request.position
    assert plan is not None
    return request.reserves_id and not (
        base.backfill
        or base.damage
        or base.pending_file_count
        or plan.walk_reason
        or plan.resync_request_ids
        or plan.cut.unavailable_servers
        or request.pending_changes.added_fids
        or position.unread_fids
        or position.walk
        or position.rollback
        or position.inclusion
    )
