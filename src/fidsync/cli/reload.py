"""`fidsync reload`."""

from typing import Annotated, Literal

import typer

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import ExitCode, print_json, print_table
from fidsync.config import load_config
from fidsync.control.reload import REPLICATOR_ROLES, reload_nodes
from fidsync.hosts import fold_messages
from fidsync.protocol.settings import Role

_SITE_ROLES: dict[str | None, list[Role]] = {
    None: list(REPLICATOR_ROLES),
    "primary": ["sender"],
    "backup": ["receiver"],
}


def run_command(
    config_path: ConfigOption,
    site: Annotated[
        Literal["primary", "backup"] | None,
        typer.Option(help="Reload only the senders, or only the receivers.", show_default="both"),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Make the running senders and receivers apply the changed file, without a restart.

    Install the file on their hosts first. Nothing changes if a host has another one, or if a
    changed setting needs a restart. The exit code is 3 if a node has not applied it.
    """
    results = reload_nodes(load_config(config_path), _SITE_ROLES[site])
    if as_json:
        print_json(results)
    else:
        rows = [
            (result, *message)
            for result in dict.fromkeys(item.result for item in results)
            for message in fold_messages(
                (item.name, item.description) for item in results if item.result == result
            )
        ]
        print_table(["RESULT", "NODES", "DESCRIPTION"], rows)
    if any(item.result == "failed" for item in results):
        raise typer.Exit(ExitCode.PROBLEM_FOUND)
