"""Conversions between values and the text that operators read and type."""

import re

from fidsync.errors import ConfigurationError

_DURATION_UNITS = {"us": 1e-6, "ms": 1e-3, "s": 1.0, "m": 60.0, "h": 3600.0, "d": 86400.0}
_DECIMAL_PREFIXES = {"": 1.0, "k": 1e3, "K": 1e3, "M": 1e6, "G": 1e9, "T": 1e12}
_BINARY_PREFIXES = {"Ki": 2.0**10, "Mi": 2.0**20, "Gi": 2.0**30, "Ti": 2.0**40}
_SIZE_UNITS = {
    f"{prefix}B": factor for prefix, factor in (_DECIMAL_PREFIXES | _BINARY_PREFIXES).items()
}
_RATE_UNITS = {
    **{f"{prefix}bit": factor / 8 for prefix, factor in _DECIMAL_PREFIXES.items()},
    **{f"{prefix.lower()}bit": factor / 8 for prefix, factor in _DECIMAL_PREFIXES.items()},
    **_SIZE_UNITS,
}


def escape_text(text: str | bytes) -> str:
    r"""Return `text` as one printable line: a newline becomes \n, a non-UTF-8 byte \xff."""
    data = text.encode(errors="surrogateescape") if isinstance(text, str) else text
    decoded = data.decode(errors="backslashreplace")
    if decoded.isprintable():
        return decoded
    return "".join(
        character if character.isprintable() else ascii(character)[1:-1] for character in decoded
    )


def quote_path(text: str) -> str:
    """Quote a path only if a space at either end would be invisible."""
    return f"'{text}'" if text != text.strip() else text


def parse_duration(text: str) -> float:
    """Return the seconds in a duration such as "4ms" or "6h"."""
    return _parse_quantity(text, _DURATION_UNITS, "a duration such as 4ms, 30s or 6h")


def parse_rate(text: str) -> float:
    """Return the bytes per second in a positive rate such as "10Gbit" or "500MB/s"."""
    rate = _parse_quantity(text.removesuffix("/s"), _RATE_UNITS, "a rate such as 10Gbit or 500MB")
    if rate < 1:
        raise ConfigurationError(f"rate {text!r} is below 1 byte per second")
    return rate


def parse_size(text: str) -> int:
    """Return the bytes in a size such as "500GB"."""
    return int(_parse_quantity(text, _SIZE_UNITS, "a size such as 500GB or 2TiB"))


def _parse_quantity(text: str, units: dict[str, float], description: str) -> float:
    match = re.fullmatch(r"(\d{1,18}(?:\.\d+)?) ?(\w+)", text.strip())
    if not match or match[2] not in units:
        raise ConfigurationError(f"{text!r} is not {description}")
    return float(match[1]) * units[match[2]]
