"""Decides when each upload of a sender starts, and how large a pack is. No I/O.

A window waits for its admitted uploads, so the bytes in flight bound how long it can overrun its
budget. See journal/decisions/feedback-loops.md.
"""

import collections
import dataclasses
import math

from fidsync.protocol.tasks import UploadClass
from fidsync.repository.format.tables import BLOCK_BYTES

MAX_PACK_BYTES = 12 << 20  # malloc maps larger buffers afresh, which costs a fifth of the rate.

_TARGET_UPLOAD_SECONDS = 1.0  # Beyond the latency.
_PACKS_IN_FLIGHT = 3  # A class with one more then has a quarter of the link.
_HISTORY_SECONDS = 10.0
_MAX_LATENCY_SAMPLE_BYTES = 16 << 10
_LATENCY_SAMPLE_COUNT = 8
_MIN_RATE_SAMPLE_BYTES = BLOCK_BYTES // 4  # A smaller upload can only raise the limit.
_MAX_URGENT_PACK_BYTES = 64 << 10  # The smallest changes are sent like metadata.
_BURST_SECONDS = 0.2  # Of the operator's bandwidth limit.
# A pack is given up this long after its deadline. One of the minimum size may have been admitted
# to a slow link. A larger one was sized for `_TARGET_UPLOAD_SECONDS`, so the link has slowed down.
_SMALL_PACK_OVERRUN_SECONDS = 20.0
_LARGE_PACK_OVERRUN_SECONDS = 4.0
_MAX_SMALL_PACK_BYTES = 2 * BLOCK_BYTES


@dataclasses.dataclass(eq=False)
class Upload:
    upload_class: UploadClass
    byte_count: int
    start_time: float | None = None  # None until it is admitted.
    preceding_bytes: int = 0  # The queue's `stored_bytes` at `start_time`.

    @property
    def max_overrun_seconds(self) -> float:
        is_small = self.byte_count <= _MAX_SMALL_PACK_BYTES
        return _SMALL_PACK_OVERRUN_SECONDS if is_small else _LARGE_PACK_OVERRUN_SECONDS


class AdmissionQueue:
    """Not thread-safe. Call `admit_uploads` after each change, and periodically while any waits."""

    def __init__(self) -> None:
        self.max_bytes_per_second: float | None = None  # The operator's limit.
        self.stored_bytes = 0
        self._waiting: list[Upload] = []
        self._bytes_in_flight = collections.Counter[UploadClass]()
        self._history = collections.deque[tuple[float, Upload]]()  # With the end times.
        self._recent_bytes = collections.Counter[UploadClass]()  # The sums of `_history`.
        self._latencies = collections.deque[float](maxlen=_LATENCY_SAMPLE_COUNT)
        self._measured_limit = 0.0
        self._tokens, self._token_time = 0.0, -math.inf

    @property
    def has_uploads(self) -> bool:
        return bool(self._waiting) or any(self._bytes_in_flight.copy().values())

    def get_pack_bytes(self, now: float) -> int:
        return int(min(max(self._get_limit(now) / _PACKS_IN_FLIGHT, BLOCK_BYTES), MAX_PACK_BYTES))

    def add_upload(self, upload_class: UploadClass, byte_count: int) -> Upload:
        is_urgent = byte_count <= _MAX_URGENT_PACK_BYTES and upload_class != UploadClass.BACKFILL
        self._waiting.append(
            Upload(UploadClass.METADATA if is_urgent else upload_class, byte_count)
        )
        return self._waiting[-1]

    def admit_uploads(self, now: float) -> list[Upload]:
        """Set the `start_time` of the uploads that may start, and return them."""
        limit, admitted = self._get_limit(now), []
        self._refill_tokens(now)
        while self._waiting:
            is_full = self._bytes_in_flight.total() >= limit
            # Each class may have one upload in flight, so that none waits for another's packs.
            candidates = [
                upload
                for upload in self._waiting
                if upload.upload_class == UploadClass.METADATA
                or not (is_full and self._bytes_in_flight[upload.upload_class])
            ]
            upload = min(candidates, key=self._rank_upload, default=None)
            if not (upload and self._take_tokens(upload)):
                break
            self._waiting.remove(upload)
            self._bytes_in_flight[upload.upload_class] += upload.byte_count
            upload.start_time, upload.preceding_bytes = now, self.stored_bytes
            admitted.append(upload)
        return admitted

    def remove_upload(self, upload: Upload, now: float, is_stored: bool) -> None:
        if upload.start_time is None:
            self._waiting.remove(upload)
            return
        self._bytes_in_flight[upload.upload_class] -= upload.byte_count
        if not is_stored:
            return
        self.stored_bytes += upload.byte_count
        self._history.append((now, upload))
        self._recent_bytes[upload.upload_class] += upload.byte_count
        seconds = max(now - upload.start_time, 1e-6)
        if upload.byte_count <= _MAX_LATENCY_SAMPLE_BYTES:
            self._latencies.append(seconds)
            return
        # Latency must raise the limit, or a slow store would look like a slow link.
        target_seconds = _TARGET_UPLOAD_SECONDS + 2 * min(self._latencies, default=0)
        limit = (self.stored_bytes - upload.preceding_bytes) / seconds * target_seconds
        if seconds <= target_seconds or upload.byte_count < _MIN_RATE_SAMPLE_BYTES:
            limit = max(limit, self._measured_limit)
        self._measured_limit = limit

    def reset_limit(self) -> None:
        """Call after an upload has overrun its deadline, which yields no rate."""
        self._measured_limit = 0.0

    def _get_limit(self, now: float) -> float:
        """Return the bytes that may be in flight. An idle link may have slowed down unnoticed."""
        while self._history and self._history[0][0] < now - _HISTORY_SECONDS:
            _, upload = self._history.popleft()
            self._recent_bytes[upload.upload_class] -= upload.byte_count
        operator_limit = (self.max_bytes_per_second or math.inf) * _TARGET_UPLOAD_SECONDS
        return min(self._measured_limit, self._recent_bytes.total(), operator_limit)

    def _rank_upload(self, upload: Upload) -> tuple[int, int]:
        upload_class = upload.upload_class
        if upload_class == UploadClass.METADATA:
            return upload_class, upload.byte_count
        served_bytes = self._recent_bytes[upload_class] + self._bytes_in_flight[upload_class]
        return min(upload_class, UploadClass.SMALL_FILES), served_bytes

    def _refill_tokens(self, now: float) -> None:
        seconds, self._token_time = now - self._token_time, now
        if not (rate := self.max_bytes_per_second):
            self._tokens = 0
            return
        # An idle sender saves no tokens, except for a burst.
        capacity = max((upload.byte_count for upload in self._waiting), default=0)
        self._tokens += rate * min(seconds, _BURST_SECONDS)
        self._tokens = min(self._tokens, capacity + rate * _BURST_SECONDS)

    def _take_tokens(self, upload: Upload) -> bool:
        if rate := self.max_bytes_per_second:
            # Metadata may borrow, which delays the next pack instead.
            credit = rate * _BURST_SECONDS * (upload.upload_class == UploadClass.METADATA)
            if self._tokens + credit < upload.byte_count:
                return False
            self._tokens -= upload.byte_count
        return True
