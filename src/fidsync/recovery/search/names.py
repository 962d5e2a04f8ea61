"""Matching names as `find -name` does.

A regular expression selects candidates from a whole column. Unless it is exact, the C library's
`fnmatch`, which GNU find calls too, decides for each candidate.
"""

import ctypes
import re
from collections.abc import Sequence
from typing import Any

import polars as pl
import pyarrow.compute as pc

from fidsync.errors import ConfigurationError
from fidsync.patterns import MAX_PATTERN_BYTES
from fidsync.text import escape_text

_SET_ITEM = rb"([0-9A-Za-z])(?:-([0-9A-Za-z]))?"
_TOKEN = re.compile(rb"\*+|\\.|\[(?:%b)+\]|." % _SET_ITEM, re.DOTALL)
_ANY_BYTES = ".*"


class NamePattern:
    def __init__(self, pattern: bytes) -> None:
        if len(pattern) > MAX_PATTERN_BYTES:
            raise ConfigurationError(f"--name exceeds {MAX_PATTERN_BYTES} bytes")
        if b"/" in pattern and pattern != b"/":
            raise ConfigurationError(
                f"--name '{escape_text(pattern)}' has a slash, so it matches no name; "
                "pass the directory as PATH"
            )
        self._pattern = pattern
        self._is_exact = not re.search(rb"[?\[\\]", pattern)
        self._fnmatch = ctypes.PyDLL(None).fnmatch  # A call is too short to release the GIL.

    def filter_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return the `rows` whose `name` matches."""
        rows = select_candidates(rows, [self._pattern])
        if self._is_exact:
            return rows
        fnmatch, pattern = self._fnmatch, self._pattern
        matches = [not fnmatch(pattern, name, 0) for name in rows["name"].to_list()]
        return rows.filter(pl.Series(matches, dtype=pl.Boolean))


def select_candidates(rows: pl.DataFrame, globs: Sequence[bytes]) -> pl.DataFrame:
    """Return at least the `rows` whose `name` matches one of `globs`."""
    # Comparing the last bytes costs a tenth of a regular expression.
    suffixes = {re.split(rb"[*?\]\\]", glob)[-1] for glob in globs}
    if suffixes and b"" not in suffixes:
        rows = rows.filter(pl.any_horizontal(map(pl.col("name").bin.ends_with, suffixes)))
    expression = "(?s)" + "|".join(map(_translate_glob, globs))
    names: Any = rows["name"].to_arrow()
    return rows.filter(pl.Series(pc.match_substring_regex(names, expression)))


def _translate_glob(glob: bytes) -> str:
    """Return an RE2 expression over bytes that matches at least what `glob` matches."""
    parts = ["^"]
    for token in (match[0] for match in _TOKEN.finditer(glob)):
        if token in (b"[", b"\\"):  # Its end depends on the C library.
            parts.append(_ANY_BYTES)
            break
        if token.startswith(b"*"):
            parts.append(_ANY_BYTES)
        elif token == b"?":
            parts.append(".{1,4}")  # One character of UTF-8.
        elif token.startswith(b"["):
            ranges = (
                sorted([first, last or first]) for first, last in re.findall(_SET_ITEM, token)
            )
            parts.append(f"[{b''.join(map(b'-'.join, ranges)).decode()}]")
        else:
            parts.append(f"\\x{token[-1]:02x}")
    # Without a wildcard at its start or end, RE2 need not read the whole name.
    expression = "".join([*parts, "$"])
    return expression.removeprefix(f"^{_ANY_BYTES}").removesuffix(f"{_ANY_BYTES}$")
