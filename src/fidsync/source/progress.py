"""Lets a long call to the source tell its caller that it has not stalled."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_listener: ContextVar[Callable[[], None]] = ContextVar("progress_listener", default=lambda: None)


@contextmanager
def progress_scope(listener: Callable[[], None]) -> Iterator[None]:
    """Call `listener` whenever a call of this thread to the source reports progress."""
    previous = _listener.set(listener)
    try:
        yield
    finally:
        _listener.reset(previous)


def report_progress() -> None:
    _listener.get()()
