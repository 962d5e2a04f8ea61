"""How much a window may spend on data and on a walk. No I/O."""

import dataclasses
import math
from collections.abc import Callable
from typing import NamedTuple

from fidsync.config import ReplicationConfig

MAX_PENDING_FILE_COUNT = 2_000_000  # A walk or a search pauses there.

# While it sends, a window has as many tasks as the backfill job. Each of the two therefore gets
# at least a quarter of the link.
_INTERVAL_SHARE = 0.5
_MAX_WINDOW_BYTES_PER_JOB_BYTE = 1 / 3  # Beside a job that can end within the objective.
_INITIAL_LINK_SECONDS = 2.0  # Pays for the window that runs before the rate is known.
_MAX_CATCH_UP_SECONDS = 60.0
_JOB_BYTES_MARGIN = 1.25
_SHORT_JOB_SHARE = 1 / 8  # Of the objective.
_MIN_LINK_SECONDS = 0.05  # Per window, so that no job delays the smallest changes.


@dataclasses.dataclass
class DataRate:
    """That of the last window's chunk tasks. The next window assumes it until it knows its own."""

    bytes_per_second: float = 0.0


class Budget(NamedTuple):
    settings: ReplicationConfig
    cut_interval_seconds: float
    has_job: bool
    max_span_bytes: float = math.inf  # Beside a job, outside the priority paths.
    elapsed_seconds: float = 0.0  # Between the previous cut and this one.
    data_rate: DataRate | None = None
    has_path_request: Callable[[], bool] = lambda: False  # Whether a `sync --path` is waiting.

    @property
    def small_file_seconds(self) -> float:
        """It grows with the window, because a deferred small file costs several times more."""
        seconds = min(self.elapsed_seconds * _INTERVAL_SHARE, _MAX_CATCH_UP_SECONDS)
        return max(seconds, self.settings.window_budget_seconds)

    @property
    def data_seconds(self) -> float:
        """Without an open job, a new one copies the rest sooner than a longer window would."""
        seconds = self.cut_interval_seconds * _INTERVAL_SHARE * self.has_job
        return max(seconds, self.settings.window_budget_seconds)

    @property
    def extension_seconds(self) -> float:
        """A window may exceed `data_seconds` by this much if that makes it complete.

        It then sends for no longer than the time that it covers, so windows cannot keep growing.
        """
        seconds = min(self.elapsed_seconds, _MAX_CATCH_UP_SECONDS) - self.data_seconds
        return 0 if self.has_job else max(seconds, 0)

    @property
    def is_late(self) -> bool:
        """Whether the window follows its predecessor by much more than the cut interval."""
        delay_seconds = self.elapsed_seconds - self.cut_interval_seconds
        return self.extension_seconds > 0 and delay_seconds * _INTERVAL_SHARE > self.data_seconds

    def get_inode_limit(self, pending_file_count: int) -> int:
        """A scan that ran far ahead of the link would only make the pending sets grow."""
        max_count = min(self.settings.walk_inodes_per_window, MAX_PENDING_FILE_COUNT)
        return 0 if self.has_job and pending_file_count >= max_count else max_count

    def get_walk_seconds(self, is_background: bool) -> float:
        """A comparison in the background must not delay complete points by much."""
        min_seconds = self.settings.window_budget_seconds / (6 if is_background else 1)
        return max(self.cut_interval_seconds * _INTERVAL_SHARE, min_seconds)


def compute_link_share(
    remaining_bytes: int,
    job_bytes: int,
    window_bytes: int,
    elapsed_seconds: float,
    objective_seconds: float,
) -> float:
    """Return the next window's `max_span_bytes`, beside a job with `remaining_bytes` to send.

    The job and the windows have sent `job_bytes` and `window_bytes` in `elapsed_seconds`.
    """
    if not job_bytes or not elapsed_seconds:
        return math.inf
    if elapsed_seconds * (1 + remaining_bytes / job_bytes) < objective_seconds * _SHORT_JOB_SHARE:
        return math.inf  # Deferring files would only cause another job.
    bytes_per_second = (job_bytes + window_bytes) / elapsed_seconds
    if remaining_bytes > bytes_per_second * (objective_seconds - elapsed_seconds):
        return math.inf  # A deferred file would wait too long for the next job.
    max_bytes = job_bytes * _MAX_WINDOW_BYTES_PER_JOB_BYTE - window_bytes
    max_bytes += bytes_per_second * _INITIAL_LINK_SECONDS
    # While jobs follow each other, the newest complete point reaches twice their duration in age.
    capacity_bytes = bytes_per_second * (objective_seconds / 2 - elapsed_seconds)
    if remaining_bytes <= capacity_bytes:
        max_bytes = min(max_bytes, capacity_bytes - _JOB_BYTES_MARGIN * remaining_bytes)
    return max(max_bytes, bytes_per_second * _MIN_LINK_SECONDS)
