"""Divides long computations, so that the event loop answers a barrier within milliseconds."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

T = TypeVar("T")


class TimeSlicer:
    def __init__(self) -> None:
        self._queue = asyncio.Lock()

    async def end_slice(self) -> None:
        """Let the loop poll its sockets. At most one computation resumes between two polls."""
        async with self._queue:
            await asyncio.sleep(0)

    async def iterate_slices(self, items: Iterable[T], item_count: int) -> AsyncIterator[list[T]]:
        """Yield lists of `item_count` items, which should take about a millisecond to process."""
        remaining_items = iter(items)
        while page := list(itertools.islice(remaining_items, item_count)):
            yield page
            if len(page) == item_count:
                await self.end_slice()
