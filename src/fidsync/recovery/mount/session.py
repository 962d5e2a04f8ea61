"""The connection of a file system to the kernel."""

import asyncio
import gc
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyfuse3
import uvloop

from fidsync.errors import FidsyncError
from fidsync.memory import retain_freed_buffers
from fidsync.recovery.mount.filesystem import FileSystem
from fidsync.recovery.mount.polling import enable_asyncio

_MAX_CONCURRENT_REQUEST_COUNT = 1024
_MAX_IDLE_TASK_COUNT = 64
_QUERY_THREAD_COUNT = 128
_COLLECTION_THRESHOLD = 100_000  # Allocations. The caches hold millions of objects, and no cycles.


class MountError(FidsyncError):
    """The kernel or libfuse refused a mount."""


def serve_file_system(file_system: FileSystem, mountpoint: Path) -> None:
    """Return once `mountpoint` is unmounted, or on SIGHUP, SIGINT or SIGTERM.

    Queries can still be running then. `uvloop.run` would wait for them, also during an outage.
    """
    retain_freed_buffers()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    enable_asyncio()
    loop = uvloop.new_event_loop()  # It stays open, because each query reports its end to it.
    loop.set_default_executor(executor := ThreadPoolExecutor(_QUERY_THREAD_COUNT))
    try:
        loop.run_until_complete(_run_session(file_system, mountpoint))
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


async def _run_session(file_system: FileSystem, mountpoint: Path) -> None:
    loop, stop_request = asyncio.get_running_loop(), asyncio.Event()
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(signal_number, stop_request.set)
    options = {"ro", "default_permissions", f"fsname={file_system.name}"}
    if os.geteuid() == 0:
        options.add("allow_other")
    try:
        pyfuse3.init(file_system, str(mountpoint), options)
    except RuntimeError as error:
        raise MountError(f"cannot mount {mountpoint}: {error}") from error
    try:
        session = asyncio.create_task(
            pyfuse3.main(_MAX_IDLE_TASK_COUNT, _MAX_CONCURRENT_REQUEST_COUNT)
        )
        session.add_done_callback(lambda _: stop_request.set())
        await stop_request.wait()
        # No handler may reply after `close` has freed the session.
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
    finally:
        pyfuse3.close()
