"""Verification from start to finish: scrub, repair, structure and comparison with the source."""

import stat
from collections import defaultdict
from contextlib import suppress

import msgspec
import polars as pl

from fidsync.changelog.columns import RANGE_SCHEMA, has_file_type, to_bitmap
from fidsync.changelog.fid import union_bitmaps
from fidsync.recovery.handle import ViewHandle
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.tree import get_excluded_fids
from fidsync.recovery.verification.compare import OpenSnapshot, compare_with_snapshot
from fidsync.recovery.verification.damage import (
    Damage,
    describe_damaged_packs,
    describe_damaged_runs,
    name_files,
    read_damaged_rows,
)
from fidsync.recovery.verification.scrub import Scrubber
from fidsync.recovery.verification.structure import Problems, start_structure_check
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.packs import hash_chunks
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES
from fidsync.repository.maintenance.repair import repair_packs
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.source.errors import UnreadableFileError
from fidsync.source.interface import Snapshot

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
        self._pool = pool
        self._report_progress = report_progress
        self._run_errors: dict[Run, str] = {}

    def check_backup(self, open_snapshot: OpenSnapshot | None = None) -> Verification:
        """Check the scrubber's point, or the objects of all points and the tree of the newest.

        `open_snapshot` returns the source at the cut of that point.
        """
        checkpoint = self._scrubber.checkpoint
        is_single_point = checkpoint.point_id is not None
        with self._repository.open_point(checkpoint.point_id) as view:
            view_runs = [
                run for table in (ENTRIES, INODES, CHUNKS) for run in view.list_runs(table)
            ]
            runs = view_runs if is_single_point else self._list_intact_runs(view.manifest)
            self._run_errors = self._scrubber.check_runs(runs)
            is_readable = self._run_errors.keys().isdisjoint(view_runs)
            handle = ViewHandle(self._repository.store.url, view.manifest.sequence, view.point_id)
            get_problems = start_structure_check(handle, self._pool) if is_readable else Problems
            intact_runs = [run for run in runs if run not in self._run_errors]
            scope = view if is_single_point and is_readable else None
            self._scrubber.check_chunks(intact_runs, scope, self._pool)
            problems: Problems = {}
            if open_snapshot and is_readable:
                problems = compare_with_snapshot(
                    handle, open_snapshot, self._pool, self._report_progress
                )
            self._report_progress("Checking the tree", 0, None)
            problems |= get_problems()
            return Verification(
                point_id=view.point_id,
                run_count=len(runs),
                chunk_count=checkpoint.chunk_count,
                data_bytes=checkpoint.data_bytes,
                damaged_objects=self._describe_damage(
                    view.manifest, self._read_damaged_rows(view.manifest)
                ),
                problems=_describe_problems(view, problems),
                excluded_files=_list_excluded_files(view) if is_readable else [],
            )

    def repair_chunks(self, verification: Verification, snapshot: Snapshot) -> None:
        """Replace the damaged chunks that `snapshot` still has, and update `verification`."""
        with self._repository.pin_manifest() as manifest:
            damaged = self._read_damaged_rows(manifest)
        sizes = snapshot.read_inodes(to_bitmap(damaged["fid"])).filter(has_file_type(stat.S_IFREG))
        present = damaged.join(sizes, on="fid").filter(
            pl.col("offset") + pl.col("length") <= pl.col("size")
        )
        ranges = defaultdict(list)
        for chunk_hash, *chunk_range in present.select("hash", *RANGE_SCHEMA).iter_rows():
            ranges[chunk_hash].append(chunk_range)

        def read_replacement(chunk_hash: bytes) -> bytes | None:
            for chunk_range in ranges[chunk_hash]:
                request = pl.DataFrame([chunk_range], RANGE_SCHEMA, orient="row")
                with suppress(UnreadableFileError):
                    data = snapshot.read_data(request)
                    if hash_chunks(data, request["length"])[0] == chunk_hash:
                        return bytes(data)
            return None

        repair_packs(self._repository, set(present["pack_key"]), read_replacement)
        with self._repository.pin_manifest() as manifest:
            remaining = self._read_damaged_rows(manifest)
            verification.damaged_objects = self._describe_damage(manifest, remaining)
        repaired = damaged.join(remaining, on=[*CHUNKS.key_columns, "hash"], how="anti")
        verification.repaired_chunk_count = repaired.height

    def _list_intact_runs(self, manifest: Manifest) -> list[Run]:
        runs = self._repository.catalog.list_runs(manifest)
        return [run for run in runs if run not in self._run_errors]

    def _read_damaged_rows(self, manifest: Manifest) -> pl.DataFrame:
        runs, damaged_fids = (
            self._list_intact_runs(manifest),
            self._scrubber.checkpoint.damaged_fids,
        )
        return read_damaged_rows(self._repository, manifest, runs, damaged_fids)

    def _describe_damage(self, manifest: Manifest, damaged_rows: pl.DataFrame) -> list[Damage]:
        return [
            *describe_damaged_runs(self._repository, manifest, self._run_errors),
            *describe_damaged_packs(self._repository, manifest, damaged_rows),
        ]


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
