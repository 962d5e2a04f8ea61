"""The background work of a receiver: retention, compaction, repacking and garbage collection.

Every receiver runs every task. They coordinate only through the manifest chain, so any one of them
can do all the work.
"""

import itertools
import logging
import threading
import time
from collections.abc import Callable, Set
from typing import TypeVar

import polars as pl

from fidsync.config import RetentionConfig
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.format.manifest import Compaction, Manifest
from fidsync.repository.format.runs import Run
from fidsync.repository.liveness import AgeTracker
from fidsync.repository.maintenance.collector import CollectionStats, Collector
from fidsync.repository.maintenance.compaction import (
    CLAIM_TIMEOUT_SECONDS,
    CompactionJob,
    cancel_claims,
)
from fidsync.repository.maintenance.levels import (
    FIRST_SORTED_LEVEL,
    Merge,
    ReclaimGoal,
    choose_merge,
)
from fidsync.repository.maintenance.repack import Repacker
from fidsync.repository.maintenance.retention import prune_points
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError

POLL_INTERVAL_SECONDS = 1.0
COLLECTION_TIME_FRACTION = 0.1  # Of one thread, over all receivers.

logger = logging.getLogger(__name__)

T = TypeVar("T")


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
        self._claim_ages = AgeTracker[Compaction]()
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
        repacks = job.merge.output_level >= FIRST_SORTED_LEVEL
        try:
            job.execute(self._repacker.repack_rows if repacks else _keep_locations, self._stop)
        except (CorruptDataError, ObjectMissingError) as error:
            self._damaged_inputs = job.input_keys, error
            raise
        self._repacker.discard_runs(job.input_keys)
        return True

    def collect_garbage(self) -> CollectionStats:
        return self._data_collector.delete_unreferenced_data(self._repacker, self._stop)

    def clean_chain(self) -> None:
        """Cancel abandoned compactions and delete old manifests."""

        def update(manifest: Manifest) -> Manifest:
            abandoned_ids = {
                claim.compaction_id
                for claim, age in self._claim_ages.measure_ages(manifest.compactions).items()
                if age > CLAIM_TIMEOUT_SECONDS or self._precedes_restart(claim)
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
        for round_index in itertools.count():
            has_progress = round_index == 0
            while self.compact_once(pruned=pruned):
                has_progress = True
                self.clean_chain()
            deleted_count += self.collect_garbage().deleted_count
            if not (has_progress and self._repacker.goal.pack_keys):
                break
        return deleted_count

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
) -> None:
    """Run until `stop` is set. `report_error` receives the current error, or None once it ends."""
    maintenance = Maintenance(repository, node_index, stop)
    errors: dict[str, str] = {}
    errors_lock = threading.Lock()

    def run_step(name: str, step: Callable[[], T]) -> T | None:
        result, message = None, None
        try:
            result = step()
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
        return result

    def compact_continuously(name: str, level_0_only: bool) -> None:
        while not stop.is_set():
            if not run_step(name, lambda: maintenance.compact_once(level_0_only=level_0_only)):
                stop.wait(POLL_INTERVAL_SECONDS)

    def collect_continuously() -> None:
        delay_seconds = POLL_INTERVAL_SECONDS * (node_index + 1)
        while not stop.wait(delay_seconds):
            start_time = time.monotonic()
            result = (
                run_step("garbage collection", maintenance.collect_garbage) or CollectionStats()
            )
            # Deletion is not rate-limited, or garbage could accumulate faster than it is deleted.
            search_seconds = time.monotonic() - start_time - result.deletion_seconds
            interval_seconds = search_seconds / COLLECTION_TIME_FRACTION
            delay_seconds = max(interval_seconds, POLL_INTERVAL_SECONDS) * node_count

    threads = [
        threading.Thread(target=compact_continuously, args=["level 0 compaction", True]),
        threading.Thread(target=compact_continuously, args=["compaction", False]),
        threading.Thread(target=collect_continuously),
    ]
    for thread in threads:
        thread.daemon = True  # Every task is safe to abandon at any time.
        thread.start()
    while not stop.is_set():
        run_step("manifest cleanup", maintenance.clean_chain)
        run_step("retention", lambda: prune_points(repository, retention))
        run_step("integrity check", maintenance.check_integrity)
        stop.wait(2 * POLL_INTERVAL_SECONDS)
    for thread in threads:
        thread.join()


def _keep_locations(rows: pl.DataFrame, _compaction_id: int) -> tuple[pl.DataFrame, int]:
    return rows, 0
