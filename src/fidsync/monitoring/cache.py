"""Runs an expensive query for a bounded share of the time, however often it is requested."""

import logging
import math
import threading
import time
from collections.abc import Callable
from typing import Generic, TypeVar

from fidsync.background import start_thread
from fidsync.errors import FidsyncError

logger = logging.getLogger(__name__)

T = TypeVar("T")

_TIME_FRACTION = 0.05
_BURST_SECONDS = 20.0  # Idle time that is credited, so that occasional commands get a fresh result.
_BACKGROUND_INTERVAL_SECONDS = 30.0
_EXPIRY_SECONDS = 60.0  # From the time at which a query could have replaced the result.


class TimeBudget:
    def __init__(self) -> None:
        self.next_allowed_time = -math.inf

    def record_query(self, start_time: float) -> None:
        """Charge a query that has run from the monotonic `start_time` until now."""
        cost_seconds = (time.monotonic() - start_time) / _TIME_FRACTION
        credit_start_time = max(self.next_allowed_time, start_time - _BURST_SECONDS)
        self.next_allowed_time = credit_start_time + cost_seconds


class CachedQuery(Generic[T]):
    """Thread-safe. The result is None until a recent query has ended, and after a failed one."""

    def __init__(self, query: Callable[[], T]) -> None:
        self._query = query
        self._result: T | None = None
        self._version: int | None = None
        self._start_time = -math.inf
        self._budget = TimeBudget()
        self._is_idle = threading.Event()
        self._is_idle.set()
        self._lock = threading.Lock()

    def get_result(self, version: int, deadline: float | None) -> T | None:
        """Start a query if `version` has changed. Only a command has a `deadline` to wait for."""
        with self._lock:
            now = time.monotonic()
            is_due = deadline or now - self._start_time > _BACKGROUND_INTERVAL_SECONDS
            is_allowed = self._is_idle.is_set() and now >= self._budget.next_allowed_time
            if is_due and is_allowed and (version != self._version or self._result is None):
                if now > max(self._start_time, self._budget.next_allowed_time) + _EXPIRY_SECONDS:
                    self._result = None
                self._version, self._start_time = version, now
                self._is_idle.clear()
                start_thread(self._run_query)
        if deadline:
            self._is_idle.wait(deadline - time.monotonic())
        return self._result

    def _run_query(self) -> None:
        result = None
        try:
            result = self._query()
        except FidsyncError as error:
            logger.info("status query failed", extra={"error": str(error)})
        finally:
            self._result = result
            self._budget.record_query(self._start_time)
            self._is_idle.set()
