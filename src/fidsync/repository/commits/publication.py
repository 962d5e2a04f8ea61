"""How a window changes the manifest: its plan is opened, and then published.

A publication can reserve its own sequence number as the ID of the next plan. That window reads its
base and writes its objects at once, while its plan is being opened. A reservation ends with the
first plan or backfill job that opens, so it serves one cut, whose base shows every job.
"""

import time
from collections.abc import Sequence
from typing import Protocol

from msgspec import UNSET
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.format.catalog import Catalog, require_patches_feature, set_last_point
from fidsync.repository.format.manifest import Manifest, Point, WindowStats, get_plan_prefix
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.position import Plan, ResumePosition
from fidsync.repository.format.rollback import Rollback
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.retention.holds import hold_before_mass_deletion, hold_before_retirement

RESERVATION_SECONDS = 60.0  # After this, the leader releases the base of an unused reservation.
# In the keys of a compaction's runs. A plan can have the same ID, and must not publish them.
MERGED_RUN_INFIX = "merged."

_MIN_CLOCK_STEP_NS = 2 * 10**9
_MAX_ABANDONED_POINT_COUNT = 1 << 28
_MAX_CHANGE_CURSOR_BYTES = 64  # Lustre's has kilobytes, and expires with the next point.


class StalePlanError(FidsyncError):
    """The plan or backfill job was superseded, or does not start at the repository's position."""


class SourceMismatchError(FidsyncError):
    """The current epoch belongs to another source or consumer."""


class PromotedError(FidsyncError):
    """The backup was promoted, so the former primary can no longer publish."""


class Ownership(Protocol):
    @property
    def epoch(self) -> int: ...
    @property
    def promoted(self) -> bool: ...
    @property
    def source_identity(self) -> str | None: ...
    @property
    def consumer(self) -> str | None: ...


def check_source(manifest: Ownership, source_identity: str, consumer: str) -> None:
    """Raise an error unless this source and consumer may publish onto `manifest`."""
    if manifest.promoted:
        raise PromotedError(
            f"the backup was promoted, which fenced the source of epoch {manifest.epoch}; "
            "`fidsync failback` resumes replication"
        )
    owner = (manifest.source_identity, manifest.consumer)
    if owner not in ((None, None), (source_identity, consumer)):
        raise SourceMismatchError(
            f"the repository belongs to another source: it replicates source {owner[0]} as "
            f"consumer {owner[1]}, not source {source_identity} as consumer {consumer}; "
            "configure another repository, or run `fidsync promote` and `fidsync failback`"
        )


def get_open_plan(manifest: Manifest, plan_id: int) -> Plan:
    if manifest.plan is None or manifest.plan_id != plan_id:
        raise StalePlanError(f"plan {plan_id} is not open in manifest {manifest.sequence}")
    return manifest.plan


def open_plan(manifest: Manifest, plan: Plan, reserved_id: int | None = None) -> Manifest:
    """The plan gets `reserved_id` if that is still reserved, and otherwise a new ID."""
    check_source(manifest, plan.source_identity, plan.consumer)
    if manifest.plan == plan:
        return manifest
    if plan.failback_count != manifest.failback_count:
        # Its point would lack what the failback has copied, and a mirror would delete that.
        raise StalePlanError(f"the cut {plan.cut.snapshot_name} may precede the last failback")
    if plan.rollback and not _is_accepted(manifest, plan.rollback):
        raise StalePlanError(
            f"no failback has accepted the rollback of {plan.rollback.server_names}"
        )
    base_name = manifest.position.cut.snapshot_name if manifest.position else None
    is_next_point = 0 < plan.point_id - manifest.last_point_id <= _MAX_ABANDONED_POINT_COUNT
    if plan.base_snapshot_name != base_name or not is_next_point:
        raise StalePlanError(
            f"the plan of point {plan.point_id} starts at cut {plan.base_snapshot_name}, "
            f"but the repository is at point {manifest.last_point_id} and cut {base_name}"
        )
    is_reserved = reserved_id and not manifest.plan and manifest.plan_id == reserved_id
    return replace(
        require_patches_feature(manifest),
        source_identity=plan.source_identity,
        consumer=plan.consumer,
        plan=plan,
        plan_id=reserved_id if is_reserved else manifest.sequence + 1,
    )


def publish_window(
    catalog: Catalog,
    manifest: Manifest,
    clock_ns: int,
    plan_id: int,
    position: ResumePosition,
    runs: Sequence[Run],
    stats: WindowStats,
    pending_changes: PendingChanges,
    reserves_id: bool,
) -> Manifest:
    if manifest.position == position:
        return manifest
    plan = get_open_plan(manifest, plan_id)
    _validate_position(manifest.position, plan, position, has_runs=bool(runs))
    manifest = add_runs(catalog, manifest, clock_ns, plan_id, plan.point_id, runs)
    if plan.starts_full_walk or ROOT_FID in plan.resync_requests.values():
        manifest = replace(manifest, unmatched_delete_count=0)
    start_indexes, base = plan.cut.key_by_shard(plan.start_indexes), manifest.position
    was_unread = base and (
        base.unread_fids.intersect(pending_changes.added_fids)
        or (base.walk and base.walk.has_missing_subtree)
    )
    if base and was_unread and not plan.rollback:
        start_indexes = base.unread_start_indexes or start_indexes  # Their records are older.
    manifest = hold_before_retirement(manifest, plan.cut)
    if plan.rollback:
        manifest = _record_rollback(manifest, plan.rollback)
    if any(
        damage.table == ENTRIES.name and damage.affects_point(manifest.epoch, position.point_id)
        for damage in manifest.damage
    ):
        manifest = replace(manifest, miscounted_point_id=position.point_id)
    manifest = replace(
        manifest,
        position=position,
        plan=None,
        plan_id=manifest.sequence + 1 if reserves_id and not manifest.backfill else None,
        accepts_rollback=False,
        failback_cursor=UNSET,
        last_point_id=position.point_id,
        abandoned_point_ids=manifest.abandoned_point_ids
        | BitMap64(range(manifest.last_point_id + 1, position.point_id)),
        entry_count=manifest.entry_count + stats.inserted_entry_count - stats.deleted_entry_count,
        damage=[
            replace(damage, repaired_point_id=position.point_id)
            if position.rebuild_cursors.get(damage.object_key, 0) is None
            and damage.repaired_point_id is None
            else damage
            for damage in manifest.damage
        ],
        pending=manifest.pending.apply_window(pending_changes, start_indexes),
    )
    return _add_point(catalog, manifest, clock_ns, plan_id, plan, stats)


def add_runs(
    catalog: Catalog,
    manifest: Manifest,
    clock_ns: int,
    plan_id: int,
    point_id: int,
    runs: Sequence[Run],
) -> Manifest:
    """Add the outputs of a plan or a backfill job. Refuse any that could alter another point."""
    for run in runs:
        has_point_id = run.min_point_id == run.max_point_id == point_id
        has_prefix = run.object_key.startswith(get_plan_prefix(plan_id))
        if not (has_point_id and has_prefix) or MERGED_RUN_INFIX in run.object_key:
            raise CorruptDataError(f"run {run.object_key} is not an output of plan {plan_id}")
    runs = [replace(run, epoch=manifest.epoch, level=0, clock_ns=clock_ns) for run in runs]
    run_bytes = manifest.totals.published_run_bytes + sum(run.size for run in runs)
    manifest = replace(manifest, totals=replace(manifest.totals, published_run_bytes=run_bytes))
    return catalog.add_runs(manifest, runs, plan_id)


def _is_accepted(manifest: Manifest, rollback: Rollback) -> bool:
    """A server can have been down since the failback. Its comparison joins an unfinished one."""
    base = manifest.position
    names = set(base.cut.accepted_servers if base else ())
    if base and base.rollback and names.intersection(rollback.server_names):
        names.update(base.rollback.rollback.server_names)
    return manifest.accepts_rollback or names.issuperset(rollback.server_names)


def _record_rollback(manifest: Manifest, rollback: Rollback) -> Manifest:
    """Drop the indexes of the pending changes: a clear up to them could pass the new position."""
    pending = manifest.pending
    job, later = (replace(files, start_indexes=None) for files in (pending.job, pending.later))
    return replace(
        manifest,
        rollbacks=[*manifest.rollbacks, rollback],
        pending=replace(pending, job=job, later=later),
    )


def _validate_position(
    base: ResumePosition | None, plan: Plan, position: ResumePosition, has_runs: bool
) -> None:
    """Refuse a window that would alter a published point or move the position backward."""
    is_refresh = base is not None and position.point_id == base.point_id and not has_runs
    if position.cut != plan.cut or not (is_refresh or position.point_id == plan.point_id):
        raise CorruptDataError(
            f"position of point {position.point_id} at cut {position.cut.snapshot_name} "
            f"is not the result of the plan of point {plan.point_id}"
        )
    base_indexes = base.cut.align_indexes(position.cut.shard_names) if base else []
    if any(map(int.__lt__, position.cut.indexes, base_indexes)) and not plan.rollback:
        raise CorruptDataError(
            f"index vector {position.cut.indexes} precedes the published {base_indexes}"
        )


def _add_point(
    catalog: Catalog,
    manifest: Manifest,
    clock_ns: int,
    plan_id: int,
    plan: Plan,
    stats: WindowStats,
) -> Manifest:
    """Add the point of `manifest.position`, or refresh its time if it exists."""
    position, previous, pending = manifest.position, manifest.last_point, manifest.pending
    assert position is not None
    # An interval ages older points by at most twice the usual one. The rest is an outage.
    interval_ns = max(clock_ns - previous.clock_ns, 0) if previous else 0
    step_ns = min(interval_ns, max(manifest.max_clock_step_ns, _MIN_CLOCK_STEP_NS))
    max_step_ns = max(2 * step_ns, manifest.max_clock_step_ns * 7 // 8)
    manifest = replace(manifest, max_clock_step_ns=max_step_ns)

    unread_fids, cursor = position.unread_fids, plan.cut.unlogged_cursor
    damage_count = sum(d.affects_point(manifest.epoch, position.point_id) for d in manifest.damage)
    point = Point(
        point_id=position.point_id,
        plan_id=plan_id,
        epoch=manifest.epoch,
        cut_time_ns=plan.cut.time_ns,
        first_cut_time_ns=plan.cut.time_ns,
        clock_ns=clock_ns,
        backup_time_ns=time.time_ns(),
        outage_ns=previous.outage_ns + interval_ns - step_ns if previous else 0,
        shard_names=plan.cut.shard_names,
        indexes=plan.cut.indexes,
        open_fids=plan.cut.open_fids,
        unflushed_fids=plan.list_unflushed_fids(position),
        excluded_fids=plan.excluded_fids,
        exclude_patterns=position.exclude_patterns,
        unavailable_servers=plan.cut.unavailable_servers,
        unchecked_servers=position.unchecked_servers,
        entry_count=manifest.entry_count,
        stats=stats,
        pending_file_count=len(pending.files.fids | unread_fids) + damage_count,
        pending_bytes=pending.files.byte_count,
        later_file_count=len(pending.later.fids | unread_fids) + damage_count,
        later_bytes=pending.later.byte_count,
        unread_file_count=len(unread_fids) + damage_count,
        change_cursor=cursor if 0 < len(cursor) <= _MAX_CHANGE_CURSOR_BYTES else UNSET,
    )
    if previous and previous.point_id == point.point_id:
        names = ("cut_time_ns", "clock_ns", "backup_time_ns", "outage_ns", "entry_count")
        refreshed = replace(previous, **{name: getattr(point, name) for name in names})
        return set_last_point(manifest, replace(refreshed, unflushed_fids=point.unflushed_fids))
    manifest = catalog.add_point(manifest, point, plan_id)
    return hold_before_mass_deletion(manifest, catalog.scan_points(manifest, omits_fid_sets=True))
