"""Elects the coordinator. The lease serves liveness only; two coordinators at once are safe."""

import math
import threading
import time
from collections.abc import Callable

from fidsync.control.state import LeaseClaim
from fidsync.rpc.membership import LATENCY_FACTOR
from fidsync.source.register import CasRegister

_NO_HOLDER = ""


class Lease:
    """The holder keeps writing new versions. The others take over when the version stalls.

    Each node measures the stall on its own monotonic clock, so clock skew has no effect. A node
    that reaches both sites also takes over from a holder that reports that it does not, that
    its calls are blocked, or that it is slow.
    """

    def __init__(
        self,
        register: CasRegister[LeaseClaim],
        node_name: str,
        timeout_seconds: float,
        is_connected: Callable[[], bool],
        probe_sites: Callable[[], bool],
        on_takeover: Callable[[LeaseClaim], None] = lambda _previous_claim: None,
        is_slow: Callable[[], bool] = lambda: False,
        get_blocked_seconds: Callable[[], float] = lambda: 0.0,
    ) -> None:
        self._held = threading.Event()
        self.register = register
        self.holder: str | None = None  # As last read.
        self._node_name = node_name
        self._timeout_seconds = timeout_seconds
        self._is_connected = is_connected  # Must not block, or the lease would expire.
        self._probe_sites = probe_sites
        self._is_slow = is_slow
        self._on_takeover = on_takeover
        self._get_blocked_seconds = get_blocked_seconds  # Of this node's check of the sites.
        self._preemption_time = math.inf
        self._observed_version = 0
        self._observation_time = 0.0

    @property
    def is_held(self) -> bool:
        return self._held.is_set()

    def wait_until_held(self) -> None:
        self._held.wait()

    def renew_or_acquire(self) -> None:
        version, claim = self.register.read_version()
        self.holder = claim.holder if claim else None
        may_preempt = False
        if claim and self._should_preempt(claim):
            # The holder may have renewed during the probe.
            holder = claim.holder
            version, claim = self.register.read_version()
            may_preempt = claim is not None and claim.holder == holder and self._is_impaired(claim)
        if version != self._observed_version:
            self._observed_version, self._observation_time = version, time.monotonic()
        is_available = (
            claim is None
            or claim.holder in (self._node_name, _NO_HOLDER)
            or time.monotonic() - self._observation_time > self._timeout_seconds
            or may_preempt
        )
        own_claim = LeaseClaim(
            self._node_name, self._is_connected(), self._is_slow(), self._get_blocked_seconds()
        )
        if is_available and self.register.swap_value(version, own_claim):
            self._preemption_time = math.inf
            if claim and claim.holder != self._node_name:
                self._on_takeover(claim)
            self._held.set()
        else:
            self._held.clear()

    def release(self) -> None:
        """Let a peer take over at once. The caller must have stopped its renewals."""
        self._held.clear()
        version, claim = self.register.read_version()
        if claim and claim.holder == self._node_name:
            self.register.swap_value(version, LeaseClaim(_NO_HOLDER, is_connected=True))

    def _is_impaired(self, claim: LeaseClaim) -> bool:
        is_blocked = claim.blocked_seconds > self._timeout_seconds / 8
        return is_blocked or claim.is_slow or not claim.is_connected

    def _should_preempt(self, claim: LeaseClaim) -> bool:
        start_time = time.monotonic()
        if claim.holder == self._node_name or not (
            self._is_impaired(claim) and self._probe_sites()
        ):
            self._preemption_time = math.inf
            return False
        if claim.is_slow:
            return True
        # Wait, because this node may only be the first to notice the end of an outage.
        now, delay_seconds = time.monotonic(), self._timeout_seconds / 2
        self._preemption_time = min(self._preemption_time, now + delay_seconds)
        # On a slow link, every node's probes take long.
        is_blocked = claim.blocked_seconds > delay_seconds + LATENCY_FACTOR * (now - start_time)
        return now >= self._preemption_time and (is_blocked or not claim.is_connected)
