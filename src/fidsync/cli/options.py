"""Parameters that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from fidsync.config import CONFIG_VARIABLE


def _select_config_path(context: typer.Context, path: Path | None) -> Path | None:
    """`--repository` replaces the default of `-c`, whose key and source can be another backup's."""
    source = context.get_parameter_source("config_path")
    is_default = source is not None and source.name == "ENVIRONMENT"
    return None if is_default and context.params.get("url") is not None else path


CONFIG_OPTION = typer.Option(
    "--config",
    "-c",
    metavar="FILE",
    envvar=CONFIG_VARIABLE,
    callback=_select_config_path,
    help="The TOML configuration.",
)
ConfigOption = Annotated[Path, CONFIG_OPTION]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON document.")]
NameOption = Annotated[
    str, typer.Option("--name", metavar="NAME", help="The node's name in the configuration.")
]
ClusterArgument = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster's directory.")]
