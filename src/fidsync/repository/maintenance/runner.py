"""The background work of a receiver: retention, compaction, repacking and garbage collection.

Every receiver runs every task. They coordinate only through the manifest chain, so any one of them
can do all the work.
"""

import contextlib
import functools
import logging
import threading
import time
from collections.abc import Callable, Set

import polars as pl
from msgspec.structs import replace

from fidsync.config import RetentionConfig
from fidsync.errors import ConfigurationError, CorruptDataError, FidsyncError
from fidsync.repository.format.manifest import Manifest, close_writers
from fidsync.repository.format.runs import Run
from fidsync.repository.liveness import AgeTracker
from fidsync.repository.maintenance.collector import CollectionStats, Collector
from fidsync.repository.maintenance.compaction import (
    CLAIM_TIMEOUT_SECONDS,
    CompactionJob,
    cancel_claims,
    read_heartbeat,
)
from fidsync.repository.maintenance.ledger import LedgerInvalidError, find_newest_generation
from fidsync.repository.maintenance.levels import (
    FIRST_SORTED_LEVEL,
    Merge,
    ReclaimGoal,
    choose_merge,
)
from fidsync.repository.maintenance.parent_index import extend_parent_index
from fidsync.repository.maintenance.repack import Repacker, RepackGoal
from fidsync.repository.maintenance.retention import (
    describe_shorter_retention,
    extend_retention,
    prune_points,
)
from fidsync.repository.maintenance.scrub import Scrub
from fidsync.repository.mass_changes.detector import detect_mass_changes, protect_examined_points
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError, StoreError
from fidsync.repository.store.reserve import FULL_MARKER_KEY, StoreFullError

POLL_INTERVAL_SECONDS = 1.0
COLLECTION_TIME_FRACTION = 0.2  # Of one thread.
MAX_DETECTOR_FAILURES = 10  # Consecutive ones, after which retention stops waiting for it.
POLLING_NODE_COUNT = 4  # If there are more receivers, each looks for shared work less often.
# In poll intervals:
MAX_IDLE_INTERVALS = 30  # Between the runs of a task while nothing is committed.
COLLECTOR_TIMEOUT_INTERVALS = 5  # After which another receiver takes over collection.
FULL_DISK_INTERVALS = 30  # For which compactions move no data after one has run out of space.

logger = logging.getLogger(__name__)

_Step = Callable[[bool], object]


class Maintenance:
    """The tasks of one process. `node_index` is None for a command."""

    def __init__(
        self, repository: Repository, node_index: int | None, stop: threading.Event
    ) -> None:
        self._repository = repository
        self._node_index = node_index
        self._stop = stop
        self._repacker = Repacker(repository.store)
        self._manifest_collector = Collector(repository)
        self._data_collector = Collector(repository)
        self._claim_ages = AgeTracker[tuple[int, bytes]]()
        self._ledger_ages = AgeTracker[int]()
        self._collection_interval_seconds = 0.0
        self._next_collection_time = 0.0
        self._next_move_time = 0.0
        self._fenced_held_bytes = 0
        self._detector_failure_count = 0
        self._has_recorded_retention = False
        self._start_sequence = repository.chain.last_read_sequence
        self._damaged_inputs: tuple[Set[str], FidsyncError] | None = None

    def compact_once(self, *, level_0_only: bool = False, pruned: Manifest | None = None) -> bool:
        """Run the most urgent compaction. Return False if none is needed.

        The points that were pruned up to the manifest `pruned` are reclaimed without a rate limit.
        """

        def choose(manifest: Manifest, runs: list[Run], claimed_keys: Set[str]) -> Merge | None:
            goal = ReclaimGoal(
                prune_clock_ns=(pruned or manifest).prune_clock_ns,
                prune_point_id=(pruned or manifest).prune_point_id,
                repack_run_keys=self._repacker.goal.run_keys,
                clock_ns=None if pruned else self._repository.chain.read_clock(),
            )
            return choose_merge(runs, claimed_keys, goal, level_0_only=level_0_only)

        job = CompactionJob.claim(self._repository, choose, self._node_index)
        if job is None:
            return False
        # Lookups slow down while level 0 waits, so its merges copy no file data.
        moves_data = (
            job.merge.output_level >= FIRST_SORTED_LEVEL
            and time.monotonic() >= self._next_move_time
        )
        repack_rows = functools.partial(self._repacker.repack_rows, job.base_runs)
        try:
            job.execute(
                repack_rows if moves_data else _keep_locations, self._stop, coalesces=moves_data
            )
        except (CorruptDataError, ObjectMissingError) as error:
            self._damaged_inputs = job.input_keys, error
            raise
        except StoreFullError:
            self._next_move_time = time.monotonic() + FULL_DISK_INTERVALS * POLL_INTERVAL_SECONDS
            job.cancel_claim()  # Its outputs become garbage.
            raise
        self._repacker.discard_runs(job.input_keys)
        return True

    def collect_garbage(self, *, lists_all: bool = False, is_idle: bool = True) -> CollectionStats:
        """Make one pass. While commits continue, `is_idle` is false and saves one more."""
        if is_idle:
            with contextlib.suppress(StoreError):  # A full disk must not prevent collection.
                self._repository.chain.duplicate_newest()
        stats = self._data_collector.delete_unreferenced_data(self._stop, lists_all=lists_all)
        if time.monotonic() < self._next_move_time:
            self._repacker.goal = RepackGoal()
        elif stats.ledger:
            try:
                self._repacker.update_goal(stats.ledger)
            except LedgerInvalidError:  # The next pass recounts, unless the ledger was replaced.
                stats.ledger.reset_counts()
                with contextlib.suppress(LedgerInvalidError):
                    stats.ledger.save_state()
        return stats

    def collect_if_due(self, is_idle: bool) -> None:
        """Collect at a limited rate, unless another process is doing so."""
        start_time, store = time.monotonic(), self._repository.store
        if start_time < self._next_collection_time:
            return
        [(generation, age)] = self._ledger_ages.measure_ages(
            [find_newest_generation(store)]
        ).items()
        timeout_seconds = (COLLECTOR_TIMEOUT_INTERVALS + (self._node_index or 0)) * max(
            POLL_INTERVAL_SECONDS, self._collection_interval_seconds / 2
        )
        if generation not in (0, self._data_collector.saved_generation) and age < timeout_seconds:
            self._repacker.goal = RepackGoal()
            return
        stats = self.collect_garbage(is_idle=is_idle)
        # Deletion is not rate-limited, or garbage could accumulate faster than it is deleted.
        search_seconds = time.monotonic() - start_time - stats.deletion_seconds
        self._collection_interval_seconds = search_seconds / COLLECTION_TIME_FRACTION
        self._next_collection_time = start_time + self._collection_interval_seconds
        if stats.ledger:
            store.reserve_space(sum(segment.live_bytes for segment in stats.ledger.state.segments))
            # If the same bytes are still held after a fence, a reader holds them.
            held_bytes = sum(segment.held_bytes for segment in stats.ledger.state.segments)
            if held_bytes != self._fenced_held_bytes and (not held_bytes or self._fence_if_full()):
                self._fenced_held_bytes = held_bytes

    def apply_retention(self, configured: RetentionConfig) -> None:
        """Prune by the recorded policy, which `configured` can only extend.

        A point stays until its successors have been examined for mass changes.
        """
        repository = self._repository
        if not self._has_recorded_retention:
            repository.chain.commit(
                lambda base: replace(base, retention=extend_retention(base.retention, configured))
            )
            self._has_recorded_retention = True
        retention = repository.chain.read_newest().retention or configured
        try:
            may_prune = detect_mass_changes(repository)
        except Exception:
            # A failure that persists must not fill the repository.
            self._detector_failure_count += 1
            if self._detector_failure_count >= MAX_DETECTOR_FAILURES:
                prune_points(repository, retention, may_prune=protect_examined_points(repository))
            raise
        self._detector_failure_count = 0
        prune_points(repository, retention, may_prune=may_prune)

    def check_retention(self, configured: RetentionConfig) -> None:
        """Raise an error for as long as the recorded policy overrides `configured`."""
        recorded = self._repository.chain.read_newest().retention
        if message := describe_shorter_retention(recorded, configured):
            raise ConfigurationError(message)

    def clean_chain(self) -> None:
        """Cancel abandoned compactions and delete old manifests."""
        store = self._repository.store

        def update(manifest: Manifest) -> Manifest:
            claims = {claim.compaction_id: claim.node_index for claim in manifest.compactions}
            ages = self._claim_ages.measure_ages(
                (claim_id, read_heartbeat(store, claim_id)) for claim_id in claims
            )
            abandoned_ids = {
                claim_id
                for (claim_id, _), age in ages.items()
                if age > CLAIM_TIMEOUT_SECONDS or self._precedes_restart(claim_id, claims[claim_id])
            }
            return cancel_claims(manifest, abandoned_ids)

        self._manifest_collector.delete_old_manifests()
        self._repository.chain.commit(update)

    def check_integrity(self) -> None:
        """Raise an error for as long as damage that compaction found remains."""
        repository = self._repository
        manifest, runs = repository.chain.apply_to_newest(repository.catalog.list_runs)
        if self._damaged_inputs and self._damaged_inputs[0] <= {run.object_key for run in runs}:
            raise CorruptDataError(f"{self._damaged_inputs[1]}; run `fidsync verify`")
        if manifest.unmatched_delete_count:
            raise CorruptDataError(
                f"{manifest.unmatched_delete_count} deleted directory entries were absent from "
                "the backup, so its tree may be wrong; run `fidsync resync /`"
            )

    def reclaim_space(self) -> int:
        """Free the space of all pruned points now. Return the number of data objects deleted."""
        pruned, deleted_count = self._repository.read_manifest(), 0
        self._fence_if_full()
        previous_goal, has_failed = None, False
        while True:
            try:
                while self.compact_once(pruned=pruned):
                    has_failed = False
                    self.clean_chain()
            except StoreFullError:
                # This frees the inputs of the finished compactions, for the next attempt.
                deleted_count += self.collect_garbage(lists_all=True).deleted_count
                if has_failed:
                    raise
                has_failed = True
                continue
            deleted_count += self.collect_garbage(lists_all=previous_goal is None).deleted_count
            goal = self._repacker.goal.pack_keys
            if not goal or goal == previous_goal:
                return deleted_count
            previous_goal = goal

    def _fence_if_full(self) -> bool:
        """After a failed upload, release the bases and the outputs of the open plan and job."""
        if not self._repository.store.list_keys(FULL_MARKER_KEY):
            return False
        logger.warning("closing the open plan and backfill job to free space")
        self._repository.chain.commit(close_writers)
        self._repository.store.delete(FULL_MARKER_KEY)
        return True

    def _precedes_restart(self, compaction_id: int, node_index: int | None) -> bool:
        is_own = self._node_index is not None and node_index == self._node_index
        return is_own and compaction_id <= self._start_sequence


def run_maintenance(
    repository: Repository,
    retention: RetentionConfig,
    node_index: int,
    node_count: int,
    stop: threading.Event,
    report_error: Callable[[str | None], None],
) -> None:
    """Run until `stop` is set. `report_error` receives the current error, or None once it ends."""
    maintenance = Maintenance(repository, node_index, stop)
    errors: dict[str, str] = {}
    errors_lock = threading.Lock()
    chain, has_claims = repository.chain, False

    def run_step(name: str, step: Callable[[], object]) -> bool:
        """Return whether `step` has failed."""
        message = None
        try:
            step()
        except Exception as error:  # A thread that ended would let the repository grow unnoticed.
            message = f"{name} failed: {error}"
            if errors.get(name) != message:
                is_bug = not isinstance(error, FidsyncError)
                logger.error("maintenance failed", extra={"error": message}, exc_info=is_bug)
        with errors_lock:
            errors.pop(name, None)
            if message:
                errors[name] = message
            report_error(min(errors.values(), default=None))
        return message is not None

    def run_task(
        name: str, step: _Step, min_intervals: int, max_intervals: int = MAX_IDLE_INTERVALS
    ) -> None:
        """Repeat `step`, at growing intervals while nothing is committed. It receives `is_idle`."""
        intervals, sequence = min_intervals, None
        while not stop.is_set():
            is_idle, sequence = sequence == chain.last_read_sequence, chain.last_read_sequence
            has_failed = run_step(name, functools.partial(step, is_idle))
            backs_off = is_idle and not has_failed and not has_claims
            intervals = min(intervals + 1, max_intervals) if backs_off else min_intervals
            for count in range(1, intervals + 1):
                stop.wait(POLL_INTERVAL_SECONDS)
                if count >= min_intervals and sequence != chain.last_read_sequence:
                    break

    def compact_runs(name: str, level_0_only: bool) -> None:
        while not stop.is_set() and maintenance.compact_once(level_0_only=level_0_only):
            if name in errors:
                return  # So that an earlier error of this task is cleared.

    def build_parent_index(_is_idle: bool) -> None:
        while not stop.is_set() and extend_parent_index(repository, node_index):
            if "parent index" in errors:
                return

    def poll_manifest() -> None:
        nonlocal has_claims
        has_claims = bool(chain.read_newest().compactions)

    scrub = Scrub(repository, node_index, node_count, stop)
    period = -(-node_count // POLLING_NODE_COUNT)
    tasks: list[tuple[str, _Step, int] | tuple[str, _Step, int, int]] = [
        ("metadata scrub", lambda _: scrub.check_metadata(), 1, 1),  # The scrub paces itself.
        ("data scrub", lambda _: scrub.check_packs(), 1, 1),
        ("level 0 compaction", lambda _: compact_runs("level 0 compaction", True), period),
        ("compaction", lambda _: compact_runs("compaction", False), period),
        ("garbage collection", maintenance.collect_if_due, 1),
        ("manifest cleanup", lambda _: maintenance.clean_chain(), 2 * period),
        ("retention", lambda _: maintenance.apply_retention(retention), 2 * period),
        ("parent index", build_parent_index, 2 * period),
        ("integrity check", lambda _: maintenance.check_integrity(), 2 * period),
        ("settings check", lambda _: maintenance.check_retention(retention), 2 * period),
    ]
    # Every task is safe to abandon at any time.
    threads = [threading.Thread(target=run_task, args=task, daemon=True) for task in tasks]
    for thread in threads:
        thread.start()
    while not stop.wait(POLL_INTERVAL_SECONDS):
        run_step("reading the manifest", poll_manifest)
    for thread in threads:
        thread.join()


def _keep_locations(rows: pl.DataFrame, _compaction_id: int) -> tuple[pl.DataFrame, int]:
    return rows, 0
