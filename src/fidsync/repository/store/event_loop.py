"""The process's event loop for store requests. It starts with the first request."""

import asyncio
import atexit
import concurrent.futures
import math
import os
import threading
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Any, NoReturn, TypeVar

import uvloop

from fidsync.repository.store.base import StoreError

_CANCELLATION_SECONDS = 0.5  # For the client's threads to finish with a cancelled request.

T = TypeVar("T")

# By process ID, because the thread of a loop does not survive a fork.
_loops: dict[int, asyncio.AbstractEventLoop] = {}
_is_exiting = threading.Event()
_last_cancellation_time = -math.inf


def run_coroutines(functions: Sequence[Callable[[], Awaitable[T]]]) -> list[T]:
    """Run `functions` concurrently and return their results. The first error cancels the others."""
    if not functions:
        return []
    if _is_exiting.is_set():  # The thread of the loop may be gone.
        _refuse_request()
    future = asyncio.run_coroutine_threadsafe(_gather_results(functions), _get_loop())
    try:
        return future.result()
    except concurrent.futures.CancelledError:
        _refuse_request()
    finally:
        cancel_futures([future])  # After a `KeyboardInterrupt`, a write must not be retried.


def cancel_futures(futures: Iterable[asyncio.Future[Any] | concurrent.futures.Future[Any]]) -> None:
    """The error of a finished future is then marked as retrieved."""
    global _last_cancellation_time
    for future in futures:
        if future.cancel():
            _last_cancellation_time = time.monotonic()


async def _gather_results(functions: Sequence[Callable[[], Awaitable[T]]]) -> list[T]:
    if _is_exiting.is_set():
        raise asyncio.CancelledError
    if len(functions) == 1:
        return [await functions[0]()]
    tasks = [asyncio.ensure_future(function()) for function in functions]
    try:
        return await asyncio.gather(*tasks)
    finally:
        cancel_futures(tasks)


def _get_loop() -> asyncio.AbstractEventLoop:
    if (pid := os.getpid()) not in _loops:
        loop = uvloop.new_event_loop()
        if _loops.setdefault(pid, loop) is loop:
            threading.Thread(target=loop.run_forever, name="store-loop", daemon=True).start()
        else:  # Another thread was first.
            loop.close()
    return _loops[pid]


def _refuse_request() -> NoReturn:
    if threading.current_thread().daemon:
        raise SystemExit  # This ends the thread without a traceback.
    raise StoreError("cannot send a request to the repository while the process exits")


@atexit.register
def _end_requests() -> None:
    """A thread of the client that ends a request after the interpreter has finalized crashes it.

    The client does not report when it has finished with a cancelled request, so this waits.
    """

    async def cancel_requests() -> None:
        cancel_futures(task for task in asyncio.all_tasks() if task is not asyncio.current_task())

    _is_exiting.set()
    if loop := _loops.get(os.getpid()):
        asyncio.run_coroutine_threadsafe(cancel_requests(), loop).result()
        time.sleep(max(_last_cancellation_time + _CANCELLATION_SECONDS - time.monotonic(), 0))
