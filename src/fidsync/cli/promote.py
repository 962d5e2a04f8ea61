"""`fidsync promote`."""

from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.cli.recovery_options import OptionalConfigOption, RepositoryOption, open_repository
from fidsync.recovery.failback.promotion import promote_backup
from fidsync.recovery.times import format_time

_FIELD_NAMES = ("point_id", "cut_time", "hold_label")

MirrorIndexOption = Annotated[
    Path | None,
    typer.Option("--mirror-index", metavar="FILE", help="The mirror's --index, if it had one."),
]


def run_command(
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask to confirm.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Fence the primary site, so that it cannot publish even if it returns.

    Holds the last recovery point, and the partial point after it, if any. Needs only the
    repository. A drill does not need this command.
    """
    repository = open_repository(config_path, url)
    manifest = repository.read_manifest()
    point = manifest.newest_point or repository.catalog.find_point(manifest, manifest.last_point_id)
    if not is_confirmed and not manifest.promoted:
        description = "point" if point.is_complete else "point is only partial, and"
        typer.confirm(
            f"The newest {description} is from {format_time(point.cut_time_ns)}. "
            "Replication will stop until a failback. Promote?",
            abort=True,
            err=True,
        )
    lines = ["The primary is fenced."]
    result: dict[str, object] = dict.fromkeys(
        prefix + name for prefix in ("", "partial_") for name in _FIELD_NAMES
    )
    for point, label in promote_backup(repository):
        cut_time = format_time(point.cut_time_ns)
        prefix, kind = ("", "point") if point.is_complete else ("partial_", "partial point")
        for name, value in zip(_FIELD_NAMES, (point.point_id, cut_time, label), strict=True):
            result[prefix + name] = value
        lines.append(f"Its last {kind}, {point.point_id} from {cut_time}, is held as {label}.")
    if as_json:
        print_json(result)
    else:
        print_line(" ".join(lines))
