"""One server's part of the write barrier."""

import threading
import time

from fidsync.source.errors import BarrierError


class ServerBarrier:
    """Writers hold `database_lock`, and call `wait_for_thaw` before each modification."""

    def __init__(self, database_lock: threading.Lock) -> None:
        self.generation = 0  # Of the barrier in effect, or 0.
        self.frozen_seconds = 0.0
        self.barrier_count = 0
        self._database_lock = database_lock
        self._condition = threading.Condition()
        self._last_generation = 0
        self._start_time = 0.0
        self._deadline = 0.0

    def freeze(self, generation: int, timeout_seconds: float) -> None:
        """Stop writers at their next modification. They have stopped once the lock is free."""
        with self._condition:
            if self.is_frozen():
                raise BarrierError(f"barrier {self.generation} is already active")
            if generation <= self._last_generation:
                raise BarrierError(f"barrier {generation} arrived after {self._last_generation}")
            self._start_time = time.monotonic()
            self._deadline = self._start_time + timeout_seconds
            self.generation = self._last_generation = generation
            self.barrier_count += 1

    def thaw(self, generation: int) -> bool:
        """Return whether the barrier was still in effect."""
        with self._condition:
            self._last_generation = max(self._last_generation, generation)
            if not self.is_frozen() or self.generation != generation:
                return False
            self._end_barrier(time.monotonic())
            return True

    def is_frozen(self) -> bool:
        with self._condition:
            if self.generation and time.monotonic() >= self._deadline:
                self._end_barrier(self._deadline)
            return bool(self.generation)

    def wait_for_thaw(self) -> None:
        """Release the database lock for as long as a barrier is in effect."""
        while self.generation:
            self._database_lock.release()
            try:
                with self._condition:
                    while self.is_frozen():
                        self._condition.wait(self._deadline - time.monotonic())
            finally:
                self._database_lock.acquire()

    def _end_barrier(self, end_time: float) -> None:
        self.frozen_seconds += end_time - self._start_time
        self.generation = 0
        self._condition.notify_all()
