"""`fidsync copy`."""

from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_line
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    RepositoryOption,
    open_repository,
    show_progress,
)
from fidsync.recovery.copy.transfer import LOST_POINT_PREFIX, CopyReport, copy_repository


def run_command(
    destination: Annotated[
        str, typer.Argument(metavar="DESTINATION", help="A directory or s3://BUCKET/PREFIX.")
    ],
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    thread_count: Annotated[
        int, typer.Option("--threads", metavar="N", min=1, max=1024, help="Concurrent objects.")
    ] = 32,
    is_json: JsonOption = False,
) -> None:
    """Copy the repository to an empty location, or bring an unused copy of it up to date.

    The copy keeps its earlier points until it has read all the new ones back. The exit code is 3
    if an object is damaged, or if the repository has changed meanwhile.
    """
    repository = open_repository(config_path, url)
    with show_progress() as report_progress:
        report = copy_repository(repository, destination, thread_count, report_progress)
    if is_json:
        print_json(report)
    else:
        print_line(
            f"Objects copied: {report.copied_object_count:,} ({report.copied_bytes:,} bytes)."
        )
        for key in report.damaged_objects:
            is_point = key.startswith(LOST_POINT_PREFIX)
            label = "Lost in the repository" if is_point else "Damaged in both locations"
            print_line(f"{label}: {key}")
        print_line(_describe_result(report, destination))
    if not report.is_complete:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _describe_result(report: CopyReport, destination: str) -> str:
    if report.is_complete:
        return f"The copy at {destination} is complete."
    if not report.is_updated:
        return (
            "The copy keeps its earlier points. Update it once the damaged points are repaired, "
            "released or pruned, or copy the repository to an empty location."
        )
    if report.damaged_objects:
        return "The copy has the same damage as the repository. `fidsync verify` names the files."
    return (
        "The copy is intact, but the repository changed meanwhile. "
        "To move it, stop the receivers and copy it again."
    )
