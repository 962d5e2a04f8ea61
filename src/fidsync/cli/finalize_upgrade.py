"""`fidsync finalize-upgrade`."""

from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.cli.output import ExitCode, print_line, print_table
from fidsync.config import load_config
from fidsync.deployment.upgrade import finalize_upgrade, list_obstacles
from fidsync.repository.format.finalization import get_finalized_version
from fidsync.repository.repository import Repository
from fidsync.rpc.versions import PROTOCOL_VERSIONS


def run_command(
    config_path: ConfigOption,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only list what prevents it.")] = False,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask to confirm.")] = False,
) -> None:
    """Let the nodes use the messages and repository features that this release has added.

    Run it at the backup site. Earlier releases then refuse the repository, so it cannot be undone.
    It changes nothing, and the exit code is 3, unless all nodes and mirrors are upgraded.
    """
    config = load_config(config_path)
    repository = Repository.open(config.repository)
    repository.store.initialize()  # Refuses storage on which commits are unsafe.
    old_version = get_finalized_version(repository.read_manifest())
    new_version = PROTOCOL_VERSIONS[-1]
    if old_version < new_version:
        if not (dry_run or is_confirmed):  # Before the test, which a long wait would outdate.
            question = "No host can return to an earlier release afterwards. Finalize?"
            typer.confirm(question, abort=True, err=True)
        if obstacles := list_obstacles(config, repository):
            print_table(["NAME", "OBSTACLE"], obstacles)
            print_line(f"The repository stays at protocol version {old_version}.")
            raise typer.Exit(ExitCode.PROBLEM_FOUND)
        if dry_run:
            print_line(f"All nodes have protocol version {new_version}, which can be finalized.")
            return
    if not dry_run:
        finalize_upgrade(repository)  # Also completes an interrupted command.
    print_line(f"Protocol version {new_version} is finalized.")
