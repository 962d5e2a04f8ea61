import asyncio
import gc
from typing import Annotated

import typer
import uvloop

from fidsync.cli.options import ConfigOption, NameOption
from fidsync.config import Config, find_node, load_config
from fidsync.memory import retain_freed_buffers
from fidsync.monitoring.logs import configure_logging
from fidsync.processes import raise_descriptor_limit
from fidsync.sim.connections import get_simulator_config
from fidsync.sim.disk import format_disk
from fidsync.sim.server import run_server

FormatOption = Annotated[
    bool, typer.Option("--format", help="Format the data directory first, for a new file system.")
]


def run_command(
    config_path: ConfigOption, name: NameOption, should_format: FormatOption = False
) -> None:
    """Run one metadata or storage server of the simulated file system."""
    config = load_config(config_path)
    source = get_simulator_config(config)
    if should_format:
        format_disk(source, find_node(source.metadata_servers + source.storage_servers, name))
    configure_logging(name)
    retain_freed_buffers()
    # A full collection would traverse every table row while all requests wait.
    gc.set_threshold(20_000, 20, 1 << 30)
    raise_descriptor_limit()  # Each mapped log segment holds a file descriptor.
    uvloop.run(_serve_forever(config, name))


async def _serve_forever(config: Config, name: str) -> None:
    async with run_server(config, name):
        await asyncio.Future()
