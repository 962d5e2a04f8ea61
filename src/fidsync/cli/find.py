"""`fidsync find`."""

import contextlib
import os
import pwd
import sys
from collections.abc import Iterable, Iterator
from datetime import timedelta
from typing import Annotated

import polars as pl
import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PointOption,
    RepositoryOption,
    TimeOption,
    open_repository,
    show_progress,
)
from fidsync.errors import ConfigurationError
from fidsync.recovery.points.selector import PointSelector, parse_command_time
from fidsync.recovery.points.times import to_datetime
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.search.find import PathSample, Query, Search
from fidsync.recovery.search.listing import (
    TYPE_LETTERS,
    describe_marks,
    format_json_objects,
    format_lines,
    quote_unprintable,
)
from fidsync.recovery.search.names import NamePattern
from fidsync.recovery.search.points import list_points_since, warn_of_damage
from fidsync.repository.query.resolution import normalize_path
from fidsync.text import parse_size

_MAX_INT64 = (1 << 63) - 1


def run_command(
    path: Annotated[
        str, typer.Argument(metavar="[PATH]", help="A path within the source file system.")
    ] = "/",
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    name: Annotated[
        str | None,
        typer.Option(
            "--name", metavar="PATTERN", help="A name, or a shell pattern such as '*.nc'."
        ),
    ] = None,
    type_text: Annotated[
        str | None,
        typer.Option("--type", metavar="f|d|l", help="Regular files, directories or symlinks."),
    ] = None,
    user: Annotated[
        str | None, typer.Option("--user", metavar="USER", help="The owner's name or UID.")
    ] = None,
    size_text: Annotated[
        str | None,
        typer.Option("--min-size", metavar="SIZE", help="At least so many bytes, or as in 10GB."),
    ] = None,
    modification_time: Annotated[
        str | None,
        typer.Option("--modified-since", metavar="TIME", help="The earliest modification time."),
    ] = None,
    deletion_time: Annotated[
        str | None,
        typer.Option(
            "--deleted-since",
            metavar="TIME",
            help="Only what was deleted since TIME, with the last point that has it.",
        ),
    ] = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    ends_with_nul: Annotated[
        bool, typer.Option("--print0", help="Print each path as it is, and end it with NUL.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Search the backup for paths that meet all conditions.

    `restore --files-from` accepts the output. Pending and excluded paths are marked. The exit code
    is 3 if matches can be missing.
    """
    if ends_with_nul and as_json:
        raise ConfigurationError("--print0 and --json cannot be combined")
    query = Query(
        normalize_path(os.fsencode(path)),
        None if name is None else NamePattern(os.fsencode(name)),
        () if type_text is None else _parse_types(type_text),
        None if user is None else _parse_user(user),
        None if size_text is None else _parse_min_size(size_text),
        None if modification_time is None else _parse_time_ns(modification_time),
    )
    repository, marked = open_repository(config_path, url), PathSample()
    with repository.pin_manifest() as manifest, contextlib.ExitStack() as stack:
        selector = PointSelector(point_id, time_text, allows_pending=True)
        points = [selector.open_view(repository, manifest, [query.path], print_warning).point]
        if is_deleted := deletion_time is not None:
            assert deletion_time is not None
            points = list_points_since(
                repository, manifest, deletion_time, points[0], print_warning
            )
        is_damaged = warn_of_damage(manifest, points, print_warning)
        display = stack.enter_context(contextlib.closing(_ProgressDisplay()))
        search = Search(repository, manifest, query, display.report_progress)
        batches = search.find_deleted(points) if is_deleted else search.find_entries(points[0])
        batches = display.hide_during(filter(len, batches))
        if as_json:
            _print_json_array(batches, is_deleted)
        elif ends_with_nul:
            _print_raw_paths(batches, is_deleted, marked)
        else:
            for rows in batches:
                print(format_lines(rows, is_deleted), end="", flush=True)
    _warn_of_sample(marked)
    _warn_of_sample(search.problems)
    if is_damaged or search.problems.counts:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


class _ProgressDisplay:
    """A progress bar that leaves the terminal while matches are printed."""

    def __init__(self) -> None:
        self._stack = contextlib.ExitStack()
        self._report_progress: ReportProgress | None = None

    def report_progress(self, step: str, completed: float, total: float | None) -> None:
        self._report_progress = self._report_progress or self._stack.enter_context(show_progress())
        self._report_progress(step, completed, total)

    def hide_during(self, batches: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
        for rows in batches:
            self.close()
            yield rows
        self.close()

    def close(self) -> None:
        self._stack.close()
        self._report_progress = None


def _print_json_array(batches: Iterable[pl.DataFrame], is_deleted: bool) -> None:
    """After an error the array has no end, so that no reader takes it for the whole result."""
    is_empty = True
    for rows in batches:
        text = ",\n  ".join(format_json_objects(rows, is_deleted))
        print("[" if is_empty else ",", text, sep="\n  ", end="", flush=True)
        is_empty = False
    print("[]" if is_empty else "\n]")


def _print_raw_paths(batches: Iterable[pl.DataFrame], is_deleted: bool, marked: PathSample) -> None:
    for rows in batches:
        sys.stdout.buffer.write(b"\0".join([*rows["path"].to_list(), b""]))
        sys.stdout.buffer.flush()
        rows = rows.select("path", mark=describe_marks(rows, is_deleted)).remove(mark="")
        for (mark,), group in rows.group_by("mark", maintain_order=True):
            marked.add_paths(str(mark), group["path"])


def _warn_of_sample(sample: PathSample) -> None:
    for reason, paths in sample.paths.items():
        for path in paths:
            print_warning(f"{reason}: {quote_unprintable(path)}")
        if omitted_count := sample.counts[reason] - len(paths):
            print_warning(f"{reason}: {omitted_count:,} more")


def _parse_types(text: str) -> list[int]:
    types = {letter: file_type for file_type, letter in TYPE_LETTERS.items()}
    if not types.keys() >= set(letters := text.split(",")):
        raise ConfigurationError(
            f"--type {text!r} is not one of {', '.join(types)}, or a list such as f,l"
        )
    return [types[letter] for letter in letters]


def _parse_user(text: str) -> int:
    with contextlib.suppress(KeyError):
        return pwd.getpwnam(text).pw_uid
    if text.isascii() and text.isdecimal() and len(text) <= 10 and int(text) < 1 << 32:
        return int(text)
    raise ConfigurationError(f"--user {text!r} is not a UID, or the name of a user of this host")


def _parse_min_size(text: str) -> int:
    is_byte_count = text.isascii() and text.isdecimal() and len(text) < 19
    return min(int(text) if is_byte_count else parse_size(text), _MAX_INT64)


def _parse_time_ns(text: str) -> int:
    time_ns = (parse_command_time(text) - to_datetime(0)) // timedelta(microseconds=1) * 1000
    return max(min(time_ns, _MAX_INT64), -_MAX_INT64)
