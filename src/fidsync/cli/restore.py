"""`fidsync restore`."""

import os

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.cli.recovery_options import (
    DestinationArgument,
    OptionalConfigOption,
    PathOption,
    PointOption,
    RepositoryOption,
    TimeOption,
    WorkersOption,
    open_repository,
    select_point,
    show_progress,
    warn_of_omissions,
    warn_of_paths,
)
from fidsync.recovery.restore import restore_point


def run_command(
    destination: DestinationArgument,
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    path: PathOption = "/",
    worker_count: WorkersOption = None,
    as_json: JsonOption = False,
) -> None:
    """Copy a recovery point, or one --path of it, to DESTINATION.

    DESTINATION becomes a copy of the directory; a file is restored into it under its own name.
    To resume an interrupted restore, repeat the command.
    """
    repository = open_repository(config_path, url)
    point_id = select_point(repository, point_id, time_text)
    with show_progress() as report_progress:
        report = restore_point(
            repository, destination, point_id, os.fsencode(path), worker_count, report_progress
        )
    warn_of_paths("open for writing at the cut", report.open_files)
    warn_of_omissions(report)
    if as_json:
        print_json(report)
    else:
        count = report.written_entry_count
        print_line(f"Restored point {report.point_id} to {destination} (entries: {count:,}).")
