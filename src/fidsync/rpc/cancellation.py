"""Cooperative cancellation of a thread's work, including the calls that it waits for."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from fidsync.errors import FidsyncError


class CancelledError(FidsyncError):
    """The result of the operation is no longer needed."""


class CancellationToken:
    """Thread-safe. Cancellation is permanent."""

    def __init__(self) -> None:
        self.is_cancelled = False
        self._callbacks: list[Callable[[], None]] = []
        self._lock = threading.Lock()

    def cancel(self) -> None:
        with self._lock:
            self.is_cancelled = True
            for callback in self._callbacks:
                callback()

    def add_callback(self, callback: Callable[[], None]) -> None:
        with self._lock:
            self._callbacks.append(callback)

    def remove_callback(self, callback: Callable[[], None]) -> None:
        """On return, `callback` is not running."""
        with self._lock:
            self._callbacks.remove(callback)


_active_tokens: ContextVar[tuple[CancellationToken, ...]] = ContextVar("tokens", default=())


@contextmanager
def cancellation_scope(token: CancellationToken) -> Iterator[None]:
    """Apply `token` to this thread, in addition to the tokens of the enclosing scopes."""
    previous = _active_tokens.set((*_active_tokens.get(), token))
    try:
        yield
    finally:
        _active_tokens.reset(previous)


@contextmanager
def cancel_after(timeout_seconds: float) -> Iterator[None]:
    """End the block after `timeout_seconds`, and continue behind it without an error."""
    token = CancellationToken()
    timer = threading.Timer(timeout_seconds, token.cancel)
    timer.daemon = True
    if timeout_seconds < threading.TIMEOUT_MAX:
        timer.start()
    try:
        with cancellation_scope(token):
            yield
    except CancelledError:
        check_cancellation()  # An enclosing scope may be the cause.
    finally:
        timer.cancel()


@contextmanager
def delay_cancellation(delay_seconds: float) -> Iterator[None]:
    """Let the block continue for up to `delay_seconds` after an enclosing scope is cancelled."""
    token = CancellationToken()

    def start_timer() -> None:
        timer = threading.Timer(delay_seconds, token.cancel)
        timer.daemon = True
        timer.start()

    with interrupt_on_cancellation(start_timer):
        previous = _active_tokens.set((token,))
        try:
            yield
        finally:
            _active_tokens.reset(previous)


def check_cancellation() -> None:
    """Raise `CancelledError` if an enclosing scope is cancelled."""
    for token in _active_tokens.get():
        if token.is_cancelled:
            raise CancelledError("the operation was cancelled")


@contextmanager
def interrupt_on_cancellation(interrupt: Callable[[], None]) -> Iterator[None]:
    """Let `cancel` end a blocking operation. `interrupt` must neither block nor raise."""
    tokens = _active_tokens.get()
    for token in tokens:
        token.add_callback(interrupt)
    try:
        check_cancellation()
        yield
    finally:
        for token in tokens:
            token.remove_callback(interrupt)
