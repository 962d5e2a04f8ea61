"""Divides long computations, so that the event loop answers a barrier within milliseconds."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

T = TypeVar("T")

# Within these bounds, a slice is as long as the loop's other work before it.
_MIN_SLICE_SECONDS = 0.001
_MAX_SLICE_SECONDS = 0.004
_MAX_PAUSE_SECONDS = 0.1


class TimeSlicer:
    def __init__(self) -> None:
        self._queue = asyncio.Lock()
        self._deadline = 0.0
        self._is_running = asyncio.Event()
        self._is_running.set()

    def pause_slices(self) -> None:
        """Suspend long computations briefly, so that they do not prolong a barrier."""
        self._deadline = 0.0
        self._is_running.clear()
        asyncio.get_running_loop().call_later(_MAX_PAUSE_SECONDS, self.resume_slices)

    def resume_slices(self) -> None:
        self._is_running.set()

    async def yield_if_due(self) -> None:
        """Once the slice is used up, let the loop poll its sockets and resume one computation."""
        if time.monotonic() >= self._deadline:
            async with self._queue:
                await asyncio.sleep(0)
                await self._is_running.wait()
            now = time.monotonic()
            duration = min(max(now - self._deadline, _MIN_SLICE_SECONDS), _MAX_SLICE_SECONDS)
            self._deadline = now + duration

    async def iterate_pages(self, items: Iterable[T], item_count: int) -> AsyncIterator[list[T]]:
        """Yield lists of `item_count` items, which should take at most a slice to process."""
        remaining_items = iter(items)
        while page := list(itertools.islice(remaining_items, item_count)):
            yield page
            if len(page) == item_count:
                await self.yield_if_due()
