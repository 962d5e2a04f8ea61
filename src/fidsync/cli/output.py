"""Output and exit codes of commands."""

import enum
import json
import os
import sys
from collections.abc import Iterable, Sequence

import msgspec

from fidsync.text import escape_text


class ExitCode(enum.IntEnum):
    FAILURE = 1  # The command could not complete.
    USAGE = 2  # An argument or the configuration is invalid.
    PROBLEM_FOUND = 3  # The command completed, and its result needs attention.


def print_json(value: object) -> None:
    """Print `value`, which may contain structs. Bytes are paths, decoded with surrogateescape."""
    builtins = msgspec.to_builtins(value, builtin_types=[bytes], enc_hook=os.fspath)
    print(json.dumps(builtins, default=os.fsdecode, indent=2))


def print_line(text: str | bytes) -> None:
    """Print one line that may contain file names, with control characters escaped."""
    print(escape_text(text))


def print_warning(message: str) -> None:
    print(f"warning: {escape_text(message)}", file=sys.stderr)


def print_error(message: str) -> None:
    print(f"error: {escape_text(message)}", file=sys.stderr)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns, one unwrapped line per row. None is printed as a dash."""
    lines = [list(header), *([_format_cell(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("  ".join([*map(str.ljust, line[:-1], widths), line[-1]]))


def _format_cell(value: object) -> str:
    return "-" if value is None else escape_text(value if isinstance(value, bytes) else str(value))
