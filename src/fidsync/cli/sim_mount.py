"""`fidsync sim mount`."""

from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.config import load_config
from fidsync.sim.client import SimulatorClient


def run_command(
    config_path: ConfigOption,
    mountpoint: Annotated[
        Path, typer.Argument(exists=True, file_okay=False, help="An existing directory.")
    ],
) -> None:
    """Mount the simulated file system read-write, and stay in the foreground until unmounted."""
    from fidsync.sim.mount import mount_simulator  # The import fails without libfuse.

    with SimulatorClient(load_config(config_path)) as client:
        mount_simulator(client, mountpoint)
