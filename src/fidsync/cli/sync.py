"""`fidsync sync`."""

import os
import posixpath
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.cli.source_access import open_source_state, resolve_target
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
    paths: Annotated[
        list[str] | None,
        typer.Option(
            "--path", metavar="PATH", help="Wait only until nothing under this path is pending."
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Wait until a cut that begins after this call is published as a recovery point."""
    config = load_config(config_path)
    encoded_paths = [
        os.fsencode(posixpath.normpath(posixpath.join("/", path))) for path in paths or []
    ]
    if paths:
        # An absent path is exact at once, so a typing error would report protection.
        with open_source_state(config) as (source, _):
            for path in encoded_paths:
                resolve_target(source, os.fsdecode(path))
    point_id = request_sync(config, timeout, hold, encoded_paths)
    if as_json:
        print_json({"point_id": point_id})
    elif paths:
        print_line(f"Point {point_id} is published, with nothing pending under the given paths.")
    else:
        print_line(f"Recovery point {point_id} is published.")
