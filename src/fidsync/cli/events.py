"""`fidsync events`."""

from typing import Annotated

import typer
from msgspec.structs import asdict

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_table, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    RepositoryOption,
    open_repository,
    show_progress,
)
from fidsync.recovery.points.selector import parse_command_time
from fidsync.recovery.points.times import format_time, to_datetime
from fidsync.repository.events import Event, scan_events

_MAX_LISTED_POINT_COUNT = 3


def run_command(
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    time_text: Annotated[
        str | None,
        typer.Option("--since", metavar="TIME", help="Such as 2027-01-08 or '7d ago'."),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """List who held, released or pruned points, promoted or failed back, and when.

    The exit code is 3 if the record of an event is damaged.
    """
    start_time_ns = 0 if time_text is None else int(parse_command_time(time_text).timestamp() * 1e9)
    store, events, errors = open_repository(config_path, url).store, [], []
    with show_progress() as report_progress:
        for item in scan_events(store, start_time_ns):
            if isinstance(item, Event):
                events.append(item)
            else:
                errors.append(item)
            report_progress("Reading events", len(events), None)
    if is_json:
        print_json(list(map(_convert_event, events)))
    else:
        header = ["TIME", "USER", "HOST", "ACTION", "OUTCOME", "LABEL", "POINTS", "DETAIL"]
        print_table(header, map(_format_row, events))
    for error in errors:
        print_warning(f"an event is omitted: {error}")
    if errors:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _convert_event(event: Event) -> dict[str, object]:
    fields = asdict(event)
    del fields["actor"]
    return {"time": format_time(event.time_ns), **asdict(event.actor), **fields}


def _format_row(event: Event) -> list[object]:
    actor, point_ids = event.actor, event.point_ids
    points = ", ".join(map(str, point_ids))
    if len(point_ids) > _MAX_LISTED_POINT_COUNT:
        points = f"{len(point_ids):,} from {min(point_ids)} to {max(point_ids)}"
    return [
        to_datetime(event.time_ns).astimezone().isoformat(timespec="seconds"),
        f"{actor.sudo_user} as {actor.user}" if actor.sudo_user else actor.user,
        actor.host,
        event.action,
        event.outcome,
        event.label,
        points or None,
        event.detail,
    ]
