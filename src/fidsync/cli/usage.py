"""`fidsync usage`."""

import csv
import os
import sys
from collections.abc import Iterator
from typing import Annotated, Any

import typer
from rich import filesize

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_line, print_table, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    RepositoryOption,
    open_repository,
    show_progress,
)
from fidsync.errors import ConfigurationError
from fidsync.monitoring.model import find_user_name, format_duration
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.search.listing import quote_unprintable
from fidsync.recovery.search.points import warn_of_damage
from fidsync.recovery.search.usage import Grouping, Usage, measure_usage
from fidsync.repository.query.resolution import normalize_path
from fidsync.text import escape_text


def run_command(
    path: Annotated[
        str, typer.Argument(metavar="[PATH]", help="A directory within the source file system.")
    ] = "/",
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    grouping: Annotated[
        Grouping, typer.Option("--by", help="A row for each subdirectory, UID or project ID.")
    ] = Grouping.DIRECTORY,
    as_csv: Annotated[bool, typer.Option("--csv", help="Print the rows as CSV.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Show what fills the backup, and what releasing each hold would free.

    Files are regular files, with each inode counted once. Bytes are their sizes, before
    compression.
    """
    if as_csv and as_json:
        raise ConfigurationError("--csv and --json cannot be combined")
    repository, source_path = open_repository(config_path, url), normalize_path(os.fsencode(path))
    with repository.pin_manifest() as manifest, show_progress() as report_progress:
        selector = PointSelector(allows_pending=True)
        view = selector.open_view(repository, manifest, [source_path], print_warning)
        points = repository.catalog.list_points(manifest, omits_fid_sets=True)
        is_damaged = warn_of_damage(manifest, points[-1:], print_warning)
        usage = measure_usage(view, points, source_path, grouping, report_progress)
    if points[-1].unread_file_count:
        print_warning(
            f"point {view.point_id} lacks the attributes or listings of pending inodes, so files "
            "can be missing; `fidsync find` names them"
        )
    if points[0].epoch != points[-1].epoch:
        print_warning("the history omits the points from before the last failback to a new source")
    if as_json:
        _print_json_report(usage, grouping, view.point_id)
    elif as_csv:
        _print_csv(usage, grouping)
    else:
        _print_tables(usage, grouping, view.point_id)
    if is_damaged:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _iterate_rows(usage: Usage, grouping: Grouping) -> Iterator[dict[str, Any]]:
    for row in usage.rows.iter_rows(named=True):
        yield row | {"name": find_user_name(row["key"])} if grouping is Grouping.USER else row


def _print_json_report(usage: Usage, grouping: Grouping, point_id: int) -> None:
    report = {
        "point_id": point_id,
        "by": grouping,
        "growth_point_id": usage.growth_point_id,
        "growth_seconds": usage.growth_seconds,
        "rows": list(_iterate_rows(usage, grouping)),
        "holds": [hold._asdict() for hold in usage.holds],
    }
    print_json(report)


def _print_csv(usage: Usage, grouping: Grouping) -> None:
    """All text is quoted, so that no other delimiter splits it. A path cannot start a formula."""
    print(",".join(usage.rows.columns + ["name"] * (grouping is Grouping.USER)))
    writer = csv.writer(sys.stdout, quoting=csv.QUOTE_NONNUMERIC, lineterminator="\n")
    for row in _iterate_rows(usage, grouping):
        if grouping is Grouping.DIRECTORY:
            row["key"] = quote_unprintable(row["key"])
        elif name := row.get("name"):
            row["name"] = "'" * (name[0] in "=+-@") + escape_text(name)
        writer.writerow(row.values())


def _print_tables(usage: Usage, grouping: Grouping, point_id: int) -> None:
    header = "FILES", "BYTES", "HISTORY*", "GROWTH/DAY*", "PENDING", "EXCLUDED"
    total = usage.rows.drop("key").sum().row(0, named=True) | {"key": "total"}
    print_table(
        ["KEY", *header],
        (
            [
                f"{row['key']} ({row['name']})" if row.get("name") else row["key"],
                f"{row['files']:,}",
                _format_size(row["bytes"]),
                _format_size(row["estimated_history_bytes"]),
                usage.growth_seconds and _format_size(row["estimated_growth_bytes_per_day"]),
                f"{row['pending_files']:,}",
                f"{row['excluded_files']:,}",
            ]
            for row in [*_iterate_rows(usage, grouping), total]
        ),
    )
    if usage.holds:
        print()
        print_table(
            ["HOLD", "POINT", "RELEASE FREES NOW*", "ONCE OTHER POINTS EXPIRE*"],
            ([*hold[:2], *map(_format_size, hold[2:])] for hold in usage.holds),
        )
    interval = usage.growth_seconds and f", from {format_duration(usage.growth_seconds)} of growth"
    print()
    print_line(f"Point {point_id}. Sizes are before compression. * An estimate{interval or ''}.")


def _format_size(byte_count: int | None) -> str | None:
    if byte_count is None:
        return None
    return "-" * (byte_count < 0) + filesize.decimal(abs(byte_count))
