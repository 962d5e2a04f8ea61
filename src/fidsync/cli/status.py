"""`fidsync status`."""

import contextlib
import time
from typing import Annotated

import typer
from rich.console import Console
from rich.live import Live

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import ExitCode, print_json
from fidsync.config import load_config
from fidsync.errors import ConfigurationError
from fidsync.monitoring.model import State
from fidsync.monitoring.reader import DEFAULT_FLAG_TIMEOUT_SECONDS
from fidsync.monitoring.report import format_status
from fidsync.monitoring.settings import RunningStatusReader


def run_command(
    config_path: ConfigOption,
    use_json: JsonOption = False,
    watch: Annotated[bool, typer.Option("--watch", help="Refresh until interrupted.")] = False,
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
    reader = RunningStatusReader(config_path, flag_timeout)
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
    if status.state != State.OK:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)
