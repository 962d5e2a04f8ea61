"""Operations on the management server: the write barrier and the configuration logs."""

import logging
import math
import re
import secrets
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from fidsync.background import start_restarting_thread
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.node import (
    CommandError,
    Node,
    find_parameters,
    read_parameter,
    run_tool,
)
from fidsync.source.lustre.messages import MGS
from fidsync.source_errors import BarrierConflictError, BarrierError

logger = logging.getLogger(__name__)

_BARRIER_POLL_SECONDS = 5.0


def parse_registered_targets(text: str) -> list[str]:
    """Parse the parameter `mgs.MGS.live.FILE_SYSTEM`."""
    return re.findall(r"^\S+-((?:MDT|OST)[0-9a-f]{4})$", text, re.MULTILINE)


class ManagementService:
    def __init__(self, node: Node) -> None:
        self._node = node
        # Lustre's barrier has no owner or generation, so the agent supplies one.
        self._barrier_lock = threading.Lock()
        self._generation: int | None = None
        self._deadline = 0.0
        start_restarting_thread("barrier poll", self._poll_barrier)

    def list_targets(self, _request: messages.ListRegisteredTargets) -> list[str]:
        return parse_registered_targets(read_parameter(f"mgs/MGS/live/{self._node.file_system}"))

    def freeze(self, request: messages.Freeze) -> int:
        # Lustre counts whole seconds, so a timeout of 1 could expire at once.
        timeout_seconds = max(2, math.ceil(request.timeout_seconds))
        with self._barrier_lock:
            if self._generation is not None and time.monotonic() < self._deadline:
                raise BarrierConflictError("the barrier of another fidsync process is active")
            deadline = time.monotonic() + timeout_seconds
            try:
                run_tool("lctl", "barrier_freeze", self._node.file_system, str(timeout_seconds))
            except CommandError as error:
                raise BarrierError(str(error)) from error
            self._generation, self._deadline = secrets.randbits(63), deadline
            return self._generation

    def thaw(self, request: messages.Thaw) -> bool:
        with self._barrier_lock:
            # After the deadline, an active barrier can be that of an administrator.
            if request.generation != self._generation or time.monotonic() >= self._deadline:
                return False
            self._generation = None
            state = self._read_barrier_state()
            if state == "frozen":
                run_tool("lctl", "barrier_thaw", self._node.file_system)
            return state == "frozen"

    def has_configuration(self, request: messages.HasConfiguration) -> bool:
        with self._node.lock_for_mount(MGS, request.snapshot_name):
            return _has_configuration(self._node.get_snapshot_file_system(request.snapshot_name))

    def fork_configuration(self, request: messages.ForkConfiguration) -> None:
        name = self._node.get_snapshot_file_system(request.snapshot_name)
        with self._node.lock_for_mount(MGS, request.snapshot_name):
            if not _has_configuration(name):
                run_tool("lctl", "fork_lcfg", self._node.file_system, name)

    def erase_configuration(self, request: messages.EraseConfiguration) -> None:
        name = self._node.get_snapshot_file_system(request.snapshot_name)
        with self._node.lock_for_destruction(MGS, request.snapshot_name), _preserve_registration():
            try:
                run_tool("lctl", "erase_lcfg", name)
            except CommandError:
                # After erasing, lctl 2.18 fails if the MGS has no persistent parameters.
                if _has_configuration(name):
                    raise

    def _read_barrier_state(self) -> str:
        return run_tool("lctl", "barrier_stat", "--state", self._node.file_system).strip()

    def _poll_barrier(self) -> None:
        """The MGS notices an expiry only when queried, and until then lets no MDT mount."""
        while True:
            time.sleep(_BARRIER_POLL_SECONDS)
            if MGS in self._node.list_targets():
                try:
                    self._read_barrier_state()
                except CommandError as error:
                    logger.warning("cannot query the barrier", extra={"error": str(error)})


@contextmanager
def _preserve_registration() -> Iterator[None]:
    """Since Lustre 2.18, erasing a configuration lets any target register for an hour."""
    values = {path: path.read_text() for path in find_parameters("allow_register")}
    try:
        yield
    finally:
        for path, value in values.items():
            path.write_text(value)


def _has_configuration(file_system: str) -> bool:
    return f"{file_system}-client" in run_tool("lctl", "--device", MGS, "llog_catlist").split()
