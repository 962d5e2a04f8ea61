from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.cli.recovery_options import OptionalConfigOption, RepositoryOption, open_repository
from fidsync.recovery.failback import promote_backup
from fidsync.recovery.times import format_time


def run_command(
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask to confirm.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Fence the primary site, so that it cannot publish even if it returns.

    Holds the last recovery point. Needs only the repository. A drill does not need this command.
    """
    repository = open_repository(config_path, url)
    manifest = repository.read_manifest()
    newest_point = repository.catalog.find_point(manifest, None)
    if not is_confirmed and not manifest.promoted:
        typer.confirm(
            f"The newest point is from {format_time(newest_point.cut_time_ns)}. Replication will "
            "stop until a failback, which sends all data again. Promote?",
            abort=True,
            err=True,
        )
    point, hold_label = promote_backup(repository)
    cut_time = format_time(point.cut_time_ns)
    if as_json:
        print_json({"point_id": point.point_id, "cut_time": cut_time, "hold_label": hold_label})
    else:
        print_line(
            f"The primary is fenced. Its last point, {point.point_id} from {cut_time}, "
            f"is held as {hold_label}."
        )
