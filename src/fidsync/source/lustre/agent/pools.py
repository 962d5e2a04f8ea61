"""Releases the pool of a target that has stopped, so that its failover can export the pool."""

import fcntl
import logging
import select
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NoReturn

from fidsync.source.lustre.agent.node import CommandError, Mount, Node, list_mounts, unmount_path

logger = logging.getLogger(__name__)

_RETRY_MILLISECONDS = 1000


class PoolGuard:
    """A mount or a `zfs send` makes `zpool export` fail, so each runs inside `use_pool`."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._interrupts: dict[Callable[[], None], str] = {}
        self._releases: dict[str, threading.Thread] = {}

    @contextmanager
    def use_pool(self, target: str) -> Iterator[None]:
        """Delay `release_pool` in every process."""
        with self._lock_pool(target, fcntl.LOCK_SH):
            yield

    @contextmanager
    def interrupt_on_release(self, target: str, interrupt: Callable[[], None]) -> Iterator[None]:
        self._interrupts[interrupt] = target
        try:
            self._node.get_dataset(target)  # A release that has begun did not see `interrupt`.
            yield
        finally:
            del self._interrupts[interrupt]

    def release_pool(self, target: str) -> None:
        """Unmount the target's snapshots and its state store. Neither loses any data."""
        for interrupt, interrupted_target in self._interrupts.copy().items():
            if interrupted_target == target:
                interrupt()
        with self._lock_pool(target, fcntl.LOCK_EX):
            for mount in self._list_mounts().get(target, []):
                unmount_path(mount.path, "--force")

    def watch_targets(self) -> NoReturn:
        """Release the pool of each target as soon as the target is unmounted."""
        with open("/proc/mounts", "rb") as mount_table:
            changes = select.poll()
            changes.register(mount_table, select.POLLPRI)
            while True:
                self.release_stopped_targets()
                changes.poll(_RETRY_MILLISECONDS)

    def release_stopped_targets(self) -> None:
        used_targets = {*self._list_mounts(), *self._interrupts.copy().values()}
        for target in used_targets.difference(self._node.list_targets()):
            if target not in self._releases or not self._releases[target].is_alive():
                thread = threading.Thread(target=self._try_release, args=[target], daemon=True)
                self._releases[target] = thread
                thread.start()

    def _try_release(self, target: str) -> None:
        try:
            self.release_pool(target)
        except (CommandError, OSError) as error:
            logger.warning("cannot release a pool", extra={"target": target, "error": str(error)})
        else:
            logger.info("pool released", extra={"target": target})

    def _list_mounts(self) -> dict[str, list[Mount]]:
        mounts: dict[str, list[Mount]] = {}
        for mount in list_mounts():
            directory = mount.path.parent
            if directory.parent == self._node.runtime_directory and directory.name != "client":
                target = mount.path.name if directory.name == "state" else directory.name
                mounts.setdefault(target, []).append(mount)
        return mounts

    @contextmanager
    def _lock_pool(self, target: str, operation: int) -> Iterator[None]:
        with (self._node.runtime_directory / f"{target}.lock").open("wb") as lock_file:
            fcntl.flock(lock_file, operation)
            yield
