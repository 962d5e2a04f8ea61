"""`fidsync failback-writer`."""

import os
import signal
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.cli.recovery_options import PoolMapOption
from fidsync.config import Config, SimulatorConfig, load_config
from fidsync.errors import ConfigurationError
from fidsync.failback.delegation import add_delegation, read_token
from fidsync.failback.posix import MountExecutor
from fidsync.failback.writer import Writer
from fidsync.monitoring.logs import configure_logging
from fidsync.rpc.server import Server, reduce_thread_switch_interval
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.pool import DEFAULT_PROCESS_LIMIT, ClientPool
from fidsync.source.factory import open_source
from fidsync.source.interface import Source
from fidsync.source.simulator.writer import SimulatorExecutor
from fidsync.text import escape_text


def run_command(
    config_path: ConfigOption,
    address: Annotated[str, typer.Option("--listen", metavar="HOST:PORT", help="The address.")],
    mountpoint: Annotated[
        Path | None,
        typer.Argument(
            metavar="MOUNT",
            exists=True,
            file_okay=False,
            help="A writable client mount of the whole source. The simulator needs none.",
        ),
    ] = None,
    _pool_map: PoolMapOption = None,
) -> None:
    """Write what `fidsync failback --writer` sends, and stay in the foreground.

    Run it as root at the primary site, and stop it after the failback. The backup site's key is
    accepted only with the value that FIDSYNC_WRITER_TOKEN has here.
    """
    config, token = load_config(config_path), read_token()
    configure_logging("failback-writer")
    reduce_thread_switch_interval()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Also ends the worker processes.
    with ExitStack() as stack:
        writer = create_writer(stack, config, open_source(config), mountpoint)
        Server(address, config.primary_tls, add_delegation(writer.handlers, token))
        print(escape_text(f"Listening on {address}."), flush=True)
        signal.pause()


def create_writer(
    stack: ExitStack, config: Config, source: Source, mountpoint: Path | None
) -> Writer:
    if mountpoint:
        return Writer(
            source, config.replication, MountExecutor(source, os.open(mountpoint, os.O_DIRECTORY))
        )
    if not isinstance(config.source, SimulatorConfig):
        raise ConfigurationError(
            "a Lustre file system is written through a client mount; run `fidsync failback-writer "
            "MOUNT` on a client, and pass its address to `fidsync failback --writer`"
        )
    pool = stack.enter_context(ClientPool(config, DEFAULT_PROCESS_LIMIT))
    return Writer(
        source,
        config.replication,
        SimulatorExecutor(stack.enter_context(SimulatorClient(config)), pool),
    )
