"""Child processes that cannot outlive their parent."""

import contextlib
import ctypes
import functools
import gc
import logging
import multiprocessing
import os
import resource
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from multiprocessing.connection import Connection

from fidsync.background import Backoff, ErrorReporter, start_thread
from fidsync.errors import FidsyncError

_BACKGROUND_NICENESS = 5
_POLL_COUNT = 10
_PR_SET_PDEATHSIG = 1
_RESTART_DELAY_SECONDS = 1.0
_MAX_RESTART_DELAY_SECONDS = 60.0

logger = logging.getLogger(__name__)


def raise_descriptor_limit() -> None:
    """Raise the soft `RLIMIT_NOFILE`, which is usually 1024, to the hard one."""
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))


class SupervisedProcess:
    """Runs a picklable `target`, which receives its end of a pipe.

    Create it before any thread, because the first process is forked to share the loaded libraries.
    The kernel kills the process when the thread that has started it ends.
    """

    def __init__(self, name: str, target: Callable[[Connection], None]) -> None:
        self._name = name
        self._target = target
        self._start_process(multiprocessing.get_context("fork").Process)

    def serve_process(
        self,
        receive_message: Callable[[Connection], None],
        report_exit: Callable[[str], None],
        max_silence_seconds: float | None = None,
    ) -> None:
        """Read the messages of the process, and restart it if it ends or hangs. Never returns."""
        backoff = Backoff(_RESTART_DELAY_SECONDS, _MAX_RESTART_DELAY_SECONDS)
        while True:
            start_time = time.monotonic()
            with contextlib.suppress(EOFError, OSError), self._connection:
                while max_silence_seconds is None or self._wait_for_message(max_silence_seconds):
                    receive_message(self._connection)
                self._process.kill()
            self._process.join()
            message = f"the {self._name} process ended with exit code {self._process.exitcode}"
            logger.error("restarting a process", extra={"error": message})
            report_exit(message)
            if time.monotonic() - start_time > _MAX_RESTART_DELAY_SECONDS:
                backoff.record_success()
            time.sleep(backoff.record_failure())
            self._start_process(multiprocessing.get_context("spawn").Process)

    def _wait_for_message(self, timeout_seconds: float) -> bool:
        """A pause of the whole host uses up only one of the polls."""
        return any(self._connection.poll(timeout_seconds / _POLL_COUNT) for _ in range(_POLL_COUNT))

    def _start_process(self, process_class: type[multiprocessing.process.BaseProcess]) -> None:
        self._connection, child_connection = multiprocessing.Pipe()
        with child_connection:
            arguments = self._target, child_connection
            self._process = process_class(target=_run_supervised, args=arguments, daemon=True)
            self._process.start()


class BackgroundProcess(SupervisedProcess):
    """Runs `target` at a lower priority. It receives a function that reports its error."""

    def __init__(self, name: str, target: Callable[[ErrorReporter], None]) -> None:
        super().__init__(name, functools.partial(_run_in_background, target))

    def supervise_process(self, report_error: ErrorReporter) -> None:
        self.serve_process(lambda connection: report_error(connection.recv()), report_error)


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


def _run_in_background(target: Callable[[ErrorReporter], None], connection: Connection) -> None:
    os.nice(_BACKGROUND_NICENESS)
    target(functools.lru_cache(maxsize=1)(connection.send))  # Sends only changes.


def _run_supervised(target: Callable[[Connection], None], connection: Connection) -> None:
    # `_exit_with_parent` waits for a pipe that younger siblings inherit, and those can be stopped.
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    _initialize_worker(lambda: None)
    try:
        target(connection)
    except Exception:  # `multiprocessing` would print it, and block on a full pipe.
        logger.critical("process failed", exc_info=True)
        sys.exit(1)
    finally:
        logging.shutdown()  # A forked process runs no exit handlers.


def _initialize_worker(initialize: Callable[[], object]) -> None:
    gc.freeze()  # The imported modules are not searched again, as at exit.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    start_thread(_exit_with_parent)
    initialize()


def _exit_with_parent() -> None:
    """An orphaned worker would race with the command that resumes its work."""
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)
