"""`fidsync restore`."""

import codecs
import dataclasses
import functools
import os
import re
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_line, print_warning
from fidsync.cli.recovery_options import (
    DestinationArgument,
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
from fidsync.cli.restore_output import ForecastPrinter, print_size, print_stage
from fidsync.errors import ConfigurationError
from fidsync.patterns import validate_patterns
from fidsync.recovery.destination.selection import Selection
from fidsync.recovery.destination.update import resolve_local_path
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.restore.deleted import find_point_range, read_last_root, restore_deleted_files
from fidsync.recovery.restore.dry_run import measure_restore
from fidsync.recovery.restore.listed import add_listed_paths, list_point_ids
from fidsync.recovery.restore.procedure import Restore
from fidsync.recovery.restore.shared import SharedRestore
from fidsync.recovery.restore.stages import StagedRestore, plan_stages
from fidsync.recovery.search.listing import ListedPath, parse_text_list
from fidsync.recovery.workers import WorkerPool, count_reading_workers
from fidsync.repository.query.resolution import normalize_path
from fidsync.watchdog import read_standard_input


def run_command(
    destination: DestinationArgument,
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    path_texts: Annotated[
        list[str] | None,
        typer.Option(
            "--path", metavar="PATH", help="A path within the source. Repeatable.", show_default="/"
        ),
    ] = None,
    list_path: Annotated[
        Path | None,
        typer.Option(
            "--files-from",
            metavar="FILE",
            help="More paths, one per line or NUL, or the output of `find`; - is standard input.",
        ),
    ] = None,
    patterns: Annotated[
        list[str] | None,
        typer.Option(
            "--include", metavar="PATTERN", help="Only what matches, as in '*.nc'. Repeatable."
        ),
    ] = None,
    skips_existing: Annotated[
        bool, typer.Option("--skip-existing", help="Add only the names that DESTINATION lacks.")
    ] = False,
    deletion_time: Annotated[
        str | None,
        typer.Option(
            "--deleted-since", metavar="TIME", help="Add only the files deleted since TIME."
        ),
    ] = None,
    first_texts: Annotated[
        list[str] | None,
        typer.Option(
            "--first",
            metavar="PATH",
            help="Complete and announce this subtree before the rest. Repeatable, in order.",
        ),
    ] = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only print the files and bytes of each stage.")
    ] = False,
    allows_pending: Annotated[
        bool,
        typer.Option("--partial", help="Use the newest point of any kind. Omit pending files."),
    ] = False,
    _pool_map: PoolMapOption = None,
    worker_count: WorkersOption = None,
    as_json: JsonOption = False,
) -> None:
    """Copy a recovery point, or parts of it, to DESTINATION.

    DESTINATION becomes a copy of the directory --path; a file is restored into it under its own
    name. With several paths, each is restored at DESTINATION/PATH. To resume an interrupted
    restore, repeat the command. Hosts that run the same command share the work. The exit code is
    3 if any content or attribute is missing, or if an --include matches nothing.
    """
    paths = tuple(normalize_path(os.fsencode(text)) for text in path_texts or [])
    validate_patterns(patterns := patterns or [])
    listed = _read_path_list(list_path) if list_path else []
    if len(paths) == 1 and not list_path:
        selection = Selection(paths[0], (), tuple(patterns))
    else:
        listed_paths = tuple(item.path for item in listed)
        selection = Selection(b"/", paths + listed_paths, tuple(patterns))
    first_paths = tuple(normalize_path(os.fsencode(text)) for text in first_texts or [])
    if first_paths and (skips_existing or deletion_time is not None):
        raise ConfigurationError(
            "--first needs an empty DESTINATION, so it cannot be combined with --skip-existing or "
            "--deleted-since"
        )
    if is_dry_run and deletion_time is not None:
        raise ConfigurationError("--dry-run and --deleted-since cannot be combined")
    plan_stages(selection, first_paths)  # Checks the paths before the repository is opened.
    selector = PointSelector(point_id, time_text, allows_pending)
    point_ids = list_point_ids(selector, [*listed, *map(ListedPath, paths)])
    named_ids = sorted(filter(None, point_ids))
    adds_listed = len(point_ids) > 1 or bool(listed and deletion_time is not None)
    if adds_listed and (first_paths or is_dry_run):
        raise ConfigurationError(
            f"--first and --dry-run need one point, but this selection names {len(point_ids):,}; "
            f"select one with --point, such as {named_ids[0]}"
        )
    if named_ids and not adds_listed:
        selector = PointSelector(named_ids[0], allows_pending=True)  # `find` reads partial points.
    has_deletions = any(item.is_deleted for item in listed)
    skips_existing = skips_existing or (has_deletions and not first_paths)
    repository = open_repository(config_path, url)
    worker_count = worker_count or count_reading_workers(repository.store.url)

    with repository.pin_manifest() as manifest, show_progress() as report_progress:
        warn = functools.cache(print_warning)
        create_restore: Callable[..., Restore] = Restore
        if first_paths:
            announce = functools.cache(functools.partial(print_stage, destination, as_json))
            create_restore = functools.partial(
                StagedRestore, first_paths=first_paths, announce_stage=announce
            )
        restore = create_restore(
            repository,
            manifest,
            WorkerPool(1),
            selector,
            selection,
            report_progress,
            warn,
            paths + first_paths,
            report_forecast=ForecastPrinter().print_forecast,
        )
        if is_dry_run:
            is_merge = skips_existing and destination.exists()
            existing_path = resolve_local_path(destination) if is_merge else None
            with WorkerPool(worker_count) as pool:
                size = dataclasses.replace(restore, pool=pool).run_despite_losses(
                    lambda attempt: measure_restore(attempt, first_paths, existing_path)
                )
            print_size(size, as_json)
            return
        shared = SharedRestore(restore, destination, worker_count)
        if adds_listed:
            report = add_listed_paths(shared, listed, deletion_time)
        elif deletion_time is not None:
            report = shared.add_entries(
                f"--deleted-since {deletion_time}",
                lambda attempt: restore_deleted_files(attempt, deletion_time, destination),
                lambda attempt: read_last_root(attempt, deletion_time),
                lambda attempt: find_point_range(attempt, deletion_time),
            )
        elif skips_existing:
            report = shared.add_entries(
                "--skip-existing", lambda attempt: attempt.add_missing_entries(destination)
            )
        else:
            report = shared.fill_directory()
    if report is None:
        print_warning(f"other hosts have finished the restore to {destination}, and reported on it")
        return
    warn_of_paths("open for writing at the cut", report.open_files)
    warn_of_paths("can lack writes that a client had cached at the cut", report.unflushed_files)
    warn_of_paths(
        "excluded or pending before its deletion, so possibly outdated", report.outdated_files
    )
    warn_of_omissions(report)
    warn_of_paths("--include matches nothing", report.unmatched_patterns)
    if report.excluded_entry_count:
        print_warning(
            f"paths.exclude omits entries (count: {report.excluded_entry_count:,}, "
            "without those in excluded directories); `fidsync ls` marks them"
        )
    if as_json:
        print_json(report)
    else:
        subject = "the listed paths" if adds_listed else f"point {report.point_id}"
        subject = "deleted files" if deletion_time else subject
        omitted = f", omitted: {report.omitted_count:,}" if report.omitted_count else ""
        excluded_count = report.excluded_entry_count + len(report.excluded_files)
        excluded = f", excluded: {excluded_count:,}" if excluded_count else ""
        counts = f"entries: {report.written_entry_count:,}{omitted}{excluded}"
        print_line(f"Restored {subject} to {destination} ({counts}).")
    if report.has_problems:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _read_path_list(list_path: Path) -> list[ListedPath]:
    data = read_standard_input() if list_path == Path("-") else list_path.read_bytes()
    if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) and b"\0" in data:
        with suppress(UnicodeError):  # A name can start with these bytes.
            data = data.decode("utf-16").encode()
    data = data.removeprefix(codecs.BOM_UTF8)
    # UTF-16 without a BOM and UTF-32 would otherwise give one path per letter, such as "/".
    if data.endswith(b"\0") and not re.search(b"(^|\0)/\0.\0", data, re.DOTALL):
        items = list(map(ListedPath, data.split(b"\0")))
    elif b"\0" in data:
        raise ConfigurationError(
            f"--files-from {list_path} has NUL bytes that end no path; save it as UTF-8, "
            "and end each path with a newline or each with NUL"
        )
    else:
        items = parse_text_list(data, f"--files-from {list_path}")
    if not (
        items := [item._replace(path=normalize_path(item.path)) for item in items if item.path]
    ):
        raise ConfigurationError(f"--files-from {list_path} lists no path")
    return items
