"""How a backfill job changes the manifest: it is opened, and then commits batches."""

import msgspec
from msgspec.structs import replace

from fidsync.errors import CorruptDataError
from fidsync.repository.commits.publication import StalePlanError, add_runs
from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.manifest import Manifest, Point, cancel_reservation
from fidsync.repository.format.pending import Backfill, PendingChanges
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS, PENDING


class BackfillBatch(msgspec.Struct, frozen=True, kw_only=True):
    job: Backfill
    runs: list[Run]
    changes: PendingChanges
    # What is still pending in the job's point.
    remaining_file_count: int
    remaining_bytes: int
    is_last: bool


def open_job(
    manifest: Manifest, point_id: int, snapshot_name: str, request_id: str | None = None
) -> Manifest:
    """Open a job on the last point, or take over the job that is open on `point_id`."""
    pending, last_point = manifest.pending, manifest.last_point
    job, job_id = manifest.backfill, manifest.sequence + 1
    if job and request_id and job.request_id == request_id:
        return manifest
    if job and job.point_id == point_id:
        job = replace(job, job_id=job_id, batch_id=job_id, request_id=request_id)
        return replace(manifest, backfill=job)
    # The window of an open plan may be writing data of the files that the job would own.
    is_blocked = manifest.plan or manifest.promoted or not manifest.position
    if is_blocked or not last_point or last_point.point_id != point_id or last_point.is_complete:
        raise StalePlanError(
            f"no backfill job can open on point {point_id} in manifest {manifest.sequence}"
        )
    assert manifest.position is not None
    job = Backfill(
        job_id=job_id,
        batch_id=job_id,
        point_id=point_id,
        snapshot_name=snapshot_name,
        unavailable_servers=last_point.unavailable_servers,
        exclude_patterns=manifest.position.applied_patterns,
        start_clock_ns=manifest.clock_ns,
        request_id=request_id,
    )
    return replace(cancel_reservation(manifest), backfill=job, pending=pending.open_job())


def commit_batch(
    catalog: Catalog, manifest: Manifest, clock_ns: int, batch: BackfillBatch
) -> Manifest:
    """Change nothing if `batch` was already committed, or if its job was fenced."""
    job = batch.job
    if manifest.backfill != job:
        return manifest
    for run in batch.runs:
        if run.table not in (CHUNKS.name, PENDING.name):
            raise CorruptDataError(f"backfill job {job.job_id} cannot write table {run.table}")
    manifest = add_runs(catalog, manifest, clock_ns, job.job_id, job.point_id, batch.runs)
    pending = manifest.pending.apply_job_batch(batch.changes, batch.remaining_bytes)
    if not batch.is_last:
        next_job = replace(job, batch_id=manifest.sequence + 1)
        return replace(manifest, backfill=next_job, pending=pending)

    def update_point(point: Point) -> Point:
        file_count, byte_count = point.later_file_count, point.later_bytes
        if point.point_id == job.point_id:
            file_count, byte_count = point.unread_file_count, 0
        file_count = min(point.pending_file_count, file_count + batch.remaining_file_count)
        byte_count = min(point.pending_bytes, byte_count + batch.remaining_bytes)
        return replace(point, pending_file_count=file_count, pending_bytes=byte_count)

    manifest = catalog.update_points(manifest, job.point_id, update_point, job.job_id)
    return replace(manifest, backfill=None, pending=pending.close_job())
