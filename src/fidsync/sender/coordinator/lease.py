"""Elects the coordinator. The lease serves liveness only; two coordinators at once are safe."""

import math
import threading
import time
from collections.abc import Callable

from fidsync.sender.state import CasRegister, LeaseClaim


class Lease:
    """The holder keeps writing new versions. The others take over when the version stalls.

    Each node measures the stall on its own monotonic clock, so clock skew has no effect. A node
    that reaches both sites also takes over from a holder that reports that it does not.
    """

    def __init__(
        self,
        register: CasRegister[LeaseClaim],
        node_name: str,
        timeout_seconds: float,
        is_connected: Callable[[], bool],
        probe_sites: Callable[[], bool],
    ) -> None:
        self._held = threading.Event()
        self._register = register
        self._node_name = node_name
        self._timeout_seconds = timeout_seconds
        self._is_connected = is_connected  # Must not block, or the lease would expire.
        self._probe_sites = probe_sites
        self._preemption_time = math.inf
        self._observed_version = 0
        self._observation_time = 0.0

    @property
    def is_held(self) -> bool:
        return self._held.is_set()

    def wait_until_held(self) -> None:
        self._held.wait()

    def renew_or_acquire(self) -> None:
        version, claim = self._register.read_version()
        if may_preempt := claim is not None and self._should_preempt(claim):
            # The holder may have renewed during the probe.
            version, newest_claim = self._register.read_version()
            may_preempt = newest_claim == claim
        if version != self._observed_version:
            self._observed_version, self._observation_time = version, time.monotonic()
        is_available = (
            claim is None
            or claim.holder == self._node_name
            or time.monotonic() - self._observation_time > self._timeout_seconds
            or may_preempt
        )
        own_claim = LeaseClaim(self._node_name, self._is_connected())
        if is_available and self._register.swap_value(version, own_claim):
            self._preemption_time = math.inf
            self._held.set()
        else:
            self._held.clear()

    def _should_preempt(self, claim: LeaseClaim) -> bool:
        if claim.is_connected or claim.holder == self._node_name or not self._probe_sites():
            self._preemption_time = math.inf
            return False
        # Wait, because this node may only be the first to notice the end of an outage.
        now = time.monotonic()
        self._preemption_time = min(self._preemption_time, now + self._timeout_seconds / 2)
        return now >= self._preemption_time
