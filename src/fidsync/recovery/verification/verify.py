"""Verification from start to finish: scrub, structure and repair."""

import stat
import threading
from collections.abc import Callable
from contextlib import suppress

import msgspec
import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.changelog.fid import union_bitmaps
from fidsync.changelog.ranges import END
from fidsync.recovery.points.handle import create_handle
from fidsync.recovery.points.tree import get_excluded_fids
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.verification.checkpoint import Comparison
from fidsync.recovery.verification.compare import UNREADABLE_DESCRIPTION
from fidsync.recovery.verification.damage import (
    Damage,
    describe_damaged_packs,
    describe_lost_rows,
    name_files,
)
from fidsync.recovery.verification.partial import (
    Coverage,
    check_covered_files,
    describe_coverage,
    is_run_covered,
)
from fidsync.recovery.verification.rows import ORPHAN_DESCRIPTION, Problems
from fidsync.recovery.verification.scrub import Scrubber
from fidsync.recovery.verification.structure import check_structure
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest, get_manifest_key
from fidsync.repository.format.packs import expand_slices
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS, TABLES
from fidsync.repository.maintenance.copies import (
    find_deleted_sequence,
    record_losses,
    repair_manifests,
    repair_objects,
)
from fidsync.repository.maintenance.repair import (
    create_chunk_mover,
    record_damaged_packs,
    rewrite_runs,
)
from fidsync.repository.maintenance.reports import report_damage
from fidsync.repository.maintenance.runner import Maintenance
from fidsync.repository.query.damage import list_damage, omit_lost_objects
from fidsync.repository.query.damaged_chunks import read_damaged_rows
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import MediaError
from fidsync.repository.store.redundancy import COPY_PREFIX, LOSS_ERRORS, get_copy_key
from fidsync.source.interface import Snapshot
from fidsync.source_errors import UnreadableFileError

_MAX_EXAMPLE_COUNT = 1000


class Problem(msgspec.Struct, frozen=True):
    description: str
    inode_count: int
    paths: list[bytes]  # Of the first inodes.


class Verification(msgspec.Struct, kw_only=True):
    point_id: int  # The point whose tree was checked.
    run_count: int
    chunk_count: int
    data_bytes: int
    damaged_objects: list[Damage]
    problems: list[Problem]
    excluded_files: list[bytes]
    repaired_chunk_count: int = 0
    damaged_copies: list[str] = []  # Of objects whose other copy is intact.
    orphan_inode_count: int = 0
    compared_point_ids: list[int] = []  # Each inode and chunk was compared with the source in one.
    resynced_point_id: int | None = None  # It follows a resync of the inodes of `problems`.
    repair_error: str | None = None  # Why the repair from the source did not finish.
    partial: Coverage | None = None  # None after a full check.

    @property
    def is_intact(self) -> bool:
        return not self.damaged_objects and not self.problems


class Verifier:
    def __init__(
        self,
        repository: Repository,
        scrubber: Scrubber,
        pool: WorkerPool,
        report_progress: ReportProgress,
    ) -> None:
        self._repository = repository
        self._scrubber = scrubber
        self._point_id = scrubber.checkpoint.point_id
        self._pool = pool
        self._report_progress = report_progress
        self._errors: dict[str, str] = {}  # By the key of each damaged copy.
        self.problem_fids = BitMap64()

    def check_backup(self) -> Verification:
        """Check the checkpoint's point, or the objects of all points and the tree of the newest."""
        checkpoint = self._scrubber.checkpoint
        comparison = checkpoint.comparison or Comparison()
        with self._repository.pin_manifest() as stored_manifest:
            if comparison.point_ids:  # A resumed scrub can outlive the point of the comparison.
                point_ids = get_point_ids(stored_manifest) & BitMap64(comparison.point_ids[-1:])
                point_id = max(point_ids, default=None)
                self._point_id = self._repository.open_view(stored_manifest, point_id).point_id
            if checkpoint.scope:
                manifest, runs, problems = self._check_covered_files(stored_manifest)
            else:
                manifest, runs, problems = self._check_all_files(stored_manifest, comparison)
            view = self._open_view(manifest)
            is_readable = not list_damage(view)
            orphan_fids = problems.pop(ORPHAN_DESCRIPTION, ())
            self.problem_fids = union_bitmaps(problems.values())
            # A resync would make these pending, although the backup has their only readable copy.
            self.problem_fids -= problems.get(UNREADABLE_DESCRIPTION, BitMap64())
            lost_keys = self._list_lost_keys()
            return Verification(
                point_id=view.point_id,
                run_count=len(runs),
                chunk_count=checkpoint.chunk_count,
                data_bytes=checkpoint.data_bytes,
                damaged_objects=self._describe_damage(manifest, self._read_damaged_rows(manifest)),
                problems=_describe_problems(view, problems),
                excluded_files=_list_excluded_files(view) if is_readable else [],
                damaged_copies=sorted(
                    key for key in self._errors if key.removeprefix(COPY_PREFIX) not in lost_keys
                ),
                orphan_inode_count=len(orphan_fids),
                compared_point_ids=comparison.point_ids,
                partial=describe_coverage(view, checkpoint),
            )

    def repair_metadata(self) -> None:
        """Rewrite the damaged copies, record the lost objects, and acknowledge the lost points."""
        repository = self._repository
        repair_manifests(repository)
        record_losses(repository, set())
        _, checksums = repository.chain.apply_to_newest(repository.catalog.list_objects)
        keys = {key.removeprefix(COPY_PREFIX) for key in self._errors} & checksums.keys()
        repair_objects(repository, {key: checksums[key] for key in keys})
        repository.chain.commit(lambda manifest: replace(manifest, lost_point_ids=BitMap64()))
        if sequence := find_deleted_sequence(repository):
            repository.chain.skip_sequences(repository.read_manifest(), sequence)

    def repair_chunks(self, verification: Verification, snapshot: Snapshot) -> None:
        """Replace the damaged chunks that `snapshot` still has, and update `verification`."""
        with self._repository.pin_manifest() as manifest:
            damaged = self._read_damaged_rows(manifest)
        sizes = snapshot.read_inodes(to_bitmap(damaged["fid"])).filter(has_file_type(stat.S_IFREG))
        present = expand_slices(damaged).join(sizes, on="fid").filter(pl.col("size") >= END)

        def read_range(request: pl.DataFrame) -> bytes | None:
            with suppress(UnreadableFileError):
                return bytes(snapshot.read_data(request))
            return None

        repository, pack_keys, stop = self._repository, set(present["pack_key"]), threading.Event()
        clean_chain = Maintenance(repository, None, stop).clean_chain
        move_rows = create_chunk_mover(repository.store, pack_keys, present, read_range)
        rewrite_runs(repository, pack_keys, move_rows, stop, lambda: stop.wait(1) or clean_chain())
        with self._repository.pin_manifest() as manifest:
            remaining = self._read_damaged_rows(manifest)
            verification.damaged_objects = self._describe_damage(manifest, remaining)
        repaired = damaged.join(remaining, on=[*CHUNKS.key_columns, "hash"], how="anti")
        verification.repaired_chunk_count = repaired.height

    def report_damaged_packs(self, *, records_losses: bool) -> None:
        """Direct the scrub to them. Only the scrub can tell whether a media error persists."""
        repository, pack_keys = self._repository, self._scrubber.checkpoint.damaged_fids.keys()
        if not pack_keys or repository.chain.read_newest().format_version == 1:
            return

        def is_readable_or_lost(key: str) -> bool:
            try:
                with suppress(*LOSS_ERRORS):
                    repository.store.get(key)
            except MediaError:
                return False
            return True

        report_damage(repository, pack_keys, blocks=True)
        if records_losses:
            record_damaged_packs(repository, set(filter(is_readable_or_lost, pack_keys)))

    def _check_all_files(
        self, stored_manifest: Manifest, comparison: Comparison
    ) -> tuple[Manifest, list[Run], Problems]:
        manifest, runs = self._check_metadata(stored_manifest, lambda _: True)
        view, checked_point_id = self._open_view(manifest), comparison.checked_point_id
        if checked_point_id is None or view.point.epoch != comparison.epoch:
            checked_point_id = -1
        if checked_point_id != view.point_id:
            self._scrubber.check_chunks(
                view, self._pool, checked_point_id, has_all_versions=self._point_id is None
            )
        self._report_progress("Checking the tree", 0, None)
        problems = dict(comparison.problems)
        if not list_damage(view):
            handle = create_handle(self._repository, view)
            problems |= check_structure(handle, self._pool, self._scrubber.writer)
        return manifest, runs, problems

    def _check_covered_files(
        self, stored_manifest: Manifest
    ) -> tuple[Manifest, list[Run], Problems]:
        checkpoint, view = self._scrubber.checkpoint, self._open_view(stored_manifest)
        self._point_id = view.point_id
        handle = create_handle(self._repository, view)
        state = check_covered_files(handle, self._scrubber, self._pool, self._report_progress)
        manifest, runs = self._check_metadata(
            stored_manifest, lambda run: is_run_covered(checkpoint, state, run)
        )
        return manifest, runs, dict(state.problems)

    def _open_view(self, manifest: Manifest) -> View:
        point_id, progress = self._point_id, self._scrubber.checkpoint.tree_check
        if point_id is None and progress and progress.point_id in get_point_ids(manifest):
            point_id = progress.point_id
        if point_id is None and manifest.last_point and not manifest.newest_point:
            point_id = manifest.last_point.point_id
        return self._repository.open_view(manifest, point_id)

    def _check_metadata(
        self, manifest: Manifest, is_covered: Callable[[Run], bool]
    ) -> tuple[Manifest, list[Run]]:
        """Return `manifest` without its lost objects, and the runs that were checked and remain."""
        catalog, check_objects = self._repository.catalog, self._scrubber.check_objects
        roots = {page.key: page.checksum for page in (*manifest.point_pages, *manifest.run_pages)}
        if checksum := self._repository.chain.read_checksum(manifest.sequence):
            roots[get_manifest_key(manifest.sequence)] = checksum
        self._errors = check_objects(roots, [], self._pool)
        manifest = omit_lost_objects(catalog, manifest, self._list_lost_keys())

        runs = all_runs = catalog.list_runs(manifest)
        if self._point_id is not None:
            view = self._open_view(manifest)
            runs = [run for table in TABLES.values() for run in view.list_runs(table)]
        runs = list(filter(is_covered, runs))
        skipped_keys = {run.object_key for run in set(all_runs) - set(runs)} | roots.keys()
        checksums = catalog.list_objects(manifest)
        checksums = {key: checksums[key] for key in checksums if key not in skipped_keys}
        self._errors |= check_objects(checksums, runs, self._pool)
        if manifest.format_version == 1:  # It has no second copies.
            errors = self._errors
            self._errors = {k: errors[k] for k in errors if k.removeprefix(COPY_PREFIX) in errors}
        lost_keys = self._list_lost_keys()
        runs = [run for run in runs if run.object_key not in lost_keys]
        return omit_lost_objects(catalog, manifest, lost_keys), runs

    def _list_lost_keys(self) -> set[str]:
        return {key for key in self._errors if get_copy_key(key) in self._errors}

    def _read_damaged_rows(self, manifest: Manifest) -> pl.DataFrame:
        runs = self._repository.catalog.list_runs(manifest)
        pack_keys = self._scrubber.checkpoint.damaged_fids.keys()
        return read_damaged_rows(self._repository, manifest, runs, pack_keys)

    def _describe_damage(self, manifest: Manifest, damaged_rows: pl.DataFrame) -> list[Damage]:
        point_id = self._point_id
        damages = describe_lost_rows(self._repository, manifest, point_id)
        for key in sorted(manifest.lost_keys - {damage.key for damage in damages}):
            error = f"both copies of {key} are lost"
            damages.append(Damage(key=key, error=error, point_ids=[], paths=[]))
        if point_id is None and (point_ids := list(manifest.lost_point_ids)):
            error = "points were lost with their page"
            damages.append(Damage(key="", error=error, point_ids=point_ids, paths=[]))
        return damages + describe_damaged_packs(self._repository, manifest, damaged_rows)


def _list_excluded_files(view: View) -> list[bytes]:
    fids = get_excluded_fids(view.read_inodes(view.point.excluded_fids))
    return sorted(path for paths in name_files(view, fids).values() for path in paths)


def _describe_problems(view: View, problems: Problems) -> list[Problem]:
    examples = {description: fids[:_MAX_EXAMPLE_COUNT] for description, fids in problems.items()}
    names = name_files(view, union_bitmaps(examples.values()))
    return [
        Problem(
            description,
            len(problems[description]),
            sorted(name for fid in fids for name in names[fid]),
        )
        for description, fids in examples.items()
    ]
