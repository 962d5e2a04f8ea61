"""The time that a restore still needs, from its rate so far."""

import time
from collections.abc import Callable
from typing import NamedTuple

from fidsync.recovery.destination.index import DestinationState
from fidsync.recovery.destination.tasks import ENTRY_COST


class Forecast(NamedTuple):
    listed_entry_count: int
    listed_bytes: float
    completed_fraction: float
    remaining_seconds: float
    is_lower_bound: bool  # The size of the directories that remain to be listed is unknown.


ReportForecast = Callable[[Forecast], None]


def ignore_forecast(_forecast: Forecast) -> None:
    pass


class Forecaster:
    """Assumes that the entries that are not yet listed have the mean size of the others."""

    def __init__(
        self, state: DestinationState, total_entry_count: int | None, report: ReportForecast
    ) -> None:
        self._state = state
        self._total_entry_count = total_entry_count
        self._report = report
        # The time and cost after the first task. The start-up before that does not recur.
        self._start: tuple[float, float] | None = None

    def add_cost(self, cost: int) -> None:
        """Record a completed task."""
        state = self._state
        state.written_cost += cost
        start_time, start_cost = self._start = self._start or (time.monotonic(), state.written_cost)
        if not state.listed_entry_count or state.written_cost == start_cost:
            return  # An index of an earlier release has no counts.
        total_cost = state.listed_bytes + state.listed_entry_count * ENTRY_COST
        is_listed = not (state.listing and state.listing.levels)
        if not is_listed and self._total_entry_count:
            total_cost *= max(self._total_entry_count / state.listed_entry_count, 1)
        completed_cost = min(state.written_cost, total_cost)
        seconds_per_cost = (time.monotonic() - start_time) / (state.written_cost - start_cost)
        self._report(
            Forecast(
                state.listed_entry_count,
                state.listed_bytes,
                completed_cost / total_cost,
                (total_cost - completed_cost) * seconds_per_cost,
                not is_listed and not self._total_entry_count,
            )
        )
