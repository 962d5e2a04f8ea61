"""The backlog cap. It needs no link, no snapshot and no lease, so every sender enforces it."""

import logging
import time

from fidsync.changelog.indexes import IndexRange
from fidsync.config import ReplicationConfig
from fidsync.control.flags import SummaryStore, find_covered_end, summarize_records
from fidsync.control.segments import SEGMENT_RECORD_COUNT, read_segment
from fidsync.source.interface import Shard

logger = logging.getLogger(__name__)

# Concurrent folds are safe but wasteful, so other senders act only on a stalled shard.
_TAKEOVER_DELAY_SECONDS = 2.0


class BacklogLimiter:
    """Folds the oldest records of one shard into flags while its backlog exceeds the cap."""

    def __init__(self, shard: Shard, settings: ReplicationConfig, is_preferred: bool) -> None:
        self._shard = shard
        self._settings = settings
        self._flags = SummaryStore(shard, settings.consumer)
        self._delay_seconds = 0.0 if is_preferred else _TAKEOVER_DELAY_SECONDS
        self._observed_index: int | None = None
        self._observation_time = 0.0

    def enforce_cap(self) -> None:
        while index_range := self._select_range():
            records, start_index = read_segment(self._shard, self._settings.consumer, index_range)
            if start_index > index_range.start:
                continue  # Published or folded during the read.
            self._flags.write_summary(index_range, summarize_records(records))
            if self._settings.clear_above_cap:
                self._shard.clear_records(self._settings.consumer, index_range.end)
            self._observed_index = index_range.end
            logger.warning(
                "records folded",
                extra={
                    "shard_index": self._shard.index,
                    "start_index": index_range.start,
                    "end_index": index_range.end,
                },
            )

    def _select_range(self) -> IndexRange | None:
        cap = self._settings.backlog_cap_records
        log = self._shard.get_log_state(self._settings.consumer)
        start_index = log.consumer.position if log.consumer else log.current_index
        if log.current_index - start_index > cap and not self._settings.clear_above_cap:
            start_index = find_covered_end(self._flags.list_ranges(), start_index)
        if log.current_index - start_index <= cap:
            return None
        if start_index != self._observed_index:
            self._observed_index, self._observation_time = start_index, time.monotonic()
        if time.monotonic() - self._observation_time < self._delay_seconds:
            return None
        # Aligned like the scan tasks, so that one task reads each flag.
        record_count = min(SEGMENT_RECORD_COUNT, (cap + 3) // 4)
        return IndexRange(start_index, (start_index // record_count + 1) * record_count)
