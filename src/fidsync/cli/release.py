"""`fidsync release`."""

from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_line, print_warning
from fidsync.cli.recovery_options import OptionalConfigOption, RepositoryOption, open_repository
from fidsync.errors import ConfigurationError
from fidsync.repository.events import Action, EventRecorder
from fidsync.repository.retention.locks import get_partial_label


def run_command(
    label: Annotated[str, typer.Argument(metavar="LABEL", help="The name of the hold.")],
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    is_json: JsonOption = False,
) -> None:
    """Remove a hold. If no retention rule or other hold keeps its point, that is pruned at once."""
    repository = open_repository(config_path, url)
    holds, partial_label = repository.read_manifest().holds, get_partial_label(label)
    if not (labels := [name for name in (label, partial_label) if name in holds]):
        raise ConfigurationError(f"no hold has the label {label!r}; `fidsync points` lists them")
    point_ids = [holds[name] for name in labels]
    with EventRecorder(
        repository.store, Action.RELEASE, print_warning, label=label, point_ids=point_ids
    ):
        repository.release_hold(*labels)
    if is_json:
        print_json(
            {
                "label": label,
                "point_id": holds[labels[0]],
                "partial_point_id": holds.get(partial_label),
            }
        )
    else:
        for name in labels:
            print_line(f"Released the hold {name!r} on point {holds[name]}.")
