"""A repository: the commits that replication makes, and the views that recovery reads."""

import contextlib
import secrets
import threading
from collections.abc import Callable, Iterator, Sequence
from datetime import datetime
from typing import NamedTuple, Self

import cachetools
from msgspec.structs import replace

from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.repository.commits import publication
from fidsync.repository.commits.backfill import BackfillBatch, commit_batch, open_job
from fidsync.repository.commits.chain import ManifestChain
from fidsync.repository.commits.epochs import PRELOAD_EPOCH, PRELOAD_POINT_ID, accept_source
from fidsync.repository.commits.publication import StalePlanError
from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.envelope import store_fid_sets
from fidsync.repository.format.manifest import (
    Manifest,
    Point,
    WindowStats,
    close_writers,
)
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.position import Plan, ResumePosition
from fidsync.repository.format.runs import Run
from fidsync.repository.pins import pin_newest_manifest
from fidsync.repository.query.cache import RunCheck, skip_run_check
from fidsync.repository.query.scanner import Scanner
from fidsync.repository.query.view import View
from fidsync.repository.retention.automatic_holds import AUTOMATIC_LABEL_PREFIX
from fidsync.repository.retention.holds import validate_label
from fidsync.repository.retention.locks import get_partial_label, set_lock
from fidsync.repository.store.base import ObjectMissingError, Store
from fidsync.repository.store.factory import open_store

_CACHED_BASE_COUNT = 4


class PlanBase(NamedTuple):
    manifest: Manifest
    run_indexes: dict[str, int]  # By key. Every receiver lists the runs in the same order.


class OutdatedPromotionError(FidsyncError):
    def __str__(self) -> str:
        return "a failback has ended since this `promote` started; the primary is not fenced again"


class Repository:
    """Thread-safe. Any number of processes can use one repository at the same time."""

    def __init__(self, store: Store, chain_class: type[ManifestChain] = ManifestChain) -> None:
        self.store = store
        self.chain = chain_class(store)
        self.catalog = Catalog(store)
        self.scanner = Scanner(store)
        # Concurrent requests wait for the first, which reads the base.
        self.read_base = cachetools.cached(
            cachetools.LRUCache[object, PlanBase](_CACHED_BASE_COUNT),
            condition=threading.Condition(),
        )(self._read_base)

    @classmethod
    def open(cls, url: str, create: bool = False) -> Self:
        repository = cls(open_store(url))
        if create:
            repository.chain.initialize()
        repository.chain.read_newest()
        return repository

    def prefer_low_latency(self) -> None:
        """Spend more requests on each lookup to wait for fewer. For a command that makes few."""
        self.scanner.overlaps_tiers = self.store.url.startswith("s3://")

    def read_manifest(self) -> Manifest:
        """Return the newest manifest. It is durable, so the logs can be cleared up to it."""
        manifest = self.chain.read_newest()
        self.chain.sync_manifest(manifest)
        return manifest

    def list_points(self) -> list[Point]:
        """Return the retained complete points, oldest first."""
        _, points = self.chain.apply_to_newest(self.catalog.list_points)
        return [point for point in points if point.is_complete]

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
        """Return the base of a plan or a backfill job. It stays readable while that is open."""
        return self.create_plan_view(self._read_base_manifest(plan_id), skip_run_check)

    def create_plan_view(self, base: Manifest, check_runs: RunCheck) -> View:
        job = base.backfill
        point_id = job.point_id if job and job.job_id == base.sequence else base.last_point_id
        return View(self.catalog, self.scanner, base, base.epoch, point_id, check_runs)

    def _read_base_manifest(self, plan_id: int) -> Manifest:
        try:
            manifest = self.chain.read_manifest(plan_id)
        except ObjectMissingError:
            _check_open(self.chain.read_newest(), plan_id)
            raise
        _check_open(manifest, plan_id)
        return manifest

    def _read_base(self, plan_id: int, clock_ns: int) -> PlanBase:
        """A plan ID can repeat after a rollback, but not with the same `clock_ns`."""
        manifest = self._read_base_manifest(plan_id)
        if manifest.clock_ns != clock_ns:
            raise StalePlanError(f"manifest {plan_id} is no longer the base of the caller's plan")
        runs = self.catalog.list_runs(manifest)
        return PlanBase(manifest, {run.object_key: index for index, run in enumerate(runs)})

    def open_preloaded_view(self, manifest: Manifest) -> View:
        return View(self.catalog, self.scanner, manifest, PRELOAD_EPOCH, PRELOAD_POINT_ID)

    def open_plan(self, plan: Plan, reserved_id: int | None = None) -> Manifest:
        """Make `plan` the only plan that can be published. Idempotent."""
        return self.chain.commit(
            lambda manifest: publication.open_plan(manifest, plan, reserved_id),
            rank=1,
            is_tentative=reserved_id is not None,  # The publication fails unless the plan is open.
        )

    def publish_window(
        self,
        plan_id: int,
        position: ResumePosition,
        runs: Sequence[Run],
        stats: WindowStats,
        pending_changes: PendingChanges | None = None,
        reserves_id: bool = False,
        finish_checks: Callable[[], object] = lambda: None,
    ) -> Manifest:
        """Commit the durable `runs` of the open plan together with `position`. Idempotent.

        A `position` that keeps the previous point ID refreshes the time of that point. The commit
        is tentative, and is not made if `finish_checks` raises an error.
        """
        outputs = position, runs, stats, pending_changes or PendingChanges(), reserves_id

        def publish_outputs(manifest: Manifest) -> Manifest:
            clock_ns = self.chain.read_clock()
            result = publication.publish_window(self.catalog, manifest, clock_ns, plan_id, *outputs)
            result = store_fid_sets(self.store, result)  # Beside the checks, like the new pages.
            finish_checks()
            return result

        return self.chain.commit(publish_outputs, is_tentative=True)

    def open_backfill(
        self, point_id: int, snapshot_name: str, request_id: str | None = None
    ) -> Manifest:
        """Open a backfill job, which fences the previous one. Idempotent for one `request_id`."""
        return self.chain.commit(
            lambda manifest: open_job(manifest, point_id, snapshot_name, request_id), rank=1
        )

    def commit_backfill(self, batch: BackfillBatch) -> Manifest:
        """Commit `batch` if its job is still open. Idempotent."""
        return self.chain.commit(
            lambda manifest: commit_batch(self.catalog, manifest, self.chain.read_clock(), batch),
            rank=2,
        )

    def promote_backup(self, failback_count: int | None = None) -> Manifest:
        """Fence the source, so that it cannot publish until a failback. Idempotent.

        Refuse if the manifest no longer has `failback_count`.
        """
        new_id = secrets.token_hex(8)

        def promote_manifest(manifest: Manifest) -> Manifest:
            if failback_count not in (None, manifest.failback_count):
                raise OutdatedPromotionError
            promotion_id = manifest.promotion_id if manifest.promoted else new_id
            return replace(close_writers(manifest), promoted=True, promotion_id=promotion_id)

        return self._commit_twice(promote_manifest)

    def begin_epoch(
        self,
        source_identity: str,
        consumer: str,
        point_id: int | None = None,
        *,
        accepts_rollback: bool = False,
        failback_cursor: bytes | None = None,
    ) -> Manifest:
        """Let a source publish after a promotion. Idempotent.

        The former primary continues its epoch from its position. The tables of any other source
        start empty, and share the data of `point_id`, by default the newest point. With
        `accepts_rollback`, servers of the former primary can lack the last published cut.
        """
        return self._commit_twice(
            lambda base: accept_source(
                self.catalog,
                base,
                source_identity,
                consumer,
                point_id,
                accepts_rollback=accepts_rollback,
                failback_cursor=failback_cursor,
            )
        )

    def add_hold(
        self,
        label: str,
        point_id: int | None,
        *,
        move: bool = False,
        lock_end: datetime | None = None,
        partial_point_id: int | None = None,
    ) -> int:
        """Exempt a point, by default the newest, from retention. Return its ID.

        A `label` that holds another point is an error unless `move` is true. `partial_point_id`
        is held under the partial label of `label`, in the same commit.
        """

        def hold_point(manifest: Manifest, label: str, point_id: int | None) -> Manifest:
            validate_label(label)
            held_id = self.catalog.find_point(manifest, point_id).point_id
            if (lock_end or not move) and manifest.holds.get(label, held_id) != held_id:
                raise ConfigurationError(
                    f"label {label!r} already holds point {manifest.holds[label]}; "
                    "choose another label, or remove it with `fidsync release`"
                )
            if label.startswith(AUTOMATIC_LABEL_PREFIX) and label not in manifest.holds:
                raise ConfigurationError(f"label {label!r} is reserved for automatic holds")
            if lock_end or manifest.holds.get(label) != held_id:
                manifest = set_lock(manifest, label, lock_end)
            return replace(manifest, holds=manifest.holds | {label: held_id})

        def update(manifest: Manifest) -> Manifest:
            manifest = hold_point(manifest, label, point_id)
            if partial_point_id is None:
                return manifest
            return hold_point(manifest, get_partial_label(label), partial_point_id)

        return self._commit_twice(update).holds[label]

    def release_hold(self, *labels: str) -> None:
        """Remove the holds with these `labels` that exist, or none if one is locked."""

        def update(manifest: Manifest) -> Manifest:
            for label in labels:
                manifest = set_lock(manifest, label, None)
            holds = {
                name: held_id for name, held_id in manifest.holds.items() if name not in labels
            }
            return replace(manifest, holds=holds)

        self._commit_twice(update)

    def _commit_twice(self, update: Callable[[Manifest], Manifest]) -> Manifest:
        """Return once two manifests have `update`, so that losing the newest cannot undo it."""
        manifest = self.chain.commit(update)
        return self.chain.duplicate_newest() or manifest


def _check_open(manifest: Manifest, plan_id: int) -> None:
    if plan_id not in manifest.open_ids:
        raise StalePlanError(f"plan {plan_id} is not open in manifest {manifest.sequence}")
