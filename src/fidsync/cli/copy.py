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
from fidsync.recovery.transfer import copy_repository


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

    The copy cannot be opened until it is complete. If the repository changes meanwhile, the exit
    code is 3: stop the receivers and run the command again, which copies only what is missing.
    """
    repository = open_repository(config_path, url)
    with show_progress() as report_progress:
        report = copy_repository(
            repository,
            destination,
            thread_count,
            lambda size: report_progress("Copying", size, None),
        )
    if is_json:
        print_json(report)
    else:
        print_line(
            f"Objects copied: {report.copied_object_count:,} ({report.copied_bytes:,} bytes)."
        )
        print_line(
            f"The copy at {destination} is complete."
            if report.is_complete
            else "The repository changed meanwhile. Stop the receivers, and copy it again."
        )
    if not report.is_complete:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)
