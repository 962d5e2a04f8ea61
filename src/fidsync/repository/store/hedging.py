"""When to send a duplicate of a slow request. No I/O.

A *hedge* follows after the p95 latency of comparable requests, within a budget. A small request
also has a *timeout*, which needs neither latency samples nor budget. Neither ends an earlier
attempt, so a slow store loses no progress. See journal/decisions/hedged-requests.md.
"""

import asyncio
import bisect
import collections
import contextlib
import enum
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

from fidsync import telemetry
from fidsync.repository.store.event_loop import cancel_futures

SMALL_REQUEST_BYTES = 256 << 10  # Up to this size, the latency hardly depends on the size.

_SAMPLE_COUNT = 200
_REQUESTS_PER_HEDGE = 20
_MAX_SAVED_HEDGE_COUNT = 32
_MIN_HEDGE_DELAY_SECONDS = 0.05  # A shorter delay would add load to a fast store for no gain.
_MIN_TIMEOUT_SECONDS = 2.0
_TIMER_RESOLUTION_SECONDS = 0.001
_MAX_CONCURRENT_RETRY_COUNT = 16  # The extra load on a store that has suddenly become slow.

T = TypeVar("T")


class LatencyWindow:
    """The latest latencies of comparable requests."""

    def __init__(self) -> None:
        self._samples = collections.deque[float]()
        self._sorted_samples: list[float] = []

    def add_sample(self, seconds: float) -> None:
        self._samples.append(seconds)
        bisect.insort(self._sorted_samples, seconds)
        if len(self._samples) > _SAMPLE_COUNT:
            self._sorted_samples.remove(self._samples.popleft())

    def get_hedge_delay(self) -> float:
        """Return seconds, or infinity before the first sample."""
        return max(self._get_p95(), _MIN_HEDGE_DELAY_SECONDS) if self._samples else math.inf

    def get_timeout(self) -> float:
        """Return seconds. One slow reply raises the timeout, long before it raises the p95."""
        latency_seconds = max(self._get_p95(), self._samples[-1]) if self._samples else 0.0
        return max(2 * latency_seconds, _MIN_TIMEOUT_SECONDS)

    def _get_p95(self) -> float:
        return self._sorted_samples[len(self._samples) * 95 // 100]


class HedgeBudget:
    """A token bucket that starts empty, and permits one hedge per `_REQUESTS_PER_HEDGE`."""

    def __init__(self) -> None:
        self._token_count = 0

    def add_request(self) -> None:
        self._token_count = min(self._token_count + 1, _MAX_SAVED_HEDGE_COUNT * _REQUESTS_PER_HEDGE)

    def take_hedge(self, delay_ratio: float) -> bool:
        """`delay_ratio` is the age of the request's latest attempt, divided by the hedge delay.

        The requests that just exceed the p95 could spend the whole budget. So half of the bucket
        is reserved at a ratio of 1, and nothing from 3 on.
        """
        reserved_count = _MAX_SAVED_HEDGE_COUNT * max(3 - delay_ratio, 0) / 4
        if delay_ratio < 1 or self._token_count < (reserved_count + 1) * _REQUESTS_PER_HEDGE:
            return False
        self._token_count -= _REQUESTS_PER_HEDGE
        return True


class Reason(enum.Enum):
    HEDGE = enum.auto()
    TIMEOUT = enum.auto()


class AttemptSchedule:
    """The duplicates of one request. Each doubles the delay or the timeout for the next."""

    def __init__(
        self, latencies: LatencyWindow, budget: HedgeBudget, now: float, *, has_timeout: bool
    ) -> None:
        self.start_time = self._attempt_time = self._timeout_start_time = now
        self._latencies, self._budget = latencies, budget
        self._hedge_factor, self._timeout_factor = 1.0, 1.0 if has_timeout else math.inf
        budget.add_request()

    def take_duplicate(self, now: float) -> Reason | None:
        """Return the reason for a duplicate, if the caller must send one now."""
        if now >= self._get_timeout_time():
            reason, self._timeout_start_time = Reason.TIMEOUT, now
            self._timeout_factor *= 2
        elif self._budget.take_hedge((now - self._attempt_time) / self._get_hedge_delay()):
            reason = Reason.HEDGE
        else:
            return None
        self._attempt_time, self._hedge_factor = now, 2 * self._hedge_factor
        return reason

    def get_check_delay(self, now: float) -> float:
        """Return the seconds until the next `take_duplicate`. New samples can change the limits."""
        age_seconds, delay_seconds = now - self._attempt_time, self._get_hedge_delay()
        hedge_seconds = (
            delay_seconds - age_seconds if age_seconds < delay_seconds else age_seconds / 2
        )
        seconds = min(hedge_seconds, self._get_timeout_time() - now, _MIN_TIMEOUT_SECONDS)
        return max(seconds, _TIMER_RESOLUTION_SECONDS)

    def _get_hedge_delay(self) -> float:
        return self._hedge_factor * self._latencies.get_hedge_delay()

    def _get_timeout_time(self) -> float:
        return self._timeout_start_time + self._timeout_factor * self._latencies.get_timeout()


class Hedger:
    """Runs the attempts of requests to one store. All calls must come from one event loop."""

    def __init__(self, is_transient: Callable[[BaseException], bool]) -> None:
        self._is_transient = is_transient
        self._latencies = collections.defaultdict[tuple[str, int], LatencyWindow](LatencyWindow)
        # By size class, so that small requests do not pay for duplicates of large uploads.
        self._budgets = collections.defaultdict[int, HedgeBudget](HedgeBudget)
        self._retry_slots = asyncio.Semaphore(_MAX_CONCURRENT_RETRY_COUNT)

    async def send_request(
        self, operation: str, byte_count: int, send_attempt: Callable[[], Awaitable[T]]
    ) -> T:
        """Return or raise the first outcome, except for the transient error of a duplicate.

        The other attempts are cancelled, but the server can still execute them at any later time.
        """
        size_class = (max(byte_count - 1, 0) // SMALL_REQUEST_BYTES).bit_length()
        latencies, budget = self._latencies[operation, size_class], self._budgets[size_class]
        loop = asyncio.get_running_loop()
        schedule = AttemptSchedule(latencies, budget, loop.time(), has_timeout=size_class == 0)

        async def send_duplicate(reason: Reason) -> T:
            async with self._retry_slots if reason is Reason.TIMEOUT else contextlib.nullcontext():
                telemetry.add_count("store_request", operation)
                return await send_attempt()

        first_attempt = asyncio.ensure_future(send_attempt())
        attempts = {first_attempt}
        try:
            while True:
                timeout = schedule.get_check_delay(loop.time())
                await asyncio.wait(attempts, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                for attempt in [attempt for attempt in attempts if attempt.done()]:
                    error = attempt.exception()
                    if error is None or not self._is_transient(error):
                        latencies.add_sample(loop.time() - schedule.start_time)
                        return attempt.result()
                    attempts.remove(attempt)
                if first_attempt not in attempts:
                    return first_attempt.result()
                if reason := schedule.take_duplicate(loop.time()):
                    attempts.add(asyncio.ensure_future(send_duplicate(reason)))
        finally:
            cancel_futures(attempts)
