"""What `fidsync restore` prints before its result: sizes, completed stages and the time left."""

import math
import os
import sys
import time
from pathlib import Path

from rich.filesize import decimal

from fidsync.cli.output import print_json, print_line, print_table
from fidsync.monitoring.model import format_duration
from fidsync.recovery.destination.forecast import Forecast
from fidsync.recovery.restore.dry_run import RestoreSize
from fidsync.recovery.restore.stages import StageResult
from fidsync.text import escape_text

FIRST_FORECAST_SECONDS = 15.0  # Of writing. The first tasks end together, and give no rate.
_FORECAST_INTERVAL_SECONDS = 60.0


class ForecastPrinter:
    """Prints whole lines, since the standard error of a long restore is usually a job's log."""

    def __init__(self) -> None:
        self._next_time = 0.0

    def print_forecast(self, forecast: Forecast) -> None:
        self._next_time = self._next_time or time.monotonic() + FIRST_FORECAST_SECONDS
        if time.monotonic() < self._next_time:
            return
        self._next_time = time.monotonic() + _FORECAST_INTERVAL_SECONDS
        share = "at most " if forecast.is_lower_bound else ""
        bound = "at least" if forecast.is_lower_bound else "about"
        print(
            f"progress: {share}{math.floor(100 * forecast.completed_fraction)}% written, "
            f"{bound} {format_duration(math.ceil(forecast.remaining_seconds))} left (listed: "
            f"{forecast.listed_entry_count:,} entries, {decimal(int(forecast.listed_bytes))})",
            file=sys.stderr,
            flush=True,
        )


def print_stage(destination: Path, as_json: bool, result: StageResult) -> None:
    """With `as_json`, standard output has only the final report."""
    path = escape_text(bytes(destination / os.fsdecode(result.path)))
    omitted = f", omitted: {result.omitted_count:,}" if result.omitted_count else ""
    print(
        f"Ready: {path} (entries: {result.written_entry_count:,}{omitted}).",
        file=sys.stderr if as_json else sys.stdout,
        flush=True,
    )


def print_size(size: RestoreSize, as_json: bool) -> None:
    if as_json:
        print_json(size)
        return
    last_name = "(the rest)" if len(size.stages) > 1 else "(all)"
    print_table(
        ["STAGE", "FILES", "DIRECTORIES", "BYTES", "OMITTED", "PATH"],
        (
            [
                number,
                f"{stage.file_count:,}",
                f"{stage.directory_count:,}",
                f"{stage.byte_count:,}",
                f"{stage.omitted_count:,}",
                stage.path or last_name,
            ]
            for number, stage in enumerate(size.stages, 1)
        ),
    )
    print_line(f"This was a dry run of point {size.point_id}; nothing was written.")
