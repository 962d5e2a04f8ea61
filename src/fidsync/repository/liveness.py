"""Heartbeats for pins and compaction claims. Expiry never compares the clocks of two hosts."""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Generic, TypeVar

from fidsync.background import start_loop

T = TypeVar("T", bound=Hashable)


@contextlib.contextmanager
def renew_periodically(interval_seconds: float, renew: Callable[[], object]) -> Iterator[None]:
    """Call `renew` in a background thread until the context exits."""
    stop = threading.Event()
    # No backoff, because a reader or a claim expires without its renewals.
    thread = start_loop(
        "renewal",
        renew,
        interval_seconds,
        stop=stop,
        initial_delay_seconds=interval_seconds,
        max_delay_seconds=interval_seconds,
    )
    try:
        yield
    finally:
        stop.set()
        thread.join()


class AgeTracker(Generic[T]):
    """Measures on the local monotonic clock how long values stay unchanged.

    The interval between two calls counts as at most `max_step_seconds`.
    """

    def __init__(self, max_step_seconds: float = math.inf) -> None:
        self._max_step_seconds = max_step_seconds
        self._ages: dict[T, float] = {}
        self._call_time = 0.0

    def measure_ages(self, values: Iterable[T]) -> dict[T, float]:
        """Return the seconds for which each value has been passed to every call."""
        now = time.monotonic()
        step_seconds = min(now - self._call_time, self._max_step_seconds)
        ages = {value: age + step_seconds for value, age in self._ages.items()}
        self._ages, self._call_time = {value: ages.get(value, 0.0) for value in values}, now
        return self._ages
