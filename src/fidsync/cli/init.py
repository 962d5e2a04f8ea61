from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.output import print_line
from fidsync.cluster.certificates import create_certificates
from fidsync.config import resolve_location
from fidsync.deployment.template import SourceType, render_config
from fidsync.errors import ConfigurationError
from fidsync.files import write_file_atomically


def run_command(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="Where to write the files.")],
    source_type: Annotated[
        SourceType, typer.Option("--source", help="The file system to replicate.")
    ] = "lustre",
    repository: Annotated[
        str | None,
        typer.Option(
            metavar="URL", help="A directory or s3://BUCKET/PREFIX.", show_default="DIR/repository"
        ),
    ] = None,
) -> None:
    """Write a commented DIR/fidsync.toml, and the certificates of both sites to DIR/tls."""
    config_path, tls_directory = directory / "fidsync.toml", directory / "tls"
    for path in (config_path, tls_directory):
        if path.exists():
            raise ConfigurationError(f"{path} exists; choose another directory")
    location = resolve_location(repository, Path.cwd()) if repository else "repository"
    create_certificates(tls_directory)
    write_file_atomically(config_path, render_config(source_type, location).encode())
    print_line(f"Wrote {config_path} and the certificates in {tls_directory}.")
    print_line(f"Edit the file, start the nodes, and run: fidsync check -c {config_path}")
