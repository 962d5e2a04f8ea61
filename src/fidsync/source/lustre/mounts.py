"""Starts a snapshot as a read-only file system. Every step is idempotent."""

import statistics
import threading
import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future

from fidsync.errors import UnreachableError
from fidsync.source.lustre import messages
from fidsync.source.lustre.messages import MGS, ROOT_TARGET
from fidsync.source.lustre.routing import Router
from fidsync.source_errors import SnapshotMissingError

_RESTART_TIMEOUT_SECONDS = 30.0  # After this, a new cut without the OST is the faster way.
_RETRY_SECONDS = 1.0


class SnapshotMounter:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._lock = threading.Lock()
        self._mounts: dict[str, Future[None]] = {}
        self._mount_durations: deque[float] = deque(maxlen=5)

    def get_mount_seconds(self) -> float:
        """Return the median duration of the last background mounts, or 0 before the first."""
        return statistics.median_low(self._mount_durations.copy() or [0.0])

    def start_mount(self, name: str, omitted_targets: Sequence[str]) -> None:
        """Mount the snapshot in the background. A read repeats whatever fails."""

        def mount_snapshot() -> None:
            start_time = time.monotonic()
            self._router.call_reachable_clients(self.mount_targets(name, omitted_targets))
            self._mount_durations.append(time.monotonic() - start_time)

        self._router.executor.submit(mount_snapshot)

    def mount_targets(self, name: str, omitted_targets: Sequence[str]) -> messages.MountClient:
        """Return the request that mounts a client. Concurrent calls share their work."""
        with self._lock:
            self._mounts = {key: mount for key, mount in self._mounts.items() if not mount.done()}
            if (mount := self._mounts.get(name)) is None:
                mount = self._router.executor.submit(self._mount_targets, name, omitted_targets)
                self._mounts[name] = mount
        mount.result()
        return messages.MountClient(name, sorted({*omitted_targets, *self._router.retired_targets}))

    def _mount_targets(self, name: str, omitted_targets: Sequence[str]) -> None:
        router = self._router
        if name not in router.call_target(ROOT_TARGET, messages.ListSnapshots(ROOT_TARGET)):
            raise SnapshotMissingError(f"snapshot {name} does not exist on {ROOT_TARGET}")
        if not router.call_target(MGS, messages.HasConfiguration(name)):  # Lost in a crash.
            router.call_target(MGS, messages.ForkConfiguration(name))
        targets = set(router.list_targets()).difference([ROOT_TARGET], omitted_targets)
        # An MDT refuses clients until it has reached an OST, so their mounts would never end.
        if not any(target.startswith("OST") for target in targets):
            raise SnapshotMissingError(f"snapshot {name} cannot be mounted: it omits every OST")
        # This fails while another snapshot of the slot is mounted, so their targets never mix.
        self._mount_target(ROOT_TARGET, name)
        for _ in router.executor.map(lambda target: self._mount_target(target, name), targets):
            pass

    def _mount_target(self, target: str, name: str) -> None:
        deadline = time.monotonic() + _RESTART_TIMEOUT_SECONDS
        while True:
            try:
                return self._router.call_target(target, messages.MountSnapshot(target, name))
            except UnreachableError as error:
                if target.startswith("MDT"):  # No cut can omit it.
                    raise
                if time.monotonic() > deadline:
                    raise SnapshotMissingError(f"snapshot {name} is unusable: {error}") from error
            time.sleep(_RETRY_SECONDS)
