"""Serialization of typed structures: MessagePack between processes, JSON in the repository."""

import base64
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec
from pyroaring import BitMap64

from fidsync.errors import CorruptDataError

T = TypeVar("T")
Buffer = bytes | bytearray | memoryview


def encode_msgpack(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=BitMap64.serialize)


def decode_msgpack(data: Buffer, value_type: type[T], description: str) -> T:
    return _decode(msgspec.msgpack.decode, data, value_type, description)


def encode_json(value: object) -> bytes:
    return msgspec.json.encode(value, enc_hook=BitMap64.serialize)


def decode_json(data: Buffer, value_type: type[T], description: str) -> T:
    return _decode(msgspec.json.decode, data, value_type, description)


def _decode(decode: Callable[..., T], data: Buffer, value_type: type[T], description: str) -> T:
    try:
        return decode(data, type=value_type, dec_hook=_decode_bitmap)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, IndexError) as error:
        raise CorruptDataError(f"{description} is malformed: {error}") from error


def _decode_bitmap(_value_type: type, value: Any) -> BitMap64:
    return BitMap64.deserialize(base64.b64decode(value) if isinstance(value, str) else value)
