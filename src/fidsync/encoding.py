"""Serialization of typed structures: MessagePack between processes, JSON in the repository."""

import base64
import contextlib
import functools
from collections.abc import Iterator
from typing import Any, TypeVar, cast

import msgspec
from pyroaring import BitMap64

from fidsync.errors import CorruptDataError

T = TypeVar("T")
Buffer = bytes | bytearray | memoryview


def encode_msgpack(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=BitMap64.serialize)


def decode_msgpack(data: Buffer, value_type: type[T], description: str) -> T:
    return _decode(msgspec.msgpack.Decoder, data, value_type, description)


def encode_json(value: object) -> bytes:
    return msgspec.json.encode(value, enc_hook=BitMap64.serialize)


def decode_json(data: Buffer, value_type: type[T], description: str) -> T:
    return _decode(msgspec.json.Decoder, data, value_type, description)


@contextlib.contextmanager
def translate_decoding_errors(description: str) -> Iterator[None]:
    try:
        yield
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, IndexError) as error:
        raise CorruptDataError(f"{description} is malformed: {error}") from error


def _decode(decoder_class: type, data: Buffer, value_type: type[T], description: str) -> T:
    with translate_decoding_errors(description):
        return cast(T, _create_decoder(decoder_class, cast(type, value_type)).decode(data))


@functools.cache
def _create_decoder(decoder_class: type, value_type: type) -> Any:
    return decoder_class(value_type, dec_hook=decode_bitmap)


def decode_bitmap(_value_type: type, value: Any) -> BitMap64:
    return BitMap64.deserialize(base64.b64decode(value) if isinstance(value, str) else value)
