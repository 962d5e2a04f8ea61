import pytest

from fidsync.errors import ConfigurationError
from fidsync.text import escape_text, parse_duration, parse_rate


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("기후 자료.nc".encode(), "기후 자료.nc"),
        (b"a\nb\x1b[2J\xff", r"a\nb\x1b[2J\xff"),
        ("\udcff\u202e\x9b", r"\xff\u202e\x9b"),
    ],
)
def test_escape_text(text, expected):
    assert escape_text(text) == expected


def test_quantities_have_units():
    rates = [parse_rate(text) for text in ["10Gbit", "1.5 MB/s", "8mbit", "2KiB"]]
    assert rates == [1.25e9, 1.5e6, 1e6, 2048]
    assert [parse_duration(text) for text in ["4ms", "0s", "1.5h"]] == [0.004, 0, 5400]


@pytest.mark.parametrize("text", ["", "100", "10Gb", "-1Mbit", "0Gbit", "1,5Gbit", "9" * 400 + "B"])
def test_ambiguous_or_invalid_rates_are_refused(text):
    with pytest.raises(ConfigurationError):
        parse_rate(text)
