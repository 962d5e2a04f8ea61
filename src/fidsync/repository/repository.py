"""A repository: the commits that replication makes, and the views that recovery reads."""

import contextlib
import time
from collections.abc import Iterator, Sequence
from typing import Self

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import ConfigurationError, CorruptDataError, FidsyncError
from fidsync.repository.chain import ManifestChain
from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.manifest import Manifest, Point, WindowStats, get_plan_prefix
from fidsync.repository.format.position import Plan, ResumePosition
from fidsync.repository.format.runs import Run
from fidsync.repository.holds import hold_before_mass_deletion, validate_label
from fidsync.repository.pins import pin_newest_manifest
from fidsync.repository.query.scanner import Scanner
from fidsync.repository.query.view import View
from fidsync.repository.store.base import ObjectMissingError, Store, open_store


class StalePlanError(FidsyncError):
    """The plan was superseded, or does not start at the repository's position."""


class SourceMismatchError(FidsyncError):
    """The current epoch belongs to another source or consumer."""


class PromotedError(FidsyncError):
    """The backup was promoted, so the former primary can no longer publish."""


class Repository:
    """Thread-safe. Any number of processes can use one repository at the same time."""

    def __init__(self, store: Store) -> None:
        self.store = store
        self.chain = ManifestChain(store)
        self.catalog = Catalog(store)
        self.scanner = Scanner(store)

    @classmethod
    def open(cls, url: str, create: bool = False) -> Self:
        repository = cls(open_store(url))
        if create:
            repository.chain.initialize()
        repository.chain.read_newest()
        return repository

    def read_manifest(self) -> Manifest:
        """Return the newest manifest. It is durable, so the logs can be cleared up to it."""
        manifest = self.chain.read_newest()
        self.chain.sync_manifest(manifest)
        return manifest

    def list_points(self) -> list[Point]:
        """Return the retained points, oldest first."""
        return self.chain.apply_to_newest(self.catalog.list_points)[1]

    def pin_manifest(self) -> contextlib.AbstractContextManager[Manifest]:
        """Return the newest manifest, and keep all its points readable until the context exits."""
        return pin_newest_manifest(self.store, self.chain)

    def open_view(self, manifest: Manifest, point_id: int | None) -> View:
        """Return a point of a manifest that some process has pinned. None selects the newest."""
        point = self.catalog.find_point(manifest, point_id)
        return View(self.catalog, self.scanner, manifest, point.epoch, point.point_id)

    @contextlib.contextmanager
    def open_point(self, point_id: int | None = None) -> Iterator[View]:
        with self.pin_manifest() as manifest:
            yield self.open_view(manifest, point_id)

    def open_plan_view(self, plan_id: int) -> View:
        """Return the state that a plan starts from. It stays readable while the plan is open."""
        try:
            manifest = self.chain.read_manifest(plan_id)
        except ObjectMissingError:
            _get_open_plan(self.chain.read_newest(), plan_id)
            raise
        _get_open_plan(manifest, plan_id)
        return View(self.catalog, self.scanner, manifest, manifest.epoch, manifest.last_point_id)

    def open_plan(self, plan: Plan) -> Manifest:
        """Make `plan` the only plan that can be published. Idempotent."""

        def update(manifest: Manifest) -> Manifest:
            check_source(manifest, plan.source_identity, plan.consumer)
            if manifest.plan == plan:
                return manifest
            base_name = manifest.position.cut.snapshot_name if manifest.position else None
            if plan.base_snapshot_name != base_name or plan.point_id <= manifest.last_point_id:
                raise StalePlanError(
                    f"the plan of point {plan.point_id} starts at cut {plan.base_snapshot_name}, "
                    f"but the repository is at point {manifest.last_point_id} and cut {base_name}"
                )
            return replace(
                manifest,
                source_identity=plan.source_identity,
                consumer=plan.consumer,
                plan=plan,
                plan_id=manifest.sequence + 1,
            )

        return self.chain.commit(update)

    def publish_window(
        self,
        plan_id: int,
        position: ResumePosition,
        runs: Sequence[Run],
        stats: WindowStats,
    ) -> Manifest:
        """Commit the durable `runs` of the open plan together with `position`. Idempotent.

        A `position` that keeps the previous point ID refreshes the time of that point.
        """

        def update(manifest: Manifest) -> Manifest:
            if manifest.position == position:
                return manifest
            plan = _get_open_plan(manifest, plan_id)
            _validate_window(manifest, plan_id, position, runs)
            manifest = self._add_runs(manifest, plan_id, runs)
            if position.walk is None:
                manifest = self._add_point(manifest, plan_id, position, stats)
            if plan.starts_full_walk or ROOT_FID in plan.resync_requests.values():
                manifest = replace(manifest, unmatched_delete_count=0)
            return replace(
                manifest,
                position=position,
                plan=None,
                plan_id=None,
                last_point_id=position.point_id,
                abandoned_point_ids=manifest.abandoned_point_ids
                | BitMap64(range(manifest.last_point_id + 1, position.point_id)),
                entry_count=_count_entries(manifest, stats),
            )

        return self.chain.commit(update)

    def promote_backup(self) -> Manifest:
        """End the epoch, so that its source can never publish again. Idempotent."""
        return self.chain.commit(
            lambda manifest: replace(manifest, promoted=True, plan=None, plan_id=None)
        )

    def begin_epoch(self, source_identity: str, consumer: str) -> Manifest:
        """Accept a new source after a promotion. Its tables start empty. Idempotent."""

        def update(manifest: Manifest) -> Manifest:
            if not manifest.promoted:
                check_source(manifest, source_identity, consumer)
                return manifest
            return replace(
                manifest,
                epoch=manifest.epoch + 1,
                source_identity=source_identity,
                consumer=consumer,
                promoted=False,
                position=None,
                entry_count=0,
            )

        return self.chain.commit(update)

    def add_hold(self, label: str, point_id: int | None, *, move: bool = False) -> int:
        """Exempt a point, by default the newest, from retention. Return its ID.

        A `label` that holds another point is an error unless `move` is true.
        """
        validate_label(label)

        def update(manifest: Manifest) -> Manifest:
            held_id = self.catalog.find_point(manifest, point_id).point_id
            if not move and manifest.holds.get(label, held_id) != held_id:
                raise ConfigurationError(
                    f"label {label!r} already holds point {manifest.holds[label]}; "
                    "choose another label, or remove it with `fidsync release`"
                )
            return replace(manifest, holds=manifest.holds | {label: held_id})

        return self.chain.commit(update).holds[label]

    def release_hold(self, label: str) -> None:
        """Remove the hold with this label, if there is one."""

        def update(manifest: Manifest) -> Manifest:
            holds = {name: point_id for name, point_id in manifest.holds.items() if name != label}
            return replace(manifest, holds=holds)

        self.chain.commit(update)

    def _add_runs(self, manifest: Manifest, plan_id: int, runs: Sequence[Run]) -> Manifest:
        clock_ns = self.chain.read_clock()
        runs = [replace(run, epoch=manifest.epoch, clock_ns=clock_ns) for run in runs]
        run_bytes = manifest.totals.published_run_bytes + sum(run.size for run in runs)
        manifest = replace(manifest, totals=replace(manifest.totals, published_run_bytes=run_bytes))
        return self.catalog.add_runs(manifest, runs, plan_id)

    def _add_point(
        self, manifest: Manifest, plan_id: int, position: ResumePosition, stats: WindowStats
    ) -> Manifest:
        cut, previous, clock_ns = position.cut, manifest.newest_point, self.chain.read_clock()
        if previous and previous.point_id == position.point_id:
            point = replace(
                previous, cut_time_ns=cut.time_ns, clock_ns=clock_ns, backup_time_ns=time.time_ns()
            )
            return replace(manifest, newest_point=point)
        point = Point(
            point_id=position.point_id,
            epoch=manifest.epoch,
            cut_time_ns=cut.time_ns,
            first_cut_time_ns=cut.time_ns,
            clock_ns=clock_ns,
            backup_time_ns=time.time_ns(),
            indexes=cut.indexes,
            open_fids=cut.open_fids,
            excluded_fids=_get_open_plan(manifest, plan_id).excluded_fids,
            entry_count=_count_entries(manifest, stats),
            stats=stats,
        )
        manifest = self.catalog.add_point(manifest, point, plan_id)
        return hold_before_mass_deletion(manifest, self.catalog.scan_points(manifest))


def check_source(manifest: Manifest, source_identity: str, consumer: str) -> None:
    """Raise an error unless this source and consumer may publish onto `manifest`."""
    if manifest.promoted:
        raise PromotedError(
            f"the backup was promoted, which ended epoch {manifest.epoch}; "
            "`fidsync failback` resumes replication from a new source"
        )
    owner = (manifest.source_identity, manifest.consumer)
    if owner not in ((None, None), (source_identity, consumer)):
        raise SourceMismatchError(
            f"the repository belongs to another source: it replicates source {owner[0]} as "
            f"consumer {owner[1]}, not source {source_identity} as consumer {consumer}; "
            "configure another repository, or run `fidsync promote` and `fidsync failback`"
        )


def _get_open_plan(manifest: Manifest, plan_id: int) -> Plan:
    if manifest.plan is None or manifest.plan_id != plan_id:
        raise StalePlanError(f"plan {plan_id} is not open in manifest {manifest.sequence}")
    return manifest.plan


def _count_entries(manifest: Manifest, stats: WindowStats) -> int:
    return manifest.entry_count + stats.inserted_entry_count - stats.deleted_entry_count


def _validate_window(
    manifest: Manifest, plan_id: int, position: ResumePosition, runs: Sequence[Run]
) -> None:
    """Refuse a window that would alter a published point or move the position backward."""
    plan, base = _get_open_plan(manifest, plan_id), manifest.position
    is_refresh = base is not None and position.point_id == base.point_id and not runs
    if position.cut != plan.cut or not (is_refresh or position.point_id == plan.point_id):
        raise CorruptDataError(
            f"position of point {position.point_id} at cut {position.cut.snapshot_name} "
            f"is not the result of plan {plan_id}"
        )
    if base and any(map(int.__lt__, position.cut.indexes, base.cut.indexes)):
        raise CorruptDataError(
            f"index vector {position.cut.indexes} precedes the published {base.cut.indexes}"
        )
    for run in runs:
        has_point_id = run.min_point_id == run.max_point_id == plan.point_id
        if not has_point_id or not run.object_key.startswith(get_plan_prefix(plan_id)):
            raise CorruptDataError(f"run {run.object_key} is not an output of plan {plan_id}")
