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


def run_command(
    label: Annotated[str, typer.Argument(metavar="LABEL", help="A unique name for the hold.")],
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    is_json: JsonOption = False,
) -> None:
    """Exempt a recovery point from retention until `fidsync release LABEL`.

    `fidsync points` lists the holds.
    """
    repository = open_repository(config_path, url)
    held_id = repository.add_hold(label, select_point(repository, point_id, time_text))
    if is_json:
        print_json({"label": label, "point_id": held_id})
    else:
        print_line(f"Point {held_id} is held as {label!r}.")
