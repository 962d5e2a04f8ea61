"""`fidsync status`."""

import contextlib
import os
import time
from typing import Annotated

import typer
from rich.console import Console
from rich.live import Live

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import ExitCode, print_json
from fidsync.config import load_config
from fidsync.errors import ConfigurationError
from fidsync.monitoring.datasets.reader import PathReader
from fidsync.monitoring.model import PathState, State
from fidsync.monitoring.reader import DEFAULT_FLAG_TIMEOUT_SECONDS
from fidsync.monitoring.report import format_status
from fidsync.monitoring.settings import RunningStatusReader
from fidsync.repository.query.resolution import normalize_path

_MAX_PATH_BYTES = 4096


def run_command(
    config_path: ConfigOption,
    use_json: JsonOption = False,
    watch: Annotated[bool, typer.Option("--watch", help="Refresh until interrupted.")] = False,
    path: Annotated[
        str | None,
        typer.Option(
            "--path",
            metavar="PATH",
            help="Show only as of when this path is exact, and what is pending there.",
        ),
    ] = None,
    flag_timeout: Annotated[
        float,
        typer.Option(
            min=0,
            metavar="SECONDS",
            help="Time limit for resolving resync flags to paths. / covers the unresolved ones.",
        ),
    ] = DEFAULT_FLAG_TIMEOUT_SECONDS,
) -> None:
    """Show the replication state and its alerts. The exit code is 0 if the state is ok, else 3."""
    if watch and use_json:
        raise ConfigurationError("--json prints one document, so it cannot be used with --watch")
    config = load_config(config_path)
    reader = (
        RunningStatusReader(config_path, flag_timeout)
        if path is None
        else PathReader(config, _parse_path(path))
    )
    console = Console()
    if watch:
        with contextlib.suppress(KeyboardInterrupt), Live(console=console) as live:
            while True:
                text = format_status(reader.read_status())
                if console.is_interactive:
                    live.update(text)
                else:
                    print(f"{text}\n", flush=True)
                time.sleep(config.monitoring.poll_interval_seconds)
        return
    status = reader.read_status()
    if use_json:
        print_json(status)
    else:
        console.print(format_status(status), soft_wrap=True)
    if status.state not in (State.OK, PathState.OK):
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _parse_path(text: str) -> bytes:
    if not 0 < len(path := os.fsencode(text)) <= _MAX_PATH_BYTES:
        raise ConfigurationError(
            f"--path has {len(path):,} bytes; expected 1 to {_MAX_PATH_BYTES:,}"
        )
    if b".." in path.split(b"/"):  # After a symlink, it would name another directory.
        raise ConfigurationError(f"--path {text!r} has `..`; give it without")
    return normalize_path(path)
