"""The encoding of tasks and results, from the type annotations of a task's function.

Unlike a pickle, a message cannot make a host run any other function.
"""

import functools
import io
import os
import typing
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec
import polars as pl
from pyroaring import BitMap64

from fidsync.encoding import translate_decoding_errors

T = TypeVar("T")
TaskFunction = Callable[[Any], Any]

# In place of a result: the task lacks an object or a snapshot, which the leader must handle.
RUN_ON_LEADER = b""

_DECODERS: dict[type, Callable[[bytes], object]] = {
    BitMap64: BitMap64.deserialize,
    Path: lambda data: Path(os.fsdecode(data)),
    pl.DataFrame: lambda data: decode_frame(data),
}


class TaskTypes(NamedTuple):
    task: type
    result: type


@functools.cache
def get_task_types(function: TaskFunction) -> TaskTypes:
    return TaskTypes(*typing.get_type_hints(function).values())


def encode_message(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_encode_field)


def decode_message(data: bytes, value_type: type[T]) -> T:
    with translate_decoding_errors("a message from another host"):
        return msgspec.msgpack.decode(
            data, type=value_type, dec_hook=lambda field_type, value: _DECODERS[field_type](value)
        )


def encode_frame(rows: pl.DataFrame) -> bytes:
    # With the newest layout, a slice would include the names of all rows of its frame.
    return rows.write_ipc_stream(None, compat_level=pl.CompatLevel.oldest()).getvalue()


def decode_frame(data: bytes) -> pl.DataFrame:
    return pl.read_ipc_stream(io.BytesIO(data))


def compute_poll_interval(idle_seconds: float) -> float:
    """Polling adds a twentieth to a wait, and an idle host costs the storage little."""
    return min(max(idle_seconds / 20, 0.005), 0.2)


def _encode_field(value: BitMap64 | Path | pl.DataFrame) -> bytes:
    if isinstance(value, pl.DataFrame):
        return encode_frame(value)
    return bytes(value) if isinstance(value, Path) else value.serialize()
