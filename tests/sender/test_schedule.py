from datetime import datetime

import pytest

from fidsync.control.schedule import parse_period
from fidsync.control.state import Controls
from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import ConfigurationError


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


@pytest.mark.parametrize(
    ("period", "start_time", "end_time"),
    [
        ("Mon 08:00-18:00 Europe/Berlin", "2027-01-11T07:00Z", "2027-01-11T17:00Z"),
        ("Mon 08:00-18:00 Europe/Berlin", "2027-07-12T06:00Z", "2027-07-12T16:00Z"),
        ("mon 8:00-9:30 Asia/Tokyo", "2027-01-10T23:00Z", "2027-01-11T00:30Z"),
        ("Sun 22:00-06:00 UTC", "2027-01-10T22:00Z", "2027-01-11T06:00Z"),
        ("Sun 22:00-00:00 UTC", "2027-01-10T22:00Z", "2027-01-11T00:00Z"),
        ("Fri-Mon 00:00-24:00 UTC", "2027-01-08T00:00Z", "2027-01-12T00:00Z"),
        ("Sat,Sun-Mon 00:00-24:00 UTC", "2027-01-09T00:00Z", "2027-01-12T00:00Z"),
        # The clock skips the start, and in October repeats an hour.
        ("Sun 02:30-04:00 Europe/Berlin", "2027-03-28T01:00Z", "2027-03-28T02:00Z"),
        ("Sat 22:00-06:00 Europe/Berlin", "2027-10-30T20:00Z", "2027-10-31T05:00Z"),
    ],
)
def test_period_has_exactly_its_minutes_of_a_week(period, start_time, end_time):
    start, end = int(parse_time(start_time)), int(parse_time(end_time))
    parsed = parse_period(period)
    week = range(start - 86400, start + 6 * 86400, 60)
    assert list(filter(parsed.contains_time, week)) == list(range(start, end, 60))
    assert parse_period(str(parsed)) == parsed


@pytest.mark.parametrize(
    ("period", "message"),
    [
        ("Mon-Fri 08:00-18:00", "a time zone"),
        ("Mo 08:00-18:00 UTC", "not a period"),
        ("Mon 24:00-06:00 UTC", "not a period"),
        ("Mon 08:00-08:00 UTC", "is empty"),
        ("Mon 08:00-18:00 CEST", "not a time zone"),
        ("Mon 08:00-18:00 localtime", "not a time zone"),
    ],
)
def test_invalid_period_is_refused(period, message):
    with pytest.raises(ConfigurationError, match=message):
        parse_period(period)


def test_lowest_limit_counts():
    limits = {"Mon 08:00-18:00 UTC": 20, "Mon 12:00-13:00 UTC": 10, "Mon 18:00-24:00 UTC": 90}
    controls = Controls(
        max_bytes_per_second=50,
        scheduled_limits={parse_period(text): limit for text, limit in limits.items()},
    )
    controls = decode_msgpack(encode_msgpack(controls), Controls, "controls")
    times = [parse_time(f"2027-01-11T{hour:02}:00Z") for hour in (7, 8, 12, 18)]
    assert list(map(controls.get_limit, times)) == [50, 20, 10, 50]
