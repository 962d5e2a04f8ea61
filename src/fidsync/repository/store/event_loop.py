"""The process's event loop for store requests. It starts with the first request."""

import asyncio
import os
import threading
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import uvloop

T = TypeVar("T")

# By process ID, because the thread of a loop does not survive a fork.
_loops: dict[int, asyncio.AbstractEventLoop] = {}


def run_coroutines(functions: Sequence[Callable[[], Awaitable[T]]]) -> list[T]:
    """Run `functions` concurrently and return their results. The first error cancels the others."""
    if not functions:
        return []
    future = asyncio.run_coroutine_threadsafe(_gather_results(functions), _get_loop())
    try:
        return future.result()
    finally:
        future.cancel()  # After a `KeyboardInterrupt`, a write must not be retried.


async def _gather_results(functions: Sequence[Callable[[], Awaitable[T]]]) -> list[T]:
    if len(functions) == 1:
        return [await functions[0]()]
    tasks = [asyncio.ensure_future(function()) for function in functions]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


def _get_loop() -> asyncio.AbstractEventLoop:
    if (pid := os.getpid()) not in _loops:
        loop = uvloop.new_event_loop()
        if _loops.setdefault(pid, loop) is loop:
            threading.Thread(target=loop.run_forever, name="store-loop", daemon=True).start()
        else:  # Another thread was first.
            loop.close()
    return _loops[pid]
