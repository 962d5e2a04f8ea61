"""Detects a shard that was restored from an older copy.

Such a shard reuses indexes and FIDs, so its records cannot bring the backup up to date. Its index
soon passes the published one again, so each shard also keeps a count of cuts.
"""

from collections.abc import Sequence, Set
from typing import NamedTuple

from fidsync.errors import FidsyncError
from fidsync.repository.format.position import Cut, ResumePosition
from fidsync.repository.format.rollback import Rollback
from fidsync.source.interface import Shard, Source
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


def check_failback_copy(source: Source, failback_cursor: bytes | None, cut: Cut) -> None:
    """Refuse `cut` if a server has lost what a failback copied after the last published cut."""
    if not failback_cursor:
        return
    changes = source.list_unlogged_changes(failback_cursor, cut.snapshot_name)
    if names := ", ".join(changes.rolled_back_servers):
        raise FidsyncError(
            f"{names} was rolled back to before the end of the failback; run `fidsync promote`, "
            "copy the backup site's tree to the source with rsync, and run "
            "`fidsync failback --no-copy`"
        )


def record_rollback(source: Source, consumer: str, previous: Cut, server_names: Set[str]) -> None:
    """Store that these servers lack the cut `previous`."""
    value = previous.snapshot_name, sorted(server_names)
    _get_register(source, consumer).update_value(lambda _: value)


def list_absent_rollbacks(
    source: Source, consumer: str, previous: Cut, unavailable_servers: Sequence[str] = ()
) -> set[str]:
    """Return the servers that lacked `previous`, and cannot be asked again."""
    _, value = _get_register(source, consumer).read_version()
    names = set(previous.accepted_servers)
    if value and value[0] == previous.snapshot_name:
        names.update(value[1])
    return names.intersection([*source.list_retired_servers(), *unavailable_servers])


def _get_register(source: Source, consumer: str) -> CasRegister[tuple[str, list[str]]]:
    return CasRegister(source.shards[0].state_store, f"{consumer}/rollback/", tuple[str, list[str]])


def create_rollback(
    base: ResumePosition | None, cut: Cut, server_names: Set[str], point_id: int
) -> Rollback | None:
    """An unfinished comparison starts again, together with the new one."""
    if not server_names:
        return None
    names, shard_names = set(server_names), set(cut.shard_names)
    if base and base.rollback:
        names.update(base.rollback.rollback.server_names)
        shard_names.update(base.rollback.rollback.metadata_servers)  # One can have retired.
    return Rollback(
        point_id=point_id,
        metadata_servers=sorted(names.intersection(shard_names)),
        storage_servers=sorted(names.difference(shard_names)),
    )
