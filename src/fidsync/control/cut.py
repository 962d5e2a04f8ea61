"""Takes consistent cuts, and limits the share of time for which they freeze the source."""

import logging
import math
import random
import statistics
import sys
import time
import uuid
from collections import deque
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple, TypeVar

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync import telemetry
from fidsync.config import ReplicationConfig
from fidsync.control.flags import SummaryStore
from fidsync.control.rollback import list_absent_rollbacks, record_cut, record_rollback
from fidsync.control.segments import require_consumer
from fidsync.repository.format.position import Cut
from fidsync.rpc.cancellation import delay_cancellation
from fidsync.source.interface import Barrier, Consumer, Shard, Source
from fidsync.source_errors import (
    BarrierConflictError,
    BarrierError,
    ConsumerMissingError,
    create_rollback_error,
)

logger = logging.getLogger(__name__)

T = TypeVar("T")

_INTERVAL_MARGIN = 1.1  # The mean of past barriers underestimates the next one if load rises.
_MIN_CLIPPED_INTERVAL_SECONDS = 10.0
_MAX_MOUNT_SHARE = 0.5  # Of the interval. A window needs the rest for its data and its walk.
_FAILED_BARRIER_BACKOFF_FACTOR = 3
_MAX_CLOCK_SKEW_NS = 10 * 10**9
_BUDGET_PERIOD_SECONDS = 900.0  # Frozen time that was not used for this long is not saved.
_SLOT_COUNT = 16
_MAX_TRIAL_AGE_NS = 3600 * 10**9


def compute_cut_interval(
    barrier_durations: Collection[float], mount_seconds: float, settings: ReplicationConfig
) -> float:
    intervals = [duration / settings.max_frozen_fraction for duration in barrier_durations]
    # Unclipped, one slow barrier would mean minutes without a recovery point.
    limit = max(3 * statistics.median_low(intervals), _MIN_CLIPPED_INTERVAL_SECONDS)
    interval = _INTERVAL_MARGIN * statistics.fmean(min(value, limit) for value in intervals)
    return max(interval, mount_seconds / _MAX_MOUNT_SHARE, settings.min_interval_seconds)


def format_trial_name(consumer: str, time_ns: int) -> str:
    """Return the name of a snapshot of `fidsync check`, which coordinators keep for an hour."""
    return f"{consumer}_check-{time_ns:016x}_0"


class FreezeBudget:
    """A token bucket of frozen seconds. It also limits failed barriers and clipped slow ones."""

    def __init__(self, max_frozen_fraction: float) -> None:
        self.due_time = -math.inf  # From when the barriers so far are within the budget.
        self._fraction = max_frozen_fraction

    def charge_barrier(self, start_time: float, frozen_seconds: float) -> None:
        # A barrier before the due time was requested by the operator, and replaces the debt.
        due_time = min(max(self.due_time, start_time - _BUDGET_PERIOD_SECONDS), start_time)
        self.due_time = due_time + frozen_seconds / self._fraction


def retry_barrier_conflicts(function: Callable[[], T], timeout_seconds: float) -> T:
    """Repeat `function` while another barrier is active, as that of `fidsync check --time-cut`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return function()
        except BarrierConflictError:
            if time.monotonic() >= deadline:
                raise
        time.sleep(random.uniform(0, timeout_seconds / 10))  # Both requests can have failed.


class _RecheckMark(NamedTuple):
    recheck_index: int
    consumer: Consumer
    boot_id: str


class CutResult(NamedTuple):
    cut: Cut
    cleared_indexes: list[int]
    unlogged_fids: BitMap64 | None  # Changed without a record since the previous cut, if known.
    rolled_back_servers: frozenset[str] = frozenset()
    all_open_fids: BitMap64 = BitMap64()  # Also those without a known write.
    lacks_records: bool = False  # Entries or attributes may have changed without a record.


class SourceController:
    """The coordinator's operations on the whole source: cuts, snapshots and clears."""

    def __init__(self, source: Source, settings: ReplicationConfig) -> None:
        self.next_cut_time = 0.0  # On the monotonic clock.
        self.cut_interval_seconds = settings.min_interval_seconds
        self.shard_names = [shard.name for shard in source.shards]
        self._source = source
        self._settings = settings
        self._consumer = settings.consumer
        self._snapshot_prefix = f"{settings.consumer}-"
        self._barrier_durations: deque[float] = deque(maxlen=9)
        self._max_barrier_seconds = 0.0  # Includes failed barriers.
        self._budget = FreezeBudget(settings.max_frozen_fraction)
        self._slots = list(range(_SLOT_COUNT))  # The least recently used is first.
        self._used_slots: set[str] = set()
        self._executor = ThreadPoolExecutor(len(source.shards))

    def register_consumer(self) -> None:
        self._map_shards(lambda _, shard: shard.register_consumer(self._consumer))

    def generate_snapshot_name(self) -> str:
        slot = next((s for s in self._slots if str(s) not in self._used_slots), len(self._slots))
        self._slots = [*(other for other in self._slots if other != slot), slot]
        return f"{self._snapshot_prefix}{uuid.uuid4().hex[-16:]}_{slot}"

    @telemetry.measure("step", "cut")
    def take_cut(
        self,
        snapshot_name: str,
        previous: Cut | None,
        accepts_rollback: bool = False,
        start_scan: Callable[[Cut], None] = lambda _: None,
        is_previous_published: bool = True,
    ) -> CutResult:
        """`start_scan` gets the cut after its barrier, without the changes that have no record."""
        self.next_cut_time = 0.0  # A cut that fails before its barrier can be repeated at once.

        old_shard_names = previous.shard_names if previous else []
        previous = previous.align_shards(self.shard_names) if previous else None
        self._source.prepare_barrier()
        # The order matters. A time-only change is unlogged if its file has had a record since
        # the last clear, and a write is unlogged always. After the repeated clear, each such
        # file has a record past the carry index or is in the list of open files.
        recheck_marks = self._map_shards(self._set_recheck_mark)
        boot_ids = [mark.boot_id for mark in recheck_marks]
        # A rollback would be recorded against `previous`, and be missed if that is never published.
        if previous and not is_previous_published and boot_ids != previous.boot_ids:
            raise BarrierError("a metadata server restarted during a window")
        all_open_fids = open_fids = self._source.list_open_files()

        time_ns, start_monotonic_ns = time.time_ns(), time.monotonic_ns()
        barrier = retry_barrier_conflicts(
            partial(self.create_snapshot, snapshot_name), self._settings.max_barrier_timeout_seconds
        )
        indexes, unavailable_servers = barrier.indexes, sorted(barrier.unavailable_servers)
        logger.info(
            "cut taken",
            extra={
                "snapshot_name": snapshot_name,
                "indexes": indexes,
                "start_monotonic_ns": start_monotonic_ns,
                "end_monotonic_ns": time.monotonic_ns(),
            },
        )
        # Hide skew between senders, but do not perpetuate the time of a clock that had jumped.
        if previous and 0 <= previous.time_ns - time_ns < _MAX_CLOCK_SKEW_NS:
            time_ns = previous.time_ns + 1000
        cut = Cut(
            snapshot_name=snapshot_name,
            time_ns=time_ns,
            shard_names=self.shard_names,
            indexes=indexes,
            recheck_indexes=[mark.recheck_index for mark in recheck_marks],
            registration_ids=[mark.consumer.registration_id for mark in recheck_marks],
            boot_ids=boot_ids,
            open_fids=BitMap64(),
            unlogged_cursor=b"",
        )
        start_scan(cut)

        # Without a consumer a shard logs nothing, and its indexes show no gap.
        logs = self._map_shards(lambda _, shard: shard.get_log_state(self._consumer))
        registration_ids = [require_consumer(log, self._consumer).registration_id for log in logs]
        if [log.boot_id for log in logs] != boot_ids:
            raise BarrierError("a metadata server restarted during a cut")
        if registration_ids != cut.registration_ids:
            raise ConsumerMissingError(f"consumer {self._consumer!r} was deregistered during a cut")
        marks = self._map_shards(partial(record_cut, self._consumer, previous, indexes))
        unlogged = self._source.list_unlogged_changes(
            previous.unlogged_cursor if previous else None, snapshot_name
        )
        rolled_back = frozenset(unlogged.rolled_back_servers).union(
            name for name, mark in zip(self.shard_names, marks, strict=True) if mark.is_rolled_back
        )
        unavailable_servers = sorted(unavailable_servers + unlogged.failed_servers)
        absent_names: set[str] = set()
        if previous:
            arguments = self._source, self._consumer, previous
            absent_names = list_absent_rollbacks(*arguments, unavailable_servers)
            if rolled_back:
                record_rollback(*arguments, rolled_back | absent_names)
        refused_names = (rolled_back | absent_names) - set(
            previous.accepted_servers if previous else ()
        )
        if refused_names and not accepts_rollback:
            raise create_rollback_error(", ".join(sorted(refused_names)))
        for shard in self._source.shards:
            if shard.name in rolled_back:  # Its flags can describe the records that it lost.
                SummaryStore(shard, self._consumer).delete_summaries(sys.maxsize)
        unlogged_fids = unlogged.partial_fids if unlogged.failed_servers else unlogged.fids
        if absent_names.intersection(old_shard_names):
            unlogged_fids = None  # The share of a retired metadata server is unknown.
        # A retired storage server's share is compared by hash, which a full walk would not do.
        rolled_back |= absent_names.difference(old_shard_names, unavailable_servers)
        if previous and unlogged_fids is not None:
            # A server that has stopped cannot say which open files it has received writes for.
            if unavailable_servers:
                snapshot = self._source.open_snapshot(snapshot_name, unavailable_servers)
                unlogged_fids = unlogged_fids | snapshot.select_unavailable(open_fids)
            open_fids = open_fids & (unlogged_fids | previous.open_fids)
        elif not previous:
            open_fids = BitMap64()
        cut = replace(
            cut,
            cut_counts=dict(enumerate(mark.cut_count for mark in marks)),
            unavailable_servers=unavailable_servers,
            accepted_servers=sorted(absent_names.intersection(unavailable_servers)),
            retired_servers=sorted(self._source.list_retired_servers()),
            open_fids=open_fids,
            unlogged_cursor=unlogged.cursor,
        )
        cleared_indexes = [point.consumer.position for point in recheck_marks]
        return CutResult(
            cut, cleared_indexes, unlogged_fids, rolled_back, all_open_fids, unlogged.lacks_records
        )

    @telemetry.measure("step", "clear")
    def clear_logs(self, published: Cut, end_indexes: dict[str, int]) -> None:
        """Clear the records up to `end_indexes`, and what else a published cut makes obsolete."""
        published_indexes = published.indexes_by_shard

        def clear_log(_position: int, shard: Shard) -> None:
            if end_index := end_indexes.get(shard.name, 0):  # Index 0 would clear every record.
                shard.clear_records(self._consumer, end_index)
            # Above the backlog cap, `pending` rows take the place of the summaries.
            if self._settings.clear_above_cap:
                end_index = published_indexes.get(shard.name, 0)
            SummaryStore(shard, self._consumer).delete_summaries(end_index)

        self._map_shards(clear_log)
        logger.info("records cleared", extra={"end_indexes": list(end_indexes.values())})
        self._source.release_unlogged_changes(published.unlogged_cursor)

    def destroy_snapshots(self, retained_names: Collection[str] = ()) -> set[str]:
        """Destroy this consumer's other snapshots, and return the retained ones that exist."""
        all_names = self._source.list_snapshots()
        names = {name for name in all_names if name.startswith(self._snapshot_prefix)}
        self._used_slots = {name.rpartition("_")[2] for name in retained_names}
        first_name = format_trial_name(self._consumer, 0)
        last_name = format_trial_name(self._consumer, time.time_ns() - _MAX_TRIAL_AGE_NS)
        names.update(name for name in all_names if first_name <= name <= last_name)
        for name in names.difference(retained_names):
            self._source.destroy_snapshot(name)
        return names.intersection(retained_names)

    def _set_recheck_mark(self, _shard_index: int, shard: Shard) -> _RecheckMark:
        log = shard.get_log_state(self._consumer)
        consumer = require_consumer(log, self._consumer)
        if consumer.position == consumer.origin_index:
            # No clear can be repeated, so the FIDs of all records are checked again.
            return _RecheckMark(consumer.position, consumer, log.boot_id)
        shard.clear_records(self._consumer, consumer.position)
        return _RecheckMark(log.current_index, consumer, log.boot_id)

    def create_snapshot(self, name: str) -> Barrier:
        settings = self._settings
        timeout_seconds = max(
            settings.barrier_timeout_seconds,
            min(3 * self._max_barrier_seconds, settings.max_barrier_timeout_seconds),
        )
        # A cancelled call would omit the thaw, and clients would wait for the timeout.
        with delay_cancellation(timeout_seconds):
            return self._run_barrier(name, timeout_seconds)

    def _run_barrier(self, name: str, timeout_seconds: float) -> Barrier:
        start_time = time.monotonic()
        barrier = frozen_seconds = None
        try:
            barrier = self._source.freeze(timeout_seconds, name)
            self._source.create_snapshot(name, barrier)
        finally:
            duration = time.monotonic() - start_time
            self._max_barrier_seconds = max(self._max_barrier_seconds, duration)
            charged_seconds = timeout_seconds  # If the thaw fails, clients wait for the expiry.
            try:
                frozen_seconds = self._source.thaw(barrier) if barrier else None
                charged_seconds = frozen_seconds or min(
                    time.monotonic() - start_time, timeout_seconds
                )
            finally:
                self._budget.charge_barrier(start_time, charged_seconds)
                telemetry.add_count("frozen", seconds=charged_seconds)
                retry_time = start_time + _FAILED_BARRIER_BACKOFF_FACTOR * duration
                self.next_cut_time = max(retry_time, self._budget.due_time)
        if frozen_seconds is None:
            raise BarrierError(f"barrier did not hold; its timeout was {timeout_seconds:.1f} s")
        self._barrier_durations.append(frozen_seconds)
        # A single barrier may be an outlier, which a second value lets the median clip.
        durations = (
            self._barrier_durations if len(self._barrier_durations) > 1 else [0, frozen_seconds]
        )
        assert barrier is not None
        self.cut_interval_seconds = compute_cut_interval(
            durations, barrier.mount_seconds, self._settings
        )
        self.next_cut_time = max(start_time + self.cut_interval_seconds, self._budget.due_time)
        return barrier

    def _map_shards(self, function: Callable[[int, Shard], T]) -> list[T]:
        shards = self._source.shards
        return list(self._executor.map(function, range(len(shards)), shards))
