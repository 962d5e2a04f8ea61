"""`fidsync hold`."""

from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PointOption,
    RepositoryOption,
    TimeOption,
    open_repository,
    select_point,
)
from fidsync.repository.locks import get_lock_end, parse_lock_end


def run_command(
    label: Annotated[str, typer.Argument(metavar="LABEL", help="A unique name for the hold.")],
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    lock_date: Annotated[
        str | None,
        typer.Option(
            "--lock-until",
            metavar="YYYY-MM-DD",
            help="Until the end of this day in UTC, no command can release or shorten the hold.",
        ),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Exempt a recovery point from retention until `fidsync release LABEL`.

    `fidsync points` lists the holds.
    """
    repository = open_repository(config_path, url)
    lock_end = None if lock_date is None else parse_lock_end(lock_date)
    point_id = select_point(repository, point_id, time_text)
    if lock_end and point_id is None:  # An existing hold is locked on its own point.
        point_id = repository.read_manifest().holds.get(label)
    held_id = repository.add_hold(label, point_id, lock_end=lock_end)
    lock_end = get_lock_end(repository.read_manifest(), label)
    if is_json:
        print_json({"label": label, "point_id": held_id, "locked_until": lock_end})
    else:
        suffix = f", locked until {lock_end.isoformat()}" if lock_end else ""
        print_line(f"Point {held_id} is held as {label!r}{suffix}.")
