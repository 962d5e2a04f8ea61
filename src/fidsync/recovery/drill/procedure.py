"""Restores and checks a sample and the named paths, and projects the time of a whole restore."""

import dataclasses
import os
import random
import tempfile
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    closing_descriptor,
    remove_tree,
)
from fidsync.recovery.destination.report import Report
from fidsync.recovery.destination.selection import Selection
from fidsync.recovery.drill.check import check_paths
from fidsync.recovery.drill.sample import Sample, draw_sample
from fidsync.recovery.points.handle import create_handle
from fidsync.recovery.points.holds import create_hold_label, release_point
from fidsync.recovery.points.point import PointTree
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.points.times import to_datetime
from fidsync.recovery.restore.procedure import Restore

SMALL_FILES, LARGE_FILES, NAMED_PATHS = "small files", "large files", "named paths"


class DrillPart(msgspec.Struct):
    name: str
    entry_count: int  # These two count what was compared.
    byte_count: int
    seconds: float  # Of the restore alone.
    entries_per_second: float
    bytes_per_second: float
    differing_paths: list[bytes]
    report: Report


class DrillReport(msgspec.Struct, kw_only=True):
    start_time: datetime
    repository_id: str
    point_id: int
    cut_time: datetime
    point_age_seconds: float
    is_passed: bool
    named_paths: list[bytes]
    worker_count: int
    parts: list[DrillPart]
    entry_count: int
    estimated_bytes: int
    projected_seconds: float | None  # For one such host. None if the sample measured too little.


def run_drill(restore: Restore, directory: Path, file_count: int, max_bytes: int) -> DrillReport:
    """`restore.required_paths` are the named paths. Nothing remains in `directory`."""
    start_time, tree = datetime.now(UTC), restore.open_tree(restore.selector)
    restore.report_progress("Drawing a sample", 0, None)
    sample = draw_sample(tree, file_count, max_bytes, random.Random())
    selections = {
        NAMED_PATHS: list(restore.required_paths),
        LARGE_FILES: sample.large_paths,
        SMALL_FILES: sample.small_paths,
    }
    parts = {
        name: _run_part(restore, tree, directory, name, paths)
        for name, paths in selections.items()
        if paths
    }
    has_problems = any(p.differing_paths or p.report.has_problems for p in parts.values())
    cut_time = to_datetime(tree.point.cut_time_ns)
    return DrillReport(
        start_time=start_time,
        repository_id=restore.manifest.repository_id,
        point_id=tree.point.point_id,
        cut_time=cut_time,
        point_age_seconds=(start_time - cut_time).total_seconds(),
        is_passed=bool(parts) and not has_problems,
        named_paths=list(restore.required_paths),
        worker_count=restore.pool.count_workers(),
        parts=list(parts.values()),
        entry_count=sample.entry_count,
        estimated_bytes=sample.byte_count,
        projected_seconds=project_seconds(sample, parts),
    )


def project_seconds(sample: Sample, parts: dict[str, DrillPart]) -> float | None:
    """Each entry takes the time of a small file, and the data of large files is added to that."""
    entry_count, small, large = sample.entry_count, parts.get(SMALL_FILES), parts.get(LARGE_FILES)
    if not (small and small.entry_count):
        return (
            large.seconds * entry_count / large.entry_count if large and large.entry_count else None
        )
    seconds = entry_count / small.entries_per_second
    if not sample.large_byte_count:
        return seconds
    if not (large and large.byte_count):
        return None
    return seconds + sample.large_byte_count / large.bytes_per_second


def _run_part(
    restore: Restore, tree: PointTree, directory: Path, name: str, paths: Sequence[bytes]
) -> DrillPart:
    restore = dataclasses.replace(
        restore,
        selector=PointSelector(tree.point.point_id),
        selection=Selection(paths=tuple(paths)),
        required_paths=(),
    )
    # Other users cannot reach the restored files, some of which have set-ID bits.
    private_path = Path(tempfile.mkdtemp(prefix="drill-files-", dir=directory))
    destination = private_path / "tree"
    try:
        start_time = time.monotonic()
        report = restore.fill_directory(destination)
        seconds = time.monotonic() - start_time
        restore.report_progress(f"Checking the {name}", 0, None)
        handle = create_handle(restore.repository, tree.view)
        result = check_paths(tree, handle, restore.pool, destination, paths)
    finally:
        release_point(restore.repository, create_hold_label("restore", destination), restore.warn)
        with closing_descriptor(os.open(directory, DIRECTORY_FLAGS)) as parent:
            remove_tree(parent, os.fsencode(private_path.name), clears_flags=True)
    rates = result.entry_count / seconds, result.byte_count / seconds
    return DrillPart(name, *result[:2], seconds, *rates, result.differing_paths, report)
