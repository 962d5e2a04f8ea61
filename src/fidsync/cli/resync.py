"""`fidsync resync`."""

from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line
from fidsync.cli.source_access import open_source_state, resolve_target
from fidsync.config import load_config


def run_command(
    config_path: ConfigOption,
    path: Annotated[str, typer.Argument(metavar="PATH", help="A path in the source, or a FID.")],
    accept_rollback: Annotated[
        bool,
        typer.Option(
            "--accept-rollback",
            help="Continue with a repository that lacks published points, by a full comparison.",
        ),
    ] = False,
) -> None:
    """Compare a subtree with the backup, whatever the change logs say, and send the differences.

    The comparison runs in the background, and recovery points continue meanwhile.
    """
    with open_source_state(load_config(config_path)) as (source, state):
        state.request_resync(resolve_target(source, path))
        if accept_rollback and (publication := state.read_last_publication()):
            state.update_controls(lambda _: {"abandoned_point_id": publication.point_id})
    print_line(f"A resync of {path} is requested; `fidsync sync` waits for it.")
