"""`fidsync limit`."""

import time
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line, print_table
from fidsync.cli.source_access import open_source_state
from fidsync.config import load_config
from fidsync.control.client import apply_controls
from fidsync.control.schedule import WeeklyPeriod, parse_period
from fidsync.control.state import Controls, SourceState
from fidsync.errors import ConfigurationError
from fidsync.text import parse_rate


def run_command(
    config_path: ConfigOption,
    rate: Annotated[
        str | None, typer.Argument(metavar="[RATE]", help='Such as "2Gbit" or "100MB", or "off".')
    ] = None,
    period_text: Annotated[
        str | None,
        typer.Option(
            "--during",
            metavar="PERIOD",
            help="Set the limit of a weekly period, such as 'Mon-Fri 08:00-18:00 Europe/Berlin'.",
        ),
    ] = None,
) -> None:
    """Show or set the bandwidth limit of all senders together. It applies at once.

    A limit without --during applies at all times. Where several apply, the lowest counts.
    """
    if period_text is not None and rate is None:
        raise ConfigurationError('--during requires a RATE, or "off" to remove the period')
    period = None if period_text is None else parse_period(period_text)
    new_limit = None if rate is None or rate == "off" else parse_rate(rate)
    config = load_config(config_path)
    with open_source_state(config) as (_, state):
        if period:
            _schedule_limit(state, period, new_limit)
        elif rate is not None:
            state.update_controls(lambda _: {"max_bytes_per_second": new_limit})
        if rate is not None:
            apply_controls(config)
        _print_limits(state.read_controls())


def _schedule_limit(state: SourceState, period: WeeklyPeriod, limit: float | None) -> None:
    if limit is None and period not in state.read_controls().scheduled_limits:
        raise ConfigurationError(f"no limit has the period '{period}'; `fidsync limit` lists them")

    def get_changes(controls: Controls) -> dict[str, object]:
        limits = controls.scheduled_limits | {period: limit}
        return {"scheduled_limits": {key: value for key, value in limits.items() if value}}

    state.update_controls(get_changes)


def _print_limits(controls: Controls) -> None:
    print_line(f"The bandwidth limit is {_format_limit(controls.get_limit(time.time()))}.")
    if controls.scheduled_limits:
        limits = [("always", controls.max_bytes_per_second), *controls.scheduled_limits.items()]
        print_table(["LIMIT", "DURING"], [(_format_limit(limit), key) for key, limit in limits])


def _format_limit(bytes_per_second: float | None) -> str:
    return f"{bytes_per_second * 8 / 1e6:g} Mbit/s" if bytes_per_second else "off"
