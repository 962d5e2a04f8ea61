"""Decides whether and how replication continues from a manifest. No I/O."""

import operator

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.merge import MissingRecordsError
from fidsync.config import Config
from fidsync.control.cut import CutResult
from fidsync.control.progress import (
    describe_missing_commit,
    describe_rollback,
    get_progress,
    get_recorded_progress,
)
from fidsync.control.rollback import create_rollback
from fidsync.control.state import Controls, Publication, RecordLoss, summarize_walk
from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import ReplicationState
from fidsync.repository.commits.publication import check_source
from fidsync.repository.format.position import Plan
from fidsync.sender.window.changes import UnknownChangesError

_get_shard_set = operator.attrgetter("shard_names", "retired_shard_count")


class RepositoryMismatchError(FidsyncError):
    """The repository lacks windows whose records the source has cleared."""


def check_repository(
    state: ReplicationState,
    publication: Publication | None,
    controls: Controls,
    source_identity: str,
    consumer: str,
) -> None:
    """`publication` must have been read before `state`."""
    # A rollback comes first, because it can bring back a promotion or a former source.
    if message := describe_rollback(get_progress(state), publication, controls):
        raise RepositoryMismatchError(message)
    check_source(state, source_identity, consumer)
    if publication:
        _check_repository_id(state, publication)


def create_plan(
    state: ReplicationState,
    result: CutResult,
    controls: Controls,
    config: Config,
    source_identity: str,
    earlier_error: MissingRecordsError | None,
    process_count: int,
) -> Plan:
    """`earlier_error` is that of an earlier plan that had the same base."""
    base, consumer = state.position, config.replication.consumer
    result = result._replace(
        cut=replace(result.cut, retired_shard_count=config.source.count_retired_shards())
    )
    last_point_id = max(state.last_point_id, controls.abandoned_point_id or 0)
    rolled_back_shards = [n for n in result.cut.shard_names if n in result.rolled_back_servers]
    needs_walk, lacks_records, loss = False, False, ""
    if base is None:
        needs_walk, loss = True, "initial sync"
    elif last_point_id > state.last_point_id:
        needs_walk, loss = True, "the repository was rolled back"
    elif result.unlogged_fids is None:
        needs_walk, loss = True, "the source has lost track of writes that leave no record"
    elif earlier_error:
        needs_walk, loss = isinstance(earlier_error, UnknownChangesError), str(earlier_error)
    elif rolled_back_shards:
        loss = f"{', '.join(rolled_back_shards)} was rolled back"
    elif _get_shard_set(result.cut) != _get_shard_set(base.cut):
        # A new shard logs nothing until the consumer registers, and a retired one's log is gone.
        lacks_records = True
    elif result.cut.registration_ids != base.cut.registration_ids:
        loss = f"records are missing: consumer {consumer!r} was deregistered"
    else:
        # A restarted shard can lack its last records, although other shards have their effects.
        lacks_records = bool(base.cut.boot_ids) and result.cut.boot_ids != base.cut.boot_ids
    start_indexes = (
        base.cut.align_indexes(result.cut.shard_names) if base else result.cleared_indexes
    )
    # After a restart, the flags still name the writes that a stopped storage server cannot list.
    if loss or (base and _get_shard_set(result.cut) != _get_shard_set(base.cut)):
        start_indexes = [
            cleared_index if name in rolled_back_shards else max(index, cleared_index)
            for name, index, cleared_index in zip(
                result.cut.shard_names, start_indexes, result.cleared_indexes, strict=True
            )
        ]
    accepted_ids = base.resync_request_ids if base else []
    return Plan(
        source_identity=source_identity,
        consumer=consumer,
        failback_count=state.failback_count,
        base_snapshot_name=base.cut.snapshot_name if base else None,
        point_id=last_point_id + 1,
        start_indexes=start_indexes,
        cut=result.cut,
        starts_full_walk=needs_walk,
        lists_changed_inodes=bool(loss or lacks_records or result.lacks_records) and not needs_walk,
        walk_reason=loss,
        rollback=create_rollback(base, result.cut, result.rolled_back_servers, last_point_id + 1),
        is_adopting=state.is_adopting,
        unlogged_fids=result.unlogged_fids or BitMap64(),
        unwritten_open_fids=result.all_open_fids - result.cut.open_fids,
        excluded_fids=controls.excluded_fids,
        resync_requests={
            id_: fid for id_, fid in controls.resync_requests.items() if id_ not in accepted_ids
        },
        resync_request_ids=sorted(controls.resync_requests),
        exclude_patterns=config.paths.exclude,
        priority_patterns=config.paths.priority,
        task_slot_count=process_count,
    )


def is_settled(state: ReplicationState, plan: Plan) -> bool:
    """Return whether the publication of `plan` leaves no job to start and no request to end."""
    is_complete = state.complete_point_id == state.last_point_id
    return is_complete and not (plan.walk_reason or plan.resync_request_ids)


def advance_publication(
    publication: Publication | None, state: ReplicationState, controls: Controls, plan: Plan | None
) -> Publication:
    """Return the newer of `publication` and that of `state`, which may have published `plan`."""
    progress = get_progress(state)
    if publication:
        _check_repository_id(state, publication)
        recorded = get_recorded_progress(publication)
        is_replaced = controls.abandoned_point_id == publication.point_id < state.last_point_id
        if describe_missing_commit(progress, recorded) and not is_replaced:
            return publication
    assert state.position is not None
    walk = state.position.walk
    record_loss = publication.record_loss if publication else None
    if plan and plan.walk_reason and plan.base_snapshot_name:
        record_loss = RecordLoss(plan.cut.time_ns, plan.walk_reason)
    return Publication(
        repository_id=state.repository_id,
        point_id=state.last_point_id,
        pending_file_count=progress.pending_file_count,
        failback_count=progress.failback_count,
        shard_names=state.position.cut.shard_names,
        indexes=state.position.cut.indexes,
        cut_time_ns=state.position.cut.time_ns,
        recovery_point_id=state.complete_point_id or None,
        recovery_point_time_ns=state.complete_point_time_ns or None,
        walk=summarize_walk(walk) if walk else None,
        record_loss=record_loss,
    )


def mark_promotion(publication: Publication, state: ReplicationState) -> Publication:
    """Record that `state` is promoted, so that a copy from before the promotion is refused."""
    is_newer = publication.failback_count > state.failback_count
    if is_newer or publication.repository_id != state.repository_id:
        return publication
    return replace(publication, is_promoted=True, failback_count=state.failback_count)


def _check_repository_id(state: ReplicationState, publication: Publication) -> None:
    if publication.repository_id != state.repository_id:
        raise RepositoryMismatchError(
            f"this consumer replicates to repository {publication.repository_id}, not "
            f"{state.repository_id}; give a second backup its own replication.consumer, or run "
            "`fidsync deregister` and `fidsync resume` to abandon the other repository"
        )
