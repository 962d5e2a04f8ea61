"""`fidsync hold`."""

import functools
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_line, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PointOption,
    RepositoryOption,
    TimeOption,
    open_repository,
)
from fidsync.recovery.points.selector import PointSelector
from fidsync.repository.events import Action, EventRecorder
from fidsync.repository.retention.locks import get_lock_end, get_partial_label, parse_lock_end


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

    --at also holds the last partial point up to TIME. `fidsync points --partial` lists the holds.
    """
    repository = open_repository(config_path, url)
    lock_end = None if lock_date is None else parse_lock_end(lock_date)
    holds, partial_label, partial_id = (
        repository.read_manifest().holds,
        get_partial_label(label),
        None,
    )
    if time_text is not None:
        selector = PointSelector(point_id, time_text)
        _, points = repository.chain.apply_to_newest(
            functools.partial(selector.list_candidates, repository)
        )
        point_id, partial_id = points[0].point_id, points[1].point_id if points[1:] else None
    elif lock_end and point_id is None:  # An existing hold is locked on its own points.
        point_id = holds.get(label)
    if lock_end:
        partial_id = partial_id or holds.get(partial_label)
    detail = f"locked until {lock_end.isoformat()}" if lock_end else None
    with EventRecorder(
        repository.store, Action.HOLD, print_warning, label=label, detail=detail
    ) as event:
        held_id = repository.add_hold(
            label, point_id, lock_end=lock_end, partial_point_id=partial_id
        )
        event.point_ids = [held_id, partial_id] if partial_id else [held_id]
    lock_end = get_lock_end(repository.read_manifest(), label)
    if is_json:
        print_json(
            {
                "label": label,
                "point_id": held_id,
                "partial_point_id": partial_id,
                "locked_until": lock_end,
            }
        )
    else:
        suffix = f", locked until {lock_end.isoformat()}" if lock_end else ""
        print_line(f"Point {held_id} is held as {label!r}{suffix}.")
        if partial_id:
            print_line(f"Partial point {partial_id} is held as {partial_label!r}{suffix}.")
