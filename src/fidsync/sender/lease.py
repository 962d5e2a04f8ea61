"""Elects the coordinator. The lease serves liveness only; two coordinators at once are safe."""

import threading
import time

from fidsync.sender.state import Register


class Lease:
    """The holder keeps writing new versions. The others take over when the version stalls.

    Each node measures the stall on its own monotonic clock, so clock skew has no effect.
    """

    def __init__(self, register: Register[str], node_name: str, timeout_seconds: float) -> None:
        self._held = threading.Event()
        self._register = register
        self._node_name = node_name
        self._timeout_seconds = timeout_seconds
        self._observed_version = 0
        self._observation_time = 0.0

    @property
    def is_held(self) -> bool:
        return self._held.is_set()

    def wait_until_held(self) -> None:
        self._held.wait()

    def renew_or_acquire(self) -> None:
        version, holder = self._register.read_version()
        if version != self._observed_version:
            self._observed_version, self._observation_time = version, time.monotonic()
        is_expired = time.monotonic() - self._observation_time > self._timeout_seconds
        is_available = holder in (None, self._node_name) or is_expired
        if is_available and self._register.swap_value(version, self._node_name):
            self._held.set()
        else:
            self._held.clear()

    def transfer_to(self, node_name: str) -> None:
        self._register.update_value(lambda _holder: node_name)
        self._held.clear()
