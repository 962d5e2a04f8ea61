"""`fidsync diff`."""

import functools
import os
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_line, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PathOption,
    RepositoryOption,
    open_repository,
    show_progress,
)
from fidsync.recovery.points.diff import Change, PointComparison
from fidsync.recovery.points.salvage import call_despite_losses
from fidsync.recovery.points.selector import PointSelector
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.damage import list_damage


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
    selectors, source_path = [_parse_point(old_point), _parse_point(new_point)], os.fsencode(path)
    warn = functools.cache(print_warning)

    def compare_points(manifest: Manifest) -> tuple[list[Change], set[str]]:
        old, new = (
            selector.open_view(repository, manifest, [source_path], warn) for selector in selectors
        )
        comparison = PointComparison(repository.store, old, new, source_path, report_progress)
        return comparison.list_changes(), comparison.inconsistencies | {
            f"point {view.point_id} is damaged, so changes may be missing or wrong"
            for view in (old, new)
            if list_damage(view, ENTRIES, INODES)
        }

    with repository.pin_manifest() as manifest, show_progress() as report_progress:
        changes, problems = call_despite_losses(repository.catalog, manifest, compare_points)
    if as_json:
        print_json(changes)
    else:
        for change in changes:
            paths = os.fsdecode(b" -> ".join(filter(None, [change.old_path, change.path])))
            suffix = "/" * change.is_directory + " (excluded)" * change.is_excluded
            print_line(f"{change.change:10} {paths}{suffix}")
    for message in sorted(problems):
        warn(message)
    if problems:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _parse_point(text: str | None) -> PointSelector:
    is_point_id = text and text.isdecimal() and len(text) < 19
    return PointSelector(int(text)) if text and is_point_id else PointSelector(time_text=text)
