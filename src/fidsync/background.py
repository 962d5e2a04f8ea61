"""Background threads and loops that outlive errors, and the backoff of their retries.

A node that stays alive without one of its loops is worse than one that has ended, because its
service manager does not restart it.
"""

import logging
import os
import threading
import time
from collections.abc import Callable
from typing import TypeVar

from fidsync.errors import FidsyncError, UnrestorableError

MAX_RETRY_DELAY_SECONDS = 5.0
REPEATED_ERROR_SECONDS = 60.0  # The interval at which a lasting error is reported again.

_DELAY_FRACTION = 0.05  # Of the duration of a fault. Backoff prolongs the fault by at most this.
_RESTART_DELAY_SECONDS = 0.1
_THREAD_START_TIMEOUT_SECONDS = 30.0

logger = logging.getLogger(__name__)

T = TypeVar("T")
ErrorReporter = Callable[[str | None], None]


class Backoff:
    """Retry delays that grow with the duration of a fault, not with the number of attempts."""

    def __init__(self, min_seconds: float, max_seconds: float = MAX_RETRY_DELAY_SECONDS) -> None:
        self._min_seconds = min_seconds
        self._max_seconds = max_seconds
        self._fault_start_time: float | None = None

    def record_failure(self) -> float:
        """Return the seconds to wait before the next attempt."""
        now = time.monotonic()
        if self._fault_start_time is None:
            self._fault_start_time = now
        seconds = (now - self._fault_start_time) * _DELAY_FRACTION
        return max(self._min_seconds, min(seconds, self._max_seconds))

    def record_success(self) -> None:
        self._fault_start_time = None


class ErrorSet:
    """Combines the current errors of several loops into the one that `report_error` receives."""

    def __init__(self, report_error: ErrorReporter) -> None:
        self._report_error = report_error
        self._messages: dict[str, str] = {}
        self._lock = threading.Lock()

    def has_error(self, name: str) -> bool:
        return name in self._messages

    def set_error(self, name: str, message: str | None) -> None:
        """An empty `name` passes the message on unchanged."""
        with self._lock:
            self._messages.pop(name, None)
            if message:
                is_complete = not name or message.startswith(UnrestorableError.PREFIX)
                self._messages[name] = message if is_complete else f"{name} failed: {message}"
            texts = sorted(self._messages.values())
            urgent_texts = [text for text in texts if text.startswith(UnrestorableError.PREFIX)]
            self._report_error(next(iter(urgent_texts or texts), None))


def log_error(activity: str, error: Exception) -> str:
    """Return the text for `status`. Only a defect is logged with its traceback."""
    is_defect = not isinstance(error, FidsyncError)
    text = f"internal error: {error!r}" if is_defect else str(error)
    extra = {"activity": activity, "error": text}
    logger.error("activity failed", extra=extra, exc_info=error if is_defect else None)
    return text


def start_thread(
    function: Callable[..., object], *arguments: object, name: str | None = None
) -> threading.Thread:
    """Start a daemon thread. At the task limit, wait for it, and finally end the process.

    It never raises, so the caller may already have recorded that the thread runs. The timeout
    resolves the deadlock in which the other threads wait for a lock that the caller holds.
    """
    deadline = time.monotonic() + _THREAD_START_TIMEOUT_SECONDS
    while True:
        thread = threading.Thread(target=function, args=arguments, name=name, daemon=True)
        try:
            thread.start()
            return thread
        except RuntimeError as error:
            extra = {"error": f"{error}; check TasksMax and `ulimit -u`"}
            if time.monotonic() > deadline:
                logger.critical("ending the process, which cannot start a thread", extra=extra)
                logging.shutdown()
                os._exit(1)
            logger.warning("cannot start a thread", extra=extra)
        time.sleep(_RESTART_DELAY_SECONDS)


def retry_until_success(
    name: str, function: Callable[[], T], min_delay_seconds: float = _RESTART_DELAY_SECONDS
) -> T:
    """Call `function` again after each exception, and return its result."""
    backoff = Backoff(min_delay_seconds)
    while True:
        try:
            return function()
        except Exception as error:
            log_error(name, error)
        time.sleep(backoff.record_failure())


def start_restarting_thread(
    name: str, function: Callable[..., object], *arguments: object
) -> threading.Thread:
    """For a loop with its own schedule. The thread ends only when `function` returns."""
    return start_thread(retry_until_success, name, lambda: function(*arguments), name=name)


def start_loop(
    name: str,
    step: Callable[[], object],
    interval_seconds: float,
    *,
    stop: threading.Event | None = None,
    initial_delay_seconds: float = 0.0,
    max_delay_seconds: float = MAX_RETRY_DELAY_SECONDS,
    report_error: ErrorReporter = lambda _: None,
) -> threading.Thread:
    """Call `step` in a thread, with `interval_seconds` between the calls, until `stop` is set.

    While it fails, the interval grows up to `max_delay_seconds`. After each call, `report_error`
    receives the text of its error, or None.
    """
    stop_event = stop or threading.Event()

    def run_loop() -> None:
        backoff, delay_seconds = Backoff(interval_seconds, max_delay_seconds), initial_delay_seconds
        while not stop_event.wait(delay_seconds):
            try:
                step()
            except Exception as error:
                delay_seconds = backoff.record_failure()
                report_error(log_error(name, error))
            else:
                delay_seconds = interval_seconds
                backoff.record_success()
                report_error(None)

    return start_restarting_thread(name, run_loop)
