"""How long operations report their progress."""

from collections.abc import Callable

# Receives the name of the current step, the completed work, and the total work if it is known.
ReportProgress = Callable[[str, float, float | None], None]
ReportWarning = Callable[[str], None]


def ignore_warning(_message: str) -> None:
    pass


def ignore_progress(_step: str, _completed: float, _total: float | None) -> None:
    pass
