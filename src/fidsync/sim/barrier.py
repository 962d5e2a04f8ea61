"""One server's part of the write barrier."""

import asyncio
import time

from fidsync.source_errors import BarrierConflictError


class ServerBarrier:
    def __init__(self) -> None:
        self.generation = 0  # Of the barrier in effect, or 0.
        self.blocks_changes = True
        self.frozen_seconds = 0.0
        self.barrier_count = 0
        self.last_generation = 0
        self._thawed = asyncio.Event()

    def freeze(self, generation: int, timeout_seconds: float) -> None:
        if self.generation:
            raise BarrierConflictError(f"barrier {self.generation} is already active")
        if generation <= self.last_generation:
            raise BarrierConflictError(f"barrier {generation} arrived after {self.last_generation}")
        self._timer = asyncio.get_running_loop().call_later(timeout_seconds, self.thaw, generation)
        self._start_time = time.monotonic()
        self._thawed.clear()
        self.generation = self.last_generation = generation
        self.barrier_count += 1

    def thaw(self, generation: int) -> float | None:
        """Return the duration of the barrier, or None if it was no longer in effect."""
        self.last_generation = max(self.last_generation, generation)
        if self.generation != generation:
            return None
        duration = time.monotonic() - self._start_time
        self.frozen_seconds += duration
        self.generation = 0
        self._timer.cancel()
        self._thawed.set()
        return duration

    async def wait_for_thaw(self) -> None:
        """After this, the caller may modify the file system until its next `await`."""
        while self.generation and self.blocks_changes:
            await self._thawed.wait()
