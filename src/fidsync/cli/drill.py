"""`fidsync drill`."""

import functools
import os
from contextlib import redirect_stdout
from pathlib import Path
from typing import Annotated

import typer
from rich.filesize import decimal

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_line, print_table, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PointOption,
    PoolMapOption,
    RepositoryOption,
    TimeOption,
    WorkersOption,
    open_repository,
    show_progress,
    warn_of_omissions,
    warn_of_paths,
)
from fidsync.monitoring.model import format_duration
from fidsync.recovery.destination.selection import Selection
from fidsync.recovery.destination.update import resolve_local_path
from fidsync.recovery.drill.procedure import DrillReport, run_drill
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.restore.procedure import Restore
from fidsync.recovery.workers import WorkerPool, count_reading_workers
from fidsync.repository.query.resolution import normalize_path
from fidsync.text import parse_size


def run_command(
    directory: Annotated[
        Path,
        typer.Argument(
            metavar="DIRECTORY", help="On the file system that a recovery would write to."
        ),
    ],
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    path_texts: Annotated[
        list[str] | None,
        typer.Option("--path", metavar="PATH", help="Also restore all of this. Repeatable."),
    ] = None,
    file_count: Annotated[
        int,
        typer.Option("--files", metavar="N", min=1, max=800_000, help="The size of the sample."),
    ] = 100_000,
    size_text: Annotated[
        str, typer.Option("--max-size", metavar="SIZE", help="Limits the data of the sample.")
    ] = "20GB",
    _pool_map: PoolMapOption = None,
    worker_count: WorkersOption = None,
    as_json: JsonOption = False,
) -> None:
    """Restore a random sample and each --path, check them, and project a whole recovery.

    The files are written below DIRECTORY and deleted again. The report stays there, as
    drill-TIME.json. The exit code is 3 if any entry is omitted or differs from the backup, or if
    none was restored.
    """
    paths = tuple(normalize_path(os.fsencode(text)) for text in path_texts or [])
    max_bytes, selector = parse_size(size_text), PointSelector(point_id, time_text)
    directory, repository = resolve_local_path(directory), open_repository(config_path, url)
    with (
        repository.pin_manifest() as manifest,
        WorkerPool(worker_count or count_reading_workers(repository.store.url)) as pool,
        show_progress() as report_progress,
    ):
        warn = functools.cache(print_warning)
        restore = Restore(
            repository, manifest, pool, selector, Selection(), report_progress, warn, paths
        )
        restore.run_despite_losses(Restore.read_root)  # A wrong selection creates no directory.
        directory.mkdir(0o700, parents=True, exist_ok=True)
        report = restore.run_despite_losses(
            lambda attempt: run_drill(attempt, directory, file_count, max_bytes)
        )
    report_path = directory / f"drill-{report.start_time:%Y-%m-%dT%H%M%S.%fZ}.json"
    opener = functools.partial(os.open, mode=0o600)  # The report can name private files.
    with open(report_path, "x", opener=opener) as file, redirect_stdout(file):
        print_json(report)
    if not report.parts:
        print_warning("the sample has no file, so nothing was checked; raise --max-size or --files")
    for part in report.parts:
        warn_of_omissions(part.report)
        warn_of_paths("absent, or different from the backup", part.differing_paths)
    if as_json:
        print_json(report)
    else:
        _print_report(report, report_path)
    if not report.is_passed:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _print_report(report: DrillReport, report_path: Path) -> None:
    print_line(
        f"Point {report.point_id} is {format_duration(report.point_age_seconds)} old, and has "
        f"{report.entry_count:,} entries and about {decimal(report.estimated_bytes)}."
    )
    print_table(
        ["PART", "ENTRIES", "SIZE", "SECONDS", "ENTRIES/S", "SIZE/S", "DIFFERENCES"],
        (
            [
                part.name,
                f"{part.entry_count:,}",
                decimal(part.byte_count),
                f"{part.seconds:.1f}",
                f"{part.entries_per_second:,.0f}",
                decimal(round(part.bytes_per_second)),
                f"{len(part.differing_paths):,}",
            ]
            for part in report.parts
        ),
    )
    if report.projected_seconds is None:
        print_line("The sample gives no projection; raise --max-size or --files.")
    else:
        duration = format_duration(report.projected_seconds)
        print_line(f"At these rates, this host alone would restore everything in {duration}.")
    print_line(f"The drill {'passed' if report.is_passed else 'failed'}. Report: {report_path}")
