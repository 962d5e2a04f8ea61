"""`fidsync sync`."""

from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.config import load_config
from fidsync.sender.client import request_sync


def run_command(
    config_path: ConfigOption,
    timeout: Annotated[
        float | None, typer.Option(metavar="SECONDS", min=0, help="Fail after this time.")
    ] = None,
    hold: Annotated[
        str | None, typer.Option(metavar="LABEL", help="Exempt the point from retention.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Wait until a cut that begins after this call is published as a recovery point."""
    point_id = request_sync(load_config(config_path), timeout, hold)
    if as_json:
        print_json({"point_id": point_id})
    else:
        print_line(f"Recovery point {point_id} is published.")
