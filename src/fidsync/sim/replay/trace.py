"""The trace format: JSON Lines, with one operation per line."""

import json
import random
from collections.abc import Iterable, Iterator
from typing import Annotated

import msgspec

from fidsync.errors import FidsyncError

Mode = Annotated[int, msgspec.Meta(ge=0, le=0o177777)]
Offset = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
WriteLength = Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]
OwnerId = Annotated[int, msgspec.Meta(ge=-1, le=2**32 - 2)]  # -1 keeps the current value.
Timestamp = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]

# A multiple of 4, so that consecutive blocks equal one call of `randbytes`.
_BLOCK_BYTES = 4 << 20


class TraceError(FidsyncError):
    """A line of a trace is malformed, or its operation failed."""


class _Line(
    msgspec.Struct,
    tag_field="op",
    tag=str.lower,
    kw_only=True,
    gc=False,
    forbid_unknown_fields=True,
):
    stream: int = 0


class Barrier(_Line):
    """Every stream completes its earlier operations before any stream continues."""


class Mkdir(_Line):
    path: str
    mode: Mode


class Create(_Line):
    path: str
    mode: Mode


class Write(_Line):
    path: str
    offset: Offset
    length: WriteLength
    seed: int

    def generate_blocks(self) -> Iterator[tuple[int, bytes]]:
        """Yield the offset and the data of each block of `Random(seed).randbytes(length)`."""
        generator = random.Random(self.seed)
        for start in range(0, self.length, _BLOCK_BYTES):
            yield self.offset + start, generator.randbytes(min(_BLOCK_BYTES, self.length - start))


class Truncate(_Line):
    path: str
    size: Offset


class Rename(_Line):
    path: str
    target: str


class Link(_Line):
    path: str
    target: str  # The new name.


class Symlink(_Line):
    path: str
    target: str  # The link text.


class Unlink(_Line):
    path: str


class Rmdir(_Line):
    path: str


class Chmod(_Line):
    path: str
    mode: Mode


class Chown(_Line):
    path: str
    uid: OwnerId
    gid: OwnerId


class Utime(_Line):
    path: str
    mtime_ns: Timestamp


class Setxattr(_Line):
    path: str
    name: str
    value: str


class Removexattr(_Line):
    path: str
    name: str


TraceOperation = (
    Mkdir | Create | Write | Truncate | Rename | Link | Symlink | Unlink | Rmdir
    | Chmod | Chown | Utime | Setxattr | Removexattr
)  # fmt: skip
TraceLine = TraceOperation | Barrier

_decoder: msgspec.json.Decoder[TraceLine] = msgspec.json.Decoder(TraceLine)


def read_trace(lines: Iterable[bytes]) -> Iterator[tuple[int, TraceLine]]:
    """Yield the number and the content of each line that is not blank."""
    for line_number, line in enumerate(lines, start=1):
        if line.isspace():
            continue
        try:
            yield line_number, _decode_line(line)
        except json.JSONDecodeError as error:  # Its own text has a line number within `line`.
            raise TraceError(
                f"line {line_number} is malformed at column {error.pos + 1}: {error.msg}"
            ) from error
        except (ValueError, msgspec.ValidationError, RecursionError) as error:
            raise TraceError(f"line {line_number} is malformed: {error}") from error


def encode_line(line: TraceLine) -> bytes:
    return json.dumps(msgspec.to_builtins(line)).encode() + b"\n"


def _decode_line(line: bytes) -> TraceLine:
    try:
        return _decoder.decode(line)
    except msgspec.DecodeError:
        # Only the slower parser accepts the lone surrogates that stand for non-UTF-8 bytes.
        decoded: TraceLine = msgspec.convert(json.loads(line), TraceLine)
        return decoded
