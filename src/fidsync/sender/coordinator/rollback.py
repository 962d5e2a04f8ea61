"""Detects a shard that was restored from an older copy.

Such a shard reuses indexes, FIDs and data versions, so neither records nor a comparison can bring
the backup up to date; only a new epoch can. Its index soon passes the published one again, so each
shard also keeps a count of cuts, which advances only while this check passes.
"""

from fidsync.repository.format.position import Cut
from fidsync.sender.state import CasRegister
from fidsync.source.errors import create_rollback_error
from fidsync.source.interface import Shard


def record_cut(
    consumer: str, previous: Cut | None, indexes: list[int], shard_index: int, shard: Shard
) -> int:
    """Return the shard's new count. Call after the snapshot, so that no older copy has it."""
    counter = CasRegister(shard.state_store, f"{consumer}/cuts/", int)
    cut_count, _ = counter.read_version()
    if previous:
        if has_lost_records := indexes[shard_index] < previous.indexes[shard_index]:
            counter.delete_value()  # The state store may not have been rolled back with the log.
        if has_lost_records or cut_count < previous.cut_counts.get(shard_index, 0):
            raise create_rollback_error(f"shard {shard_index}")
    counter.swap_value(cut_count, indexes[shard_index])  # It fails only if the count has advanced.
    return cut_count + 1
