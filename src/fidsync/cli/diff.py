"""`fidsync diff`."""

import os
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PathOption,
    RepositoryOption,
    open_repository,
    select_point,
)
from fidsync.recovery.diff import list_changes
from fidsync.repository.repository import Repository


def run_command(
    old_point: Annotated[
        str, typer.Argument(metavar="OLD", help="A point ID, or a time such as 14:05.")
    ],
    new_point: Annotated[
        str | None, typer.Argument(metavar="[NEW]", help="The same.", show_default="the newest")
    ] = None,
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    path: PathOption = "/",
    as_json: JsonOption = False,
) -> None:
    """List what was added, deleted, renamed or modified between two recovery points."""
    repository = open_repository(config_path, url)
    point_ids = [_parse_point(repository, text) for text in (old_point, new_point)]
    with repository.pin_manifest() as manifest:
        old, new = (repository.open_view(manifest, point_id) for point_id in point_ids)
        changes = list_changes(old, new, os.fsencode(path))
    if as_json:
        print_json(changes)
        return
    for change in changes:
        paths = b" -> ".join(filter(None, [change.old_path, change.path]))
        print_line(f"{change.change:10} {os.fsdecode(paths)}{'/' if change.is_directory else ''}")


def _parse_point(repository: Repository, text: str | None) -> int | None:
    return int(text) if text and text.isdecimal() else select_point(repository, None, text)
