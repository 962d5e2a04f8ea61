"""Decides whether and how replication continues from a manifest. No I/O."""

from pyroaring import BitMap64

from fidsync.errors import FidsyncError
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.position import Plan
from fidsync.sender.coordinator.cut import CutResult
from fidsync.sender.state import Controls, Publication, RecordLoss, summarize_walk


class RepositoryMismatchError(FidsyncError):
    """The repository lacks windows whose records the source has cleared."""


def check_repository(
    manifest: Manifest, publication: Publication | None, controls: Controls
) -> None:
    """`publication` must have been read before `manifest`."""
    if publication is None:
        return
    _check_repository_id(manifest, publication)
    is_abandoned = publication.point_id == controls.abandoned_point_id
    if manifest.last_point_id < publication.point_id and not is_abandoned:
        raise RepositoryMismatchError(
            f"the repository was rolled back: it ends at point {manifest.last_point_id}, but point "
            f"{publication.point_id} was published; put the newer copy back, or run "
            "`fidsync resync / --accept-rollback`"
        )


def create_plan(
    manifest: Manifest,
    result: CutResult,
    controls: Controls,
    *,
    source_identity: str,
    consumer: str,
    sender_count: int,
    missing_records: str | None,
) -> Plan:
    """`missing_records` is the error of an earlier plan that had the same base."""
    base = manifest.position
    last_point_id = max(manifest.last_point_id, controls.abandoned_point_id or 0)
    full_walk_reason: str | None
    if base is None:
        full_walk_reason = "initial sync"
    elif last_point_id > manifest.last_point_id:
        full_walk_reason = "the repository was rolled back"
    elif result.cut.registration_ids != base.cut.registration_ids:
        full_walk_reason = f"records are missing: consumer {consumer!r} was deregistered"
    elif result.unlogged_fids is None:
        full_walk_reason = "the source has lost track of writes that leave no record"
    else:
        full_walk_reason = missing_records
    # Requests wait for a running walk, which may already have passed their subtrees.
    is_walking = base and base.walk and not full_walk_reason
    return Plan(
        source_identity=source_identity,
        consumer=consumer,
        base_snapshot_name=base.cut.snapshot_name if base else None,
        point_id=last_point_id + 1,
        start_indexes=base.cut.indexes if base and not full_walk_reason else result.cleared_indexes,
        cut=result.cut,
        starts_full_walk=full_walk_reason is not None,
        walk_reason=full_walk_reason or "requested by `fidsync resync`",
        unlogged_fids=result.unlogged_fids or BitMap64(),
        excluded_fids=controls.excluded_fids,
        resync_requests={} if is_walking else controls.resync_requests,
        task_slot_count=sender_count,
    )


def advance_publication(
    publication: Publication | None, manifest: Manifest, plan: Plan
) -> Publication:
    """Return the newer of `publication` and that of `plan`, which `manifest` published."""
    if publication:
        _check_repository_id(manifest, publication)
        if publication.point_id > manifest.last_point_id:
            return publication
    assert manifest.position is not None
    point, walk = manifest.newest_point, manifest.position.walk
    record_loss = publication.record_loss if publication else None
    if plan.starts_full_walk and plan.base_snapshot_name:
        record_loss = RecordLoss(plan.cut.time_ns, plan.walk_reason)
    return Publication(
        repository_id=manifest.repository_id,
        point_id=manifest.last_point_id,
        indexes=plan.cut.indexes,
        cut_time_ns=plan.cut.time_ns,
        recovery_point_id=point.point_id if point else None,
        recovery_point_time_ns=point.cut_time_ns if point else None,
        walk=summarize_walk(walk) if walk else None,
        record_loss=record_loss,
    )


def _check_repository_id(manifest: Manifest, publication: Publication) -> None:
    if publication.repository_id != manifest.repository_id:
        raise RepositoryMismatchError(
            f"this consumer replicates to repository {publication.repository_id}, not "
            f"{manifest.repository_id}; give a second backup its own replication.consumer, or run "
            "`fidsync deregister` and `fidsync resume` to abandon the other repository"
        )
