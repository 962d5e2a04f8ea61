"""How much of a walk one window may do. No I/O."""

import time
from collections.abc import Callable

from fidsync.protocol.frames import decode_frame
from fidsync.protocol.tasks import InodeResult
from fidsync.repository.format.position import Plan, Walk
from fidsync.sender.tasks.spans import count_data_bytes
from fidsync.sender.window.budget import MAX_PENDING_FILE_COUNT, Budget

_INITIAL_DIRECTORY_SIZE_ESTIMATE = 1000
# Whatever its budget, a walk with pending inodes continues up to one of these. A round descends one
# level, so a steady flow of subtrees out of an excluded path could prevent every complete point.
_MIN_INODE_COUNT = 5000
_MIN_ROUND_COUNT = 64
_MIN_SECONDS = 10.0  # With path rules, each round in a deep tree takes one call per ancestor.
_MAX_OVERTIME_SECONDS = 30.0  # For the inodes of a very large directory.
# No point is complete during a full walk, so its windows amortize their fixed cost. Each lasts as
# long as all earlier ones, within these multiples of `window_budget_seconds`.
_FULL_WALK_BUDGETS = (3, 10)


class WalkShare:
    """A `taken_count` is the number of inodes that are not in `visited_count` yet."""

    def __init__(
        self, plan: Plan, walk: Walk, budget: Budget, read_clock: Callable[[], float]
    ) -> None:
        self.visited_count = self.found_bytes = 0
        self._round_count = self._span_count = 0
        self._budget, self._read_clock = budget, read_clock
        self._start_time = read_clock()
        self._is_background = not walk.missing_fids
        self._awaits_missing = bool(walk.missing_fids)
        self._full_walk_seconds = 0.0
        if walk.start_point_id:
            min_seconds, max_seconds = (
                count * budget.settings.window_budget_seconds for count in _FULL_WALK_BUDGETS
            )
            age_seconds = (plan.cut.time_ns - walk.start_time_ns) / 1e9
            self._full_walk_seconds = min(max(age_seconds, min_seconds), max_seconds)
            # A resumed plan repeats its walk. Frequent failures must leave it time to publish.
            self._full_walk_seconds -= max(time.time_ns() - plan.cut.time_ns, 0) / 1e9

    @property
    def _max_seconds(self) -> float:
        seconds = self._budget.get_walk_seconds(self._is_background)
        return seconds if self._is_background else max(seconds, self._full_walk_seconds)

    @property
    def free_count(self) -> int:
        return self._budget.settings.walk_inodes_per_window - self.visited_count

    def estimate_directory_size(self, entry_count: int, directory_count: int) -> float:
        # Otherwise a small budget would allow only one directory in each of dozens of rounds.
        size = min(_INITIAL_DIRECTORY_SIZE_ESTIMATE, self._budget.settings.walk_inodes_per_window)
        return max((entry_count + size) / (directory_count + 1), 1)

    def add_data(self, earlier: InodeResult, later: InodeResult) -> None:
        """Count the data that `later` has in addition to `earlier`."""
        self.found_bytes += later.stats.data_bytes - earlier.stats.data_bytes
        for spans in map(decode_frame, later.spans[len(earlier.spans) :]):
            self.found_bytes += count_data_bytes(spans)
            self._span_count += len(spans)

    def end_round(self, taken_count: int, walk: Walk) -> None:
        self.visited_count += taken_count
        self._round_count += 1
        self._is_background = not walk.missing_fids
        if self._awaits_missing and self._is_background:  # A resync has its own share of the time.
            self._awaits_missing, self._start_time = False, self._read_clock()

    def is_spent(self, taken_count: int = 0) -> bool:
        """Return whether the walk must list no further directory."""
        # The link is idle until this window is published and a job starts.
        max_bytes = self._budget.settings.walk_bytes_per_window
        is_delaying_job = self.found_bytes >= max_bytes and not self._budget.has_job
        max_seconds = self._max_seconds
        if self._budget.has_path_request():  # It waits for the end of this window.
            max_seconds = self._budget.get_walk_seconds(self._is_background)
        return is_delaying_job or self._exceeds_limit(taken_count, max_seconds)

    def is_overdrawn(self, taken_count: int) -> bool:
        """Return whether listed inodes must wait too, although each then costs `pending` rows."""
        return self._exceeds_limit(taken_count, self._max_seconds + _MAX_OVERTIME_SECONDS)

    def _exceeds_limit(self, taken_count: int, max_seconds: float) -> bool:
        if taken_count >= self.free_count or self._span_count >= MAX_PENDING_FILE_COUNT:
            return True
        seconds = self._read_clock() - self._start_time
        return seconds > max_seconds and (
            self._is_background
            or self.visited_count + taken_count >= _MIN_INODE_COUNT
            or self._round_count >= _MIN_ROUND_COUNT
            or seconds >= _MIN_SECONDS
        )
