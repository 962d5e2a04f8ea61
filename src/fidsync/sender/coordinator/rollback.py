"""Detects a shard that was restored from an older copy.

Such a shard reuses indexes and FIDs, so its records cannot bring the backup up to date. Its index
soon passes the published one again, so each shard also keeps a count of cuts.
"""

from collections.abc import Set
from typing import NamedTuple

from fidsync.repository.format.position import Cut, ResumePosition
from fidsync.repository.format.rollback import Rollback
from fidsync.source.interface import Shard
from fidsync.source.register import CasRegister


class CutMark(NamedTuple):
    cut_count: int
    is_rolled_back: bool  # To a state before the previous cut.


def record_cut(
    consumer: str, previous: Cut | None, indexes: list[int], position: int, shard: Shard
) -> CutMark:
    """Advance the shard's count. Call after the snapshot, so that no older copy has that count."""
    counter = CasRegister(shard.state_store, f"{consumer}/cuts/", int)
    cut_count, old_value = counter.read_version()
    value = 0
    # The index and the count recover, so the negated time of the lost cut preserves the finding.
    if previous and (
        old_value == ~previous.time_ns
        or indexes[position] < previous.indexes[position]
        or cut_count < previous.cut_counts.get(position, 0)
    ):
        value = ~previous.time_ns
    counter.swap_value(cut_count, value)  # It fails only if the count has advanced.
    return CutMark(cut_count + 1, is_rolled_back=value < 0)


def record_rollback(
    consumer: str, previous: Cut | None, server_names: frozenset[str], root_shard: Shard
) -> frozenset[str]:
    """Return every server that was found to lack `previous`, even if it has been retired since."""
    if not previous:
        return server_names
    value_type = tuple[str, frozenset[str]]
    register = CasRegister(root_shard.state_store, f"{consumer}/rollback/", value_type)

    def add_names(old: tuple[str, frozenset[str]] | None) -> tuple[str, frozenset[str]]:
        old_names = old[1] if old and old[0] == previous.snapshot_name else frozenset()
        return previous.snapshot_name, old_names | server_names

    if server_names:
        register.update_value(add_names)
    return add_names(register.read_version()[1])[1]


def create_rollback(
    base: ResumePosition | None, cut: Cut, server_names: Set[str], point_id: int
) -> Rollback | None:
    """An unfinished comparison starts again, together with the new one."""
    if not server_names:
        return None
    names = set(server_names)
    if base and base.rollback:
        names.update(base.rollback.rollback.server_names)
    return Rollback(
        point_id=point_id,
        metadata_servers=sorted(names.intersection(cut.shard_names)),
        storage_servers=sorted(names.difference(cut.shard_names)),
    )
