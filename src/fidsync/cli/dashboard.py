"""`fidsync dashboard`."""

import contextlib
import threading
import time
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.config import load_config
from fidsync.monitoring.dashboard import DashboardServer, History
from fidsync.monitoring.reader import DEFAULT_FLAG_TIMEOUT_SECONDS, StatusReader


def run_command(
    config_path: ConfigOption,
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="The page shows file names and has no login.")
    ] = "127.0.0.1:8377",
) -> None:
    """Serve the read-only dashboard until interrupted."""
    config = load_config(config_path)
    history = History(StatusReader(config, DEFAULT_FLAG_TIMEOUT_SECONDS))
    server = DashboardServer(listen, history)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print(f"Dashboard: http://{listen.rpartition(':')[0]}:{server.server_port}/", flush=True)
    with contextlib.suppress(KeyboardInterrupt):
        while True:
            time.sleep(config.monitoring.poll_interval_seconds)
            history.take_sample()
