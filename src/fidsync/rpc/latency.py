"""Finds a server that answers, but takes several times as long as the others for the same calls."""

import statistics
from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import Generic, NamedTuple, TypeVar

ServerT = TypeVar("ServerT", bound=Hashable)

_MIN_SLOWDOWN_FACTOR = 4
_MIN_EXCESS_SECONDS = 0.75


class LatencySample(NamedTuple, Generic[ServerT]):
    server: ServerT
    request_type: type
    seconds: float
    is_finished: bool  # Otherwise `seconds` is a lower bound.


def find_slow_server(samples: Iterable[LatencySample[ServerT]]) -> ServerT | None:
    """Compare the total duration of each server's calls with what the others would have taken."""
    by_type = defaultdict[type, list[LatencySample[ServerT]]](list)
    for sample in samples:
        by_type[sample.request_type].append(sample)
    durations = defaultdict[ServerT, list[tuple[float, float]]](list)  # Actual and expected.
    for group in by_type.values():
        for server in {sample.server for sample in group}:
            if expected := _estimate_seconds([s for s in group if s.server != server]):
                durations[server] += [(s.seconds, expected) for s in group if s.server == server]
    return next((server for server, pairs in durations.items() if _is_slow(pairs)), None)


def _estimate_seconds(samples: list[LatencySample[ServerT]]) -> float | None:
    finished = [sample.seconds for sample in samples if sample.is_finished]
    # If all servers slow down at once, their running calls show it first.
    unfinished = [sample.seconds for sample in samples if not sample.is_finished]
    return max(map(statistics.fmean, [finished, unfinished or finished])) if finished else None


def _is_slow(durations: list[tuple[float, float]]) -> bool:
    # The call with the largest excess is ignored, because one request can be much larger than all.
    durations = sorted(durations, key=lambda pair: pair[0] - pair[1])[:-1]
    actual, expected = (sum(pair[index] for pair in durations) for index in (0, 1))
    return actual > max(_MIN_SLOWDOWN_FACTOR * expected, expected + _MIN_EXCESS_SECONDS)
