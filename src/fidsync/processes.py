"""Pools of worker processes that cannot outlive their parent."""

import gc
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor

from fidsync.errors import FidsyncError


def create_process_pool(process_count: int, initialize: Callable[[], None]) -> ProcessPoolExecutor:
    """Return a pool whose workers call `initialize` first, and leave SIGINT to the parent."""
    context = multiprocessing.get_context("spawn")  # Thread pools do not survive a fork.
    return ProcessPoolExecutor(process_count, context, _initialize_worker, (initialize,))


def translate_worker_loss(error: BaseException | None) -> None:
    """Raise an operating error if `error` means that a worker of a pool has died."""
    if isinstance(error, BrokenExecutor):
        raise FidsyncError("a worker process was killed; run the command again") from error


def reduce_garbage_collection() -> None:
    """For a process that allocates many tuples and few cycles."""
    gc.set_threshold(100_000)


def _initialize_worker(initialize: Callable[[], None]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    initialize()


def _exit_with_parent() -> None:
    """An orphaned worker would race with the command that resumes its work."""
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)
