"""Selecting a recovery point by time."""

import re
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime, time, timedelta

from fidsync.errors import ConfigurationError
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.manifest import Point
from fidsync.text import parse_duration

_EPOCH = datetime.fromtimestamp(0, UTC)
# `fromisoformat` accepts any separator, so it would read the offset of a date as a time of day.
_DATE = r"\d{4}-?(\d\d-?\d\d|W\d\d-?\d)"
_TIME = r"\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)?( ?(Z|[+-](0\d|1[0-4])(:?[0-5]\d)?))?"


def to_datetime(time_ns: int) -> datetime:
    return _EPOCH + timedelta(microseconds=time_ns // 1000)


def format_time(time_ns: int) -> str:
    """Return the local time, in a form that `parse_time` accepts."""
    return to_datetime(time_ns).astimezone().isoformat(timespec="microseconds")


def parse_time(text: str, now: datetime) -> datetime:
    """Parse an ISO 8601 time, the most recent occurrence of a time of day, or "30m ago".

    A time without an offset is local, and a date alone means its start.
    """
    text = text.strip()
    with suppress(ValueError, OverflowError):
        if text.endswith("ago"):
            return now - timedelta(seconds=parse_duration(text.removesuffix("ago")))
        if re.fullmatch(f"{_DATE}([T ]{_TIME})?", text):
            return _add_local_offset(datetime.fromisoformat(text))
        time_text = f"0{text}" if text[1:2] == ":" else text
        if time_text[2:3] == ":" and re.fullmatch(_TIME, time_text):
            time_of_day = time.fromisoformat(time_text)
            today = datetime.combine(now.astimezone(time_of_day.tzinfo).date(), time_of_day)
            return _add_local_offset(today - timedelta(days=today.astimezone() > now))
    raise ConfigurationError(
        f"{text!r} is not a time such as 14:05, 2027-01-08T14:05+09:00 or '30m ago'"
    )


def find_point_at(points: Iterable[Point], moment: datetime) -> Point:
    """Return the first of `points`, given newest first, that was cut no later than `moment`."""
    for point in points:
        if to_datetime(point.first_cut_time_ns) <= moment:
            return point
    raise PointMissingError(
        f"no retained recovery point precedes {moment.isoformat()}; `fidsync points` lists them"
    )


def _add_local_offset(moment: datetime) -> datetime:
    if moment.timestamp() != moment.replace(fold=1).timestamp():
        raise ConfigurationError(
            f"a change of the local clock repeats or skips {moment.isoformat()}; "
            "add an offset such as +01:00"
        )
    return moment.astimezone()
