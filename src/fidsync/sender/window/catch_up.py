"""Estimates the progress of a catch-up from its finished tasks. No I/O."""

import collections
import time
from collections.abc import Callable

from fidsync.protocol.receiver import ReduceTask
from fidsync.protocol.sender import CatchUpProgress
from fidsync.protocol.tasks import (
    ChunkTask,
    InodeTask,
    ListTask,
    ResolveTask,
    ScanResult,
    ScanTask,
)
from fidsync.sender.window.steps import is_catch_up

# The fractions of a catch-up at which each step starts and ends. The rest is the publication.
_STEPS: dict[type, tuple[float, float]] = {ScanTask: (0, 0.15), InodeTask: (0.15, 0.95)}
_FLAGGED_STEPS: dict[type, tuple[float, float]] = {
    ScanTask: (0, 0.15),
    InodeTask: (0.15, 0.65),
    ResolveTask: (0.65, 0.85),
    ListTask: (0.65, 0.85),
    ReduceTask: (0.85, 0.95),
}
_RATE_SECONDS = 60.0  # The saved results of a resumed plan then soon stop to distort the rate.
_MIN_RATE_SECONDS = 3.0


class CatchUpTracker:
    """One thread records the results of a plan, and any other can ask for the estimate."""

    def __init__(self) -> None:
        self._record_counts: dict[str, int] = {}  # By shard.
        self._steps = _STEPS
        self._fraction = 0.0
        self._samples = collections.deque[tuple[float, float]]()  # Time and fraction.

    def start_step(self, task_count: int) -> Callable[[object, object], None]:
        """Return the function that records each task of the step, with its result."""
        finished_count = 0

        def record_result(task: object, result: object) -> None:
            nonlocal finished_count
            if isinstance(task, ScanTask) and isinstance(result, ScanResult):
                indexes = task.window_range
                self._record_counts[task.shard_name] = indexes.end - indexes.start
                self._steps = _FLAGGED_STEPS if result.flagged_directories else self._steps
            if task_count and not isinstance(task, ChunkTask):
                finished_count += 1
                self._advance_fraction(type(task), finished_count / task_count)

        return record_result

    def estimate_progress(self) -> CatchUpProgress | None:
        """Return None for an ordinary window."""
        if not is_catch_up(record_count := sum(self._record_counts.copy().values())):
            return None
        now, fraction, seconds_left = time.monotonic(), self._fraction, None
        recent = (item for item in self._samples.copy() if item[0] > now - _RATE_SECONDS)
        start_time, start_fraction = next(recent, (now, fraction))
        if fraction > start_fraction and now - start_time >= _MIN_RATE_SECONDS:
            seconds_left = (1 - fraction) * (now - start_time) / (fraction - start_fraction)
        return CatchUpProgress(record_count, fraction, seconds_left)

    def _advance_fraction(self, task_type: type, step_fraction: float) -> None:
        start, end = self._steps.get(task_type, (1, 1))
        if self._fraction < start:  # The task runs beside an earlier step.
            return
        self._fraction = max(self._fraction, end - (end - start) * (1 - step_fraction))
        if task_type is not ScanTask:  # Its rate says little about the number of dirty FIDs.
            self._samples.append((now := time.monotonic(), self._fraction))
            while self._samples[0][0] < now - _RATE_SECONDS:
                self._samples.popleft()
