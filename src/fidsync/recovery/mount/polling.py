"""How the tasks of pyfuse3 wait for the kernel's requests.

Its asyncio layer takes a lock, changes the epoll set twice and runs the event loop several times
for each request. This layer lets a task continue while requests are queued.
"""

import asyncio
import collections
import contextlib
import ctypes
import functools
import select
import struct

import pyfuse3.asyncio

_MAX_BURST_REQUEST_COUNT = 64  # Finished queries wait for the end of a burst.
_POLL_ENTRY = struct.Struct("ihh")  # `struct pollfd`

# Unlike `select.poll`, it keeps the GIL, which a query would take after each request.
_poll = ctypes.PyDLL(None).poll


@functools.cache
def _create_poll_entry(fd: int) -> ctypes.Array[ctypes.c_char]:
    return ctypes.create_string_buffer(_POLL_ENTRY.pack(fd, select.POLLIN, 0))


def _read_events(fd: int) -> int:
    _poll(entry := _create_poll_entry(fd), 1, 0)
    return int(_POLL_ENTRY.unpack_from(entry)[-1])


class _RequestPoller:
    def __init__(self) -> None:
        self._waiters = collections.deque[asyncio.Future[None]]()
        self._burst_request_count = 0

    async def wait_readable(self, fd: int) -> None:
        """The caller reads the blocking `fd` next, so no other task may run after the last poll."""
        self._burst_request_count += 1
        while self._burst_request_count > _MAX_BURST_REQUEST_COUNT or not _read_events(fd):
            loop = asyncio.get_running_loop()
            if not self._waiters:
                loop.add_reader(fd, self._wake_task, fd)
            self._waiters.append(waiter := loop.create_future())
            await waiter
            self._burst_request_count = 0

    def _wake_task(self, fd: int) -> None:
        # uvloop reports the error of an unmount only once, and every task must see it.
        for _ in range(len(self._waiters) if _read_events(fd) & select.POLLERR else 1):
            with contextlib.suppress(asyncio.InvalidStateError):  # It is cancelled.
                self._waiters.popleft().set_result(None)
        if not self._waiters:
            asyncio.get_running_loop().remove_reader(fd)


def enable_asyncio() -> None:
    pyfuse3.asyncio.enable()
    vars(pyfuse3.asyncio).update(
        Lock=contextlib.nullcontext, wait_readable=_RequestPoller().wait_readable
    )
