"""`fidsync diff`."""

import os
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_line, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PathOption,
    RepositoryOption,
    open_repository,
)
from fidsync.recovery.diff import list_changes
from fidsync.recovery.point import is_damaged
from fidsync.recovery.selector import PointSelector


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
    selectors, source_path = map(_parse_point, (old_point, new_point)), os.fsencode(path)
    with repository.pin_manifest() as manifest:
        old, new = (
            selector.open_view(repository, manifest, [source_path], print_warning)
            for selector in selectors
        )
        for view in (old, new):
            if is_damaged(manifest, view.point):
                print_warning(f"point {view.point_id} is damaged, so changes may be missing")
        changes = list_changes(old, new, source_path)
    if as_json:
        print_json(changes)
        return
    for change in changes:
        paths = b" -> ".join(filter(None, [change.old_path, change.path]))
        print_line(f"{change.change:10} {os.fsdecode(paths)}{'/' if change.is_directory else ''}")


def _parse_point(text: str | None) -> PointSelector:
    is_point_id = text and text.isdecimal() and len(text) < 19
    return PointSelector(int(text)) if text and is_point_id else PointSelector(time_text=text)
