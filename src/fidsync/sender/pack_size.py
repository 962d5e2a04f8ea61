"""Keeps a sender's bytes in flight in proportion to the link's throughput. No I/O."""

from fidsync.repository.format.tables import BLOCK_BYTES

MAX_PACK_BYTES = 12 << 20  # malloc maps larger buffers afresh, which costs a fifth of the rate.

_TARGET_UPLOAD_SECONDS = 0.5
_MIN_SAMPLE_BYTES = BLOCK_BYTES // 4


def compute_pack_bytes(pack_bytes: int, upload_bytes: int, upload_seconds: float) -> int:
    """Return the pack size after an upload. No earlier delay keeps it from growing again.

    The duration of a partial pack can be mostly latency, so it is only a lower bound of the rate.
    """
    target_bytes = upload_bytes * _TARGET_UPLOAD_SECONDS / max(upload_seconds, 1e-6)
    if upload_bytes < _MIN_SAMPLE_BYTES or upload_seconds < 2 * _TARGET_UPLOAD_SECONDS:
        target_bytes = max(target_bytes, pack_bytes)
    return int(min(max(target_bytes, BLOCK_BYTES), MAX_PACK_BYTES))
