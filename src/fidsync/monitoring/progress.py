"""The progress of an initial sync or a comparison, and its remaining time. No I/O."""

from fidsync.monitoring.alerts import find_comparison_reason, is_initial_sync
from fidsync.monitoring.model import SyncProgress
from fidsync.monitoring.observer import Observation
from fidsync.monitoring.pending import PendingStatus


def estimate_progress(observation: Observation, has_exclusions: bool) -> SyncProgress | None:
    """The source's totals include the data that `paths.exclude` omits."""
    walk, source, is_initial = observation.walk, observation.source, is_initial_sync(observation)
    pending = observation.backup.pending if observation.backup and is_initial else None
    # The size of a requested subtree is unknown.
    is_whole_tree = is_initial or find_comparison_reason(observation)
    inode_count, byte_count = source.totals if source and is_whole_tree else (0, 0)
    if not walk:
        if pending and pending.file_count:
            return _estimate_backfill(pending, inode_count, 0 if has_exclusions else byte_count)
        return None

    elapsed_seconds = max(0, observation.time_ns - walk.start_time_ns) / 1e9
    visited_count = walk.visited_inode_count
    found_count = visited_count + walk.pending_inode_count + walk.pending_directory_count
    total_count = max(found_count, inode_count)
    fraction = visited_count / total_count if inode_count else 0.0
    copied_bytes = total_bytes = None
    if pending:
        copied_bytes = max(walk.visited_bytes - pending.byte_count, 0)
        if has_exclusions and fraction:
            byte_count = min(byte_count, max(int(walk.visited_bytes / fraction), 1))
        if byte_count:  # The walk runs ahead of the data, which takes far longer.
            total_bytes = max(byte_count, walk.visited_bytes)
            fraction = copied_bytes / total_bytes
    seconds_left = elapsed_seconds * (1 - fraction) / fraction if fraction else None
    return SyncProgress(
        walk.reason, visited_count, total_count, seconds_left, copied_bytes, total_bytes
    )


def _estimate_backfill(pending: PendingStatus, inode_count: int, byte_count: int) -> SyncProgress:
    """Return the progress of an initial sync whose walk has ended."""
    total_bytes = max(byte_count, pending.byte_count) if byte_count else None
    copied_bytes = total_bytes - pending.byte_count if total_bytes else None
    return SyncProgress(
        "initial sync", inode_count, inode_count, pending.seconds_left, copied_bytes, total_bytes
    )
