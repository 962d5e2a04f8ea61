"""`fidsync sim replay`"""

import time
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.config import load_config
from fidsync.sim.client.pool import DEFAULT_PROCESS_LIMIT
from fidsync.sim.replay.executor import replay_trace


def run_command(
    config_path: ConfigOption,
    trace_file: Annotated[
        typer.FileBinaryRead,
        typer.Argument(metavar="TRACE", help="A JSON Lines file, or - for standard input."),
    ],
) -> None:
    """Execute a trace of file system operations.

    The operations of one stream run in order. Streams run concurrently, and all wait at a barrier.
    A failed operation or a malformed line stops the replay.
    """
    start_time = time.monotonic()
    operation_count = replay_trace(load_config(config_path), trace_file, DEFAULT_PROCESS_LIMIT)
    print(f"Replayed {operation_count:,} operations in {time.monotonic() - start_time:.1f} s.")
