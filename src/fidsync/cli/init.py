from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.output import print_line
from fidsync.cli.parsing import require_utf8
from fidsync.cluster.certificates import create_certificates
from fidsync.config import resolve_location
from fidsync.deployment.template import (
    KEY_FILE_NAME,
    SourceType,
    render_config,
    write_service_files,
)
from fidsync.errors import ConfigurationError
from fidsync.files import write_file_atomically
from fidsync.repository.store.keyring import create_key_file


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
    is_encrypted: Annotated[
        bool, typer.Option("--encrypt", help=f"Encrypt the repository with DIR/{KEY_FILE_NAME}.")
    ] = False,
    is_units_only: Annotated[
        bool,
        typer.Option("--units-only", help="Only replace the units and the rules, for an upgrade."),
    ] = False,
) -> None:
    """Write a commented DIR/fidsync.toml, and the certificates of both sites to DIR/tls.

    It also writes the systemd units to DIR/systemd, and the alert rules to DIR/prometheus.
    """
    if is_units_only:
        if repository or is_encrypted:
            raise ConfigurationError("--units-only excludes --repository and --encrypt")
        _write_service_files(directory)
        return
    config_path, tls_directory = directory / "fidsync.toml", directory / "tls"
    key_path = directory / KEY_FILE_NAME
    for path in (config_path, tls_directory, key_path):
        if path.exists():
            raise ConfigurationError(f"{path} exists; choose another directory")
    location = resolve_location(repository, Path.cwd()) if repository else "repository"
    require_utf8("--repository", location)
    create_certificates(tls_directory)
    write_file_atomically(config_path, render_config(source_type, location, is_encrypted).encode())
    print_line(f"Wrote {config_path} and the certificates in {tls_directory}.")
    if is_encrypted:
        create_key_file(key_path)
        print_line(
            f"Wrote {key_path}. Keep a copy outside both sites: no restore works without it."
        )
    _write_service_files(directory)
    print_line(f"Edit the configuration, start the nodes, and run: fidsync check -c {config_path}")


def _write_service_files(directory: Path) -> None:
    unit_directory, rule_directory = write_service_files(directory)
    print_line(f"Wrote the systemd units to {unit_directory}, and alert rules to {rule_directory}.")
