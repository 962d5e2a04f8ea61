"""`fidsync mount`."""

from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PointOption,
    RepositoryOption,
    TimeOption,
    open_repository,
    select_point,
)
from fidsync.errors import FidsyncError
from fidsync.monitoring.logs import configure_logging
from fidsync.text import escape_text


def run_command(
    mountpoint: Annotated[
        Path, typer.Argument(metavar="MOUNTPOINT", file_okay=False, help="Created if absent.")
    ],
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    overlay_directory: Annotated[
        Path | None,
        typer.Option("--writable", metavar="DIR", help="Accept writes and keep them in DIR."),
    ] = None,
) -> None:
    """Mount a recovery point, and stay in the foreground until it is unmounted.

    The repository is never modified by writes to the mount.
    """
    try:
        from fidsync.recovery.mount import prepare_overlay, serve_overlay, serve_point
    except OSError as error:
        raise FidsyncError(f"{error}; install the system package fuse3") from error

    configure_logging("mount")
    repository = open_repository(config_path, url)
    point_id = select_point(repository, point_id, time_text)
    note = ""
    if overlay_directory:
        base = prepare_overlay(repository, overlay_directory, point_id)
        point_id = base.point_id
        note = f" Writes go to {overlay_directory}; the hold {base.hold_label} retains the point."
    with repository.open_point(point_id) as view:

        def print_message() -> None:
            print(escape_text(f"Mounted point {view.point_id} at {mountpoint}.{note}"), flush=True)

        mountpoint.mkdir(parents=True, exist_ok=True)
        if overlay_directory:
            serve_overlay(repository.store, view, overlay_directory, mountpoint, print_message)
        else:
            serve_point(repository.store, view, mountpoint, print_message)
