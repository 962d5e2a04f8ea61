"""Finds the records that precede a cut by less than the clients' write-back time.

The clocks of the shards differ, so the coordinator notes their indexes on its own clock.
"""

import time
from collections import deque
from typing import NamedTuple

from fidsync.repository.format.position import Cut
from fidsync.repository.format.write_back import WriteBack
from fidsync.source.interface import Source

_SAMPLES_PER_WRITE_BACK = 16
_MIN_SAMPLE_INTERVAL_SECONDS = 0.25
_MAX_SAMPLE_COUNT = 1024


class _Sample(NamedTuple):
    time_ns: int  # On the monotonic clock. No record up to `indexes` is newer.
    indexes: dict[tuple[str, str], int]  # By shard name and boot ID: a restart can reuse indexes.


class IndexHistory:
    """Thread-safe."""

    def __init__(self, source: Source, consumer: str, write_back_seconds: float) -> None:
        self.interval_seconds = max(
            write_back_seconds / _SAMPLES_PER_WRITE_BACK, _MIN_SAMPLE_INTERVAL_SECONDS
        )
        # After this delay, a cut has all earlier writes, and a sample that follows their records.
        self.flush_seconds = write_back_seconds and write_back_seconds + 2 * self.interval_seconds
        self._source = source
        self._consumer = consumer
        self._duration_ns = round(write_back_seconds * 1e9)
        self._samples: deque[_Sample] = deque(maxlen=_MAX_SAMPLE_COUNT)

    def sample_indexes(self) -> None:
        logs = {shard.name: shard.get_log_state(self._consumer) for shard in self._source.shards}
        indexes = {(name, log.boot_id): log.current_index for name, log in logs.items()}
        self._samples.append(_Sample(time.monotonic_ns(), indexes))

    def find_write_back(self, cut: Cut, start_time_ns: int) -> WriteBack | None:
        """`start_time_ns` precedes the barrier of `cut`. None if clients cache no writes.

        A shard without a sample that is old enough gets no index, so its whole window counts.
        """
        if not self._duration_ns:
            return None
        max_time_ns = start_time_ns - self._duration_ns
        samples = reversed(self._samples.copy())
        indexes = next((item.indexes for item in samples if item.time_ns <= max_time_ns), {})
        keys = zip(cut.shard_names, cut.boot_ids, strict=True)
        return WriteBack(
            duration_ns=self._duration_ns,
            indexes={key[0]: indexes[key] for key in keys if key in indexes},
        )
