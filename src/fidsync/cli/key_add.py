from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.key_access import open_keyring
from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line
from fidsync.repository.store.keyring import create_key_file


def run_command(
    config_path: ConfigOption,
    key_path: Annotated[
        Path, typer.Argument(metavar="FILE", help="A key file. It is created unless it exists.")
    ],
) -> None:
    """Let the key file FILE open the repository too. No data is rewritten."""
    keyring = open_keyring(config_path)
    if not key_path.exists():
        create_key_file(key_path)
    keyring.add_key_file(key_path)
    print_line(f"{key_path} opens the repository. Keep a copy outside both sites.")
    print_line("Install it on every host of the backup site, then run: fidsync key revoke-others")
