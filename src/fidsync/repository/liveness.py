"""Heartbeats for pins and compaction claims. Expiry never compares the clocks of two hosts."""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Generic, TypeVar

from fidsync.errors import FidsyncError

logger = logging.getLogger(__name__)

T = TypeVar("T", bound=Hashable)


@contextlib.contextmanager
def renew_periodically(interval_seconds: float, renew: Callable[[], object]) -> Iterator[None]:
    """Call `renew` in a background thread until the context exits."""
    stop = threading.Event()

    def run_renewals() -> None:
        while not stop.wait(interval_seconds):
            try:
                renew()
            except FidsyncError as error:
                logger.warning("renewal failed", extra={"error": str(error)})

    thread = threading.Thread(target=run_renewals, name="renewal", daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


class AgeTracker(Generic[T]):
    """Measures on the local monotonic clock how long values stay unchanged."""

    def __init__(self) -> None:
        self._first_seen: dict[T, float] = {}

    def measure_ages(self, values: Iterable[T]) -> dict[T, float]:
        """Return the seconds for which each value has been passed to every call."""
        now = time.monotonic()
        self._first_seen = {value: self._first_seen.get(value, now) for value in values}
        return {value: now - first_seen for value, first_seen in self._first_seen.items()}
