"""The write barrier, and the snapshots that are taken while it holds."""

import hashlib
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from fidsync.errors import FidsyncError, UnreachableError
from fidsync.source.interface import Barrier
from fidsync.source.lustre import messages
from fidsync.source.lustre.messages import MGS
from fidsync.source.lustre.mounts import SnapshotMounter
from fidsync.source.lustre.routing import Router
from fidsync.source_errors import BarrierConflictError


class LustreBarrier(Barrier, frozen=True):
    start_time: float  # On the monotonic clock.
    targets: list[str]  # Without the unavailable servers.
    repair_state: str  # From before the barrier,
    write_states: dict[str, str]  # as are these, by MDT.


class _Scope(NamedTuple):
    targets: list[str]
    omitted_targets: list[str]
    failed_targets: list[str]  # Omitted for longer than a failover takes.
    repair_state: str
    write_states: dict[str, str]


def read_repair_state(router: Router) -> str:
    """Two results are equal only if LFSCK, which logs no repair, has not run between them."""
    states = router.call_targets(router.metadata_targets, messages.GetRepairState)
    return hashlib.sha256("\n".join(states).encode()).hexdigest()


def read_write_states(router: Router) -> dict[str, str]:
    states = router.call_targets(router.metadata_targets, messages.GetWriteState)
    return dict(zip(router.metadata_targets, states, strict=True))


class BarrierController:
    def __init__(
        self,
        router: Router,
        mounter: SnapshotMounter,
        read_indexes: Callable[[], list[int]],
        failover_timeout_seconds: float,
    ) -> None:
        self.snapshot_barriers: dict[str, LustreBarrier] = {}
        self._router = router
        self._mounter = mounter
        self._read_indexes = read_indexes
        self._failover_timeout_seconds = failover_timeout_seconds
        self._stop_times: dict[str, float] = {}
        self._prepared_scope: _Scope | None = None
        self._last_indexes: list[int] | None = None

    def prepare_barrier(self) -> None:
        self._prepared_scope = None
        self._prepared_scope = self._prepare_targets()

    def freeze(self, timeout_seconds: float) -> LustreBarrier:
        router = self._router
        scope, self._prepared_scope = self._prepared_scope, None
        scope = scope or self._prepare_targets()
        generation = None
        try:
            router.call_targets(
                router.metadata_targets,
                lambda target: messages.StartFlushing(
                    target, scope.failed_targets, timeout_seconds
                ),
            )
            start_time = time.monotonic()
            generation = router.call_target(MGS, messages.Freeze(timeout_seconds))
            indexes = self._read_indexes()
        except BarrierConflictError:  # The other barrier needs the flushing, and ends it.
            raise
        except FidsyncError:
            with suppress(FidsyncError):
                if generation is not None:
                    router.call_target(MGS, messages.Thaw(generation))
                self._stop_flushing()
            raise
        return LustreBarrier(
            generation,
            indexes,
            start_time,
            scope.targets,
            scope.repair_state,
            scope.write_states,
            unavailable_servers=scope.omitted_targets,
            mount_seconds=self._mounter.get_mount_seconds(),
        )

    def create_snapshot(self, name: str, barrier: LustreBarrier) -> None:
        self._router.call_targets(barrier.targets, lambda t: messages.CreateSnapshot(t, name))
        self.snapshot_barriers[name] = barrier

    def thaw(self, barrier: LustreBarrier) -> float | None:
        try:
            indexes = self._read_indexes()
        finally:
            has_held = self._router.call_target(MGS, messages.Thaw(barrier.generation))
        frozen_seconds = time.monotonic() - barrier.start_time
        self._stop_flushing()
        # A target that was added since the preparation can have files, but has no snapshot.
        is_whole = self._router.list_targets() == sorted(
            barrier.targets + barrier.unavailable_servers
        )
        if not (has_held and is_whole) or indexes != barrier.indexes:
            return None
        has_records, self._last_indexes = self._last_indexes not in (None, indexes), indexes
        for name, snapshot_barrier in self.snapshot_barriers.copy().items():
            if snapshot_barrier is barrier:
                # The backup site may mount a snapshot, but not copy the configuration.
                self._router.call_target(MGS, messages.ForkConfiguration(name))
                if has_records:  # Otherwise the window may read nothing.
                    self._mounter.start_mount(name, barrier.unavailable_servers)
        return frozen_seconds

    def _prepare_targets(self) -> _Scope:
        """Clients must not be frozen during handshakes, timeouts or a backlog of destroys."""
        router = self._router
        targets = router.list_targets()
        omitted_targets = router.list_unreachable_targets(targets)
        if missing_targets := set(omitted_targets).intersection(router.metadata_targets):
            raise UnreachableError(f"no reachable agent has mounted {min(missing_targets)}")
        if not any(name.startswith("OST") for name in set(targets).difference(omitted_targets)):
            raise UnreachableError("no reachable agent has mounted any OST")
        # A deactivated MDT replays nothing, so the OST's recovery then lasts until its timeout.
        now = time.monotonic()
        self._stop_times = {target: self._stop_times.get(target, now) for target in omitted_targets}
        cutoff_time = now - self._failover_timeout_seconds
        failed_targets = [t for t in omitted_targets if self._stop_times[t] <= cutoff_time]
        router.call_targets(
            router.metadata_targets, lambda target: messages.DrainQueues(target, failed_targets)
        )
        targets = sorted(set(targets).difference(omitted_targets))
        states = read_repair_state(router), read_write_states(router)
        return _Scope(targets, omitted_targets, failed_targets, *states)

    def _stop_flushing(self) -> None:
        """An agent that misses this stops at the barrier's timeout."""
        self._router.call_reachable_targets(self._router.metadata_targets, messages.StopFlushing)
