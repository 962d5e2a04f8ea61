"""How much time a window may spend on data and on a walk. No I/O."""

from typing import NamedTuple

from fidsync.config import ReplicationConfig

# While it sends, a window has as many tasks as the backfill job. Each of the two therefore gets
# at least a quarter of the link.
_INTERVAL_SHARE = 0.5


class Budget(NamedTuple):
    settings: ReplicationConfig
    cut_interval_seconds: float
    has_job: bool
    is_priority_only: bool = False  # Other data is deferred, so that the job has the whole link.

    @property
    def data_seconds(self) -> float:
        """Without an open job, a new one copies the rest sooner than a longer window would."""
        seconds = self.cut_interval_seconds * _INTERVAL_SHARE * self.has_job
        return max(seconds, self.settings.window_budget_seconds)

    def get_walk_seconds(self, is_background: bool) -> float:
        """A comparison in the background must not delay complete points by much."""
        min_seconds = self.settings.window_budget_seconds / (6 if is_background else 1)
        return max(self.cut_interval_seconds * _INTERVAL_SHARE, min_seconds)


def needs_whole_link(
    remaining_bytes: int,
    job_bytes: int,
    window_bytes: int,
    elapsed_seconds: float,
    objective_seconds: float,
) -> bool:
    """Return whether a job would miss the objective with its share of the link, but not with all.

    The job and the windows have sent `job_bytes` and `window_bytes` in `elapsed_seconds`. While
    jobs follow each other, the age of the newest complete point reaches twice their duration.
    """
    if not job_bytes:
        return False
    available_seconds = objective_seconds / 2 - elapsed_seconds
    shared_seconds = elapsed_seconds * remaining_bytes / job_bytes
    exclusive_seconds = elapsed_seconds * remaining_bytes / (job_bytes + window_bytes)
    return exclusive_seconds <= available_seconds < 1.25 * shared_seconds
