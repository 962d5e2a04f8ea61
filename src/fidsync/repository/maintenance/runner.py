"""The background work of a receiver: retention, compaction, repacking and garbage collection.

Every receiver compacts and scrubs packs, and the leader runs the other tasks. Each task is safe
beside any number of others, so two leaders only waste work.
"""

import contextlib
import functools
import logging
import threading
import time
from collections import Counter
from collections.abc import Callable, Set

import polars as pl

from fidsync import telemetry
from fidsync.background import ErrorSet, start_loop
from fidsync.config import RetentionConfig, ScrubConfig
from fidsync.errors import ConfigurationError, CorruptDataError, FidsyncError
from fidsync.repository.commits.publication import RESERVATION_SECONDS
from fidsync.repository.format.manifest import (
    Compaction,
    Manifest,
    cancel_reservation,
    close_writers,
)
from fidsync.repository.liveness import AgeTracker
from fidsync.repository.maintenance.claims import (
    ClaimKey,
    cancel_claims,
    list_claims,
    read_heartbeat,
)
from fidsync.repository.maintenance.collector import CollectionStats, Collector
from fidsync.repository.maintenance.compaction import (
    CLAIM_TIMEOUT_SECONDS,
    CompactionJob,
    LocalCommitter,
    MergeRequest,
)
from fidsync.repository.maintenance.deletions import DeletedFiles
from fidsync.repository.maintenance.entry_count import correct_entry_count
from fidsync.repository.maintenance.ledger import LedgerInvalidError
from fidsync.repository.maintenance.levels import FIRST_SORTED_LEVEL, MergeScope
from fidsync.repository.maintenance.parent_index import extend_parent_index
from fidsync.repository.maintenance.repack import Repacker, RepackGoal
from fidsync.repository.maintenance.reports import report_damage
from fidsync.repository.maintenance.scrub import Scrub
from fidsync.repository.mass_changes.detector import (
    detect_mass_changes,
    measure_detection_lag,
    protect_examined_points,
)
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import (
    commit_longer_retention,
    describe_shorter_retention,
    prune_points,
)
from fidsync.repository.store.base import ObjectMissingError, StoreError
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.repository.store.reserve import FULL_MARKER_KEY, StoreFullError

POLL_INTERVAL_SECONDS = 1.0
# A task of the leader waits until it has used only this share of the time, up to a limit.
TASK_TIME_FRACTION = 0.03
MAX_TASK_INTERVALS = 10  # In poll intervals,
MAX_RETRY_INTERVALS = 60  # as is the longest delay of a task that keeps failing,
FULL_DISK_INTERVALS = 30  # and the time for which a full disk stops the moving of data.
MAX_DELETION_RUN_COUNT = 256
MAX_DETECTOR_FAILURES = 10  # Consecutive ones, after which retention stops waiting for it.
MAX_RETENTION_LAG_SECONDS = 600
LAG_CHECK_INTERVAL_SECONDS = 60
_MERGE_THREAD_COUNT = 2  # One computes while the other waits for the store.

logger = logging.getLogger(__name__)


class Maintenance:
    """The tasks of one process. `node_index` is None for a command or a merge process."""

    def __init__(
        self,
        repository: Repository,
        node_index: int | None,
        stop: threading.Event,
        committer: LocalCommitter | None = None,
    ) -> None:
        self._committer = committer or LocalCommitter(repository)
        self._repository = repository
        self._node_index = node_index
        self._stop = stop
        self._repacker = Repacker(repository.store)
        self._deleted_files = DeletedFiles(repository)
        self._deletion_run_keys: tuple[str, ...] = ()
        self._manifest_collector = Collector(repository)
        self._data_collector = Collector(repository)
        self._claim_ages = AgeTracker[tuple[ClaimKey, int]]()
        self._collected_sequence: int | None = None
        self._next_move_time = 0.0
        self._fenced_held_bytes = 0
        self._full_manifest: Manifest | None = None  # From a failed upload to the next publication.
        self._detector_failure_count = 0
        self._lag_check_time = time.monotonic() + LAG_CHECK_INTERVAL_SECONDS
        self._has_recorded_retention = self._has_valid_settings = False
        self._start_sequence = repository.chain.last_read_sequence
        self._damaged_inputs: tuple[Set[str], FidsyncError] | None = None

    def compact_once(
        self, scope: MergeScope = MergeScope.ALL, *, pruned: Manifest | None = None
    ) -> bool:
        """Run the most urgent compaction. Return False if none is needed.

        The points that were pruned up to the manifest `pruned` are reclaimed without a rate limit.
        So are all pruned points while the repository is full.
        """
        pruned = pruned or self._full_manifest
        request = MergeRequest(
            node_index=self._node_index,
            scope=scope,
            repack_run_keys=self._repacker.goal.run_keys,
            deletion_run_keys=self._deletion_run_keys,
            prune_position=(pruned.prune_clock_ns, pruned.prune_point_id) if pruned else None,
        )
        if not (claim := self._committer.claim_merge(request)):
            return False
        job = CompactionJob(self._repository, claim, self._committer)
        # Lookups slow down while level 0 waits, so its merges copy no file data.
        moves_data = (
            job.merge.output_level >= FIRST_SORTED_LEVEL
            and time.monotonic() >= self._next_move_time
        )
        repack_rows = functools.partial(self._repacker.repack_rows, job.base_runs)
        try:
            job.execute(
                repack_rows if moves_data else _keep_locations,
                self._stop,
                coalesces=moves_data,
                applies_resets=not job.input_keys.isdisjoint(self._deletion_run_keys),
            )
        except (CorruptDataError, ObjectMissingError) as error:
            self._damaged_inputs = job.input_keys, error
            raise
        except StoreFullError:
            self._next_move_time = time.monotonic() + FULL_DISK_INTERVALS * POLL_INTERVAL_SECONDS
            job.cancel_claim()  # Its outputs become garbage.
            raise
        self._repacker.discard_runs(job.input_keys)
        self._deletion_run_keys = tuple(
            k for k in self._deletion_run_keys if k not in job.input_keys
        )
        return True

    def collect_garbage(self, *, lists_all: bool = False, is_idle: bool = True) -> CollectionStats:
        """Make one pass. While commits continue, `is_idle` is false and saves one more."""
        if is_idle:
            with contextlib.suppress(StoreError):  # A full disk must not prevent collection.
                if self._node_index is None:  # A command must free the space at once.
                    self._repository.chain.commit(cancel_reservation)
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

    def maintain_space(self) -> None:
        """Collect garbage, and keep the reserve of a directory repository."""
        store, sequence = self._repository.store, self._repository.chain.last_read_sequence
        newest = self._repository.chain.read_recent(POLL_INTERVAL_SECONDS)
        is_still_full = self._full_manifest and self._full_manifest.position == newest.position
        self._full_manifest = newest if is_still_full or store.list_keys(FULL_MARKER_KEY) else None
        stats = self.collect_garbage(is_idle=sequence == self._collected_sequence)
        self._collected_sequence = sequence
        if stats.ledger:
            live_bytes = sum(segment.live_bytes for segment in stats.ledger.state.segments)
            store.reserve_space(live_bytes, self._measure_largest_table(newest))
            # If the same bytes are still held after a fence, a reader holds them.
            held_bytes = sum(segment.held_bytes for segment in stats.ledger.state.segments)
            if held_bytes != self._fenced_held_bytes and (not held_bytes or self._fence_if_full()):
                self._fenced_held_bytes = held_bytes

    def _measure_largest_table(self, manifest: Manifest) -> int:
        byte_counts = Counter[str]()
        with contextlib.suppress(*LOSS_ERRORS):  # Its pages may have been collected.
            for run in self._repository.catalog.list_runs(manifest):
                byte_counts[run.table] += run.size
        return max(byte_counts.values(), default=0)

    def apply_retention(self, configured: RetentionConfig) -> None:
        """Prune by the recorded policy, which `configured` can only extend.

        A point stays until its successors have been examined for mass changes.
        """
        repository = self._repository
        retention = self._record_retention(configured)
        try:
            may_prune = detect_mass_changes(repository)
        except Exception:
            # A failure that persists must not fill the repository.
            self._detector_failure_count += 1
            if self._detector_failure_count >= MAX_DETECTOR_FAILURES:
                prune_points(repository, retention, may_prune=protect_examined_points(repository))
            raise
        self._detector_failure_count = 0
        try:
            with contextlib.suppress(*LOSS_ERRORS):  # The scrub reports it.
                self._deleted_files.sample_new_points()
        finally:  # The sample is only a hint.
            prune_points(repository, retention, may_prune=may_prune)
        with contextlib.suppress(*LOSS_ERRORS):
            keys = [*self._deleted_files.take_reclaimable_runs(), *self._deletion_run_keys]
            runs = repository.catalog.list_runs(repository.chain.read_newest()) if keys else ()
            live_keys = {run.object_key for run in runs}
            keys = [key for key in dict.fromkeys(keys) if key in live_keys]
            self._deletion_run_keys = tuple(keys[:MAX_DELETION_RUN_COUNT])

    def check_retention_lag(self) -> None:
        """Raise an error for as long as retention is more than its limit behind.

        Each pass starts with the examination, so that also falls behind if a pruning never ends.
        """
        if time.monotonic() >= self._lag_check_time:
            if (seconds := measure_detection_lag(self._repository)) > MAX_RETENTION_LAG_SECONDS:
                raise FidsyncError(
                    f"retention is {seconds / 60:,.0f} min behind; later points are neither "
                    "examined for mass changes nor pruned"
                )
            self._lag_check_time = time.monotonic() + LAG_CHECK_INTERVAL_SECONDS

    def check_settings(self, configured: RetentionConfig) -> None:
        """Raise an error for as long as the recorded policy overrides `configured`."""
        if not self._has_valid_settings:
            if message := describe_shorter_retention(
                self._record_retention(configured), configured
            ):
                raise ConfigurationError(message)
            self._has_valid_settings = True

    def _record_retention(self, configured: RetentionConfig) -> RetentionConfig:
        """Extend the policy only once, because `prune --save-retention` can shorten it later."""
        chain = self._repository.chain
        if not self._has_recorded_retention:
            commit_longer_retention(self._repository, configured)
            self._has_recorded_retention = True
        return chain.read_newest().retention or configured

    def clean_chain(self) -> None:
        """Cancel abandoned compactions and reservations, and delete old manifests."""
        self._manifest_collector.delete_old_manifests()
        # Reading the heartbeats within the commit would make it lose every conflict under load.
        store, claims = self._repository.store, list_claims(self._repository.chain.read_newest())
        reads = (functools.partial(read_heartbeat, store, key) for key in claims)
        ages = self._claim_ages.measure_ages(
            zip(claims, store.call_concurrently(*reads), strict=True)
        )
        abandoned_keys = {
            key
            for (key, _), age in ages.items()
            if age > CLAIM_TIMEOUT_SECONDS or self._precedes_restart(claims[key])
        }

        def update(manifest: Manifest) -> Manifest:
            point, clock_ns = manifest.last_point, self._repository.chain.read_clock()
            if point and clock_ns - point.clock_ns > RESERVATION_SECONDS * 1e9:
                manifest = cancel_reservation(manifest)
            return cancel_claims(manifest, abandoned_keys)

        self._repository.chain.commit(update)

    def check_integrity(self, is_leader: bool = True) -> None:
        """Raise an error for as long as damage that compaction found remains."""
        repository = self._repository
        max_age_seconds = MAX_TASK_INTERVALS * POLL_INTERVAL_SECONDS
        manifest = repository.chain.read_recent(max_age_seconds) if is_leader else None
        if self._damaged_inputs:
            _, runs = repository.chain.apply_to_newest(repository.catalog.list_runs)
            if self._damaged_inputs[0] <= {run.object_key for run in runs}:
                raise CorruptDataError(f"{self._damaged_inputs[1]}; run `fidsync verify`")
            self._damaged_inputs = None
        if manifest and manifest.unmatched_delete_count:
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

    def _precedes_restart(self, claim: Compaction) -> bool:
        is_own = self._node_index is not None and claim.node_index == self._node_index
        return is_own and claim.compaction_id <= self._start_sequence


def run_maintenance(
    repository: Repository,
    retention: RetentionConfig,
    node_index: int,
    node_count: int,
    stop: threading.Event,
    report_error: Callable[[str | None], None],
    poll_leadership: Callable[[], bool] = lambda: True,
    committer: LocalCommitter | None = None,
    scrub_settings: ScrubConfig | None = None,
) -> None:
    """Run until `stop` is set. `report_error` receives the current error, or None once it ends."""
    maintenance = Maintenance(repository, node_index, stop, committer)
    errors, is_leader = ErrorSet(report_error), False

    def start_task(
        name: str, step: Callable[[], object], is_shared: bool, is_paced: bool
    ) -> threading.Thread:
        def run_step() -> None:
            start_time = time.monotonic()
            with telemetry.measure("maintenance", name):
                if is_leader or not is_shared:
                    step()
            errors.set_error(name, None)
            seconds = (time.monotonic() - start_time) / TASK_TIME_FRACTION * is_paced
            seconds = min(seconds, MAX_TASK_INTERVALS * POLL_INTERVAL_SECONDS)
            stop.wait(start_time + seconds - POLL_INTERVAL_SECONDS - time.monotonic())

        return start_loop(
            name,
            run_step,
            POLL_INTERVAL_SECONDS,
            stop=stop,
            initial_delay_seconds=POLL_INTERVAL_SECONDS,
            max_delay_seconds=MAX_RETRY_INTERVALS * POLL_INTERVAL_SECONDS,
            report_error=functools.partial(errors.set_error, name),
        )

    def repeat_step(name: str, step: Callable[[], bool]) -> Callable[[], None]:
        def run_steps() -> None:
            while not stop.is_set() and step():
                if errors.has_error(name):
                    return  # So that an earlier error of this task is cleared.

        return run_steps

    scrub = Scrub(repository, node_count, stop, (scrub_settings or ScrubConfig()).period_seconds)
    repeated_steps: dict[str, Callable[[], bool]] = {
        "level 0 compaction": functools.partial(maintenance.compact_once, MergeScope.WINDOWS),
        "compaction": maintenance.compact_once,
        "parent index": functools.partial(extend_parent_index, repository, node_index),
    }
    steps = {name: repeat_step(name, step) for name, step in repeated_steps.items()}
    # The name, the step, whether only the leader runs it, and whether its duration paces it.
    tasks: list[tuple[str, Callable[[], object], bool, bool]] = [
        ("level 0 compaction", steps["level 0 compaction"], False, False),
        ("compaction", steps["compaction"], False, False),
        ("data scrub", lambda: scrub.check_packs(repairs_points=is_leader), False, False),
        ("settings check", lambda: maintenance.check_settings(retention), False, True),
        ("metadata scrub", scrub.check_metadata, True, False),
        ("garbage collection", maintenance.maintain_space, True, True),
        ("manifest cleanup", maintenance.clean_chain, True, True),
        ("retention", lambda: maintenance.apply_retention(retention), True, True),
        ("retention check", maintenance.check_retention_lag, True, True),
        ("parent index", steps["parent index"], True, True),
        ("entry count", lambda: correct_entry_count(repository, stop), True, True),
        ("integrity check", lambda: maintenance.check_integrity(is_leader), False, True),
    ]
    # Every task is safe to abandon at any time.
    threads = [start_task(*task) for task in tasks]
    while True:
        is_leader = poll_leadership()
        if stop.wait(POLL_INTERVAL_SECONDS):
            break
    for thread in threads:
        thread.join()


def run_merges(
    repository: Repository,
    stop: threading.Event,
    report_error: Callable[[str | None], None],
    committer: LocalCommitter,
) -> None:
    """Run only the merges that make lookups cheaper, until `stop` is set. For further processes."""
    maintenance, errors = Maintenance(repository, None, stop, committer), ErrorSet(report_error)

    def merge_once() -> bool:
        try:
            return maintenance.compact_once(MergeScope.OVERLAPS)
        finally:
            report_damage(repository)  # This process has no scrub that would take its failed keys.

    def merge_runs(name: str) -> None:
        while not stop.is_set() and merge_once():
            errors.set_error(name, None)
        errors.set_error(name, None)

    interval_seconds = _MERGE_THREAD_COUNT * POLL_INTERVAL_SECONDS
    threads = [
        start_loop(
            name := f"merge thread {index}",
            functools.partial(merge_runs, name),
            interval_seconds,
            stop=stop,
            initial_delay_seconds=(index + 1) * POLL_INTERVAL_SECONDS,
            max_delay_seconds=MAX_RETRY_INTERVALS * POLL_INTERVAL_SECONDS,
            report_error=functools.partial(errors.set_error, name),
        )
        for index in range(_MERGE_THREAD_COUNT)
    ]
    for thread in threads:
        thread.join()


def _keep_locations(rows: pl.DataFrame, _compaction_id: int) -> tuple[pl.DataFrame, int]:
    return rows, 0
