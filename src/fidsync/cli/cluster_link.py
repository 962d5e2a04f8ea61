from typing import Annotated

import typer

from fidsync.cli.options import ClusterArgument, JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.cluster.launcher import LocalCluster
from fidsync.errors import UnreachableError
from fidsync.text import parse_duration, parse_rate


def run_command(
    directory: ClusterArgument,
    is_up: Annotated[
        bool | None, typer.Option("--up/--down", help="Restore or cut the link.")
    ] = None,
    rate: Annotated[
        str | None, typer.Option(metavar="10Gbit", help="Rate in each direction.")
    ] = None,
    rtt: Annotated[str | None, typer.Option(metavar="4ms", help="Round-trip time.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Change the emulated link of the cluster in DIR, and show its settings and byte counters."""
    cluster = LocalCluster(directory)
    changes = {
        "is_up": is_up,
        "bytes_per_second": None if rate is None else parse_rate(rate),
        "rtt_seconds": None if rtt is None else parse_duration(rtt),
    }
    cluster.set_link(**{key: value for key, value in changes.items() if value is not None})
    settings = cluster.get_link_settings()
    try:
        counters = cluster.get_link_counters()
    except UnreachableError:
        counters = None
    if as_json:
        print_json({"settings": settings, "counters": counters})
        return
    print_line(
        f"The link is {'up' if settings.is_up else 'down'}: "
        f"{settings.bytes_per_second * 8 / 1e6:,g} Mbit/s, "
        f"{settings.rtt_seconds * 1000:g} ms round trip."
    )
    print_line(
        f"{counters.bytes_to_backup:,} bytes to the backup, "
        f"{counters.bytes_to_primary:,} bytes to the primary."
        if counters
        else "The emulator is not running; `fidsync cluster up` starts it."
    )
