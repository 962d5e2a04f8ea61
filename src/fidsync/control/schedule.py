"""Periods that recur each week on the wall clock of a time zone."""

import re
import zoneinfo
from datetime import datetime

import msgspec

from fidsync.errors import ConfigurationError

_DAY_NAMES = ("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun")
_MINUTES_PER_DAY = 24 * 60
_DAY = f"(?:{'|'.join(_DAY_NAMES)})"
_DAY_RANGE = f"{_DAY}(?:-{_DAY})?"
_TIME = "(?:[01]?[0-9]|2[0-3]):[0-5][0-9]"
_PERIOD_PATTERN = re.compile(
    rf"({_DAY_RANGE}(?:,{_DAY_RANGE})*) +({_TIME})-({_TIME}|24:00) +(\S+)", re.ASCII | re.IGNORECASE
)


class WeeklyPeriod(msgspec.Struct, frozen=True):
    """It starts on each of `weekdays`, and ends on the next day if its end precedes its start."""

    weekdays: frozenset[int]  # Monday is 0.
    start_minute: int
    end_minute: int
    time_zone: str  # Not an offset, which daylight saving time would outdate.

    def contains_time(self, unix_seconds: float) -> bool:
        local_time = datetime.fromtimestamp(unix_seconds, zoneinfo.ZoneInfo(self.time_zone))
        minute, weekday = local_time.hour * 60 + local_time.minute, local_time.weekday()
        if self.start_minute < self.end_minute:
            return weekday in self.weekdays and self.start_minute <= minute < self.end_minute
        if minute >= self.start_minute:
            return weekday in self.weekdays
        return minute < self.end_minute and (weekday - 1) % 7 in self.weekdays

    def __str__(self) -> str:
        days = ",".join(_DAY_NAMES[weekday] for weekday in sorted(self.weekdays))
        times = (f"{m // 60:02}:{m % 60:02}" for m in (self.start_minute, self.end_minute))
        return f"{days} {'-'.join(times)} {self.time_zone}"


def parse_period(text: str) -> WeeklyPeriod:
    if not (match := _PERIOD_PATTERN.fullmatch(text.strip())):
        raise ConfigurationError(
            f"{text!r} is not a period with days, times and a time zone, "
            "such as 'Mon-Fri 08:00-18:00 Europe/Berlin' or 'Sat,Sun 22:00-06:00 UTC'"
        )
    days, start_time, end_time, time_zone = match.groups()
    # Each sender must resolve the name to the same zone.
    if time_zone not in zoneinfo.available_timezones() - {"localtime"}:
        raise ConfigurationError(f"{time_zone!r} is not a time zone such as Europe/Berlin or UTC")
    start_minute, end_minute = map(_parse_minute, (start_time, end_time))
    if start_minute == end_minute:
        raise ConfigurationError(f"period {text!r} is empty; a whole day is 00:00-24:00")
    weekdays = frozenset().union(*map(_parse_weekdays, days.split(",")))
    return WeeklyPeriod(weekdays, start_minute, end_minute or _MINUTES_PER_DAY, time_zone)


def _parse_minute(text: str) -> int:
    hour, minute = map(int, text.split(":"))
    return hour * 60 + minute


def _parse_weekdays(day_range: str) -> set[int]:
    indexes = [_DAY_NAMES.index(name.title()) for name in day_range.split("-")]
    return {(indexes[0] + offset) % 7 for offset in range((indexes[-1] - indexes[0]) % 7 + 1)}
