"""`fidsync restore`."""

import codecs
import functools
import os
import re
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
from fidsync.errors import ConfigurationError
from fidsync.patterns import validate_patterns
from fidsync.recovery.destination.selection import Selection
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.restore.deleted import find_point_range, read_last_root, restore_deleted_files
from fidsync.recovery.restore.procedure import Restore
from fidsync.recovery.restore.shared import SharedRestore
from fidsync.recovery.workers import WorkerPool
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
            help="More paths, one per line or NUL; - is standard input.",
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
    if list_path and deletion_time is not None:
        raise ConfigurationError("--files-from and --deleted-since cannot be combined")
    if len(paths) == 1 and not list_path:
        selection = Selection(paths[0], (), tuple(patterns))
    else:
        listed_paths = _read_path_list(list_path) if list_path else ()
        selection = Selection(b"/", paths + listed_paths, tuple(patterns))
    selector = PointSelector(point_id, time_text, allows_pending)
    repository = open_repository(config_path, url)

    with repository.pin_manifest() as manifest, show_progress() as report_progress:
        warn = functools.cache(print_warning)
        restore = Restore(
            repository, manifest, WorkerPool(1), selector, selection, report_progress, warn, paths
        )
        shared = SharedRestore(restore, destination, worker_count)
        if deletion_time is not None:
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
        subject = "deleted files" if deletion_time else f"point {report.point_id}"
        omitted = f", omitted: {report.omitted_count:,}" if report.omitted_count else ""
        excluded_count = report.excluded_entry_count + len(report.excluded_files)
        excluded = f", excluded: {excluded_count:,}" if excluded_count else ""
        counts = f"entries: {report.written_entry_count:,}{omitted}{excluded}"
        print_line(f"Restored {subject} to {destination} ({counts}).")
    if report.has_problems:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _read_path_list(list_path: Path) -> tuple[bytes, ...]:
    data = read_standard_input() if list_path == Path("-") else list_path.read_bytes()
    if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) and b"\0" in data:
        with suppress(UnicodeError):  # A name can start with these bytes.
            data = data.decode("utf-16").encode()
    data = data.removeprefix(codecs.BOM_UTF8)
    # UTF-16 without a BOM and UTF-32 would otherwise give one path per letter, such as "/".
    if data.endswith(b"\0") and not re.search(b"(^|\0)/\0.\0", data, re.DOTALL):
        lines = data.split(b"\0")
    elif b"\0" in data:
        raise ConfigurationError(
            f"--files-from {list_path} has NUL bytes that end no path; save it as UTF-8, "
            "and end each path with a newline or each with NUL"
        )
    else:
        lines = [line.removesuffix(b"\r") for line in data.split(b"\n")]
    if not any(lines):
        raise ConfigurationError(f"--files-from {list_path} lists no path")
    return tuple(map(normalize_path, filter(None, lines)))
