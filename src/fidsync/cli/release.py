"""`fidsync release`."""

from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.cli.recovery_options import OptionalConfigOption, RepositoryOption, open_repository
from fidsync.errors import ConfigurationError


def run_command(
    label: Annotated[str, typer.Argument(metavar="LABEL", help="The name of the hold.")],
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    is_json: JsonOption = False,
) -> None:
    """Remove a hold. If no retention rule or other hold keeps its point, that is pruned at once."""
    repository = open_repository(config_path, url)
    point_id = repository.read_manifest().holds.get(label)
    if point_id is None:
        raise ConfigurationError(f"no hold has the label {label!r}; `fidsync points` lists them")
    repository.release_hold(label)
    if is_json:
        print_json({"label": label, "point_id": point_id})
    else:
        print_line(f"Released the hold {label!r} on point {point_id}.")
