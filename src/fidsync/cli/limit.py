"""`fidsync limit`."""

from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line
from fidsync.cli.source_access import open_source_state
from fidsync.config import load_config
from fidsync.control.client import apply_controls
from fidsync.text import parse_rate


def run_command(
    config_path: ConfigOption,
    rate: Annotated[
        str | None, typer.Argument(metavar="[RATE]", help='Such as "2Gbit" or "100MB", or "off".')
    ] = None,
) -> None:
    """Show or set the bandwidth limit of all senders together. It applies at once."""
    config = load_config(config_path)
    with open_source_state(config) as (_, state):
        if rate is not None:
            new_limit = None if rate == "off" else parse_rate(rate)
            state.update_controls(lambda _: {"max_bytes_per_second": new_limit})
            apply_controls(config)
        limit = state.read_controls().max_bytes_per_second
    print_line(f"The bandwidth limit is {f'{limit * 8 / 1e6:g} Mbit/s' if limit else 'off'}.")
