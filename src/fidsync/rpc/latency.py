"""Finds a server that answers, but takes several times as long as the others for the same calls."""

import functools
import statistics
from collections import defaultdict
from collections.abc import Hashable, Sequence
from typing import Generic, NamedTuple, TypeVar

ServerT = TypeVar("ServerT", bound=Hashable)

_MIN_SLOWDOWN_FACTOR = 4
_MAX_JUDGED_CALL_COUNT = 12
_MIN_EXCESS_SECONDS = 1.0
_MIN_CONFIRMING_EXCESS_SECONDS = 0.1


class LatencySample(NamedTuple, Generic[ServerT]):
    server: ServerT
    request_type: type
    seconds: float
    is_finished: bool  # Otherwise `seconds` is a lower bound.


def find_slow_server(samples: Sequence[LatencySample[ServerT]]) -> ServerT | None:
    """Compare the total duration of each server's calls with what the others would have taken.

    `samples` are in the order in which the calls ended, and running calls are last.
    """
    by_type = defaultdict[type, list[LatencySample[ServerT]]](list)
    for sample in samples:
        by_type[sample.request_type].append(sample)

    @functools.cache
    def estimate_seconds(server: ServerT, request_type: type) -> float | None:
        return _estimate_seconds([s for s in by_type[request_type] if s.server != server])

    durations = defaultdict[ServerT, list[tuple[float, float]]](list)  # Actual and expected.
    for sample in samples:
        if expected_seconds := estimate_seconds(sample.server, sample.request_type):
            durations[sample.server].append((sample.seconds, expected_seconds))
    return next((server for server, pairs in durations.items() if _is_slow(pairs)), None)


def _estimate_seconds(samples: list[LatencySample[ServerT]]) -> float | None:
    finished = [sample.seconds for sample in samples if sample.is_finished]
    # If all servers slow down at once, their running calls show it first.
    unfinished = [sample.seconds for sample in samples if not sample.is_finished]
    return max(map(statistics.fmean, [finished, unfinished or finished])) if finished else None


def _is_slow(durations: list[tuple[float, float]]) -> bool:
    """The server can have become slow before any of its last calls."""
    for call_count in range(2, min(len(durations), _MAX_JUDGED_CALL_COUNT) + 1):
        recent = sorted(durations[-call_count:], key=lambda pair: pair[0] - pair[1])
        # One request can be much larger than all others, so the remaining calls must confirm it.
        if _exceeds_estimate(recent, _MIN_EXCESS_SECONDS) and _exceeds_estimate(
            recent[:-1], _MIN_CONFIRMING_EXCESS_SECONDS
        ):
            return True
    return False


def _exceeds_estimate(durations: list[tuple[float, float]], min_excess_seconds: float) -> bool:
    actual, expected = (sum(pair[index] for pair in durations) for index in (0, 1))
    return actual > max(_MIN_SLOWDOWN_FACTOR * expected, expected + min_excess_seconds)
