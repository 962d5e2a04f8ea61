"""Parameters that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from fidsync.config import CONFIG_VARIABLE

CONFIG_OPTION = typer.Option(
    "--config", "-c", metavar="FILE", envvar=CONFIG_VARIABLE, help="The TOML configuration."
)
ConfigOption = Annotated[Path, CONFIG_OPTION]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON document.")]
NameOption = Annotated[
    str, typer.Option("--name", metavar="NAME", help="The node's name in the configuration.")
]
ClusterArgument = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster's directory.")]
