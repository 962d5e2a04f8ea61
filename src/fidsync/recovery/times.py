"""Selecting a recovery point by time."""

from collections.abc import Sequence
from datetime import UTC, datetime, time, timedelta

from fidsync.errors import ConfigurationError
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.manifest import Point
from fidsync.text import parse_duration

_EPOCH = datetime.fromtimestamp(0, UTC)


def to_datetime(time_ns: int) -> datetime:
    return _EPOCH + timedelta(microseconds=time_ns // 1000)


def format_time(time_ns: int) -> str:
    """Return the local time, in a form that `parse_time` accepts."""
    return to_datetime(time_ns).astimezone().isoformat(timespec="microseconds")


def parse_time(text: str, now: datetime) -> datetime:
    """Parse an ISO 8601 time, the most recent occurrence of a time of day, or "30m ago".

    A time without an offset is local.
    """
    text = text.strip()
    try:
        if text.endswith("ago"):
            return now - timedelta(seconds=parse_duration(text.removesuffix("ago")))
        if ":" not in text[:3]:
            return datetime.fromisoformat(text).astimezone()
        time_of_day = time.fromisoformat(text if text[2] == ":" else f"0{text}")
        today = datetime.combine(now.astimezone(time_of_day.tzinfo).date(), time_of_day)
        return (today if today.astimezone() <= now else today - timedelta(days=1)).astimezone()
    except (ValueError, IndexError, OverflowError):
        raise ConfigurationError(
            f"{text!r} is not a time such as 14:05, 2027-01-08T14:05+09:00 or '30m ago'"
        ) from None


def find_point_at(points: Sequence[Point], moment: datetime) -> Point:
    """Return the newest of `points` that was cut no later than `moment`."""
    for point in reversed(points):
        if to_datetime(point.first_cut_time_ns) <= moment:
            return point
    raise PointMissingError(
        f"no retained recovery point precedes {moment.isoformat()}; `fidsync points` lists them"
    )
