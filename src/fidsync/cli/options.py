"""Parameters that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

ConfigOption = Annotated[
    Path, typer.Option("--config", "-c", metavar="FILE", help="The TOML configuration.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON document.")]
NameOption = Annotated[
    str, typer.Option("--name", metavar="NAME", help="The node's name in the configuration.")
]
ClusterArgument = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster's directory.")]
